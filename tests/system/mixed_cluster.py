"""A cluster whose nodes run release 0.4.0 until a test upgrades them."""

import pytest
from archive_cluster import ArchiveCluster
from lab_support import OBT, OLD_OBT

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
        """Stops all of `nodes` before it starts any. Tools use the current release from then on."""
        self.kill_nodes(*(node for node in nodes if node in self.processes))
        self.upgraded_nodes.update(nodes)
        self.tool_binary = OBT
        self.start_nodes(*nodes)
