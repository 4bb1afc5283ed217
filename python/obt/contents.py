"""Reads which state a checkpoint's files hold, without importing a framework or running a pickle's code."""

import io
import json
import pickle
import re
import zipfile
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any, NamedTuple

from .files import Listing

_MAXIMUM_INDEX_BYTES = 64 * 2**20
_MAXIMUM_DEPTH = 16
# Files whose names differ only in numbers, such as those of ranks, are read only up to this count.
_MAXIMUM_SIMILAR_FILE_COUNT = 8
_OPTIMIZER_FIELD_PATTERN = re.compile(r"\b(param_groups|exp_avg|momentum_buffer)\b")
OPTIMIZER_NAME_PATTERN = re.compile(r"optim(?!iz[ae][td])|(?<![a-z])opt(?![a-z])", re.IGNORECASE)


class Contents(NamedTuple):
    """Every number in a file name or a key is replaced by #, so that steps and rank counts compare equal."""

    # By file name, each key such as model.layers.#.weight, and whether its value is a tensor.
    # A file of an unknown format has no key, and a truncated one is omitted.
    files: dict[str, dict[str, bool]]
    size_bytes: int

    def list_keys(self) -> set[str]:
        return {key for keys in self.files.values() for key in keys}

    def list_weight_names(self) -> set[str]:
        """Returns the last components of the tensors' keys, except the optimizer's."""
        return {
            key.rpartition(".")[2]
            for name, keys in self.files.items()
            for key, is_tensor in keys.items()
            if is_tensor and not _is_optimizer_entry(name, key, is_tensor)
        }

    def has_optimizer_state(self) -> bool:
        return any(
            any(_is_optimizer_entry(name, *entry) for entry in keys.items())
            if keys
            else OPTIMIZER_NAME_PATTERN.search(name) and not name.endswith((".json", ".yaml"))
            for name, keys in self.files.items()
        )

    def find_missing_keys(self, other: "Contents") -> set[str]:
        """Returns the keys that only `other` has, in the files that both have if there are any."""
        common_names = [name for name, keys in other.files.items() if keys and name in self.files]
        other_keys = {key for name in common_names or other.files for key in other.files[name]}
        # A bare state dict is covered by one that has it below a key such as `model`.
        parts = [key.split(".") for key in self.list_keys()]
        return other_keys - {".".join(words[index:]) for words in parts for index in range(len(words))}


def _is_optimizer_entry(name: str, key: str, is_tensor: bool) -> bool:
    return bool(
        _OPTIMIZER_FIELD_PATTERN.search(key) or (is_tensor and OPTIMIZER_NAME_PATTERN.search(f"{name} {key}"))
    )


def mask_numbers(text: str) -> str:
    return re.sub(r"\d+", "#", text)


def merge_contents(parts: Iterable[Contents]) -> Contents:
    files: dict[str, dict[str, bool]] = {}
    size_bytes = 0
    for part in parts:
        size_bytes += part.size_bytes
        for name, keys in part.files.items():
            files.setdefault(name, {}).update(keys)
    return Contents(files, size_bytes)


def read_contents(path: Path, listing: Listing) -> Contents:
    similar_names: dict[str, list[str]] = {}
    for name in sorted(listing):
        similar_names.setdefault(mask_numbers(name), []).append(name)
    files = {}
    for masked_name, names in similar_names.items():
        try:
            entries = [
                entry for name in names[:_MAXIMUM_SIMILAR_FILE_COUNT] for entry in _read_keys(path / name)
            ]
        except zipfile.BadZipFile:
            continue
        except Exception:  # Unpickling a file of another format can raise any error.
            entries = []
        files[masked_name] = {mask_numbers(key): is_tensor for key, is_tensor in set(entries)}
    return Contents(files, sum(version.size_bytes for version in listing.values()))


class _Object(dict[Any, Any]):
    """Replaces every class and function that a pickle names."""

    state: Any = None

    def __new__(cls, *_: object, **__: object) -> "_Object":
        return super().__new__(cls)

    def __init__(self, *_: object, **__: object) -> None:
        pass

    def __hash__(self) -> int:  # type: ignore[override]
        return id(self)

    def __call__(self, *_: object) -> "_Object":
        return _Object()

    def __setstate__(self, state: object) -> None:
        self.state = state

    def extend(self, _: object) -> None:
        pass

    append = add = extend


class _Tensor(_Object):
    pass


class _InertUnpickler(pickle.Unpickler):
    def find_class(self, module: str, name: str) -> type:
        is_tensor = module.startswith("torch") and name.startswith(("_rebuild", "TensorStorageMetadata"))
        return _Tensor if is_tensor else _Object

    def persistent_load(self, _: object) -> None:
        return None


def _read_keys(path: Path) -> Iterable[tuple[str, bool]]:
    if path.name.endswith(".distcp"):
        return []
    with path.open("rb") as file:
        if path.name.endswith(".metadata"):
            return _flatten_state(_InertUnpickler(file).load().state["state_dict_metadata"])
        prefix = file.read(8)
        if path.name.endswith(".safetensors"):
            header = json.loads(file.read(min(int.from_bytes(prefix, "little"), _MAXIMUM_INDEX_BYTES)))
            return [(key, True) for key in header if key != "__metadata__"]
        if not prefix.startswith(b"PK\x03\x04"):
            return []
        with zipfile.ZipFile(file) as archive:  # The format of torch.save().
            for member in archive.infolist():
                if member.filename.endswith("/data.pkl") and member.file_size <= _MAXIMUM_INDEX_BYTES:
                    return _flatten_state(_InertUnpickler(io.BytesIO(archive.read(member))).load())
    return []


def _convert_to_state_dict(value: object) -> object:
    """Gives a pickled module or optimizer the keys of its state_dict(). Returns other values unchanged."""
    state = value.state if isinstance(value, _Object) else None
    if not isinstance(state, dict):
        return value
    if "param_groups" in state:
        return {"state": list(state.get("state", {}).values()), "param_groups": state["param_groups"]}
    if "_parameters" in state:
        children = (state.get(name, {}) for name in ("_parameters", "_buffers", "_modules"))
        return {key: child for group in children for key, child in group.items() if child is not None}
    return value


def _flatten_state(value: object, words: tuple[str, ...] = ()) -> Iterator[tuple[str, bool]]:
    value = _convert_to_state_dict(value)
    if isinstance(value, list | tuple) and len(words) < _MAXIMUM_DEPTH:
        # The first elements stand for all of a long list, such as a history of losses.
        for element in value[:_MAXIMUM_SIMILAR_FILE_COUNT]:
            yield from _flatten_state(element, (*words, "0"))
    elif isinstance(value, dict) and len(words) < _MAXIMUM_DEPTH and (value or type(value) is not dict):
        if not value and words:
            yield ".".join(words), isinstance(value, _Tensor)
        for key, element in value.items():
            yield from _flatten_state(element, (*words, str(key)))
    elif words and value != {}:
        yield ".".join(words), False
