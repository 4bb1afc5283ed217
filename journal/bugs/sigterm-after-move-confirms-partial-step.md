# After a move, a step without its late file became `latest`

Found by a model that tested the step rules. A SIGTERM handler called `sys.exit(143)` between the launch's first `dcp.save()` and its `trainer_state.json`.

**Cause.** A new outbox does not know which files are late, and a clean exit made the missing file optional. The generated jobs end only by SIGKILL.

**Fix.** At the exit, a save that lacks a file of the restored step is archived outside the group. An exit handler cannot read the exit status, so this also holds for a launch whose only save omits such a file on purpose.

**Test.** `test_late_file_after_an_export_reaches_its_step_and_is_required_after_a_move`.
