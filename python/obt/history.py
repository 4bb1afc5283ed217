"""The files from which another process learns what the job has committed."""

import json
import os
from dataclasses import dataclass
from pathlib import Path

from .files import FileVersion, Listing, list_files
from .settings import get_settings


@dataclass(frozen=True)
class NewestCheckpoint:
    """The last checkpoint that the job has committed or restored."""

    path: Path
    files: Listing
    # The satellite whose stream has it.
    node: str
    # None for a restored checkpoint.
    commit_id: str | None

    def is_intact(self) -> bool:
        """Whether the commit has succeeded, and the job has since changed or deleted none of its files."""
        is_committed = self.commit_id is None or read_commit_statuses().get(self.commit_id) == "0"
        return is_committed and self.files.items() <= list_files(self.path).items()


def write_newest_checkpoint(newest: NewestCheckpoint) -> None:
    temporary_path = get_settings().get_state_path(f"newest-{os.getpid()}.tmp")
    temporary_path.write_text(json.dumps([str(newest.path), newest.files, newest.node, newest.commit_id]))
    temporary_path.replace(get_settings().get_state_path("newest.json"))


def delete_newest_checkpoint() -> None:
    get_settings().get_state_path("newest.json").unlink(missing_ok=True)


def read_newest_checkpoint() -> NewestCheckpoint | None:
    try:
        path, files, node, commit_id = json.loads(get_settings().get_state_path("newest.json").read_bytes())
    except FileNotFoundError:
        return None
    except ValueError:
        # A power loss has truncated the record. No commit has this id, so restore() uses the archive.
        return NewestCheckpoint(Path(), {}, get_settings().node, "unknown")
    return NewestCheckpoint(Path(path), {name: FileVersion(*files[name]) for name in files}, node, commit_id)


def get_status_log_path() -> Path:
    """The log has the line "COMMIT_ID EXIT_STATUS" for each commit that has ended."""
    return get_settings().get_state_path("commits.log")


def read_commit_statuses() -> dict[str, str]:
    with get_status_log_path().open("a+", errors="replace") as log:
        log.seek(0)
        return {fields[0]: fields[1] for fields in map(str.split, log) if len(fields) == 2}
