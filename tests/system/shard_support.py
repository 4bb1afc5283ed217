"""Helpers for the tests of shards in an ArchiveCluster."""

import hashlib
import os

from lab_support import REPOSITORY, wait_until

INLINE_BYTES = 1000
LARGE_BYTES = 100_000
SAMPLE_DIRECTORY = REPOSITORY / "tests/format/content/fixtures/shards"


def put_shard(cluster, name, size_bytes=LARGE_BYTES, node="archive-1", content=None):
    """Returns the content, which is random by default."""
    content = content or os.urandom(size_bytes)
    path = cluster.directory / f"source-{node}"
    path.write_bytes(content)
    cluster.run_command(node, "put", path, name)
    return content


def wait_for_recompression(cluster, name, put_bytes):
    """Returns the size of the shard's payload, once that is below put_bytes."""

    def get_payload_bytes():
        [shard] = cluster.run_json("archive-1", "shards", name)["shards"]
        return shard["payload_bytes"]

    wait_until(lambda: get_payload_bytes() < put_bytes)
    return get_payload_bytes()


def read_shards(cluster, prefix="", node="archive-1"):
    """Returns the content of each listed shard, by name."""
    names = [shard["object"] for shard in cluster.run_json(node, "shards", *filter(None, [prefix]))["shards"]]
    return {
        name: cluster.run_command(node, "get", f"shards/{name}", "-", text=False).stdout for name in names
    }


def list_version_records(store, name, suffix=""):
    return sorted(store.glob(f"shards/versions/*/{hashlib.sha256(name.encode()).hexdigest()}-*{suffix}"))


def list_payloads(store):
    return list(store.glob("shards/data/*/payload"))
