# A status that entered the cache between two lookups released a push unchecked

Found by a model that reviewed the design.

**How it showed.** Only by reading. An eviction at the same point dereferenced an empty value.

**Cause.** The gate asked the catalog three times, and API threads change its cache.

**Fix.** One result decides, and a change during its lookup counts as unknown.

**Cost.** None.

**Test.** None: the interval is a few instructions, and no test can stop a thread there.
