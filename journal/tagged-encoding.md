# Messages and records that later versions can extend

## Problem

At c390eff a struct was the concatenation of its fields, and control messages had no length. One new field broke every peer and
every stored record, and an unknown message type discarded the rest of its packet. A satellite cannot be upgraded together with
its stations.

## Options

| Option | Result |
|---|---|
| A length before each struct, fields still positional | Not built. A field could never be deleted without sending its zero for ever, and no tool could read the result. |
| `.proto` files and generated classes | Not built. Each struct would exist twice, with conversions for units and interval sets. |
| protozero, with field numbers from the position in `OBT_FIELDS` | Chosen. No struct changed. |

`benchmarks/encoding_benchmark.cpp`, CPU time, one run on a loaded machine, before manifests had chains:

| | Bytes, positional and tagged | Encode, ns | Decode, ns |
|---|---|---|---|
| Manifest | 198, 206 | 252, 379 | 247, 390 |
| Custody signal with one holding | 31, 33 | 137, 184 | 131, 158 |

## What failed

Tagging everything broke `AuditsOfIdlePushesTakeLittleUplink`, which allows 1.2% of the uplink. With LTP:

| Step | Share of the uplink |
|---|---|
| Every struct tagged | 1.282% |
| Transfer ids and envelopes positional | 1.227% |
| Lists of ids packed | 1.227%. The guess that queries were the cost was wrong: they travel down. |
| Holdings positional and packed | Below 1.2% |

So a struct may declare `kHasFixedLayout`. A signal can still gain a parallel list.

## Signatures

A station re-encodes the manifests that it forwards, so skipping an unknown field would invalidate the signature. Manifests keep
those bytes and write them last, which is their original position because field numbers are only appended. A version 1 signature
covers only the version 1 fields, so such a manifest is rejected if any later field is set.

Stored values had no version of their own. Every version 1 value starts with a shortest-form varint, so the prefix `80 00`
tells the two apart without rewriting a store.
