"""Submits seeded, skewed traffic, and records every request and reply. One process for each orbital node."""

import argparse
import contextlib
import itertools
import random
import tempfile
import threading
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from functools import partial
from pathlib import Path

from configure_fleet import BUSY_NODE_INTERVAL, BUSY_NODE_WEIGHT, format_time
from fleet_api import Fleet, UnavailableError, create_parser, retry_request
from fleet_checkpoints import CheckpointSeries
from fleet_content import DIRECTORY_SUFFIX, draw_content, draw_size, hash_chunks, hash_path, write_tree
from fleet_monitor import FINAL_STATES, POLL_INTERVAL_SECONDS, Monitor
from fleet_records import Record, Recorder
from fleet_streams import PRUNED_STREAMS, RESTORE_SOURCES, format_transfer_name

PUSH_STREAM_SHARES = {"checkpoints": 0.7, "metrics": 0.2, "logs": 0.1}
PULL_STREAM_SHARES = {"training": 0.7, "orders": 0.3}
# These streams carry checkpoint series, in addition to the shares above.
PUSH_SERIES_SHARES = {"weights": 0.4}
PULL_SERIES_SHARES = {"model": 0.4}
SERIES_SIZE_FRACTIONS = (0.03, 0.15)  # The range of a checkpoint's size, relative to the maximum file size.
GROUND_ORDER_STREAMS = ("orders", "ordered-restores")
# The streams that --retention adds.
PRUNED_SERIES_SHARES = dict(zip(PRUNED_STREAMS, (0.4, 0.8, 0.8), strict=True))
RESTORE_SHARES = dict.fromkeys(RESTORE_SOURCES, 1.0)
LARGE_SERIES_SIZE_FRACTIONS = {"large-weights": (0.5, 1.0), "sharded-weights": (0.3, 0.8)}
DIRECTORY_SERIES_STREAM = "sharded-weights"
SERIES_STREAMS = {*PUSH_SERIES_SHARES, *PULL_SERIES_SHARES, *PRUNED_STREAMS}
PRUNE_INTERVAL_SECONDS = 2
PRUNE_AGE_SECONDS = 10  # The watcher must hash a file before it is deleted.
DIRECTORY_PROBABILITY = 0.05
DEADLINE_PROBABILITY = 0.15
ABANDON_PROBABILITY = 0.05
MISSING_SHARD_PROBABILITY = 0.02
TEXT_SHARD_PROBABILITY = 0.3
OPERATOR_INTERVAL_SECONDS = 3


