"""Turns one save of a job, by any number of ranks and nested writers, into one commit on each disk."""

import collections
import contextlib
import dataclasses
import itertools
import os
from collections.abc import Callable, Iterator
from concurrent import futures
from concurrent.futures import Future
from pathlib import Path
from typing import NamedTuple

from . import held_commits, split_steps, step_rules, training
from .client import ObtError, StrPath, print_message
from .committer import (
    WEIGHTS_ONLY_PREFIX,
    Commit,
    GroupRank,
    log_failed_commit,
    report_last_checkpoint,
    start_commit,
    wait_for_commits,
)
from .contents import Contents, merge_contents, read_contents
from .disks import Disk, read_rank_state, select_members, split_by_disk
from .files import Listing, detach_files, find_written_files, hash_file, list_files, to_local_path
from .held_commits import Event
from .history import (
    LocalCheckpoint,
    StepLabel,
    create_next_label,
    parse_step_number,
    read_export_label,
    read_last_label,
    write_export_label,
    write_last_label,
    write_newest_checkpoint,
)
from .open_saves import enclose_saves, get_signal_depth, join_open_save
from .overwrite_guard import protect_files
from .ranks import Ranks, get_distributed, get_global_rank, get_world_size
from .settings import get_settings
from .step_rules import SaveIntent
from .training import StateSummary

# The last result of restore(). They are in the environment, so that DCP's writer process has them too.
RESTORED_STEP_VARIABLE = "OBT_RESTORED_STEP"
RESTORED_PATH_VARIABLE = "OBT_RESTORED_PATH"

_reported_export_series: set[str] = set()

# Receives a function, and calls it in a background thread once an asynchronous writer has finished.
Scheduler = Callable[[Callable[[], None]], Future[None]]


class _DiskReport(NamedTuple):
    """What a leader knows of a written save."""

    contents: Contents
    old_versions: set[tuple[str, str]]
    required_names: list[str]
    labels: list[StepLabel | None]  # The last of a step, and of an export.


class Verdict(NamedTuple):
    contents: Contents  # Of all disks.
    label: StepLabel
    is_export: bool
    # Why it is an export, or would be one without the files that it awaits.
    export_reason: str | None
    awaits_files: bool


def create_intent(
    path: Path,
    state: StateSummary | None = None,
    job_step: int | None = None,
    is_weights_only: bool | None = None,
    is_framework_state: bool = False,
) -> SaveIntent:
    return SaveIntent(
        parse_step_number(path.name) if job_step is None else job_step,
        is_weights_only,
        is_framework_state,
        training.get_step_count(),
        state.has_trained_parameters if state else None,
        get_signal_depth() > 0,
        training.has_compiled_step,
    )


