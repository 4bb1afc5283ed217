"""Observes the job's torch.optim optimizers, and finds which of them a saved state belongs to."""

import itertools
import sys
import weakref
from collections.abc import Callable, Iterator, Mapping
from typing import Any, NamedTuple

from .contents import OPTIMIZER_NAME_PATTERN

_MAXIMUM_DEPTH = 6

# Called before the next optimizer step, and then removed.
next_step_handler: Callable[[], None] | None = None
_step_count = 0
# The value of _step_count at each optimizer's first step, which also identifies that optimizer.
_optimizer_ids: "weakref.WeakKeyDictionary[Any, int]" = weakref.WeakKeyDictionary()


class StateSummary(NamedTuple):
    # The optimizers whose parameters or state it has. Empty for copies of their tensors.
    optimizer_ids: frozenset[int]
    has_trained_parameters: bool
    has_optimizer: bool
    has_weights: bool


def get_step_count() -> int:
    """Returns the number of optimizer steps that this process has begun."""
    return _step_count


def patch_optimizer(module: Any) -> None:
    module.register_optimizer_step_pre_hook(_handle_optimizer_step)


def _handle_optimizer_step(optimizer: Any, *_: object) -> None:
    global _step_count, next_step_handler
    # torch.compile() would compile the step again for each value of the counter.
    if sys.modules["torch"].compiler.is_compiling():
        return
    handler, next_step_handler = next_step_handler, None
    if handler:
        handler()
    _step_count += 1
    _optimizer_ids.setdefault(optimizer, _step_count)


def _get_address(tensor: Any) -> int:
    try:
        return int(getattr(tensor, "_local_tensor", tensor).untyped_storage().data_ptr())
    except (AttributeError, RuntimeError):  # A tensor subclass may have no storage.
        return 0


def _walk_state(value: Any, is_optimizer: bool, depth: int = 0) -> Iterator[tuple[Any, bool]]:
    """Yields each tensor and whether it is below an optimizer, and (None, True) for each optimizer."""
    torch: Any = sys.modules["torch"]
    children: Any = ()
    if isinstance(value, torch.Tensor):
        yield value, is_optimizer
    elif isinstance(value, torch.nn.Module):
        yield from zip(value.parameters(), itertools.repeat(is_optimizer))
    elif isinstance(value, torch.optim.Optimizer):
        children = [("param_groups", None), ("optimizer", list(getattr(value, "state", {}).values()))]
    elif isinstance(value, Mapping):
        children = value.items()
    elif isinstance(value, list | tuple):
        children = zip(itertools.repeat(""), value[:1024] if depth > 3 else value)
    elif hasattr(type(value), "state_dict") and not isinstance(value, torch.optim.lr_scheduler.LRScheduler):
        # A wrapper, whose state_dict() may run collectives. Its other attributes may be a whole data set.
        children = [
            (name, child)
            for name, child in getattr(value, "__dict__", {}).items()
            for first in [child[0] if isinstance(child, list) and child else child]
            if isinstance(first, torch.nn.Module | torch.optim.Optimizer)
        ]
    for key, child in children if depth < _MAXIMUM_DEPTH else ():
        if key == "param_groups":
            yield None, True
        else:
            is_named = depth == 0 and bool(OPTIMIZER_NAME_PATTERN.search(str(key)))
            is_below = is_optimizer or is_named or (isinstance(value, Mapping) and "param_groups" in value)
            yield from _walk_state(child, is_below or isinstance(value, torch.optim.Optimizer), depth + 1)


def summarize_state(state: object) -> StateSummary:
    entries = list(_walk_state(state, is_optimizer=False))
    addresses = {_get_address(tensor) for tensor, _ in entries} - {0}
    parameter_ids, state_ids = set(), set()
    for optimizer, optimizer_id in list(_optimizer_ids.items()):
        parameters = (parameter for group in optimizer.param_groups for parameter in group["params"])
        if not addresses.isdisjoint(map(_get_address, parameters)):
            parameter_ids.add(optimizer_id)
        tensors = _walk_state(list(getattr(optimizer, "state", {}).values()), is_optimizer=True)
        if not addresses.isdisjoint(_get_address(tensor) for tensor, _ in tensors):
            state_ids.add(optimizer_id)
    return StateSummary(
        frozenset(parameter_ids | state_ids),
        has_trained_parameters=bool(parameter_ids),
        has_optimizer=any(is_optimizer for _, is_optimizer in entries),
        has_weights=any(not is_optimizer and tensor.is_floating_point() for tensor, is_optimizer in entries),
    )
