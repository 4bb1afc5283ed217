"""Synchronizes the ranks that take part in a save."""

import contextlib
import os
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar

from .client import ObtError

Value = TypeVar("Value")

_GLOO_TIMEOUT_S = 5


def get_distributed() -> Any:
    """Returns torch.distributed if the job has initialized it, and otherwise None."""
    module: Any = sys.modules.get("torch.distributed")
    return module if module and module.is_available() and module.is_initialized() else None


def get_global_rank() -> int:
    distributed = get_distributed()
    return int(distributed.get_rank() if distributed else os.environ.get("RANK") or 0)


def get_world_size() -> int:
    distributed = get_distributed()
    return int(distributed.get_world_size() if distributed else os.environ.get("WORLD_SIZE") or 1)


def _is_gloo_thread_runnable() -> bool:
    for thread_id in os.listdir("/proc/self/task"):
        with contextlib.suppress(OSError):  # The thread has exited.
            if b"(pt_gloo_runloop) R" in Path("/proc/self/task", thread_id, "stat").read_bytes():
                return True
    return False


def wait_for_gloo_threads() -> None:
    """A gloo thread takes the GIL to release a finished collective's tensors.

    If Python is finalizing by then, the process aborts. A job's last collective is often a hook's.
    """
    end_time = time.monotonic() + _GLOO_TIMEOUT_S
    while _is_gloo_thread_runnable() and time.monotonic() < end_time:
        time.sleep(0.01)


class Ranks:
    """The processes of `group`, by default all. With is_distributed=False, this process alone."""

    def __init__(self, is_distributed: bool, group: object = None) -> None:
        self._distributed = get_distributed() if is_distributed else None
        self._group = group

    def get_count(self) -> int:
        return int(self._distributed.get_world_size(self._group)) if self._distributed else 1

    def gather_values(self, value: Value) -> list[Value]:
        """Returns each rank's value, so it is also a barrier.

        An asynchronous DCP save calls this beside the training loop. barrier() could select the loop's NCCL
        backend there, while an object collective selects the CPU backend, as DCP's own collectives do.
        """
        if self._distributed is None:
            return [value]
        values = [value] * self.get_count()
        self._distributed.all_gather_object(values, value, group=self._group)
        return values

    def run_step(self, step: Callable[[], Value]) -> list[Value]:
        """Returns each rank's result of `step`. If it fails on any rank, every rank raises ObtError."""
        result: Any
        try:
            result = step()
        except (ObtError, OSError) as error:
            result = ObtError(str(error))
        results = self.gather_values(result)
        for result in results:
            if isinstance(result, ObtError):
                raise result
        return results
