"""Decides whether a save is the job's next step, or an export, which displaces no step.

It compares the save with the baseline: the last step that the job has saved or restored.
"""

import collections
import dataclasses
import re
import time
from collections.abc import Collection
from pathlib import Path
from typing import NamedTuple

from .contents import Contents, mask_numbers, read_contents
from .files import Listing
from .history import LocalCheckpoint, parse_step_number, read_newest_checkpoint, read_record, write_record
from .settings import get_settings

_BASELINE_RECORD = "baseline.json"
_EXPORTS_RECORD = "exports.json"
_EXPORT_WORDS = {"best", "ema", "export", "exported", "final", "hf", "merged"}
_RESUME_NAME_PATTERN = re.compile(
    r"(?<![a-z])(last|latest|resume)(?![a-z])|^(checkpoints?|ckpt|snapshot|state)(\.\w+)*$", re.IGNORECASE
)
# Files of an unknown format lack a part of the baseline if they are smaller by both of these.
_MINIMUM_SIZE_RATIO = 0.75
_SIZE_TOLERANCE_BYTES = 4096
_MAXIMUM_SERIES_COUNT = 8


class SaveIntent(NamedTuple):
    """What the saving process knows at the job's call."""

    job_step: int | None = None
    # The word of the job or its framework. None: the rules decide.
    is_weights_only: bool | None = None
    # The framework has assembled the state, so it is whole if it has the optimizer's.
    is_framework_state: bool = False
    optimizer_step_count: int = 0
    # Whether the state has the tensors that an optimizer updates, and no copies. None: unknown.
    has_trained_parameters: bool | None = None
    is_in_signal_handler: bool = False
    # optimizer_step_count omits the steps inside torch.compile().
    has_compiled_step: bool = False


@dataclasses.dataclass
class Baseline:
    path: str
    contents: Contents  # Of all disks.
    run_id: str  # Of this disk's launch that saved it. Empty if it was restored.
    time_ns: int
    optimizer_step_count: int = 0
    has_trained_parameters: bool = False
    # The masked names of this disk's files: the step's, those that the next step needs too, those that the
    # job writes after its DCP save, and those that it has once omitted.
    own_names: list[str] = dataclasses.field(default_factory=list)
    required_names: list[str] = dataclasses.field(default_factory=list)
    late_names: list[str] = dataclasses.field(default_factory=list)
    optional_names: list[str] = dataclasses.field(default_factory=list)
    # The series of the latest steps before it.
    earlier_series: list[str] = dataclasses.field(default_factory=list)
    # The number of this disk's files with each masked name.
    file_counts: dict[str, int] = dataclasses.field(default_factory=dict)

    def select_current_files(self, files: Listing) -> Listing:
        """Omits the baseline's late files, which a reused directory has until the job writes them again."""
        start_time_ns = max(self.time_ns, get_settings().launch_time_ns)
        return {
            name: version
            for name, version in files.items()
            if version.modification_time_ns > start_time_ns or mask_numbers(name) not in self.late_names
        }

    def is_of_this_launch(self) -> bool:
        return self.run_id == get_settings().run_id


def read_baseline() -> Baseline | None:
    if fields := read_record(_BASELINE_RECORD):
        return Baseline(**fields | {"contents": Contents(*fields["contents"])})
    # Release 0.5.0, or a kill before the first step's confirmation, has left no record.
    newest = read_newest_checkpoint()
    is_usable = fields is None and newest and newest.rank is None and newest.is_intact()
    return _create_restored_baseline(newest, has_all_names=True) if newest and is_usable else None


def write_baseline(baseline: Baseline | None) -> None:
    write_record(_BASELINE_RECORD, vars(baseline) if baseline else {})


def _create_restored_baseline(checkpoint: LocalCheckpoint, has_all_names: bool) -> Baseline:
    contents = read_contents(checkpoint.path, checkpoint.files)
    names = sorted(contents.files) if has_all_names else []
    return Baseline(
        str(checkpoint.path),
        contents,
        "",
        time.time_ns(),
        own_names=names,
        required_names=names,
        file_counts=count_files(checkpoint.files),
    )


def count_files(files: Listing) -> dict[str, int]:
    """Returns the number of files with each masked name."""
    return dict(collections.Counter(map(mask_numbers, files)))


def record_restored_step(checkpoint: LocalCheckpoint | None, is_first_disk: bool) -> None:
    """The archive does not tell which disk writes a file, so the first one expects all of them."""
    previous = read_baseline()
    baseline = _create_restored_baseline(checkpoint, is_first_disk) if checkpoint else None
    if baseline and previous:
        baseline.late_names, baseline.optional_names = previous.late_names, previous.optional_names
        names = {*baseline.required_names} & {*previous.required_names} | {*previous.late_names}
        baseline.required_names = sorted(names & baseline.contents.files.keys() - {*previous.optional_names})
    write_baseline(baseline)


