"""Moves one reader's shards through a stream of the inbox, in the order in which it needs them."""

import collections
import contextlib
import fcntl
import gc
import hashlib
import http
import itertools
import multiprocessing
import os
import tempfile
import time
import uuid
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

from .client import ObtError, Transfer, print_message
from .connection import ApiError, Connection

_POLL_TIMEOUT_S = 2
_NOTICE_DELAY_S = 30
_LOCK_TIMEOUT_S = 15  # The workers of an earlier iteration may still be exiting.
_OPEN_STATES = "queued,active,failed"
_MAXIMUM_REQUESTED_SHARD_COUNT = 1024
_MAXIMUM_LOSS_COUNT = 4
# A pull that ends for one of these reasons can be repeated.
_REPEATABLE_REASON_CODES = ("out_of_order", "lost_with_disk")


class StreamInUseError(ObtError):
    """Another reader has the stream's lock."""


class Shard(NamedTuple):
    name: str
    size_bytes: int
    sha256: str


def list_shards(connection: Connection, prefix: str) -> list[Shard]:
    """Waits for as many contacts as the listing takes. The node answers only at its end."""
    for attempt_index in itertools.count():
        try:
            with contextlib.closing(Connection(connection.endpoint, has_timeout=False)) as listing:
                page = listing.request_json("GET", "/v1/shards", prefix=prefix, wait=_NOTICE_DELAY_S)
            break
        except ApiError as error:
            if error.status != http.HTTPStatus.SERVICE_UNAVAILABLE:
                raise
            if attempt_index == 0:
                print_message(f"{prefix}: {error}")
            time.sleep(0.1)
    return [Shard(shard["object"], shard["size_bytes"], shard["sha256"]) for shard in page["shards"]]


def shuffle_shards(shards: list[Shard], seed: int | None, epoch: int) -> list[Shard]:
    """The order depends on no library's version, so every satellite computes the same one."""
    if seed is None:
        return shards
    return sorted(shards, key=lambda shard: hashlib.sha256(f"{seed}/{epoch}/{shard.name}".encode()).digest())


def select_kept_shards(shards: list[Shard], prefetch_bytes: int, keep_bytes: int | None) -> set[Shard]:
    """Returns those that stay for the next epoch. They are spread evenly, to keep the uplink busy.

    Unless all fit, two of the largest always fit beside them: one that is read, and one that arrives.
    """
    total_bytes = sum(shard.size_bytes for shard in shards)
    if total_bytes <= min(prefetch_bytes, prefetch_bytes if keep_bytes is None else keep_bytes):
        return set(shards)
    limit_bytes = min(
        prefetch_bytes // 2 if keep_bytes is None else keep_bytes,
        prefetch_bytes - 2 * max(shard.size_bytes for shard in shards),
    )
    kept_shards = set()
    visited_bytes = kept_bytes = 0
    for shard in shards:
        visited_bytes += shard.size_bytes
        if (kept_bytes + shard.size_bytes) * total_bytes <= limit_bytes * visited_bytes:
            kept_shards.add(shard)
            kept_bytes += shard.size_bytes
    return kept_shards


@dataclass(frozen=True)
class ReadingPlan:
    shards: list[Shard]
    seed: int | None
    epoch_count: int | None
    prefetch_bytes: int
    keep_bytes: int | None

    def has_epoch(self, epoch: int) -> bool:
        return self.epoch_count is None or epoch < self.epoch_count

    def generate_shards(self, epoch: int, shard_index: int) -> Iterator[Shard]:
        while self.has_epoch(epoch):
            yield from shuffle_shards(self.shards, self.seed, epoch)[shard_index:]
            epoch, shard_index = epoch + 1, 0


