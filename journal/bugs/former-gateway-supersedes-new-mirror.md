# A former gateway marked the new mirror as superseded

Found by a model that tested the mirror.

**How it showed.** The former primary's location became the new mirror while a gateway still ran on it. That mirror never became usable.

**Cause.** The gateway kept its remembered role when the store had a lower record, and wrote the next record without reading.

**Fix.** A store that has become a mirror is refused whatever its record's number, and the mark is written only over the record that it follows.

**Cost.** None.

**Test.** `test_mirror_trust.py::test_former_gateway_leaves_the_new_mirror_at_its_location_unchanged`.
