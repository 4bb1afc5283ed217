"""Synchronizes the ranks that take part in a save."""

import contextlib
import os
import pickle
import sys
import threading
import time
import uuid
from collections.abc import Callable
from concurrent import futures
from pathlib import Path
from typing import Any, TypeVar

from .client import ObtError

Value = TypeVar("Value")

_GLOO_TIMEOUT_S = 5
_SAVED_ATTRIBUTE = "_obt_precedes_save"
_MAXIMUM_POLL_INTERVAL_S = 0.05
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
    """Whether an uncaught exception has ended the main thread, and no save has followed that exception."""
    error = getattr(sys, "last_value", None)
    return (
        error is not None and not hasattr(error, _SAVED_ATTRIBUTE) and not threading.main_thread().is_alive()
    )


def mark_handled_exception() -> None:
    """A save in an `except` or `finally` block is not interrupted by the exception that the block handles."""
    if error := sys.exception():
        vars(error)[_SAVED_ATTRIBUTE] = True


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
            result = ObtError(str(error))
        results = self.gather_values(result)
        for result in results:
            if isinstance(result, ObtError):
                raise result
        return results

    def close(self) -> None:
        """Every rank calls this after its last step."""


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


class StoreRanks(Ranks):
    """All ranks, through the key-value store of torch.distributed.

    Except for broadcast_value(), it works beside the job's collectives, and after destroy_process_group().
    """

    @staticmethod
    def create(ranks: Ranks) -> Ranks:
        """Runs one collective on `ranks`, which must be all ranks of the job or only this process."""
        if ranks.get_count() == 1:
            return Ranks(is_distributed=False)
        return StoreRanks(f"obt/{ranks.gather_values(uuid.uuid4().hex)[0]}")

    def __init__(self, prefix: str) -> None:
        super().__init__(is_distributed=True)
        self._store = get_distributed().distributed_c10d._get_default_store()
        self._prefix = prefix
        self._timeout_s = self._store.timeout.total_seconds()
        self._rank, self._count = get_global_rank(), get_world_size()
        self._round_count = 0
        self._has_failed = False

    def get_count(self) -> int:
        return self._count

    def gather_values(self, value: Value) -> list[Value]:
        self._round_count += 1
        key = f"{self._prefix}/{self._round_count}"
        self._has_failed = True
        self._store.set(f"{key}/{self._rank}", pickle.dumps(value))
        self._store.add(key, 1)
        self._wait_for_all_ranks(key)
        values = self._store.multi_get([f"{key}/{rank}" for rank in range(self._count)])
        self._has_failed = False
        return list(map(pickle.loads, values))

    def close(self) -> None:
        """The store may end with rank 0, so that rank leaves last."""
        if self._has_failed:
            return
        self._store.add(self._prefix, 1)
        if self._rank != 0:
            return
        self._wait_for_all_ranks(self._prefix)
        for index in range(1, self._round_count + 1):
            for suffix in "", *(f"/{rank}" for rank in range(self._count)):
                self._store.delete_key(f"{self._prefix}/{index}{suffix}")
        self._store.delete_key(self._prefix)

    def _wait_for_all_ranks(self, counter_key: str) -> None:
        """It polls, because a blocking call would hold the connection that the job's own calls need."""
        start_time = time.monotonic()
        while (count := self._store.add(counter_key, 0)) < self._count:
            elapsed_s = time.monotonic() - start_time
            if elapsed_s > self._timeout_s or has_job_crashed():
                raise ObtError(f"{self._count - count} of the job's {self._count} ranks have not finished it")
            time.sleep(min(0.001 + elapsed_s / 4, _MAXIMUM_POLL_INTERVAL_S))
