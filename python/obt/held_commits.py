"""Decides on the held commit of a DCP save, and captures the checkpoint again if the job has continued it.

A checkpoint ends at the job's next optimizer step, save or exit. If it then lacks a file of the previous
step, it stays held. The leader of each disk decides alone: a step is complete only if all of them confirm.
"""

import dataclasses
import enum
import os
import pickle
import re
import threading
from pathlib import Path

from . import commit_hold, split_steps, step_rules, training
from .client import ObtError, print_message
from .committer import CaptureError, Commit, log_commit_status, log_failed_commit, start_commit
from .contents import OPTIMIZER_NAME_PATTERN, Contents, mask_numbers, merge_contents, read_contents
from .files import Listing, find_written_files, list_children, list_files, list_open_output_files
from .history import read_last_label, read_newest_checkpoint, write_last_label, write_newest_checkpoint
from .ranks import get_global_rank, has_job_crashed
from .settings import get_settings
from .step_rules import SaveIntent

_LOG_NAME_PATTERN = re.compile(r"\.(log|out|err|jsonl|csv)$|tfevents")


class Event(enum.Enum):
    """What ends a checkpoint."""

    OPTIMIZER_STEP = enum.auto()
    SAVE = enum.auto()
    EXIT = enum.auto()


@dataclasses.dataclass
class HeldCommit:
    commit: Commit
    saved_path: Path  # Before any rename.
    intent: SaveIntent
    contents: Contents  # Of all disks.
    # The masked names that this disk had in the previous step, and lacks in this one.
    awaited_names: set[str]
    # Whether it is a step even if the job has omitted those files on purpose.
    is_whole_without_them: bool
    # The files that this launch wrote before the save. It may rewrite them for its next save to that path.
    early_names: set[str]
    # Another disk's files, which an earlier launch has left.
    outdated_names: set[str]
    is_member: bool = True
    disk_rank_count: int = 1


_held: HeldCommit | None = None
_descriptor: int | None = None  # It follows a rename of the held checkpoint.
# The last step after its hold. A background thread may still add files to it.
_released: HeldCommit | None = None
_reported_sibling_names: set[str] = set()


def is_data_name(name: str) -> bool:
    """Whether only DCP writes that file."""
    return name.endswith((".distcp", ".metadata"))


def _get_record_path() -> Path:
    return get_settings().get_state_path(f"held-{get_global_rank()}.pickle")


def start_held_commit(held: HeldCommit) -> None:
    """A disk's leader calls this before the save returns, in DCP's writer process if there is one."""
    if held.is_member:
        try:
            start_commit(held.commit)
        except CaptureError as error:
            if not held.commit.copied_names:
                raise
            # The job may be writing its own files beside async_save(), so they are captured later.
            log_commit_status(error.commit_id, commit_hold.CANCELED_STATUS)
            files = list_files(held.commit.path)
            own_names = {name for name in files if not is_data_name(name)}
            commit = held.commit.select_files(files, own_names | held.outdated_names)
            held.commit = dataclasses.replace(commit, copied_names=(), unconfirmed_action="ungroup")
            held.awaited_names |= set(map(mask_numbers, own_names - held.outdated_names))
            start_commit(held.commit)
    _get_record_path().write_bytes(pickle.dumps(held))


def begin_hold() -> None:
    _get_record_path().unlink(missing_ok=True)
    commit_hold.begin_hold()


def track_commit(descriptor: int) -> None:
    """Every rank calls this after a successful save, and gives up its directory's descriptor."""
    global _held, _descriptor
    if _descriptor is not None:
        os.close(_descriptor)
    _descriptor = descriptor
    _held = pickle.loads(_get_record_path().read_bytes()) if _get_record_path().exists() else None
    training.next_step_handler = _handle_optimizer_step


def _handle_optimizer_step() -> None:
    _complete_released_step()
    end_checkpoint(Event.OPTIMIZER_STEP)
    if _held:
        training.next_step_handler = _handle_optimizer_step


