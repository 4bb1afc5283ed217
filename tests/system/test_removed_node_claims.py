"""A pending restore to an orbital node that has left the fleet, at a gateway with a new disk."""

import pytest
from archive_cluster import archive_cluster as cluster  # noqa: F401
from lab_support import wait_until

# ruff: noqa: F811

pytestmark = pytest.mark.parametrize("cluster", ["directory"], indirect=True)
GROUND_NODES = {"gs-01": 11, "archive-1": 21}


@pytest.fixture
def claimed_file(cluster):
    """The file and its pull."""
    file = cluster.publish_file("a")
    cluster.kill_nodes("sat-01")
    arguments = ("pull", "objects/sat-01/s/1", "--stream", "r", "--to", "sat-01")
    (pull,) = cluster.run_json("archive-1", *arguments)["transfers"]
    for node in GROUND_NODES:
        cluster.wipe_node(node)
    cluster.configure_nodes(GROUND_NODES | {"sat-02": 2})
    cluster.start_nodes(*GROUND_NODES)
    wait_until(cluster.list_files)
    return file, pull


@pytest.mark.xfail(strict=True, reason="a removed node looks like one that only another gateway knows yet")
def test_pull_of_a_removed_node_blocks_no_deletion(cluster, claimed_file):
    cluster.run_command("archive-1", "rm", claimed_file[0]["id"])


def test_remedy_ends_the_pull_of_a_removed_node(cluster, claimed_file):
    file, pull = claimed_file
    assert (
        "add that node again" in cluster.run_command("archive-1", "rm", file["id"], expected_status=1).stderr
    )
    cluster.configure_nodes(GROUND_NODES | {"sat-01": 1})
    cluster.start_nodes(*GROUND_NODES)
    cluster.run_command("archive-1", "decommission", "sat-01")
    wait_until(lambda: cluster.get_status(pull))
    cluster.run_command("archive-1", "abandon", pull["id"])
    wait_until(lambda: cluster.get_status(pull)["state"] == "abandoned")
    cluster.run_command("archive-1", "rm", file["id"])
