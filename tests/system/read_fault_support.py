"""A cluster whose nodes run on disks that a test can make fail."""

import errno
import os
import subprocess
from pathlib import Path

import pytest
from archive_cluster import ArchiveCluster
from command_support import hash_file, push_path, write_random_file
from lab_support import wait_until

OUTAGE_RULES = {"EIO": ("read", errno.EIO), "EACCES": ("open", errno.EACCES)}


class FaultyCluster(ArchiveCluster):
    """Only the nodes preload failing_paths.cpp and unreadable_blocks.cpp."""

    def __init__(self, directory, libraries):
        self.rules_path = directory / "fault_rules"
        self.count_path = directory / "fault_rules.count"
        self.environment = os.environ | {
            "LD_PRELOAD": libraries,
            "OBT_TEST_FAULT_RULES": str(self.rules_path),
        }
        self.pushes = []
        super().__init__(directory, None)

    def start_command(self, node, *arguments, **options):
        if arguments[0] == "serve":
            options["env"] = self.environment
        return super().start_command(node, *arguments, **options)

    def set_fault(self, operation, error_number, *globs):
        self.count_path.write_text("")
        self.rules_path.write_text("".join(f"{operation} {error_number} {glob}\n" for glob in globs))

    def clear_fault(self):
        self.rules_path.unlink(missing_ok=True)

    def count_faults(self):
        return self.count_path.stat().st_size

    def try_start_node(self, node):
        """Returns False if the node has exited."""
        process = self.processes[node] = self.start_command(node, "serve", stdout=None)
        wait_until(
            lambda: (
                process.poll() is not None
                or self.run_command(node, "plan", "show", expected_status=None).returncode == 0
            )
        )
        return process.poll() is None

    def push_random_file(self, size_bytes, stream="checkpoints"):
        source = write_random_file(self.directory / f"source-{len(self.pushes)}", size_bytes)
        self.pushes.append(push_path(self, source, stream=stream))

    def check_pushes(self):
        for push in self.pushes:
            self.wait_for_file(push)
            assert hash_file(self.get_status(push)["path"]) == push["sha256"]


@pytest.fixture(scope="session")
def fault_libraries(tmp_path_factory, preload_library):
    path = tmp_path_factory.mktemp("preload") / "failing_paths.so"
    source = Path(__file__).with_name("failing_paths.cpp")
    subprocess.run(["g++", "-std=c++20", "-shared", "-fPIC", "-o", path, source], check=True)
    return f"{path} {preload_library}"


@pytest.fixture
def faulty_cluster(tmp_path, fault_libraries):
    """Its nodes are not yet started."""
    cluster = FaultyCluster(tmp_path, fault_libraries)
    try:
        yield cluster
    finally:
        cluster.kill_nodes(*cluster.processes)


def start_with_pending_work(cluster):
    """Afterwards the store, the station and the satellite each have data that no other ground node has."""
    cluster.start_nodes(*cluster.nodes)
    cluster.push_random_file(100_000)
    cluster.run_command("archive-1", "put", write_random_file(cluster.directory / "shard"), "shard")
    cluster.run_command("sat-01", "pull", "shard", "--stream", "data", "--timeout", 60)
    cluster.check_pushes()
    for node in ("sat-01", "archive-1"):
        cluster.run_command(node, "token", "create", "job", "--role", "read")
    cluster.kill_nodes("archive-1")
    for size_bytes in (10, 3_000_000):
        cluster.push_random_file(size_bytes)
    wait_until(lambda: cluster.get_status(cluster.pushes[-1], "sat-01")["custody_bytes"] > 0)


def check_nothing_is_lost(cluster):
    cluster.check_pushes()
    pull = cluster.run_json("sat-01", "pull", "shard", "--stream", "data", "--timeout", 60)
    assert (pull["sequence"], hash_file(pull["path"])) == (2, hash_file(cluster.directory / "shard"))
    for node in ("sat-01", "archive-1"):
        wait_until(
            lambda node=node: "job" in cluster.run_command(node, "token", "list", expected_status=None).stdout
        )
    assert not list(cluster.directory.glob("data/*/quarantine")) + list(
        cluster.directory.glob("data/*/*.corrupt")
    )
