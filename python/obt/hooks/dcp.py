"""PyTorch Distributed Checkpoint. Every save ends in _save_state_dict(), in some thread or process.

That call captures the checkpoint's directory, before dcp.save() returns or async_save()'s future completes.
The commit is held until the job has finished the checkpoint: see held_commits.
"""

import contextlib
import dataclasses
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

from .. import commit_hold, held_commits, saves, split_steps, step_rules, training
from ..client import ObtError
from ..committer import Commit, log_failed_commit
from ..files import Listing, find_written_files, to_local_path
from ..held_commits import Event, HeldCommit
from ..history import parse_step_number, read_record, write_record
from ..open_saves import enclose_saves, join_open_save
from ..ranks import Ranks, get_global_rank, get_world_size
from ..settings import get_settings
from ..step_rules import SaveIntent
from .patching import Arguments, Original, wrap_function

_FILE_SYSTEM_MODULE = "torch.distributed.checkpoint.filesystem"
# The name of a directory that is one checkpoint, such as step-500 or epoch=1-step=500.tmp.
_STEP_DIRECTORY_PATTERN = re.compile(
    r"(tmp[-_])?((global_?step|step|iter|iteration|epoch|checkpoint|ckpt)[-_=.]?\d+[-_.]?)+(tmp)?",
    re.IGNORECASE,
)

_EndHandler = Callable[[BaseException | None], None]

# The directories that async_save() is writing, each with the id of its caller's thread, and the intent with
# which the writer commits it.
_asynchronous_saves: list[tuple[Path, int, SaveIntent | None]] = []
_is_writer_process = False
# The directories that the last checkpoint's saves have written.
_part_paths: set[Path] = set()


class _DcpSave(saves.Save):
    can_be_continued = True

    def __init__(self, path: Path, ranks: Ranks, intent: SaveIntent, writer: object) -> None:
        super().__init__(_find_checkpoint_path(path), ranks, intent)
        self._has_default_writer = type(writer) is sys.modules[_FILE_SYSTEM_MODULE].FileSystemWriter

    def is_replaced_by_writer(self, name: str) -> bool:
        """See _create_stream(). Another writer may open its files itself."""
        return self._has_default_writer and name.endswith(".distcp")

    def is_written_only_in_saves(self, name: str, written_files: Listing) -> bool:
        """The job may write its own files while async_save() runs."""
        return held_commits.is_data_name(name) or (name in written_files and name.endswith(".safetensors"))

    def start_disk_commit(self, commit: Commit, verdict: saves.Verdict, is_member: bool) -> None:
        baseline = step_rules.read_baseline()
        required_names = {*baseline.required_names} if baseline and verdict.awaits_files else set()
        awaited_names = required_names - verdict.contents.files.keys()
        is_comparable = baseline is not None or verdict.is_export
        commit = dataclasses.replace(
            commit, unconfirmed_action="ungroup" if awaited_names else "commit" if is_comparable else "check"
        )
        # A file that the job wrote after its previous save to this path is not early, but outdated.
        files_before = baseline.select_current_files(self._files_before) if baseline else self._files_before
        early_names = {
            name
            for name, version in files_before.items()
            if version.modification_time_ns >= get_settings().launch_time_ns
        } - find_written_files(self._files_before, self._files_after).keys()
        held_commits.start_held_commit(
            HeldCommit(
                commit,
                self.path,
                self.intent,
                verdict.contents,
                awaited_names,
                verdict.export_reason is None,
                early_names,
                self._outdated_names,
                is_member,
                next(len(disk) for disk in self._disks if disk[0].rank == self._rank),
            )
        )


def patch_saver(module: Any) -> None:
    parameters = ["state_dict", "storage_writer", "process_group"]
    wrap_function(module, "_save_state_dict", [*parameters, "no_dist"], _save_state_dict)
    wrap_function(module, "async_save", [*parameters, "checkpoint_id"], _save_asynchronously)


def patch_file_system(module: Any) -> None:
    wrap_function(module, "FileSystem.create_stream", ["path", "mode"], _create_stream)


def patch_writer_process(module: Any) -> None:
    wrap_function(module, "_AsyncCheckpointProcess._execute_save", [], _write_for_parent_process)


def patch_converter(module: Any) -> None:
    wrap_function(module, "torch_save_to_dcp", ["dcp_checkpoint_dir"], _convert_checkpoint)


def _convert_checkpoint(original: Original, arguments: Arguments) -> Any:
    return _write_export(original, to_local_path(arguments["dcp_checkpoint_dir"]))


def _write_export(original: Callable[[], Any], path: Path) -> Any:
    """Uses no collective, because one rank of the job may run it."""
    if join_open_save(path):
        return original()
    saves.wait_for_background_save()
    held_commits.end_checkpoint(Event.SAVE, path)
    with enclose_saves(path):
        result = original()
    if get_global_rank() == 0:
        saves.commit_export(path)
    return result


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


def _get_intent_record_name() -> str:
    return f"intent-{get_global_rank()}.json"


