"""A cluster whose nodes run release 0.3.0 until a test upgrades them."""

import pytest
from archive_cluster import ArchiveCluster
from lab_support import OLD_OBT

requires_old_release = pytest.mark.skipif(not OLD_OBT.exists(), reason="`make old-release` has not run")


class MixedCluster(ArchiveCluster):
    """A node's commands use the same release as the node."""

    def __init__(self, directory, minio=None):
        self.upgraded_nodes = set()
        self.tool_binary = OLD_OBT
        super().__init__(directory, minio)

    def run_tool(self, *arguments, **options):
        return super().run_tool(*arguments, **{"binary": self.tool_binary} | options)

    def select_binary(self, node):
        return {} if node in self.upgraded_nodes else {"binary": OLD_OBT}

    def start_command(self, node, *arguments, **options):
        return super().start_command(node, *arguments, **self.select_binary(node) | options)

    def run_command(self, node, *arguments, **options):
        return super().run_command(node, *arguments, **self.select_binary(node) | options)

    def upgrade_nodes(self, *nodes):
        for node in nodes:
            self.kill_nodes(node)
            self.upgraded_nodes.add(node)
            self.start_nodes(node)

    def upgrade_between_transfers(self, *nodes):
        """Starts the fleet. A push and a pull run before and after the upgrade."""
        self.start_nodes(*self.nodes)
        self.publish_file("a")
        self.run_command("archive-1", "put", self.directory / "a", "shard")
        self.pull_shard()
        self.upgrade_nodes(*nodes)
        assert (self.publish_file("b")["sequence"], self.pull_shard()) == (2, 2)

    def pull_shard(self):
        return self.wait_for_file(self.run_json("sat-01", "pull", "shard", "--stream", "s"))["sequence"]
