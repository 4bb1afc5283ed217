# `wait` failed behind a proxy whose `/health` is not JSON

Found by the `clients` tester, a model. It was a regression of the change that lets `wait` start during a restart.

**How it showed.** `wait` for a visible push exited with 1 and a JSON parse error. So did a `get` that had to resume.

**Cause.** Both parsed the body of `/health`, which a reverse proxy often answers itself.

**Fix.** Both use only the HTTP status.

**Test.** `test_wait_succeeds_behind_a_proxy_whose_health_page_is_not_json` and `test_download_resumes_behind_a_proxy_whose_health_page_is_not_json`.
