"""Finds a step that the job divides between paths. restore() returns one path, so it must be refused."""

from pathlib import Path
from typing import NamedTuple

from . import training
from .contents import mask_numbers
from .history import parse_step_number
from .training import StateSummary

REMEDY = "write the whole checkpoint below one path, inside `with obt.checkpoint(path):`"


class _EarlierSave(NamedTuple):
    path: Path
    state: StateSummary
    optimizer_step_count: int


# The last save of this process to each path, with its numbers masked.
_earlier_saves: dict[str, _EarlierSave] = {}


def find_other_part(path: Path, state: StateSummary) -> Path | None:
    """Records a save, and returns the path of an earlier one without which it cannot resume the job."""
    save = _EarlierSave(path, state, training.get_step_count())
    others = [other for other in _earlier_saves.values() if other.path != path]
    _earlier_saves[mask_numbers(str(path))] = save
    if any(_contains_state(other.state, state) for other in others):
        return None
    return next((other.path for other in others if _are_parts(other, save)), None)


def forget_saves() -> None:
    _earlier_saves.clear()


def _contains_state(whole: StateSummary, part: StateSummary) -> bool:
    is_larger = whole.optimizer_ids > part.optimizer_ids or not (part.has_optimizer and part.has_weights)
    return whole.has_optimizer and whole.has_weights and is_larger


def _are_parts(earlier: _EarlierSave, later: _EarlierSave) -> bool:
    first, second = earlier.state, later.state
    if first.has_optimizer and second.has_optimizer:
        # Two models that are trained at the same time, unlike two stages or folds.
        new_ids = second.optimizer_ids - first.optimizer_ids
        is_concurrent = any(optimizer_id <= earlier.optimizer_step_count for optimizer_id in new_ids)
        return is_concurrent and not first.optimizer_ids <= second.optimizer_ids
    return (
        earlier.optimizer_step_count == later.optimizer_step_count
        and parse_step_number(earlier.path.name) == parse_step_number(later.path.name)
        and any(state.has_optimizer and not state.has_weights for state in (first, second))
    )