class Save:
    """Every rank of `ranks` calls begin(), writes its files, and calls finish(). The leaders commit."""

    # Whether the job may add files to the checkpoint after finish().
    can_be_continued = False

    def __init__(self, path: Path, ranks: Ranks, intent: SaveIntent, should_commit: bool = True) -> None:
        self.path = path
        self.ranks = ranks
        self.intent = intent
        # Set it before finish() if the files are not yet written then. Only rank 0 may write them.
        self.scheduler: Scheduler | None = None
        # What saves during this one have written outside `path`.
        self.outside_paths: set[Path] = set()
        self._should_commit = should_commit
        self._rank = get_global_rank()
        self._disks: list[Disk] = []
        self._files_before: Listing = {}
        self._files_after: Listing = {}
        # The part of _files_after that another disk commits.
        self._outdated_names: set[str] = set()

    def begin(self) -> None:
        """No rank returns before the leaders have made `path` safe to overwrite."""
        reports = self.ranks.run_step(lambda: (read_rank_state(), os.environ.get(RESTORED_STEP_VARIABLE)))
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
        self.ranks.run_step(self._prepare_save)

    def finish(self) -> None:
        """Without a scheduler, no rank returns before the checkpoint is captured."""
        global background_save
        if not self._should_commit:
            return
        reports = self.ranks.gather_values((self.scheduler is not None, self.outside_paths))
        if any(paths for _, paths in reports):
            self._check_outside_paths()
        if not any(has_scheduler for has_scheduler, _ in reports):
            self._commit_files(self.ranks, self._disks)
        elif self.scheduler and self._rank == 0:
            background_save = self.scheduler(self._commit_in_background)
        if self._is_leader():
            for path in sorted(set().union(*(paths for _, paths in reports))):
                if not any(path.is_relative_to(other) for other in self.outside_paths - {path}):
                    commit_export(path, should_wait=False)

    def _check_outside_paths(self) -> None:
        """A nested save that the job has moved into the checkpoint must be moved on every disk."""
        reports = self.ranks.gather_values({(path.name, path.exists()) for path in self.outside_paths})
        entries = set().union(*reports)
        if names := sorted(name for name, exists in entries if exists and (name, False) in entries):
            raise ObtError(
                f"cannot commit {self.path}: the job has renamed {', '.join(names)} on only some of its "
                "disks; rename it on each disk, inside the `with` block"
            )

    def is_replaced_by_writer(self, name: str) -> bool:
        """Whether the writer gives `name` a new inode, so that it cannot overwrite the outbox's link."""
        return False

    def is_written_only_in_saves(self, name: str, written_files: Listing) -> bool:
        return name in written_files

    def start_disk_commit(self, commit: Commit, verdict: Verdict, is_member: bool) -> None:
        """Each leader calls this, also if its disk has no file to commit."""
        if is_member:
            start_commit(commit)
        if not verdict.is_export:
            step_rules.record_step(
                self.path, self.intent, verdict.contents, commit.files if is_member else {}
            )

    def _is_leader(self) -> bool:
        return any(disk[0].rank == self._rank for disk in self._disks)

    def _prepare_save(self) -> None:
        if self._should_commit:
            report_last_checkpoint()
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
            if self._rank in member_ranks:
                self._find_outdated_names(member_ranks, written_files, launch_names)
            results = ranks.run_step(lambda: self._inspect_disk(member_ranks, launch_names[self._rank]))
            disk_reports = [report for report in results if report]
            _check_old_files(set().union(*(report.old_versions for report in disk_reports)))
        except ObtError as error:
            raise ObtError(f"cannot commit {self.path}: {error}") from None
        verdicts = ranks.run_step(
            lambda: self._judge_save(disk_reports) if self._rank == disks[0][0].rank else None
        )
        verdict = next(filter(None, verdicts))
        if len(disks) > 1:  # A later launch must not reuse the label of which one disk has committed a rank.
            ranks.run_step(lambda: self._record_label(verdict, member_ranks))
        ranks.run_step(lambda: self._commit_own_files(verdict, member_ranks, written_files))
        protect_files(self._files_after)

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

    def _find_outdated_names(
        self, member_ranks: list[int], written_files: dict[int, Listing], launch_names: dict[int, set[str]]
    ) -> None:
        """An earlier launch may have left another rank's files under a reused path."""
        # Another disk's version is newer if only that disk has written it in this save, or in this launch.
        for rank in member_ranks:
            self._outdated_names |= written_files[rank].keys() - written_files[self._rank].keys()
            self._outdated_names |= launch_names[rank] - launch_names[self._rank]
        self._outdated_names &= self._files_after.keys()

    def _inspect_disk(self, member_ranks: list[int], launch_names: set[str]) -> _DiskReport | None:
        if not self._is_leader():
            return None
        is_member = self._rank in member_ranks
        baseline = step_rules.read_baseline()
        names = self._files_after.keys() - self._outdated_names if is_member else set()
        files = {name: self._files_after[name] for name in names}
        if baseline and self.can_be_continued:
            files = baseline.select_current_files(files)
            if len(self._disks) == 1:  # The job has yet to write the others, so their versions do not matter.
                launch_names = launch_names | (names - files.keys())
        return _DiskReport(
            read_contents(self.path, files),
            self._hash_old_files(launch_names) if is_member else set(),
            baseline.required_names if baseline and is_member else [],
            [read_last_label(), read_export_label()],
        )

    def _judge_save(self, reports: list[_DiskReport]) -> Verdict:
        contents = merge_contents(report.contents for report in reports)
        baseline = step_rules.read_baseline()
        reason = step_rules.find_export_reason(self.path, self.intent, contents, baseline)
        awaits_files = (
            self.can_be_continued
            and any(name not in contents.files for report in reports for name in report.required_names)
            and step_rules.can_be_completed(self.path, self.intent, contents, baseline)
        )
        is_export = reason is not None and not awaits_files
        if is_export:
            step_rules.record_export(self.path, self.intent)
        series = step_rules.format_series(self.path)
        if is_export and not self.intent.is_weights_only and series not in _reported_export_series:
            _reported_export_series.add(series)
            print_message(
                f"{self.path} is archived as {WEIGHTS_ONLY_PREFIX}{self.path.name}, and restore() will not "
                f"return it, because {reason}; if the job resumes from it, save it inside "
                "`with obt.checkpoint(path, weights_only=False):`"
            )
        states = sorted(state for disk in self._disks for state in disk)
        labels = [label for report in reports for label in report.labels[: 1 + is_export]]
        if self.scheduler:  # The other disks take no part in this commit.
            labels += [state.last_label for state in states]
        run_id = states[0].run_id
        last_label = max(
            filter(None, labels), key=lambda label: (label.run_id == run_id, label), default=None
        )
        label = create_next_label(last_label, run_id, self.intent.job_step)
        return Verdict(contents, label, is_export, reason, awaits_files)

    def _record_label(self, verdict: Verdict, member_ranks: list[int]) -> None:
        if self._is_leader() and not verdict.is_export:
            write_last_label(verdict.label)
        elif self._is_leader() and len(member_ranks) > 1:
            write_export_label(verdict.label)

    def _hash_old_files(self, launch_names: set[str]) -> set[tuple[str, str]]:
        """Returns the name and SHA-256 of each version of a file that only earlier launches have written."""
        roots = [self.path]
        restored_path = Path(os.environ.get(RESTORED_PATH_VARIABLE, ""))
        if restored_path.name == self.path.name and restored_path != self.path:
            roots.append(restored_path)
        # DCP's metadata names only the files of its own save.
        old_names = self._files_after.keys() - self._outdated_names - launch_names
        names = [name for name in old_names if not name.endswith(".distcp")]
        if not names or len(roots) == len(self._disks) == 1:
            return set()
        return {
            (name, hash_file(root / name, version))
            for root in roots
            for name, version in list_files(root, child_names=names).items()
        }

    def _commit_own_files(
        self, verdict: Verdict, member_ranks: list[int], written_files: dict[int, Listing]
    ) -> None:
        if not self._is_leader():
            return
        self._record_label(verdict, member_ranks)
        written = written_files[self._rank]
        is_member = self._rank in member_ranks
        if not is_member and not verdict.is_export:
            # A disk that shares its files with the only member has the whole checkpoint.
            is_whole = len(member_ranks) == 1 and written == written_files[member_ranks[0]]
            newest = LocalCheckpoint(verdict.label, self.path, self._files_after)
            write_newest_checkpoint(newest if is_whole else None)
        # An export must not become the newest step of the group from which the job resumes.
        group = get_settings().stream + "-weights-only" * verdict.is_export
        rank = member_ranks.index(self._rank) if is_member else 0
        is_grouped = not verdict.is_export or len(member_ranks) > 1
        # A link to a file of a save is safe even if the name is reused, because the next save detaches it.
        commit = Commit(
            self.path,
            self._files_after,
            GroupRank(group, verdict.label, rank, len(member_ranks)) if is_grouped else None,
            verdict.is_export,
            method="link",
            copied_names=[
                name for name in self._files_after if not self.is_written_only_in_saves(name, written)
            ],
        )
        self.start_disk_commit(
            commit.select_files(self._files_after, self._outdated_names), verdict, is_member
        )


