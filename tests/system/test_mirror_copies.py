"""Stores that resemble the fleet's: replicas, former buckets, and stores that return with a part missing."""

import json
import os
import signal

import pytest
from archive_cluster import copy_path
from lab_support import wait_until
from s3_support import BUCKET
from test_mirror import GATEWAYS, Store, cluster, on_directory_stores, start_with_mirror  # noqa: F401
from test_mirror_trust import SHARD_CONTENT, list_mirror_problems, read_content, restore_snapshot

# ruff: noqa: F811
on_s3_stores = pytest.mark.parametrize("cluster", ["s3"], indirect=True)


@on_s3_stores
def test_replica_of_the_primary_bucket_does_not_write_to_its_mirror(cluster):
    mirror = Store(cluster.directory / "mirror", None)
    cluster.attach_mirror(cluster.primary, mirror)
    cluster.start_nodes(*cluster.nodes)
    file = cluster.publish_file("first")
    cluster.kill_nodes(*GATEWAYS)
    replica = Store(cluster.directory / "primary", cluster.servers[1])
    replica.stop_serving()
    copy_path(cluster.primary.root, replica.root)
    replica.resume_serving()
    cluster.configure_stores(replica, mirror)
    cluster.start_nodes(*GATEWAYS)
    wait_until(lambda: "another bucket" in json.dumps(cluster.find_problem("mirror_unavailable")))
    cluster.run_command("archive-1", "rm", file["id"], expected_status=1)
    assert mirror.list_file_names() == ["first"]


@on_s3_stores
def test_second_endpoint_of_the_primary_bucket_uses_its_mirror(cluster, monkeypatch):
    monkeypatch.setenv("no_proxy", "127.0.0.1,localhost")
    start_with_mirror(cluster)
    cluster.publish_file("first")
    cluster.kill_nodes("archive-1")
    cluster.primary.settings = cluster.primary.settings.replace("127.0.0.1", "localhost")
    cluster.configure_stores(cluster.primary, cluster.mirror)
    cluster.start_nodes("archive-1")
    cluster.put_shard("first", b"1")
    cluster.run_command("archive-2", "put", cluster.directory / "shard", "second")
    assert not cluster.find_problem("store_rolled_back")


@on_s3_stores
def test_former_bucket_of_the_same_name_confirms_nothing(cluster):
    cluster.configure_stores(cluster.primary)
    cluster.run_tool("archive", "format")
    cluster.start_nodes(*cluster.nodes)
    cluster.publish_file("first")
    cluster.kill_nodes(*GATEWAYS)
    endpoint = f"http://127.0.0.1:{cluster.servers[1].port}"
    cluster.run_tool("archive", "copy", f"s3://{BUCKET}/primary", "--endpoint", endpoint)
    cluster.configure_stores(Store(cluster.directory / "primary", cluster.servers[1]))
    cluster.start_nodes("archive-2")
    cluster.configure_stores(cluster.primary)
    cluster.start_nodes("archive-1")
    assert "has moved" in json.dumps(wait_until(lambda: cluster.find_problem("store_rolled_back")))
    cluster.put_shard("shard", b"1", expected_status=1)


@on_directory_stores
@pytest.mark.parametrize("is_payload", [True, False])
def test_truncated_object_of_a_shard_is_mirrored_again(cluster, is_payload):
    start_with_mirror(cluster)
    cluster.put_shard("shard", SHARD_CONTENT)
    cluster.mirror.stop_serving()
    wait_until(lambda: len((cluster.find_problem("mirror_unavailable") or {}).get("examples", [])) == 2)
    paths = cluster.mirror.root.with_suffix(".unmounted").glob("shards/data/*/*")
    (path,) = (path for path in paths if (path.name == "payload") == is_payload)
    os.truncate(path, path.stat().st_size - 1)
    cluster.mirror.resume_serving()
    wait_until(lambda: not list_mirror_problems(cluster))
    cluster.primary.stop_serving()
    cluster.promote_store(cluster.mirror)
    assert read_content(cluster, "shards/shard") == SHARD_CONTENT
    cluster.run_tool("archive", "copy", cluster.directory / "check", "--scrub")


@on_directory_stores
@pytest.mark.parametrize("key", ["objects/sat-01/s/00000002/kept", "deletions/000000000000"])
def test_detach_keeps_a_mirror_that_has_the_only_intact_copy(cluster, key):
    start_with_mirror(cluster)
    file = cluster.publish_file("deleted")
    cluster.publish_file("kept")
    cluster.run_command("archive-1", "rm", file["id"])
    cluster.kill_nodes(*GATEWAYS)
    # The mirror may keep a deleted file, which is no reason to refuse.
    deleted_path = cluster.mirror.root / "objects/sat-01/s/00000001/deleted"
    deleted_path.parent.mkdir(exist_ok=True)
    deleted_path.write_text("deleted")
    path = cluster.primary.root / key
    content = path.read_bytes()
    path.unlink()
    if key.startswith("deletions"):
        path.write_bytes(bytes(len(content)))
    assert key in cluster.run_tool("archive", "detach", expected_status=1).stderr
    path.write_bytes(content)
    assert cluster.run_tool("archive", "detach").stderr == ""


@on_s3_stores
def test_bucket_that_returns_without_a_put_is_compared_with_the_mirror(cluster):
    start_with_mirror(cluster)
    cluster.put_shard("first", b"1")
    cluster.primary.minio.process.send_signal(signal.SIGSTOP)  # copy_path() is not atomic.
    copy_path(cluster.primary.root / "shards", cluster.directory / "snapshot")
    cluster.primary.minio.process.send_signal(signal.SIGCONT)
    cluster.put_shard("second", b"2")
    cluster.primary.stop_serving()
    wait_until(lambda: all("store_unavailable" in cluster.list_problem_kinds(name) for name in GATEWAYS))
    restore_snapshot(cluster.primary.root / "shards", cluster.directory / "snapshot")
    cluster.primary.resume_serving()
    wait_until(lambda: "archive promote" in json.dumps(cluster.find_problem("mirror_unavailable")))
