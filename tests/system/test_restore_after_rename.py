"""A restore that lacks records of an orbital node's former name."""

import pytest
from archive_cluster import archive_cluster as cluster  # noqa: F401
from archive_cluster import copy_path, remove_path
from command_support import push_path
from lab_support import wait_until
from test_compression import write_checkpoint
from test_renames import rename_nodes
from test_store_restore import create_backup, publish_without_telling_the_node, restore_backup

# ruff: noqa: F811


@pytest.mark.parametrize("cluster", ["directory"], indirect=True)
def test_gateway_verifies_the_log_of_a_former_name_before_it_releases_a_copy(cluster):
    cluster.publish_file("a")
    create_backup(cluster)
    transfer = publish_without_telling_the_node(cluster, "b")
    rename_nodes(cluster, {"sat-01": "sat-new"}, {"sat-new": 1})
    cluster.start_nodes("archive-1")
    wait_until(lambda: not cluster.run_json("archive-1", "status")["is_catching_up"])
    assert "store_rolled_back" not in cluster.list_problem_kinds()
    cluster.kill_nodes("archive-1")
    remove_path(cluster.store)
    (cluster.directory / "backup/store").rename(cluster.store)

    cluster.start_nodes("archive-1")  # No other node runs, so none can supply a receipt.
    assert "store_rolled_back" in cluster.list_problem_kinds()
    cluster.start_nodes("gs-01", "sat-new")
    cluster.accept_rollback()
    wait_until(lambda: cluster.get_status(transfer, "sat-new")["state"] == "visible")
    assert cluster.run_command("archive-1", "get", transfer["id"], "-").stdout == "b"


def publish_under_new_name(cluster):
    (cluster.directory / "later").write_text("later")
    return cluster.run_json("sat-new", "push", cluster.directory / "later", "--stream", "s", "--wait")


@pytest.mark.parametrize("is_gateway_wiped", [False, True])
def test_files_of_a_former_name_stay_visible_after_a_restore_of_only_objects(cluster, is_gateway_wiped):
    transfer = cluster.publish_file("a")
    rename_nodes(cluster, {"sat-01": "sat-new"}, {"sat-new": 1})
    cluster.start_nodes(*cluster.nodes)
    assert publish_under_new_name(cluster)["sequence"] == 2
    (cluster.wipe_node if is_gateway_wiped else cluster.kill_nodes)("archive-1")
    cluster.store.rename(cluster.directory / "lost-store")
    copy_path(cluster.directory / "lost-store/objects", cluster.store / "objects")
    cluster.format_store()
    cluster.start_nodes("archive-1")
    cluster.accept_rollback()
    assert publish_under_new_name(cluster)["sequence"] == 3
    wait_until(
        lambda: (
            cluster.run_command("archive-1", "get", transfer["id"], "-", expected_status=None).stdout == "a"
        )
    )
    assert "/sat-01/" in cluster.get_status(transfer)["path"]
    cluster.wipe_node("archive-1")  # The new logs must be consistent.
    cluster.start_nodes("archive-1")
    assert publish_under_new_name(cluster)["sequence"] == 4
    wait_until(lambda: len(cluster.run_json("archive-1", "ls")["files"]) == 4)


def test_lost_checkpoint_returns_from_the_base_of_its_renamed_node(cluster):
    cluster.publish_file("a", stream="logs")
    create_backup(cluster)
    path = write_checkpoint(cluster.directory, 1)
    transfer = push_path(cluster, path, "--wait")
    cluster.wait_for_releases()
    wait_until(lambda: list(cluster.get_data_directory("sat-01").glob("bases/pushes/" + transfer["id"])))
    rename_nodes(cluster, {"sat-01": "sat-new"}, {"sat-new": 1})
    cluster.start_nodes(*cluster.nodes)
    restore_backup(cluster, "restored")
    cluster.accept_rollback()
    arguments = ("get", transfer["id"], cluster.directory / "copy")
    wait_until(lambda: cluster.run_command("archive-1", *arguments, expected_status=None).returncode == 0)
    assert (cluster.directory / "copy").read_bytes() == path.read_bytes()
