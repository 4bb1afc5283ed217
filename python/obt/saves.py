"""Turns one save of a job, by any number of ranks and nested writers, into one commit on each disk."""

import collections
import contextlib
import itertools
import os
import threading
from collections.abc import Callable, Iterator
from concurrent import futures
from concurrent.futures import Future
from pathlib import Path
from typing import Literal

from . import commit_hold
from .client import ObtError, StrPath
from .committer import GroupRank, log_failed_commit, report_last_checkpoint, start_commit, wait_for_commit
from .disks import Disk, read_rank_state, select_members, split_by_disk
from .files import (
    Listing,
    detach_files,
    find_written_files,
    hash_file,
    list_files,
    select_covering_paths,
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
from .late_files import forget_commit, release_last_commit
from .ranks import Ranks, get_distributed, get_global_rank, get_world_size
from .settings import get_settings

# The last result of restore(). They are in the environment, so that DCP's writer process has them too.
RESTORED_STEP_VARIABLE = "OBT_RESTORED_STEP"
RESTORED_PATH_VARIABLE = "OBT_RESTORED_PATH"
_MAXIMUM_OPEN_FILE_COUNT = 256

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
        is_held: bool = False,
    ) -> None:
        self.path = to_local_path(path)
        # Set it before finish() if the files are not yet written then. Only rank 0 may write them.
        self.scheduler: Scheduler | None = None
        self.job_step = parse_step_number(self.path.name) if job_step is None else job_step
        self._ranks = ranks
        self._is_weights_only = is_weights_only
        self._should_commit = should_commit
        self._is_held = is_held
        self._rank = get_global_rank()
        self._disks: list[Disk] = []
        self._files_before: Listing = {}
        self._files_after: Listing = {}
        # The part of _files_after that this disk commits, and the paths that cover it. No paths: all of it.
        self._own_files: Listing = {}
        self._child_names: list[str] = []

    def begin(self) -> None:
        """No rank returns before the leaders have made `path` safe to overwrite."""
        reports = self._ranks.run_step(lambda: (read_rank_state(), os.environ.get(RESTORED_STEP_VARIABLE)))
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
        self.label = create_next_label(last_label, run_id, self.job_step)
        self._ranks.run_step(self._prepare_save)

    def finish(self) -> None:
        """Without a scheduler, no rank returns before the checkpoint is captured."""
        global background_save
        if not self._should_commit:
            return
        if not any(self._ranks.gather_values(self.scheduler is not None)):
            self._commit_files(self._ranks, self._disks)
        elif self.scheduler and self._rank == 0:
            background_save = self.scheduler(self._commit_in_background)

    def is_replaced_by_writer(self, name: str) -> bool:
        """Whether the writer gives `name` a new inode, so that it cannot overwrite the outbox's link."""
        return False

    def is_written_only_in_saves(self, name: str, written_files: Listing) -> bool:
        return name in written_files

    def record_files(self, files: Listing) -> None:
        """Each leader calls this before the commit, with what its disk has at `path`."""

    def _is_leader(self) -> bool:
        return any(disk[0].rank == self._rank for disk in self._disks)

    def _prepare_save(self) -> None:
        if self._should_commit:
            report_last_checkpoint()
            if self._is_leader() and (len(self._disks) > 1 or not self._is_weights_only):
                write_last_label(self.label)
        if self._is_leader():
            detach_files(self.path, itertools.filterfalse(self.is_replaced_by_writer, list_files(self.path)))
        self._files_before = list_files(self.path)

    def _commit_in_background(self) -> None:
        try:
            self._commit_files(Ranks(is_distributed=False), [self._disks[0][:1]])
        except (ObtError, OSError) as error:
            log_failed_commit(error)

    def _commit_files(self, ranks: Ranks, disks: list[Disk]) -> None:
        try:
            reports = ranks.run_step(self._list_written_files)
            written_files = {rank: files for rank, files, _ in reports}
            member_ranks = select_members(disks, written_files)
            if not member_ranks:
                raise ObtError(
                    "the save has ended without leaving a file there; with an asynchronous writer, call "
                    "obt.commit(path) once it has finished"
                )
            launch_names = {rank: names for rank, _, names in reports}
            self._select_own_files(member_ranks, written_files, launch_names)
            versions = ranks.run_step(
                lambda: (
                    self._hash_old_files(launch_names[self._rank]) if self._rank in member_ranks else set()
                )
            )
            _check_old_files(set().union(*versions))
        except ObtError as error:
            raise ObtError(f"cannot commit {self.path}: {error}") from None
        ranks.run_step(lambda: self._commit_own_files(member_ranks, written_files))

    def _list_written_files(self) -> tuple[int, Listing, set[str]]:
        """Returns the rank, the files of this save, and all that this launch has written."""
        self._files_after = list_files(self.path)
        written_files = find_written_files(self._files_before, self._files_after)
        launch_time_ns = get_settings().launch_time_ns
        launch_names = {
            name
            for name, version in self._files_after.items()
            if self._is_leader() and (name in written_files or version.modification_time_ns >= launch_time_ns)
        }
        return self._rank, written_files, launch_names

    def _select_own_files(
        self, member_ranks: list[int], written_files: dict[int, Listing], launch_names: dict[int, set[str]]
    ) -> None:
        """An earlier launch may have left another rank's files under a reused path."""
        self._own_files = self._files_after
        if self._rank not in member_ranks:
            return
        # Another disk's version is newer if only that disk has written it in this save, or in this launch.
        outdated_names: set[str] = set()
        for rank in member_ranks:
            outdated_names |= written_files[rank].keys() - written_files[self._rank].keys()
            outdated_names |= launch_names[rank] - launch_names[self._rank]
        if outdated_names := outdated_names & self._files_after.keys():
            self._child_names = select_covering_paths(self._files_after, outdated_names)
            self._own_files = {
                name: version for name, version in self._files_after.items() if name not in outdated_names
            }

    def _hash_old_files(self, launch_names: set[str]) -> set[tuple[str, str]]:
        """Returns the name and SHA-256 of each version of a file that only earlier launches have written."""
        roots = [self.path]
        restored_path = Path(os.environ.get(RESTORED_PATH_VARIABLE, ""))
        if restored_path.name == self.path.name and restored_path != self.path:
            roots.append(restored_path)
        # DCP's metadata names only the files of its own save.
        names = [name for name in self._own_files.keys() - launch_names if not name.endswith(".distcp")]
        if not names or len(roots) == len(self._disks) == 1:
            return set()
        return {
            (name, hash_file(root / name, version))
            for root in roots
            for name, version in list_files(root, child_names=names).items()
        }

    def _commit_own_files(self, member_ranks: list[int], written_files: dict[int, Listing]) -> None:
        if not self._is_leader():
            return
        written = written_files[self._rank]
        self.record_files(self._files_after)
        if self._rank not in member_ranks:
            if not self._is_weights_only:
                # A disk that shares its files with the only member has the whole checkpoint.
                is_whole = len(member_ranks) == 1 and written == written_files[member_ranks[0]]
                newest = LocalCheckpoint(self.label, self.path, self._own_files)
                write_newest_checkpoint(newest if is_whole else None)
            return
        other_names = [name for name in self._own_files if not self.is_written_only_in_saves(name, written)]
        with _select_capture_method(self.path, other_names) as method:
            start_commit(
                self.path,
                self._own_files,
                self._create_group_rank(member_ranks),
                method,
                self._is_weights_only,
                self._child_names,
                self._is_held,
            )

    def _create_group_rank(self, member_ranks: list[int]) -> GroupRank | None:
        group, label = get_settings().stream, self.label
        if self._is_weights_only:
            if len(member_ranks) == 1:
                return None
            # It must not become the newest step of the group from which the job resumes.
            group += "-weights-only"
        return GroupRank(group, label, member_ranks.index(self._rank), len(member_ranks))


