# A flipped bit in the catalog made `prune` delete every checkpoint

Found by the `recovery` tester, a model, at the start of the round.

**How it showed.** One bit in a category or an index made `prune` delete files that it must keep (`catalog_bit_flip_makes_prune_delete_newest`). Of
275 flips, 22 changed an answer silently. A bit in the header stopped `ls` for good (`catalog_with_damaged_header_is_not_rebuilt`).

**Cause.** Only the status blob had a checksum, while queries select by the other columns. A header that declares the file read-only gave an error
that did not count as damage.

**Fix.** A VFS keeps a CRC32C in the last four bytes of each page. Checking each result against its blob was the alternative, but cannot notice a row
that an index omits. A file of 0.3.0 passes `integrity_check` and is converted at its first opening; without space for that it is used as it is. A
query that finds damage was answered from the partly rebuilt catalog, so `ls` and `latest` now repeat it, and `prune` and the base collector stop.

**Cost.** A CRC for each page that is read or written. The first start of 0.4.0 copies the catalog. After a downgrade and another upgrade, the catalog
is rebuilt.

**Test.** `CatalogDamageTest`.
