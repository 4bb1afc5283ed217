"""Names that mean something else to MinIO or in a selector."""

import os

import pytest
from archive_cluster import archive_cluster as cluster  # noqa: F401
from command_support import write_random_file
from shard_support import put_shard

# ruff: noqa: F811


@pytest.mark.parametrize("cluster", ["s3"], indirect=True)
def test_push_that_minio_cannot_store_is_rejected(cluster, tmp_path):
    for name in (". ", " ..", "\u00a0."):
        for file_name, stream in [(name, "s"), ("file", name)]:
            path = write_random_file(tmp_path / "source" / file_name)
            result = cluster.run_command("sat-01", "push", path, "--stream", stream, expected_status=None)
            assert result.returncode != 0
            assert "MinIO cannot store it" in result.stderr
    for name in ("...", ". .", " ", "a\\.."):
        cluster.publish_file(name)


@pytest.mark.parametrize("cluster", ["directory"], indirect=True)
def test_selector_names_a_stream_called_inbox(cluster):
    put_shard(cluster, "a")
    pulls = {
        stream: cluster.run_json("sat-01", "pull", "a", "--stream", stream, "--wait")
        for stream in ("s", "inbox")
    }
    for stream, pull in pulls.items():
        for selector in (
            stream,
            f"{stream}/latest",
            f"{stream}/00000001/a",
            f"inbox/{stream}/1",
            pull["path"],
        ):
            assert [file["id"] for file in cluster.run_json("sat-01", "ls", selector)["files"]] == [
                pull["id"]
            ]
    cluster.run_command("sat-01", "prune", "inbox", "--keep", 0)
    assert [file["stream"] for file in cluster.run_json("sat-01", "ls")["files"]] == ["s"]


@pytest.mark.parametrize("cluster", ["directory"], indirect=True)
def test_selector_with_two_readings_is_rejected(cluster):
    put_shard(cluster, "latest")
    pulls = {
        stream: cluster.run_json("sat-01", "pull", "latest", "--stream", stream, "--wait")
        for stream in ("1", "inbox")
    }
    for selector in ("inbox/1/latest", "inbox/1", "./inbox//1/"):
        message = cluster.run_command("sat-01", "rm", selector, expected_status=2).stderr
        assert "is ambiguous: write 'inbox/inbox/1" in message
    for stream, selector in (
        ("inbox", "inbox/inbox/1/latest"),
        ("inbox", "inbox/00000001/latest"),
        ("1", "1/latest"),
        ("1", pulls["1"]["path"]),
    ):
        [file] = cluster.run_json("sat-01", "ls", selector)["files"]
        assert file["id"] == pulls[stream]["id"]


@pytest.mark.parametrize("cluster", ["directory"], indirect=True)
def test_token_with_prefixes_selects_the_inbox_root(cluster):
    put_shard(cluster, "a")
    pulls = [
        cluster.run_json("sat-01", "pull", "a", "--stream", name, "--wait") for name in ("job-1", "inbox")
    ]
    arguments = ("job", "--role", "admin", "--stream-prefix", "job-")
    token = cluster.run_command("sat-01", "token", "create", *arguments).stdout.strip()
    environment = os.environ | {"OBT_TOKEN": token}
    files = cluster.run_json("sat-01", "ls", "inbox/", env=environment)["files"]
    assert [file["id"] for file in files] == [pulls[0]["id"]]
    cluster.run_command("sat-01", "prune", "inbox/", "--stream", "job-1", "--keep", 0, env=environment)
    assert [file["id"] for file in cluster.run_json("sat-01", "ls")["files"]] == [pulls[1]["id"]]