def _take_held_commit() -> HeldCommit | None:
    global _held
    held, _held = _held, None
    if held is None:
        return None
    path = Path(os.readlink(f"/proc/self/fd/{_descriptor}"))
    if path != held.commit.path.resolve() and path.exists():
        newest = read_newest_checkpoint()
        if newest and newest.path == held.commit.path:
            write_newest_checkpoint(dataclasses.replace(newest, path=path))  # restore() then needs no pull.
        held.commit = dataclasses.replace(held.commit, path=path)
    return held


def cancel_commit(path: Path) -> None:
    """Cancels the held commit if it is at or below `path`. The next step may take its number."""
    global _held
    held = _held = _take_held_commit()
    if held is None or not held.commit.path.is_relative_to(path):
        return
    _held = None
    commit_hold.release_hold(b"n")
    if held.commit.group_rank and not held.commit.is_weights_only:
        label = held.commit.group_rank.label
        if read_last_label() == label:
            write_last_label(label._replace(step=label.step - 1))


def convert_to_export() -> None:
    """For restore(): a save that precedes it and all training is no step."""
    global _held
    held = _held = _take_held_commit()
    if held and held.is_member and not held.commit.is_weights_only and training.get_step_count() == 0:
        if held.commit.files.items() <= list_files(held.commit.path).items():
            cancel_commit(held.commit.path)
            start_commit(
                dataclasses.replace(
                    held.commit, group_rank=None, is_weights_only=True, unconfirmed_action=None
                )
            )


def end_checkpoint(event: Event, next_path: Path | None = None) -> None:
    """Releases the held commit, unless it awaits a file at an optimizer step. next_path is that of a save."""
    global _held, _released
    if event is not Event.OPTIMIZER_STEP:
        _check_released_step(event, next_path)
    if (held := _take_held_commit()) is None or not held.is_member:
        if held and not held.commit.is_weights_only:
            step_rules.record_step(held.saved_path, held.intent, held.contents, {})
        if held or training.next_step_handler is _handle_optimizer_step or event is Event.OPTIMIZER_STEP:
            training.next_step_handler = None
            commit_hold.release_hold(None)
        return
    training.next_step_handler = None
    if event is Event.EXIT:
        commit_hold.wait_for_other_ranks()
    _refuse_optimizer_beside_step(held)
    files = list_files(held.commit.path)
    late_files = _find_late_files(held, files, next_path)
    late_contents = read_contents(held.commit.path, late_files)
    is_unfinished = _has_unfinished_file(held.commit.path, late_files, late_contents)
    missing_names = held.awaited_names - late_contents.files.keys()
    if event is not Event.SAVE:  # A save's barrier has waited for every rank.
        missing_names |= _find_partial_names(held, late_files)
    if event is Event.OPTIMIZER_STEP and (missing_names or is_unfinished):
        _held = held
        return
    has_crashed = event is Event.EXIT and has_job_crashed()
    if is_unfinished or (has_crashed and (late_files or missing_names)):
        commit_hold.release_hold(None)
    elif missing_names and not _may_omit_files(held, missing_names, event):
        commit_hold.release_hold(None)
        held.awaited_names = missing_names
        _released = held
    else:
        _confirm_commit(held, files, late_files, late_contents)
    if event is Event.SAVE and _released:
        training.next_step_handler = _complete_released_step
    _report_sibling_files(held.commit.path)


def _refuse_optimizer_beside_step(held: HeldCommit) -> None:
    """In output/3/model, 3 may be a step or a run, so that directory cannot be taken for the checkpoint."""
    path = held.commit.path
    if held.commit.is_weights_only or held.contents.has_optimizer_state() or not path.parent.name.isdigit():
        return
    for name, version in list_children(path.parent).items():
        is_new = version.modification_time_ns >= get_settings().launch_time_ns
        if not is_new or not OPTIMIZER_NAME_PATTERN.search(name) or not path.with_name(name).is_file():
            continue
        if not _LOG_NAME_PATTERN.search(name) and read_contents(path.parent, {name: version}).list_keys():
            commit_hold.release_hold(b"n")
            error = ObtError(f"{path} and {path.with_name(name)} are parts of one step; {split_steps.REMEDY}")
            log_failed_commit(error)
            raise error


