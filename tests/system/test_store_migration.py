"""Gateways convert the store of an earlier release when they start, and `archive copy` reads one as it is."""

import pytest
from archive_cluster import ArchiveCluster, copy_path
from backup_support import copy_archive, get_store_argument, restore_on_empty_gateway
from command_support import read_tree, write_random_file
from lab_support import OBT_0_4_0, wait_until
from mixed_cluster import MixedCluster, requires_old_release
from release_histories import create_shards, load_history
from shard_support import INLINE_BYTES, put_shard, read_shards
from test_compression import write_checkpoint
from test_foreign_tar import send_directory
from test_full_disks import fill_disk, mount_disk  # noqa: F401

GATEWAYS = ("archive-1", "archive-2")
NODE_IDS = {"sat-01": 1, "gs-01": 11, "archive-1": 21, "archive-2": 22}


@pytest.fixture(params=["directory", "s3"])
def minio_or_none(request):
    return request.getfixturevalue("minio") if request.param == "s3" else None


@pytest.fixture
def cluster(tmp_path, minio_or_none):
    """Has the store and the backup that release 0.3.0 wrote. No node runs."""
    cluster = ArchiveCluster(tmp_path, minio_or_none)
    load_history(cluster, "shards_in_s3" if minio_or_none else "shards", NODE_IDS)
    model = {"model": write_checkpoint(tmp_path, 1, 50_000).read_bytes()}
    cluster.backup_shards = create_shards("kept", "replaced", "deleted") | model
    cluster.store_shards = create_shards("kept") | create_shards("replaced", version=2) | model
    yield cluster
    cluster.kill_nodes(*cluster.processes)


@pytest.fixture
def old_cluster(tmp_path, minio_or_none):
    """Its nodes run release 0.4.0."""
    cluster = MixedCluster(tmp_path, minio_or_none, OBT_0_4_0)
    cluster.configure_nodes(NODE_IDS)
    yield cluster
    cluster.kill_nodes(*cluster.processes)


def check_archive(cluster, expected_shards, node="archive-1"):
    assert read_shards(cluster, node=node) == expected_shards
    kept_shards = {name: content for name, content in expected_shards.items() if name.startswith("kept/")}
    assert read_shards(cluster, "kept/", node) == kept_shards
    wait_until(lambda: cluster.list_files(node=node) == {1: "tree", 2: "last"})
    assert cluster.run_json(node, "verify")["verified_count"] == 2


def test_gateways_that_start_at_once_convert_the_store(cluster):
    cluster.start_nodes(*cluster.nodes)
    for node in GATEWAYS:
        check_archive(cluster, cluster.store_shards, node)
    assert not [*cluster.store.glob("shards/names/*"), *cluster.store.glob("shards/locations/*")]
    cluster.run_command("archive-1", "put", write_checkpoint(cluster.directory, 2, 50_000), "model-2")
    pulls = [
        cluster.run_json("sat-01", "pull", name, "--stream", "s", "--wait") for name in ("model", "model-2")
    ]
    assert pulls[1]["payload_bytes"] < pulls[0]["payload_bytes"] / 2  # The converted checkpoint is its base.


def test_backup_restores_and_stays_unchanged(cluster, tmp_path):
    backup_files = read_tree(tmp_path / "backup")
    cluster.start_nodes("archive-1")
    restore_on_empty_gateway(cluster, tmp_path / "backup")
    check_archive(cluster, cluster.backup_shards)
    assert read_tree(tmp_path / "backup") == backup_files


@pytest.mark.parametrize("is_store_converted", [False, True])
def test_backup_is_continued(cluster, tmp_path, is_store_converted):
    if is_store_converted:
        cluster.start_nodes("archive-1")
    copy_archive(cluster, tmp_path / "backup")
    assert any(cluster.store.glob("shards/names/*")) != is_store_converted
    if not is_store_converted:
        cluster.start_nodes("archive-1")
    restore_on_empty_gateway(cluster, tmp_path / "backup")
    check_archive(cluster, cluster.store_shards)


def test_older_backup_does_not_replace_a_later_put(cluster, tmp_path):
    result = cluster.run_tool(
        "archive", "copy", get_store_argument(cluster), "--from", tmp_path / "backup", expected_status=1
    )
    assert "the destination has a later put" in result.stderr
    cluster.start_nodes("archive-1")
    check_archive(cluster, cluster.store_shards)


def test_running_gateway_converts_a_restored_store(cluster, tmp_path):
    copy_path(cluster.store, tmp_path / "snapshot")
    cluster.start_nodes("archive-1")
    put_shard(cluster, "lost")
    cluster.store.rename(tmp_path / "lost-store")
    (tmp_path / "snapshot").rename(cluster.store)
    wait_until(lambda: not any(cluster.store.glob("shards/names/*")))
    wait_until(lambda: cluster.run_command("archive-1", "shards", expected_status=None).returncode == 0)
    check_archive(cluster, cluster.store_shards)


@requires_old_release
def test_release_0_4_0_refuses_the_converted_store_and_backup(old_cluster, tmp_path):
    cluster = old_cluster
    cluster.start_nodes(*cluster.nodes)
    expected_shards = {
        "kept/a": put_shard(cluster, "kept/a"),
        "kept/b": put_shard(cluster, "kept/b", INLINE_BYTES),
    }
    tree = write_random_file(tmp_path / "tree/weights").parent
    send_directory(cluster, "sat-01", "/v1/pushes?stream=s&name=tree", tree)
    cluster.publish_file("last")
    copy_archive(cluster, tmp_path / "backup")
    copy_path(tmp_path / "backup", tmp_path / "old-backup")
    cluster.upgrade_nodes("archive-1")  # archive-2 should have been stopped.
    check_archive(cluster, expected_shards)
    copy_archive(cluster, tmp_path / "backup")

    for _ in range(2):
        wait_until(lambda: "store_empty" in cluster.list_problem_kinds("archive-2"))
        cluster.run_command("archive-2", "put", tree / "weights", "kept/a", expected_status=1)
        cluster.run_command("archive-2", "rm", "shards/kept/b", expected_status=1)
        cluster.kill_nodes("archive-2")
        cluster.start_nodes("archive-2")
    options = {"binary": OBT_0_4_0, "expected_status": 1}
    cluster.run_tool("archive", "copy", tmp_path / "empty", **options)
    cluster.run_tool("archive", "copy", tmp_path / "backup", "--from", tmp_path / "old-backup", **options)
    cluster.upgrade_nodes("archive-2")
    check_archive(cluster, expected_shards, "archive-2")

    cluster.kill_nodes("archive-2", "sat-01", "gs-01")
    restore_on_empty_gateway(cluster, tmp_path / "old-backup")
    check_archive(cluster, expected_shards)


@requires_old_release
def test_full_store_of_release_0_4_0_can_be_freed(mount_disk, tmp_path):  # noqa: F811
    mount_disk(tmp_path / "archive", 16)
    cluster = MixedCluster(tmp_path, old_binary=OBT_0_4_0)
    try:
        cluster.start_nodes("archive-1")
        put_shard(cluster, "a", 8_000_000)
        cluster.kill_nodes("archive-1")
        fill_disk(cluster.store)
        cluster.upgrade_nodes("archive-1")
        assert read_shards(cluster).keys() == {"a"}
        cluster.run_command("archive-1", "rm", "shards/a")
        wait_until(
            lambda: cluster.run_tool("archive", "format", binary=OBT_0_4_0, expected_status=None).returncode
        )
    finally:
        cluster.kill_nodes(*cluster.processes)
