"""A restore that lacks records of an orbital node's former name."""

import pytest
from archive_cluster import archive_cluster as cluster  # noqa: F401
from archive_cluster import remove_path
from lab_support import wait_until
from test_renames import rename_nodes
from test_store_restore import create_backup, publish_without_telling_the_node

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
