"""A pending prefix in orbit through an upgrade and the loss of its disk."""

from pathlib import Path

import pytest
from archive_cluster import remove_path
from lab_support import wait_until
from mixed_cluster import MixedCluster, requires_old_release

SHARD_COUNT = 1030  # More than a node keeps open.


@pytest.fixture
def cluster(tmp_path):
    cluster = MixedCluster(tmp_path)
    try:
        yield cluster
    finally:
        cluster.kill_nodes(*cluster.processes)


def request_blocked_prefix(cluster, directory):
    """Returns the ids of a prefix and of a later pull. Both wait for the shard `first`."""
    (directory / "set").mkdir()
    for index in range(SHARD_COUNT):
        (directory / "set" / f"{index:04}").write_text(str(index))
    cluster.run_command("archive-1", "put", directory / "set", "set", "--each")
    cluster.run_command("sat-01", "pull", "first", "--stream", "data")
    prefix_id = cluster.run_json("sat-01", "pull", "set/", "--stream", "data")["transfers"][-1]["id"]
    wait_until(lambda: cluster.run_json("sat-01", "status", prefix_id)["reason"].startswith("7 of its"))
    return prefix_id, cluster.run_json("sat-01", "pull", "set/0000", "--stream", "data")["id"]


@requires_old_release
def test_prefix_of_the_previous_release_finishes(cluster, tmp_path):
    cluster.configure_nodes({"sat-01": 1, "gs-01": 11, "archive-1": 21})
    cluster.start_nodes(*cluster.nodes)
    prefix_id, single_id = request_blocked_prefix(cluster, tmp_path)
    for node in ("archive-1", "gs-01", "sat-01"):
        cluster.upgrade_nodes(node)
    cluster.kill_nodes("sat-01")
    cluster.start_nodes("sat-01")
    cluster.run_command("archive-1", "put", tmp_path / "set/0000", "first")
    for transfer_id in (prefix_id, single_id):
        cluster.run_command("archive-1", "wait", transfer_id, "--timeout", 100)
    files = cluster.run_json("sat-01", "ls", "data", "--limit", 0)["files"]
    assert [int(Path(file["path"]).read_text()) for file in files] == [0, *range(SHARD_COUNT), 0]


def test_ground_refuses_a_prefix_that_was_lost_with_its_disk(start_cluster, tmp_path):
    cluster = start_cluster()
    (tmp_path / "shard").write_text("content")
    cluster.run_command("archive-1", "put", tmp_path / "shard", "set/shard")
    cluster.run_command("sat-01", "pull", "missing", "--stream", "data")
    prefix_id = cluster.run_json("sat-01", "pull", "set/", "--stream", "data")["transfers"][-1]["id"]
    wait_until(lambda: len(cluster.run_json("archive-1", "status")["transfers"]) == 3)
    cluster.kill_node("sat-01")
    remove_path(Path(cluster.nodes["sat-01"]["data_directory"]))
    cluster.restart_node("sat-01")
    refusal = cluster.run_json("archive-1", "wait", prefix_id, "--timeout", 60, expected_status=3)
    assert "lost it with its disk" in refusal["reason"]