class ShardStream:
    """Owns the stream `name` while it is open. The node enforces prefetch_bytes."""

    def __init__(self, connection: Connection, name: str, lock_timeout_s: float = _LOCK_TIMEOUT_S) -> None:
        self._connection = connection
        self._name = name
        self._own_pull_ids: set[str] = set()  # An earlier reader's pull may be of an earlier version.
        self._lock = _lock_stream(connection.endpoint.url, name, lock_timeout_s)

    def close(self) -> None:
        """Leaves the files and the pulls for the next reader."""
        fcntl.flock(self._lock, fcntl.LOCK_UN)  # Forked processes share the descriptor.
        os.close(self._lock)

    def remove_shards(self) -> None:
        self._abandon_pulls(self._list_open_pulls())
        for file in self._list_files():
            self._delete_file(file)

    def begin_reading(self, plan: ReadingPlan, epoch: int, shard_index: int) -> None:
        self._plan = plan
        self._kept_shards = select_kept_shards(plan.shards, plan.prefetch_bytes, plan.keep_bytes)
        self._adopt_stream(epoch, shard_index)

    @contextlib.contextmanager
    def open_shard(self, epoch: int, shard_index: int) -> Iterator[Path]:
        """Waits for the plan's next shard, which has that position. Frees it unless the block raises."""
        pull = self._wait_for_next_shard(epoch, shard_index)
        yield Path(pull["path"])
        shard, _ = self._requests.popleft()
        self._own_pull_ids.discard(pull["id"])
        self._requested_bytes -= shard.size_bytes
        if shard not in self._kept_shards or not self._plan.has_epoch(epoch + 1):
            self._delete_file(pull)

    def _adopt_stream(self, epoch: int, shard_index: int) -> None:
        """Keeps what an earlier reader has left, unless that could keep a missing shard out of the inbox."""
        open_pulls = self._list_open_pulls()
        while True:
            # A pull that has become visible between the two listings is in both.
            files = self._list_files()
            file_ids = {file["id"] for file in files}
            open_pulls = [pull for pull in open_pulls if pull["id"] not in file_ids]
            unused_files = self._assign_files(files, epoch, shard_index)
            if self._assign_open_pulls(open_pulls):
                break
            self._abandon_pulls(open_pulls)
            open_pulls = []
        for file in unused_files:
            self._delete_file(file)

    def _assign_files(self, files: list[Transfer], epoch: int, shard_index: int) -> list[Transfer]:
        """Starts the queue with the shards that fit into prefetch_bytes. Returns the files that it omits."""
        files_by_shard = collections.defaultdict(list)
        for file in files:
            files_by_shard[Shard(file["name"], file["size_bytes"] or 0, file["sha256"] or "")].append(file)
        self._kept_ids: dict[Shard, str | None] = {
            shard: files_by_shard[shard].pop()["id"] for shard in self._kept_shards if files_by_shard[shard]
        }
        self._upcoming_shards = self._plan.generate_shards(epoch, shard_index)
        # With the id of each one's pull. That of a kept shard is in _kept_ids.
        self._requests: collections.deque[tuple[Shard, str | None]] = collections.deque()
        self._requested_bytes = 0
        self._missing_indices: collections.deque[int] = collections.deque()  # In _requests: they need pulls.
        used_bytes = sum(shard.size_bytes for shard in self._kept_ids)
        for shard in itertools.islice(self._upcoming_shards, len(self._plan.shards)):
            used_bytes += 0 if shard in self._kept_ids else shard.size_bytes
            fits = used_bytes <= self._plan.prefetch_bytes
            has_file = fits and shard not in self._kept_shards and files_by_shard[shard]
            self._append_request(shard, files_by_shard[shard].pop()["id"] if has_file else None)
            if not fits or len(self._missing_indices) >= _MAXIMUM_REQUESTED_SHARD_COUNT:
                break
        return [file for shard_files in files_by_shard.values() for file in shard_files]

    def _assign_open_pulls(self, pulls: list[Transfer]) -> bool:
        """Returns whether they are those of the next missing shards."""
        for pull in pulls:
            while not self._missing_indices and len(self._requests) < 2 * len(self._plan.shards):
                if (shard := next(self._upcoming_shards, None)) is None:
                    break
                self._append_request(shard, None)
            if not self._missing_indices:
                return False
            shard, _ = self._requests[self._missing_indices[0]]
            if (pull["name"], pull.get("prefetch_bytes")) != (shard.name, self._plan.prefetch_bytes):
                return False
            self._assign_pull(pull)
        return True

    def _append_request(self, shard: Shard, pull_id: str | None) -> None:
        if pull_id is None and shard not in self._kept_ids:
            self._missing_indices.append(len(self._requests))
        if shard in self._kept_shards:
            self._kept_ids.setdefault(shard, None)
        self._requests.append((shard, pull_id))
        self._requested_bytes += shard.size_bytes

    def _assign_pull(self, pull: Transfer) -> None:
        """Gives it to the first missing shard."""
        index = self._missing_indices.popleft()
        shard, _ = self._requests[index]
        self._requests[index] = (shard, pull["id"])
        if shard in self._kept_shards:
            self._kept_ids[shard] = pull["id"]

    def _request_shards(self) -> None:
        """The pulls beyond prefetch_bytes let a station fetch what the job makes room for before its pass."""
        maximum_count = min(len(self._plan.shards), _MAXIMUM_REQUESTED_SHARD_COUNT)
        while self._requested_bytes < 2 * self._plan.prefetch_bytes and len(self._requests) < maximum_count:
            if (shard := next(self._upcoming_shards, None)) is None:
                break
            self._append_request(shard, None)
        items = [
            {
                "direction": "pull",
                "stream": self._name,
                "name": self._requests[index][0].name,
                "prefetch": str(self._plan.prefetch_bytes),
                "idempotency_key": uuid.uuid4().hex,
            }
            for index in self._missing_indices
        ]
        for pull in self._connection.request_json("POST", "/v1/batches", items)["transfers"] if items else []:
            self._own_pull_ids.add(pull["id"])
            self._assign_pull(pull)
        if self._missing_indices:
            raise ObtError(f"the pull of {pull['name']} is {pull['state']}: {pull['reason']}")

    def _wait_for_next_shard(self, epoch: int, shard_index: int) -> Transfer:
        loss_count = 0
        while loss_count < _MAXIMUM_LOSS_COUNT:
            self._request_shards()
            shard, pull_id = self._requests[0]
            pull = self._wait_for_outcome(pull_id or self._kept_ids[shard])
            if pull and pull["state"] == "visible" and not pull["is_deleted"]:
                if pull["sha256"] != shard.sha256 and pull["id"] not in self._own_pull_ids:
                    self._adopt_stream(epoch, shard_index)  # It deletes that file.
                    continue
                if pull["sha256"] != shard.sha256:
                    raise ObtError(
                        f"shard {shard.name} was replaced during the job: it has sha256={pull['sha256']}, "
                        f"but the data set was listed with {shard.sha256}"
                    )
                if not os.path.exists(pull["path"]):
                    raise ObtError(f"the node has pulled {pull['path']}, which this process cannot access")
                return pull
            if (
                pull
                and pull["state"] in ("refused", "failed")
                and pull["reason_code"] not in _REPEATABLE_REASON_CODES
            ):
                raise ObtError(f"pull {pull['id']} of {shard.name} is {pull['state']}: {pull['reason']}")
            loss_count += not pull or pull["state"] not in ("queued", "active")
            self._adopt_stream(epoch, shard_index)
        raise ObtError(f"{shard.name} was lost from stream {self._name} {_MAXIMUM_LOSS_COUNT} times in a row")

    def _wait_for_outcome(self, pull_id: str | None) -> Transfer | None:
        """Returns None if the node has lost the pull with its disk, and an open pull if it is obstructed."""
        notice_time: float | None = time.monotonic() + _NOTICE_DELAY_S
        while True:
            try:
                pull: Transfer = self._connection.request_json(
                    "GET", f"/v1/transfers/{pull_id}", wait=_POLL_TIMEOUT_S
                )
            except ApiError as error:
                if error.status == http.HTTPStatus.NOT_FOUND:
                    return None
                if error.status != http.HTTPStatus.SERVICE_UNAVAILABLE:
                    raise
                time.sleep(_POLL_TIMEOUT_S)
                continue
            if pull["state"] not in ("queued", "active") or self._is_obstructed(pull):
                return pull
            # The worker of a killed job would otherwise keep the stream's lock.
            if (parent := multiprocessing.parent_process()) and not parent.is_alive():
                raise ObtError("the parent process has exited")
            if notice_time and time.monotonic() > notice_time:
                print_message(f"{pull['name']}: {pull['reason']}; `obt status {pull_id}` shows its progress")
                notice_time = None

    def _is_obstructed(self, pull: Transfer) -> bool:
        """After a disk loss, the archive offers an earlier reader's pulls again, and they go first."""
        if pull["reason_code"] != "waiting_for_node_storage":
            return bool(pull.get("blocked_by"))
        own_ids = {*self._kept_ids.values(), *(pull_id for _, pull_id in self._requests)}
        return bool(pull.get("blocked_by")) or any(file["id"] not in own_ids for file in self._list_files())

    def _list_open_pulls(self) -> list[Transfer]:
        page = self._connection.request_json(
            "GET", "/v1/status", stream=self._name, direction="pull", state=_OPEN_STATES, limit=0
        )
        return sorted(page["transfers"], key=lambda pull: pull["id"])

    def _list_files(self) -> list[Transfer]:
        return list(self._connection.request_json("GET", "/v1/files", stream=self._name, limit=0)["files"])

    def _abandon_pulls(self, pulls: list[Transfer]) -> None:
        while pulls:
            path = f"/v1/transfers/{pulls[-1]['id']}/abandon"
            with contextlib.suppress(ApiError):  # It has become visible, or the next request fails too.
                self._connection.request_json("POST", path, predecessors="true")
            self._connection.request_json("POST", path)
            pulls = self._list_open_pulls()

    def _delete_file(self, file: Transfer) -> None:
        try:
            self._connection.request_json("POST", f"/v1/transfers/{file['id']}/delete")
        except ApiError as error:
            if error.status != http.HTTPStatus.NOT_FOUND:
                raise


