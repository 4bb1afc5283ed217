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


def test_abandonment_ends_the_pull_of_a_removed_node(cluster, claimed_file):
    file, pull = claimed_file
    # Another gateway may serve the node, so the claim holds until an operator ends it.
    message = cluster.run_command("archive-1", "rm", file["id"], expected_status=1).stderr
    assert f"pull {pull['id']} still reads" in message
    replies = [cluster.run_json("archive-1", "abandon", pull["id"]) for _ in range(2)]
    assert replies[0] == replies[1]
    assert replies[0]["state"] == "abandoned"
    cluster.run_command("archive-1", "rm", file["id"])
    cluster.configure_nodes(GROUND_NODES | {"sat-01": 1})
    cluster.start_nodes(*GROUND_NODES)
    wait_until(lambda: cluster.get_status(pull).get("state") == "abandoned")