class NodeClient:
    """The state that the streams of one orbital node share."""

    def __init__(self, options: argparse.Namespace, node: str) -> None:
        self.options = options
        self.node = node
        self.fleet = Fleet(options.cluster, options.obt)
        self.gateways = self.fleet.select_nodes("archive")
        self.recorder = Recorder(options.output / f"client-{node}.jsonl")
        self.monitors = {
            name: Monitor(self.fleet, name, node, self.recorder) for name in (node, *self.gateways)
        }
        self.load_end_time = time.time() + options.duration
        self.drain_end_time = self.load_end_time + options.drain_timeout
        self.unrestored_pushes: dict[str, Record] = {}  # The submissions, by id.

    def create_streams(self) -> list["StreamClient"]:
        is_busy = self.fleet.select_nodes("orbital").index(self.node) % BUSY_NODE_INTERVAL == 0
        weight = BUSY_NODE_WEIGHT if is_busy else 1
        return [
            StreamClient(self, direction, stream, weight * share * rate_mbps * 1e6 / 8)
            for direction, shares, rate_mbps in (
                (
                    "push",
                    PUSH_STREAM_SHARES | PUSH_SERIES_SHARES | PRUNED_SERIES_SHARES,
                    self.options.push_mbps,
                ),
                ("pull", PULL_STREAM_SHARES | PULL_SERIES_SHARES | RESTORE_SHARES, self.options.pull_mbps),
            )
            for stream, share in shares.items()
            if rate_mbps and self.is_stream_enabled(stream)
        ]

    def is_stream_enabled(self, stream: str) -> bool:
        if stream in PRUNED_SERIES_SHARES | RESTORE_SHARES and not self.options.retention:
            return False
        if stream in SERIES_STREAMS:
            return not self.options.large_files
        return stream not in GROUND_ORDER_STREAMS or bool(self.options.ground_orders)

    def is_drained(self) -> bool:
        """The orbital node's final state suffices for an unreachable gateway, which may never return."""
        orbital_monitor = self.monitors[self.node]
        return orbital_monitor.is_reachable and all(
            not monitor.is_reachable and orbital_monitor.get_state(transfer_id) in FINAL_STATES
            for monitor in self.monitors.values()
            for transfer_id in monitor.get_pending_states()
        )

    def wait_until_drained(self) -> None:
        while time.time() < self.drain_end_time and not self.is_drained():
            time.sleep(POLL_INTERVAL_SECONDS)

    def abandon_transfer(self, transfer_id: str, *targets: str) -> None:
        """Tries `targets` in turn, because a gateway may be lost permanently."""
        self.recorder.write_record("abandonment", id=transfer_id, targets=targets)
        nodes = itertools.cycle(targets)
        path = f"/v1/transfers/{transfer_id}/abandon"
        retry_request(lambda: self.fleet.send_request(next(nodes), "POST", path), self.drain_end_time)

    def abandon_failed_transfers(self, stop_event: threading.Event) -> None:
        """Unblocks the streams, as an operator does."""
        while not stop_event.wait(OPERATOR_INTERVAL_SECONDS):
            for observer, monitor in self.monitors.items():
                for transfer_id, state in monitor.get_pending_states().items():
                    if state == "failed" and monitor.is_reachable:
                        self.abandon_transfer(transfer_id, observer, self.node)

    def prune_streams(self, stop_event: threading.Event) -> None:
        generator = random.Random(f"{self.options.seed}/{self.node}")
        while self.options.retention and not stop_event.wait(PRUNE_INTERVAL_SECONDS):
            rule = {
                "node": self.node,
                "stream": generator.choice(PRUNED_STREAMS),
                "keep": generator.randrange(4),
            }
            self.recorder.write_record("prune_request", **rule)
            with contextlib.suppress(UnavailableError):
                reply = self.fleet.send_request(
                    generator.choice(self.gateways),
                    "POST",
                    "/v1/prune",
                    older_than=f"{PRUNE_AGE_SECONDS}s",
                    **rule,
                )
                self.recorder.write_record(
                    "prune_reply", names=[file["name"] for file in reply.get("files", ())], **rule
                )


