"""Records a deferred save, so that another process commits or reports it if the job is killed."""

import contextlib
import fcntl
import functools
import os
import uuid
from collections.abc import Callable
from pathlib import Path
from typing import Any

from .client import ObtError
from .committer import GroupRank, log_failed_commit, start_commit, wait_for_commit
from .files import FileVersion, Listing, list_files
from .history import StepLabel, read_newest_checkpoint, read_record, write_record
from .settings import get_settings

RECORD_PREFIX = "pending-"


@functools.cache
def _open_owner_lock() -> int:
    """A process that has written a record holds this lock, shared, until it ends. No child inherits it."""
    return os.open(get_settings().get_state_path("owner.lock"), os.O_RDWR | os.O_CREAT, 0o666)


class PendingCommit:
    def __init__(self, label: StepLabel) -> None:
        self._name = f"{RECORD_PREFIX}{uuid.uuid4().hex}"
        self._label = label

    def record_incomplete(self, path: Path) -> None:
        self._write_fields(path=path)

    def record_complete(self, path: Path, files: Listing, members: set[str], group_rank: GroupRank) -> None:
        self._write_fields(
            path=path,
            inode=path.stat().st_ino,
            files=files,
            members=sorted(members),
            rank=group_rank.rank,
            rank_count=group_rank.rank_count,
        )

    def delete_record(self) -> None:
        get_settings().get_state_path(self._name).unlink(missing_ok=True)

    def _write_fields(self, **fields: object) -> None:
        fcntl.lockf(_open_owner_lock(), fcntl.LOCK_SH)
        write_record(self._name, dict(fields, label=self._label))


def _commit_record(fields: Any) -> None:
    label, path = StepLabel(*fields["label"]), Path(fields["path"])
    if (newest := read_newest_checkpoint()) and newest.label == label:
        return  # The job has started this commit itself.
    if "files" not in fields:
        raise ObtError("no previous checkpoint of that launch has the same parts and files")
    for sibling in path.parent.iterdir() if not path.exists() else ():  # The job may have renamed it.
        if sibling.lstat().st_ino == fields["inode"]:
            path = sibling
    files = {name: FileVersion(*version) for name, version in fields["files"].items()}
    if list_files(path, child_names=fields["members"]) != files:
        raise ObtError("its files have changed since dcp.save() returned")
    group_rank = GroupRank(get_settings().stream, label, fields["rank"], fields["rank_count"])
    start_commit(path, files, group_rank, members=fields["members"])
    wait_for_commit()


def finish_pending_commits(report_error: Callable[[str], None], keeps_failed_records: bool = False) -> None:
    """Commits the complete checkpoints of jobs that have ended, and reports the others."""
    state_directory = get_settings().get_state_path("")
    if not any(state_directory.glob(f"{RECORD_PREFIX}*")):
        return
    with (state_directory / "finish.lock").open("w") as lock, contextlib.ExitStack() as stack:
        fcntl.flock(lock, fcntl.LOCK_EX)
        try:
            fcntl.lockf(_open_owner_lock(), fcntl.LOCK_EX | fcntl.LOCK_NB)
        except OSError:  # The records' job is running.
            return
        stack.callback(fcntl.lockf, _open_owner_lock(), fcntl.LOCK_UN)
        for record_path in list(state_directory.glob(f"{RECORD_PREFIX}*")):
            fields = read_record(record_path.name)
            try:
                if not fields:
                    raise ObtError(f"{record_path} is truncated")
                _commit_record(fields)
            except (ObtError, OSError) as error:
                report_error(
                    f"{fields['path'] if fields else 'the last DCP checkpoint'} is not committed: its job "
                    f"ended before the next optimizer step, and {error}; to commit at once, save inside "
                    "`with obt.checkpoint(path):`"
                )
                if keeps_failed_records:
                    continue
            record_path.unlink()


def finish_after_job() -> None:
    """The next launch repeats each report, because the job's standard error may have no reader now."""
    finish_pending_commits(lambda message: log_failed_commit(ObtError(message)), keeps_failed_records=True)
