"""States that only release 0.3.0 could write, as stored files of an ArchiveCluster.

    OBT_BINARY=BINARY_OF_4569abc python3 tests/system/release_histories.py [NAME...]

Its keys are generated for each state, and protect nothing.
"""

import json
import random
import shutil
import sys
import tarfile
import tempfile
from pathlib import Path

import pytest
from archive_cluster import ArchiveCluster, remove_path
from backup_support import copy_archive
from lab_support import OBT, OBT_0_4_0, wait_until
from mixed_cluster import MixedCluster
from s3_support import MinioServer
from shard_support import INLINE_BYTES, LARGE_BYTES, put_shard
from test_chain_order import start_new_disk_with_clock_behind, wait_for_outcome
from test_compression import write_checkpoint
from test_foreign_tar import send_directory
from test_renames import GROUND_IDS, publish_file, pull_data_set, pull_shard, rename_nodes

HISTORIES = Path(__file__).parent / "releases/0.3.0-histories"
STORED_NAMES = ("keys", "data", "backup", "tree", "transfer.json")


def load_history(cluster, name, node_ids):
    """Replaces the cluster's store, keys and data directories. No node runs afterwards."""
    cluster.kill_nodes(*cluster.processes)
    for path in (cluster.store, *(cluster.directory / stored_name for stored_name in STORED_NAMES)):
        remove_path(path)
    shutil.unpack_archive(HISTORIES / f"{name}.tar.xz", cluster.directory)
    (cluster.directory / "store").rename(cluster.store)
    cluster.configure_nodes(node_ids)


def read_transfer(cluster):
    return json.loads((cluster.directory / "transfer.json").read_text())


def create_shards(*prefixes, version=1):
    """Returns the content of a shard of each size, by name."""
    names = {f"{prefix}/{size}": size for prefix in prefixes for size in (INLINE_BYTES, LARGE_BYTES // 2)}
    return {name: random.Random(f"{name} {version}").randbytes(size) for name, size in names.items()}


def write_shards(cluster):
    """The backup precedes a replacement and a deletion."""

    def put_shards(shards):
        for name, content in shards.items():
            put_shard(cluster, name, content=content)

    cluster.start_nodes(*cluster.nodes)
    wait_until((cluster.store / "shards/indexers/archive-1").exists)
    put_shards(create_shards("kept", "replaced", "deleted"))
    cluster.run_command("archive-1", "put", write_checkpoint(cluster.directory, 1, 50_000), "model")
    (cluster.directory / "tree").mkdir()
    (cluster.directory / "tree/weights").write_text("weights")
    send_directory(cluster, "sat-01", "/v1/pushes?stream=s&name=tree", cluster.directory / "tree")
    cluster.publish_file("last")
    copy_archive(cluster, cluster.directory / "backup")
    put_shards(create_shards("replaced", version=2))
    cluster.run_command("archive-1", "prune", "shards/deleted/", "--keep", 0)


def write_recovered_push(cluster):
    """Release 0.4.0 adopts a push conditionally, and a gateway of 0.3.0 recovers it."""
    cluster.start_nodes(*cluster.nodes)
    cluster.publish_file("a", "other")
    start_new_disk_with_clock_behind(cluster)
    push = cluster.submit_file("b")
    occupant = cluster.store / "objects/sat-01/s/00000001/occupant"
    occupant.parent.mkdir(parents=True)
    occupant.touch()
    cluster.kill_nodes("sat-01")
    cluster.start_nodes("sat-01", "gs-01")
    cluster.publish_file("c", "other")
    cluster.wipe_node("archive-1")
    occupant.unlink()
    cluster.upgraded_nodes.add("archive-1")  # It runs OBT_BINARY.
    cluster.start_nodes("archive-1")
    assert wait_for_outcome(cluster, push) == "recovered"


def write_keyed_pulls(cluster):
    cluster.start_nodes(*cluster.nodes)
    pull_data_set(cluster, "ab")


def write_push_and_pull(cluster):
    cluster.start_nodes(*cluster.nodes)
    publish_file(cluster, "sat-01", "a")
    pull_shard(cluster, "sat-01")


def write_two_inbox_logs(cluster):
    """The renamed node numbers its pulls from 1 again."""
    cluster.start_nodes(*cluster.nodes)
    assert [pull_shard(cluster, "sat-01") for _ in range(2)] == [1, 2]
    remove_path(cluster.get_data_directory("sat-01") / "inbox/s/00000001")
    rename_nodes(cluster, {"sat-01": "sat-09"}, {"sat-09": 1})
    cluster.upgraded_nodes.add("sat-09")  # Only it runs OBT_BINARY.
    cluster.start_nodes(*cluster.nodes)
    assert pull_shard(cluster, "sat-09") == 1


def write_names_in_two_letter_cases(cluster):
    for name, node_id, push_count in (("sat-a", 2, 3), ("sat-A", 3, 1)):
        cluster.configure_nodes({name: node_id} | GROUND_IDS)
        cluster.start_nodes(*cluster.nodes)
        for _ in range(push_count):
            publish_file(cluster, name, "old")


def write_killed_node(cluster):
    cluster.start_nodes("sat-01")
    (cluster.directory / "transfer.json").write_text(json.dumps(cluster.submit_file("a")))


def write_stopped_node(cluster):
    write_killed_node(cluster)
    cluster.processes["sat-01"].terminate()
    cluster.processes["sat-01"].wait()


def create_cluster(name, directory, minio):
    if name not in ("recovered_push", "two_inbox_logs"):
        return ArchiveCluster(directory, minio)
    assert OBT != OBT_0_4_0
    cluster = MixedCluster(directory, old_binary=OBT_0_4_0)
    if name == "two_inbox_logs":
        cluster.upgraded_nodes.add("sat-01")
    return cluster


def store_history(name, directory, monkeypatch):
    minio = MinioServer(directory / "minio", monkeypatch) if name.endswith("_in_s3") else None
    cluster = create_cluster(name, directory, minio)
    try:
        globals()[f"write_{name.removesuffix('_in_s3')}"](cluster)
    finally:
        cluster.kill_nodes(*cluster.processes)
        if minio:
            minio.kill_process()
    with tarfile.open(HISTORIES / f"{name}.tar.xz", "w:xz") as archive:
        archive.add(cluster.store, "store")
        for stored_name in STORED_NAMES:
            if (directory / stored_name).exists():
                archive.add(directory / stored_name, stored_name)


if __name__ == "__main__":
    for history_name in sys.argv[1:] or [path.name.split(".")[0] for path in HISTORIES.iterdir()]:
        with tempfile.TemporaryDirectory() as temporary_directory, pytest.MonkeyPatch.context() as patch:
            store_history(history_name, Path(temporary_directory), patch)
