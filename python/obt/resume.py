"""Finds the checkpoint from which a job resumes."""

import contextlib
import fcntl
import os
import subprocess
from pathlib import Path

from . import saves
from .client import ObtError, print_message
from .disks import read_rank_state, split_by_disk
from .files import Listing, link_parts, list_files
from .history import (
    NewestCheckpoint,
    StepLabel,
    read_last_label,
    read_newest_checkpoint,
    write_last_label,
    write_newest_checkpoint,
)
from .ranks import Ranks, StoreRanks, get_global_rank
from .restore_pulls import ArchivedStep, RestorePulls
from .settings import get_settings

# The values of --restore-from that name no path.
NEW_JOB = "none"
OUTBOX = "outbox"

# What precedes the first step of a group that the archive does not have.
_INITIAL_LABEL = StepLabel(attempt=-1, step=0, run_id="", history_id="")


def restore() -> str | None:
    """Returns the path of the job's newest complete checkpoint, or None if it has none. All ranks call this.

    It asks the archive, pulls what this disk lacks, and waits for as many contacts as that takes. Ranks agree
    through torch.distributed if it is initialized, and otherwise only those that share an outbox do.
    """
    if saves.deferred_save:
        saves.deferred_save.end()
        saves.deferred_save.wait_until_committed()
    saves.wait_for_previous_save()
    job_ranks = Ranks(is_distributed=True)
    if job_ranks.get_count() > 1:
        # A wait for a contact exceeds any collective's timeout.
        with contextlib.closing(StoreRanks.create(job_ranks, has_timeout=False)) as ranks:
            newest = _Restore(ranks).select_checkpoint()
    else:
        newest = _select_checkpoint_once()
    saves.restored_step = newest.label.format_path(get_settings().stream) if newest else str(None)
    print_message(f"resuming from {newest.path}" if newest else "there is no checkpoint to resume from")
    return str(newest.path) if newest else None


