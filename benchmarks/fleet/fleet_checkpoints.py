"""Seeded series of bf16 checkpoints in the safetensors format, which the product sends as deltas."""

import json
import random
import struct

TENSOR_COUNT = 8
FROZEN_TENSOR_COUNT = 3
BF16_BYTES = 2
# Tables for bytes.translate(). They map uniform bytes to a sign with one of three exponents,
# and to a mask that changes the two lowest mantissa bits of a quarter of the weights.
HIGH_BYTE_TABLE = bytes((value & 0x80) | (0x3B + value % 3) for value in range(256))
UPDATE_MASK_TABLE = bytes(1 + value % 3 if value < 64 else 0 for value in range(256))


class CheckpointSeries:
    def __init__(self, generator: random.Random, size_bytes: int) -> None:
        """`size_bytes` bounds the tensors' total size, without the header."""
        self.generator = generator
        self.tensor_length = size_bytes // (TENSOR_COUNT * BF16_BYTES)
        self.weights = bytearray(generator.randbytes(self.tensor_length * TENSOR_COUNT * BF16_BYTES))
        self.weights[1::BF16_BYTES] = self.weights[1::BF16_BYTES].translate(HIGH_BYTE_TABLE)
        self.header = self.encode_header()
        self.size_bytes = len(self.header) + len(self.weights)

    def encode_header(self) -> bytes:
        tensor_bytes = self.tensor_length * BF16_BYTES
        tensors = {
            f"layers.{index}.weight": {
                "dtype": "BF16",
                "shape": [self.tensor_length],
                "data_offsets": [index * tensor_bytes, (index + 1) * tensor_bytes],
            }
            for index in range(TENSOR_COUNT)
        }
        text = json.dumps(tensors).encode()
        return struct.pack("<Q", len(text)) + text

    def draw_checkpoint(self) -> bytes:
        """Updates the tensors that are not frozen, and returns the file's content."""
        low_bytes = slice(FROZEN_TENSOR_COUNT * self.tensor_length * BF16_BYTES, None, BF16_BYTES)
        values = self.weights[low_bytes]
        mask = self.generator.randbytes(len(values)).translate(UPDATE_MASK_TABLE)
        self.weights[low_bytes] = (int.from_bytes(values) ^ int.from_bytes(mask)).to_bytes(len(values))
        return self.header + self.weights
