"""A PyTorch data set that streams the archive's shards through an orbital node's inbox."""

import contextlib
import dataclasses
import functools
import itertools
import json
import os
import re
import weakref
import zlib
from collections.abc import Callable, Generator, Iterable
from pathlib import Path
from typing import Any, NamedTuple

import torch  # type: ignore[import]

from .client import Client, ObtError
from .connection import Connection, load_endpoint
from .ranks import get_global_rank, get_world_size
from .settings import SETTINGS_VARIABLE, get_settings
from .shard_stream import ReadingPlan, Shard, ShardStream, list_shards, remove_unused_streams

_SIZE_PATTERN = re.compile(r"([0-9.]+(?:e[0-9]+)?) *(?:([kmgt])(i?))?b?")


def parse_size(name: str, size: int | str | None) -> int | None:
    if size is None or (isinstance(size, int) and size >= 0):
        return size
    if match := _SIZE_PATTERN.fullmatch(str(size).strip().lower()):
        with contextlib.suppress(ValueError):
            return int(float(match[1]) * (1024 if match[3] else 1000) ** " kmgt".index(match[2] or " "))
    raise ValueError(f"{name}={size!r} is no size, such as 4096, '40GB' or '64 KiB'")


class Position(NamedTuple):
    """Of the next sample of one reader: a worker of the loader, or without workers the rank's process."""

    epoch: int
    shard_index: int = 0
    sample_index: int = 0


