"""A fleet that release 0.3.0 created, upgraded in part."""

import os
from pathlib import Path

import pytest
from lab_support import OLD_RELEASES, run_obt, wait_until
from mixed_cluster import MixedCluster, requires_old_release
from test_pull_contents import publish_content, put_shard, request_pull
from test_store_restore import create_backup, restore_backup, wait_for_state

pytestmark = requires_old_release


@pytest.fixture
def cluster(request, tmp_path):
    """The parameter names the upgraded nodes."""
    cluster = MixedCluster(tmp_path)
    try:
        cluster.upgrade_between_transfers(*request.param.split())
        yield cluster
    finally:
        cluster.kill_nodes(*cluster.processes)


@pytest.mark.parametrize("cluster", ["archive-1", "archive-1 gs-01", "archive-1 sat-01"], indirect=True)
def test_transfers_continue_after_a_restore(cluster):
    create_backup(cluster)
    lost = cluster.publish_file("c")
    cluster.pull_shard()
    restore_backup(cluster, "restored")
    cluster.accept_rollback()
    assert (cluster.publish_file("d")["sequence"], cluster.pull_shard()) == (4, 4)
    wait_for_state(cluster, lost, "failed")


@pytest.mark.parametrize("cluster", ["sat-01 gs-01"], indirect=True)
def test_old_gateway_with_an_empty_disk_continues(cluster):
    cluster.wipe_node("archive-1")
    cluster.start_nodes("archive-1")
    assert cluster.publish_file("c")["sequence"] == 3


@pytest.mark.parametrize("cluster", ["", "archive-1", "gs-01", "archive-1 gs-01"], indirect=True)
def test_pending_pulls_and_commands_survive_the_next_upgrade(cluster):
    contents = [os.urandom(300_000) for _ in range(3)]
    cluster.kill_nodes("sat-01")
    pulls = []
    for content in contents:
        put_shard(cluster, content)
        pulls.append(request_pull(cluster, "shard", "--idempotency-key", "key"))
    restore = request_pull(cluster, "objects/sat-01/s/latest")
    cluster.run_command("archive-1", "priority", pulls[2]["id"], 5)
    cluster.run_command("archive-1", "abandon", pulls[1]["id"], "--predecessors")
    cluster.start_nodes("sat-01")
    cluster.upgrade_nodes(
        next(node for node in reversed(cluster.nodes) if node not in cluster.upgraded_nodes)
    )
    cluster.run_command("archive-1", "wait", restore["id"], "--timeout", 60)
    assert request_pull(cluster, "shard", "--idempotency-key", "key")["id"] == pulls[2]["id"]
    paths = sorted(cluster.get_data_directory("sat-01").glob("inbox/ground/*/*"))
    assert [path.read_bytes() for path in paths] == [*contents[1:], b"b"]
    assert paths[-1].name == "b"
    assert cluster.get_status(pulls[2], "sat-01")["priority"] == 5


@pytest.mark.parametrize("cluster", ["archive-1 gs-01"], indirect=True)
def test_old_node_confirms_a_priority_after_one_that_came_with_the_offer(cluster):
    cluster.kill_nodes("sat-01")
    pull = request_pull(cluster, "missing", expected_status=None)
    cluster.run_command("archive-1", "priority", pull["id"], 5)
    cluster.start_nodes("sat-01")
    wait_until(lambda: cluster.get_status(pull, "sat-01").get("priority") == 5)
    cluster.run_command("archive-1", "priority", pull["id"], 7)
    wait_until(lambda: cluster.get_status(pull, "sat-01")["priority"] == 7)
    cluster.publish_file("c")  # Its round trip also carries the confirmation.
    cluster.run_command("sat-01", "priority", pull["id"], 9)
    wait_until(lambda: cluster.get_status(pull)["priority"] == 9)


@pytest.mark.skipif(not (OLD_RELEASES / "23e9e9e").exists(), reason="`make old-release` has not run")
def test_restore_has_its_file_name_on_a_node_of_23e9e9e(tmp_path, monkeypatch):
    monkeypatch.setattr("mixed_cluster.OLD_OBT", OLD_RELEASES / "23e9e9e")
    monkeypatch.setattr(MixedCluster, "format_store", lambda cluster: None)
    cluster = MixedCluster(tmp_path)
    try:
        cluster.start_nodes(*cluster.nodes)
        publish_content(cluster, b"weights\n" * 100_000)
        cluster.kill_nodes("archive-1")
        run_obt("archive", "format", "--cluster", cluster.cluster_file)
        cluster.upgraded_nodes.add("archive-1")
        cluster.start_nodes("archive-1")
        arguments = ("objects/sat-01/s/latest", "--wait", "--idempotency-key", "key")
        pull = request_pull(cluster, *arguments)
        path = Path(pull["path"])
        assert (path.name, path.exists()) == ("model", True)
        assert pull["name"] == "objects/sat-01/s/00000001/model"
        assert request_pull(cluster, *arguments)["id"] == pull["id"]
    finally:
        cluster.kill_nodes(*cluster.processes)