def _check_old_files(versions: set[tuple[str, str]]) -> None:
    counts = collections.Counter(name for name, _ in versions)
    if names := sorted(name for name, count in counts.items() if count > 1):
        raise ObtError(
            f"this launch has not written {', '.join(names)}, of which the job's disks or its restored "
            "checkpoint have different versions; write them in every launch, or delete the outdated ones"
        )


@contextlib.contextmanager
def _select_capture_method(path: Path, other_names: list[str]) -> Iterator[Literal["link"] | None]:
    """A link to a file of a save is safe even if the name is reused, because the next save detaches it.

    The job may overwrite its other files at any time. `obt commit` copies those that are open for writing.
    """
    paths = [path / name for name in other_names]
    if paths and (
        parse_step_number(path.name) is not None
        or len(paths) > _MAXIMUM_OPEN_FILE_COUNT
        or not all(os.access(file_path, os.W_OK) and file_path.is_file() for file_path in paths)
    ):
        yield None
        return
    with contextlib.ExitStack() as stack:
        for file_path in paths:
            stack.callback(os.close, os.open(file_path, os.O_WRONLY))
        yield "link"


# The paths of the saves that are open, each with the id of its thread.
_open_saves: list[tuple[Path, int]] = []
# The last asynchronous save. It completes once its checkpoint is captured.
background_save: Future[None] | None = None


def wait_for_background_save() -> None:
    if background_save:
        futures.wait([background_save])


def wait_for_previous_save() -> None:
    wait_for_background_save()
    release_last_commit()
    commit_hold.wait_for_release()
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
    wait_for_background_save()
    release_last_commit()
    forget_commit(save.path)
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
    forget_commit(local_path)
    group_rank = None
    if not weights_only:
        label = create_next_label(read_last_label(), settings.run_id, parse_step_number(local_path.name))
        write_last_label(label)
        group_rank = GroupRank(settings.stream, label, 0, 1)
    start_commit(local_path, list_files(local_path), group_rank, is_weights_only=weights_only)
