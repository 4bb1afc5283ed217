"""Runs `obt commit`, one at a time, and holds the job only until the checkpoint is captured."""

import contextlib
import os
import subprocess
import threading
import uuid
from collections.abc import Sequence
from pathlib import Path
from typing import Literal, NamedTuple

from . import commit_hold
from .client import ObtError, find_program, format_options, print_message
from .files import Listing, list_files
from .history import (
    LocalCheckpoint,
    StepLabel,
    get_status_log_path,
    read_commit_statuses,
    read_newest_checkpoint,
    write_newest_checkpoint,
)
from .settings import get_settings

# Starts the archived name of a save from which a job cannot resume.
# is_resumable_name() in the program keeps those from superseding a checkpoint.
WEIGHTS_ONLY_PREFIX = "weights-only-"

# A shell logs the exit status, because the commit may outlive the job. $1 is the commit id, $2 the log.
_LOG_STATUS_SCRIPT = 'id=$1 log=$2; shift 2; "$@"; status=$?; echo "$id $status" >> "$log"; exit $status'


class GroupRank(NamedTuple):
    group: str
    label: StepLabel
    rank: int
    rank_count: int

    def format_options(self) -> list[str]:
        label = {name: value for name, value in self.label._asdict().items() if value != ""}
        return format_options(group=self.group, rank=self.rank, rank_count=self.rank_count, **label)


_lock = threading.RLock()
_running_commit: subprocess.Popen[bytes] | None = None
_last_checkpoint: LocalCheckpoint | None = None


def start_commit(
    path: Path,
    files: Listing,
    group_rank: GroupRank | None,
    method: Literal["link", "copy"] | None = None,
    is_weights_only: bool = False,
    members: Sequence[str] = (),
    is_held: bool = False,
) -> None:
    """Returns once the job may delete `path`. With method=None, `obt commit` chooses by the name."""
    global _running_commit, _last_checkpoint
    settings = get_settings()
    commit_id = uuid.uuid4().hex
    command = ["/bin/sh", "-c", _LOG_STATUS_SCRIPT, "sh", commit_id, str(get_status_log_path())]
    command += [find_program(), "commit", str(path), *(f"--member={member}" for member in members)]
    command += format_options(
        outbox=settings.outbox,
        name=WEIGHTS_ONLY_PREFIX + path.name if is_weights_only else None,
        link=method == "link",
        copy=method == "copy",
        keep_latest=settings.keep_latest,
        limit=settings.limit,
        hold=is_held,
        json=True,
    )
    command += group_rank.format_options() if group_rank else []
    with _lock, contextlib.ExitStack() as stack:
        wait_for_commit()
        standard_input = subprocess.DEVNULL
        if is_held:
            standard_input = commit_hold.open_reader()
            stack.callback(os.close, standard_input)
        if group_rank and not is_weights_only:
            label, rank = group_rank.label, group_rank.rank if group_rank.rank_count > 1 else None
            checkpoint = LocalCheckpoint(label, path, files, rank, commit_id, bool(members))
            _last_checkpoint = None if is_held else checkpoint  # late_files checks a held one.
            # A save ends after that of a signal handler which has interrupted it.
            newest = read_newest_checkpoint()
            if not newest or newest.label.run_id != label.run_id or newest.label < label:
                write_newest_checkpoint(checkpoint)
        # The new session keeps a signal to the job's process group from ending the commit.
        process = subprocess.Popen(
            command, stdin=standard_input, stdout=subprocess.PIPE, start_new_session=True
        )
        _running_commit = process
        assert process.stdout is not None
        with process.stdout:
            if not process.stdout.readline():
                raise ObtError(
                    f"cannot commit {path}: obt commit exited with status {process.wait()}, "
                    "and has printed the cause"
                )


def wait_for_commit() -> None:
    """Waits for this process's last commit. A failure is in the status log, and ends no training."""
    global _running_commit
    with _lock:
        if _running_commit:
            _running_commit.wait()
        _running_commit = None
        report_last_checkpoint()


def report_last_checkpoint() -> None:
    global _last_checkpoint
    checkpoint, _last_checkpoint = _last_checkpoint, None
    report_late_files(checkpoint)


def report_late_files(checkpoint: LocalCheckpoint | None) -> None:
    if not checkpoint or not checkpoint.commit_id or checkpoint.has_other_files:
        return
    if read_commit_statuses().get(checkpoint.commit_id) == commit_hold.CANCELED_STATUS:
        print_message(
            f"{checkpoint.path} is not committed, because the job continued it after its DCP save; write the "
            "whole checkpoint inside `with obt.checkpoint(path):`"
        )
    elif late_names := sorted(list_files(checkpoint.path).keys() - checkpoint.files.keys()):
        print_message(
            f"the archive lacks {', '.join(late_names)}, which the job added to {checkpoint.path} after its "
            "commit; to include them, write the whole checkpoint inside `with obt.checkpoint(path):`"
        )


def log_failed_commit(error: Exception) -> None:
    """Reports an error that has no caller to receive it, so that the launcher exits with status 1."""
    print_message(str(error))
    with get_status_log_path().open("a") as log:
        log.write(f"{uuid.uuid4().hex} 1\n")
