"""A satellite keeps its copy of a published push until a gateway has found the file in the store."""

import os
import re
import signal
import subprocess
import threading

import pytest
from archive_cluster import archive_cluster as cluster  # noqa: F401
from archive_cluster import copy_path, remove_path
from command_support import open_connection, push_path, send_request, write_random_file
from lab_support import pause_process, wait_until
from s3_support import BUCKET, FaultyProxy
from test_store_restore import publish_without_telling_the_node, refuse_writes

# ruff: noqa: F811

KEY = "objects/sat-01/s/00000001/bbbb"
on_directory_store = pytest.mark.parametrize("cluster", ["directory"], indirect=True)


def read_counter(cluster, node, name):
    metrics = send_request(open_connection(cluster, node), "GET", "/metrics")[1].decode()
    return float(re.search(rf"^obt_{name}_total (\S+)", metrics, re.MULTILINE)[1])


def count_repair_bytes(cluster):
    return read_counter(cluster, "sat-01", "repair_bytes")


def is_released(cluster, transfer):
    return cluster.get_status(transfer, "sat-01")["state"] == "visible"


def wait_for_blocked_release(cluster):
    wait_until(lambda: "release_blocked" in cluster.list_problem_kinds())


def inject_fault(cluster, fault):
    if fault == "removed":
        remove_path((cluster.store / KEY).parent)
    elif fault == "truncated":
        os.truncate(cluster.store / KEY, 1)
    elif fault == "overwritten":
        (cluster.store / KEY).write_text("bbcb")
    elif fault == "path_reused":  # The restored log lacks the push, and other bytes have its path and length.
        for path in sorted(cluster.store.glob("records/sat-01/*"))[-2:]:
            path.unlink()
        (cluster.store / KEY).write_text("cccc")
    else:
        cluster.store.rename(cluster.directory / "unmounted")
        cluster.store.mkdir()


@on_directory_store
@pytest.mark.parametrize("gateway", ["running", "paused", "restarted"])
@pytest.mark.parametrize("fault", ["removed", "truncated", "overwritten", "path_reused", "unmounted"])
def test_satellite_neither_releases_nor_resends_until_the_store_is_repaired(cluster, fault, gateway):
    transfer = publish_without_telling_the_node(cluster, "bbbb")
    copy_path(cluster.store, cluster.directory / "intact")
    if gateway == "paused":
        pause_process(cluster.processes["archive-1"].pid)
    elif gateway == "restarted":
        cluster.kill_nodes("archive-1")
    inject_fault(cluster, fault)
    cluster.start_nodes("sat-01")
    if gateway == "paused":
        cluster.processes["archive-1"].send_signal(signal.SIGCONT)
    elif gateway == "restarted":
        cluster.start_nodes("archive-1")
    # Its custody signal shows that the satellite has reached the gateway.
    successor = cluster.submit_file("c")
    wait_until(lambda: cluster.get_status(successor).get("custody_bytes") == 1)
    if fault in ("removed", "truncated", "overwritten"):
        wait_for_blocked_release(cluster)
        cluster.wait_for_file(successor)
    else:
        wait_until(lambda: {"store_rolled_back", "store_empty"} & cluster.list_problem_kinds())
    assert not is_released(cluster, transfer)

    if fault == "unmounted":
        remove_path(cluster.store)
        (cluster.directory / "unmounted").rename(cluster.store)
    else:
        copy_path(cluster.directory / "intact" / KEY, cluster.store / KEY)
        for path in cluster.directory.glob("intact/records/sat-01/*"):
            if not (cluster.store / "records/sat-01" / path.name).exists():
                copy_path(path, cluster.store / "records/sat-01" / path.name)
    wait_until(lambda: is_released(cluster, transfer))
    wait_until(lambda: "release_blocked" not in cluster.list_problem_kinds())
    assert count_repair_bytes(cluster) == 0


@pytest.mark.parametrize("remedy", ["rm", "prune", "accept"])
def test_each_remedy_ends_a_blocked_release(cluster, remedy):
    transfer = publish_without_telling_the_node(cluster, "bbbb")
    inject_fault(cluster, "removed")
    cluster.start_nodes("sat-01")
    wait_for_blocked_release(cluster)
    commands = {
        "rm": ["rm", transfer["id"]],
        "prune": ["prune", "--vanished"],
        "accept": ["archive", "accept"],
    }
    assert " ".join(commands[remedy]) in str(cluster.run_json("archive-1", "status")["problems"])
    cluster.run_command("archive-1", *commands[remedy])
    wait_until(lambda: is_released(cluster, transfer))
    wait_until(lambda: "release_blocked" not in cluster.list_problem_kinds())
    if remedy == "accept":
        assert cluster.run_command("archive-1", "get", transfer["id"], "-").stdout == "bbbb"
    else:
        assert not (cluster.store / KEY).exists() and count_repair_bytes(cluster) == 0


