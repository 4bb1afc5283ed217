"""Runs `obt commit`, and holds the job only until the checkpoint is captured."""

import contextlib
import dataclasses
import os
import signal
import uuid
from collections.abc import Sequence
from pathlib import Path
from typing import Literal, NamedTuple

from . import commit_hold
from .client import ObtError, find_program, format_options, print_message
from .files import Listing, list_files, select_covering_paths
from .history import (
    LocalCheckpoint,
    StepLabel,
    get_status_log_path,
    read_commit_statuses,
    write_newest_checkpoint,
)
from .processes import spawn_program, wait_for_process
from .settings import get_settings

# Starts the archived name of a save from which a job cannot resume.
# is_resumable_name() in the program keeps those from superseding a checkpoint.
WEIGHTS_ONLY_PREFIX = "weights-only-"

# A shell logs the start and the exit status, because the commit may outlive the job. $1 is the commit id, $2
# the log. Its last line ends the job's read, even if a forked worker has kept the pipe open.
_LOG_STATUS_SCRIPT = (
    'trap "" HUP INT TERM; id=$1 log=$2; shift 2; echo "$id started $$" >> "$log"; "$@"; status=$?; '
    'echo "$id $status" >> "$log"; echo "$status" 2> /dev/null'
)
_IGNORED_SIGNALS = signal.SIGHUP, signal.SIGINT, signal.SIGTERM
_SMALL_FILE_SIZE = "4MiB"
_MAXIMUM_OPEN_FILE_COUNT = 256


class GroupRank(NamedTuple):
    group: str
    label: StepLabel
    rank: int
    rank_count: int

    def format_options(self) -> list[str]:
        label = {name: value for name, value in self.label._asdict().items() if value != ""}
        return format_options(group=self.group, rank=self.rank, rank_count=self.rank_count, **label)


@dataclasses.dataclass(frozen=True)
class Commit:
    path: Path
    files: Listing
    group_rank: GroupRank | None = None
    is_weights_only: bool = False
    # The paths that cover `files`, if `path` also has others.
    members: Sequence[str] = ()
    # None: `obt commit` chooses by the name.
    method: Literal["link", "copy"] | None = None
    # For method="link": the files that the job may overwrite outside a save.
    copied_names: Sequence[str] = ()
    # The value of --if-unconfirmed, or None for a commit that is not held.
    unconfirmed_action: Literal["check", "commit", "ungroup"] | None = None

    def select_files(self, files: Listing, omitted_names: set[str]) -> "Commit":
        """`files` is the listing of `path`."""
        omitted_names = omitted_names & files.keys()
        return dataclasses.replace(
            self,
            files={name: version for name, version in files.items() if name not in omitted_names},
            members=select_covering_paths(files, omitted_names) if omitted_names else (),
            copied_names=[name for name in self.copied_names if name not in omitted_names],
        )


class CaptureError(ObtError):
    def __init__(self, message: str, commit_id: str) -> None:
        super().__init__(message)
        self.commit_id = commit_id


# The process id of each commit that has not been awaited, and the id of its hold.
_running_commits: dict[int, int | None] = {}
_last_checkpoint: LocalCheckpoint | None = None
os.register_at_fork(after_in_child=_running_commits.clear)


def start_commit(commit: Commit, should_wait: bool = True) -> None:
    """Returns once the job may delete the path. With should_wait, the earlier commits end first."""
    global _last_checkpoint
    commit_id = uuid.uuid4().hex
    is_held = commit.unconfirmed_action is not None
    if should_wait:
        wait_for_commits()
    if (group_rank := commit.group_rank) and not commit.is_weights_only:
        rank = group_rank.rank if group_rank.rank_count > 1 else None
        checkpoint = LocalCheckpoint(
            group_rank.label, commit.path, commit.files, rank, commit_id, bool(commit.members)
        )
        _last_checkpoint = None if is_held else checkpoint  # held_commits checks a held one.
        write_newest_checkpoint(checkpoint)
    with contextlib.ExitStack() as stack:
        command = _build_command(commit, _select_capture_method(commit, stack))
        input_descriptor = commit_hold.open_reader() if is_held else os.open(os.devnull, os.O_RDONLY)
        stack.callback(os.close, input_descriptor)
        read_end, write_end = os.pipe()
        output = stack.enter_context(open(read_end, "rb"))
        try:
            shell = ["/bin/sh", "-c", _LOG_STATUS_SCRIPT, "sh", commit_id, str(get_status_log_path())]
            process_id = spawn_program(shell + command, input_descriptor, write_end, _IGNORED_SIGNALS)
            _running_commits[process_id] = commit_hold.get_hold_id() if is_held else None
        finally:
            os.close(write_end)
        if not (line := output.readline()).startswith(b"{"):
            status = line.decode().strip() or "unknown"
            raise CaptureError(
                f"cannot commit {commit.path}: obt commit exited with status {status}, and has printed the "
                "cause",
                commit_id,
            )


def _build_command(commit: Commit, method: str | None) -> list[str]:
    settings = get_settings()
    command = [find_program(), "commit", str(commit.path), *(f"--member={name}" for name in commit.members)]
    command += format_options(
        outbox=settings.outbox,
        name=WEIGHTS_ONLY_PREFIX + commit.path.name if commit.is_weights_only else None,
        link=method == "link",
        copy=method == "copy",
        copy_below=_SMALL_FILE_SIZE,
        keep_latest=settings.keep_latest,
        limit=settings.limit,
        hold=commit.unconfirmed_action is not None,
        if_unconfirmed=commit.unconfirmed_action,
        json=True,
    )
    return command + (commit.group_rank.format_options() if commit.group_rank else [])


def _select_capture_method(commit: Commit, stack: contextlib.ExitStack) -> str | None:
    """`obt commit --link` copies the files that are open for writing, so `stack` keeps copied_names open."""
    paths = [commit.path / name for name in commit.copied_names]
    if len(paths) > _MAXIMUM_OPEN_FILE_COUNT:
        return "copy"
    for path in paths:
        if path.is_file() and os.access(path, os.W_OK):
            stack.callback(os.close, os.open(path, os.O_WRONLY))
    return commit.method


def wait_for_commits() -> None:
    """Waits for this process's commits. A failure is in the status log, and ends no training."""
    for process_id, hold_id in list(_running_commits.items()):
        # A signal handler cannot release the hold of the save that it has interrupted.
        if hold_id is None or hold_id != commit_hold.get_hold_id():
            wait_for_process(process_id)
            _running_commits.pop(process_id, None)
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
            f"{checkpoint.path} is not committed as a step, because the job ended before it was known to be "
            "whole; write the whole checkpoint inside `with obt.checkpoint(path):`"
        )
    elif late_names := sorted(list_files(checkpoint.path).keys() - checkpoint.files.keys()):
        print_message(
            f"the archive lacks {', '.join(late_names)}, which the job added to {checkpoint.path} after its "
            "commit; to include them, write the whole checkpoint inside `with obt.checkpoint(path):`"
        )


def log_commit_status(commit_id: str, status: str) -> None:
    with get_status_log_path().open("a") as log:
        log.write(f"{commit_id} {status}\n")


def log_failed_commit(error: Exception) -> None:
    """Makes the launcher exit with status 1, even if the error has no caller, or the job catches it."""
    print_message(str(error))
    log_commit_status(error.commit_id if isinstance(error, CaptureError) else uuid.uuid4().hex, "1")
