"""What an outage of an intact store costs the downlink."""

import re
import time

import pytest
from archive_cluster import archive_cluster as cluster  # noqa: F401
from command_support import open_connection, send_request
from lab_support import wait_until
from test_store_restore import publish_without_telling_the_node

# ruff: noqa: F811


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="the gateway's audit reply claims none of the push"
)
@pytest.mark.parametrize("cluster", ["directory"], indirect=True)
def test_published_push_is_not_sent_again_after_restarts_without_the_store(cluster):
    cluster.publish_file("a")
    transfer = publish_without_telling_the_node(cluster, "b")
    wait_until(lambda: not cluster.get_status(transfer, "gs-01"))
    cluster.kill_nodes("gs-01", "archive-1")
    cluster.store.rename(cluster.directory / "unmounted")
    cluster.store.mkdir()
    cluster.start_nodes("gs-01", "archive-1", "sat-01")
    end_time = time.monotonic() + 60
    while time.monotonic() < end_time:
        metrics = send_request(open_connection(cluster, "sat-01"), "GET", "/metrics")[1].decode()
        if float(re.search(r"^obt_repair_bytes_total (\S+)", metrics, re.MULTILINE)[1]) > 0:
            pytest.fail("sat-01 has sent acknowledged bytes again")
        time.sleep(0.2)
