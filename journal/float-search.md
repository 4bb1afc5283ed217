# Floats in any container

## Problem

npz, HDF5, GGUF, Orbax and `torch.save` without ZIP got zstd's 1.28, where safetensors got 1.8 to 5.7 with a base. The target was 0.95 of that. Knowing the
element type is not enough: fine-tuning owes up to a fifth of its ratio to the low-rank prediction, which needs each matrix's rows.

## Options

| Option | Verdict |
|---|---|
| A parser for each | The plan at first. But two saves of Orbax 0.11 showed tensors in a random order, in files with random names, with nothing between them. Their index is a compressed B-tree that may come later in the stream. |
| Detect the type, and use the base at the same offset | Fails for Orbax, and after any header that changes its length. |
| **Infer type, rows and position from the values** | 0.986 or more on weights in every container. The planned parsers for npz, HDF5 and GGUF were never needed. |

`torch.save` without ZIP does have a parser, because the pickle scanner existed, and a parsed file takes a third less CPU time.

## Method

| Question | Evidence | File |
|---|---|---|
| Type and alignment | Successive highest bytes differ by about 1 in bf16 and fp32, 7 in fp16, and 42 in noise. | `containers/float_runs.cpp` |
| Position in the base | Training flips few signs, and an outlier stays one. So the 128 signs after a locally largest element are a key that both files derive by themselves. A cumulative sum of equal signs finds both ends of the match. | `payload/base_matcher.cpp` |
| Row length, first row, last row | The signs of the changes correlate at multiples of the row length. That signal is strong exactly where the prediction gains. | `floats/matrix_inference.cpp` |
| A master's weights | They have the same signs. | `payload/float_run_cutter.cpp` |

The decoder is unchanged, and a gateway of release 23e9e9e published a delta of every container.

## Measurements

The series were trained as in `checkpoint-compression.md`, on source code. The thresholds were chosen before any of them was encoded. `docs/benchmarks.md` has the ratios.

| Change | Before | After |
|---|---|---|
| Vectorized comparisons, no library call for a population count, half the samples: the reading thread's s/GB | 2.6 | 1.2 |
| Cut a master where its weights were cut: full state in npz, where `torch.save` gives 1.485 | | 1.481 |
| The same for a `torch.save` file without its signature, against 1.582 | 1.484 | 1.552 |
| Also search for those cuts at every element: bare arrays, against 1.582; HDF5, against 1.485 | 1.446; 1.338 | 1.541; 1.377 |

HDF5 still misses the target on mixed-precision state: its metadata blocks are mostly zeros, and so pass as floats inside a block.

A push of such a container now takes 3.0 s/GB instead of 2.0 on four cores. That buys 0.24 GB of link for each GB in pretraining, or 3 s at 600 Mbit/s, and more in fine-tuning.

Records that alternate text with short arrays would become thousands of tiny blocks. Each run therefore costs 32 KiB of a credit that found floats
earn, and the search pauses without credit. fp8 and big-endian arrays are not recognized.
