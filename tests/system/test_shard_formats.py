"""Shards with an inner codec travel as their text, to the satellites that have announced its decoder."""

import gzip
import json
import os
import random
from pathlib import Path

import pytest
from archive_cluster import archive_cluster  # noqa: F401
from lab_support import wait_until
from shard_support import SAMPLE_DIRECTORY, put_shard, wait_for_recompression

SAMPLE_NAMES = ("snappy.parquet", "zlib-levels.gz", "zstd.parquet", "levels.zst", "images.tar")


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


def create_version(changed_seed):
    """Returns JSONL in gzip, in which changed_seed decides every 20th document."""
    words = [f"{random.Random(index).getrandbits(24):x}" for index in range(2000)]
    seeds = [index + changed_seed * (index % 20 == 0) for index in range(1000)]
    lines = [json.dumps({"text": " ".join(random.Random(seed).choices(words, k=150))}) for seed in seeds]
    return gzip.compress("\n".join(lines).encode())


def put_version(cluster, changed_seed):
    """Returns the content, once its recompression has ended."""
    content = put_shard(cluster, "corpus/shard", content=create_version(changed_seed))
    cluster.kill_nodes("archive-1")  # An idle gateway lists its jobs only every 10 s.
    cluster.start_nodes("archive-1")
    wait_until(lambda: not list(cluster.store.glob("shards/jobs/*")))
    return content


def pull_version(cluster, content, node="sat-01"):
    """Returns the status in orbit. The request is made on `node`."""
    arguments = ["pull", "corpus/shard", "--stream", "corpus"]
    if node == "sat-01":
        transfer = cluster.run_json(node, *arguments)
    else:
        [transfer] = cluster.run_json(node, *arguments, "--to", "sat-01")["transfers"]
    wait_until(lambda: cluster.get_status(transfer, "sat-01").get("state") == "visible")
    status = cluster.get_status(transfer, "sat-01")
    assert Path(status["path"]).read_bytes() == content
    return status


@pytest.mark.parametrize("archive_cluster", ["directory"], indirect=True)
def test_new_version_is_a_delta_while_the_node_has_the_previous_one(archive_cluster):  # noqa: F811
    cluster = archive_cluster
    cluster.publish_file("first")
    first = pull_version(cluster, put_version(cluster, 0))
    for changed_seed, node in [(1000, "sat-01"), (2000, "archive-1")]:
        delta = pull_version(cluster, put_version(cluster, changed_seed), node)
        assert delta["payload_bytes"] < first["payload_bytes"] / 8
        assert delta["base_object"] == "corpus/shard"

    content = put_version(cluster, 3000)
    with open(delta["path"], "r+b") as base:
        base.seek(5000)
        base.write(b"changed")
    whole = pull_version(cluster, content)
    assert "base_object" not in whole

    Path(whole["path"]).unlink()
    assert "base_object" not in pull_version(cluster, put_version(cluster, 4000))
