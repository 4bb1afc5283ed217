"""Clients of a node that stops answering without closing its connections."""

import json
import time
from pathlib import Path

from command_support import FUTURE_CONTACT, get_token_header, open_connection, push_path, write_random_file
from lab_support import wait_until

KEEP_ALIVE_TIMER = "02:"  # The prefix of the `tr:tm->when` column of /proc/net/tcp.


def has_keep_alive_timer(remote_port):
    rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()]
    return any(row[2].endswith(f":{remote_port:04X}") and row[5].startswith(KEEP_ALIVE_TIMER) for row in rows)


def test_waiting_submission_uses_tcp_keep_alive(cluster, tmp_path):
    """Without the probes, a command waits forever for a node that lost power after it read the request."""
    api_port = int(cluster.nodes["sat-01"]["api"].rpartition(":")[2])
    with cluster.pause_node("sat-01"):
        client = cluster.start_command(
            "sat-01", "push", write_random_file(tmp_path / "file", 10), "--stream", "s"
        )
        wait_until(lambda: has_keep_alive_timer(api_port))
    assert client.wait() == 0


def test_deadline_that_passes_during_a_pause_is_late_in_the_first_reply(start_cluster, tmp_path):
    cluster = start_cluster(contacts=FUTURE_CONTACT)
    headers = get_token_header(cluster, "sat-01")
    connection = open_connection(cluster, "sat-01")
    push_path(cluster, write_random_file(tmp_path / "file"), "--deadline", "1s")
    with cluster.pause_node("sat-01"):
        time.sleep(1)
        connection.request("GET", "/v1/status", headers=headers)
    assert json.load(connection.getresponse())["transfers"][0]["deadline_status"] == "late"
