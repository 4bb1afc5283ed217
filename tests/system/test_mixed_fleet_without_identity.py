"""The tests of test_mixed_fleet.py for a fleet of release 23e9e9e, whose store has no identity."""

import pytest
from archive_cluster import ArchiveCluster, remove_path
from lab_support import OLD_RELEASES, start_obt
from mixed_cluster import MixedCluster
from test_mixed_fleet import (  # noqa: F401
    test_old_gateway_with_an_empty_disk_continues,
    test_transfers_continue_after_a_restore,
)

OLD_BINARY = OLD_RELEASES / "23e9e9e"
pytestmark = pytest.mark.skipif(not OLD_BINARY.exists(), reason="`make old-release` has not run")


class UnidentifiedCluster(MixedCluster):
    """Commands use the current release."""

    run_tool = ArchiveCluster.run_tool
    run_command = ArchiveCluster.run_command

    def __init__(self, directory):
        super().__init__(directory)
        remove_path(self.store)
        self.remove_archive_id()
        self.old_cluster_file = directory / "old-cluster.toml"
        self.old_cluster_file.write_text(self.cluster_file.read_text())

    def start_command(self, node, *arguments, **options):
        if node in self.upgraded_nodes:
            return super().start_command(node, *arguments, **options)
        arguments += ("--cluster", self.old_cluster_file, "--node", node)
        return start_obt(*arguments, binary=OLD_BINARY, **options)


@pytest.fixture
def cluster(request, tmp_path):
    cluster = UnidentifiedCluster(tmp_path)
    try:
        cluster.upgrade_between_transfers(*request.param.split())
        cluster.format_store()
        yield cluster
    finally:
        cluster.kill_nodes(*cluster.processes)