def _is_export_of_one_rank(path: Path, arguments: Arguments) -> bool:
    """Whether rank 0 saves gathered weights alone. Refuses any other save by a part of the job's ranks."""
    rank_count = _get_ranks(arguments).get_count()
    if rank_count == get_world_size():
        return False
    is_alone = (
        arguments["process_group"] is None and get_global_rank() == 0 and _find_checkpoint_path(path) == path
    )
    if is_alone and not training.summarize_state(arguments["state_dict"]).has_optimizer:
        return True
    error = ObtError(
        f"{path} is saved by {rank_count} of the job's {get_world_size()} ranks, so it may be "
        f"part of a checkpoint; on all ranks, {split_steps.REMEDY}"
    )
    log_failed_commit(error)
    raise error


def _admit_save(path: Path, arguments: Arguments) -> tuple[SaveIntent, _EndHandler]:
    """The caller passes the save's outcome to the handler."""
    checkpoint_path = _find_checkpoint_path(path)
    state = training.summarize_state(arguments["state_dict"])
    saves.wait_for_background_save()
    is_next_part = path not in _part_paths and checkpoint_path in map(_find_checkpoint_path, _part_paths)
    if is_next_part:  # This save captures the earlier parts too.
        held_commits.cancel_commit(checkpoint_path)
    else:
        _part_paths.clear()
    _part_paths.add(path)
    is_whole = path == checkpoint_path
    saves.end_previous_checkpoint(checkpoint_path, _get_ranks(arguments), state if is_whole else None)
    held_commits.begin_hold()
    checkpoint_path.mkdir(parents=True, exist_ok=True)
    descriptor = os.open(checkpoint_path, os.O_PATH)
    intent = saves.create_intent(checkpoint_path, None if is_next_part else state)
    return intent, functools.partial(_end_save, checkpoint_path, descriptor)


def _end_save(path: Path, descriptor: int, error: BaseException | None) -> None:
    if error:
        os.close(descriptor)
        held_commits.end_checkpoint(Event.SAVE)  # A signal handler may have saved meanwhile.
        commit_hold.release_hold(None)
        _part_paths.clear()
        # The job may ignore a future, or exit with 0 in a signal handler.
        log_failed_commit(ObtError(f"{path} is not committed: {type(error).__name__}: {error}"))
    else:
        held_commits.track_commit(descriptor)


def _write_and_commit(original: Original, path: Path, intent: SaveIntent, arguments: Arguments) -> Any:
    save = _DcpSave(path, _get_ranks(arguments), intent, arguments["storage_writer"])
    hold_id = commit_hold.get_hold_id()
    save.begin()
    with enclose_saves(path):
        metadata = original()
    if commit_hold.get_hold_id() != hold_id:  # A signal handler has saved meanwhile.
        held_commits.end_checkpoint(Event.SAVE)
        held_commits.begin_hold()
    save.finish()
    return metadata


def _save_state_dict(original: Original, arguments: Arguments) -> Any:
    path = _get_directory(arguments["storage_writer"])
    if _is_writer_process:
        return _write_and_commit(
            original, path, SaveIntent(*read_record(_get_intent_record_name())), arguments
        )
    for saved_path, caller, intent in list(_asynchronous_saves):
        if path == saved_path and caller != threading.get_ident():
            return _write_and_commit(original, path, intent, arguments) if intent else original()
    if join_open_save(path):
        return original()
    if _is_export_of_one_rank(path, arguments):
        return _write_export(original, path)
    intent, handle_end = _admit_save(path, arguments)
    try:
        metadata = _write_and_commit(original, path, intent, arguments)
    except BaseException as error:
        handle_end(error)
        raise
    handle_end(None)
    return metadata


def _save_asynchronously(original: Original, arguments: Arguments) -> Any:
    path = _get_directory(arguments["storage_writer"], arguments["checkpoint_id"])
    if join_open_save(path):
        return _write_and_wait(original, path, arguments)
    if _is_export_of_one_rank(path, arguments):
        return _write_export(functools.partial(_write_and_wait, original, path, arguments), path)
    intent, handle_end = _admit_save(path, arguments)
    write_record(_get_intent_record_name(), intent)  # For the writer process.
    response, saves.background_save = _start_write(original, path, intent, handle_end)
    return response


def _write_and_wait(original: Original, path: Path, arguments: Arguments) -> Any:
    """For an async_save() that its caller commits."""
    if "async_checkpointer_type" in arguments:  # A process would gain nothing then.
        saver = importlib.import_module("torch.distributed.checkpoint.state_dict_saver")
        original = functools.partial(original, async_checkpointer_type=saver.AsyncCheckpointerType.THREAD)
    response, completion = _start_write(original, path, intent=None, handle_end=None)
    completion.result()
    return response


def _start_write(
    original: Original, path: Path, intent: SaveIntent | None, handle_end: _EndHandler | None
) -> tuple[Any, Future[None]]:
    """Returns the result of async_save(), and a future that completes after handle_end."""
    entry = (path, threading.get_ident(), intent)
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
