"""Finds the checkpoint from which a job resumes."""

import contextlib
import fcntl
import functools
import os
import shutil
import subprocess
from pathlib import Path

from . import held_commits, saves, step_rules
from .client import EXIT_FAILED, ObtError, print_message
from .disks import read_rank_state, split_by_disk
from .files import Part, link_parts, list_files
from .history import (
    LocalCheckpoint,
    StepLabel,
    find_intact_checkpoints,
    lock_records,
    read_last_label,
    read_newest_checkpoint,
    read_record,
    write_last_label,
    write_newest_checkpoint,
    write_record,
)
from .part_exchange import broadcast_part
from .ranks import (
    PollingRanks,
    Ranks,
    can_create_process_group,
    get_global_rank,
    join_temporary_process_group,
)
from .restore_pulls import ArchivedStep, RestorePulls
from .settings import get_settings

# The values of --restore-from that name no path.
NEW_JOB = "none"
OUTBOX = "outbox"

_CALL_RECORD = "restore_call.json"
_RANK_VARIABLES = "RANK", "LOCAL_RANK", "SLURM_PROCID", "OMPI_COMM_WORLD_RANK"
_LAUNCH_VARIABLES = "WORLD_SIZE", "TORCHELASTIC_RUN_ID", "TORCHELASTIC_RESTART_COUNT", "SLURM_JOB_ID"

# What precedes the first step of a group that the archive does not have.
_INITIAL_LABEL = StepLabel(attempt=-1, step=0, run_id="", history_id="")
# Lightning starts a host's other ranks after the first has restored. They inherit its RANK and its result.
_PARENT_RESULT = os.environ.get(saves.RESTORED_PATH_VARIABLE)


def restore() -> str | None:
    """Returns the path of the job's newest complete checkpoint, or None if it has none. All ranks call this.

    It asks the archive, pulls what no disk has, and waits for as many contacts as that takes. Ranks agree
    through torch.distributed if it is initialized or the environment describes it, and otherwise only those
    that share an outbox do.
    """
    settings = get_settings()
    saves.wait_for_background_save()
    if saves.RESTORED_STEP_VARIABLE not in os.environ:
        held_commits.convert_to_export()
    saves.wait_for_previous_save()
    if can_create_process_group() and _PARENT_RESULT is not None:
        return _PARENT_RESULT or None
    with join_temporary_process_group() if can_create_process_group() else contextlib.nullcontext():
        ranks = PollingRanks(is_distributed=True)
        newest = _Restore(ranks).select_checkpoint() if ranks.get_count() > 1 else _select_checkpoint_once()
    path = str(newest.path) if newest else None
    os.environ[saves.RESTORED_STEP_VARIABLE] = newest.label.format_path(settings.stream) if newest else "None"
    os.environ[saves.RESTORED_PATH_VARIABLE] = path or ""
    print_message(f"resuming from {path}" if path else "there is no checkpoint to resume from")
    return path


