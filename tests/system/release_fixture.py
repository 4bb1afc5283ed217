"""Writes the files of a cluster that was killed in mid-transfer, as the input of test_upgrade.py.

    OBT_BINARY=RELEASED_BINARY python3 tests/system/release_fixture.py tests/system/releases/VERSION.tar.xz

The archive's keys are generated for it, and protect nothing.
"""

import json
import random
import re
import sys
import tarfile
import tempfile
import tomllib
from pathlib import Path

from command_support import list_transfers, push_path
from lab_support import PLAN_HEADER, find_free_port, run_obt, wait_until
from plain_cluster import PlainCluster
from test_foreign_tar import send_directory

ENDPOINTS = ("sat-01", "archive-1")
LINK_RATE_MBPS = 0.5


class FixtureCluster(PlainCluster):
    """The cluster that `obt init` wrote to `directory`, on free ports."""

    def __init__(self, directory):
        super().__init__(directory, LINK_RATE_MBPS)
        self.processes = {}
        listen_ports = iter(self.ports.values())
        text = self.cluster_file.read_text()
        text = re.sub(r"listen = .*", lambda _: f'listen = "127.0.0.1:{next(listen_ports)}"', text)
        text = re.sub(r"api = .*", lambda _: f'api = "127.0.0.1:{find_free_port()}"', text)
        self.cluster_file.write_text(text)
        self.nodes = {node["name"]: node for node in tomllib.loads(text)["nodes"]}

    def start_node(self, node):
        self.processes[node] = self.start_process("serve", "--cluster", self.cluster_file, "--node", node)
        wait_until(lambda: self.run_command(node, "status", expected_status=None).returncode == 0)

    def kill_node(self, node):
        self.processes[node].kill()
        self.processes[node].wait()

    def run_json(self, node, *arguments, **options):
        return json.loads(self.run_command(node, *arguments, "--json", **options).stdout)


def write_sources(directory):
    (directory / "tree/empty").mkdir(parents=True)
    line_counts = {"small": 10, "large": 15_000, "staged": 15_000, "text-shard": 5_000}
    for name, line_count in (line_counts | {"tree/weights": 100}).items():
        (directory / name).write_text("".join(f"{name} {index:012}\n" for index in range(line_count)))
    (directory / "random-shard").write_bytes(random.Random(1).randbytes(200_000))
    (directory / "partial").write_bytes(random.Random(2).randbytes(400_000) + bytes(100_000))


def insert_slow_link(cluster):
    downlink_port, uplink_port = cluster.start_link(cluster.ports["sat-01"], cluster.ports["gs-01"])
    with cluster.cluster_file.open("a") as output:
        for source, target, port in (("sat-01", "gs-01", downlink_port), ("gs-01", "sat-01", uplink_port)):
            output.write(f'[[links]]\nfrom = "{source}"\nto = "{target}"\naddress = "127.0.0.1:{port}"\n')


def pull_shard(cluster, name, *arguments, node="sat-01"):
    return cluster.run_json(node, "pull", name, "--stream", "shards", *arguments)


def wait_for_progress(cluster, transfer):
    def get_custody_bytes():
        return cluster.run_json("sat-01", "status", transfer["id"])["custody_bytes"]

    initial_bytes = get_custody_bytes()
    wait_until(lambda: get_custody_bytes() > initial_bytes)


def add_final_transfers(cluster, sources):
    """Also starts the station, so the abandonment precedes the first contact."""
    cluster.run_command("sat-01", "abandon", push_path(cluster, sources / "small")["id"])
    push_path(cluster, sources / "large", "--deadline", "1ms", "--if-infeasible", "refuse", expected_status=3)
    cluster.start_node("gs-01")
    for name in ("small", "large", "tree"):
        push_path(cluster, sources / name, "--idempotency-key", name, "--wait")
    send_directory(cluster, "sat-01", "/v1/pushes?stream=foreign&name=tree", sources / "tree")
    wait_until((cluster.directory / "archive/objects/sat-01/foreign/00000001/tree").exists)
    for name in ("text-shard", "deleted-shard"):
        cluster.run_command("archive-1", "put", sources / "large", name)
    cluster.run_command("archive-1", "rm", "shards/deleted-shard")
    for name in ("text-shard", "random-shard", "tree"):
        cluster.run_command("archive-1", "put", sources / name, name)
    pull_shard(cluster, "text-shard", "--wait")


def add_interrupted_transfers(cluster, sources):
    """Kills all nodes. A foreign file stops one publication after its intent."""
    foreign_file = cluster.directory / "archive/objects/sat-01/blocked"
    foreign_file.touch()
    push_path(cluster, sources / "staged", stream="blocked")
    records = cluster.directory / "archive/records/sat-01"
    wait_until(lambda: any(b"blocked" in path.read_bytes() for path in records.glob("*.intent")))
    partial_push = push_path(cluster, sources / "partial", "--idempotency-key", "partial")
    wait_for_progress(cluster, partial_push)
    wait_for_progress(cluster, pull_shard(cluster, "random-shard"))
    cluster.kill_node("archive-1")
    for _ in range(3):  # The first signals may cover only ranges that the gateway has too.
        wait_for_progress(cluster, partial_push)
    cluster.kill_node("gs-01")
    cluster.kill_node("sat-01")
    return foreign_file


def add_queued_transfers(cluster, sources):
    push_path(cluster, sources / "tree", "--priority", 3)
    cluster.run_command("sat-01", "abandon", push_path(cluster, sources / "small")["id"])
    push_path(cluster, sources / "small")
    pull_shard(cluster, "tree", "--to", "sat-01", node="archive-1")


def write_cluster_files(directory):
    run_obt("init", directory)
    plan_file = directory / "plan.csv"
    # The only contact is over, so the files behave the same on any date.
    plan_file.write_text(f"{PLAN_HEADER}\nsat-01,gs-01,2020-01-01T00:00:00Z,2020-01-01T00:08:00Z,1,1\n")
    for options in ((), ("--rotate", "--force"), ("--rotate", "--force")):
        run_obt("keygen", *options, "--cluster", directory / "cluster.toml")
    sources = directory / "sources"
    write_sources(sources)
    original_text = (directory / "cluster.toml").read_text()
    with FixtureCluster(directory) as cluster:
        insert_slow_link(cluster)
        for node in ENDPOINTS:
            cluster.start_node(node)
        cluster.run_command("archive-1", "plan", "load", plan_file)
        add_final_transfers(cluster, sources)
        run_obt("archive", "copy", directory / "backup", "--cluster", cluster.cluster_file)
        foreign_file = add_interrupted_transfers(cluster, sources)
        for node in ENDPOINTS:
            cluster.start_node(node)
        add_queued_transfers(cluster, sources)
        statuses = {node: list_transfers(cluster, node) for node in ENDPOINTS}
        for node in ENDPOINTS:
            cluster.kill_node(node)
    foreign_file.unlink()
    for path in directory.glob("archive/reserve/*"):  # Random bytes that only hold space.
        path.write_bytes(bytes(path.stat().st_size))
    assert (
        sum(status["state"] == "queued" and status["custody_bytes"] > 0 for status in statuses["sat-01"]) == 2
    )
    (directory / "statuses.json").write_text(json.dumps(statuses, indent=1))
    (directory / "cluster.toml").write_text(original_text)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory, tarfile.open(sys.argv[1], "w:xz") as archive:
        write_cluster_files(Path(temporary_directory))
        archive.add(temporary_directory, ".")