def record_step(
    path: Path,
    intent: SaveIntent,
    contents: Contents,
    own_files: Listing,
    late_names: Collection[str] = (),
) -> None:
    previous = read_baseline()
    write_record(_EXPORTS_RECORD, {})
    if (
        previous
        and previous.is_of_this_launch()
        and _is_periodic(Path(previous.path))
        and not _is_periodic(path)
    ):
        if not contents.find_missing_keys(previous.contents) and intent.is_weights_only is None:
            return  # A best model may hold more than the steps need, such as its loss.
    series = [format_series(previous.path), *previous.earlier_series] if previous else []
    names = set(map(mask_numbers, own_files))
    all_late_names = {*map(mask_numbers, late_names), *(previous.late_names if previous else ())} & names
    optional_names = previous.optional_names if previous else []
    # A name that only one step has may be random.
    is_continued = previous and previous.own_names and not names.isdisjoint(previous.own_names)
    required_names = (names & {*previous.own_names} if previous and is_continued else names) | all_late_names
    baseline = Baseline(
        str(path),
        contents,
        get_settings().run_id,
        max((version.modification_time_ns for version in own_files.values()), default=0),
        intent.optimizer_step_count,
        bool(intent.has_trained_parameters),
        sorted(names),
        sorted(required_names - {*optional_names}),
        sorted(all_late_names),
        optional_names,
        list(dict.fromkeys(series))[:_MAXIMUM_SERIES_COUNT],
        count_files(own_files),
    )
    write_baseline(baseline)


def format_series(path: Path | str) -> str:
    """Returns one text for paths that differ only in numbers, or by a temporary name."""
    return re.sub(r"(?<=/)\.?te?mp[-_.](?=[^/]*$)|[-_.]te?mp$", "", mask_numbers(str(path)))


def record_export(path: Path, intent: SaveIntent) -> None:
    exports = read_record(_EXPORTS_RECORD) or {}
    series = format_series(path)
    write_record(_EXPORTS_RECORD, exports | {series: [get_settings().run_id, intent.optimizer_step_count]})


def _repeats_export(path: Path, intent: SaveIntent) -> bool:
    """Whether the job has trained on since its last export to such a path, without saving a step."""
    run_id, step_count = (read_record(_EXPORTS_RECORD) or {}).get(format_series(path), ("", 0))
    if intent.optimizer_step_count == 0:  # The job may train without torch.optim.
        return bool(run_id == get_settings().run_id)
    return step_count > 0 and (run_id, step_count) != (get_settings().run_id, intent.optimizer_step_count)


def _split_words(text: str) -> set[str]:
    return set(re.findall("[a-z]+", text.lower()))


def _has_export_name(path: Path) -> bool:
    parent_words = _split_words(path.parent.name) - {"model", "models"}
    is_export_parent = bool(parent_words) and parent_words <= _EXPORT_WORDS and path.parent != Path.cwd()
    return is_export_parent or not _EXPORT_WORDS.isdisjoint(_split_words(path.name))


def _is_periodic(path: Path) -> bool:
    """Whether the name is that of a regular checkpoint."""
    is_regular = parse_step_number(path.name) is not None or _RESUME_NAME_PATTERN.search(path.name)
    return bool(is_regular) and not _has_export_name(path)


def _is_same_series(path: Path, baseline: Baseline) -> bool:
    """A restored step may be in another directory."""
    if baseline.is_of_this_launch():
        return format_series(path) == format_series(baseline.path)
    return Path(format_series(path)).name == Path(format_series(baseline.path)).name


def can_be_completed(path: Path, intent: SaveIntent, contents: Contents, baseline: Baseline | None) -> bool:
    """Whether a save would be like the baseline, if the job added the files that it lacks."""
    return (
        baseline is not None
        and intent.is_weights_only is None
        and _is_same_series(path, baseline)
        and any(keys and name in contents.files for name, keys in baseline.contents.files.items())
        and not contents.find_missing_keys(baseline.contents)
        and not _find_copy_reason(path, intent, contents, baseline)
    )


def find_export_reason(
    path: Path, intent: SaveIntent, contents: Contents, baseline: Baseline | None
) -> str | None:
    """Returns why the job may be unable to resume from a save, or None if the save is a step."""
    if intent.is_weights_only is not None:
        return "it has only weights" if intent.is_weights_only else None
    has_keys, has_optimizer = bool(contents.list_keys()), contents.has_optimizer_state()
    if has_keys and _precedes_training(path, intent, baseline) and not _repeats_export(path, intent):
        return "this launch has not trained yet"
    if has_optimizer and intent.is_framework_state:
        return None
    if not has_optimizer and baseline and baseline.contents.has_optimizer_state():
        if has_keys or contents.files.keys() < baseline.contents.files.keys():
            return f"it lacks the optimizer's state, which {baseline.path} has"
    if has_keys and not has_optimizer and _has_export_name(path):
        return "it has no optimizer state, and its path names an export"
    if baseline is None:
        return None
    if has_keys and not has_optimizer and not baseline.contents.list_keys():
        is_other_series = _is_periodic(Path(baseline.path)) and not _is_same_series(path, baseline)
        if is_other_series and _is_smaller(contents, baseline.contents):
            return f"it has no optimizer state, and is smaller than {baseline.path}"
    return _find_copy_reason(path, intent, contents, baseline) or _find_omission(
        path, intent, contents, baseline
    )


