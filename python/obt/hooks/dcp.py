"""PyTorch Distributed Checkpoint. Every save ends in _save_state_dict(), in some thread or process.

That call captures the checkpoint's directory, before dcp.save() returns or async_save()'s future completes.
The commit is held until the next optimizer step, the next save, or the end of the job.
"""

import contextlib
import functools
import importlib
import os
import re
import sys
import threading
from collections.abc import Callable
from concurrent.futures import Future
from pathlib import Path
from typing import Any

from .. import commit_hold, late_files, saves
from ..client import ObtError
from ..committer import log_failed_commit
from ..files import Listing, list_files, to_local_path
from ..history import parse_step_number
from ..ranks import Ranks, get_world_size
from .patching import Arguments, Original, wrap_function

_FILE_SYSTEM_MODULE = "torch.distributed.checkpoint.filesystem"
# The name of a directory that is one checkpoint, such as step-500 or epoch=1-step=500.tmp.
_STEP_DIRECTORY_PATTERN = re.compile(
    r"(tmp[-_])?((global_?step|step|iter|iteration|epoch|checkpoint|ckpt)[-_=.]?\d+[-_.]?)+(tmp)?",
    re.IGNORECASE,
)

_EndHandler = Callable[[BaseException | None], None]

# The directories that async_save() is writing, each with the id of its caller's thread, and whether the
# writer commits it.
_asynchronous_saves: list[tuple[Path, int, bool]] = []
_is_writer_process = False
# The path and the state's keys of the last save, until the next optimizer step.
_current_step_save: tuple[Path, set[object]] | None = None
_has_unchecked_commit = False


class _DcpSave(saves.Save):
    def __init__(self, path: Path, ranks: Ranks, writer: object) -> None:
        super().__init__(_find_checkpoint_path(path), ranks, is_held=True)
        self._data_directory = (
            path if type(writer) is sys.modules[_FILE_SYSTEM_MODULE].FileSystemWriter else None
        )

    def is_replaced_by_writer(self, name: str) -> bool:
        """See _create_stream(). Another writer may open its files itself."""
        return name.endswith(".distcp") and (self.path / name).parent == self._data_directory

    def is_written_only_in_saves(self, name: str, written_files: Listing) -> bool:
        """The job may write its own files while async_save() runs."""
        return name.endswith((".distcp", ".metadata")) or (
            name in written_files and name.endswith(".safetensors")
        )

    def record_files(self, files: Listing) -> None:
        late_files.write_commit_record(self.label, files)


def patch_saver(module: Any) -> None:
    parameters = ["state_dict", "storage_writer", "process_group"]
    wrap_function(module, "_save_state_dict", [*parameters, "no_dist"], _save_state_dict)
    wrap_function(module, "async_save", [*parameters, "checkpoint_id"], _save_asynchronously)


def patch_file_system(module: Any) -> None:
    wrap_function(module, "FileSystem.create_stream", ["path", "mode"], _create_stream)


def patch_writer_process(module: Any) -> None:
    wrap_function(module, "_AsyncCheckpointProcess._execute_save", [], _write_for_parent_process)


def _create_stream(original: Original, arguments: Arguments) -> Any:
    """Unlinks a file instead of truncating it, so the outbox's link keeps the content without a copy."""
    if arguments["mode"] == "wb":
        path = Path(arguments["path"]).resolve()
        with contextlib.suppress(FileNotFoundError):
            if path.stat().st_nlink > 1:
                path.unlink()
    return original()


def _write_for_parent_process(original: Original, arguments: Arguments) -> Any:
    global _is_writer_process
    _is_writer_process = True
    return original()


def _get_directory(writer: Any, checkpoint_id: object = None) -> Path:
    # HuggingFaceStorageWriter may consolidate the files in `path` into its parent.
    path = checkpoint_id or getattr(writer, "consolidated_output_path", None) or getattr(writer, "path", None)
    if not isinstance(path, str | os.PathLike):
        raise ObtError(f"cannot commit a save of {type(writer).__name__}, which has no local `path`")
    # The fsspec writer removes the protocol from its path.
    file_system = getattr(getattr(writer, "fs", None), "fs", None)
    return to_local_path(file_system.unstrip_protocol(os.fspath(path)) if file_system else path)


def _find_checkpoint_path(path: Path) -> Path:
    """The checkpoint of step-5/model is step-5."""
    is_part = parse_step_number(path.name) is None and _STEP_DIRECTORY_PATTERN.fullmatch(path.parent.name)
    return path.parent if is_part and not Path.cwd().is_relative_to(path.parent) else path


def _get_ranks(arguments: Arguments) -> Ranks:
    return Ranks(not arguments.get("no_dist"), arguments["process_group"])


@functools.cache
def _register_optimizer_hook() -> None:
    sys.modules["torch.optim.optimizer"].register_optimizer_step_pre_hook(_handle_optimizer_step)


def _handle_optimizer_step(*_: object) -> None:
    global _current_step_save, _has_unchecked_commit
    _current_step_save = None
    if _has_unchecked_commit:
        _has_unchecked_commit = False
        late_files.check_last_commit()
        late_files.release_last_commit(is_checked=True)


