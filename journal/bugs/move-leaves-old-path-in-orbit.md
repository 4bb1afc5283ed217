# After a move, a satellite reported paths in the old store

Found by the `operator` tester, a model. Release 0.3.0 has it too.

**How it showed.** After a move of the archive as the manual described it, `obt push --wait` printed a `path` that did not exist.

**Cause.** An orbital node takes the store's location from its own cluster file, which it reads at its start. The procedure restarted only the archive nodes.

**Fix.** The procedure restarts the orbital nodes too. The tester's control showed that the path is then right. No code has changed, and there is no test.
