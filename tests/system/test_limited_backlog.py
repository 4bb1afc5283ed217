"""What it costs the links while a gateway rejects the backlog of a stream that lacks space."""

import re
import time
import tomllib

import pytest
from command_support import open_connection, push_path, send_request, write_random_file
from lab_support import wait_until
from plain_cluster import PlainCluster
from test_full_disks import MEBIBYTE, fleet, mount_disk, mount_shared_disk  # noqa: F401

# ruff: noqa: F811


@pytest.fixture
def shared_disk_fleet(mount_disk, fleet):
    fleet.configure_nodes({"sat-01": 1, "sat-02": 2, "gs-01": 11, "gs-02": 12, "archive-1": 21})
    mount_shared_disk(mount_disk, fleet, 250)
    return fleet


def create_rejected_backlog(fleet):
    """Starts sat-01, gs-01 and archive-1. The station acknowledges more than the gateway's free space."""
    fleet.start_nodes("sat-01", "gs-01", "archive-1")
    path = fleet.directory / "file"
    path.write_bytes(bytes(260 * MEBIBYTE))
    push_path(fleet, path, stream="blocked")
    wait_until(lambda: "publication_blocked" in fleet.list_problem_kinds())
    for _ in range(60):
        successor = push_path(fleet, write_random_file(path, 5 * MEBIBYTE), stream="blocked")
    wait_until(lambda: fleet.get_status(successor, "sat-01")["custody_bytes"] == 5 * MEBIBYTE)


@pytest.mark.xfail(strict=True, reason="the station looks failed, because it forwards nothing")
def test_satellite_does_not_send_a_rejected_backlog_again(shared_disk_fleet):
    create_rejected_backlog(shared_disk_fleet)
    shared_disk_fleet.start_nodes("gs-02")
    end_time = time.monotonic() + 90
    while time.monotonic() < end_time:
        metrics = send_request(open_connection(shared_disk_fleet, "sat-01"), "GET", "/metrics")[1].decode()
        assert float(re.search(r"^obt_repair_bytes_total (\S+)", metrics, re.MULTILINE)[1]) == 0
        time.sleep(0.5)


@pytest.mark.xfail(strict=True, reason="the station retries the rejected ranges")
def test_rejected_backlog_leaves_a_thin_backhaul_to_other_streams(shared_disk_fleet, tmp_path):
    cluster = shared_disk_fleet
    text = cluster.cluster_file.read_text()
    ports = {node["name"]: node["listen"].split(":")[1] for node in tomllib.loads(text)["nodes"]}
    with PlainCluster(tmp_path, rate_mbps=50) as links:
        relay_ports = links.start_link(ports["gs-01"], ports["archive-1"])
        pairs = (("gs-01", "archive-1"), ("archive-1", "gs-01"))
        for (source, target), port in zip(pairs, relay_ports, strict=True):
            text += (
                f'[[links]]\nfrom = "{source}"\nto = "{target}"\naddress = "127.0.0.1:{port}"\n'
                'protocol = "compact"\n'
            )
        cluster.cluster_file.write_text(text)
        create_rejected_backlog(cluster)
        cluster.start_nodes("sat-02")
        path = write_random_file(tmp_path / "other", 20 * MEBIBYTE)  # It needs 4 s of the backhaul.
        cluster.run_command("sat-02", "push", path, "--stream", "other", "--wait", "--timeout", 25)