class _FinishedSave(Save):
    """Files that the job has written without begin(), so that it may overwrite them without it too."""

    def commit_files(self) -> None:
        self._disks = [[read_rank_state()]]
        self._commit_files(self.ranks, self._disks)

    def start_disk_commit(self, commit: Commit, verdict: Verdict, is_member: bool) -> None:
        super().start_disk_commit(dataclasses.replace(commit, method=None), verdict, is_member)


def _check_old_files(versions: set[tuple[str, str]]) -> None:
    counts = collections.Counter(name for name, _ in versions)
    if names := sorted(name for name, count in counts.items() if count > 1):
        raise ObtError(
            f"this launch has not written {', '.join(names)}, of which the job's disks or its restored "
            "checkpoint have different versions; write them in every launch, or delete the outdated ones"
        )


# The last asynchronous save. It completes once its checkpoint is captured.
background_save: Future[None] | None = None


def wait_for_background_save() -> None:
    if background_save:
        futures.wait([background_save])


def wait_for_previous_save() -> None:
    wait_for_background_save()
    held_commits.end_checkpoint(Event.SAVE)
    wait_for_commits()


def commit_export(path: Path, should_wait: bool = True) -> None:
    """Archives what this disk has at `path` outside the group, without the other ranks."""
    try:
        if files := list_files(path):
            start_commit(Commit(path, files, is_weights_only=True), should_wait)
    except (ObtError, OSError) as error:
        log_failed_commit(error)


