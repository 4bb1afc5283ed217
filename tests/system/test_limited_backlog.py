"""The stations and their links while a gateway rejects the backlog of a stream that lacks space."""

import re
import time
import tomllib

import pytest
from command_support import open_connection, push_path, send_request, write_random_file
from lab_support import OLD_OBT, find_free_port, wait_until
from plain_cluster import PlainCluster
from test_full_disks import MEBIBYTE, fleet, mount_disk, mount_shared_disk, push_blocked_backlog  # noqa: F401

# ruff: noqa: F811


@pytest.fixture
def shared_disk_fleet(mount_disk, fleet):
    fleet.configure_nodes({"sat-01": 1, "sat-02": 2, "gs-01": 11, "gs-02": 12, "archive-1": 21})
    mount_shared_disk(mount_disk, fleet, 250)
    return fleet


def add_link(fleet, source, target, port):
    with fleet.cluster_file.open("a") as file:
        file.write(f'[[links]]\nfrom = "{source}"\nto = "{target}"\naddress = "127.0.0.1:{port}"\n')


def route_backhaul(fleet, links, station):
    """Limits the station's link with archive-1 to the rate of `links`."""
    nodes = tomllib.loads(fleet.cluster_file.read_text())["nodes"]
    ports = {node["name"]: node["listen"].split(":")[1] for node in nodes}
    relay_ports = links.start_link(ports[station], ports["archive-1"])
    for pair, port in zip(((station, "archive-1"), ("archive-1", station)), relay_ports, strict=True):
        add_link(fleet, *pair, port)
        with fleet.cluster_file.open("a") as file:
            file.write('protocol = "compact"\n')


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


def test_satellite_does_not_send_a_rejected_backlog_again(shared_disk_fleet):
    create_rejected_backlog(shared_disk_fleet)
    shared_disk_fleet.start_nodes("gs-02")
    end_time = time.monotonic() + 90
    while time.monotonic() < end_time:
        metrics = send_request(open_connection(shared_disk_fleet, "sat-01"), "GET", "/metrics")[1].decode()
        assert float(re.search(r"^obt_repair_bytes_total (\S+)", metrics, re.MULTILINE)[1]) == 0
        time.sleep(0.5)


def test_rejected_backlog_leaves_a_thin_backhaul_to_other_streams(shared_disk_fleet, tmp_path):
    cluster = shared_disk_fleet
    with PlainCluster(tmp_path, rate_mbps=50) as links:
        route_backhaul(cluster, links, "gs-01")
        create_rejected_backlog(cluster)
        cluster.start_nodes("sat-02")
        path = write_random_file(tmp_path / "other", 20 * MEBIBYTE)  # It needs 4 s of the backhaul.
        cluster.run_command("sat-02", "push", path, "--stream", "other", "--wait", "--timeout", 25)


@pytest.mark.parametrize("has_own_traffic", [False, True])
def test_station_that_holds_second_copies_does_not_end_the_backlog_limit(
    mount_disk, fleet, tmp_path, has_own_traffic
):
    fleet.configure_nodes({"sat-01": 1, "sat-02": 2, "gs-01": 11, "gs-02": 12, "archive-1": 21})
    mount_shared_disk(mount_disk, fleet, 120)
    text = fleet.cluster_file.read_text()
    fleet.cluster_file.write_text(text.replace("id = 12\n", 'id = 12\nstorage_bytes = "20MB"\n'))
    for pair in (("sat-01", "gs-02"), ("sat-02", "gs-01")):  # Each satellite reaches only its own station.
        add_link(fleet, *pair, find_free_port())
        add_link(fleet, *reversed(pair), find_free_port())
    plan = fleet.directory / "plan.csv"  # A slow pass leaves most of gs-02's storage to second copies.
    plan.write_text(re.sub("sat-02,gs-01(.*),400,", r"sat-02,gs-02\1,10,", plan.read_text()))
    with PlainCluster(tmp_path, rate_mbps=8) as links:
        route_backhaul(fleet, links, "gs-02")
        fleet.start_nodes("sat-01", "gs-01", "archive-1")
        for name, size_bytes in (("old", 40 * MEBIBYTE), ("kept", MEBIBYTE)):
            fleet.wait_for_file(push_path(fleet, write_random_file(tmp_path / name, size_bytes), stream="s"))
        fleet.start_nodes("gs-02")
        blocked = push_blocked_backlog(fleet, tmp_path)
        wait_until(lambda: fleet.run_json("gs-02", "status")["storage"]["used_bytes"] > 12 * 10**6)
        time.sleep(11)  # No timeout may admit the backlog meanwhile.
        if has_own_traffic:
            fleet.start_nodes("sat-02")
            path = write_random_file(tmp_path / "other", 4 * MEBIBYTE)
            fleet.run_command("sat-02", "push", path, "--stream", "other")
        time.sleep(6)
        fleet.run_command("archive-1", "prune", "--keep", 1)
        wait_until(lambda: fleet.get_status(blocked)["state"] == "visible")


