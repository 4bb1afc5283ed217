# A repeated `get` put the new checkpoint inside the old one

Found by a model that tested the commands.

**How it showed.** The manual's `get sat-01/checkpoints/latest restored` exited with 0 the second time, and `restored/model.safetensors` was still the
old file.

**Cause.** As with `cp -r`, an existing directory was taken for the parent.

**Fix.** For a directory, a destination that has entries is the parent only if it is `.` or ends with `/`. Refusing only when member names collide was
rejected, because names can contain the step.

**Cost.** A script that relied on the old reading needs that slash.

**Test.** `test_repeated_get_of_a_directory_names_both_remedies` in `tests/system/test_get_destinations.py`.
