"""`obt archive copy` of a path that belongs to a deleted push, although its file is not deleted."""

import pytest
from archive_cluster import archive_cluster as cluster  # noqa: F401
from archive_cluster import copy_path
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


def test_restore_gives_a_returned_file_whose_revocation_the_backup_lacks(cluster, tmp_path):
    transfer = cluster.publish_file("a")
    path, saved_path = cluster.store / "objects/sat-01/s/00000001", tmp_path / "saved-file"
    copy_path(path, saved_path)
    cluster.run_command("archive-1", "rm", transfer["id"])
    flip_bit(cluster.store / "deletions/000000000000")
    cluster.accept_rollback()
    cluster.publish_file("old", stream="other")
    backup = tmp_path / "later-backup"
    copy_archive(cluster, backup)
    cluster.publish_file("new", stream="other")
    cluster.run_command("archive-1", "prune", "sat-01/other", "--keep", 1)
    saved_path.rename(path)
    wait_until(lambda: 1 in cluster.list_files("--stream", "s"))
    # Without the successor of "old", the backup's deletion log ends before that prune and the revocation.
    flip_bit(cluster.store / "objects/sat-01/other/00000002/new")
    copy_archive(cluster, backup, expected_status=1)
    copy_archive(cluster, tmp_path / "restored", "--from", backup, expected_status=1)
    assert list_names(tmp_path / "restored") == ["a", "old"]
