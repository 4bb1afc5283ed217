"""No damaged record outside the logs fails `obt archive copy` for good."""

import pytest
from archive_cluster import archive_cluster as cluster  # noqa: F401
from backup_support import copy_archive, flip_bit, restore_on_empty_gateway
from command_support import write_random_file
from shard_support import list_version_records, put_shard, read_shards

# ruff: noqa: F811

pytestmark = pytest.mark.parametrize("cluster", ["directory"], indirect=True)


def test_accept_settles_a_damaged_plan_and_shard_deletion(cluster, tmp_path):
    for name in "ab":
        put_shard(cluster, name)
        cluster.run_command("archive-1", "rm", f"shards/{name}")
    cluster.run_command("archive-1", "plan", "load", cluster.directory / "plan.csv")
    for pattern in ("plans/*", "shards/deletions/*"):
        flip_bit(min(cluster.store.glob(pattern)))
    assert len(copy_archive(cluster, tmp_path / "backup", expected_status=1)["errors"]) == 2
    cluster.run_command("archive-1", "archive", "accept")
    copy_archive(cluster, tmp_path / "backup")
    assert len(cluster.run_json("archive-1", "shards", "--deleted")["shards"]) == 1


def test_copy_needs_no_content_of_an_expendable_record(cluster, tmp_path):
    expected_shards = {"kept": put_shard(cluster, "kept")}
    put_shard(cluster, "deleted")
    copy_archive(cluster, tmp_path / "backup")
    cluster.run_command("archive-1", "rm", "shards/deleted")
    expected_shards["later"] = put_shard(cluster, "later")
    for path in [
        *list_version_records(cluster.store, "deleted", ".deleted"),
        *cluster.store.glob("shards/sequence/*"),
    ]:
        flip_bit(path)
    for key in ("restores", "shards/pulled_bases", "shards/deltas", "shards/checkpoints"):
        write_random_file(cluster.store / key / ("0" * 64), 100)
    copy_archive(cluster, tmp_path / "backup")
    restore_on_empty_gateway(cluster, tmp_path / "backup")
    assert read_shards(cluster) == expected_shards
