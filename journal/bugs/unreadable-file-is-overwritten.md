# One failed read at start-up discarded the named tokens and the known nodes

Found by a model that tested disk faults, as a lead.

**How it showed.** After one failed open of `api_tokens`, `token list` was empty, and `token create` then replaced every token. `known_nodes` was replaced at
once.

**Cause.** Both took any error for damage.

**Fix.** Only damage empties them. While `api_tokens` is unavailable, requests with a named token get 503, changes are refused, and a listed job repeats the
read. An unavailable `known_nodes` is not written.

**Cost.** A gateway without `known_nodes` does not know replaced node ids until its next start, as before.

**Test.** `test_outage_of_each_file_at_start` and `test_node_loads_its_tokens_and_catalog_once_they_are_readable`.
