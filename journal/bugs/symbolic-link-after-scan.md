# A successor that had just become a link died with its target

Found by a model that read the journal. It was not run before the fix.

**Cause.** A scan for [symbolic links](../symbolic-links.md) serves the removals of the next seconds.

**Fix.** Inspecting a file that is or contains a link invalidates that scan, and each rule inspects its kept files first. A fresh link from another stream is still missed in that time.

**Cost.** Two `lstat` calls for each inspection, and a walk of a directory.

**Tests.** `test_link_that_follows_a_scan_outlives_its_target`.
