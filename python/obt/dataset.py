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

from .calling_loader import (
    Division,
    find_division,
    find_fit_loop,
    find_prefetching_fetcher,
    find_unloaded_state,
    is_saved_for_all_ranks,
)
from .client import Client, ObtError
from .connection import Connection, load_endpoint
from .prefetch_limits import allocate_share_index, compute_default_prefetch, parse_size
from .ranks import Ranks, get_distributed, get_global_rank, get_world_size
from .settings import SETTINGS_VARIABLE, get_settings
from .shard_stream import ReadingPlan, Shard, ShardStream, list_shards, remove_unused_streams


class Position(NamedTuple):
    """Of the next sample of one reader: a worker of the loader, or without workers the rank's process."""

    epoch: int
    shard_index: int = 0
    sample_index: int = 0


class _Progress(NamedTuple):
    """A copy of the data set's members of the same names."""

    positions: list[Position]
    next_reader_index: int
    finished_epoch: int | None


class _Caller(NamedTuple):
    """What a spawned worker cannot find out by itself."""

    process_rank: int
    process_count: int
    division: Division


# Indices in the tensor that a data set shares with the workers of a plain DataLoader.
# _SKIPS_ITERATION: set_epoch() has named the finished epoch of a loaded position.
_HAS_WORKERS, _EPOCH, _LOAD_COUNT, _SKIPS_ITERATION = range(4)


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
        self._given_rank = rank
        self._given_rank_count = rank_count
        if (rank or 0) < 0 or (rank_count is not None and (rank or 0) >= rank_count):
            raise ValueError(f"rank={rank} must be below rank_count={rank_count}, and not negative")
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
        self._share_index = allocate_share_index(self._stream_prefix) if prefetch is None else None

        # _bind_rank() sets these, because the job may create its process group after its data set.
        self._rank, self._rank_count = 0, 1
        self._caller = _Caller(0, 1, Division.DATA_SET)
        self._parent_caller: _Caller | None = None

        self._shards: list[Shard] | None = None  # Of this rank.
        self._positions = [Position(0)]  # By reader.
        self._next_reader_index = 0  # Its batch is the loader's next.
        # A plain DataLoader reads past an epoch's end before it yields the last batch. This is that epoch.
        self._finished_epoch: int | None = None
        self._is_iteration_empty = False
        self._resumption_flags: Any = None  # By reader: no iteration has begun at its loaded position yet.
        self._load_count = 0
        self._has_loader = False  # This is the copy that create_loader() gives to its workers.
        # A plain DataLoader's workers report no position, and persistent ones are never copied again.
        self._shared_tensor = torch.zeros(4, dtype=torch.int64).share_memory_()
        self._owner_process_id = os.getpid()
        self._iteration: weakref.ref[Generator[Any, None, None]] | None = None
        self._read_ahead: tuple[Any, _Progress] | None = None  # A fetcher, and what preceded its last batch.

    @property
    def epoch(self) -> int:
        """The epoch of the next sample."""
        reader_count = len(self._shards or self._positions)  # Further readers have no shard.
        return min(position.epoch for position in self._positions[:reader_count])

    def set_epoch(self, epoch: int) -> None:
        """Moves to the start of `epoch`, unless the position is within it."""
        is_finished = self._is_resuming() and epoch == self._finished_epoch
        if epoch != self.epoch and not is_finished:
            self._move_to_epoch(epoch)
        self._shared_values[_SKIPS_ITERATION] = is_finished
        self._shared_values[_EPOCH] = self.epoch

    def state_dict(self) -> dict[str, str]:
        """DCP stores one value for each key, so the key names the rank."""
        if self._shared_values[_HAS_WORKERS] and torch.utils.data.get_worker_info() is None:
            raise ObtError("only the workers of this DataLoader know their positions: use create_loader()")
        if self._caller.division is not Division.DATA_SET and find_division() is Division.DATA_SET:
            raise ObtError(
                "Accelerate reads ahead of the loop, so the position is unknown: use create_loader(), "
                "or resume with skip_first_batches(), as Trainer does"
            )
        self._bind_rank()
        state: dict[str, Any] = {"prefix": self._prefix, "seed": self._seed, "shards": self._shards}
        state |= self._get_received_progress()._asdict()
        own_state = {self._format_state_key(): json.dumps(state, separators=(",", ":"))}
        rank_states = Ranks(is_distributed=is_saved_for_all_ranks()).gather_values(own_state)
        return {key: text for rank_state in rank_states for key, text in rank_state.items()}

    def load_state_dict(self, state_dict: dict[str, str]) -> None:
        self._resumption_flags = None
        self._bind_rank()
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
        self._finished_epoch = state.get("finished_epoch")  # Release 0.5.0 did not save it.
        self._read_ahead = None
        self._resumption_flags = torch.ones(len(self._positions), dtype=torch.bool).share_memory_()
        if torch.utils.data.get_worker_info() is None:
            self._load_count += 1
            self._shared_values.copy_(torch.tensor([False, self.epoch, self._load_count, False]))

    def create_loader(
        self, batch_size: int | None = 1, num_workers: int = 0, **options: Any
    ) -> "ShardLoader":
        """Takes the options of DataLoader. The position follows the batches that the loop receives."""
        if options.get("in_order") is False:
            raise ValueError("a resumable loader does not support in_order=False")
        # Each iteration gives its position to new workers.
        options |= {"batch_size": batch_size, "num_workers": num_workers, "persistent_workers": False}
        return ShardLoader(self, options)

    def close(self) -> None:
        """Deletes this rank's shards from the inbox, and abandons its pulls."""
        self._end_iteration()
        self._caller = self._find_caller()._replace(division=self._caller.division)
        self._remove_unused_streams(reader_count=0)

    def __iter__(self) -> Generator[Any, None, None]:
        worker = torch.utils.data.get_worker_info()
        return self._generate_worker_samples(worker) if worker else self._create_iteration(1, worker_id=None)

    def __getstate__(self) -> dict[str, Any]:
        parent_caller = self._find_caller() if get_distributed() else self._parent_caller
        return {**self.__dict__, "_iteration": None, "_read_ahead": None, "_parent_caller": parent_caller}

    @property
    def _shared_values(self) -> Any:
        """A copy of the data set, as in another rank's process, has its own workers."""
        is_copy = self._owner_process_id != os.getpid() or not self._shared_tensor.is_shared()
        if is_copy and torch.utils.data.get_worker_info() is None:
            self._shared_tensor = self._shared_tensor.clone().share_memory_()
            self._owner_process_id = os.getpid()
        return self._shared_tensor

    def _generate_worker_samples(self, worker: Any) -> Generator[Any, None, None]:
        """A persistent worker passes on the errors of next(), but exits on those of iter()."""
        yield from self._create_iteration(worker.num_workers, worker.id)

    def _create_iteration(self, reader_count: int, worker_id: int | None) -> Generator[Any, None, None]:
        if not self._has_loader:
            self._prepare_iteration(reader_count, worker_id)
        self._reader_index = (self._next_reader_index + (worker_id or 0)) % reader_count
        return self._begin_iteration(self._generate_samples(self._reader_index, self.epoch))

    def _find_caller(self) -> _Caller:
        if self._parent_caller and torch.utils.data.get_worker_info() and not get_distributed():
            return self._parent_caller
        return _Caller(get_global_rank(), get_world_size(), find_division())

    def _bind_rank(self) -> None:
        caller = self._find_caller()
        if caller.division is not Division.DATA_SET:
            if (self._given_rank_count or 1) > 1 or self._given_rank:
                raise ObtError("Accelerate divides the samples among the ranks, so omit rank and rank_count")
            rank, rank_count = 0, 1
        else:
            is_rank_known = self._parent_caller or get_distributed() or os.environ.get("RANK")
            if caller.process_count > 1 and self._given_rank is None and not is_rank_known:
                raise ObtError(
                    f"WORLD_SIZE={caller.process_count}, but the rank is unknown: create the process group "
                    "before the first sample, or pass rank"
                )
            rank = caller.process_rank if self._given_rank is None else self._given_rank
            rank_count = self._given_rank_count or caller.process_count
        if rank >= rank_count:
            raise ValueError(f"rank={rank} must be below rank_count={rank_count}")
        if (rank, rank_count) != (self._rank, self._rank_count):
            if self._is_resuming():
                raise ObtError(
                    f"the loaded position is of {self._format_state_key()}, but the data set is read as rank "
                    f"{rank} of {rank_count}"
                )
            self._move_to_epoch(self.epoch)
            self._rank, self._rank_count, self._shards = rank, rank_count, None
        self._caller = caller

    def _is_resuming(self) -> bool:
        return self._resumption_flags is not None and bool(self._resumption_flags.any())

    def _move_to_epoch(self, epoch: int) -> None:
        self._positions = [Position(epoch)] * len(self._positions)
        self._next_reader_index = 0
        self._finished_epoch = self._resumption_flags = self._read_ahead = None

    def _get_received_progress(self) -> _Progress:
        if self._read_ahead and self._read_ahead[0].batches:
            return self._read_ahead[1]
        return _Progress(list(self._positions), self._next_reader_index, self._finished_epoch)

    def _prepare_iteration(self, reader_count: int, worker_id: int | None) -> None:
        """Returns to the epoch's start, unless a position was just loaded or the data set repeats.

        worker_id is that of a plain DataLoader's worker.
        """
        self._end_iteration()
        self._bind_rank()
        self._positions, self._next_reader_index, self._finished_epoch = self._get_received_progress()
        self._read_ahead = None
        flags, shared_values = self._resumption_flags, self._shared_values
        self._is_iteration_empty = bool(shared_values[_SKIPS_ITERATION])
        shared_values[_HAS_WORKERS] = worker_id is not None
        if worker_id is None:
            shared_values[_SKIPS_ITERATION] = False
        elif shared_values[_LOAD_COUNT] != self._load_count:
            raise ObtError("persistent workers cannot follow load_state_dict(): create another DataLoader")
        elif flags is not None:
            if self._is_resuming():
                self._set_reader_count(reader_count)
            flags = flags[worker_id : worker_id + 1] if len(flags) == reader_count else None
        if flags is not None and flags.any():
            self._set_reader_count(reader_count)
            flags.fill_(False)
            return
        if worker_id is not None:
            self._move_to_epoch(int(shared_values[_EPOCH]))
        elif not self._is_repeating:
            self._move_to_epoch(self.epoch)
        self._set_reader_count(reader_count)

    def _format_state_key(self) -> str:
        return f"rank_{self._rank}_of_{self._rank_count}"

    def _begin_iteration(self, iteration: Generator[Any, None, None]) -> Generator[Any, None, None]:
        self._end_iteration()
        is_reading_for_loop = not self._has_loader and torch.utils.data.get_worker_info() is None
        if is_reading_for_loop and (fetcher := find_prefetching_fetcher()) is not None:
            iteration = self._track_read_ahead(iteration, fetcher)
        self._iteration = weakref.ref(iteration)
        return iteration

    def _track_read_ahead(
        self, iteration: Generator[Any, None, None], fetcher: Any
    ) -> Generator[Any, None, None]:
        batch_count = None
        with contextlib.closing(iteration):
            while True:
                if batch_count != fetcher.fetched:
                    batch_count = fetcher.fetched
                    self._read_ahead = (
                        fetcher,
                        _Progress(list(self._positions), self._next_reader_index, self._finished_epoch),
                    )
                try:
                    item = next(iteration)
                except StopIteration:
                    return
                yield item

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
                ShardStream(
                    connection, f"{self._stream_prefix}.rank-{self._caller.process_rank}.{reader_index}"
                )
            ) as stream,
        ):
            yield stream

    def _remove_unused_streams(self, reader_count: int) -> None:
        """An earlier launch may have had more workers, or other ranks on this node."""

        def is_unused(stream: str) -> bool:
            match = re.fullmatch(rf"{re.escape(self._stream_prefix)}\.rank-([0-9]+)\.([0-9]+)", stream)
            if not match or int(match[1]) == self._caller.process_rank:
                return bool(match and int(match[2]) >= reader_count)
            if not {"LOCAL_RANK", "LOCAL_WORLD_SIZE"} <= os.environ.keys():
                return False
            local_rank = int(match[1]) - self._caller.process_rank + int(os.environ["LOCAL_RANK"])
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
                self._capacity_bytes = status["storage"]["capacity_bytes"]
                self._prefetch_bytes = compute_default_prefetch(self._capacity_bytes, self._share_index or 0)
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
        required_bytes = max(largest_shard.size_bytes, 1) * reader_count
        if self._share_index:  # A later data set's default grows to what it needs, up to the first one's.
            prefetch_bytes = min(
                max(prefetch_bytes, required_bytes), compute_default_prefetch(self._capacity_bytes, 0)
            )
        if required_bytes > prefetch_bytes:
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
        is_supplied_by_rank_0 = self._caller.division is Division.RANK_0 and self._caller.process_rank > 0
        if self._is_iteration_empty or is_supplied_by_rank_0:
            return
        plan = self._create_plan(reader_index)
        self._finished_epoch = None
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
        if not self._has_loader and len(self._positions) == 1:
            self._finished_epoch = epoch - 1

    def _generate_batches(self, options: dict[str, Any]) -> Generator[Any, None, None]:
        if self._is_iteration_empty:
            return
        self._finished_epoch = None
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
        self._move_to_epoch(end_epoch or 0)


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
        fit_loop = find_fit_loop()
        if state := find_unloaded_state(fit_loop, self):
            self.load_state_dict(dict(state))
            state.clear()
        self.dataset._prepare_iteration(self.options["num_workers"] or 1, worker_id=None)
        return self.dataset._begin_iteration(self._generate_batches(fit_loop))

    def _generate_batches(self, fit_loop: Any) -> Generator[Any, None, None]:
        with contextlib.closing(self.dataset._generate_batches(self.options)) as batches:
            for batch in batches:
                if find_unloaded_state(fit_loop, self):
                    raise ObtError(
                        "Lightning began to read before it restored its checkpoint, so it ignores the saved "
                        "position: use max_steps instead of estimated_stepping_batches"
                    )
                yield batch

    def state_dict(self) -> dict[str, str]:
        return self.dataset.state_dict()

    def load_state_dict(self, state_dict: dict[str, str]) -> None:
        self.dataset.load_state_dict(state_dict)
