"""Divides a job's ranks by their outboxes. The ranks that share an outbox are taken to share a disk."""

import contextlib
import os
import uuid
from collections.abc import Mapping, Sequence
from typing import NamedTuple

from .client import ObtError
from .files import Listing
from .history import StepLabel, has_history, read_last_label
from .ranks import get_global_rank
from .settings import get_settings


class RankState(NamedTuple):
    """What each rank tells the others before a save or a restore."""

    rank: int
    outbox_id: str
    is_draining: bool
    run_id: str
    last_label: StepLabel | None
    has_history: bool  # Also if a power loss has truncated the label.


# The ranks of one disk. The first is its leader, which commits and restores for all of them.
Disk = list[RankState]


def read_rank_state() -> RankState:
    settings = get_settings()
    id_path = settings.get_state_path("id")
    with contextlib.suppress(FileExistsError):
        os.symlink(uuid.uuid4().hex, id_path)  # It appears with its content.
    is_draining = settings.drainer_process_id is not None
    return RankState(
        get_global_rank(),
        os.readlink(id_path),
        is_draining,
        settings.run_id,
        read_last_label(),
        has_history(),
    )


def split_by_disk(states: Sequence[RankState]) -> list[Disk]:
    """Returns the disks in the order of their lowest ranks."""
    disks: dict[str, Disk] = {}
    for state in sorted(states, key=lambda state: state.rank):
        disks.setdefault(state.outbox_id, []).append(state)
    return [sorted(disk, key=lambda state: not state.is_draining) for disk in disks.values()]


def select_members(disks: Sequence[Disk], written_files: Mapping[int, Listing]) -> list[int]:
    """Returns the leaders that commit: those that see a written file which no earlier one sees."""
    leader_ranks = []
    covered_files: set[object] = set()
    for leader, *other_ranks in disks:
        files = written_files[leader.rank]
        for state in other_ranks:
            if missing_names := sorted(written_files[state.rank].keys() - files.keys()):
                raise ObtError(
                    f"rank {state.rank} has written {', '.join(missing_names)} to a disk or path that rank "
                    f"{leader.rank} does not share; ranks with one --outbox must save to one directory"
                )
            own_files = written_files[state.rank]
            if any(version.inode != files[name].inode for name, version in own_files.items()):
                raise ObtError(
                    f"ranks {leader.rank} and {state.rank} have saved to different paths on one disk; pass "
                    "one directory that has every rank's files to `with obt.checkpoint(path):`"
                )
        if covered_files.issuperset(files.items()):
            continue
        if not leader.is_draining:
            raise ObtError(f"no rank drains the outbox of rank {leader.rank}: start it with LOCAL_RANK=0")
        leader_ranks.append(leader.rank)
        covered_files.update(files.items())
    return leader_ranks