def _select_checkpoint_once() -> LocalCheckpoint | None:
    """While the first caller lives, each other rank of its launch gets its result, once."""
    settings = get_settings()
    rank = next(filter(None, map(os.environ.get, _RANK_VARIABLES)), "0")
    launch = [os.environ.get(name) for name in _LAUNCH_VARIABLES]
    with settings.get_state_path("restore.lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        result_path = settings.get_state_path("result.lock")
        call = read_record(_CALL_RECORD) if _is_locked(result_path) else None
        if (
            call
            and rank not in call["ranks"]
            and (call["run_id"] == settings.run_id or call["launch"] == launch)
        ):
            newest = read_newest_checkpoint()
            if newest is None or (_is_whole(newest) and not newest.has_other_files):
                write_record(_CALL_RECORD, call | {"ranks": [*call["ranks"], rank]})
                return newest
        newest = _Restore(Ranks(is_distributed=False)).select_checkpoint()
        write_record(_CALL_RECORD, {"ranks": [rank], "run_id": settings.run_id, "launch": launch})
        _lock_until_exit(result_path)
        return newest


@functools.cache
def _lock_until_exit(path: Path) -> None:
    lock = path.open("w")
    fcntl.flock(lock, fcntl.LOCK_SH)
    os.register_at_fork(after_in_child=lock.close)  # A worker may outlive a killed job.


def _is_locked(path: Path) -> bool:
    with path.open("w") as lock:
        try:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            return True
    return False


def _is_whole(checkpoint: LocalCheckpoint, disk_position: str = "0/1") -> bool:
    return (
        checkpoint.rank is None
        and checkpoint.disk_position in (None, disk_position)
        and checkpoint.is_intact()
    )


def _record_restored_label(checkpoint: LocalCheckpoint) -> None:
    # A later step of which this disk has saved its rank may still complete, and must not count as newer.
    last_label = read_last_label()
    if (
        last_label is None
        or last_label.history_id != checkpoint.label.history_id
        or last_label < checkpoint.label
    ):
        write_last_label(checkpoint.label)
    else:
        write_last_label(last_label.extend_lineage(checkpoint.label))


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
        self._disk_position = f"{self._disk_index}/{len(self._disks)}"
        self._pulls = RestorePulls()
        self._first_record = read_newest_checkpoint()
        self._result: LocalCheckpoint | None = None

    def select_checkpoint(self) -> LocalCheckpoint | None:
        source = self._settings.restore_from
        has_history = any(state.has_history for disk in self._disks for state in disk)
        if source in (NEW_JOB, OUTBOX) and not has_history:
            return None
        if not (len(self._disks) == 1 and any(self._ranks.run_step(self._use_local_checkpoint))):
            self._ranks.run_step(self._wait_for_pushes)
            self._fetch_newest_step(None if source in (NEW_JOB, OUTBOX) else source)
        results = dict(self._ranks.gather_values((get_global_rank(), self._result)))
        return results[self._disks[self._disk_index][0].rank]

    def _record_result(self, checkpoint: LocalCheckpoint | None) -> None:
        self._result = checkpoint
        is_own_step = checkpoint is not None and checkpoint.label != _INITIAL_LABEL
        with lock_records():
            if read_newest_checkpoint() != self._first_record:
                return  # This is an evaluation beside a job, which has saved a later step meanwhile.
            if not (is_own_step and checkpoint == self._first_record and step_rules.read_baseline()):
                step_rules.record_restored_step(checkpoint if is_own_step else None, self._disk_index == 0)
            if checkpoint:
                _record_restored_label(checkpoint)
            else:
                write_last_label(read_last_label() or _INITIAL_LABEL)
            write_newest_checkpoint(checkpoint)

    def _use_local_checkpoint(self) -> bool:
        """A job on one disk need not wait for its pushes, if they continue the archive's newest step."""
        newest = self._first_record
        if not self._is_leader or newest is None or not _is_whole(newest):
            return False
        if self._settings.restore_from != OUTBOX:
            if newest.label == _INITIAL_LABEL:  # An earlier launch may have had another --restore-from.
                return False
            # In this order, a step that is neither pending nor the archive's newest has been deleted.
            is_pending = self._pulls.is_step_pending(newest.label)
            step = self._pulls.request_step(f"groups/{self._settings.stream}/latest")
            if not (step and step.label == newest.label):
                if not is_pending or (step and not newest.label.is_continuation_of(step.label)):
                    return False
        self._use_whole_checkpoint(newest)
        return True

    def _wait_for_pushes(self) -> None:
        """Until this disk's commits are visible, the archive's `latest` is an older step."""
        if not self._is_leader:
            return
        command = self._settings.build_drain_command(once=True, timeout=self._settings.timeout)
        status = subprocess.call(command, stdin=subprocess.DEVNULL, stdout=2)
        if status == EXIT_FAILED:  # It may have moved a damaged entry out of the way of later ones.
            status = subprocess.call(command, stdin=subprocess.DEVNULL, stdout=2)
        if status:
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
            self._report_skipped_step(step)
            if step is None:
                self._ranks.run_step(self._record_empty_result)
            if step is None or self._fetch_step(step):
                return
            deleted_step = step

    def _report_skipped_step(self, step: ArchivedStep | None) -> None:
        local = self._first_record
        if self._is_leader and local and local.label != _INITIAL_LABEL and local.is_intact():
            if step is None or step.label[:2] < local.label[:2]:
                print_message(f"{local.path} is not restored, because it is no complete step of the archive")

    def _request_newest_step(self, initial_source: str | None) -> ArchivedStep | None:
        step = self._pulls.request_step(f"groups/{self._settings.stream}/latest")
        if step or not initial_source:
            return step
        if not (step := self._pulls.request_step(initial_source)):
            raise ObtError(f"--restore-from {initial_source}: the archive has no such checkpoint")
        return step._replace(label=_INITIAL_LABEL)

    def _record_empty_result(self) -> None:
        if self._is_leader:
            self._record_result(None)

    def _fetch_step(self, step: ArchivedStep) -> bool:
        """Each rank of the step crosses the uplink at most once. Returns False if one is deleted."""
        is_known = self._is_leader and step.label != _INITIAL_LABEL
        checkpoints = find_intact_checkpoints(step.label) if is_known else []
        whole = next(filter(lambda checkpoint: _is_whole(checkpoint, self._disk_position), checkpoints), None)
        if all(self._ranks.gather_values(whole is not None or not self._is_leader)):
            self._ranks.run_step(lambda: self._use_whole_checkpoint(whole) if whole else None)
            return True
        parts = {
            checkpoint.rank or 0: Part(checkpoint.path, checkpoint.files)
            for checkpoint in checkpoints
            if checkpoint.rank is not None or step.rank_count == 1
        }
        held_ranks = {rank for ranks in self._ranks.gather_values(list(parts)) for rank in ranks}
        pulled_ranks = sorted(set(range(self._disk_index, step.rank_count, len(self._disks))) - held_ranks)
        if not all(self._ranks.run_step(lambda: self._pull_parts(step, pulled_ranks, parts))):
            return False
        self._exchange_parts(step.rank_count, parts)
        has_other_files = any(checkpoint.has_other_files for checkpoint in checkpoints)
        self._ranks.run_step(
            lambda: self._record_parts(step.label, parts, has_other_files) if parts else None
        )
        return True

    def _pull_parts(self, step: ArchivedStep, ranks: list[int], parts: dict[int, Part]) -> bool:
        if not self._is_leader:
            return True
        paths = self._pulls.pull_ranks(
            step, ranks, [path for part in parts.values() for path in part.list_paths()]
        )
        parts |= {rank: Part(path, list_files(path)) for rank, path in (paths or {}).items()}
        return paths is not None

    def _exchange_parts(self, rank_count: int, parts: dict[int, Part]) -> None:
        """Gives each leader the parts that it lacks."""
        directory = self._settings.get_state_path("received")
        if self._is_leader and not any(part.path.is_relative_to(directory) for part in parts.values()):
            shutil.rmtree(directory, ignore_errors=True)
        holdings = self._ranks.gather_values((get_global_rank(), list(parts)))
        for rank in range(rank_count):
            holders = [job_rank for job_rank, ranks in holdings if rank in ranks]
            if len(holders) == len(self._disks):
                continue
            source = parts[rank] if get_global_rank() == holders[0] else None
            is_receiver = self._is_leader and rank not in parts
            if copy := broadcast_part(
                self._ranks, holders[0], source, directory / str(rank) if is_receiver else None
            ):
                parts[rank] = copy

    def _use_whole_checkpoint(self, checkpoint: LocalCheckpoint) -> None:
        part = Part(checkpoint.path, checkpoint.files)
        if self._settings.restore_from != OUTBOX:
            self._pulls.release_pulls(part.list_paths())
        if checkpoint.has_other_files:
            self._record_parts(checkpoint.label, {0: part}, has_other_files=True)
        else:
            self._record_result(checkpoint)

    def _record_parts(self, label: StepLabel, parts: dict[int, Part], has_other_files: bool) -> None:
        path, files = parts[0]
        if len(parts) > 1 or has_other_files:
            own_rank = self._disk_index if len(parts) == len(self._disks) else None
            path = link_parts(parts, own_rank, self._settings.get_state_path("restored") / path.name)
            files = list_files(path)
        disk_position = self._disk_position if len(parts) > 1 else None
        self._record_result(LocalCheckpoint(label, path, files, disk_position=disk_position))
