#!/usr/bin/env python3
"""Builds a checkpoint of several GB from a small trained one. It needs torch and safetensors.

The input is a torch.save file of nested dictionaries, with the weights under "model". Each matrix becomes a
grid of copies whose rows and columns are permuted, alike in every step and in the optimizer's state. So the
values and changes are the trained ones, and no block repeats. The output is a directory with
model.safetensors, and with optimizer.pt for everything else.
"""

import argparse
from pathlib import Path
from typing import Any

import torch  # type: ignore[import]
from safetensors.torch import save_file  # type: ignore[import]


def enlarge_state(state: Any, factor: int) -> Any:
    if isinstance(state, dict):
        return {name: enlarge_state(value, factor) for name, value in state.items()}
    if not torch.is_tensor(state) or state.dim() != 2:
        return state
    torch.manual_seed(1)
    row_count, column_count = state.shape
    bands = []
    for _ in range(factor):
        rows = state[torch.randperm(row_count)]
        bands.append(torch.cat([rows[:, torch.randperm(column_count)] for _ in range(factor)], dim=1))
    return torch.cat(bands)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("state", type=Path)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--factor", type=int, default=6, help="for the rows and for the columns")
    arguments = parser.parse_args()
    state = enlarge_state(torch.load(arguments.state, weights_only=True), arguments.factor)
    arguments.output_directory.mkdir(parents=True)
    save_file(state.pop("model"), arguments.output_directory / "model.safetensors")
    torch.save(state, arguments.output_directory / "optimizer.pt")


if __name__ == "__main__":
    main()
