"""A job may change the inbox in any way, and gains no access to anything else through it."""

import http.client
import os
import shutil
import stat
from pathlib import Path

import pytest
from archive_cluster import archive_cluster  # noqa: F401
from command_support import get_token_header, open_connection, push_path, send_request, write_random_file
from lab_support import wait_until

pytestmark = pytest.mark.parametrize("archive_cluster", ["directory"], indirect=True)


@pytest.fixture
def cluster(archive_cluster):  # noqa: F811
    return archive_cluster


def pull_shard(cluster, name, stream="s"):
    cluster.run_command("archive-1", "put", write_random_file(cluster.directory / "shards" / name), name)
    return cluster.run_json("sat-01", "pull", name, "--stream", stream, "--wait", "--timeout", 60)


def test_download_does_not_follow_a_link(cluster):
    pull = pull_shard(cluster, "shard")
    Path(pull["path"]).unlink()
    Path(pull["path"]).symlink_to(cluster.directory / "keys/sat-01/secret_keys")
    headers = {**get_token_header(cluster, "sat-01"), "Range": "bytes=0-9"}
    try:
        status, _ = send_request(
            open_connection(cluster, "sat-01"), "GET", f"/v1/transfers/{pull['id']}/content", None, headers
        )
    except http.client.IncompleteRead as error:
        assert error.partial == b""
    else:
        assert status == 404


def test_rm_does_not_follow_a_link(cluster):
    sequence_directory = Path(pull_shard(cluster, "payload")["path"]).parent
    shutil.rmtree(sequence_directory)
    sequence_directory.symlink_to("../..")
    cluster.run_command("sat-01", "rm", "s/1", expected_status=None)
    assert (cluster.get_data_directory("sat-01") / "payload").is_dir()


def test_pull_is_not_published_through_a_link(cluster, tmp_path):
    (tmp_path / "target").mkdir()
    link = cluster.get_data_directory("sat-01") / "inbox/linked"
    link.symlink_to(tmp_path / "target")
    cluster.run_command("archive-1", "put", write_random_file(tmp_path / "first"), "first")
    pull = cluster.run_json("sat-01", "pull", "first", "--stream", "linked")
    wait_until(lambda: "symbolic link" in cluster.get_status(pull, "sat-01")["reason"], 20)
    assert pull_shard(cluster, "other")["state"] == "visible"
    assert list((tmp_path / "target").iterdir()) == []
    link.unlink()
    assert cluster.wait_for_file(pull)["state"] == "visible"


def test_unresolvable_link_does_not_prevent_freeing_space(cluster):
    paths = [Path(pull_shard(cluster, name)["path"]) for name in ("linked", "deleted")]
    paths[0].unlink()
    paths[0].symlink_to(paths[0])
    paths[1].unlink()
    wait_until(lambda: cluster.run_json("sat-01", "status")["storage"]["used_bytes"] == 0, 20)


@pytest.mark.parametrize("is_new", [True, False])
def test_group_can_read_only_the_inbox(cluster, tmp_path, is_new):
    data_directory = cluster.get_data_directory("sat-01")
    cluster.kill_nodes("sat-01")
    for path in data_directory.iterdir():  # As release 0.3.0 left them.
        path.chmod(path.stat().st_mode | (0o050 if path.is_dir() else 0o040))
    if is_new:
        shutil.rmtree(data_directory)
    cluster.processes["sat-01"] = cluster.start_command("sat-01", "serve", stdout=None, umask=0o007)
    wait_until(lambda: cluster.is_serving("sat-01"))
    cluster.run_command("sat-01", "token", "create", "job", "--role", "submit")
    push_path(cluster, write_random_file(tmp_path / "model"))
    pulled_path = Path(pull_shard(cluster, "shard")["path"])
    accessible_names = {entry.name for entry in os.scandir(data_directory) if entry.stat().st_mode & 0o055}
    assert accessible_names == {"inbox"}
    assert pulled_path.stat().st_mode & stat.S_IRGRP