def test_station_that_a_paused_backlog_has_filled_forwards_other_streams(mount_disk, fleet, tmp_path):
    mount_shared_disk(mount_disk, fleet, 100)
    text = fleet.cluster_file.read_text()
    fleet.cluster_file.write_text(text.replace("id = 11\n", 'id = 11\nstorage_bytes = "20MB"\n'))
    fleet.start_nodes("sat-01", "gs-01")
    (tmp_path / "oversized").write_bytes(bytes(120 * MEBIBYTE))
    oversized = push_path(fleet, tmp_path / "oversized", stream="blocked")
    successor = push_path(fleet, write_random_file(tmp_path / "file", 22 * MEBIBYTE), stream="blocked")
    wait_until(lambda: fleet.get_status(successor, "sat-01")["reason_code"] == "waiting_for_station_storage")
    fleet.start_nodes("archive-1")
    fleet.wait_for_file(push_path(fleet, write_random_file(tmp_path / "file", 8 * MEBIBYTE)))
    for node in ("sat-01", "archive-1"):
        wait_until(lambda node=node: "No space left" in fleet.get_status(oversized, node)["reason"])
    fleet.run_command("archive-1", "abandon", oversized["id"])
    fleet.wait_for_file(successor)
    wait_until(lambda: "publication_blocked" not in fleet.list_problem_kinds())


@pytest.mark.skipif(not OLD_OBT.exists(), reason="`make old-release` has not run")
@pytest.mark.parametrize("old_nodes", [["sat-01"], ["sat-01", "gs-01"]])
def test_nodes_of_the_old_release_deliver_a_paused_backlog(mount_disk, fleet, tmp_path, old_nodes):
    mount_shared_disk(mount_disk, fleet, 150)
    text = fleet.cluster_file.read_text()
    fleet.cluster_file.write_text(text.replace("id = 11\n", 'id = 11\nstorage_bytes = "20MB"\n'))
    fleet.start_nodes(*(set(fleet.nodes) - set(old_nodes)))
    for node in old_nodes:
        fleet.processes[node] = fleet.start_command(node, "serve", binary=OLD_OBT, stdout=None)
        wait_until(lambda node=node: fleet.is_serving(node))
    filler = write_random_file(fleet.directory / "disk/filler", 80 * MEBIBYTE)
    (tmp_path / "compressible").write_bytes(bytes(60 * MEBIBYTE))
    push_path(fleet, tmp_path / "compressible", stream="blocked")
    wait_until(lambda: "publication_blocked" in fleet.list_problem_kinds())
    for _ in range(8):  # They exceed the station's storage.
        successor = push_path(fleet, write_random_file(tmp_path / "file", 4 * MEBIBYTE), stream="blocked")
    fleet.wait_for_file(push_path(fleet, write_random_file(tmp_path / "file", 8 * MEBIBYTE)))
    filler.unlink()
    fleet.wait_for_file(successor)
