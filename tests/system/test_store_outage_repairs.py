"""What an outage of an intact store costs the downlink."""

import json
import time

import pytest
from archive_cluster import archive_cluster as cluster  # noqa: F401
from archive_cluster import remove_path
from command_support import get_token_header, open_connection, send_request
from lab_support import wait_until
from test_file_states import count_repair_bytes
from test_store_restore import exchange_custody_signals, publish_without_telling_the_node

# ruff: noqa: F811


def is_in_contact(cluster, node, peer):
    headers = get_token_header(cluster, node)
    links = json.loads(send_request(open_connection(cluster, node), "GET", "/v1/links", headers=headers)[1])[
        "links"
    ]
    return any(link["peer"] == peer and link["state"] == "open" for link in links)


def publish_and_unmount_store(cluster):
    """Stops every node. Returns a published push of which the satellite has not heard."""
    cluster.publish_file("a")
    transfer = publish_without_telling_the_node(cluster, "b")
    wait_until(lambda: not cluster.get_status(transfer, "gs-01"))
    cluster.run_command("gs-01", "inhibit", "--cancel")  # It returns after a commit of the journal.
    cluster.kill_nodes("gs-01", "archive-1")
    cluster.store.rename(cluster.directory / "unmounted")
    cluster.store.mkdir()
    return transfer


@pytest.mark.parametrize("cluster", ["directory"], indirect=True)
@pytest.mark.parametrize("gateways", [(), ("archive-1",)])
def test_published_push_is_not_sent_again_through_a_restarted_station_without_a_gateway(cluster, gateways):
    transfer = publish_and_unmount_store(cluster)
    cluster.start_nodes("gs-01", *gateways, "sat-01")
    successor = cluster.submit_file("c")
    wait_until(lambda: cluster.get_status(successor, "sat-01")["custody_bytes"] == 1)
    time.sleep(3)  # The node audits a restarted station at once.
    assert cluster.get_status(transfer, "sat-01")["custody_bytes"] == 1
    assert count_repair_bytes(cluster) == 0


@pytest.mark.parametrize("cluster", ["directory"], indirect=True)
def test_published_push_is_not_sent_again_after_restarts_without_the_store(cluster):
    transfer = publish_and_unmount_store(cluster)
    cluster.start_nodes("gs-01", "archive-1")
    wait_until(
        lambda: "store_empty" in cluster.list_problem_kinds() and is_in_contact(cluster, "gs-01", "archive-1")
    )
    cluster.start_nodes("sat-01")
    exchange_custody_signals(cluster)
    time.sleep(5)  # The node audits its oldest push more often than that.
    remove_path(cluster.store)
    (cluster.directory / "unmounted").rename(cluster.store)
    cluster.wait_for_file(transfer)
    assert count_repair_bytes(cluster) == 0
