"""Turns one save of a job, by any number of ranks and nested writers, into one commit on each disk."""

import contextlib
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import Future
from pathlib import Path
from typing import TYPE_CHECKING

from .client import ObtError, StrPath
from .committer import GroupRank, log_failed_commit, start_commit, wait_for_commit
from .disks import Disk, read_rank_state, select_members, split_by_disk
from .files import (
    Listing,
    delete_restore_markers,
    detach_files,
    find_written_files,
    list_files,
    select_own_paths,
    to_local_path,
)
from .history import (
    LocalCheckpoint,
    create_next_label,
    parse_step_number,
    read_last_label,
    write_last_label,
    write_newest_checkpoint,
)
from .ranks import Ranks, get_distributed, get_global_rank, get_world_size
from .settings import get_settings

if TYPE_CHECKING:
    from .deferred_saves import DeferredSave

_JOIN_TIMEOUT_S = 0.5

# Receives a function, and calls it in a background thread once an asynchronous writer has finished.
Scheduler = Callable[[Callable[[], None]], Future[None]]


class Save:
    """Every rank of `ranks` calls begin(), writes its files, and calls finish(). The leaders commit."""

    def __init__(
        self,
        path: StrPath,
        ranks: Ranks,
        *,
        job_step: int | None = None,
        is_weights_only: bool = False,
        should_commit: bool = True,
    ) -> None:
        self.path = to_local_path(path)
        # Set it before finish() if the files are not yet written then. Only rank 0 may write them.
        self.scheduler: Scheduler | None = None
        self.job_step = parse_step_number(self.path.name) if job_step is None else job_step
        self._ranks = ranks
        self._is_weights_only = is_weights_only
        self._should_commit = should_commit
        self._rank = get_global_rank()
        self._disks: list[Disk] = []
        self._files_before: Listing = {}
        # The paths below `path` that belong to the checkpoint. Empty: all.
        self._child_names: set[str] = set()
        self._group_rank: GroupRank | None = None  # Set if this rank has committed.

    def begin(self) -> None:
        """No rank returns before the leaders have made `path` safe to overwrite."""
        finish_deferred_save(self._ranks)
        reports = self._ranks.run_step(lambda: (read_rank_state(), restored_step))
        states = sorted(state for state, _ in reports)
        if states[0].rank != 0:
            raise ObtError(
                f"{self.path} is saved by ranks {[state.rank for state in states]} without rank 0, so it is "
                "only part of a checkpoint; save all parts below one path, inside "
                "`with obt.checkpoint(path):`"
            )
        restored_steps = {state.rank: step for state, step in reports if step}
        if len(set(restored_steps.values())) > 1:
            raise ObtError(
                f"obt.restore() has returned different checkpoints to the ranks: {restored_steps}; "
                "call it after torch.distributed.init_process_group(), so that they agree"
            )
        self._disks = split_by_disk(states)
        if len(self._disks) > 1 and get_settings().keep_latest:
            raise ObtError(
                f"--keep-latest is refused for a job with {len(self._disks)} outboxes, because they would "
                "drop different steps"
            )
        run_id = states[0].run_id
        last_labels = [state.last_label for state in states if state.last_label]
        last_label = max(last_labels, key=lambda label: (label.run_id == run_id, label), default=None)
        self._label = create_next_label(last_label, run_id, self.job_step)
        self._ranks.run_step(self._prepare_save)

    def finish(self) -> None:
        """Without a scheduler, no rank returns before the checkpoint is captured."""
        global _scheduled_commit
        if not self._should_commit:
            return
        if not any(self._ranks.gather_values(self.scheduler is not None)):
            reports = self._ranks.run_step(
                lambda: (self._rank, self._list_written_files(), self._list_launch_names())
            )
            written_files = {rank: files for rank, files, _ in reports}
            launch_names = {rank: names for rank, _, names in reports}
            self._ranks.run_step(lambda: self._commit_files(self._disks, written_files, launch_names))
        elif self.scheduler and self._rank == 0:
            _scheduled_commit = self.scheduler(self._commit_in_background)

    def _is_leader(self) -> bool:
        return any(disk[0].rank == self._rank for disk in self._disks)

    def _prepare_save(self) -> None:
        if self._should_commit:
            wait_for_previous_save()
            if self._is_leader() and (len(self._disks) > 1 or not self._is_weights_only):
                write_last_label(self._label)
        self._files_before = self._prepare_path(self.path)

    def _prepare_path(self, path: Path) -> Listing:
        if self._is_leader():
            delete_restore_markers(path)
            detach_files(path, list_files(path))
        return list_files(path)

    def _list_files(self) -> Listing:
        return list_files(self.path, child_names=self._child_names)

    def _list_written_files(self) -> Listing:
        return find_written_files(self._files_before, self._list_files())

    def _list_launch_names(self) -> set[str]:
        """Returns the files that this launch has written, also before the save."""
        files = self._list_files() if len(self._disks) > 1 and self._is_leader() else {}
        launch_time_ns = get_settings().launch_time_ns
        return {name for name, version in files.items() if version.modification_time_ns >= launch_time_ns}

    def _commit_in_background(self) -> None:
        try:
            self._commit_files([self._disks[0][:1]], {0: self._list_written_files()}, {0: set()})
        except (ObtError, OSError) as error:
            log_failed_commit(error)

    def _commit_files(
        self, disks: list[Disk], written_files: dict[int, Listing], launch_names: dict[int, set[str]]
    ) -> None:
        try:
            member_ranks = select_members(disks, written_files)
        except ObtError as error:
            raise ObtError(f"cannot commit {self.path}: {error}") from None
        if not member_ranks:
            raise ObtError(
                f"cannot commit {self.path}: the save has ended without leaving a file there; with an "
                "asynchronous writer, call obt.commit(path) once it has finished"
            )
        if not self._is_leader():
            return
        own_files = written_files[self._rank]
        if self._rank not in member_ranks:
            if not self._is_weights_only:
                # A disk that shares its files with the only member has the whole checkpoint.
                is_whole = len(member_ranks) == 1 and own_files == written_files[member_ranks[0]]
                newest = LocalCheckpoint(self._label, self.path, self._list_files())
                write_newest_checkpoint(newest if is_whole and not self._child_names else None)
            return
        # An earlier run may have left another rank's files under a reused path.
        written_names = [name for rank in member_ranks for name in written_files[rank]]
        outdated_names = {name for rank in member_ranks for name in launch_names[rank]}
        outdated_names -= launch_names[self._rank] | own_files.keys()
        self._child_names = (
            select_own_paths(self._list_files(), own_files, written_names, outdated_names)
            or self._child_names
        )
        files = self._list_files()
        self._group_rank = self._create_group_rank(member_ranks)
        # begin() detaches a file before a save overwrites it, so a link is safe even if the name is reused.
        # That does not hold for a file that the job writes outside its saves.
        start_commit(
            self.path,
            files,
            self._group_rank,
            "link" if self._are_saved_files(files.keys() - own_files.keys()) else None,
            self._is_weights_only,
            sorted(self._child_names),
        )

    def _are_saved_files(self, unwritten_names: set[str]) -> bool:
        return not unwritten_names

    def _create_group_rank(self, member_ranks: list[int]) -> GroupRank | None:
        group, label = get_settings().stream, self._label
        if self._is_weights_only:
            if len(member_ranks) == 1:
                return None
            # It must not become the newest step of the group from which the job resumes.
            group += "-weights-only"
        return GroupRank(group, label, member_ranks.index(self._rank), len(member_ranks))


