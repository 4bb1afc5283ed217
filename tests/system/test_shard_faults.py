"""Shards in an S3 store that two gateways share, with requests that are late, repeated or refused."""

import os
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import pytest
from archive_cluster import ArchiveCluster, remove_path
from command_support import write_random_file
from lab_support import OBT_0_4_0, wait_until
from s3_support import FaultyProxy, send_request
from shard_support import (
    INLINE_BYTES,
    LARGE_BYTES,
    list_payloads,
    list_version_records,
    put_shard,
    read_shards,
)


@pytest.fixture
def proxy(minio):
    with FaultyProxy(minio.port, [None]) as server:
        yield server


@pytest.fixture
def cluster(minio, proxy, tmp_path):
    """sat-01 does not run. archive-1 is the collector."""
    cluster = ArchiveCluster(tmp_path, minio)
    cluster.configure_nodes({"sat-01": 1, "gs-01": 11, "archive-1": 21, "archive-2": 22})
    text = cluster.cluster_file.read_text()
    cluster.cluster_file.write_text(text.replace(f':{minio.port}"', f':{proxy.server_port}"'))
    try:
        cluster.start_nodes("gs-01", "archive-1", "archive-2")
        yield cluster
    finally:
        cluster.kill_nodes(*cluster.processes)


@contextmanager
def delay_request(proxy, method, key_part, action):
    """Runs the block while the first matching request of action() has not reached the store."""
    is_held, is_released = threading.Event(), threading.Event()

    def intercept_request(request, body):
        if request.command == method and key_part in request.path and not is_held.is_set():
            is_held.set()
            is_released.wait()

    proxy.intercept_request = intercept_request
    with ThreadPoolExecutor() as executor:
        future = executor.submit(action)
        try:
            assert is_held.wait(60)
            yield future
        finally:
            is_released.set()
        future.result()


def receive_pull(cluster, pull):
    cluster.start_nodes("sat-01")
    return Path(cluster.run_json("archive-2", "wait", pull["id"], "--timeout", 60)["path"]).read_bytes()


def wait_for_collection(cluster):
    wait_until(lambda: not list(cluster.store.glob("shards/retirements/*")), timeout_s=120)


@pytest.mark.parametrize("size_bytes", [INLINE_BYTES, LARGE_BYTES])
def test_prune_spares_a_put_that_follows_its_selection(proxy, cluster, size_bytes):
    put_shard(cluster, "set/a", size_bytes)
    with delay_request(
        proxy,
        "PUT",
        ".deleted",
        lambda: cluster.run_command("archive-1", "prune", "shards/set/", "--keep", 0),
    ):
        content = put_shard(cluster, "set/a", size_bytes, "archive-2")
    assert read_shards(cluster, "set/") == {"set/a": content}


def test_late_deletion_of_the_collector_spares_a_put_of_equal_content(proxy, cluster):
    content = put_shard(cluster, "a")
    with delay_request(
        proxy, "DELETE", "/payload", lambda: cluster.run_command("archive-1", "rm", "shards/a")
    ):
        put_shard(cluster, "a", node="archive-2", content=content)
    wait_for_collection(cluster)
    assert read_shards(cluster) == {"a": content}
    assert len(list_payloads(cluster.store)) == 1


def test_repeated_requests_undo_no_later_change(proxy, cluster):
    requests = []

    def record_request(request, body):
        if request.command in ("PUT", "DELETE") and "/shards/" in request.path:
            requests.append((request.command, request.path, body, dict(request.headers)))

    proxy.intercept_request = record_request
    content = os.urandom(LARGE_BYTES)
    for name in ("set/a", "set/a", "set/b"):
        put_shard(cluster, name, content=content)
    cluster.run_command("archive-1", "rm", "shards/set/a", "shards/set/b")
    earlier_requests = requests.copy()
    put_shard(cluster, "set/a", node="archive-2", content=content)
    wait_for_collection(cluster)
    for request in earlier_requests:
        send_request(cluster.minio.port, *request)
        assert read_shards(cluster, "set/") == {"set/a": content}, request[:2]


def test_pull_whose_ticket_is_late_gets_content_that_exists(proxy, cluster):
    put_shard(cluster, "a")
    arguments = ("archive-2", "pull", "a", "--stream", "s", "--to", "sat-01", "--idempotency-key", "k")
    with delay_request(
        proxy, "PUT", "/pulls/sat-01/", lambda: cluster.run_command(*arguments, expected_status=None)
    ):
        content = put_shard(cluster, "a")
        wait_for_collection(cluster)
    [pull] = cluster.run_json(*arguments)["transfers"]
    assert receive_pull(cluster, pull) == content


def test_deletion_frees_a_full_store(proxy, cluster):
    expected_shards = {"kept": put_shard(cluster, "kept")}
    put_shard(cluster, "set/shared", content=expected_shards["kept"])
    put_shard(cluster, "set/small", INLINE_BYTES)
    put_shard(cluster, "set/large")
    pulled_content = put_shard(cluster, "set/pulled")
    [pull] = cluster.run_json("archive-2", "pull", "set/pulled", "--stream", "s", "--to", "sat-01")[
        "transfers"
    ]

    def refuse_write(request, body):
        if request.command == "PUT" and len(list_payloads(cluster.store)) > 2:
            return request.create_response(507, "<Error><Code>XMinioStorageFull</Code></Error>")
        return None

    wait_for_collection(cluster)
    proxy.intercept_request = refuse_write
    cluster.run_command("archive-2", "prune", "shards/set/", "--keep", 0)
    assert len(list_payloads(cluster.store)) == 2
    assert len(cluster.run_json("archive-2", "shards", "--deleted")["shards"]) == 4
    assert read_shards(cluster) == expected_shards
    proxy.intercept_request = lambda request, body: None
    assert receive_pull(cluster, pull) == pulled_content


