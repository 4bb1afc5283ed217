"""The files from which another process learns what the job has committed."""

import contextlib
import dataclasses
import fcntl
import itertools
import json
import os
import re
import uuid
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple

from .files import FileVersion, Listing, list_files
from .settings import get_settings

_STEP_PATTERNS = (
    r"(?:step|iter|iteration)[-_=.]?(\d+)",
    r"(?:epoch|checkpoint|ckpt)[-_=.]?(\d+)",
    r"^(\d+)\b",
)
_MAXIMUM_STEP_DIGITS = 15
_MAXIMUM_LINEAGE_BYTES = 128
# The archive's newest complete step can be several behind this disk's.
_RECORDED_CHECKPOINT_COUNT = 16


class StepLabel(NamedTuple):
    """Identifies a step of the job's group. Labels of one history compare like their steps."""

    attempt: int
    step: int
    run_id: str
    history_id: str
    # The ids of this run and of the runs that it continues, with commas. Retention keeps other runs' steps.
    lineage: str = ""

    def extend_lineage(self, *labels: "StepLabel") -> "StepLabel":
        """Returns this label for a run that continues the runs of `labels` too. It omits the oldest ids."""
        lineages = [[label.run_id, *filter(None, label.lineage.split(","))] for label in (self, *labels)]
        run_ids = [
            run_id for depth in itertools.zip_longest(*lineages) for run_id in depth if run_id is not None
        ]
        prefixes = itertools.accumulate(dict.fromkeys(run_ids), "{},{}".format)
        *_, lineage = (prefix for prefix in prefixes if len(prefix.encode()) <= _MAXIMUM_LINEAGE_BYTES)
        return self._replace(lineage=lineage)

    def is_continuation_of(self, other: "StepLabel") -> bool:
        is_descendant = self.history_id == other.history_id and other.run_id in self.lineage.split(",")
        return is_descendant and self[:2] > other[:2]

    def format_path(self, group: str) -> str:
        return f"groups/{group}/{self.step}@{self.run_id}"


@dataclasses.dataclass(frozen=True)
class LocalCheckpoint:
    """This disk's files of a checkpoint that the job has committed or restored."""

    label: StepLabel
    path: Path
    files: Listing
    # The rank of the group that has these files, or None if they are the whole checkpoint.
    rank: int | None = None
    # None unless this disk has committed them.
    commit_id: str | None = None
    # Whether `path` also has files that are not part of the checkpoint.
    has_other_files: bool = False
    # Of joined ranks: "INDEX/COUNT" of this disk, which decides between ranks' files with one name.
    disk_position: str | None = None

    def is_intact(self) -> bool:
        """Whether the commit has succeeded, and the job has since changed or deleted none of its files."""
        is_committed = self.commit_id is None or read_commit_statuses().get(self.commit_id) == "0"
        return is_committed and self.files.items() <= list_files(self.path).items()


def parse_step_number(name: str) -> int | None:
    for pattern in _STEP_PATTERNS:
        if numbers := re.findall(pattern, name, re.IGNORECASE):
            return int(numbers[-1]) if len(numbers[-1]) <= _MAXIMUM_STEP_DIGITS else None
    return None


def create_next_label(last_label: StepLabel | None, run_id: str, job_step: int | None) -> StepLabel:
    """The step's number is `job_step`, unless that is unknown or would not follow the run's last."""
    if last_label is None:
        # The archive may have any attempt of this group, so none of them must count as newer.
        return StepLabel(
            0, 1 if job_step is None else job_step, run_id, uuid.uuid4().hex[:12], lineage=run_id
        )
    is_same_run = last_label.run_id == run_id
    if job_step is None or (is_same_run and job_step <= last_label.step):
        job_step = last_label.step + 1
    if is_same_run:
        return last_label._replace(step=job_step)
    return StepLabel(last_label.attempt + 1, job_step, run_id, last_label.history_id).extend_lineage(
        last_label
    )


def write_record(name: str, value: object) -> None:
    temporary_path = get_settings().get_state_path(f"{uuid.uuid4().hex}.tmp")
    temporary_path.write_text(json.dumps(value, default=os.fspath))
    temporary_path.replace(get_settings().get_state_path(name))


def read_record(name: str) -> Any:
    try:
        return json.loads(get_settings().get_state_path(name).read_bytes())
    except (FileNotFoundError, ValueError):  # A power loss can truncate it.
        return None


def write_last_label(label: StepLabel) -> None:
    """Records the step that the job has last restored, or has begun to commit."""
    write_record("label.json", label)


def has_history() -> bool:
    return get_settings().get_state_path("label.json").exists()


def read_last_label() -> StepLabel | None:
    fields = read_record("label.json")
    return StepLabel(*fields) if fields else None


def write_export_label(label: StepLabel) -> None:
    """Records the last step of the group STREAM-weights-only, which has the exports of several disks."""
    write_record("export_label.json", label)


def read_export_label() -> StepLabel | None:
    fields = read_record("export_label.json")
    return StepLabel(*fields) if fields else None


@contextlib.contextmanager
def lock_records() -> Iterator[None]:
    """Excludes other processes, such as an evaluation that restores beside the job."""
    with get_settings().get_state_path("records.lock").open("w") as lock:
        fcntl.lockf(lock, fcntl.LOCK_EX)
        yield


def write_newest_checkpoint(newest: LocalCheckpoint | None) -> None:
    """None records that this disk has no file of the newest checkpoint."""
    with lock_records():
        records = [*(read_record("checkpoints.json") or []), newest and vars(newest)]
        write_record("checkpoints.json", records[-_RECORDED_CHECKPOINT_COUNT:])


def read_newest_checkpoint() -> LocalCheckpoint | None:
    fields = (read_record("checkpoints.json") or [None])[-1]
    return _parse_checkpoint(fields) if fields else None


def find_intact_checkpoints(label: StepLabel) -> list[LocalCheckpoint]:
    checkpoints = map(_parse_checkpoint, filter(None, read_record("checkpoints.json") or []))
    return [checkpoint for checkpoint in checkpoints if checkpoint.label == label and checkpoint.is_intact()]


def _parse_checkpoint(fields: Any) -> LocalCheckpoint:
    files = {name: FileVersion(*version) for name, version in fields["files"].items()}
    fields.update(label=StepLabel(*fields["label"]), path=Path(fields["path"]), files=files)
    return LocalCheckpoint(**fields)


def get_status_log_path() -> Path:
    """The log has the line "COMMIT_ID EXIT_STATUS" for each commit that has ended, after its line
    "COMMIT_ID started PROCESS_ID".
    """
    return get_settings().get_state_path("commits.log")


def read_commit_statuses() -> dict[str, str]:
    """The status of a commit that has not ended, or was killed, is "started PROCESS_ID"."""
    with get_status_log_path().open("a+", errors="replace") as log:
        log.seek(0)
        return {fields[0]: " ".join(fields[1:]) for fields in map(str.split, log) if len(fields) >= 2}
