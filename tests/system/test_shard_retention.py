"""Fetching, deleting and collecting shards, on both back ends."""

import os
from pathlib import Path

import pytest
from archive_cluster import archive_cluster  # noqa: F401
from command_support import get_token_header, open_connection, read_tree, send_request, write_random_file
from lab_support import wait_until
from shard_support import INLINE_BYTES, LARGE_BYTES, put_shard, read_shards


def list_shards(cluster, *arguments):
    return [shard["object"] for shard in cluster.run_json("archive-1", "shards", *arguments)["shards"]]


def test_shards_are_fetched_and_deleted(archive_cluster, tmp_path):  # noqa: F811
    def run_command(*arguments, **options):
        return archive_cluster.run_command("archive-1", *arguments, **options)

    corpus = tmp_path / "corpus"
    write_random_file(corpus / "a/random")
    (corpus / "text").write_text("0123456789" * 20_000)
    (corpus / "empty").touch()
    run_command("put", corpus, "corpus", "--each")
    run_command("put", corpus, "corpus-2/tree")
    run_command("put", corpus / "empty", "corpus/empty")

    assert "3 fetched" in run_command("get", "shards/corpus/", tmp_path / "copy").stdout
    assert "3 unchanged" in run_command("get", "shards/corpus/", tmp_path / "copy").stdout
    run_command("get", "shards/corpus-2/tree", f"{tmp_path}/")
    assert read_tree(tmp_path / "copy") == read_tree(tmp_path / "tree") == read_tree(corpus)
    headers = get_token_header(archive_cluster, "archive-1") | {"Range": "bytes=100003-100006"}
    connection = open_connection(archive_cluster, "archive-1")
    assert send_request(connection, "GET", "/v1/shards/content?name=corpus/text", None, headers) == (
        206,
        b"3456",
    )

    run_command("rm", "shards/corpus/text", "shards/corpus/mistyped", expected_status=1)
    run_command("rm", "shards/corpus/", expected_status=2)
    run_command("prune", "shards/", "--keep", 0, expected_status=2)
    assert "deleted 0 shards" in run_command("prune", "shards/corpus/", "--older-than", "1h").stdout
    assert "would delete 3 shards" in run_command("prune", "shards/corpus", "--keep", 0, "--dry-run").stdout
    run_command("rm", "shards/corpus/text")
    run_command("prune", "shards/corpus/", "--keep", 1)
    assert list_shards(archive_cluster) == ["corpus-2/tree", "corpus/empty"]
    assert list_shards(archive_cluster, "--deleted") == ["corpus/text", "corpus/a/random"]


def test_collection_spares_the_content_of_pending_pulls(archive_cluster, tmp_path):  # noqa: F811
    cluster = archive_cluster
    cluster.publish_file("first")
    cluster.kill_nodes("gs-01")
    for name in ("deleted", "replaced", "unused"):
        cluster.run_command("archive-1", "put", write_random_file(tmp_path / name), name)
    pulls = {
        name: cluster.run_json("archive-1", "pull", name, "--stream", "s", "--to", "sat-01")["transfers"][0]
        for name in ("deleted", "replaced")
    }
    cluster.run_command("archive-1", "rm", "shards/deleted", "shards/unused")
    cluster.run_command("archive-1", "put", write_random_file(tmp_path / "new"), "replaced")
    cluster.kill_nodes("archive-1")
    cluster.start_nodes("archive-1")
    wait_until(lambda: len(list(cluster.store.glob("shards/copies/*/*"))) == 3)

    cluster.start_nodes("gs-01")
    for name, pull in pulls.items():
        transfer = cluster.run_json("archive-1", "wait", pull["id"], "--timeout", 60)
        assert Path(transfer["path"]).read_bytes() == (tmp_path / name).read_bytes()


@pytest.mark.parametrize("size_bytes", [INLINE_BYTES, LARGE_BYTES])
def test_only_an_admin_replaces_a_shard_with_other_content(archive_cluster, tmp_path, size_bytes):  # noqa: F811
    cluster = archive_cluster
    token = cluster.run_json("archive-1", "token", "create", "job", "--role", "submit")["token"]

    def put_with_token(path, **options):
        return cluster.run_command(
            "archive-1", "put", path, "a", env=os.environ | {"OBT_TOKEN": token}, **options
        )

    original = write_random_file(tmp_path / "original", size_bytes)
    for _ in range(2):
        put_with_token(original)
    for other_bytes in (0, size_bytes):
        other = write_random_file(tmp_path / "other", other_bytes)
        assert "replacing a shard needs admin" in put_with_token(other, expected_status=1).stderr
        assert read_shards(cluster) == {"a": original.read_bytes()}
    assert {"a": put_shard(cluster, "a")} == read_shards(cluster)
    cluster.run_command("archive-1", "rm", "shards/a")
    put_with_token(original)
    assert read_shards(cluster) == {"a": original.read_bytes()}
