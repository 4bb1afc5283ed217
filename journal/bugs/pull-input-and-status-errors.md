# A mistyped restore blocked, a long key was rejected, and a failed read stayed listed

The first two were leads of the `pulls` tester, a model. The third is the simulator's seed 7413260.

**How it showed.** A restore with a mistyped sequence number blocked its stream while the source stream had any pending push. A ground request
rejected a valid key of 256 bytes. A gateway listed `store_request_failed` long after its store had returned.

**Cause.** Any pending push counted as the one that the restore names. The client's suffixes counted toward the key's limit. Only a later read cleared
the problem, and another gateway had taken over the pull.

**Fix.** A sequence number that no known push can get is unknown. A key without room for its suffixes is hashed. The problem ends 10 to 20 s after the
last failure.

**Cost.** None.

**Tests.** `test_restore_of_a_sequence_number_beyond_the_pending_pushes_is_refused`, `test_ground_request_accepts_the_longest_key`, and the history
`failed_read_on_standby_gateway`.