def _continues_previous_save(path: Path, state_keys: set[object]) -> bool:
    """Whether a save has another part of the previous save's step, and neither repeats nor follows it."""
    if _current_step_save is None or path == _current_step_save[0]:
        return False
    previous_path, previous_keys = _find_checkpoint_path(_current_step_save[0]), _current_step_save[1]
    is_same_step = parse_step_number(_find_checkpoint_path(path).name) == parse_step_number(
        previous_path.name
    )
    return path.is_relative_to(previous_path) or (is_same_step and previous_keys.isdisjoint(state_keys))


def _admit_save(path: Path, arguments: Arguments) -> _EndHandler:
    """Refuses a part of a checkpoint. The caller passes the save's outcome to the result."""
    global _current_step_save, _has_unchecked_commit
    ranks, state_keys = _get_ranks(arguments), set(arguments["state_dict"])
    if ranks.get_count() != get_world_size():
        raise ObtError(
            f"{path} is saved by {ranks.get_count()} of the job's {get_world_size()} ranks, so it may be "
            f"part of a checkpoint; on all ranks, {late_files.REMEDY}"
        )
    saves.wait_for_background_save()  # Its writer may use the process group.
    checkpoint_path = _find_checkpoint_path(path)
    _has_unchecked_commit = False  # This save may overwrite it while the optimizer runs.
    commit_hold.unlink_fifo()
    ranks.run_step(lambda: late_files.check_last_commit(checkpoint_path))
    if all(ranks.gather_values(_continues_previous_save(path, state_keys))) and _current_step_save:
        late_files.raise_incomplete_commit(
            _find_checkpoint_path(_current_step_save[0]), f"{path} is a second DCP save of that step"
        )
    late_files.release_last_commit(is_checked=True)
    commit_hold.begin_hold()
    _register_optimizer_hook()
    _current_step_save = path, state_keys
    checkpoint_path.mkdir(parents=True, exist_ok=True)
    descriptor = os.open(checkpoint_path, os.O_PATH)
    return functools.partial(_end_save, checkpoint_path, descriptor, list_files(checkpoint_path))


def _end_save(path: Path, descriptor: int, files_before: Listing, error: BaseException | None) -> None:
    global _current_step_save, _has_unchecked_commit
    if error:
        os.close(descriptor)
        late_files.release_last_commit()
        commit_hold.release_hold()
        late_files.forget_commit(path)
        _current_step_save = None
        # The job may ignore a future, or exit with 0 in a signal handler.
        log_failed_commit(ObtError(f"{path} is not committed: {type(error).__name__}: {error}"))
    else:
        late_files.track_commit(path, descriptor, files_before)
        _has_unchecked_commit = True


def _write_and_commit(original: Original, path: Path, arguments: Arguments) -> Any:
    save = _DcpSave(path, _get_ranks(arguments), arguments["storage_writer"])
    save.begin()
    with saves.enclose_saves(path):
        metadata = original()
    late_files.release_last_commit()  # A signal handler may have saved meanwhile.
    save.finish()
    return metadata


def _save_state_dict(original: Original, arguments: Arguments) -> Any:
    path = _get_directory(arguments["storage_writer"])
    if _is_writer_process:
        return _write_and_commit(original, path, arguments)
    for saved_path, caller, should_commit in list(_asynchronous_saves):
        if path == saved_path and caller != threading.get_ident():
            return _write_and_commit(original, path, arguments) if should_commit else original()
    if saves.is_inside_open_save(path):
        return original()
    handle_end = _admit_save(path, arguments)
    try:
        metadata = _write_and_commit(original, path, arguments)
    except BaseException as error:
        handle_end(error)
        raise
    handle_end(None)
    return metadata


def _save_asynchronously(original: Original, arguments: Arguments) -> Any:
    path = _get_directory(arguments["storage_writer"], arguments["checkpoint_id"])
    if saves.is_inside_open_save(path):
        # An enclosing save commits when it returns, so this one must end first.
        if "async_checkpointer_type" in arguments:  # A process would gain nothing then.
            saver = importlib.import_module("torch.distributed.checkpoint.state_dict_saver")
            original = functools.partial(original, async_checkpointer_type=saver.AsyncCheckpointerType.THREAD)
        response, completion = _start_write(original, path, handle_end=None)
        completion.result()
    else:
        response, saves.background_save = _start_write(original, path, _admit_save(path, arguments))
    return response


def _start_write(original: Original, path: Path, handle_end: _EndHandler | None) -> tuple[Any, Future[None]]:
    """Returns the result of async_save(), and a future that completes after handle_end."""
    entry = (path, threading.get_ident(), handle_end is not None)
    _asynchronous_saves.append(entry)
    completion: Future[None] = Future()

    def complete_write(error: BaseException | None) -> None:
        _asynchronous_saves.remove(entry)
        try:
            if handle_end:
                handle_end(error)
        finally:
            completion.set_exception(error) if error else completion.set_result(None)

    try:
        response = original()
    except BaseException as error:
        complete_write(error)
        raise
    future: Any = getattr(response, "upload_completion", response)
    future.add_done_callback(lambda _: complete_write(future.exception()))
    return response, completion
