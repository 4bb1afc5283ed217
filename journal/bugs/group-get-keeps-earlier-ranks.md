# `get` of a step kept ranks of an earlier step

Found by a model that tested the commands.

**How it showed.** After the job had continued with fewer ranks, a repeated `get --force` exited with 0, and the destination had ranks of two steps.

**Cause.** It examined only the new step's paths.

**Fix.** It refuses if the directory of any rank has another file. Deleting that file was rejected, because nothing proves that `get` wrote it.

**Cost.** Two steps cannot share a destination.

**Test.** `test_repeated_get_of_a_step_never_mixes_steps` in `tests/system/test_get_destinations.py`.