def refuse_every_write(request, body):
    if request.command == "PUT":
        return request.create_response(507, "<Error><Code>XMinioStorageFull</Code></Error>")
    return None


def test_deletion_that_the_store_cannot_record_frees_its_space_and_fails(proxy, cluster):
    put_shard(cluster, "shard")
    wait_for_collection(cluster)
    proxy.intercept_request = refuse_every_write
    result = cluster.run_command("archive-2", "rm", "shards/shard", expected_status=1)
    assert "too full to record the deletion" in result.stderr
    assert not list_payloads(cluster.store)


def test_deletion_in_a_full_store_survives_a_disk_loss(proxy, cluster):
    put_shard(cluster, "shard")
    wait_for_collection(cluster)
    fillers = list(cluster.store.glob("reserve/*"))
    # The space of the shard itself does not suffice.
    proxy.intercept_request = lambda request, body: (
        refuse_every_write(request, body) if all(path.exists() for path in fillers) else None
    )
    cluster.run_command("archive-2", "rm", "shards/shard")
    cluster.wipe_node("archive-2")
    proxy.intercept_request = lambda request, body: None
    cluster.start_nodes("archive-2")
    assert len(cluster.run_json("archive-2", "shards", "--deleted")["shards"]) == 1
    assert len(list_version_records(cluster.store, "shard", ".deleted")) == 1


@pytest.mark.skipif(not OBT_0_4_0.exists(), reason="`make old-release` has not run")
def test_upgrade_records_a_deletion_that_the_old_release_has_deferred(proxy, cluster):
    cluster.kill_nodes(*cluster.processes)
    for path in (cluster.store, cluster.directory / "data"):
        remove_path(path)
    cluster.remove_archive_id()
    cluster.run_tool("archive", "format", binary=OBT_0_4_0)
    for node in ("archive-1", "archive-2"):
        cluster.processes[node] = cluster.start_command(node, "serve", binary=OBT_0_4_0, stdout=None)
        wait_until(lambda node=node: cluster.is_serving(node))
    put_shard(cluster, "shard")
    wait_for_collection(cluster)
    proxy.intercept_request = refuse_every_write
    cluster.run_command("archive-2", "rm", "shards/shard")
    cluster.kill_nodes("archive-1", "archive-2")
    proxy.intercept_request = lambda request, body: None
    cluster.start_nodes("archive-1", "archive-2")
    assert len(cluster.run_json("archive-1", "shards", "--deleted")["shards"]) == 1


def test_put_of_a_data_set_repairs_a_lost_shard(cluster, tmp_path):
    path = write_random_file(tmp_path / "set/a", LARGE_BYTES)
    for _ in range(2):
        remove_path(cluster.store / "shards/data")
        assert "1 stored" in cluster.run_command("archive-1", "put", path.parent, "set", "--each").stdout
    assert "0 stored" in cluster.run_command("archive-1", "put", path.parent, "set", "--each").stdout
    assert read_shards(cluster) == {"set/a": path.read_bytes()}


@pytest.mark.parametrize("is_decommissioned", [False, True])
def test_new_disk_keeps_older_content_until_each_orbital_node_is_heard(cluster, is_decommissioned):
    put_shard(cluster, "old")
    cluster.wipe_node("archive-1")
    cluster.start_nodes("archive-1")
    for name in ("old", "new", "new"):
        put_shard(cluster, name)
    wait_until(lambda: "shard_collection_blocked" in cluster.list_problem_kinds())
    cluster.kill_nodes("archive-1")
    cluster.start_nodes("archive-1")
    wait_until(lambda: len(list(cluster.store.glob("shards/retirements/*"))) == 1, timeout_s=120)
    assert len(list_payloads(cluster.store)) == 3
    wait_until(lambda: "sat-01 has had no contact" in cluster.run_command("archive-1", "status").stdout)
    if is_decommissioned:
        cluster.run_command("archive-1", "decommission", "sat-01")
    else:
        cluster.start_nodes("sat-01")
    wait_for_collection(cluster)
    assert len(list_payloads(cluster.store)) == 2
    wait_until(lambda: "shard_collection_blocked" not in cluster.list_problem_kinds())


def test_new_disk_remembers_a_heard_orbital_node_across_a_restart(cluster):
    put_shard(cluster, "old")
    cluster.wipe_node("archive-1")
    cluster.kill_nodes("archive-2")  # `status` would show its summary of sat-01.
    cluster.start_nodes("archive-1", "sat-01")
    wait_until(
        lambda: any(
            node["name"] == "sat-01" and "version" in node
            for node in cluster.run_json("archive-1", "status")["nodes"]
        )
    )
    cluster.kill_nodes("sat-01", "gs-01")  # The station would relay the summary of sat-01.
    process = cluster.processes.pop("archive-1")
    process.terminate()
    assert process.wait() == 0
    cluster.start_nodes("gs-01", "archive-1", "archive-2")
    cluster.run_command("archive-1", "rm", "shards/old")
    wait_for_collection(cluster)
    assert not list_payloads(cluster.store)
