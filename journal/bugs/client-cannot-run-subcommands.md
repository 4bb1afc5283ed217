# `run_command()` could not run subcommands

Found by a model that tested the commands.

**How it showed.** `run_command("retention", "list")` exited with 2, and `run_command("events")` returned `None`.

**Cause.** Every argument came after `--`, and only one JSON document was parsed.

**Fix.** A first argument that is a plain word precedes the options. The output of `events` is a list.

**Cost.** None.

**Test.** `test_run_command_runs_subcommands_and_returns_all_events` in `tests/python/test_client.py`.
