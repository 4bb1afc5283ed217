# The ground never learned of a pull that was abandoned behind a prefix

Found by a model that tested the core.

**Cause.** Only the local status became final.

**Fix.** The pull has a ledger entry from its submission on. See [prefix-requests.md](../prefix-requests.md).

**Cost.** None.

**Test.** `test_commands_have_the_same_effect_as_on_single_pulls`.
