"""A gateway publishes only to the fleet's store, and says why it cannot."""

import os

import pytest
from archive_cluster import archive_cluster as cluster  # noqa: F401
from archive_cluster import copy_path, remove_path
from lab_support import wait_until

# ruff: noqa: F811


def wait_for_store_reason(cluster, transfer, text):
    wait_until(lambda: text in cluster.get_status(transfer).get("reason", ""))
    assert cluster.get_status(transfer)["reason_code"] == "store_unavailable"


@pytest.mark.parametrize("gateway", ["running", "restarted", "wiped"])
def test_gateway_refuses_an_empty_store_until_the_real_one_is_back(cluster, gateway, tmp_path):
    cluster.publish_file("a")
    if gateway != "running":
        (cluster.wipe_node if gateway == "wiped" else cluster.kill_nodes)("archive-1")
    cluster.store.rename(tmp_path / "unmounted")
    if gateway != "running":
        cluster.start_nodes("archive-1")
    transfer = cluster.submit_file("b", stream="new")
    wait_for_store_reason(cluster, transfer, "empty")
    assert "store_empty" in cluster.list_problem_kinds()
    assert "is empty" in cluster.run_command("archive-1", "archive", "accept", expected_status=1).stderr
    assert "no identity" in cluster.run_command("archive-1", "archive", "format", expected_status=1).stderr
    # In S3, the check runs beside the write that starts an upload.
    assert not (cluster.store / ("objects" if gateway == "running" and cluster.minio else "")).exists()
    assert cluster.run_json("archive-1", "status")["is_catching_up"] or gateway == "running"

    remove_path(cluster.store)
    (tmp_path / "unmounted").rename(cluster.store)
    cluster.wait_for_file(transfer)
    assert cluster.run_json("archive-1", "verify")["verified_count"] == 2
    assert not cluster.list_problem_kinds() & {"store_empty", "store_foreign", "store_rolled_back"}


def test_wiped_gateway_refuses_the_store_of_another_fleet(cluster, tmp_path):
    cluster.publish_file("foreign")
    for node in cluster.nodes:
        cluster.wipe_node(node)
    cluster.store.rename(tmp_path / "foreign-store")
    cluster.format_store()
    cluster.start_nodes(*cluster.nodes)
    cluster.publish_file("a")

    cluster.wipe_node("archive-1")
    cluster.store.rename(tmp_path / "own-store")
    (tmp_path / "foreign-store").rename(cluster.store)
    cluster.start_nodes("archive-1")
    transfer = cluster.submit_file("b")
    wait_for_store_reason(cluster, transfer, "is foreign")
    assert "foreign" in cluster.run_command("archive-1", "ls", expected_status=1).stderr
    cluster.run_command("archive-1", "put", tmp_path / "a", "shard", expected_status=1)

    cluster.store.rename(tmp_path / "foreign-store")
    (tmp_path / "own-store").rename(cluster.store)
    cluster.wait_for_file(transfer)
    assert cluster.list_files() == {1: "a", 2: "b"}


@pytest.mark.parametrize("cluster", ["s3"], indirect=True)
def test_unreachable_store_is_a_reason_and_a_problem(cluster):
    cluster.publish_file("a")
    cluster.minio.kill_process()
    transfer = cluster.submit_file("b")
    wait_for_store_reason(cluster, transfer, "NetworkError")
    assert "store_unavailable" in cluster.list_problem_kinds()
    assert "not checked" in cluster.run_json("archive-1", "ls")["warning"]
    cluster.minio.start_process()
    cluster.wait_for_file(transfer)
    wait_until(lambda: "store_unavailable" not in cluster.list_problem_kinds())


@pytest.mark.parametrize("cluster", ["directory"], indirect=True)
def test_file_is_published_into_an_empty_sequence_directory(cluster, tmp_path):
    (cluster.store / "objects/sat-01/s/00000001").mkdir(parents=True)
    cluster.publish_file("a")
    assert (cluster.store / "objects/sat-01/s/00000001/a").read_text() == "a"

    inbox_directory = cluster.get_data_directory("sat-01") / "inbox/s/00000001"
    inbox_directory.mkdir(parents=True)
    cluster.run_command("archive-1", "put", tmp_path / "a", "shard")
    cluster.run_command("sat-01", "pull", "shard", "--stream", "s", "--wait")
    assert (inbox_directory / "shard").read_text() == "a"


