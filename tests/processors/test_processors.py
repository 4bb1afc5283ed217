"""Nodes on other processors, under qemu-user. `make test-arm64` runs these tests."""

import os
import subprocess
from pathlib import Path

import pytest
from command_support import hash_file, push_path, read_tree, write_random_file
from lab_support import OBT, REPOSITORY, run_obt, wait_until
from release_fixture import FixtureCluster, pull_shard
from shard_support import SAMPLE_DIRECTORY, wait_for_recompression


@pytest.fixture
def fleet(tmp_path):
    run_obt("init", tmp_path / "fleet")
    run_obt("keygen", "--cluster", tmp_path / "fleet/cluster.toml")
    with FixtureCluster(tmp_path / "fleet") as cluster:
        yield cluster


def start_arm64_node(fleet, node):
    # With two cores a node has one link thread. qemu-user lacks the socket filter that more of them need.
    cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[:2]))
    emulator = [
        "taskset",
        "--cpu-list",
        cores,
        "qemu-aarch64",
        "-cpu",
        "cortex-a72",
        "-L",
        os.environ["ARM64_SYSROOT"],
    ]
    process = subprocess.Popen(
        [*emulator, REPOSITORY / "build-arm64/obt", "serve", "--cluster", fleet.cluster_file, "--node", node]
    )
    fleet.callback(process.wait)
    fleet.callback(process.kill)
    fleet.processes[node] = process
    wait_until(lambda: fleet.run_command(node, "status", expected_status=None).returncode == 0)


@pytest.mark.parametrize("arm64_node", ["sat-01", "archive-1"])
def test_files_cross_between_arm64_and_x86_64(fleet, tmp_path, arm64_node):
    for node in fleet.ports.keys() - {arm64_node}:
        fleet.start_node(node)
    start_arm64_node(fleet, arm64_node)
    (tmp_path / "text").write_text("".join(f"line {index}\n" for index in range(50_000)))
    for path in (write_random_file(tmp_path / "random", 1_000_000), tmp_path / "text"):
        transfer = push_path(fleet, path, "--wait")
        assert hash_file(fleet.run_json("archive-1", "status", transfer["id"])["path"]) == hash_file(path)
        fleet.run_command("archive-1", "put", path, path.name)
        assert hash_file(pull_shard(fleet, path.name, "--wait")["path"]) == hash_file(path)
    # It has gzip, zstd, snappy and JPEG data, which one processor unwraps and the other restores.
    put_bytes = fleet.run_json("archive-1", "put", SAMPLE_DIRECTORY, "formats")["payload_bytes"]
    payload_bytes = wait_for_recompression(fleet, "formats", put_bytes)
    transfer = pull_shard(fleet, "formats", "--wait")
    assert transfer["payload_bytes"] == payload_bytes < put_bytes / 2
    assert read_tree(Path(transfer["path"])) == read_tree(SAMPLE_DIRECTORY)


def test_data_directory_moves_from_arm64_to_x86_64(fleet, tmp_path):
    start_arm64_node(fleet, "sat-01")
    transfer = push_path(fleet, write_random_file(tmp_path / "file", 1_000_000))
    fleet.kill_node("sat-01")
    for node in fleet.ports:
        fleet.start_node(node)
    assert fleet.run_json("sat-01", "wait", transfer["id"], "--timeout", 60)["state"] == "visible"


def test_processor_without_aes_ni_gets_a_message(fleet):
    command = [
        "qemu-x86_64",
        "-cpu",
        "qemu64",
        OBT,
        "serve",
        "--cluster",
        fleet.cluster_file,
        "--node",
        "sat-01",
    ]
    result = subprocess.run(command, capture_output=True, text=True, timeout=60)
    assert result.returncode == 1
    assert "obt needs AES-NI" in result.stderr