class ShardDataset(torch.utils.data.IterableDataset):  # type: ignore[misc]
    """Yields the samples of this rank's shards below `prefix`. docs/data-sets.md describes the parameters.

    `read_shard(path)` yields the samples of one shard, always in the same order.
    """

    def __init__(
        self,
        prefix: str,
        read_shard: Callable[[Path], Iterable[Any]],
        *,
        prefetch: int | str | None = None,
        keep: int | str | None = None,
        seed: int | None = None,
        epoch_count: int | None = None,
        repeat: bool = False,
        suffix: str = "",
        rank: int | None = None,
        rank_count: int | None = None,
        stream: str | None = None,
        client: Client | None = None,
    ) -> None:
        self._rank = get_global_rank() if rank is None else rank
        self._rank_count = get_world_size() if rank_count is None else rank_count
        if not 0 <= self._rank < self._rank_count:
            raise ValueError(
                f"rank={self._rank} must be below rank_count={self._rank_count}, and not negative"
            )
        if not prefix.strip("/"):
            raise ValueError(f"prefix={prefix!r} names no data set")
        self._prefix = prefix.removesuffix("/") + "/"
        self._read_shard = read_shard
        self._prefetch_bytes = parse_size("prefetch", prefetch)
        self._keep_bytes = parse_size("keep", keep)
        self._seed = seed
        self._epoch_count = epoch_count
        self._is_repeating = repeat
        self._suffix = suffix
        settings = get_settings() if SETTINGS_VARIABLE in os.environ else None
        self._client = client or (settings.create_client() if settings else Client())
        default_stream = (f"{settings.stream}-" if settings else "") + self._prefix[:-1].replace("/", "-")
        self._stream_prefix = stream or default_stream
        self._process_rank = get_global_rank()  # Under tensor parallelism, several processes have one `rank`.

        self._shards: list[Shard] | None = None  # Of this rank.
        self._positions = [Position(0)]  # By reader.
        self._next_reader_index = 0  # Its batch is the loader's next.
        self._has_loader = False  # This is the copy that create_loader() gives to its workers.
        # The workers of a plain DataLoader set it. They do not report their positions to this process.
        self._has_untracked_workers = torch.zeros(1, dtype=torch.bool).share_memory_()
        self._iteration: weakref.ref[Generator[Any, None, None]] | None = None

    @property
    def epoch(self) -> int:
        """The epoch of the next sample."""
        reader_count = len(self._shards or self._positions)  # Further readers have no shard.
        return min(position.epoch for position in self._positions[:reader_count])

    def set_epoch(self, epoch: int) -> None:
        """Moves to the start of `epoch`, unless the position is within it."""
        if epoch != self.epoch:
            self._positions = [Position(epoch)] * len(self._positions)
            self._next_reader_index = 0

    def state_dict(self) -> dict[str, str]:
        """DCP stores one value for each key, so the key names the rank."""
        if self._has_untracked_workers.item() and torch.utils.data.get_worker_info() is None:
            raise ObtError("only the workers of this DataLoader know their positions: use create_loader()")
        state = {
            "prefix": self._prefix,
            "seed": self._seed,
            "shards": self._shards,
            "positions": self._positions,
            "next_reader_index": self._next_reader_index,
        }
        return {self._format_state_key(): json.dumps(state, separators=(",", ":"))}

    def load_state_dict(self, state_dict: dict[str, str]) -> None:
        if self._format_state_key() not in state_dict:
            raise ObtError(f"the saved positions are of {sorted(state_dict)}, not {self._format_state_key()}")
        state = json.loads(state_dict[self._format_state_key()])
        if (state["prefix"], state["seed"]) != (self._prefix, self._seed):
            raise ObtError(
                f"the saved position has prefix={state['prefix']!r} and seed={state['seed']}, "
                f"but this data set has prefix={self._prefix!r} and seed={self._seed}"
            )
        self._end_iteration()
        self._shards = state["shards"] and [Shard(*shard) for shard in state["shards"]]
        self._positions = [Position(*position) for position in state["positions"]]
        self._next_reader_index = state["next_reader_index"]

    def create_loader(
        self, batch_size: int | None = 1, num_workers: int = 0, **options: Any
    ) -> "ShardLoader":
        """Takes the options of DataLoader. The position follows the batches that the loop receives."""
        if options.get("persistent_workers") or options.get("in_order") is False:
            raise ValueError("a resumable loader supports neither persistent_workers nor in_order=False")
        return ShardLoader(self, {"batch_size": batch_size, "num_workers": num_workers, **options})

    def close(self) -> None:
        """Deletes this rank's shards from the inbox, and abandons its pulls."""
        self._end_iteration()
        self._remove_unused_streams(reader_count=0)

    def __iter__(self) -> Generator[Any, None, None]:
        worker = torch.utils.data.get_worker_info()
        reader_count = worker.num_workers if worker else 1
        if worker and not self._has_loader:
            self._has_untracked_workers.fill_(True)
        self._set_reader_count(reader_count)
        self._reader_index = (self._next_reader_index + (worker.id if worker else 0)) % reader_count
        return self._begin_iteration(self._generate_samples(self._reader_index, self.epoch))

    def __getstate__(self) -> dict[str, Any]:
        return {**self.__dict__, "_iteration": None}

    def _format_state_key(self) -> str:
        return f"rank_{self._rank}_of_{self._rank_count}"

    def _begin_iteration(self, iteration: Generator[Any, None, None]) -> Generator[Any, None, None]:
        self._end_iteration()
        self._iteration = weakref.ref(iteration)
        return iteration

    def _end_iteration(self) -> None:
        if self._iteration and (iteration := self._iteration()):
            iteration.close()
        self._iteration = None

    def _set_reader_count(self, reader_count: int) -> None:
        if reader_count == len(self._positions):
            return
        if any(position != Position(self.epoch) for position in self._positions):
            raise ObtError(
                f"the position is within epoch {self.epoch} of {len(self._positions)} workers, so the loader "
                f"cannot have {reader_count}"
            )
        self._positions = [Position(self.epoch)] * reader_count
        self._next_reader_index = 0

    @contextlib.contextmanager
    def _open_stream(self, reader_index: int) -> Generator[ShardStream, None, None]:
        with (
            contextlib.closing(Connection(load_endpoint(self._client))) as connection,
            contextlib.closing(
                ShardStream(connection, f"{self._stream_prefix}.rank-{self._process_rank}.{reader_index}")
            ) as stream,
        ):
            yield stream

    def _remove_unused_streams(self, reader_count: int) -> None:
        """An earlier launch may have had more workers, or other ranks on this node."""

        def is_unused(stream: str) -> bool:
            match = re.fullmatch(rf"{re.escape(self._stream_prefix)}\.rank-([0-9]+)\.([0-9]+)", stream)
            if not match or int(match[1]) == self._process_rank:
                return bool(match and int(match[2]) >= reader_count)
            if not {"LOCAL_RANK", "LOCAL_WORLD_SIZE"} <= os.environ.keys():
                return False
            local_rank = int(match[1]) - self._process_rank + int(os.environ["LOCAL_RANK"])
            return not 0 <= local_rank < int(os.environ["LOCAL_WORLD_SIZE"])

        with contextlib.closing(Connection(load_endpoint(self._client))) as connection:
            remove_unused_streams(connection, is_unused)

    def _query_node(self) -> tuple[list[Shard], int]:
        """Returns the rank's shards and prefetch_bytes, and asks the node for those that are not known."""
        with contextlib.closing(Connection(load_endpoint(self._client))) as connection:
            if self._shards is None or self._prefetch_bytes is None:
                status = connection.request_json("GET", "/v1/status", limit=1)
                if status["role"] != "orbital":
                    raise ObtError(f"ShardDataset needs an orbital node, and {status['node']} is none")
            if self._prefetch_bytes is None:
                size_bytes = (
                    status["storage"]["capacity_bytes"] // 4 // int(os.environ.get("LOCAL_WORLD_SIZE", 1))
                )
                # The capacity follows the free disk space, and another limit would need new pulls.
                self._prefetch_bytes = size_bytes - size_bytes % 2 ** max(size_bytes.bit_length() - 4, 0)
            if self._shards is None:
                shards = [
                    shard
                    for shard in list_shards(connection, self._prefix)
                    if shard.name.endswith(self._suffix)
                ]
                if len(shards) < self._rank_count:
                    raise ObtError(
                        f"the archive has {len(shards)} shards {self._prefix}*{self._suffix}, "
                        f"but rank_count={self._rank_count} needs one for each rank"
                    )
                self._shards = shards[self._rank :: self._rank_count]
        return self._shards, self._prefetch_bytes

    def _create_plan(self, reader_index: int) -> ReadingPlan:
        shards, prefetch_bytes = self._query_node()
        reader_count = min(len(self._positions), len(shards))
        largest_shard = max(shards, key=lambda shard: shard.size_bytes)
        if max(largest_shard.size_bytes, 1) * reader_count > prefetch_bytes:
            raise ObtError(
                f"prefetch={prefetch_bytes} must hold one shard for each of {reader_count} readers, "
                f"and {largest_shard.name} has size_bytes={largest_shard.size_bytes}"
            )
        return ReadingPlan(
            shards[reader_index :: len(self._positions)],
            self._seed,
            self._epoch_count,
            prefetch_bytes // reader_count,
            self._keep_bytes and self._keep_bytes // reader_count,
        )

    def _generate_samples(self, reader_index: int, first_epoch: int) -> Generator[Any, None, None]:
        plan = self._create_plan(reader_index)
        epoch, shard_index, sample_index = self._positions[reader_index]
        if reader_index == 0:
            self._remove_unused_streams(len(self._positions))
        if not plan.shards:
            return
        with self._open_stream(reader_index) as stream:
            stream.begin_reading(plan, epoch, shard_index)
            empty_shard_count = 0
            while plan.has_epoch(epoch) and (self._is_repeating or epoch == first_epoch):
                with stream.open_shard(epoch, shard_index) as path:
                    for sample in itertools.islice(self._read_shard(path), sample_index, None):
                        sample_index += 1
                        self._positions[reader_index] = Position(epoch, shard_index, sample_index)
                        yield sample
                empty_shard_count = 0 if sample_index else empty_shard_count + 1
                if empty_shard_count >= 2 * len(plan.shards):
                    raise ObtError(
                        f"read_shard yields no sample for any shard, such as {plan.shards[0].name}"
                    )
                epoch, shard_index = divmod(epoch * len(plan.shards) + shard_index + 1, len(plan.shards))
                sample_index = 0
                # The position of a loader's last batch stays in its epoch, or set_epoch() would repeat that.
                if not self._has_loader:
                    self._positions[reader_index] = Position(epoch, shard_index)

    def _generate_batches(self, options: dict[str, Any]) -> Generator[Any, None, None]:
        self._set_reader_count(options["num_workers"] or 1)
        self._create_plan(0)  # The workers then share one listing, and its errors are this process's.
        first_epoch = self.epoch
        worker_copy = object.__new__(type(self))
        worker_copy.__dict__.update(self.__getstate__(), _has_loader=True, _positions=list(self._positions))
        utilities = torch.utils.data
        collate = options.get("collate_fn") or (
            utilities.default_convert if options["batch_size"] is None else utilities.default_collate
        )
        # Drawing the workers' seeds from the global generator would change the resumed job's random numbers.
        seed = zlib.crc32(repr((self._rank, self._seed, self._positions)).encode())
        options = {
            "generator": torch.Generator().manual_seed(seed),
            **options,
            "collate_fn": functools.partial(_collate_with_position, worker_copy, collate),
        }
        try:
            for reader_index, position, batch in utilities.DataLoader(worker_copy, **options):
                self._positions[reader_index] = Position(*position)
                self._next_reader_index = (reader_index + 1) % len(self._positions)
                yield batch
        finally:
            worker_copy._end_iteration()
        end_epoch = self._epoch_count if self._is_repeating else first_epoch + 1
        self._positions = [Position(end_epoch or 0)] * len(self._positions)
        self._next_reader_index = 0


def _collate_with_position(
    dataset: ShardDataset, collate: Callable[[Any], Any], samples: Any
) -> tuple[int, tuple[int, int, int], Any]:
    """It runs right after the batch's last sample, in the process that has read it."""
    if worker := torch.utils.data.get_worker_info():
        dataset = worker.dataset
    return dataset._reader_index, dataset._positions[dataset._reader_index], collate(samples)


@dataclasses.dataclass(eq=False)
class ShardLoader:
    """Iterates like a DataLoader. Its state is that of its data set."""

    dataset: ShardDataset
    options: dict[str, Any]

    def __iter__(self) -> Generator[Any, None, None]:
        return self.dataset._begin_iteration(self.dataset._generate_batches(self.options))

    def state_dict(self) -> dict[str, str]:
        return self.dataset.state_dict()

    def load_state_dict(self, state_dict: dict[str, str]) -> None:
        self.dataset.load_state_dict(state_dict)
