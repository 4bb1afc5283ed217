# Checkpoint compression

## Problem

The link was within 1.5% of its ceiling, and pushes crossed it uncompressed. zstd gives only 1.28 on bf16 weights, and cannot use the
previous checkpoint.

## Data

A Llama-style model of 6.9 M parameters was trained with AdamW on the GCIDE dictionary, 512 tokens a step. The other workloads continue from
step 1,500 on Python's documentation. Every gap is 1,000 steps. A GPT-2-style model with another seed and β₂ = 0.999 was first measured after
the codec's models were final. These models are small and each was trained once. No real large model was available.

## What each technique gains

Each column adds to the one before it. `codec_benchmark PATH BASE_PATH` prints all but the third, which is from before the prediction existed.

| File | Floats alone | Twins | Base | Low-rank prediction |
|---|---|---|---|---|
| Weights, pretraining | 1.535 | 1.535 | 1.846 | 1.870 |
| Weights, fine-tuning at 1e-5 | 1.535 | 1.535 | 2.705 | 3.026 |
| Weights, fine-tuning at 1e-6 | 1.535 | 1.535 | 4.152 | 5.103 |
| Weights, 88% frozen | 1.535 | 1.535 | 15.36 | 16.17 |
| Weights, LoRA | 1.535 | 1.535 | 146.9 | 146.9 |
| Full state, pretraining | 1.279 | 1.452 | 1.486 | 1.488 |
| Full state, fine-tuning at 1e-5 | 1.286 | 1.461 | 1.552 | 1.566 |
| Full state, fine-tuning at 1e-6 | 1.284 | 1.458 | 1.594 | 1.611 |
| Full state, 88% frozen | 1.403 | 1.497 | 3.102 | 3.117 |
| Full state, LoRA | 1.514 | 1.529 | 20.5 | 20.5 |

The 1e-5 weights in other types, alone and with a base: fp16 1.19 and 1.96; fp32 1.21 and 1.51; fp8 E4M3 1.25 and 3.52; E5M2 1.47 and 4.59.

## Decisions

**References point backwards.** The obvious design derives bf16 weights from their fp32 master. But the weights usually come first, and a pipe
cannot be read twice. A forward reference would also stop the gateway's SHA-256 until the master arrived. Coding the master from the weights
takes the same total: the weights' bits, and the 16 that rounding removed. So whichever comes second refers to the first, and both ends work
in one pass. Twins are found by a hash of their first 64 elements and not by name, so they work across files, frameworks and flattened masters.

**The gateway decodes a twin again** from the payload, because an unfinished S3 upload cannot be read.

**Low-rank prediction.** The first difference coder missed two targets: 4.15 against 4.35, and 15.36 against 15.5. A floating-point estimate
then showed that the changes of a matrix share a few directions. These are bits for each changed weight, with 4 bits for each factor:

| Rank; subspace iterations | 0 | 1; 2 | 4; 1 | **8; 1** | 8; 2 | 16; 2 |
|---|---|---|---|---|---|---|
| Pretraining | 8.60 | 8.51 | 8.49 | 8.49 | 8.45 | 8.46 |
| Fine-tuning at 1e-5 | 5.99 | 5.45 | 5.22 | 5.06 | 4.99 | 4.77 |
| Fine-tuning at 1e-6 | 3.95 | 3.42 | 3.10 | 2.94 | 2.88 | 2.72 |

Rank 8 cut encoding from about 560 to 290–375 MB/s on a loaded machine. The encoder now tries eight rows first, and skips the fit if they gain
little. The gain may be smaller in large models: it is 1.3% in pretraining even here.

**A verbatim prefix.** An encoded file needs two SHA-256 passes and loses publication by hard link. So the payload is the file itself until a
block compresses, and the file's hash then forks from the payload's. Random data grows by nothing, and text after it is still compressed.

**An rANS coder of our own,** because no packaged one takes a context for each symbol. Raw bits pass through the same states, so no bit packing is
needed. Highway 1.0.3 has no `Expand` or leading-zero count; a table of lane counts and a binary search replace them.

## What failed

| Attempt | Result |
|---|---|
| Scales and predictions expanded for a whole block | They left the cache. Tiles of 2,048 elements raised encoding from 302–393 to 449–473 MB/s, and decoding from 599–692 to 795. |
| Unpacking a directory after its last byte | 4.7 s for 3.5 GB, so about a minute for 40 GB. Large members are now extracted meanwhile: 0.6 s in the best run. |
| Hashing only what the decoder writes | A staged file that was damaged during a pass became visible. It is now read back against a CRC of each part. That takes time in proportion to its size again, and correctness wins. |
| Highway's `Compress` with AVX2 | It was found late, on a CPU without AVX-512. A static table of lanes raised encoding from 230 to 542 MB/s, and from 204 to 415 with a base. |
| `std::array` of SIMD vectors | It does not compile for NEON. |

## Not built

Adam's first moment could take its scale from the second, for an estimated 0.3% of a full state. Shards have no twins, because `obt put` keeps no
local copy to read them from.
