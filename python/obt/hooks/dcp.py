"""PyTorch Distributed Checkpoint. Every save ends in _save_state_dict(), in some thread or process."""

import functools
import importlib
import os
import threading
from collections.abc import Callable
from concurrent.futures import Future
from pathlib import Path
from typing import Any

from ..client import ObtError
from ..deferred_saves import begin_part
from ..files import to_local_path
from ..ranks import Ranks, get_world_size
from ..saves import enclose_saves, is_inside_open_save, report_exit_during_save
from .patching import Arguments, Original, wrap_function

# The directories that async_save() is writing, each with the id of the thread that has called it, and the
# function that its writer thread calls before the job can see the result.
_asynchronous_saves: list[tuple[Path, int, Callable[[], None]]] = []


def patch_saver(module: Any) -> None:
    parameters = ["state_dict", "storage_writer", "process_group"]
    wrap_function(module, "_save_state_dict", [*parameters, "no_dist"], _save_state_dict)
    wrap_function(module, "async_save", [*parameters, "checkpoint_id"], _save_asynchronously)


def patch_writer_process(module: Any) -> None:
    wrap_function(module, "_AsyncCheckpointProcess._execute_save", [], _write_for_parent_process)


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


def _write_for_parent_process(original: Original, arguments: Arguments) -> Any:
    with enclose_saves(Path("/")):
        return original()


def _complete_write(write: Future[Any], error: BaseException | None) -> None:
    if not write.done():
        write.set_exception(error) if error else write.set_result(None)


def _save_state_dict(original: Original, arguments: Arguments) -> Any:
    path = _get_directory(arguments["storage_writer"])
    for saved_path, caller, record_written_part in list(_asynchronous_saves):
        if path == saved_path and caller != threading.get_ident():
            metadata = original()
            record_written_part()
            return metadata
    if is_inside_open_save(path):
        return original()
    save, write = begin_part(path, arguments["state_dict"], _require_all_ranks(path, arguments))
    try:
        with report_exit_during_save(path):
            metadata = original()
            save.record_written_part()
        _complete_write(write, None)
        return metadata
    except BaseException as error:
        _complete_write(write, error)
        raise
    finally:
        save.end_part()


def _save_asynchronously(original: Original, arguments: Arguments) -> Any:
    path = _get_directory(arguments["storage_writer"], arguments["checkpoint_id"])
    if is_inside_open_save(path):
        # An enclosing save commits when it returns, so this one must end first.
        if "async_checkpointer_type" in arguments:  # A process would gain nothing then.
            saver = importlib.import_module("torch.distributed.checkpoint.state_dict_saver")
            original = functools.partial(original, async_checkpointer_type=saver.AsyncCheckpointerType.THREAD)
        write: Future[Any] = Future()
        response = _start_write(original, path, write, lambda: None)
        write.result()
        return response
    save, write = begin_part(path, arguments["state_dict"], _require_all_ranks(path, arguments))
    try:
        return _start_write(original, path, write, save.record_written_part)
    finally:
        save.end_part()


def _start_write(
    original: Original, path: Path, write: Future[Any], record_written_part: Callable[[], None]
) -> Any:
    """Calls async_save(), and gives `write` its outcome."""
    entry = (path, threading.get_ident(), record_written_part)
    _asynchronous_saves.append(entry)

    def complete_write(error: BaseException | None) -> None:
        _asynchronous_saves.remove(entry)
        _complete_write(write, error)

    try:
        response = original()
    except BaseException as error:
        complete_write(error)
        raise
    future: Any = getattr(response, "upload_completion", response)
    future.add_done_callback(lambda _: complete_write(future.exception()))
    return response
