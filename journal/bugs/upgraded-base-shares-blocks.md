# Bases that 0.3.0 had retained stayed hard links

Found by the `stores` tester, a model.

**How it showed.** Damage to a visible file also destroyed its base (`upgraded_base_shares_blocks`).

**Cause.** Only new bases were copies.

**Fix.** At its start and every hour, a gateway replaces the hard links in its bases with copies.

**Cost.** After the upgrade, each such base is copied once, and needs its own space.

**Test.** `test_hard_linked_base_of_an_earlier_release_becomes_a_copy`.
