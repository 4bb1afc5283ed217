"""What a user sees when an orbital node's disk is replaced."""

import os

from command_support import push_path, read_tree, write_random_file


def test_push_that_would_be_out_of_order_is_recovered(cluster, tmp_path):
    data_directory = cluster.directory / cluster.nodes["sat-01"]["data_directory"]
    write_random_file(tmp_path / "older/run.sh", 3_000_000).chmod(0o755)
    newer_path = write_random_file(tmp_path / "newer")
    cluster.kill_node("gs-01")
    older_id = push_path(cluster, tmp_path / "older")["id"]
    cluster.kill_node("sat-01")
    old_disk = data_directory.rename(tmp_path / "old-disk")
    cluster.restart_node("sat-01")
    cluster.restart_node("gs-01")
    assert push_path(cluster, newer_path, "--wait")["sequence"] == 1
    cluster.kill_node("sat-01")
    data_directory.rename(tmp_path / "new-disk")
    old_disk.rename(data_directory)
    cluster.restart_node("sat-01")

    assert "out of order" in cluster.run_json("sat-01", "wait", older_id, expected_status=5)["reason"]
    cluster.run_command("archive-1", "get", older_id, tmp_path / "saved")
    assert read_tree(tmp_path / "saved") == read_tree(tmp_path / "older")
    assert os.access(tmp_path / "saved/run.sh", os.X_OK)
    assert push_path(cluster, newer_path, "--wait")["sequence"] == 2
