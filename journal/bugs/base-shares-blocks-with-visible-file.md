# A retained base and its visible file were one copy

Found by the `recovery` tester, a model, at the start of the round. The documents listed it as a limit.

**How it showed.** One zeroed block in a visible checkpoint and the loss of the orbital node's disk made a delta with two ground copies `base_lost`
(`damaged_visible_file_destroys_retained_base`).

**Cause.** A directory store staged the visible file as hard links to the base.

**Fix.** `stage_copy()` reads the base, checks its SHA-256, and writes and reads back a copy. A reflink would share the blocks too. The check of free
space counts both copies.

**Cost.** In a directory store, each stream's newest checkpoint takes twice its size. Each checkpoint is read, hashed, written and read back once
more, by one thread, after its last byte has arrived.

**Test.** `BaseStoreTest.DamageToTheVisibleFileLeavesTheBaseIntact`.
