"""Commits DCP saves once the job has moved on, because a checkpoint can have further saves and files."""

import contextlib
import os
import re
import sys
import threading
from collections.abc import Collection, Iterable
from concurrent import futures
from pathlib import Path
from typing import Any, NamedTuple

from . import saves
from .client import ObtError, print_message
from .committer import GroupRank, log_failed_commit
from .files import RESTORE_MARKER_PREFIX, FileVersion, list_children, list_open_output_files
from .history import parse_step_number
from .pending_commits import PendingCommit
from .ranks import Ranks, StoreRanks, has_job_crashed, mark_handled_exception
from .saves import Save

# The name of a directory that is one checkpoint, such as step-500 or epoch=1-step=500.tmp.
_STEP_DIRECTORY_PATTERN = re.compile(
    r"(tmp[-_])?((global_?step|step|iter|iteration|epoch|checkpoint|ckpt)[-_=.]?\d+[-_.]?)+(tmp)?",
    re.IGNORECASE,
)
_EXIT_POLL_INTERVAL_S = 0.05


class _Layout(NamedTuple):
    """What one disk has of a checkpoint, without the numbers in its names."""

    part_paths: list[str]
    state_keys: set[object]
    names: list[str]
    written_names: list[str]


_reported_names: set[str] = set()
# Of this launch's previous checkpoint. The rank is None if this disk has committed nothing of it.
_previous_layout: _Layout | None = None
_previous_group_rank: GroupRank | None = None


def _mask_numbers(names: Iterable[object]) -> list[str]:
    return [re.sub(r"\d+", "0", str(name)) for name in names]


def _find_checkpoint_path(path: Path) -> Path:
    """step-5/model is a part of step-5."""
    is_part = parse_step_number(path.name) is None and _STEP_DIRECTORY_PATTERN.fullmatch(path.parent.name)
    return path.parent if is_part and not Path.cwd().is_relative_to(path.parent) else path


def _report_omitted_files(path: Path, names: set[str]) -> None:
    """Only the job knows whether they belong to the checkpoint. It names each one once."""
    if new_names := sorted(names - _reported_names):
        _reported_names.update(new_names)
        print_message(
            f"the archive lacks {', '.join(new_names)}, which the job wrote beside {path}; to include them, "
            "write the whole checkpoint below one path, inside `with obt.checkpoint(path):`"
        )


