"""`obt archive copy` of a path that belongs to a deleted push, although its file is not deleted."""

import pytest
from archive_cluster import archive_cluster as cluster  # noqa: F401
from archive_cluster import copy_path, remove_path
from backup_support import (
    copy_archive,
    flip_bit,
    list_names,
    publish_files_at_one_path,
    read_files,
    restore_on_empty_gateway,
)
from lab_support import wait_until

# ruff: noqa: F811

pytestmark = pytest.mark.parametrize("cluster", ["directory"], indirect=True)


def test_backup_has_the_file_whose_path_an_abandoned_push_shares(cluster, tmp_path):
    lost, current = publish_files_at_one_path(cluster)
    backup = tmp_path / "later-backup"
    result = cluster.run_tool("archive", "copy", backup, expected_status=1)
    assert read_files(backup) == read_files(cluster.store)
    assert lost["id"] in result.stderr
    cluster.run_command("archive-2", "abandon", lost["id"])

    path = cluster.store / "objects/sat-01/s/00000002/b"
    flip_bit(path)
    assert "is corrupt" in cluster.run_tool("archive", "copy", tmp_path / "empty", expected_status=1).stderr
    flip_bit(path)

    copy_archive(cluster, backup)
    cluster.kill_nodes("archive-2")
    restore_on_empty_gateway(cluster, backup)
    assert cluster.run_command("archive-1", "get", current["id"], "-").stdout == "other content"


def test_deletion_of_the_last_push_at_a_shared_path_reaches_the_backup(cluster, tmp_path):
    lost, current = publish_files_at_one_path(cluster)
    cluster.run_command("archive-2", "abandon", lost["id"])
    backup = tmp_path / "later-backup"
    copy_archive(cluster, backup)
    assert list_names(backup) == ["a", "b"]
    cluster.run_command("archive-2", "rm", current["id"])
    copy_archive(cluster, backup)
    assert list_names(backup) == ["a"]


def test_restore_gives_a_file_that_returned_after_the_loss_of_its_deletion(cluster, tmp_path):
    transfer = cluster.publish_file("a")
    path, saved_path = cluster.store / "objects/sat-01/s/00000001", tmp_path / "saved-file"
    copy_path(path, saved_path)
    cluster.run_command("archive-1", "rm", transfer["id"])
    flip_bit(cluster.store / "deletions/000000000000")
    cluster.accept_rollback()
    cluster.publish_file("old", stream="other")
    backup = tmp_path / "later-backup"
    copy_archive(cluster, backup, expected_status=1)  # "a" is missing.
    cluster.publish_file("new", stream="other")
    cluster.run_command("archive-1", "prune", "sat-01/other", "--keep", 1)
    saved_path.rename(path)
    wait_until(lambda: 1 in cluster.list_files("--stream", "s"))
    # Without the successor of "old", the backup's deletion log ends before that prune.
    flip_bit(cluster.store / "objects/sat-01/other/00000002/new")
    copy_archive(cluster, backup, expected_status=1)
    copy_archive(cluster, tmp_path / "restored", "--from", backup, expected_status=1)
    assert list_names(tmp_path / "restored") == ["a", "old"]


def test_backup_keeps_vanished_files_until_rm_selects_them(cluster, tmp_path):
    transfers = [cluster.publish_file(name) for name in "ab"]
    backup = tmp_path / "backup"
    copy_archive(cluster, backup)
    remove_path(cluster.store / "objects/sat-01/s")
    assert cluster.run_json("archive-1", "prune", "--vanished")["file_count"] == 2
    cluster.publish_file("c")
    cluster.run_command("archive-1", "prune", "--keep", 1)
    copy_archive(cluster, backup)
    assert list_names(backup) == ["a", "b", "c"]
    copy_archive(cluster, tmp_path / "new-backup")
    assert list_names(tmp_path / "new-backup") == ["c"]

    cluster.run_command("archive-1", "rm", transfers[0]["id"])
    copy_archive(cluster, backup)
    assert list_names(backup) == ["b", "c"]
    restore_on_empty_gateway(cluster, backup)
    assert (list_names(cluster.store), cluster.list_files()) == (["b", "c"], {3: "c"})


def test_backup_keeps_a_deleted_file_while_it_is_back_in_the_store(cluster, tmp_path):
    transfer = cluster.publish_file("a")
    backup, key = tmp_path / "backup", "objects/sat-01/s/00000001/a"
    copy_archive(cluster, backup)
    cluster.run_command("archive-1", "rm", transfer["id"])
    copy_path(backup / key, cluster.store / key)
    copy_archive(cluster, backup)
    assert list_names(backup) == ["a"]
    cluster.run_command("archive-1", "rm", transfer["id"])
    copy_archive(cluster, backup)
    assert list_names(backup) == []


@pytest.mark.parametrize("options", [(), ("--scrub",)])
def test_backup_keeps_pruned_files_whose_successor_has_vanished(cluster, tmp_path, options):
    for stream in ("s", "other"):
        cluster.publish_file("a" if stream == "s" else "x", stream)
    backup = tmp_path / "backup"
    copy_archive(cluster, backup)
    cluster.publish_file("b")
    cluster.run_command("archive-1", "prune", "--keep", 1)
    remove_path(cluster.store / "objects/sat-01/s")
    cluster.run_command("archive-1", "prune", "--vanished")
    cluster.run_command("archive-1", "rm", "sat-01/other/1")  # That must not wait for the first stream.
    for _ in range(2):
        copy_archive(cluster, backup, *options)
        assert list_names(backup) == ["a"]
    copy_archive(cluster, tmp_path / "restored", "--from", backup)
    assert read_files(tmp_path / "restored") == read_files(backup)
    cluster.publish_file("c")
    copy_archive(cluster, backup, *options)
    assert list_names(backup) == ["c"]
