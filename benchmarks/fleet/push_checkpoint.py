"""Pushes one synthetic checkpoint of weights and optimizer state from each orbital node of this host.

With --check, it instead compares the archived file with the generator's output.
"""

import argparse
import hashlib
import json
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from fleet_api import Fleet, create_host_parser, retry_request
from fleet_records import Recorder

LAYER_BYTES = 2048 * 2048 * 14
START_TIMEOUT_SECONDS = 60
STREAM = "checkpoints"


def build_generator_command(fleet: Fleet, node: str, options: argparse.Namespace) -> list[str]:
    layer_count = round(options.gigabytes * 1e9 / LAYER_BYTES)
    return [options.generator, "full", str(layer_count), "1", str(fleet.nodes[node]["id"])]


def push_checkpoint(fleet: Fleet, node: str, options: argparse.Namespace, recorder: Recorder) -> None:
    retry_request(lambda: fleet.send_request(node, "GET", "/v1/status"), time.time() + START_TIMEOUT_SECONDS)
    start_time = time.time()
    command = fleet.build_command(
        node, "push", "-", "--name", "model.safetensors", "--stream", STREAM, "--json"
    )
    with subprocess.Popen(build_generator_command(fleet, node, options), stdout=subprocess.PIPE) as generator:
        transfer = json.loads(subprocess.check_output(command, stdin=generator.stdout))
    recorder.write_record(
        "checkpoint",
        node=node,
        start_time=start_time,
        size_bytes=transfer["size_bytes"],
        payload_bytes=transfer["payload_bytes"],
    )


def hash_output(command: list[str]) -> str:
    digest = hashlib.sha256()
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        while process.stdout and (chunk := process.stdout.read(1 << 20)):
            digest.update(chunk)
    return digest.hexdigest()


def check_checkpoint(fleet: Fleet, node: str, options: argparse.Namespace, recorder: Recorder) -> None:
    gateways = fleet.select_nodes("archive")
    gateway = gateways[fleet.nodes[node]["id"] % len(gateways)]
    commands = [
        build_generator_command(fleet, node, options),
        fleet.build_command(gateway, "get", f"{node}/{STREAM}/latest", "-"),
    ]
    with ThreadPoolExecutor() as executor:
        expected_digest, digest = executor.map(hash_output, commands)
    recorder.write_record("check", node=node, is_equal=digest == expected_digest)


def main() -> None:
    parser = create_host_parser(__doc__)
    parser.add_argument("--generator", default="build/synthetic_checkpoint", help="the path of that program")
    parser.add_argument("--gigabytes", type=float, default=40, help="the size of each checkpoint")
    parser.add_argument("--start-time", type=float, default=0, help="the Unix time of the pushes")
    parser.add_argument("--check", action="store_true")
    options = parser.parse_args()
    fleet = Fleet(options.cluster, options.obt)
    recorder = Recorder(options.output / f"checkpoints-{options.host}.jsonl")
    time.sleep(max(0, options.start_time - time.time()))
    action = check_checkpoint if options.check else push_checkpoint
    with ThreadPoolExecutor() as executor:
        nodes = fleet.select_nodes("orbital", options.host)
        list(executor.map(lambda node: action(fleet, node, options, recorder), nodes))


if __name__ == "__main__":
    main()