def _select_checkpoint_once() -> NewestCheckpoint | None:
    """While the first caller lives, the other ranks get its result. A later launch asks the archive again."""
    settings = get_settings()
    with settings.get_state_path("restore.lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        result_path = settings.get_state_path("result.lock")
        if _is_locked(result_path):
            newest = read_newest_checkpoint()
            if newest is None or (_is_whole(newest) and not newest.has_other_files):
                return newest
        newest = _Restore(Ranks(is_distributed=False)).select_checkpoint()
        fcntl.flock(os.open(result_path, os.O_RDWR | os.O_CREAT, 0o666), fcntl.LOCK_SH)
        return newest


def _is_locked(path: Path) -> bool:
    with path.open("w") as lock:
        try:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            return True
    return False


def _is_whole(newest: NewestCheckpoint | None) -> bool:
    return newest is not None and newest.rank is None and newest.is_intact()


class _Restore:
    """Every rank of `ranks` runs the same steps, in which only the leaders of the disks act."""

    def __init__(self, ranks: Ranks) -> None:
        self._ranks = ranks
        self._settings = get_settings()
        self._disks = split_by_disk(ranks.run_step(read_rank_state))
        rank = get_global_rank()
        (self._disk_index,) = (
            index for index, disk in enumerate(self._disks) if any(state.rank == rank for state in disk)
        )
        self._is_leader = self._disks[self._disk_index][0].rank == rank
        self._pulls = RestorePulls()

    def select_checkpoint(self) -> NewestCheckpoint | None:
        source = self._settings.restore_from
        has_history = any(state.has_history for disk in self._disks for state in disk)
        if source in (NEW_JOB, OUTBOX) and not has_history:
            return None
        if not (len(self._disks) == 1 and any(self._ranks.run_step(self._use_local_checkpoint))):
            self._ranks.run_step(self._wait_for_pushes)
            self._fetch_newest_step(None if source in (NEW_JOB, OUTBOX) else source)
        # The leaders have written their records before the last step ended.
        return read_newest_checkpoint()

    def _use_local_checkpoint(self) -> bool:
        """A job on one disk need not wait for its pushes, unless the archive has a later step."""
        newest = read_newest_checkpoint()
        if not self._is_leader or newest is None or not _is_whole(newest):
            return False
        if self._settings.restore_from != OUTBOX:
            step = self._pulls.request_step(f"groups/{self._settings.stream}/latest")
            if step and (
                step.label.history_id != newest.label.history_id or step.label[:2] > newest.label[:2]
            ):
                return False
            self._pulls.release_pulls([newest.path / name for name in newest.files])
        self._record_parts(newest.label, {0: (newest.path, newest.files)}, newest.has_other_files)
        return True

    def _wait_for_pushes(self) -> None:
        """Until this disk's commits are visible, the archive's `latest` is an older step."""
        if not self._is_leader:
            return
        command = self._settings.build_drain_command(once=True, timeout=self._settings.timeout)
        if status := subprocess.call(command, stdin=subprocess.DEVNULL, stdout=2):
            raise ObtError(
                f"cannot restore: draining {self._settings.outbox} has failed with status {status}"
            )
        self._pulls.wait_for_pushes()

    def _fetch_newest_step(self, initial_source: str | None) -> None:
        """One rank selects the step for all, and selects again if retention has deleted it meanwhile."""
        is_first_leader = self._is_leader and self._disk_index == 0
        deleted_step = None
        while True:
            selections = self._ranks.run_step(
                lambda: self._request_newest_step(initial_source) if is_first_leader else None
            )
            step = next(filter(None, selections), None)
            if step and step == deleted_step:
                raise ObtError(f"cannot restore: the archive does not deliver every rank of {step.path}")
            if all(self._ranks.run_step(lambda step=step: self._fetch_step(step))):  # type: ignore[misc]
                return
            deleted_step = step

    def _request_newest_step(self, initial_source: str | None) -> ArchivedStep | None:
        step = self._pulls.request_step(f"groups/{self._settings.stream}/latest")
        if step or not initial_source:
            return step
        if not (step := self._pulls.request_step(initial_source)):
            raise ObtError(f"--restore-from {initial_source}: the archive has no such checkpoint")
        return step._replace(label=_INITIAL_LABEL)

    def _fetch_step(self, step: ArchivedStep | None) -> bool:
        """Returns False if the archive no longer has the step."""
        if not self._is_leader:
            return True
        if step is None:
            write_newest_checkpoint(None)
            write_last_label(read_last_label() or _INITIAL_LABEL)
            return True
        parts: dict[int, tuple[Path, Listing]] = {}
        newest = read_newest_checkpoint()
        if not (newest and newest.label == step.label != _INITIAL_LABEL and newest.is_intact()):
            newest = None
        if newest:
            parts[newest.rank or 0] = newest.path, newest.files
        is_whole = newest and newest.rank is None
        missing_ranks = [] if is_whole else [rank for rank in range(step.rank_count) if rank not in parts]
        used_paths = [path / name for path, files in parts.values() for name in files]
        if (paths := self._pulls.pull_ranks(step, missing_ranks, used_paths)) is None:
            return False
        parts |= {rank: (path, list_files(path)) for rank, path in paths.items()}
        self._record_parts(step.label, parts, bool(newest and newest.has_other_files))
        return True

    def _record_parts(
        self, label: StepLabel, parts: dict[int, tuple[Path, Listing]], has_other_files: bool
    ) -> None:
        path, files = next(iter(parts.values()))
        if len(parts) > 1 or has_other_files:
            own_rank = self._disk_index if len(parts) == len(self._disks) else None
            path = link_parts(parts, own_rank, self._settings.get_state_path("restored") / path.name)
            files = list_files(path)
        write_newest_checkpoint(NewestCheckpoint(label, path, files))
        # A later step of which this disk has saved its rank may still complete, and must not count as newer.
        last_label = read_last_label()
        is_comparable = last_label and last_label.history_id == label.history_id
        write_last_label(max(label, last_label) if last_label and is_comparable else label)