def test_foreign_file_is_kept_and_named_in_the_reason(cluster):
    cluster.publish_file("a")
    stream_directory = cluster.store / "objects/sat-01/s"
    copy_path(stream_directory / "00000001/a", stream_directory / "00000002/b")
    transfer = cluster.submit_file("b")
    wait_for_store_reason(cluster, transfer, "exists with other content")
    remove_path(stream_directory / "00000002/b")
    assert cluster.wait_for_file(transfer)["sequence"] == 2
    assert cluster.run_command("archive-1", "get", "sat-01/s/2", "-").stdout == "b"


@pytest.mark.parametrize("cluster", ["directory"], indirect=True)
@pytest.mark.parametrize("is_link", [False, True])
def test_occupied_stream_path_blocks_only_its_stream(cluster, is_link, tmp_path):
    paths = cluster.store / "objects/sat-01/s", cluster.get_data_directory("sat-01") / "inbox/s"
    for path in paths:
        path.parent.mkdir(parents=True, exist_ok=True)
        path.symlink_to(tmp_path / "unmounted") if is_link else path.touch()
    push = cluster.submit_file("a")
    cluster.run_command("archive-1", "put", tmp_path / "a", "shard")
    pull = cluster.run_json("sat-01", "pull", "shard", "--stream", "s")
    wait_for_store_reason(cluster, push, "occupies the path")
    wait_until(lambda: "occupies the path" in cluster.get_status(pull, "sat-01")["reason"])
    cluster.publish_file("b", stream="other")
    cluster.wait_for_file(cluster.run_json("sat-01", "pull", "shard", "--stream", "other"))
    for path, transfer in zip(paths, (push, pull), strict=True):
        path.unlink()
        assert cluster.wait_for_file(transfer)["sequence"] == 1


@pytest.mark.parametrize("cluster", ["directory"], indirect=True)
def test_pull_is_reported_lost_after_a_restore_of_its_node_and_the_store(cluster, tmp_path):
    cluster.publish_file("a")
    cluster.run_command("archive-1", "put", tmp_path / "a", "shard")
    nodes, paths = ("sat-01", "archive-1"), (cluster.store, cluster.get_data_directory("sat-01"))
    cluster.kill_nodes(*nodes)
    for path in paths:
        copy_path(path, tmp_path / "backup" / path.name)
    cluster.start_nodes(*nodes)
    pull = cluster.run_json("sat-01", "pull", "shard", "--stream", "s")
    wait_until(lambda: cluster.get_status(pull).get("state") == "visible")
    cluster.publish_file("b")  # The gateway's commits for it make the pull's outcome durable.

    cluster.kill_nodes(*nodes)
    for path in paths:
        remove_path(path)
        copy_path(tmp_path / "backup" / path.name, path)
    cluster.start_nodes(*nodes)
    cluster.accept_rollback()
    wait_until(lambda: cluster.get_status(pull).get("reason_code") == "lost_with_disk")


def test_gateway_waits_for_the_format_of_a_new_store(cluster):
    for node in cluster.nodes:
        cluster.wipe_node(node)
    remove_path(cluster.store)
    cluster.remove_archive_id()
    cluster.start_nodes(*cluster.nodes)
    transfer = cluster.submit_file("a")
    wait_for_store_reason(cluster, transfer, "has no archive id")
    assert not cluster.store.exists()
    archive_id = cluster.run_json("archive-1", "archive", "format")["id"]
    assert cluster.run_json("archive-1", "archive", "format")["id"] == archive_id
    assert cluster.cluster_file.read_text().count(archive_id) == 1
    assert cluster.wait_for_file(transfer)["sequence"] == 1


@pytest.mark.skipif(os.geteuid() != 0, reason="changing an owner needs root")
@pytest.mark.parametrize("cluster", ["directory"], indirect=True)
def test_format_by_root_keeps_the_owners_of_the_store_and_the_cluster_file(cluster):
    cluster.kill_nodes(*cluster.nodes)
    remove_path(cluster.store)
    cluster.store.mkdir()
    os.chown(cluster.store, 1234, 1235)
    os.chown(cluster.cluster_file, 0, 1235)
    cluster.format_store()
    assert (cluster.store / "identity/archive").is_file()
    assert {(path.stat().st_uid, path.stat().st_gid) for path in cluster.store.rglob("*")} == {(1234, 1235)}
    assert cluster.cluster_file.stat().st_gid == 1235
