"""PyTorch Distributed Checkpoint. Every save ends in _save_state_dict(), in some thread or process."""

import importlib
import os
from pathlib import Path
from typing import Any

from ..client import ObtError
from ..files import to_local_path
from ..ranks import Ranks, get_world_size
from ..saves import Save, commit_on_success, is_inside_open_save
from .patching import Arguments, Original, wrap_function

# The directories that an asynchronous save is writing as part of an enclosing save.
_enclosed_paths: list[Path] = []


def patch_saver(module: Any) -> None:
    wrap_function(
        module, "_save_state_dict", ["storage_writer", "process_group", "no_dist"], _save_state_dict
    )
    wrap_function(
        module, "async_save", ["checkpoint_id", "storage_writer", "process_group"], _save_asynchronously
    )


def _get_directory(writer: Any, checkpoint_id: object = None) -> Path:
    # HuggingFaceStorageWriter may consolidate the files in `path` into its parent.
    path = checkpoint_id or getattr(writer, "consolidated_output_path", None) or getattr(writer, "path", None)
    if not isinstance(path, str | os.PathLike):
        raise ObtError(f"cannot commit a save of {type(writer).__name__}, which has no local `path`")
    # The fsspec writer removes the protocol from its path.
    file_system = getattr(getattr(writer, "fs", None), "fs", None)
    return to_local_path(file_system.unstrip_protocol(os.fspath(path)) if file_system else path)


def _require_all_ranks(path: Path, arguments: Arguments) -> Ranks:
    """Only the job knows whether the state of some of its ranks is a whole checkpoint."""
    ranks = Ranks(not arguments.get("no_dist"), arguments["process_group"])
    if ranks.get_count() != get_world_size():
        raise ObtError(
            f"{path} is saved by {ranks.get_count()} of the job's {get_world_size()} ranks, so it may be "
            "part of a checkpoint; save all parts below one path, inside `with obt.checkpoint(path):` "
            "on all ranks"
        )
    return ranks


def _save_state_dict(original: Original, arguments: Arguments) -> Any:
    path = _get_directory(arguments["storage_writer"])
    if path in _enclosed_paths or is_inside_open_save(path):
        return original()
    with commit_on_success(Save(path, _require_all_ranks(path, arguments))):
        return original()


def _save_asynchronously(original: Original, arguments: Arguments) -> Any:
    """An enclosing save commits when it returns, so an asynchronous save inside it must end first."""
    path = _get_directory(arguments["storage_writer"], arguments["checkpoint_id"])
    if not is_inside_open_save(path):
        _require_all_ranks(path, arguments)  # In the writer's process, the group is the whole world.
        return original()
    changes = {}
    if "async_checkpointer_type" in arguments:  # Another process would not see _enclosed_paths.
        saver = importlib.import_module("torch.distributed.checkpoint.state_dict_saver")
        changes["async_checkpointer_type"] = saver.AsyncCheckpointerType.THREAD
    _enclosed_paths.append(path)
    try:
        response = original(**changes)
        future = response.upload_completion if hasattr(response, "upload_completion") else response
        future.result()
    finally:
        _enclosed_paths.remove(path)
    return response
