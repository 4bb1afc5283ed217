"""Turns one save of a job, by any number of ranks and nested writers, into one commit."""

import contextlib
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import Future
from pathlib import Path

from . import resume
from .client import ObtError, StrPath
from .committer import log_failed_commit, start_commit, wait_for_commit
from .files import Listing, detach_files, find_written_files, list_files, to_local_path
from .ranks import Ranks, get_distributed, get_global_rank, get_world_size
from .settings import get_settings

# Receives a function, and calls it in a background thread once an asynchronous writer has finished.
Scheduler = Callable[[Callable[[], None]], Future[None]]


class Save:
    """Every rank of `ranks` calls begin(), writes its files, and calls finish(). Rank 0 commits."""

    def __init__(
        self, path: StrPath, ranks: Ranks, *, is_weights_only: bool = False, should_commit: bool = True
    ) -> None:
        self.path = to_local_path(path)
        # Set it before finish() if the files are not yet written then.
        self.scheduler: Scheduler | None = None
        self._ranks = ranks
        self._is_weights_only = is_weights_only
        self._should_commit = should_commit
        self._is_rank_zero = get_global_rank() == 0
        self._files_before: Listing = {}

    def begin(self) -> None:
        """No rank returns before rank 0 has made `path` safe to overwrite."""
        restored_paths = dict(self._ranks.run_step(self._prepare_path))
        if 0 not in restored_paths:
            raise ObtError(
                f"{self.path} is saved by ranks {sorted(restored_paths)} without rank 0, so it is only part "
                "of a checkpoint; save all parts below one path, inside `with obt.checkpoint(path):`"
            )
        if len(set(restored_paths.values()) - {None}) > 1:
            raise ObtError(
                f"obt.restore() has returned different checkpoints to the ranks: {restored_paths}; "
                "give all ranks the same --outbox, on a file system that they share"
            )

    def finish(self) -> None:
        """Without a scheduler, no rank returns before the checkpoint is captured."""
        if not self._should_commit:
            return
        self._ranks.gather_values(None)
        written_files = self._ranks.run_step(
            lambda: find_written_files(self._files_before, list_files(self.path))
        )
        self._ranks.run_step(lambda: self._schedule_commit(set().union(*written_files)))

    def _prepare_path(self) -> tuple[int, str | None]:
        if self._is_rank_zero:
            if self._should_commit:
                wait_for_previous_save()
            detach_files(self.path, list_files(self.path))
        self._files_before = list_files(self.path)
        return get_global_rank(), resume.restored_path

    def _schedule_commit(self, files_of_all_ranks: set[str]) -> None:
        global _scheduled_commit
        if self.scheduler and self._is_rank_zero:
            _scheduled_commit = self.scheduler(self._commit_in_background)
        elif self._is_rank_zero:
            self._commit_files(files_of_all_ranks)

    def _commit_in_background(self) -> None:
        try:
            self._commit_files(set())
        except (ObtError, OSError) as error:
            log_failed_commit(error)

    def _commit_files(self, files_of_all_ranks: set[str]) -> None:
        files = list_files(self.path)
        written_files = find_written_files(self._files_before, files)
        if missing_files := sorted(files_of_all_ranks - written_files):
            raise ObtError(
                f"cannot commit {self.path}: other ranks have written {', '.join(missing_files)} to a disk "
                "or path that rank 0 does not share; save to one directory that all ranks share"
            )
        if not written_files:
            raise ObtError(
                f"cannot commit {self.path}: the save has returned without writing a file there; "
                "with an asynchronous writer, call obt.commit(path) once it has finished"
            )
        # begin() detaches a file before a save overwrites it, so a link is safe even if the name is reused.
        # That does not hold for a file that the job writes outside its saves.
        has_only_saved_files = written_files == files.keys()
        start_commit(self.path, files, "link" if has_only_saved_files else None, self._is_weights_only)


# The paths of the saves that are open, each with the id of its thread.
_open_saves: list[tuple[Path, int]] = []
_scheduled_commit: Future[None] | None = None


def wait_for_previous_save() -> None:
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
def commit_on_success(save: Save) -> Iterator[None]:
    """Commits `save` after the body, unless the body raises or `save` is part of an enclosing save."""
    if is_inside_open_save(save.path):
        yield
        return
    save.begin()
    try:
        with enclose_saves(save.path):
            yield
    except SystemExit:
        # A signal handler may have saved to the same path, and exits with 0 as if that were committed.
        log_failed_commit(ObtError(f"{save.path} is not committed: the job has exited during that save"))
        raise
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
    get_settings()
    local_path = to_local_path(path)
    if (rank := get_global_rank()) != 0:
        raise ObtError(
            f"obt.commit({str(path)!r}) was called on rank {rank}; call it on rank 0 only, after all ranks "
            "have written, or use `with obt.checkpoint(path):` on all ranks"
        )
    if not is_inside_open_save(local_path):
        wait_for_previous_save()
        start_commit(local_path, list_files(local_path), is_weights_only=weights_only)