def _find_partial_names(held: HeldCommit, late_files: Listing) -> set[str]:
    """Returns the awaited names, such as rng_state_#.pt, that only some of this disk's ranks have written."""
    baseline, counts = step_rules.read_baseline(), step_rules.count_files(late_files)
    expected_counts = baseline.file_counts if baseline else {}
    return {
        name
        for name in held.awaited_names
        if counts.get(name, 0) < min(expected_counts.get(name, 0), held.disk_rank_count)
    }


def _complete_released_step() -> None:
    """Commits a step again if the job has added files after an export, and before its next optimizer step."""
    global _released
    step, is_saving = _released, _held is None and commit_hold.get_hold_id() is not None
    if step is None or is_saving or step.intent.optimizer_step_count != training.get_step_count():
        return
    group_rank = step.commit.group_rank
    if group_rank is None or group_rank.label != read_last_label() or step.commit.is_weights_only:
        return
    files = list_files(step.commit.path)
    late_files = _find_late_files(step, files, next_path=None)
    late_contents = read_contents(step.commit.path, late_files)
    if (
        not late_files
        or not step.awaited_names <= late_contents.files.keys()
        or _find_partial_names(step, late_files)
        or _has_unfinished_file(step.commit.path, late_files, late_contents)
    ):
        return
    if not step.awaited_names:  # The group already has a step with this label.
        if group_rank.rank_count > 1 or all(map(_LOG_NAME_PATTERN.search, late_files)):
            return
        group_rank = group_rank._replace(label=group_rank.label._replace(step=group_rank.label.step + 1))
        write_last_label(group_rank.label)
    step = dataclasses.replace(step, commit=dataclasses.replace(step.commit, group_rank=group_rank))
    _released = None
    _record_whole_step(step, files, late_files, late_contents)


def _find_late_files(held: HeldCommit, files: Listing, next_path: Path | None) -> Listing:
    """Returns the files that the job has written after the capture, and that belong to this checkpoint."""
    captured_files = held.commit.files
    changed_files = find_written_files(captured_files, files)
    if any(is_data_name(name) and (name not in files or name in changed_files) for name in captured_files):
        return {}  # The job has deleted or replaced the checkpoint.
    if held.commit.members:
        changed_files = {
            name: version
            for name, version in changed_files.items()
            if name not in held.outdated_names
            or version.modification_time_ns >= get_settings().launch_time_ns
        }
    baseline = step_rules.read_baseline()
    if baseline:
        changed_files = baseline.select_current_files(changed_files)
    names = set(changed_files)
    if next_path == held.commit.path or training.get_step_count() > held.intent.optimizer_step_count:
        names -= held.early_names
    if next_path == held.commit.path:
        new_names = {name for name in names if not baseline or mask_numbers(name) not in baseline.late_names}
        names -= new_names
        if new_names and training.get_step_count() == 0:
            commit_hold.release_hold(b"n")
            error = ObtError(
                f"cannot tell whether {', '.join(sorted(new_names))} belongs to the last save to {next_path} "
                f"or to this one; {split_steps.REMEDY}"
            )
            log_failed_commit(error)
            raise error
        if names != changed_files.keys():
            return {}  # Another capture would include the next checkpoint's files.
    return {name: changed_files[name] for name in names}


def _has_unfinished_file(path: Path, files: Listing, contents: Contents) -> bool:
    paths = {(path / name).resolve() for name in files if not _LOG_NAME_PATTERN.search(name)}
    is_truncated = not contents.files.keys() >= set(map(mask_numbers, files))
    return is_truncated or bool(paths and not paths.isdisjoint(list_open_output_files()))


def _may_omit_files(held: HeldCommit, names: set[str], event: Event) -> bool:
    """A background thread may still write them, and a signal may have ended the job before its late files."""
    baseline = step_rules.read_baseline()
    if baseline is None or not held.is_whole_without_them or held.commit.members:
        return False
    names = names - {*baseline.optional_names}
    if names and event is Event.EXIT and not baseline.run_id:
        return False  # A restored step does not tell which of its files are late.
    may_be_written = event is not Event.EXIT and any(map(_may_write_files, threading.enumerate()))
    return not names or (not may_be_written and names.isdisjoint(baseline.late_names))


