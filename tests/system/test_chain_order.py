"""The order of pushes across lost disks, with wrong clocks."""

from pathlib import Path

import pytest
from archive_cluster import archive_cluster, copy_path, remove_path  # noqa: F401
from backup_support import copy_archive, restore_on_empty_gateway
from lab_support import wait_until

pytestmark = pytest.mark.parametrize("archive_cluster", ["directory"], indirect=True)
DAY_S = 86_400
OLD_FILE_KEY = Path("objects/sat-01/s/00000002/old")


@pytest.fixture
def cluster(archive_cluster):  # noqa: F811
    return archive_cluster


def wait_for_outcome(cluster, push):
    wait_until(lambda: cluster.get_status(push).get("state") in ("visible", "recovered"))
    return cluster.get_status(push)["state"]


def check_retention(cluster, **last_names):
    """last_names has the last accepted file of each stream. It must survive `prune --keep 1`."""
    cluster.run_command("archive-1", "prune", "--keep", 1)
    for stream, name in last_names.items():
        assert [path.read_text() for path in cluster.store.glob(f"*/sat-01/{stream}/*/{name}")] == [name]
        result = cluster.run_command("archive-1", "get", f"sat-01/{stream}/latest", "-", expected_status=None)
        assert result.stdout == name or (result.returncode == 1 and f"/{name} (id" in result.stderr)


def add_second_station(cluster):
    """Stops every node."""
    cluster.configure_nodes({"sat-01": 1, "gs-01": 11, "gs-02": 12, "archive-1": 21})
    plan = cluster.directory / "plan.csv"
    plan.write_text(plan.read_text() + plan.read_text().splitlines()[1].replace("gs-01", "gs-02"))


def start_new_disk_with_clock_behind(cluster):
    cluster.kill_nodes("gs-01")
    cluster.wipe_node("sat-01")
    cluster.start_nodes("sat-01", clock_offset_s=-DAY_S)


def test_clock_that_was_behind_affects_only_streams_with_files_of_the_other_disk(cluster):
    cluster.publish_file("a", "shared")
    start_new_disk_with_clock_behind(cluster)
    ambiguous = cluster.submit_file("b", "shared")
    first = cluster.submit_file("c")
    cluster.kill_nodes("sat-01")
    cluster.start_nodes("sat-01", "gs-01")
    assert wait_for_outcome(cluster, first) == "visible"
    assert cluster.publish_file("d")["sequence"] == 2
    assert wait_for_outcome(cluster, ambiguous) == "recovered"  # An old disk that returns looks the same.
    assert cluster.publish_file("e", "shared")["sequence"] == 2
    check_retention(cluster, s="d", shared="e")


def test_late_file_does_not_become_the_newest_after_a_clock_correction(cluster):
    add_second_station(cluster)
    cluster.start_nodes("sat-01")
    cluster.wipe_node("sat-01")
    cluster.start_nodes("sat-01", "gs-01")
    old = cluster.submit_file("old")
    wait_until(lambda: cluster.get_status(old, "sat-01")["custody_bytes"])
    start_new_disk_with_clock_behind(cluster)
    cluster.start_nodes("gs-02", "archive-1")
    cluster.run_command("archive-1", "decommission", "gs-01")
    cluster.publish_file("new")
    cluster.kill_nodes("sat-01")
    cluster.start_nodes("gs-01")
    wait_until(lambda: cluster.get_status(old).get("stream"))
    cluster.start_nodes("sat-01")
    assert wait_for_outcome(cluster, old) == "recovered"
    assert cluster.list_files() == {1: "new"}
    check_retention(cluster, s="new")


def test_file_between_two_disk_losses_keeps_its_order_after_a_gateway_wipe(cluster):
    cluster.publish_file("a")
    add_second_station(cluster)
    cluster.start_nodes("sat-01", "gs-01")
    start_new_disk_with_clock_behind(cluster)
    push = cluster.submit_file("b")
    commits = set(cluster.store.glob("records/sat-01/*.commit"))
    cluster.start_nodes("gs-01", "archive-1")  # The survey waits for gs-02.
    wait_until(lambda: cluster.get_status(push, "sat-01")["custody_bytes"])
    wait_until(lambda: set(cluster.store.glob("records/sat-01/*.commit")) - commits)
    for node in ("sat-01", "archive-1"):
        cluster.wipe_node(node)
    cluster.start_nodes("archive-1", "gs-02", "sat-01")
    assert wait_for_outcome(cluster, push) == "visible"
    assert "order_proven" not in cluster.get_status(push)
    cluster.publish_file("c")
    assert cluster.list_files() == {1: "a", 2: "b", 3: "c"}
    check_retention(cluster, s="c")


def test_returning_disk_does_not_overtake_a_new_one_whose_clock_was_behind(cluster, tmp_path):
    """Every node stores the same as in the next test, but the pushes were accepted in the opposite order."""
    directory = cluster.get_data_directory("sat-01")
    cluster.publish_file("a", "other")
    cluster.kill_nodes("gs-01")
    old = cluster.submit_file("old")
    cluster.kill_nodes("sat-01")
    directory.rename(tmp_path / "first_disk")
    directory.mkdir()
    cluster.start_nodes("sat-01", clock_offset_s=-DAY_S)
    new = cluster.submit_file("new")
    cluster.kill_nodes("sat-01")
    cluster.start_nodes("sat-01", "gs-01")
    assert wait_for_outcome(cluster, new) == "visible"
    cluster.kill_nodes("sat-01")
    directory.rename(tmp_path / "second_disk")
    (tmp_path / "first_disk").rename(directory)
    cluster.start_nodes("sat-01")
    assert wait_for_outcome(cluster, old) == "recovered"
    assert cluster.list_files() == {1: "new"}
    check_retention(cluster, s="new")