# The paths of the saves that are open, each with the id of its thread.
_open_saves: list[tuple[Path, int]] = []
_scheduled_commit: Future[None] | None = None
# The last one. It is committed before the next save of any kind writes.
deferred_save: "DeferredSave | None" = None
# The last result of restore(), which the ranks compare before each save. None if it was not called.
restored_step: str | None = None


def finish_deferred_save(ranks: Ranks) -> None:
    """All ranks call this. It repeats a collective, because the key-value store shows no rank's death."""
    if deferred_save:
        deferred_save.end()
        deferred_save.wait_until_written()  # Its writer may use the process group.
    while not all(
        ranks.gather_values(not deferred_save or deferred_save.wait_until_committed(_JOIN_TIMEOUT_S))
    ):
        pass


def wait_for_previous_save() -> None:
    """One rank may call this alone, so it does not wait for a deferred save, which needs all ranks."""
    if _scheduled_commit:
        _scheduled_commit.result()
    wait_for_commit()


def is_inside_open_save(path: Path) -> bool:
    """Whether the calling thread writes `path` as part of an enclosing save."""
    thread_id = threading.get_ident()
    return any(owner == thread_id and path.is_relative_to(parent) for parent, owner in list(_open_saves))


@contextlib.contextmanager
def enclose_saves(path: Path) -> Iterator[None]:
    """Keeps the calling thread's saves below `path` from committing."""
    entry = (path, threading.get_ident())
    _open_saves.append(entry)
    try:
        yield
    finally:
        _open_saves.remove(entry)


@contextlib.contextmanager
def report_exit_during_save(path: Path) -> Iterator[None]:
    """A signal handler may save to the same path, and exit with 0 as if that were committed."""
    try:
        with enclose_saves(path):
            yield
    except SystemExit:
        log_failed_commit(ObtError(f"{path} is not committed: the job has exited during that save"))
        raise


@contextlib.contextmanager
def commit_on_success(save: Save) -> Iterator[None]:
    """Commits `save` after the body, unless the body raises or `save` is part of an enclosing save."""
    if is_inside_open_save(save.path):
        yield
        return
    save.begin()
    with report_exit_during_save(save.path):
        yield
    save.finish()


def checkpoint(path: StrPath) -> contextlib.AbstractContextManager[None]:
    """Commits the file or directory `path` once every rank has left the `with` block. All ranks call this."""
    get_settings()
    if get_distributed() is None and get_world_size() > 1:
        raise ObtError(
            f"obt.checkpoint() cannot wait for WORLD_SIZE={get_world_size()} ranks without "
            "torch.distributed; call obt.commit(path) on rank 0, after all ranks have written"
        )
    return commit_on_success(Save(path, Ranks(is_distributed=True)))


def commit(path: StrPath, *, weights_only: bool = False) -> None:
    """Commits a file or directory that every rank has finished writing. Only rank 0 calls this.

    With weights_only=True, restore() never returns it.
    """
    settings = get_settings()
    local_path = to_local_path(path)
    if (rank := get_global_rank()) != 0:
        raise ObtError(
            f"obt.commit({str(path)!r}) was called on rank {rank}; call it on rank 0 only, after all ranks "
            "have written, or use `with obt.checkpoint(path):` on all ranks"
        )
    if is_inside_open_save(local_path):
        return
    wait_for_previous_save()
    group_rank = None
    if not weights_only:
        delete_restore_markers(local_path)
        label = create_next_label(read_last_label(), settings.run_id, parse_step_number(local_path.name))
        write_last_label(label)
        group_rank = GroupRank(settings.stream, label, 0, 1)
    start_commit(local_path, list_files(local_path), group_rank, is_weights_only=weights_only)
