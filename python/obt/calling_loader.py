"""Finds the framework that is calling a data set.

Accelerate divides a data set among the ranks, and Lightning reads one batch ahead, but neither tells the data
set. A wrapper may lie between them, so only the call stack shows it. A forked worker has its parent's stack.
"""

import enum
import sys
import threading
import traceback
from types import FrameType
from typing import Any

_LIGHTNING_PACKAGES = ("lightning.pytorch", "pytorch_lightning")


class Division(enum.Enum):
    """Who divides the samples among the ranks."""

    DATA_SET = enum.auto()
    RANK_0 = enum.auto()  # It reads all samples, and sends the others their batches.
    EACH_RANK = enum.auto()  # Each reads all samples, and discards those of the others.


def _list_callers(*module_names: str, first_frame: FrameType | None = None) -> list[tuple[Any, str]]:
    """Returns `self` and the function's name for each frame of those modules, the innermost first."""
    return [
        (frame.f_locals.get("self"), frame.f_code.co_name)
        for frame, _ in traceback.walk_stack(first_frame or sys._getframe())
        if frame.f_globals.get("__name__") in module_names
    ]


def _list_lightning_callers(module_name: str) -> list[tuple[Any, str]]:
    return _list_callers(*(f"{package}.{module_name}" for package in _LIGHTNING_PACKAGES))


def find_division() -> Division:
    callers = _list_callers("accelerate.data_loader")
    # A wrapper may read ahead in a thread. The loader then waits for the first sample in the main thread.
    main_frame = sys._current_frames().get(threading.main_thread().ident or 0)
    callers += _list_callers("accelerate.data_loader", first_frame=main_frame)
    class_names = {base.__name__ for caller, _ in callers for base in type(caller).__mro__}
    if "DataLoaderDispatcher" in class_names:
        return Division.RANK_0
    return (
        Division.EACH_RANK if class_names & {"DataLoaderShard", "IterableDatasetShard"} else Division.DATA_SET
    )


def find_prefetching_fetcher() -> Any:
    """Lightning's, or None. `fetched` counts its batches, and the loop has not received its `batches`."""
    fetchers = _list_lightning_callers("loops.fetchers")
    return next((fetcher for fetcher, _ in fetchers if hasattr(fetcher, "prefetch_batches")), None)


def is_saved_for_all_ranks() -> bool:
    """Whether Lightning is collecting a state on every rank, of which it stores only that of rank 0."""
    callers = _list_lightning_callers("utilities.combined_loader") + _list_lightning_callers("trainer.call")
    return any(name in ("_state_dicts", "_call_lightning_datamodule_hook") for _, name in callers) and any(
        name == "dump_checkpoint"
        for _, name in _list_lightning_callers("trainer.connectors.checkpoint_connector")
    )


def find_fit_loop() -> Any:
    return next((loop for loop, _ in _list_lightning_callers("loops.fit_loop")), None)


def find_unloaded_state(fit_loop: Any, loader: object) -> Any:
    """The state of `loader` in Lightning's checkpoint, which it loads only within an epoch, or None."""
    if fit_loop is None or not fit_loop._combined_loader_states_to_load or fit_loop._combined_loader is None:
        return None
    loaders = [other for other in fit_loop._combined_loader.flattened if hasattr(other, "load_state_dict")]
    states = zip(loaders, fit_loop._combined_loader_states_to_load, strict=False)
    return next((state for other, state in states if other is loader), None)