def _may_write_files(thread: threading.Thread) -> bool:
    is_known = thread.name.startswith(("obt-", "QueueFeederThread")) or type(thread).__name__ == "TMonitor"
    return not is_known and thread is not threading.current_thread()


def _confirm_commit(held: HeldCommit, files: Listing, late_files: Listing, late_contents: Contents) -> None:
    commit_hold.release_hold(b"n" if late_files else b"y")
    _record_whole_step(held, files, late_files, late_contents)


def _record_whole_step(
    held: HeldCommit, files: Listing, late_files: Listing, late_contents: Contents
) -> None:
    """Captures the checkpoint again if it has late_files, and makes a step the baseline."""
    global _released
    commit = held.commit
    if late_files:
        commit = commit.select_files(files, held.outdated_names - late_files.keys())
        copied_names = [name for name in commit.files if name in late_files or name in commit.copied_names]
        commit = dataclasses.replace(commit, copied_names=copied_names, unconfirmed_action=None)
        try:
            start_commit(commit, should_wait=False)
        except (ObtError, OSError) as error:
            log_failed_commit(error)
            return
    if not commit.is_weights_only:
        contents = merge_contents([held.contents, late_contents])
        late_names = [name for name in late_files if name not in held.early_names]
        step_rules.record_step(held.saved_path, held.intent, contents, commit.files, late_names)
        _released = dataclasses.replace(held, commit=commit, contents=contents, awaited_names=set())


def _check_released_step(event: Event, next_path: Path | None) -> None:
    """Learns which files follow the optimizer step, or are optional. At the exit, it commits the former."""
    global _released
    # A step that has lacked files gets one more interval for them.
    if (step := _released) is None or (step.awaited_names and event is Event.SAVE and _held is None):
        return
    _released = None
    baseline, commit = step_rules.read_baseline(), step.commit
    files = {} if next_path == commit.path else list_files(commit.path)
    names = files.keys() - commit.files.keys() - step.outdated_names
    if baseline is None:
        return
    late_names = set(map(mask_numbers, names))
    baseline.optional_names = sorted({*baseline.optional_names} | step.awaited_names - late_names)
    baseline.late_names = sorted({*baseline.late_names} | late_names)
    baseline.required_names = sorted(({*baseline.required_names} | late_names) - {*baseline.optional_names})
    step_rules.write_baseline(baseline)
    if not names:
        return
    group_rank, last_label = commit.group_rank, read_last_label()
    is_newest = group_rank and group_rank.rank_count == 1 and group_rank.label == last_label
    is_whole = late_names >= step.awaited_names and all(
        files.get(name) == version for name, version in commit.files.items() if is_data_name(name)
    )
    if group_rank and is_newest and is_whole and event is Event.EXIT and not has_job_crashed():
        label = group_rank.label._replace(step=group_rank.label.step + 1)
        write_last_label(label)
        commit = commit.select_files(files, step.outdated_names)
        commit = dataclasses.replace(
            commit, group_rank=group_rank._replace(label=label), unconfirmed_action=None
        )
        start_commit(commit, should_wait=False)
    else:
        print_message(
            f"the archive lacks {', '.join(sorted(names))}, which the job added to {commit.path} after it "
            "had trained on; later steps wait for such files"
        )


def _report_sibling_files(checkpoint_path: Path) -> None:
    """A file beside the checkpoint's directory is no part of it. This names each one once, except logs."""
    if get_global_rank() != 0:
        return
    paths = {
        checkpoint_path.with_name(name)
        for name, version in list_children(checkpoint_path.parent).items()
        if version.modification_time_ns >= get_settings().launch_time_ns
        and not name.startswith(".")
        and name not in _reported_sibling_names
        and checkpoint_path.with_name(name).is_file()
    }
    _reported_sibling_names.update(path.name for path in paths)
    log_paths = list_open_output_files() if paths else set()
    if names := sorted(path.name for path in paths if path.resolve() not in log_paths):
        print_message(
            f"the archive lacks {', '.join(names)}, which the job wrote beside {checkpoint_path}; "
            f"if it needs them to resume, {split_steps.REMEDY}"
        )


def _forget_commits() -> None:
    global _held, _released
    _held = _released = training.next_step_handler = None


os.register_at_fork(after_in_child=_forget_commits)
