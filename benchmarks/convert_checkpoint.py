#!/usr/bin/env python3
"""Saves the weights of a safetensors file in other containers, to compare their compression ratios.

Each container needs its own library: torch, h5py, gguf or orbax-checkpoint. npz and HDF5 have no bf16,
so they hold its bits as uint16.
"""

import argparse
import importlib
import json
import pickle
from pathlib import Path
from typing import Any

numpy = importlib.import_module("numpy")
Arrays = dict[str, Any]


def read_bf16_arrays(path: Path) -> Arrays:
    content = path.read_bytes()
    start = 8 + int.from_bytes(content[:8], "little")
    data = memoryview(content)[start:]
    return {
        name: numpy.frombuffer(data[slice(*tensor["data_offsets"])], "uint16").reshape(tensor["shape"])
        for name, tensor in json.loads(content[8:start]).items()
        if name != "__metadata__"
    }


def convert_to_torch(arrays: Arrays) -> Arrays:
    torch = importlib.import_module("torch")
    tensors = {name: torch.from_numpy(array.copy()) for name, array in arrays.items()}
    return {
        name: tensor.view(torch.bfloat16) if tensor.dtype == torch.uint16 else tensor
        for name, tensor in tensors.items()
    }


def save_safetensors(arrays: Arrays, path: Path) -> None:
    importlib.import_module("safetensors.torch").save_file(convert_to_torch(arrays), path)


def save_legacy_torch(arrays: Arrays, path: Path) -> None:
    importlib.import_module("torch").save(
        convert_to_torch(arrays), path, _use_new_zipfile_serialization=False
    )


def save_npz(arrays: Arrays, path: Path) -> None:
    numpy.savez(path, **arrays)


def save_pickle(arrays: Arrays, path: Path) -> None:
    path.write_bytes(pickle.dumps(arrays))


def save_hdf5(arrays: Arrays, path: Path) -> None:
    with importlib.import_module("h5py").File(path, "w") as file:
        for name, array in arrays.items():
            file[name.replace(".", "/")] = array


def save_gguf(arrays: Arrays, path: Path) -> None:
    gguf = importlib.import_module("gguf")
    writer = gguf.GGUFWriter(path, "llama")
    writer.add_token_list([f"token-{index}" for index in range(8)])
    for name, array in arrays.items():
        writer.add_tensor(
            name, array, raw_dtype=gguf.GGMLQuantizationType.BF16 if array.dtype == "uint16" else None
        )
    writer.write_header_to_file()
    writer.write_kv_data_to_file()
    writer.write_tensors_to_file()
    writer.close()


def save_orbax(arrays: Arrays, path: Path) -> None:
    orbax = importlib.import_module("orbax.checkpoint")
    jax_numpy = importlib.import_module("jax.numpy")
    tree = {
        name: jax_numpy.asarray(array.view(jax_numpy.bfloat16) if array.dtype == "uint16" else array)
        for name, array in arrays.items()
    }
    orbax.Checkpointer(orbax.PyTreeCheckpointHandler(use_compression=False)).save(path.absolute(), tree)


WRITERS = {
    ".safetensors": save_safetensors,
    ".pt": save_legacy_torch,
    ".npz": save_npz,
    ".pkl": save_pickle,
    ".h5": save_hdf5,
    ".gguf": save_gguf,
    ".orbax": save_orbax,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("source", type=Path, help="a safetensors file of bf16 weights")
    parser.add_argument("outputs", type=Path, nargs="+", help=f"the suffix is one of {', '.join(WRITERS)}")
    parser.add_argument("--dtype", choices=["bfloat16", "float16", "float32"], default="bfloat16")
    arguments = parser.parse_args()
    arrays = read_bf16_arrays(arguments.source)
    if arguments.dtype != "bfloat16":
        arrays = {
            name: (array.astype("uint32") << 16).view("float32").astype(arguments.dtype)
            for name, array in arrays.items()
        }
    for path in arguments.outputs:
        WRITERS[path.suffix](arrays, path)


if __name__ == "__main__":
    main()
