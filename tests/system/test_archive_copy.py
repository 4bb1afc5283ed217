"""obt archive copy: a backup, its restore, and a move to the other back end."""

import re
import shutil

import pytest
from archive_cluster import archive_cluster as cluster  # noqa: F401
from backup_support import copy_archive
from command_support import push_path, read_tree, write_random_file
from s3_support import BUCKET

# ruff: noqa: F811

on_directory_store = pytest.mark.parametrize("cluster", ["directory"], indirect=True)


@on_directory_store
def test_archive_moves_to_s3_and_back(minio, cluster, tmp_path):
    write_random_file(tmp_path / "step/model/weights", 9_000_000)
    write_random_file(tmp_path / "empty", 0)
    shard = write_random_file(tmp_path / "shard")
    cluster.run_command("archive-1", "put", shard, "shard")
    endpoint = f"http://127.0.0.1:{minio.port}"
    for index, store in enumerate((f"s3://{BUCKET}/moved", str(tmp_path / "moved")), start=1):
        for name in ("empty", "step"):
            push_path(cluster, tmp_path / name, "--wait")
        cluster.kill_nodes("archive-1")
        copy_archive(cluster, store, "--endpoint", endpoint)
        assert copy_archive(cluster, store, "--endpoint", endpoint)["copied_count"] == 0
        text = re.sub(r"(store|endpoint) = .*\n", "", cluster.cluster_file.read_text())
        settings = f'store = "{store}"\n' + (f'endpoint = "{endpoint}"\n' if index == 1 else "")
        cluster.cluster_file.write_text(text.replace("[archive]\n", "[archive]\n" + settings))
        cluster.start_nodes("archive-1")

        assert cluster.run_json("archive-1", "verify")["verified_count"] == 2 * index
        cluster.run_command("archive-1", "get", "sat-01/checkpoints/2", tmp_path / f"copy-{index}")
        assert read_tree(tmp_path / f"copy-{index}") == read_tree(tmp_path / "step")
        cluster.run_command("sat-01", "pull", "shard", "--stream", "s", "--timeout", 60)
        cluster.run_command("sat-01", "rm", "s/latest")
        assert cluster.list_problem_kinds() <= {"plan_running_out"}


def test_restored_backup_has_no_pruned_file(cluster, tmp_path):
    for name in "abc":
        cluster.publish_file(name)
    assert copy_archive(cluster, tmp_path / "backup")["copied_count"] == 3
    cluster.run_command("archive-1", "prune", "--keep", 2)
    assert copy_archive(cluster, tmp_path / "backup")["removed_count"] == 1
    cluster.publish_file("d")
    cluster.wait_for_releases()
    cluster.kill_nodes("archive-1")

    store = f"s3://{BUCKET}/fleet" if cluster.minio else cluster.store
    copy_archive(cluster, store, "--from", tmp_path / "backup", expected_status=1)
    shutil.rmtree(cluster.store)
    copy_archive(cluster, store, "--from", tmp_path / "backup")
    cluster.start_nodes("archive-1")
    cluster.accept_rollback()
    cluster.publish_file("e")
    assert cluster.list_files() == {2: "b", 3: "c", 5: "e"}
    assert sorted(path.name for path in cluster.store.glob("objects/*/*/*/*")) == ["b", "c", "e"]


@on_directory_store
def test_corrupt_file_is_not_backed_up(cluster, tmp_path):
    for name in "ab":
        cluster.publish_file(name)
    (cluster.store / "objects/sat-01/s/00000001/a").write_text("x")
    assert "corrupt" in copy_archive(cluster, tmp_path / "backup", expected_status=1)["errors"][0]
    assert [path.name for path in tmp_path.glob("backup/objects/*/*/*/*")] == ["b"]


@on_directory_store
def test_damage_to_a_shard_is_reported_and_spares_its_backup(cluster, tmp_path):
    cluster.run_command("archive-1", "put", write_random_file(tmp_path / "shard", 3_000_000), "shard")
    cluster.kill_nodes("archive-1")
    copy_archive(cluster, tmp_path / "backup")
    expected_tree = read_tree(tmp_path / "backup/shards")
    (payload,) = cluster.store.glob("shards/data/*/payload")
    payload.write_text("x")
    assert "corrupt" in copy_archive(cluster, tmp_path / "other", expected_status=1)["errors"][0]
    shutil.rmtree(payload.parent)
    assert "does not exist" in copy_archive(cluster, tmp_path / "other", expected_status=1)["errors"][0]
    assert not copy_archive(cluster, tmp_path / "backup")["errors"]  # It has an intact copy.
    assert read_tree(tmp_path / "backup/shards") == expected_tree
    shutil.rmtree(cluster.store / "shards/copies")
    copy_archive(cluster, tmp_path / "backup")
    assert read_tree(tmp_path / "backup/shards") == expected_tree

    shutil.rmtree(cluster.store / "shards")
    copy_archive(cluster, tmp_path / "backup")
    assert read_tree(tmp_path / "backup/shards") == expected_tree


@on_directory_store
def test_destination_with_unrelated_files_is_refused(cluster, tmp_path):
    plan = write_random_file(tmp_path / "home/plans/plan.csv")
    copy_archive(cluster, tmp_path / "home", expected_status=1)
    assert plan.exists()


@on_directory_store
def test_malformed_s3_url_is_not_taken_for_a_directory(cluster, tmp_path):
    working_directory = tmp_path / "working"
    working_directory.mkdir()
    for store in ("s3:/bucket", "S3://bucket/prefix", "s3:bucket", "s3a://bucket", "host:/backup"):
        for arguments in ([store], ["backup", "--from", store]):
            result = cluster.run_tool("archive", "copy", *arguments, cwd=working_directory, expected_status=2)
            assert f"'{store}' is not s3://BUCKET/PREFIX" in result.stderr
    assert list(working_directory.iterdir()) == []
    for store in ("./s3:/bucket", "backup-12:00/archive"):
        copy_archive(cluster, store, cwd=working_directory)
        assert (working_directory / store / "identity").is_dir()