@on_directory_store
@pytest.mark.parametrize("gateway", ["running", "restarted", "wiped"])
def test_deleted_push_is_released_and_not_published_again(cluster, gateway):
    transfer = publish_without_telling_the_node(cluster, "bbbb")
    cluster.run_command("archive-1", "rm", transfer["id"])
    if gateway != "running":
        (cluster.wipe_node if gateway == "wiped" else cluster.kill_nodes)("archive-1")
        cluster.start_nodes("archive-1")
    cluster.start_nodes("sat-01")
    wait_until(lambda: is_released(cluster, transfer))
    cluster.publish_file("c")
    assert not (cluster.store / KEY).exists()


@on_directory_store
def test_satellite_keeps_a_directory_whose_small_member_is_truncated(cluster, tmp_path):
    (tmp_path / "checkpoint").mkdir()
    (tmp_path / "checkpoint/metadata").write_bytes(os.urandom(300))
    cluster.kill_nodes("archive-1")
    transfer = push_path(cluster, tmp_path / "checkpoint", stream="s")
    wait_until(lambda: cluster.get_status(transfer, "sat-01")["custody_bytes"] > 0)
    cluster.kill_nodes("sat-01")
    cluster.start_nodes("archive-1")
    wait_until(lambda: cluster.get_status(transfer).get("state") == "visible")
    os.truncate(cluster.store / "objects/sat-01/s/00000001/checkpoint/metadata", 1)
    cluster.start_nodes("sat-01")
    wait_until(lambda: is_released(cluster, transfer) or "release_blocked" in cluster.list_problem_kinds())
    assert not is_released(cluster, transfer)


@pytest.mark.parametrize("cluster", ["s3"], indirect=True)
def test_satellite_keeps_a_file_until_its_replacement_in_a_bucket_is_intact(cluster):
    def replace_object(content):
        url = f"http://127.0.0.1:{cluster.minio.port}/{BUCKET}/fleet/{KEY}"
        credentials = f"{os.environ['AWS_ACCESS_KEY_ID']}:{os.environ['AWS_SECRET_ACCESS_KEY']}"
        options = ["--aws-sigv4", "aws:amz:us-east-1:s3", "--user", credentials]
        options += ["-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD", "-X", "PUT", "--data-binary", content]
        subprocess.run(["curl", "--fail", "--silent", *options, url], check=True)

    transfer = publish_without_telling_the_node(cluster, "bbbb")
    replace_object("bbcb")
    cluster.start_nodes("sat-01")
    wait_for_blocked_release(cluster)
    assert not is_released(cluster, transfer)
    replace_object("bbbb")
    wait_until(lambda: is_released(cluster, transfer))


@pytest.mark.parametrize("cluster", ["s3"], indirect=True)
def test_rm_during_a_republication_leaves_no_object(cluster):
    transfer = publish_without_telling_the_node(cluster, "bbbb")
    inject_fault(cluster, "removed")
    is_exposing, is_deleted, is_exposed = threading.Event(), threading.Event(), threading.Event()

    def delay_exposure(request, body):
        if request.command != "POST" or f"{KEY}?uploadId" not in request.path:
            return None
        is_exposing.set()
        is_deleted.wait(60)
        response = request.forward_request(body)
        if response[0] == 200:
            is_exposed.set()
        return response

    with FaultyProxy(cluster.minio.port, [None]) as proxy:
        refuse_writes(cluster, proxy, lambda _: False)
        proxy.intercept_request = delay_exposure
        cluster.start_nodes("sat-01")
        wait_for_blocked_release(cluster)
        cluster.run_command("archive-1", "archive", "accept")
        assert is_exposing.wait(60)
        cluster.run_command("archive-1", "rm", transfer["id"])
        is_deleted.set()
        assert is_exposed.wait(60)
        wait_until(lambda: not (cluster.store / KEY).exists())
        assert cluster.list_files() == {}


@on_directory_store
@pytest.mark.parametrize("is_in_place", [False, True], ids=["replaced", "in_place"])
def test_satellite_keeps_a_file_that_is_overwritten_with_equal_size_and_modification_time(
    cluster, is_in_place
):
    transfer = publish_without_telling_the_node(cluster, "bbbb")
    status = (cluster.store / KEY).stat()
    replacement = cluster.store / KEY if is_in_place else cluster.directory / "replacement"
    replacement.write_text("bbcb")
    os.utime(replacement, ns=(status.st_atime_ns, status.st_mtime_ns))
    replacement.replace(cluster.store / KEY)
    cluster.start_nodes("sat-01")
    wait_until(lambda: is_released(cluster, transfer) or "release_blocked" in cluster.list_problem_kinds())
    assert not is_released(cluster, transfer)


