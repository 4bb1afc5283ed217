"""Decommissions and drains across changes of disks, names and limits."""

import subprocess

import pytest
from archive_cluster import archive_cluster, copy_path, remove_path  # noqa: F401
from command_support import push_path, write_random_file
from lab_support import wait_until
from mixed_cluster import requires_old_release
from test_renames import start_old_release

pytestmark = pytest.mark.parametrize("archive_cluster", ["directory"], indirect=True)


@pytest.fixture
def cluster(archive_cluster):  # noqa: F811
    return archive_cluster


def test_old_station_disk_does_not_undo_the_cancellation_of_a_drain(cluster, tmp_path):
    cluster.run_command("gs-01", "drain", "--timeout", 60)
    cluster.kill_nodes("gs-01")
    copy_path(cluster.get_data_directory("gs-01"), tmp_path / "old_disk")
    cluster.start_nodes("gs-01")
    cluster.run_command("gs-01", "drain", "--cancel")
    cluster.publish_file("a")
    cluster.wipe_node("gs-01")
    copy_path(tmp_path / "old_disk", cluster.get_data_directory("gs-01"))
    cluster.start_nodes("gs-01")
    cluster.publish_file("b")


def test_earlier_cancellation_does_not_end_the_drain_of_a_new_disk(cluster):
    cluster.run_command("gs-01", "drain", "--timeout", 60)
    cluster.run_command("gs-01", "drain", "--cancel")
    cluster.publish_file("a")
    cluster.kill_nodes("archive-1")
    cluster.wipe_node("gs-01")
    cluster.start_nodes("gs-01")
    cluster.run_command("gs-01", "drain")
    cluster.kill_nodes("gs-01")
    records = set(cluster.store.glob("logs/commands/[0-9]*"))
    assert records
    cluster.start_nodes("gs-01", "archive-1")
    wait_until(lambda: set(cluster.store.glob("logs/commands/[0-9]*")) - records)  # The drain is logged.
    nodes = cluster.run_json("gs-01", "status")["nodes"]
    assert [node["state"] for node in nodes if node["name"] == "gs-01"] == ["draining"]
    cluster.run_command("gs-01", "drain", "--cancel")
    cluster.publish_file("b")


def test_decommission_follows_the_id_and_not_the_name(cluster):
    cluster.wipe_node("sat-01")
    cluster.kill_nodes("gs-01", "archive-1")
    cluster.start_nodes("archive-1")
    cluster.run_command("archive-1", "decommission", "sat-01")
    remove_path(cluster.directory / "keys/sat-01")
    cluster.configure_nodes({"sat-09": 1, "sat-01": 2, "gs-01": 11, "archive-1": 21})
    cluster.start_nodes("archive-1")

    def list_decommissioned_nodes():
        nodes = cluster.run_json("archive-1", "status")["nodes"]
        return [node["name"] for node in nodes if node["state"] == "out_of_service"]

    assert wait_until(list_decommissioned_nodes) == ["sat-09"]


def test_files_pass_through_a_station_whose_pins_exceed_its_lowered_limit(cluster, tmp_path):
    cluster.publish_file("first")  # A file beside an empty log would mean a rolled-back store.
    occupant = write_random_file(cluster.store / "objects/sat-01/blocked/00000001/other")
    pinned = push_path(cluster, write_random_file(tmp_path / "large", 4_000_000), stream="blocked")
    wait_until(lambda: cluster.get_status(pinned).get("custody_bytes", 0) >= 4_000_000)

    def is_pinned():
        storage = cluster.run_json("sat-01", "status")["storage"]
        return storage["evictable_bytes"] >= 4_000_000

    wait_until(is_pinned)
    cluster.kill_nodes("gs-01")
    text = cluster.cluster_file.read_text()
    cluster.cluster_file.write_text(
        text.replace('role = "station"', 'role = "station"\nstorage_bytes = 2000000')
    )
    cluster.start_nodes("gs-01")
    cluster.wait_for_file(push_path(cluster, tmp_path / "large"))
    occupant.unlink()
    cluster.wait_for_file(pinned)
    wait_until(lambda: cluster.run_json("gs-01", "status")["storage"]["capacity_bytes"] == 2_000_000)


def test_earlier_pass_does_not_end_a_decommission_under_clock_skew(cluster):
    cluster.kill_nodes("archive-1")
    cluster.start_nodes("archive-1", clock_offset_s=-300)
    cluster.publish_file("a")
    cluster.kill_nodes("sat-01")
    cluster.run_command("archive-1", "decommission", "sat-01")
    cluster.wipe_node("archive-1")
    cluster.start_nodes("archive-1")
    wait_until(lambda: any(not row["is_open"] for row in cluster.run_json("archive-1", "passes")["passes"]))
    cluster.run_command("gs-01", "drain", "--timeout", 60)  # Logged after any command that the pass caused.
    states = {node["name"]: node["state"] for node in cluster.run_json("archive-1", "status")["nodes"]}
    assert states["sat-01"] == "out_of_service"


def start_waiting_drain(cluster):
    cluster.kill_nodes("archive-1", "sat-01")
    process = cluster.start_command("gs-01", "drain", "--timeout", 60, stderr=subprocess.PIPE)
    assert "Waiting" in process.stderr.readline()
    return process


def test_waiting_drain_does_not_undo_its_cancellation(cluster):
    with start_waiting_drain(cluster) as process:
        cluster.run_command("gs-01", "drain", "--cancel")
        cluster.start_nodes("archive-1", "sat-01")
        assert process.wait() == 1 and "cancelled" in process.stderr.read()
    cluster.publish_file("a")


@requires_old_release
def test_drain_waits_for_a_station_of_the_old_release(cluster):
    cluster.wipe_node("gs-01")
    start_old_release(cluster, "gs-01")
    with start_waiting_drain(cluster) as process:
        cluster.start_nodes("archive-1")
        assert process.wait() == 0