def test_old_disk_that_returns_briefly_does_not_provide_the_latest_file(cluster, tmp_path):
    """It looks like a new disk whose clock was behind, so either file may be the visible one."""
    directory = cluster.get_data_directory("sat-01")

    def swap_disks():
        cluster.kill_nodes("sat-01")
        directory.rename(tmp_path / "removed")
        (tmp_path / "spare").rename(directory)
        (tmp_path / "removed").rename(tmp_path / "spare")
        cluster.start_nodes("sat-01")

    (tmp_path / "spare").mkdir()
    cluster.kill_nodes("gs-01")
    cluster.wipe_node("sat-01")
    cluster.start_nodes("sat-01")
    old = cluster.submit_file("old")
    swap_disks()
    cluster.start_nodes("gs-01")
    cluster.publish_file("a", "other")
    cluster.kill_nodes("gs-01")
    new = cluster.submit_file("new")
    swap_disks()
    cluster.start_nodes("gs-01")
    wait_for_outcome(cluster, old)
    swap_disks()
    wait_for_outcome(cluster, new)
    check_retention(cluster, s="new")


def replace_disk_with_older_one(cluster, tmp_path):
    """Publishes "new". Returns the pending push of "old", whose disk the stopped sat-01 then has."""
    directory = cluster.get_data_directory("sat-01")
    cluster.kill_nodes("gs-01")
    cluster.wipe_node("sat-01")
    cluster.start_nodes("sat-01")
    old = cluster.submit_file("old")
    cluster.kill_nodes("sat-01")
    directory.rename(tmp_path / "first_disk")
    cluster.start_nodes("sat-01", "gs-01")
    cluster.publish_file("new")
    cluster.wipe_node("sat-01")
    (tmp_path / "first_disk").rename(directory)
    return old


def test_file_of_an_old_disk_whose_clock_is_behind_displaces_no_newer_file(cluster, tmp_path):
    old = replace_disk_with_older_one(cluster, tmp_path)
    cluster.start_nodes("sat-01", clock_offset_s=-DAY_S)
    assert wait_for_outcome(cluster, old) == "visible"
    check_retention(cluster, s="new")
    pull_arguments = "objects/sat-01/s/latest", "--to", "sat-01", "--stream", "restore"
    assert cluster.run_command("archive-1", "pull", *pull_arguments, expected_status=None).returncode != 0
    cluster.publish_file("newest")
    check_retention(cluster, s="newest")
    assert cluster.list_files() == {3: "newest"}


def test_order_stays_unproven_if_only_the_orbital_node_has_the_outcome(cluster, tmp_path):
    old = replace_disk_with_older_one(cluster, tmp_path)
    copy_archive(cluster, tmp_path / "backup")
    cluster.start_nodes("sat-01", clock_offset_s=-DAY_S)
    cluster.wait_for_file(old)
    copy_path(cluster.store / OLD_FILE_KEY, tmp_path / "old-file")
    restore_on_empty_gateway(cluster, tmp_path / "backup")
    copy_path(tmp_path / "old-file", cluster.store / OLD_FILE_KEY)
    cluster.accept_rollback()
    cluster.publish_file("after-restore", stream="other")
    assert wait_for_outcome(cluster, old) == "visible"
    check_retention(cluster, s="new")


def test_order_stays_unproven_if_a_lost_file_is_published_again(cluster, tmp_path):
    old = replace_disk_with_older_one(cluster, tmp_path)
    # The gateway decides the chain, but cannot publish its file until sat-01 has stopped again.
    foreign_file = cluster.store / OLD_FILE_KEY.parent / "foreign"
    copy_path(tmp_path / "new", foreign_file)
    cluster.start_nodes("sat-01", clock_offset_s=-DAY_S)
    wait_until(lambda: "publication_blocked" in cluster.list_problem_kinds())
    cluster.kill_nodes("sat-01")
    foreign_file.unlink()
    assert wait_for_outcome(cluster, old) == "visible"
    remove_path(cluster.store / OLD_FILE_KEY.parent)
    cluster.run_command("archive-1", "archive", "accept")
    wait_until(lambda: cluster.get_status(old)["state"] == "failed")
    cluster.start_nodes("sat-01")
    assert wait_for_outcome(cluster, old) == "visible"
    check_retention(cluster, s="new")


@pytest.mark.parametrize("is_wiped_again", [False, True])
def test_late_files_displace_no_newer_one_after_the_order_of_the_disks_is_lost(cluster, is_wiped_again):
    add_second_station(cluster)
    cluster.start_nodes("sat-01", "gs-01")
    late_pushes = [cluster.submit_file(name) for name in ("old1", "old2")]
    wait_until(lambda: all(cluster.get_status(push, "sat-01")["custody_bytes"] for push in late_pushes))
    cluster.kill_nodes("gs-01")
    cluster.wipe_node("sat-01")
    cluster.start_nodes("sat-01", "gs-02", "archive-1")
    cluster.run_command("archive-1", "decommission", "gs-01")
    cluster.publish_file("new")
    cluster.wipe_node("archive-1")
    cluster.wipe_node("sat-01") if is_wiped_again else cluster.kill_nodes("sat-01")
    *chain_commits, _ = sorted(cluster.store.glob("records/sat-01/*.commit"))
    for commit in chain_commits:
        remove_path(commit)
        remove_path(commit.with_suffix(".intent"))
    cluster.start_nodes("archive-1")
    cluster.run_command("archive-1", "archive", "accept")
    cluster.start_nodes("gs-01")
    wait_until(lambda: all(cluster.get_status(push).get("stream") for push in late_pushes))
    cluster.start_nodes("sat-01")
    for push in late_pushes:
        wait_for_outcome(cluster, push)
    check_retention(cluster, s="new")
