"""One backup is restored and accepted twice."""

import pytest
from archive_cluster import archive_cluster as cluster  # noqa: F401
from archive_cluster import copy_path, remove_path
from test_store_restore import create_backup, restore_backup, wait_for_state

# ruff: noqa: F811


@pytest.mark.parametrize(
    ("gateway", "is_abandoned"), [("running", False), ("restarted", False), ("restarted", True)]
)
def test_file_that_a_backup_lacks_stays_missing_after_its_second_restore(cluster, gateway, is_abandoned):
    transfer = cluster.publish_file("a")
    create_backup(cluster)
    remove_path(cluster.directory / "backup/store/objects/sat-01/s/00000001")
    copy_path(cluster.directory / "backup/store", cluster.directory / "second-backup")
    cluster.publish_file("b")
    restore_backup(cluster, gateway)
    cluster.accept_rollback()
    cluster.publish_file("c")
    wait_for_state(cluster, transfer, "failed")
    if is_abandoned:  # The second restore undoes it.
        cluster.run_command("archive-1", "abandon", transfer["id"])
        wait_for_state(cluster, transfer, "abandoned")

    remove_path(cluster.directory / "lost-store")
    (cluster.directory / "second-backup").rename(cluster.directory / "backup/store")
    restore_backup(cluster, gateway)
    cluster.accept_rollback()
    cluster.publish_file("d")  # It becomes visible only after the recovery has ended.
    assert cluster.get_status(transfer, "archive-1")["state"] == "failed"
    wait_for_state(cluster, transfer, "failed")
