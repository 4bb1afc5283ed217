# A gateway that started during an outage of its store exited

Found by a model that tested disk faults, and a model that tested reports from the field.

**How it showed.** With `EIO` or a read-only mount, and with a role whose STS was unreachable, `serve` exited with 1. A running gateway waited for the same
faults. The role's request was also signed for us-east-1 instead of the region of the profile that the cluster file names.

**Cause.** The first probe and the listing of `spill/` took `kIo` for a wrong configuration. The credentials were loaded in a constructor, and every failure of
a service was `kInvalidArgument`. The role's request looked up the region without the profile's name.

**Fix.** Only settings that cannot work, a store that lacks a guarantee, and a store of a later release end the start. Credentials that a service or a process
has not issued are requested again each second, and `store_unavailable` names the cause. The region is found once, for both the store and STS.

**Cost.** A gateway with wrong keys or a missing permission now runs and lists the problem, instead of exiting. `archive format` still fails with the cause.

**Test.** `test_gateway_starts_in_an_outage_of_its_store`, `test_gateway_starts_with_refused_credentials` and
`test_gateway_starts_while_its_role_cannot_be_assumed`.
