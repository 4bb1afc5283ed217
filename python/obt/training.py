"""Observes the job's torch.optim optimizers, and finds which of them a saved state belongs to."""

import contextlib
import inspect
import itertools
import sys
import threading
import weakref
from collections.abc import Callable, Iterator, Mapping
from typing import Any, NamedTuple

from .contents import OPTIMIZER_NAME_PATTERN

_MAXIMUM_DEPTH = 6
_MAXIMUM_CALLER_COUNT = 12

# Called before the next optimizer step, and then removed.
next_step_handler: Callable[[], None] | None = None
_step_count = 0
has_compiled_step = False
# The value of _step_count at each optimizer's first step, which also identifies that optimizer.
_optimizer_ids: "weakref.WeakKeyDictionary[Any, int]" = weakref.WeakKeyDictionary()


class StateSummary(NamedTuple):
    # The optimizers whose parameters or state it has. Empty for copies of their tensors.
    optimizer_ids: frozenset[int]
    has_trained_parameters: bool
    has_optimizer: bool
    has_weights: bool


# By thread id, the summaries of what torch.save() has written during record_saved_states().
_saved_states: dict[int, list[StateSummary]] = {}


def get_step_count() -> int:
    """Returns the number of optimizer steps that this process has begun."""
    return _step_count


def patch_optimizer(module: Any) -> None:
    module.register_optimizer_step_pre_hook(_handle_optimizer_step)


def _handle_optimizer_step(optimizer: Any, *_: object) -> None:
    global _step_count, has_compiled_step, next_step_handler
    # torch.compile() would compile the step again for each value of the counter.
    if sys.modules["torch"].compiler.is_compiling():
        has_compiled_step = True
        return
    if _is_initializing_state():
        return
    handler, next_step_handler = next_step_handler, None
    if handler:
        handler()
    _step_count += 1
    _optimizer_ids.setdefault(optimizer, _step_count)


def _is_initializing_state() -> bool:
    """DCP's get_state_dict() and set_state_dict() call step() with lr=0 to create the optimizer's state."""
    frame = inspect.currentframe()
    for _ in range(_MAXIMUM_CALLER_COUNT):
        frame = frame.f_back if frame else None
        if frame and frame.f_code.co_name == "_init_optim_state":
            return True
    return False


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
    for optimizer, optimizer_id in list(_optimizer_ids.items()) if addresses else ():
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


@contextlib.contextmanager
def record_saved_states() -> Iterator[list[StateSummary]]:
    """Yields a list that receives the summary of each state that this thread passes to torch.save()."""
    thread_id = threading.get_ident()
    outer_states = _saved_states.get(thread_id)
    states = _saved_states[thread_id] = []
    try:
        yield states
    finally:
        del _saved_states[thread_id]
        if outer_states is not None:
            _saved_states[thread_id] = outer_states


def record_saved_state(state: object) -> None:
    states = _saved_states.get(threading.get_ident())
    # DCP calls torch.save() for each of its tensors.
    if states is not None and not isinstance(state, sys.modules["torch"].Tensor):
        with contextlib.suppress(Exception):  # A lazy mapping, such as a configuration, can raise any error.
            states.append(summarize_state(state))


def merge_summaries(states: list[StateSummary]) -> StateSummary:
    return StateSummary(
        frozenset(optimizer_id for state in states for optimizer_id in state.optimizer_ids),
        any(state.has_trained_parameters for state in states),
        any(state.has_optimizer for state in states),
        any(state.has_weights for state in states),
    )