class DeferredSave(Save):
    """One checkpoint. It ends with the job's next optimizer step, its next checkpoint, or its exit.

    Each rank then finishes it in a background thread, so ranks may end it at different times.
    """

    def __init__(self, path: Path, ranks: Ranks) -> None:
        super().__init__(_find_checkpoint_path(path), ranks)
        self._job_ranks = ranks
        self._part_paths: list[Path] = []
        self._state_keys: set[object] = set()
        self._writes: list[futures.Future[Any]] = []
        self._has_trained = False
        self._is_ended = threading.Event()
        self._siblings_before: dict[str, FileVersion] = {}
        self._first_parent = self.path.parent
        self._has_common_parent = False
        self._descriptor: int | None = None
        # Python joins it before the exit handlers, and also in a worker of multiprocessing.
        self._thread = threading.Thread(target=self._finish_after_end, name="obt-commit", daemon=False)

    def begin(self) -> None:
        super().begin()
        self._siblings_before = list_children(self.path.parent)
        self._ranks = StoreRanks.create(self._job_ranks)
        self._pending_commit = PendingCommit(self._label)

    def includes_part(self, path: Path, state_keys: Collection[object]) -> bool:
        """Whether a save continues this checkpoint, and neither repeats it nor saves a later state."""
        if self._has_trained or self._is_ended.is_set() or path in self._part_paths:
            return False
        if not self._has_common_parent and _find_checkpoint_path(path).is_relative_to(self.path):
            return True
        return parse_step_number(path.name) == self.job_step and self._state_keys.isdisjoint(state_keys)

    def begin_part(self, path: Path, state_keys: Collection[object]) -> futures.Future[Any]:
        """The caller completes the future once the part is written."""
        write: futures.Future[Any] = futures.Future()
        self._writes.append(write)
        try:
            if self._part_paths and (self._has_common_parent or not path.is_relative_to(self.path)):
                self._job_ranks.run_step(lambda: self._include_sibling(path))
            if self._is_leader() and (_previous_group_rank or not _previous_layout):
                self._pending_commit.record_incomplete(self.path)
        except BaseException as error:
            write.set_exception(error)
            raise
        self._part_paths.append(path)
        self._state_keys.update(state_keys)
        write.add_done_callback(lambda _: self._open_descriptor())
        return write

    def record_written_part(self) -> None:
        """After a kill, the checkpoint is committed if it has the previous one's layout."""
        if not _previous_group_rank or self._writes[-1].done():
            return
        if any(write.exception() for write in self._writes[:-1]):
            return
        with contextlib.suppress(OSError):  # The earlier record remains, which reports the checkpoint.
            files = self._list_files()
            if self._read_layout() == _previous_layout:
                self._pending_commit.record_complete(
                    self.path, files, self._child_names, _previous_group_rank
                )

    def end_part(self) -> None:
        if not threading.main_thread().is_alive():  # An exit handler can start no thread.
            self.end()
            if self._thread.ident:
                self.wait_until_committed()
            else:
                self._finish_after_end()
        elif not self._thread.ident:
            self._thread.start()

    def handle_optimizer_step(self) -> None:
        self._has_trained = True
        if all(write.done() for write in self._writes):
            self.end()

    def end(self) -> None:
        self._is_ended.set()

    def wait_until_written(self) -> None:
        if saves.is_inside_open_save(self._part_paths[-1]) and not self._writes[-1].done():
            # The caller is a signal handler, so the part that it has interrupted cannot end first.
            self._writes[-1].set_exception(ObtError("another save has interrupted it"))
            self.end()
        futures.wait(self._writes)

    def wait_until_committed(self, timeout_s: float | None = None) -> bool:
        """Returns False after the timeout."""
        if self._thread.is_alive():
            self._thread.join(timeout_s)
        return not self._thread.is_alive()

    def _select_parent(self) -> None:
        self._files_before = {f"{self.path.name}/{name}": old for name, old in self._files_before.items()}
        self._child_names = {self.path.name}
        self.path, self._has_common_parent = self.path.parent, True
        self._close_descriptor()

    def _include_sibling(self, path: Path) -> None:
        parent = self.path if self._has_common_parent else self.path.parent
        if path.parent != parent and path != parent:
            raise ObtError(
                f"{path} and {self._part_paths[0]} have different parts of one step's state, so they are "
                "one checkpoint; save them into one directory"
            )
        if not self._has_common_parent:
            self._select_parent()
        files = self._prepare_path(path)
        prefix = "" if path == parent else f"{path.name}/"
        self._files_before = {
            prefix + name: version
            for name, version in files.items()
            if not any((path / name).is_relative_to(part) for part in self._part_paths)
        } | self._files_before
        self._child_names = self._child_names | {path.name} if prefix and self._child_names else set()

    def _read_layout(self) -> _Layout:
        return _Layout(
            _mask_numbers(self._part_paths),
            set(self._state_keys),
            sorted(_mask_numbers(self._list_files())),
            sorted(_mask_numbers(self._list_written_files())),
        )

    def _lacks_last_parts(self) -> bool:
        paths = _mask_numbers(self._part_paths)
        previous_paths = _previous_layout.part_paths if _previous_layout else []
        return len(paths) < len(previous_paths) and paths == previous_paths[: len(paths)]

    def _finish_after_end(self) -> None:
        global _previous_layout, _previous_group_rank
        while not self._is_ended.wait(_EXIT_POLL_INTERVAL_S) and threading.main_thread().is_alive():
            pass
        # An exception may have interrupted the writing of a further file, and sys.exit() a further part.
        is_interrupted = not self._is_ended.is_set() and (has_job_crashed() or self._lacks_last_parts())
        self.end()
        self.wait_until_written()
        try:
            with contextlib.closing(self._ranks):
                is_whole = not is_interrupted and not any(write.exception() for write in self._writes)
                if all(self._ranks.gather_values(is_whole)):
                    self._locate_files()
                    layout = self._read_layout()
                    self.finish()
                    _previous_layout, _previous_group_rank = layout, self._group_rank
                elif self._is_leader():
                    print_message(
                        f"{self.path} is not committed: an exception or the exit has interrupted it"
                    )
        except (ObtError, OSError, RuntimeError) as error:  # torch raises the last for a lost connection.
            if self._is_leader():
                log_failed_commit(ObtError(f"{self.path} is not committed: {error}"))
        finally:
            self._pending_commit.delete_record()
            self._close_descriptor()

    def _locate_files(self) -> None:
        """The job may have renamed the checkpoint, or have written files beside its parts."""
        if self._descriptor is not None:
            current_path = Path(os.readlink(f"/proc/self/fd/{self._descriptor}"))
            if current_path != self.path.resolve() and current_path.exists():
                self.path = current_path
        if self._child_names:
            self._child_names |= self._list_new_files(self.path)
        elif not self._has_common_parent:
            self._include_sibling_files()

    def _include_sibling_files(self) -> None:
        """last/scheduler.pt belongs to last/model. A file beside step-5 may belong to no checkpoint."""
        parent = self.path.parent
        names = self._list_new_files(parent) if self._is_leader() and parent == self._first_parent else set()
        is_part = parse_step_number(self.path.name) is None and not Path.cwd().is_relative_to(parent)
        if not any(self._ranks.gather_values(is_part and bool(names))):
            _report_omitted_files(self.path, names)
            return
        if names:
            marker_path = parent / f"{RESTORE_MARKER_PREFIX}{self.path.name}"
            marker_path.open("a").close()
            names.add(marker_path.name)
        self._select_parent()
        self._child_names |= names

    def _list_new_files(self, directory: Path) -> set[str]:
        """Returns the names of the files that the job has written beside the first part, except logs."""
        names = {
            name
            for name, version in list_children(directory).items()
            if version != self._siblings_before.get(name)
            and not name.startswith(".")
            and (directory / name).is_file()
        }
        log_paths = list_open_output_files() if names else set()
        return {name for name in names if (directory / name).resolve() not in log_paths}

    def _are_saved_files(self, unwritten_names: set[str]) -> bool:
        """The next save detaches a file beside the parts too late, or never."""
        has_only_parts = self._child_names <= {path.name for path in self._part_paths}
        return has_only_parts and not unwritten_names

    def _open_descriptor(self) -> None:
        with contextlib.suppress(OSError):  # This rank has written nothing to its disk.
            if self._descriptor is None and not self._is_ended.is_set():
                self._descriptor = os.open(self.path, os.O_PATH)

    def _close_descriptor(self) -> None:
        if self._descriptor is not None:
            os.close(self._descriptor)
        self._descriptor = None


_has_optimizer_hook = False


def _handle_optimizer_step(*_: object) -> None:
    if saves.deferred_save:
        saves.deferred_save.handle_optimizer_step()


def begin_part(
    path: Path, state_keys: Collection[object], ranks: Ranks
) -> tuple[DeferredSave, futures.Future[Any]]:
    """Every rank calls this before it writes `path`, and end_part() afterwards."""
    global _has_optimizer_hook
    if not _has_optimizer_hook:
        sys.modules["torch.optim.optimizer"].register_optimizer_step_pre_hook(_handle_optimizer_step)
        _has_optimizer_hook = True
    mark_handled_exception()
    save = saves.deferred_save
    if save:
        save.wait_until_written()  # Its writer may use the process group.
    if not all(ranks.gather_values(bool(save and save.includes_part(path, state_keys)))) or not save:
        save = DeferredSave(path, ranks)
        save.begin()
        saves.deferred_save = save
    return save, save.begin_part(path, state_keys)
