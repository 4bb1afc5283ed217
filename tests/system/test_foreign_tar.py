"""Directories that arrive as the tar archives of other programs."""

import io
import os
import re
import shutil
import tarfile
from pathlib import Path

import pytest
from archive_cluster import archive_cluster as cluster  # noqa: F401
from command_support import get_token_header, open_connection, read_tree, send_request, write_random_file
from test_compression import write_checkpoint

# ruff: noqa: F811

pytestmark = pytest.mark.parametrize("cluster", ["directory"], indirect=True)


def send_directory(cluster, node, target, source):
    archive = io.BytesIO()
    with tarfile.open(fileobj=archive, mode="w") as tar:
        tar.add(source, ".")
    headers = get_token_header(cluster, node)
    connection = open_connection(cluster, node)
    assert send_request(connection, "POST", f"{target}&directory=true", archive.getvalue(), headers)[0] == 200


def test_verify_reads_the_directory_and_rm_leaves_nothing(cluster, tmp_path):
    source = write_random_file(tmp_path / "source/weights").parent
    send_directory(cluster, "sat-01", "/v1/pushes?stream=s&name=model", source)
    cluster.publish_file("next")
    cluster.run_command("archive-1", "get", "sat-01/s/1", tmp_path / "copy")
    assert read_tree(tmp_path / "copy") == read_tree(source)
    cluster.run_command("archive-1", "verify")
    path = Path(cluster.run_json("archive-1", "status", "sat-01/s/1")["path"]) / "weights"
    path.write_bytes(os.urandom(path.stat().st_size))
    cluster.run_command("archive-1", "verify", expected_status=1)
    cluster.run_command("archive-1", "rm", "sat-01/s/1")
    assert not [*cluster.store.glob("layouts/*"), *cluster.store.glob("tars/*")]


def test_inbox_directory_can_be_fetched_and_verified(cluster, tmp_path):
    source = write_random_file(tmp_path / "source/samples").parent
    send_directory(cluster, "archive-1", "/v1/shards?name=shard", source)
    pull = cluster.run_json("sat-01", "pull", "shard", "--stream", "s", "--wait")
    cluster.run_command("sat-01", "get", pull["id"], tmp_path / "copy")
    assert read_tree(tmp_path / "copy") == read_tree(source)
    cluster.run_command("sat-01", "verify")


def test_inbox_directory_is_copied_for_a_second_pull(cluster, tmp_path):
    source = write_random_file(tmp_path / "source/samples", 1_000_000).parent
    send_directory(cluster, "archive-1", "/v1/shards?name=shard", source)
    for _ in range(6):
        pull = cluster.run_json("sat-01", "pull", "shard", "--stream", "s", "--wait")
        assert read_tree(Path(pull["path"])) == read_tree(source)
    connection = open_connection(cluster, "sat-01")
    connection.request("GET", "/metrics")
    metrics = connection.getresponse().read().decode()
    assert float(re.search(r'^obt_link_received_bytes_total\{peer="gs-01"\} (\S+)', metrics, re.M)[1]) < 3e6


def test_deleted_inbox_directory_stays_the_base_of_an_accepted_pull(cluster, tmp_path):
    for step in (1, 2):
        archive = io.BytesIO()
        with tarfile.open(fileobj=archive, mode="w", format=tarfile.USTAR_FORMAT) as tar:
            tar.add(write_checkpoint(tmp_path, step), "model.safetensors")
            size_bytes = tar.offset + 2 * tarfile.BLOCKSIZE
        target = f"/v1/shards?name=model-{step}&directory=true"
        connection, headers = open_connection(cluster, "archive-1"), get_token_header(cluster, "archive-1")
        assert send_request(connection, "POST", target, archive.getvalue()[:size_bytes], headers)[0] == 200
    base = cluster.run_json("sat-01", "pull", "model-1", "--stream", "s", "--wait")
    cluster.kill_nodes("gs-01")
    pull = cluster.run_json("sat-01", "pull", "model-2", "--stream", "s")
    shutil.rmtree(base["path"])
    cluster.kill_nodes("sat-01")
    cluster.start_nodes("sat-01", "gs-01")
    assert cluster.wait_for_file(pull)["base_sequence"] == 1
    assert {status["stream"] for status in cluster.run_json("sat-01", "status")["transfers"]} == {"s"}
