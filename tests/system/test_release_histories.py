"""Nodes continue from states that only release 0.3.0 could write."""

import shutil

import pytest
from lab_support import wait_until
from release_histories import load_history, read_transfer
from test_full_disks import fill_disk, fleet, mount_disk  # noqa: F401
from test_renames import GROUND_IDS, list_objects, publish_file, pull_data_set, pull_shard, rename_nodes

# ruff: noqa: F811

NODE_IDS = {"sat-01": 1} | GROUND_IDS


def test_stream_continues_after_a_conditionally_adopted_push_was_recovered(fleet):
    load_history(fleet, "recovered_push", NODE_IDS)
    shutil.rmtree(fleet.get_data_directory("archive-1"))
    fleet.start_nodes(*fleet.nodes)
    assert fleet.publish_file("d")["sequence"] == 1


def test_key_matches_after_a_rename(fleet):
    load_history(fleet, "keyed_pulls", NODE_IDS)
    rename_nodes(fleet, {"sat-01": "sat-09"}, {"sat-09": 1})
    fleet.start_nodes(*fleet.nodes)
    assert pull_data_set(fleet, "c") == {"sat-09": "abc"}


def test_node_is_renamed_in_the_restart_that_upgrades_the_fleet(fleet):
    load_history(fleet, "push_and_pull", NODE_IDS)
    rename_nodes(fleet, {"sat-01": "sat-09"}, {"sat-09": 1})
    fleet.start_nodes(*fleet.nodes)
    assert (pull_shard(fleet, "sat-09"), publish_file(fleet, "sat-09", "b")) == (2, 2)
    assert list_objects(fleet) == {"sat-01/1/a", "sat-09/2/b"}


def test_pull_sequence_continues_from_before_a_rename(fleet):
    load_history(fleet, "two_inbox_logs", {"sat-09": 1} | GROUND_IDS)
    fleet.start_nodes(*fleet.nodes)
    assert pull_shard(fleet, "sat-09") == 3


def test_name_in_another_letter_case_has_its_own_streams(fleet):
    load_history(fleet, "names_in_two_letter_cases", {"sat-A": 3} | GROUND_IDS)
    fleet.start_nodes(*fleet.nodes)
    assert publish_file(fleet, "sat-A", "new") == 2
    fleet.run_command("archive-1", "prune", "--keep", 1)
    assert fleet.list_files("sat-A/s") == fleet.list_files("sat-A/s/latest") == {2: "new"}
    assert fleet.list_files("sat-a/s") == fleet.list_files("sat-a/s/latest") == {3: "old"}


def load_history_on_small_disk(cluster, mount_small_disk, name):
    """Returns the data directory of sat-01."""
    load_history(cluster, name, NODE_IDS)
    disk = cluster.get_data_directory("sat-01")
    stored_disk = disk.rename(cluster.directory / "stored-disk")
    mount_small_disk(disk, 80)
    shutil.copytree(stored_disk, disk, dirs_exist_ok=True)
    return disk


def publish_from_full_disk(cluster, disk):
    fill_disk(disk)
    cluster.start_nodes(*cluster.nodes)
    wait_until(lambda: cluster.get_status(read_transfer(cluster)).get("state") == "visible")
    (disk / "filler").unlink()
    cluster.publish_file("next")
    wait_until(lambda: "catalog_unwritable" not in cluster.list_problem_kinds("sat-01"))


def test_killed_orbital_node_is_upgraded_on_a_full_disk(mount_disk, fleet):
    publish_from_full_disk(fleet, load_history_on_small_disk(fleet, mount_disk, "killed_node"))


@pytest.mark.parametrize("has_checksums", [False, True])
@pytest.mark.parametrize("has_journal_reserve", [False, True])
def test_stopped_orbital_node_is_upgraded_on_a_full_disk(
    mount_disk, fleet, has_checksums, has_journal_reserve
):
    disk = load_history_on_small_disk(fleet, mount_disk, "stopped_node")
    if has_checksums:  # This release has converted the catalog, and spent its reserve.
        fleet.start_nodes("sat-01")
        fleet.processes["sat-01"].terminate()
        fleet.processes["sat-01"].wait()
        (disk / "catalog.reserve").write_bytes(b"")
    if not has_journal_reserve:
        (disk / "journal/reserve").unlink()
    publish_from_full_disk(fleet, disk)
    events = fleet.run_command("sat-01", "events", "--json").stdout
    assert len(events.splitlines()) == 2
    fleet.kill_nodes("sat-01")
    fleet.start_nodes("sat-01")
    assert fleet.run_command("sat-01", "events", "--json").stdout == events
    assert not (disk / "catalog.sqlite.corrupt").exists()