class StreamClient:
    """Submits one transfer at a time, so that the order of acceptance is known."""

    def __init__(self, client: NodeClient, direction: str, stream: str, bytes_per_second: float) -> None:
        self.client = client
        self.fleet = client.fleet
        self.direction = direction
        self.stream = stream
        self.bytes_per_second = bytes_per_second
        self.generator = random.Random(f"{client.options.seed}/{client.node}/{stream}")
        self.maximum_bytes: int = vars(client.options)[f"max_{direction}_bytes"]
        self.series = None
        if stream in SERIES_STREAMS:
            size_fractions = LARGE_SERIES_SIZE_FRACTIONS.get(stream, SERIES_SIZE_FRACTIONS)
            size_bytes = int(self.maximum_bytes * self.generator.uniform(*size_fractions))
            self.series = CheckpointSeries(self.generator, size_bytes)

    def run_load(self) -> None:
        if self.stream in RESTORE_SOURCES:
            self.submit_restores()
        else:
            self.submit_files()

    def submit_restores(self) -> None:
        """Restores recent visible pushes of the node. A concurrent prune may be about to delete them."""
        node, pushes = self.client.node, self.client.unrestored_pushes
        while time.time() < self.client.load_end_time:
            time.sleep(POLL_INTERVAL_SECONDS)
            statuses = self.client.monitors[node].statuses.copy()
            candidates = [
                statuses[push_id]
                for push_id, push in pushes.copy().items()
                if push["stream"] in RESTORE_SOURCES[self.stream]
                and statuses.get(push_id, {}).get("state") == "visible"
            ]
            if not candidates:
                continue
            status = self.generator.choice(candidates[-4:])
            push = pushes.pop(status["id"])
            name, target = format_transfer_name(self.stream, push["name"]), self.draw_pull_target()
            path = f"objects/{node}/{push['stream']}/{status['sequence']}"
            parameters = {"name": path, "node": node, "stream": self.stream, "idempotency_key": name}
            request = partial(self.fleet.send_request, target, "POST", "/v1/pulls", **parameters)
            self.submit_transfer(target, request, name, push["size_bytes"], push["digest"], parameters)
            remaining_seconds = max(0, self.client.load_end_time - time.time())
            time.sleep(min(push["size_bytes"] / self.bytes_per_second, remaining_seconds))

    def submit_files(self) -> None:
        options = self.client.options
        submit = self.submit_push if self.direction == "push" else self.submit_pull
        next_time = time.time()
        for index in itertools.count():
            size_bytes = draw_size(self.generator, self.maximum_bytes)
            if self.series:
                size_bytes = self.series.size_bytes
            elif options.large_files:
                size_bytes = self.generator.randint(self.maximum_bytes // 2, self.maximum_bytes)
            next_time += size_bytes / self.bytes_per_second * (1 if index else self.generator.random())
            if max(next_time, time.time()) > self.client.load_end_time:
                return
            time.sleep(max(0, next_time - time.time()))
            is_directory = not options.large_files and self.generator.random() < DIRECTORY_PROBABILITY
            suffix = DIRECTORY_SUFFIX if is_directory or self.stream == DIRECTORY_SERIES_STREAM else ".bin"
            submit(f"{self.client.node}-{self.stream}-{options.seed}-{index}{suffix}", size_bytes)

    def draw_parameters(self, name: str) -> Record:
        parameters = {"stream": self.stream, "idempotency_key": name}
        if not self.client.options.large_files and self.generator.random() < DEADLINE_PROBABILITY:
            parameters["deadline"] = format_time(time.time() + self.generator.uniform(0.5, 30))
            parameters["if_infeasible"] = self.generator.choice(("queue", "refuse"))
            parameters["priority"] = str(self.generator.randrange(2))
        return parameters

    def draw_file(self, size_bytes: int) -> list[memoryview]:
        if self.series:
            return [memoryview(self.series.draw_checkpoint())]
        return draw_content(self.generator, size_bytes)

    def write_directory(self, path: Path, size_bytes: int) -> None:
        sizes = [size_bytes] if self.series else [size_bytes // 3, size_bytes - size_bytes // 3]
        contents = {f"rank {index}": b"".join(self.draw_file(size)) for index, size in enumerate(sizes)}
        write_tree(path, contents, self.client.options.executables)

    def submit_push(self, name: str, size_bytes: int) -> None:
        node = self.client.node
        parameters = self.draw_parameters(name)
        if not name.endswith(DIRECTORY_SUFFIX):
            body = self.draw_file(size_bytes)
            request = partial(
                self.fleet.send_request, node, "POST", "/v1/pushes", body, name=name, **parameters
            )
            self.submit_transfer(node, request, name, size_bytes, hash_chunks(body), parameters)
            return
        with tempfile.TemporaryDirectory() as parent:
            path = Path(parent, name)
            self.write_directory(path, size_bytes)
            flags = [f"--{key.replace('_', '-')}={value}" for key, value in parameters.items()]
            request = partial(self.fleet.run_command, node, "push", str(path), *flags)
            self.submit_transfer(node, request, name, size_bytes, hash_path(path), parameters)

    def put_shard(self, name: str, size_bytes: int) -> str:
        """Stores the shard through any gateway that replies, and returns its digest."""
        with tempfile.TemporaryDirectory() as parent:
            path = Path(parent, name)
            if name.endswith(DIRECTORY_SUFFIX):
                self.write_directory(path, size_bytes)
            else:
                content = b"".join(self.draw_file(size_bytes))
                is_text = not self.series and self.generator.random() < TEXT_SHARD_PROBABILITY
                path.write_bytes(content.hex()[:size_bytes].encode() if is_text else content)
            gateways = itertools.cycle(self.generator.sample(self.client.gateways, len(self.client.gateways)))
            retry_request(
                lambda: self.fleet.run_command(next(gateways), "put", str(path), name),
                self.client.drain_end_time,
            )
            return hash_path(path)

    def draw_pull_target(self) -> str:
        is_ground_order = self.stream in GROUND_ORDER_STREAMS
        return self.generator.choice(self.client.gateways) if is_ground_order else self.client.node

    def submit_pull(self, name: str, size_bytes: int) -> None:
        is_missing = self.generator.random() < MISSING_SHARD_PROBABILITY
        digest = None if is_missing else self.put_shard(name, size_bytes)
        target = self.draw_pull_target()
        parameters = {"name": name, "node": self.client.node, **self.draw_parameters(name)}
        request = partial(self.fleet.send_request, target, "POST", "/v1/pulls", **parameters)
        self.submit_transfer(target, request, name, size_bytes, digest, parameters)

    def submit_transfer(
        self,
        target: str,
        request: Callable[[], Record],
        name: str,
        size_bytes: int,
        digest: str | None,
        parameters: Record,
    ) -> None:
        """`digest` is None for the pull of a shard that does not exist."""
        self.client.recorder.write_record(
            "submission",
            name=name,
            node=self.client.node,
            target=target,
            direction=self.direction,
            stream=self.stream,
            size_bytes=size_bytes,
            digest=digest,
            if_infeasible=parameters.get("if_infeasible"),
        )
        start_time = time.time()
        reply = retry_request(request, self.client.drain_end_time)
        fields = {field: reply.get(field) for field in ("id", "state", "reason", "error", "payload_bytes")}
        self.client.recorder.write_record("reply", name=name, **fields)
        if fields["state"] in (None, "refused"):
            return
        self.client.monitors[target].known_times.setdefault(reply["id"], start_time)
        if self.direction == "push" and self.series:
            push = {"name": name, "stream": self.stream, "size_bytes": size_bytes, "digest": digest}
            self.client.unrestored_pushes[reply["id"]] = push
        if digest is None:
            targets = [target]
        elif not self.client.options.large_files and self.generator.random() < ABANDON_PROBABILITY:
            targets = [self.generator.choice([target, *self.client.monitors]), target]
        else:
            return
        time.sleep(self.generator.random() ** 2)
        self.client.abandon_transfer(reply["id"], *targets)


def run_node_client(options: argparse.Namespace, node: str) -> None:
    client = NodeClient(options, node)
    streams = client.create_streams()
    stop_event = threading.Event()
    operators = (client.abandon_failed_transfers, client.prune_streams)
    thread_count = len(client.monitors) + len(streams) + len(operators)
    with ThreadPoolExecutor(thread_count) as executor, contextlib.ExitStack() as stack:
        stack.callback(stop_event.set)
        futures = [
            executor.submit(monitor.poll_until_stopped, stop_event, client.drain_end_time)
            for monitor in client.monitors.values()
        ]
        futures += [executor.submit(operator, stop_event) for operator in operators]
        list(executor.map(StreamClient.run_load, streams))
        client.wait_until_drained()
    for future in futures:
        future.result()


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--host", help="only the orbital nodes of this host")
    parser.add_argument("--output", type=Path, required=True, help="the directory for the records")
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--duration", type=float, required=True, help="seconds of submissions")
    parser.add_argument("--drain-timeout", type=float, default=120, help="seconds to wait for final states")
    parser.add_argument(
        "--push-mbps", type=float, default=10, help="for each node; every eighth has 4 times this"
    )
    parser.add_argument("--pull-mbps", type=float, default=1, help="like --push-mbps")
    parser.add_argument("--max-push-bytes", type=int, default=50_000_000)
    parser.add_argument("--max-pull-bytes", type=int, default=3_000_000)
    parser.add_argument("--ground-orders", action="store_true", help="also order pulls at the gateways")
    parser.add_argument(
        "--retention", action="store_true", help="add large checkpoints, restores and pruning"
    )
    parser.add_argument(
        "--large-files", action="store_true", help="only plain files, of at least half the maximum"
    )
    parser.add_argument(
        "--executables",
        action=argparse.BooleanOptionalAction,
        default=True,
        help="give each directory an executable file; release 0.1.0 drops that bit",
    )
    options = parser.parse_args()
    nodes = Fleet(options.cluster, options.obt).select_nodes("orbital", options.host)
    with ProcessPoolExecutor(len(nodes)) as executor:
        list(executor.map(partial(run_node_client, options), nodes))


if __name__ == "__main__":
    main()
