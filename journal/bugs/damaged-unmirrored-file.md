# The only remedy for a damaged, unmirrored file deleted its intact copies

Found by a model that reviewed the design, and shown by one that tested the manual's caveats.

**How it showed.** The gateway uploaded the file once a second, and advised `obt rm`.

**Cause.** Every error of a copy was retried alike, and had the remedy of a mirror's outage.

**Fix.** The remedy is to remove the file and have it published again. While its fingerprint is unchanged, it is copied again only after 32, 96, 224 and so on attempts.
The release gate was not asked instead, because it does not find damage that leaves the fingerprint unchanged.

**Cost.** A repair that changes no fingerprint is noticed later.

**Test.** `test_mirror_trust.py::test_remedy_for_a_damaged_unmirrored_file_repairs_both_stores`.