@on_directory_store
@pytest.mark.parametrize("swaps_members", [False, True])
def test_satellite_keeps_a_directory_whose_members_are_changed_with_equal_times(
    cluster, tmp_path, swaps_members
):
    (tmp_path / "checkpoint").mkdir()
    for name in "ab":
        (tmp_path / "checkpoint" / name).write_bytes(os.urandom(300))
    cluster.kill_nodes("archive-1")
    transfer = push_path(cluster, tmp_path / "checkpoint", stream="s")
    wait_until(lambda: cluster.get_status(transfer, "sat-01")["custody_bytes"] > 0)
    cluster.kill_nodes("sat-01")
    cluster.start_nodes("archive-1")
    wait_until(lambda: cluster.get_status(transfer).get("state") == "visible")
    paths = [cluster.store / "objects/sat-01/s/00000001/checkpoint" / name for name in "ab"]
    statuses = [path.stat() for path in paths]
    if swaps_members:
        paths[0].rename(tmp_path / "a")
        paths[1].rename(paths[0])
        (tmp_path / "a").rename(paths[1])
    else:
        paths[0].write_bytes(bytes(300))
    for path, status in zip(paths, statuses, strict=True):
        os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
    cluster.start_nodes("sat-01")
    wait_until(lambda: is_released(cluster, transfer) or "release_blocked" in cluster.list_problem_kinds())
    assert not is_released(cluster, transfer)


@pytest.mark.parametrize("cluster", ["s3"], indirect=True)
@pytest.mark.parametrize("is_status_polled", [False, True])
def test_spill_that_another_gateway_has_removed_is_no_corruption(cluster, tmp_path, is_status_polled):
    is_reading, is_removed, may_read_log = threading.Event(), threading.Event(), threading.Event()

    def delay_reads(request, body):
        if request.command == "GET" and "/spill/archive-1/" in request.path.split("?")[0]:
            is_reading.set()
            is_removed.wait(60)
        elif "/records/" in request.path and is_removed.is_set():
            may_read_log.wait(60)

    def count_gateway_bytes():
        custodians = cluster.get_status(transfer)["custodians"]
        return sum(custodian["bytes"] for custodian in custodians if custodian["node"] == "archive-1")

    cluster.configure_nodes({"sat-01": 1, "gs-01": 11, "archive-1": 21, "archive-2": 22})
    direct_text = cluster.cluster_file.read_text().replace("id = 21\n", "id = 21\nstorage_bytes = 100000\n")
    cluster.cluster_file.write_text(direct_text)
    cluster.start_nodes(*cluster.nodes)
    cluster.publish_file("a")
    cluster.kill_nodes("archive-2")
    with FaultyProxy(cluster.minio.port, [None]) as proxy:
        refuse_writes(cluster, proxy, lambda _: False)
        proxy.intercept_request = delay_reads
        transfer = push_path(cluster, write_random_file(tmp_path / "spilled", 1_000_000), stream="s")
        assert is_reading.wait(60)
        pause_process(cluster.processes["archive-1"].pid)
        cluster.cluster_file.write_text(direct_text)  # The proxy delays only archive-1.
        cluster.start_nodes("archive-2")
        wait_until(lambda: not list(cluster.store.glob("spill/archive-1/*")))
        if not is_status_polled:
            cluster.kill_nodes("archive-2", "gs-01")  # The station might supply the lost ranges again.
        is_removed.set()
        cluster.processes["archive-1"].send_signal(signal.SIGCONT)
        if is_status_polled:
            wait_until(lambda: cluster.get_status(transfer).get("state") == "visible")
            cluster.kill_nodes("archive-2")  # archive-1 then answers from its own catalog.
            assert cluster.get_status(transfer)["state"] == "visible"
        else:
            wait_until(lambda: count_gateway_bytes() < 1_000_000)
            cluster.start_nodes("gs-01")
        may_read_log.set()
        cluster.wait_for_file(transfer)
        assert read_counter(cluster, "archive-1", "corrupt_bytes") == 0


@on_directory_store
def test_prune_hashes_older_directories_only_after_their_metadata_has_changed(cluster, tmp_path):
    member_bytes = 4 << 20

    def count_read_bytes():
        with open(f"/proc/{cluster.processes['archive-1'].pid}/io") as counters:
            return int(counters.readline().removeprefix("rchar:"))

    def measure_prune():
        start_count = count_read_bytes()
        result = cluster.run_json("archive-1", "prune", "--keep", 2, "--dry-run")
        assert (result["file_count"], result["damaged_count"]) == (1, 0)
        return count_read_bytes() - start_count

    for _ in range(3):
        write_random_file(tmp_path / "checkpoint/member", member_bytes)
        push_path(cluster, tmp_path / "checkpoint", "--wait", stream="s")
    assert member_bytes <= measure_prune() < 2 * member_bytes
    changed_member, linked_member = sorted(cluster.store.glob("objects/sat-01/s/*/checkpoint/member"))[1:]
    changed_member.chmod(changed_member.stat().st_mode ^ 0o020)
    os.link(linked_member, tmp_path / "link")
    assert measure_prune() >= 2 * member_bytes
