# A restore during a commit made an absent file visible

Found by the `fleet` developer, a model, when an unrelated change of timing made a stored history fail. It failed with 6 of 100 other seeds too. No release has the bug.

**How it showed.** The store was restored while a commit record was being created. The push became `visible` without a file, and every copy was released.

**Cause.** The log [remembers its exposures](exposed-file-staged-again.md) for the repetition of a failed batch. The failed creation left them in place, and the
gateway then decided a new batch with the same staged object, which the restore had removed.

**Fix.** Creating an intent forgets the earlier exposures. It costs nothing.

**Test.** `tests/programs/lab/histories/restore_between_intent_and_commit.history`, whose 100 first seeds now pass.
