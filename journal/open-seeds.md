# Seeds that fail at ab1658c

Of 150,000 fresh seeds, in batches from 70,000,000 and from 1,070,000,000, 46 failed. The sweep was stopped there, because the
target of no failure in a million was already missed. Replay one at that commit with `obt lab simulate --seed N --verbose`. Later code
gives a seed another history.

| Count | Store fault | Violation | Seeds |
|---|---|---|---|
| 2 | Unmounted | A visible file disappears | 70002005, 71005093 |
| 8 | Unmounted | A transfer or a gateway stalls, or a pull fails | 70001643, 70100837, 70302145, 70700503, 70705674, 70905528, 71200983, 71500816 |
| 5 | Restored | An absent file stays `visible` | 70107020, 70207065, 70601604, 70700435, 70705475 |
| 3 | Restored | A pull appears twice; a sequence number does not ascend; a pull stalls | 70606481; 70700492; 70706329 |
| 1 | None | A station's eviction leaves one copy | 70905057 |
| 1 | None | A gateway releases a transfer that is neither visible nor abandoned | 1070004099 |
| 13 | None | A delta is `failed` with `base_lost`, which the checker does not accept | 1070002532, 1070002827, 1070007623 and others |
| 7 | None | A push stays pending | 70002199, 1070003995 and others |
| 4 | None | A pull waits for storage without end | 1070502637, 1071002504, 1071203340 and another |
| 1 | None | A needless repair | 1070809477 |
| 1 | None | The checker throws on a file in `recovered/` that belongs to no row | 1071408426 |

Only two were read. In 70100837 a wiped gateway gave the bare mount point a new identity, and the fleet then refused the real
store. A new gateway gives up waiting for other nodes after 2 s, so there a timeout still decides an outcome. Orbital nodes do not
remember the identity. In 70002199 a push waits behind one that was lost with its node's disk, and the node's reason does not say so.

Two more faults are known from real processes:

- `EIO` on an old commit record blocks its node's publication, and on `identity/archive` it stops the gateway's start.
- One S3 unit test failed once with `SignatureDoesNotMatch`. The cause was not found.
