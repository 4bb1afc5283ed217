# Three recorded doubts that needed no change of code

Listed by the `journal` tester, a model, from the documents. Only the first was run on real processes.

| Doubt | Judgement |
|---|---|
| A retired key still verifies relayed manifests. | A forgery needs a station's current key too, because only a ground node may relay such a manifest. The remedy for a theft is a replacement, which also drops the node's retired keys. Rejecting them would fail the intact pushes of a node that lost its disk before a rotation, which look the same. `test_retired_key_of_an_orbital_node_delivers_no_file` shows that the key alone is useless, and `test_stream_order.py` has the relayed case, with a retired and a replaced key. |
| A new node waits for a station that is down, if the plan has a pass there before its first boot. | It cannot be told from a node that sent files in that pass and then lost its disk, and not waiting [misordered a stream](../seed-causes.md). The wait is listed as `streams_await_node`, and `decommission` or `abandon --predecessors` ends it. |
| One run of the 40 GB gateway benchmark [timed out without output](../part-staging.md). | Unexplained, and not repeated: the machine had 58 GB of free disk. |
