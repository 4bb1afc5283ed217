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
    cluster.kill_nodes("gs-01", "archive-1")
    cluster.store.rename(cluster.directory / "unmounted")
    cluster.store.mkdir()
    return transfer


@pytest.mark.xfail(
    raises=pytest.fail.Exception, reason="a satellite repairs at once if its station has no gateway yet"
)
@pytest.mark.parametrize("cluster", ["directory"], indirect=True)
def test_published_push_is_not_sent_again_after_simultaneous_restarts_without_the_store(cluster):
    publish_and_unmount_store(cluster)
    cluster.start_nodes("gs-01", "archive-1", "sat-01")
    end_time = time.monotonic() + 60
    while time.monotonic() < end_time:
        if count_repair_bytes(cluster) > 0:
            pytest.fail("sat-01 has sent acknowledged bytes again")
        time.sleep(0.2)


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
