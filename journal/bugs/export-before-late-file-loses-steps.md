# An export before a step's last file left no resumable step

Found by a model that tested the step rules. Each epoch ran `dcp.save()`, an export, and then wrote `trainer_state.json`. After a kill, the only step was the first, without that file.

**Cause.** The export ended the step's hold, and only a clean exit committed the step again. The generated jobs write their exports after the late file.

**Fix.** The next optimizer step commits such a step again, once it is whole. It keeps its label if it had left the group.

**Cost and limits.** A rank has one hold, so such a step is archived twice, first without the file. A job's first step still lacks the file until that optimizer step, and for good if the job has several disks.

**Test.** `test_late_file_after_an_export_reaches_its_step_and_is_required_after_a_move`.
