# Stores other than MinIO

## Problem

Only MinIO was tested. A tester, a model, put it behind a proxy that applied one rule of another service at a time. R2 was blocked twice, and Ceph and a bucket with Object Lock once
each. Two faults were silent: a profile with `role_arn` and keys acted as the keys' identity, and a store that ignored `If-None-Match` on a multipart completion passed the start-up test.
No cloud was available, so everything below about Amazon, R2, Ceph and Google rests on that imitation.

## Equal parts

A part is the blocks that begin between two multiples of the part size, so a 30 MB checkpoint had parts of 9,000,952, 8,097,152 and 9,000,000 bytes. R2 rejects that at completion.
These options were compared by reading; only the last was built.

| Option | Why not |
|---|---|
| Align the encoder's blocks | Satellites of 0.4.0 do not, and shards and copies grow their parts too. |
| Decode the block that crosses a boundary twice | The index has no offset for it, and those bytes would be uploaded without their own verification. |
| Always cut equal parts in the writer | Each part waits in memory for its predecessor. Staging around a late range, and resuming after a restart, would be lost on every service. |
| Learn from the first rejection | It uploads one whole checkpoint in vain in each process, and fails one `put` or copy. |
| Probe at start-up | That test also runs after each failed write, and 10 MiB may not fit in a nearly full store. |
| **Probe before a process's first large upload, and cut equal parts only if needed** | It costs 10 MiB once. Only such a service gets ordered staging without resumption. |

An object of unknown size gets parts of 128 MiB there: 8 MiB would end at 84 GB.

## Checksums: a wrong guess

A body is unsigned, and its CRC-32C is all that protects it without TLS. The first design signed each body's SHA-256 until a response echoed the CRC, on the assumption that every server
with Signature Version 4 checks that hash. The new start-up test then showed that SeaweedFS 4.18 accepted a body that contradicted both. Now the probe decides: if a wrong CRC-32C is accepted,
uploads carry `Content-MD5`, and a store that accepts a wrong MD5 too is refused. `archive copy` runs no probe, so it always sends both.

SeaweedFS also lists the emptied prefix of a deleted object for a while. The contract test allows that for it. Its 80 contended conditional writes pass, but took 82 and 107 s in two runs.

## Credentials

The AWS SDK for C++ is not in Debian 12. The chain is about 300 lines on libcurl, and differs from the SDKs' on purpose:

- Web identity follows the profile, because 0.4.0 told EKS users to set `credential_process`, and their identity must not change.
- Instance metadata is asked only for an Amazon endpoint, or on request. Its session token is of no use to another store, and a missing key should fail at once.
- STS defaults to the store's endpoint elsewhere, so no Ceph user's token goes to Amazon.
- A mistyped `AWS_PROFILE`, or half a key pair, is an error and does not select the machine's role.

The default addresses of STS, ECS and IMDS are not covered by any test: the tests override them with mocks on loopback.

## Smaller decisions

| Mismatch | Choice | Rejected |
|---|---|---|
| Throttling | Retry for 60 s, with delays of 100 to 150% of a doubling value up to 3.2 s. The monitor's own timeout of 2 s still hands the gateway's work over. | Longer retries for every failure: an outage would then block each command for a minute. Jitter from 50%: six attempts could end after 1.6 s, so in one test run a publication reported an outage before the monitor did. |
| Slow DNS | A connect timeout of 20 s, not 5. glibc waits 5 s for each name server. | A separate timeout after resolution: libcurl divides its own among the addresses, so failover between them would break. |
| Unquoted ETags | Change the form when a condition fails although the ETag is unchanged, and remember the form that worked. | Never quoting: RFC 9110 requires quotes. |
| Object Lock | Stop removing versions at the first locked one. Removing a later delete marker would bring that version back. | Refusing the bucket: a retention can be added while gateways run. |
| Versions | A 501 for their listing means that there are none. | |
| Google | Refused by the start-up test. | Its generation headers: nothing here could show whether a multipart completion honors them. |
