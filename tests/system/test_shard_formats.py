"""Shards with an inner codec travel as their text, to the satellites that have announced its decoder."""

import os
from pathlib import Path

import pytest
from archive_cluster import archive_cluster  # noqa: F401
from lab_support import wait_until
from mixed_cluster import MixedCluster, requires_old_release
from shard_support import SAMPLE_DIRECTORY, wait_for_recompression

SAMPLE_NAMES = ("snappy.parquet", "zlib-levels.gz", "zstd.parquet", "levels.zst", "images.tar")


@pytest.fixture
def mixed_cluster(tmp_path):
    cluster = MixedCluster(tmp_path)
    yield cluster
    cluster.kill_nodes(*cluster.processes)


def put_sample(cluster, name):
    """Returns the size of the payload before its recompression. The padding exceeds a small shard's size."""
    path = cluster.directory / name
    path.write_bytes((SAMPLE_DIRECTORY / name).read_bytes() + os.urandom(10_000))
    return cluster.run_json("archive-1", "put", path, name)["payload_bytes"]


def pull_sample(cluster, name, stream, satellite="sat-01"):
    """Returns the size of the payload."""
    transfer = cluster.run_json(satellite, "pull", name, "--stream", stream, "--wait")
    assert Path(transfer["path"]).read_bytes() == (cluster.directory / name).read_bytes()
    return transfer["payload_bytes"]


def test_each_format_is_pulled_unwrapped(archive_cluster):  # noqa: F811
    cluster = archive_cluster
    cluster.publish_file("first")
    put_sizes = {name: put_sample(cluster, name) for name in SAMPLE_NAMES}
    for name, put_bytes in put_sizes.items():
        payload_bytes = wait_for_recompression(cluster, name, put_bytes)
        assert pull_sample(cluster, name, "s") == payload_bytes
        fetched = cluster.run_command("archive-1", "get", f"shards/{name}", "-", text=False).stdout
        assert fetched == (cluster.directory / name).read_bytes()


@requires_old_release
def test_satellite_gets_an_unwrapped_payload_only_after_its_upgrade(mixed_cluster):
    cluster = mixed_cluster
    cluster.start_nodes(*cluster.nodes)
    cluster.upgrade_nodes("archive-1")
    cluster.publish_file("first")
    put_bytes = put_sample(cluster, "zlib.gz")
    payload_bytes = wait_for_recompression(cluster, "zlib.gz", put_bytes)
    assert pull_sample(cluster, "zlib.gz", "old") == put_bytes

    cluster.upgrade_nodes("gs-01", "sat-01")
    cluster.publish_file("second")
    [transfer] = cluster.run_json("archive-1", "pull", "zlib.gz", "--stream", "new", "--to", "sat-01")[
        "transfers"
    ]
    wait_until(lambda: cluster.get_status(transfer, "sat-01").get("state") == "visible")
    assert cluster.get_status(transfer, "sat-01")["payload_bytes"] == payload_bytes