def _is_smaller(contents: Contents, other: Contents) -> bool:
    return contents.size_bytes < _MINIMUM_SIZE_RATIO * other.size_bytes - _SIZE_TOLERANCE_BYTES


def _precedes_training(path: Path, intent: SaveIntent, baseline: Baseline | None) -> bool:
    """A job without torch.optim has no optimizer steps, so only its names show that it has trained."""
    if intent.optimizer_step_count > 0 or intent.has_compiled_step or intent.is_in_signal_handler:
        return False
    if baseline and baseline.is_of_this_launch() and _is_same_series(path, baseline):
        return False
    if not intent.job_step and not _RESUME_NAME_PATTERN.search(path.name):
        return True
    is_other_series = baseline and not baseline.is_of_this_launch() and not _is_same_series(path, baseline)
    return bool(is_other_series) and not intent.is_framework_state


def _find_copy_reason(path: Path, intent: SaveIntent, contents: Contents, baseline: Baseline) -> str | None:
    """A save with the baseline's keys may still be of another model, such as an average of the weights."""
    if not baseline.is_of_this_launch() or str(path) == baseline.path:
        return None
    has_optimizer = contents.has_optimizer_state()
    if has_optimizer and not baseline.contents.has_optimizer_state():
        return None
    if intent.has_trained_parameters and not baseline.has_trained_parameters:
        return None
    is_same_step = intent.optimizer_step_count == baseline.optimizer_step_count
    if path.name == Path(baseline.path).name and parse_step_number(path.name) is not None:
        if not _is_same_series(path, baseline) or (is_same_step and intent.optimizer_step_count > 0):
            return f"{baseline.path} is the checkpoint of that step"
    # A best model may be an earlier state that the job has kept in memory.
    is_named_export = _has_export_name(path) and not _has_export_name(Path(baseline.path))
    if baseline.has_trained_parameters and intent.has_trained_parameters is False:
        if not _is_same_series(path, baseline) and (is_same_step or is_named_export or not has_optimizer):
            return f"it lacks the parameters that the job trains, which {baseline.path} has"
    if is_named_export and has_optimizer and not intent.has_trained_parameters:
        if is_same_step and intent.optimizer_step_count > 0:
            return f"{baseline.path} is the checkpoint of that step"
    return None


def _find_omission(path: Path, intent: SaveIntent, contents: Contents, baseline: Baseline) -> str | None:
    is_same_series, has_optimizer = _is_same_series(path, baseline), contents.has_optimizer_state()
    if not contents.list_keys() and not baseline.contents.has_optimizer_state():
        if baseline.contents.list_keys() and _is_periodic(path) and _is_smaller(baseline.contents, contents):
            return None  # A checkpoint of an unknown format, after an export that has counted as a step.
    omissions = contents.find_missing_keys(baseline.contents)
    # Another format has other file names, so its keys decide.
    if not contents.list_keys() or not contents.files.keys().isdisjoint(baseline.contents.files):
        omissions |= {*baseline.required_names} - contents.files.keys() - {"."}
    if not is_same_series and not contents.list_keys() and _is_smaller(contents, baseline.contents):
        omissions.add(f"{baseline.contents.size_bytes - contents.size_bytes} bytes")
    if not omissions:
        return None
    # The job may also have changed what it saves.
    weight_names = baseline.contents.list_weight_names()
    has_weights = not weight_names or not weight_names.isdisjoint(contents.list_weight_names())
    is_known_series = is_same_series or format_series(path) in baseline.earlier_series
    if has_optimizer and has_weights and (is_known_series or not baseline.contents.has_optimizer_state()):
        return None
    if has_optimizer and has_weights and not _is_periodic(Path(baseline.path)):
        # A restored baseline has no earlier_series, and may be a best model with additional keys.
        may_follow_best = _has_export_name(Path(baseline.path)) or (
            not baseline.is_of_this_launch() and _repeats_export(path, intent)
        )
        if _is_periodic(path) or (may_follow_best and not _has_export_name(path)):
            return None
    if _repeats_export(path, intent) and has_weights:
        has_additions = baseline.contents.find_missing_keys(contents) or not contents.list_keys()
        is_new_layout = has_additions or (has_optimizer and not baseline.is_of_this_launch())
        is_new_layout = is_new_layout or not _is_periodic(Path(baseline.path))
        if is_known_series or (is_new_layout and _is_periodic(path)):
            return None
    return f"it lacks {', '.join(sorted(omissions)[:3])}, which {baseline.path} has"
