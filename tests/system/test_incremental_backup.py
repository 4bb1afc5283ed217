"""`obt archive copy` continues from the destination's cursor, and only `--scrub` reads the destination."""

import pytest
from archive_cluster import archive_cluster as cluster  # noqa: F401
from archive_cluster import remove_path
from backup_support import copy_archive, flip_bit, get_store_argument, list_names, read_files
from command_support import push_path
from lab_support import wait_until
from s3_support import BUCKET, FaultyProxy
from shard_support import put_shard
from test_compression import write_checkpoint

# ruff: noqa: F811

on_directory_store = pytest.mark.parametrize("cluster", ["directory"], indirect=True)
on_s3 = pytest.mark.parametrize("cluster", ["s3"], indirect=True)
S3_BACKUP = f"s3://{BUCKET}/backup"


def copy_through_proxy(cluster, intercept_request, **options):
    with FaultyProxy(cluster.minio.port, [None]) as proxy:
        proxy.intercept_request = intercept_request
        endpoint = f"http://127.0.0.1:{proxy.server_port}"
        source = ("--from", get_store_argument(cluster), "--from-endpoint", endpoint)
        return copy_archive(cluster, S3_BACKUP, "--endpoint", endpoint, *source, **options)


def list_copy_requests(cluster):
    requests = []
    copy_through_proxy(cluster, lambda request, _: requests.append((request.command, request.path)))
    return requests


def list_content_reads(requests):
    parts = ("/objects/", "/bases/", "/shards/data/", ".put")
    return [path for method, path in requests if method == "GET" and any(part in path for part in parts)]


@on_s3
def test_copy_without_changes_reads_no_content_and_no_history(cluster, tmp_path):
    def add_history(stream):
        for name in "abcd":
            cluster.publish_file(name, stream)
        cluster.run_command("archive-1", "prune", f"sat-01/{stream}", "--keep", 2)

    push_path(cluster, write_checkpoint(tmp_path, 1), "--wait")
    put_shard(cluster, "shard")
    add_history("first")
    wait_until(lambda: not list(cluster.store.glob("shards/jobs/*")))
    assert list_content_reads(list_copy_requests(cluster))
    requests = list_copy_requests(cluster)
    assert list_content_reads(requests) == []

    for stream in ("second", "third"):
        add_history(stream)
    content_reads = list_content_reads(list_copy_requests(cluster))
    assert content_reads and all("/second/" in path or "/third/" in path for path in content_reads)
    assert len(list_copy_requests(cluster)) <= len(requests)


@on_s3
def test_gateway_finishes_the_batch_of_an_interrupted_copy(cluster):
    cluster.publish_file("a")
    copy_archive(cluster, S3_BACKUP)
    cluster.publish_file("b")
    cluster.kill_nodes(*cluster.nodes)
    is_interrupted = False

    def interrupt_before_exposure(request, _):
        nonlocal is_interrupted
        is_interrupted |= request.command == "POST" and "/00000002/b?uploadId" in request.path
        return (
            request.create_response(403, "<Error><Code>AccessDenied</Code></Error>")
            if is_interrupted
            else None
        )

    copy_through_proxy(cluster, interrupt_before_exposure, expected_status=1)
    assert list_names(cluster.store.parent / "backup") == ["a"]
    remove_path(cluster.get_data_directory("archive-1"))
    cluster.cluster_file.write_text(cluster.cluster_file.read_text().replace("/fleet", "/backup"))
    cluster.start_nodes(*cluster.nodes)
    cluster.accept_rollback()  # sat-01 has a receipt of the last commit, and no copy of its file.
    cluster.publish_file("c")
    assert cluster.list_files() == {1: "a", 2: "b", 3: "c"}
    assert cluster.run_json("archive-1", "verify")["verified_count"] == 3


@on_s3
def test_interrupted_first_copy_does_not_read_its_finished_files_again(cluster):
    for name in "ab":
        cluster.publish_file(name)

    def deny_identity(request, _):
        is_denied = request.command == "PUT" and "/backup/identity/" in request.path
        return request.create_response(403, "<Error><Code>AccessDenied</Code></Error>") if is_denied else None

    copy_through_proxy(cluster, deny_identity, expected_status=1)
    assert list_content_reads(list_copy_requests(cluster)) == []
    assert list_names(cluster.store.parent / "backup") == ["a", "b"]


@on_directory_store
@pytest.mark.parametrize("remedy", ["repair", "rm"])
def test_uncopied_file_fails_each_copy_until_it_is_settled(cluster, tmp_path, remedy):
    backup, path = tmp_path / "backup", cluster.store / "objects/sat-01/s/00000001/a"
    transfer = cluster.publish_file("a")
    flip_bit(path)
    for name in "bc":
        cluster.publish_file(name)
        (error,) = copy_archive(cluster, backup, expected_status=1)["errors"]
        assert "00000001/a is corrupt" in error
    flip_bit(path) if remedy == "repair" else cluster.run_command("archive-1", "rm", transfer["id"])
    copy_archive(cluster, backup)
    assert read_files(backup) == read_files(cluster.store)


@on_directory_store
@pytest.mark.parametrize("pattern", ["objects/*/*/*/a", "shards/data/*/payload"])
def test_damage_that_a_scrub_cannot_repair_fails_the_next_copy_too(cluster, tmp_path, pattern):
    backup = tmp_path / "backup"
    cluster.publish_file("a")
    put_shard(cluster, "shard")
    cluster.kill_nodes("archive-1")
    copy_archive(cluster, backup)
    for store in (cluster.store, backup):
        flip_bit(*store.glob(pattern))
    copy_archive(cluster, backup, "--scrub", expected_status=1)
    copy_archive(cluster, backup, expected_status=1)
    flip_bit(*cluster.store.glob(pattern))
    assert copy_archive(cluster, backup)["copied_count"] == 1


@on_directory_store
def test_files_of_records_that_are_lost_after_the_cursor_are_copied(cluster, tmp_path):
    backup = tmp_path / "backup"
    cluster.publish_file("a")
    copy_archive(cluster, backup)
    cluster.publish_file("b")
    commit = max(cluster.store.glob("records/sat-01/*.commit"))
    cluster.publish_file("c")
    cluster.kill_nodes("archive-1")
    commit.unlink()
    commit.with_suffix(".intent").unlink()
    for _ in range(2):
        copy_archive(cluster, backup, expected_status=1)
        assert list_names(backup) == ["a", "b", "c"]


@on_directory_store
def test_destination_that_has_lost_its_last_batch_is_completed(cluster, tmp_path):
    backup = tmp_path / "backup"
    for name in "ab":
        cluster.publish_file(name)
    copy_archive(cluster, backup)
    for key in ("records", "objects/sat-01/s/00000001"):
        remove_path(backup / key)
    copy_archive(cluster, backup)
    assert list_names(backup) == ["a", "b"]
    assert len(list(backup.glob("records/*/*"))) == len(list(cluster.store.glob("records/*/*")))


@on_directory_store
def test_repeated_restore_repairs_a_store_that_a_gateway_has_used(cluster, tmp_path):
    backup = tmp_path / "backup"
    cluster.publish_file("a")
    cluster.kill_nodes(*cluster.nodes)
    copy_archive(cluster, backup)
    remove_path(cluster.store)
    copy_archive(cluster, cluster.store, "--from", backup)
    cluster.start_nodes("archive-1")
    cluster.kill_nodes("archive-1")
    flip_bit(*cluster.store.glob("objects/*/*/*/a"))
    copy_archive(cluster, cluster.store, "--from", backup)
    assert read_files(cluster.store) == read_files(backup)
