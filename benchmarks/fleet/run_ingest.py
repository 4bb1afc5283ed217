"""Pushes large files at a steady rate, and inspects each in the bucket. Its cost follows the load.

A retention rule must spare files for a few seconds (`--older-than`), so that they can be inspected.
"""

import argparse
import email.utils
import http.client
import itertools
import random
import threading
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from functools import partial

from fleet_api import Fleet, create_host_parser, retry_request
from fleet_content import draw_content, hash_chunks
from fleet_records import Record, Recorder
from fleet_stores import S3Store

STREAMS = ("checkpoints", "weights")
INSPECTION_THREAD_COUNT = 4
INSPECTION_ATTEMPT_COUNT = 3


class IngestClient:
    def __init__(self, options: argparse.Namespace, node: str) -> None:
        self.options = options
        self.node = node
        self.fleet = Fleet(options.cluster, options.obt)
        self.store = S3Store(self.fleet.archive["store"], self.fleet.archive["endpoint"], "objects")
        self.recorder = Recorder(options.output / f"ingest-{node}.jsonl")
        self.generator = random.Random(f"{options.seed}/{node}")
        self.weight: int = self.fleet.nodes[node].get("traffic_weight", 1)
        self.pending_slots = threading.Semaphore(options.max_pending * self.weight)
        self.load_end_time = options.start_time + options.duration
        self.drain_end_time = self.load_end_time + options.drain_timeout
        self.submission_count = 0
        self.is_load_finished = False

    def submit_files(self) -> None:
        """A client that is behind, because of `max_pending`, catches up."""
        bytes_per_second = self.options.push_mbps * self.weight * 1e6 / 8
        next_time = self.options.start_time
        for index in itertools.count():
            size_bytes = self.generator.randint(self.options.max_bytes // 2, self.options.max_bytes)
            body = draw_content(self.generator, size_bytes)
            digest = hash_chunks(body)
            next_time += size_bytes / bytes_per_second * (1 if index else self.generator.random())
            time.sleep(max(0, min(next_time, self.load_end_time) - time.time()))
            remaining_seconds = self.load_end_time - time.time()
            if remaining_seconds <= 0 or not self.pending_slots.acquire(timeout=remaining_seconds):
                return
            name, stream = f"{self.node}-{self.options.seed}-{index}.bin", self.generator.choice(STREAMS)
            self.recorder.write_record(
                "submission", name=name, node=self.node, stream=stream, size_bytes=size_bytes, digest=digest
            )
            request = partial(self.fleet.send_request, self.node, "POST", "/v1/pushes", body, name=name)
            reply = retry_request(partial(request, stream=stream, idempotency_key=name), self.drain_end_time)
            fields = {field: reply.get(field) for field in ("state", "error", "payload_bytes")}
            self.recorder.write_record("reply", name=name, **fields)
            self.submission_count += 1

    def inspect_object(self, event: Record) -> None:
        key = f"{self.node}/{event['stream']}/{event['sequence']:08}/{event['name']}"
        is_sampled = random.Random(key).random() < self.options.hash_fraction
        for _ in range(INSPECTION_ATTEMPT_COUNT):
            try:
                headers = self.store.read_headers(key)
                return self.recorder.write_record(
                    "object",
                    name=event["name"],
                    size_bytes=int(headers["content-length"]),
                    metadata_digest=headers["x-amz-meta-sha256"],
                    modified_time=email.utils.parsedate_to_datetime(
                        str(headers["last-modified"])
                    ).timestamp(),
                    digest=self.store.hash_object(key) if is_sampled else None,
                )
            except (OSError, http.client.HTTPException) as error:
                self.recorder.write_record("inspection_error", name=event["name"], error=repr(error))

    def follow_events(self, executor: ThreadPoolExecutor) -> None:
        cursor = event_count = 0
        while time.time() < self.drain_end_time:
            if self.is_load_finished and event_count >= self.submission_count:
                return
            request = partial(
                self.fleet.send_request, self.node, "GET", "/v1/events", after=cursor, wait="2s"
            )
            reply = retry_request(request, self.drain_end_time)
            cursor = reply["cursor"]
            for event in reply["events"]:
                if not event["name"].startswith(f"{self.node}-{self.options.seed}-"):
                    continue
                event_count += 1
                self.pending_slots.release()
                fields = {field: event.get(field) for field in ("name", "state", "sequence")}
                self.recorder.write_record("event", **fields)
                if event["state"] == "visible":
                    executor.submit(self.inspect_object, event)


def run_node_client(options: argparse.Namespace, node: str) -> None:
    client = IngestClient(options, node)
    with ThreadPoolExecutor(1 + INSPECTION_THREAD_COUNT) as executor:
        follower = executor.submit(client.follow_events, executor)
        client.submit_files()
        client.is_load_finished = True
        follower.result()


def main() -> None:
    parser = create_host_parser(__doc__)
    parser.add_argument("--seed", type=int, required=True, help="a new one for each run on the same nodes")
    parser.add_argument("--start-time", type=float, required=True, help="a Unix time, equal on all hosts")
    parser.add_argument("--duration", type=float, required=True, help="seconds of submissions")
    parser.add_argument("--drain-timeout", type=float, default=120, help="seconds to wait for final states")
    parser.add_argument("--push-mbps", type=float, required=True, help="for a node of traffic_weight 1")
    parser.add_argument("--max-bytes", type=int, default=200_000_000, help="files have at least half of this")
    parser.add_argument("--max-pending", type=int, default=3, help="files, for a node of traffic_weight 1")
    parser.add_argument("--hash-fraction", type=float, default=0.03, help="of the files, read back whole")
    options = parser.parse_args()
    nodes = Fleet(options.cluster, options.obt).select_nodes("orbital", options.host)
    with ProcessPoolExecutor(len(nodes)) as executor:
        list(executor.map(partial(run_node_client, options), nodes))


if __name__ == "__main__":
    main()
