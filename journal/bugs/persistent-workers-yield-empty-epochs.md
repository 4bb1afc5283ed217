# Persistent workers yielded empty epochs

**Found by** two models, which tested training jobs and field reports.

**How it showed.** Three epochs had 20, 0 and 0 samples.

**Cause.** A worker advanced only its own position, but took the epoch as the minimum over all readers, and `set_epoch()` never reached it.

**Fix.** The epoch is in shared memory, and a plain loader's worker starts each iteration there. One flag for each reader says whether a loaded position is
still unused; my first version had one flag, which the first worker cleared for all. A load that persistent workers cannot see is an error. It must be raised
from `next()`: PyTorch lets a persistent worker die on an error of `iter()`. `create_loader()` accepts the option, and starts new workers for each epoch.

**Test.** `test_dataset_loaders.py`.
