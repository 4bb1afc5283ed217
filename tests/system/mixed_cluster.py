"""A cluster whose nodes run an earlier release until a test upgrades them."""

import pytest
from archive_cluster import ArchiveCluster
from lab_support import OBT, OBT_0_4_0, OLD_OBT

requires_old_release = pytest.mark.skipif(
    not (OLD_OBT.exists() and OBT_0_4_0.exists()), reason="`make old-release` has not run"
)


class MixedCluster(ArchiveCluster):
    """A node's commands use the same release as the node."""

    def __init__(self, directory, minio=None, old_binary=OLD_OBT):
        self.upgraded_nodes = set()
        self.old_binary = self.tool_binary = old_binary
        self.new_binary = OBT
        super().__init__(directory, minio)

    def run_tool(self, *arguments, **options):
        return super().run_tool(*arguments, **{"binary": self.tool_binary} | options)

    def select_binary(self, node):
        return {"binary": self.new_binary if node in self.upgraded_nodes else self.old_binary}

    def start_command(self, node, *arguments, **options):
        return super().start_command(node, *arguments, **self.select_binary(node) | options)

    def run_command(self, node, *arguments, **options):
        return super().run_command(node, *arguments, **self.select_binary(node) | options)

    def upgrade_nodes(self, *nodes):
        """Stops all of `nodes` before it starts any. Tools use the new release from then on."""
        self.kill_nodes(*(node for node in nodes if node in self.processes))
        self.upgraded_nodes.update(nodes)
        self.tool_binary = self.new_binary
        if self.old_binary == OBT_0_4_0:
            self.run_tool("keygen")  # It adds the payload key.
        self.start_nodes(*nodes)

    def upgrade_all_to_current_release(self):
        self.new_binary = OBT
        self.upgrade_nodes(*self.nodes)
