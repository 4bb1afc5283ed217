"""A fleet that release 23e9e9e created, upgraded in part. OBT_OLD_BINARY is the path of that release."""

import os
import subprocess

import pytest
from archive_cluster import ArchiveCluster, remove_path
from test_store_restore import create_backup, restore_backup, wait_for_state

OLD_BINARY = os.environ.get("OBT_OLD_BINARY")
pytestmark = pytest.mark.skipif(not OLD_BINARY, reason="OBT_OLD_BINARY is not set")


class MixedCluster(ArchiveCluster):
    def __init__(self, directory):
        super().__init__(directory, minio=None)
        remove_path(self.store)
        self.remove_archive_id()
        self.old_cluster_file = directory / "old-cluster.toml"
        self.old_cluster_file.write_text(self.cluster_file.read_text())
        self.old_nodes = set(self.nodes)

    def start_command(self, node, *arguments, **options):
        if node not in self.old_nodes:
            return super().start_command(node, *arguments, **options)
        return subprocess.Popen([OLD_BINARY, *arguments, "--cluster", self.old_cluster_file, "--node", node])

    def pull_shard(self):
        return self.wait_for_file(self.run_json("sat-01", "pull", "shard", "--stream", "s"))["sequence"]


@pytest.fixture
def cluster(request, tmp_path):
    """The parameter names the upgraded nodes. A push and a pull run before and after the upgrade."""
    cluster = MixedCluster(tmp_path)
    try:
        cluster.start_nodes(*cluster.nodes)
        cluster.publish_file("a")
        cluster.run_command("archive-1", "put", tmp_path / "a", "shard")
        cluster.pull_shard()
        for node in request.param.split():
            cluster.kill_nodes(node)
            cluster.old_nodes.remove(node)
            cluster.start_nodes(node)
        assert (cluster.publish_file("b")["sequence"], cluster.pull_shard()) == (2, 2)
        cluster.format_store()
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