def remove_unused_streams(connection: Connection, is_unused: Callable[[str], bool]) -> None:
    """Leaves those that a process of this user is reading."""
    files = connection.request_json("GET", "/v1/files", limit=0)["files"]
    pulls = connection.request_json("GET", "/v1/status", direction="pull", state=_OPEN_STATES, limit=0)[
        "transfers"
    ]
    for name in filter(is_unused, {transfer["stream"] for transfer in files + pulls}):
        with (
            contextlib.suppress(StreamInUseError),
            contextlib.closing(ShardStream(connection, name, lock_timeout_s=0)) as stream,
        ):
            stream.remove_shards()


def _lock_stream(node_url: str, stream: str, timeout_s: float) -> int:
    """Two readers of one stream would delete each other's shards."""
    digest = hashlib.sha256(f"{node_url}/{stream}".encode()).hexdigest()[:32]
    path = Path(tempfile.gettempdir(), f"obt-{os.getuid()}-{digest}.lock")
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT | os.O_NOFOLLOW, 0o600)
    end_time = time.monotonic() + timeout_s
    has_collected = False
    while True:
        with contextlib.suppress(BlockingIOError):
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
            return descriptor
        if time.monotonic() >= end_time:
            os.close(descriptor)
            raise StreamInUseError(
                f"another reader uses stream {stream}: give each data set its own stream=NAME"
            )
        if not has_collected:  # An abandoned iteration of this process may be in a reference cycle.
            gc.collect()
            has_collected = True
        time.sleep(0.05)
