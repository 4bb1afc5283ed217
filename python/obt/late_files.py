"""Fails a job that continues a checkpoint after its DCP save, and cancels that commit if it is held."""

import dataclasses
import os
from pathlib import Path
from typing import NoReturn

from . import commit_hold
from .client import ObtError, print_message
from .files import FileVersion, Listing, find_written_files, list_children, list_files, list_open_output_files
from .history import StepLabel, read_newest_checkpoint, read_record, write_newest_checkpoint, write_record
from .ranks import get_global_rank, has_job_crashed
from .settings import get_settings

REMEDY = "write the whole checkpoint below one path, inside `with obt.checkpoint(path):`"
_RECORD_NAME = "dcp_commit.json"


@dataclasses.dataclass
class _Commit:
    label: StepLabel
    files: Listing
    # The files that this launch writes before its saves. It may rewrite them for the next save to that path.
    rewritable_names: set[str]


_commits: dict[Path, _Commit] = {}  # This launch's, by directory.
_last_path: Path | None = None
_last_descriptor: int | None = None  # It follows a rename of _last_path.
_is_last_commit_held = False
_has_incomplete_commit = False
_reported_sibling_names: set[str] = set()
os.register_at_fork(after_in_child=_commits.clear)


def write_commit_record(label: StepLabel, files: Listing) -> None:
    """A disk's leader calls this before the save returns, in DCP's writer process if there is one."""
    write_record(_RECORD_NAME, [label, files])


def track_commit(path: Path, descriptor: int, files_before: Listing) -> None:
    """Every rank calls this after a successful save, and passes the ownership of the `descriptor` of path."""
    global _last_path, _last_descriptor, _is_last_commit_held
    if _last_descriptor is not None:
        os.close(_last_descriptor)
    _last_path, _last_descriptor = path, descriptor
    _is_last_commit_held = True
    label, versions = read_record(_RECORD_NAME)
    files = {name: FileVersion(*version) for name, version in versions.items()}
    launch_time_ns = get_settings().launch_time_ns
    names = {name for name, version in files_before.items() if version.modification_time_ns >= launch_time_ns}
    names -= find_written_files(files_before, files).keys()
    if previous := _commits.get(path):  # A file that follows async_save() may have missed only this commit.
        names -= previous.files.keys() - previous.rewritable_names
    _commits[path] = _Commit(StepLabel(*label), files, names)


def release_last_commit(is_checked: bool = False) -> None:
    """Lets the last checkpoint reach the archive, unless the job has continued it.

    After check_last_commit(), pass is_checked=True: other ranks may already write the next checkpoint.
    """
    global _is_last_commit_held
    if _is_last_commit_held:
        _is_last_commit_held = False
        _follow_rename()
        if not is_checked and _last_path in _commits and _find_late_names(_last_path, may_be_rewritten=True):
            commit_hold.release_hold(cancels_commit=True)
        commit_hold.release_hold()


def forget_commit(path: Path) -> None:
    """Another kind of save replaces the checkpoint in `path`, or one that contains it."""
    for committed_path in list(_commits):
        if committed_path.is_relative_to(path) or path.is_relative_to(committed_path):
            del _commits[committed_path]


def raise_incomplete_commit(path: Path, cause: str) -> NoReturn:
    """The job's exit status is not 0, even if it catches the error."""
    global _has_incomplete_commit
    _has_incomplete_commit = True
    if path == _last_path and _is_last_commit_held:
        commit_hold.release_hold(cancels_commit=True)
    commit = _commits.pop(path, None)
    step = f"{commit.label.format_path(get_settings().stream)} ({path})" if commit else path
    raise ObtError(f"{step} is incomplete: {cause}; {REMEDY}")


def _follow_rename() -> None:
    global _last_path
    if _last_path is None or _last_path not in _commits:
        return
    path = Path(os.readlink(f"/proc/self/fd/{_last_descriptor}"))
    if path == _last_path.resolve() or not path.exists():
        return
    _commits[path] = _commits.pop(_last_path)
    newest = read_newest_checkpoint()
    if newest and newest.path == _last_path and get_settings().drainer_process_id is not None:
        write_newest_checkpoint(dataclasses.replace(newest, path=path))  # restore() then needs no pull.
    _last_path = path


def _find_late_names(path: Path, may_be_rewritten: bool) -> set[str]:
    commit = _commits[path]
    files = list_files(path)
    names = set(find_written_files(commit.files, files))
    if commit.files and len(names) == len(files):  # The job has deleted or replaced the checkpoint.
        return set()
    return names - commit.rewritable_names if may_be_rewritten else names


def _check_directory(path: Path, may_be_rewritten: bool) -> None:
    if names := _find_late_names(path, may_be_rewritten):
        raise_incomplete_commit(path, f"the job wrote {', '.join(sorted(names))} after the DCP save")


def check_last_commit(next_path: Path | None = None) -> None:
    """Raises ObtError if the last checkpoint, or one in next_path, has a file that its commit lacks."""
    _follow_rename()
    for path in _commits.keys() & {_last_path, next_path}:
        _check_directory(path, may_be_rewritten=True)
    _report_sibling_files()


def check_all_commits() -> bool:
    """For the job's exit. Prints each error, and returns whether no commit of this launch is incomplete."""
    _follow_rename()
    _report_sibling_files()
    for path in list(_commits):
        try:
            _check_directory(path, may_be_rewritten=has_job_crashed())
        except ObtError as error:
            print_message(str(error))
    release_last_commit(is_checked=True)
    return not _has_incomplete_commit


def _report_sibling_files() -> None:
    """A file beside the checkpoint's directory is no part of it. This names each one once, except logs."""
    if _last_path is None or _last_path not in _commits or get_global_rank() != 0:
        return
    paths = {
        _last_path.with_name(name)
        for name, version in list_children(_last_path.parent).items()
        if version.modification_time_ns >= get_settings().launch_time_ns
        and not name.startswith(".")
        and name not in _reported_sibling_names
        and _last_path.with_name(name).is_file()
    }
    _reported_sibling_names.update(path.name for path in paths)
    log_paths = list_open_output_files() if paths else set()
    if names := sorted(path.name for path in paths if path.resolve() not in log_paths):
        print_message(
            f"the archive lacks {', '.join(names)}, which the job wrote beside {_last_path}; "
            f"if it needs them to resume, {REMEDY}"
        )