def _refuse_parts(earlier_path: Path, path: Path) -> ObtError:
    """Returns the error for the caller to raise."""
    split_steps.forget_saves()
    return ObtError(f"{earlier_path} and {path} are parts of one step; {split_steps.REMEDY}")


def end_previous_checkpoint(path: Path, ranks: Ranks, state: StateSummary | None = None) -> None:
    """All ranks call this before a save to `path`. It refuses a save that is only a part of a step."""
    wait_for_background_save()  # Its writer may use the process group.
    # After this barrier, no rank still writes the previous checkpoint.
    other_paths = ranks.gather_values(state and split_steps.find_other_part(path, state))
    if other_paths[0] and all(other_paths):
        held_commits.cancel_commit(other_paths[0])
        error = _refuse_parts(other_paths[0], path)
        log_failed_commit(error)
        raise error
    ranks.run_step(lambda: held_commits.end_checkpoint(Event.SAVE, path))


@contextlib.contextmanager
def _log_failure(path: Path) -> Iterator[None]:
    """The job may catch the error, and a signal handler may exit with 0 as if `path` were committed."""
    try:
        yield
    except SystemExit:
        log_failed_commit(ObtError(f"{path} is not committed: the job has exited during that save"))
        raise
    except ObtError as error:
        log_failed_commit(error)
        raise


@contextlib.contextmanager
def commit_on_success(save: Save, state: StateSummary | None = None) -> Iterator[None]:
    """Commits `save` after the body, unless the body raises or `save` is part of an enclosing save."""
    if join_open_save(save.path):
        yield
        return
    end_previous_checkpoint(save.path, save.ranks, state)
    with _log_failure(save.path):
        save.begin()
        with enclose_saves(save.path, save.outside_paths):
            yield
        save.finish()


@contextlib.contextmanager
def _commit_block(save: Save) -> Iterator[None]:
    """Like commit_on_success(), for a body whose state is known only from its calls of torch.save()."""
    if join_open_save(save.path):
        yield
        return
    with commit_on_success(save):
        with training.record_saved_states() as states:
            yield
        state = training.merge_summaries(states)
        # Without weights, another writer such as safetensors has saved the model.
        if state.has_weights:
            save.intent = save.intent._replace(has_trained_parameters=state.has_trained_parameters)
        is_comparable = state.has_weights and state.has_optimizer and save.intent.is_weights_only is None
        results = [split_steps.find_other_part(save.path, state)] if is_comparable else []
        other_paths = [path for paths in save.ranks.gather_values(results) for path in paths]
        if other_paths and other_paths[0] and all(other_paths):
            raise _refuse_parts(other_paths[0], save.path)


def checkpoint(path: StrPath, *, weights_only: bool | None = None) -> contextlib.AbstractContextManager[None]:
    """Commits the file or directory `path` once every rank has left the `with` block. All ranks call this.

    With weights_only=True, restore() never returns it. With False it is a step, even if it holds less than
    the previous one.
    """
    get_settings()
    if get_distributed() is None and get_world_size() > 1:
        raise ObtError(
            f"obt.checkpoint() cannot wait for WORLD_SIZE={get_world_size()} ranks without "
            "torch.distributed; call obt.commit(path) on rank 0, after all ranks have written"
        )
    local_path = to_local_path(path)
    intent = create_intent(local_path, is_weights_only=weights_only)
    return _commit_block(Save(local_path, Ranks(is_distributed=True), intent))


def commit(path: StrPath, *, weights_only: bool | None = None) -> None:
    """Commits a file or directory that every rank has finished writing. Only rank 0 calls this.

    weights_only is as for checkpoint().
    """
    get_settings()
    local_path = to_local_path(path)
    if (rank := get_global_rank()) != 0:
        raise ObtError(
            f"obt.commit({str(path)!r}) was called on rank {rank}; call it on rank 0 only, after all ranks "
            "have written, or use `with obt.checkpoint(path):` on all ranks"
        )
    if join_open_save(local_path):
        return
    wait_for_background_save()
    held_commits.cancel_commit(local_path)
    held_commits.end_checkpoint(Event.SAVE)
    intent = create_intent(local_path, is_weights_only=weights_only)
    with _log_failure(local_path):
        _FinishedSave(local_path, Ranks(is_distributed=False), intent).commit_files()
