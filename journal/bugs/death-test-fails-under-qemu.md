# A death test failed under qemu

**Found by** CI, in `make test-arm64`.

**Cause.** The new test of staging without fanotify needs a fresh process, so GoogleTest runs its own program again. User-mode qemu cannot execute an arm64
program from `execv()`. Nobody had run the emulated tests since that test was added.

**Fix.** It is among the tests that are not emulated. It still runs natively, and under the sanitizers.
