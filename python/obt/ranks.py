"""Synchronizes the ranks that take part in a save."""

import contextlib
import functools
import importlib
import os
import sys
import threading
import time
import uuid
from collections.abc import Callable, Iterator
from concurrent import futures
from pathlib import Path
from typing import Any, TypeVar

from .client import ObtError

Value = TypeVar("Value")

_GLOO_TIMEOUT_S = 5
_STORE_POLL_INTERVAL_S = 0.05
_STEP_POLL_INTERVAL_S = 0.5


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


def has_job_crashed() -> bool:
    """For an exit handler: whether an uncaught exception has ended the job."""
    return hasattr(sys, "last_value")


def can_create_process_group() -> bool:
    """Whether the environment describes a job on several hosts, which has yet to create its process group."""
    return (
        get_distributed() is None
        and {"RANK", "MASTER_ADDR", "MASTER_PORT"} <= os.environ.keys()
        and get_world_size() > int(os.environ.get("LOCAL_WORLD_SIZE") or 1)
    )


@contextlib.contextmanager
def join_temporary_process_group() -> Iterator[None]:
    distributed: Any = importlib.import_module("torch.distributed")
    store, rank, rank_count = _connect_to_store()
    store = distributed.PrefixStore(_agree_on_prefix(store, rank, rank_count), store)
    distributed.init_process_group("gloo", store=store, rank=rank, world_size=rank_count)
    try:
        yield
        distributed.barrier()
    finally:
        distributed.destroy_process_group()


@functools.cache
def _connect_to_store() -> Any:
    """The cache keeps rank 0's server running, and the job's init_process_group() shares it."""
    return next(sys.modules["torch.distributed"].rendezvous("env://"))


def _agree_on_prefix(store: Any, rank: int, rank_count: int) -> str:
    """torchrun may keep its store across restarts, so rank 0 answers each rank under a key that is new."""
    prefix = f"obt/{uuid.uuid4().hex}"
    if rank != 0:
        store.set(f"obt/reply_key/{rank}", prefix)
        prefix = store.get(prefix).decode()
        store.add(f"{prefix}/count", 1)
        return prefix
    end_time = time.monotonic() + store.timeout.total_seconds()
    while (count := store.add(f"{prefix}/count", 0) + 1) < rank_count:
        if time.monotonic() > end_time:
            raise ObtError(f"only {count} of the job's {rank_count} ranks have called obt.restore()")
        for reply_key in store.multi_get([f"obt/reply_key/{other}" for other in range(1, rank_count)]):
            store.set(reply_key.decode(), prefix)
        time.sleep(_STORE_POLL_INTERVAL_S)
    return prefix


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

        barrier() could select NCCL, while an object collective prefers the CPU backend, as DCP's own do.
        """
        if self._distributed is None:
            return [value]
        values = [value] * self.get_count()
        self._distributed.all_gather_object(values, value, group=self._group)
        return values

    def broadcast_value(self, value: Value, source_rank: int) -> Value:
        values = [value]
        if self._distributed:
            self._distributed.broadcast_object_list(values, src=source_rank, group=self._group)
        return values[0]

    def run_step(self, step: Callable[[], Value]) -> list[Value]:
        """Returns each rank's result of `step`. If it fails on any rank, every rank raises ObtError."""
        result: Any
        try:
            result = step()
        except (ObtError, OSError) as error:
            if self._distributed is None and isinstance(error, ObtError):
                raise
            result = ObtError(str(error))
        results = self.gather_values(result)
        for result in results:
            if isinstance(result, ObtError):
                raise result
        return results


class PollingRanks(Ranks):
    """Repeats a collective while a step runs, so a step may exceed its timeout, and a dead rank fails it."""

    def run_step(self, step: Callable[[], Value]) -> list[Value]:
        outcome: futures.Future[Value] = futures.Future()

        def store_outcome() -> None:
            try:
                outcome.set_result(step())
            except BaseException as error:
                outcome.set_exception(error)

        threading.Thread(target=store_outcome, name="obt-step", daemon=True).start()
        while not all(self.gather_values(bool(futures.wait([outcome], _STEP_POLL_INTERVAL_S).done))):
            pass
        return super().run_step(outcome.result)
