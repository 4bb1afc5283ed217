"""What a gateway calls visible, latest or committed while its store, its links or its disk are faulty."""

import ctypes
import json
import re
import resource
import subprocess
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor

import pytest
from archive_cluster import archive_cluster as cluster  # noqa: F401
from archive_cluster import copy_path, remove_path
from command_support import (
    get_token_header,
    list_transfers,
    open_connection,
    push_path,
    send_request,
    write_random_file,
)
from lab_support import find_free_port, pause_process, start_obt, wait_until
from s3_support import FaultyProxy
from test_store_restore import create_backup, restore_backup, wait_for_state

# ruff: noqa: F811

on_directory_store = pytest.mark.parametrize("cluster", ["directory"], indirect=True)


def restart_with_failable_writes(cluster, node):
    """The node inherits Python's ignored SIGXFSZ, so a write beyond RLIMIT_FSIZE fails as on a full disk."""
    cluster.kill_nodes(node)
    cluster.processes[node] = cluster.start_command(node, "serve", stdout=None, restore_signals=False)
    wait_until(lambda: cluster.is_serving(node))


def restart_behind_proxy(cluster, proxy):
    cluster.kill_nodes("archive-1")
    text = cluster.cluster_file.read_text()
    cluster.cluster_file.write_text(text.replace(f":{cluster.minio.port}", f":{proxy.server_port}"))
    cluster.start_nodes("archive-1")


def drop_permission_override():
    """Makes permissions apply to a child of root. For another user, prctl() fails and they apply anyway."""
    capbset_drop, dac_override, dac_read_search = 24, 1, 2
    for capability in (dac_override, dac_read_search):
        ctypes.CDLL(None).prctl(capbset_drop, capability)


def set_file_size_limit(cluster, node, size_bytes):
    resource.prlimit(cluster.processes[node].pid, resource.RLIMIT_FSIZE, (size_bytes, resource.RLIM_INFINITY))


@on_directory_store
@pytest.mark.parametrize("content", ["step", "step\0\0"], ids=["short", "preallocated"])
def test_incomplete_copy_of_a_missing_file_stays_failed(cluster, content):
    cluster.publish_file("step-1")
    create_backup(cluster)
    transfers = [cluster.publish_file(name) for name in ("step-2", "step-3")]
    restore_backup(cluster, "restarted")
    cluster.accept_rollback()
    for transfer in transfers:
        wait_for_state(cluster, transfer, "failed")
    for key, text in (("00000002/step-2", content), ("00000003/step-3", "step-3")):
        path = cluster.store / "objects/sat-01/s" / key
        path.parent.mkdir()
        path.write_text(text)
    wait_until(lambda: cluster.get_status(transfers[1])["state"] == "visible")  # One check covers both.
    assert cluster.get_status(transfers[0])["state"] == "failed"
    assert cluster.list_files() == {1: "step-1", 3: "step-3"}


def test_older_file_that_a_restored_store_lacks_is_failed(cluster):
    transfers = [cluster.publish_file(name) for name in "abc"]
    create_backup(cluster)
    remove_path(cluster.directory / "backup/store/objects/sat-01/s/00000002")
    cluster.publish_file("d")
    restore_backup(cluster, "restarted")
    cluster.accept_rollback()
    wait_for_state(cluster, transfers[1], "failed")
    assert cluster.list_files() == {1: "a", 3: "c"}


def test_gateway_without_links_finds_the_latest_file_in_the_store(cluster):
    cluster.configure_nodes({"sat-01": 1, "gs-01": 11, "archive-1": 21, "archive-2": 22})
    cluster.start_nodes("sat-01", "gs-01", "archive-1")
    cluster.publish_file("step-1")
    isolated_file = cluster.directory / "isolated.toml"
    isolated_file.write_text(
        re.sub(
            'listen = ".*"',
            lambda _: f'listen = "127.0.0.1:{find_free_port()}"',
            cluster.cluster_file.read_text(),
        )
    )
    cluster.processes["archive-2"] = start_obt(
        "serve", "--cluster", isolated_file, "--node", "archive-2", stdout=None
    )
    wait_until(lambda: cluster.is_serving("archive-2"))
    assert cluster.list_files(node="archive-2") == {1: "step-1"}
    cluster.publish_file("step-2")
    assert cluster.list_files(node="archive-2") == {1: "step-1", 2: "step-2"}
    cluster.publish_file("step-3")
    assert cluster.run_json("archive-2", "rm", "sat-01/s/latest")["files"][0]["name"] == "step-3"


@on_directory_store
def test_failing_spill_is_reported_and_limits_resends(cluster, tmp_path):
    cluster.kill_nodes("archive-1")
    with cluster.cluster_file.open("a") as file:
        file.write('storage_bytes = "5MB"\n')
    cluster.start_nodes("archive-1")
    (cluster.store / "spill").write_text("no directory")
    transfer = push_path(cluster, write_random_file(tmp_path / "checkpoint", 30_000_000))
    wait_until(lambda: "publication_blocked" in cluster.list_problem_kinds())

    def get_received_bytes():
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        metrics = opener.open(f"http://{cluster.nodes['archive-1']['api']}/metrics").read().decode()
        return float(re.search(r'^obt_link_received_bytes_total\{peer="gs-01"\} (\S+)', metrics, re.M)[1])

    start_time, initial_bytes = time.monotonic(), get_received_bytes()
    time.sleep(3)
    assert (get_received_bytes() - initial_bytes) / (time.monotonic() - start_time) < 30e6
    (cluster.store / "spill").unlink()
    cluster.wait_for_file(transfer)
    wait_until(lambda: "publication_blocked" not in cluster.list_problem_kinds())


@on_directory_store
def test_status_shows_no_change_before_its_commit(cluster):
    cluster.kill_nodes("gs-01")
    restart_with_failable_writes(cluster, "sat-01")
    cluster.run_command("sat-01", "inhibit")
    transfer = cluster.submit_file("a")
    set_file_size_limit(cluster, "sat-01", 0)
    commands = [
        cluster.start_command("sat-01", "abandon", transfer["id"]),
        cluster.start_command("sat-01", "pull", "shard", "--stream", "s"),
    ]
    # The counts are not held back, so they show when the node has applied both commands.
    wait_until(lambda: sum(cluster.run_json("sat-01", "status")["counts"].values()) == 2)
    wait_until(lambda: cluster.run_json("sat-01", "status")["counts"]["abandoned"] == 1)
    assert cluster.get_status(transfer, "sat-01")["state"] == "queued"
    assert [item["state"] for item in list_transfers(cluster, "sat-01")] == ["queued"]
    set_file_size_limit(cluster, "sat-01", resource.RLIM_INFINITY)
    for command in commands:
        command.communicate(timeout=60)
    assert [item["state"] for item in list_transfers(cluster, "sat-01")] == ["abandoned", "queued"]


@on_directory_store
def test_abandonment_reports_no_outcome_before_its_commit(cluster):
    cluster.publish_file("first")
    write_random_file(cluster.store / "objects/sat-01/s/00000002/foreign")
    transfer = cluster.submit_file("a")
    wait_until(lambda: cluster.get_status(transfer, "sat-01")["custody_bytes"] > 0)
    cluster.kill_nodes("sat-01")
    # The reply waits up to 1 s for the outcome, and 1 s for its commit.
    cluster.processes["sat-01"] = cluster.start_command("sat-01", "serve", "--sync-delay", 2.5, stdout=None)
    wait_until(lambda: cluster.is_serving("sat-01"))
    cluster.publish_file("b", stream="other")
    target = f"/v1/transfers/{transfer['id']}/abandon"
    connection = open_connection(cluster, "sat-01")
    reply = send_request(connection, "POST", target, headers=get_token_header(cluster, "sat-01"))[1]
    assert json.loads(reply)["state"] != "abandoned"
    wait_for_state(cluster, transfer, "abandoned")


@on_directory_store
def test_drain_returns_only_after_its_commit(cluster):
    restart_with_failable_writes(cluster, "gs-01")
    set_file_size_limit(cluster, "gs-01", 0)
    command = cluster.start_command("gs-01", "drain")
    with pytest.raises(subprocess.TimeoutExpired):
        command.communicate(timeout=3)
    set_file_size_limit(cluster, "gs-01", resource.RLIM_INFINITY)
    command.communicate(timeout=60)
    assert command.returncode == 0


@on_directory_store
def test_missing_file_is_neither_skipped_by_latest_nor_changes_its_event(cluster):
    cluster.publish_file("a")
    create_backup(cluster)
    transfer = cluster.publish_file("b")
    restore_backup(cluster, "restarted")
    cluster.accept_rollback()
    wait_for_state(cluster, transfer, "failed")
    assert (
        "has lost the newest file"
        in cluster.run_command("archive-1", "ls", "sat-01/s/latest", expected_status=1).stderr
    )
    cluster.run_command("archive-1", "abandon", transfer["id"])
    assert cluster.list_files("sat-01/s/latest") == {1: "a"}
    event = json.loads(cluster.run_command("archive-1", "events", "--json").stdout.splitlines()[-1])
    assert (event["name"], event["state"], event["is_deleted"]) == ("b", "visible", True)


@on_directory_store
def test_vanished_file_is_not_the_newest_safe_checkpoint(cluster):
    transfers = [cluster.publish_file(name) for name in "ab"]
    remove_path(cluster.store / "objects/sat-01/s/00000002")
    status = cluster.get_status(transfers[1])
    assert (status["is_deleted"], status["reason_code"]) == (True, "object_missing")
    wait_until(lambda: "newest_file_vanished" in cluster.list_problem_kinds())
    assert [row["checkpoint"]["name"] for row in cluster.run_json("archive-1", "risk")["rows"]] == ["a"]


def test_file_without_a_record_keeps_its_sequence_number(cluster):
    cluster.publish_file("a")
    stream_directory = cluster.store / "objects/sat-01/s"
    copy_path(stream_directory / "00000001/a", stream_directory / "00000002/a")
    transfer = cluster.submit_file("b")
    wait_until(
        lambda: "keep it and run `obt archive accept`" in cluster.get_status(transfer).get("reason", "")
    )
    cluster.run_command("archive-1", "archive", "accept")
    assert cluster.wait_for_file(transfer)["sequence"] == 3


@on_directory_store
def test_restored_store_waits_for_a_silent_gateway(cluster):
    cluster.configure_nodes({"sat-01": 1, "gs-01": 11, "archive-1": 21, "archive-2": 22})
    cluster.start_nodes("sat-01", "gs-01", "archive-1")
    cluster.run_command("archive-1", "archive", "accept")
    transfer = cluster.submit_file("a")
    wait_until(
        lambda: "obt decommission archive-2" in str(cluster.run_json("archive-1", "status")["problems"])
    )
    wait_until(lambda: "archive-2 to report" in cluster.get_status(transfer).get("reason", ""))
    cluster.run_command("archive-1", "decommission", "archive-2")
    cluster.wait_for_file(transfer)


@on_directory_store
def test_hard_linked_base_of_an_earlier_release_becomes_a_copy(cluster):
    transfer = cluster.publish_file("a")
    cluster.kill_nodes("archive-1", "sat-01")
    base = cluster.store / f"bases/sat-01/s/00000001-{transfer['sha256']}/file"
    base.parent.mkdir(parents=True)
    base.hardlink_to(cluster.store / "objects/sat-01/s/00000001/a")
    cluster.start_nodes("archive-1")
    wait_until(lambda: base.stat().st_nlink == 1)
    assert base.read_text() == "a"


@on_directory_store
@pytest.mark.parametrize("mode", [0o000, 0o300, 0o500])
def test_inaccessible_inbox_directory_blocks_only_its_stream(cluster, tmp_path, mode):
    cluster.kill_nodes("sat-01")
    cluster.processes["sat-01"] = cluster.start_command(
        "sat-01", "serve", stdout=None, preexec_fn=drop_permission_override
    )
    wait_until(lambda: cluster.is_serving("sat-01"))
    directory = cluster.get_data_directory("sat-01") / "inbox/s"
    directory.mkdir(mode, parents=True)
    try:
        cluster.run_command("archive-1", "put", write_random_file(tmp_path / "shard"), "shard")
        pull = cluster.run_json("sat-01", "pull", "shard", "--stream", "s")
        wait_until(lambda: "must be writable" in cluster.get_status(pull, "sat-01")["reason"])
        cluster.wait_for_file(cluster.run_json("sat-01", "pull", "shard", "--stream", "other"))
    finally:
        directory.chmod(0o700)
    cluster.wait_for_file(pull)


@on_directory_store
@pytest.mark.parametrize("name", [".keep", "00000001"])
def test_placeholder_of_a_new_node_is_no_rollback(cluster, name):
    cluster.kill_nodes(*cluster.nodes)
    cluster.configure_nodes({"sat-01": 1, "sat-02": 2, "gs-01": 11, "archive-1": 21})
    (cluster.store / "objects/sat-02/s" / name).mkdir(parents=True)
    cluster.start_nodes(*cluster.nodes)
    path = write_random_file(cluster.directory / "file")
    cluster.run_command("sat-02", "push", path, "--stream", "s", "--wait", "--timeout", 30)


@on_directory_store
def test_restart_keeps_the_report_of_a_gateway_that_has_stopped(cluster):
    cluster.configure_nodes({"sat-01": 1, "sat-02": 2, "gs-01": 11, "archive-1": 21, "archive-2": 22})
    cluster.start_nodes("sat-02", "gs-01", "archive-1", "archive-2")
    cluster.run_command("archive-1", "archive", "accept")
    path = write_random_file(cluster.directory / "file")
    cluster.run_command("sat-02", "push", path, "--stream", "s", "--wait", "--timeout", 60)

    def has_report():
        problems = str(cluster.run_json("archive-1", "status")["problems"])
        return "streams_await_report" in problems and "decommission archive-2" not in problems

    wait_until(has_report)
    cluster.kill_nodes("archive-2")
    cluster.run_command("sat-02", "push", path, "--stream", "s", "--wait", "--timeout", 60)  # It commits.
    cluster.kill_nodes("archive-1")
    cluster.start_nodes("archive-1", "sat-01")
    cluster.publish_file("a")


@on_directory_store
def test_base_that_cannot_be_copied_does_not_delay_the_others(cluster):
    sizes = {"large": 20_000_000, "small": 1}
    transfers = [
        cluster.wait_for_file(
            push_path(cluster, write_random_file(cluster.directory / "a", size), stream=stream)
        )
        for stream, size in sizes.items()
    ]
    cluster.kill_nodes("archive-1", "sat-01")
    for transfer in transfers:
        base = cluster.store / f"bases/sat-01/{transfer['stream']}/00000001-{transfer['sha256']}/file"
        base.parent.mkdir(parents=True)
        base.hardlink_to(cluster.store / f"objects/sat-01/{transfer['stream']}/00000001/a")
    cluster.processes["archive-1"] = cluster.start_command(
        "archive-1",
        "serve",
        stdout=None,
        stderr=subprocess.DEVNULL,
        restore_signals=False,
        preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (15_000_000, resource.RLIM_INFINITY)),
    )
    wait_until(lambda: base.stat().st_nlink == 1)


@pytest.mark.parametrize("cluster", ["s3"], indirect=True)
def test_status_of_a_visible_push_does_not_wait_for_a_frozen_store(cluster):
    transfer = cluster.publish_file("a")
    wait_for_state(cluster, transfer, "visible")
    pause_process(cluster.minio.process.pid)
    assert cluster.run_json("archive-1", "wait", transfer["id"], "--timeout", 10)["state"] == "visible"


@pytest.mark.parametrize("cluster", ["s3"], indirect=True)
def test_abandonment_does_not_wait_for_the_backoff_of_a_failed_upload(cluster):
    uploaded_bytes, rejected_ids = {}, set()

    def limit_upload_size(request, body):
        if "/large?" not in request.path or request.command != "PUT":
            return None
        upload_id = re.search("uploadId=([^&]+)", request.path)[1]
        uploaded_bytes[upload_id] = uploaded_bytes.get(upload_id, 0) + len(body)
        if uploaded_bytes[upload_id] < 400_000_000:
            return None
        rejected_ids.add(upload_id)
        return request.create_response(400, "<Error><Code>EntityTooLarge</Code></Error>")

    with FaultyProxy(cluster.minio.port, [None]) as proxy:
        proxy.intercept_request = limit_upload_size
        restart_behind_proxy(cluster, proxy)
        large = push_path(cluster, write_random_file(cluster.directory / "large", 450_000_000), stream="s")
        successor = cluster.submit_file("a")
        wait_until(lambda: len(rejected_ids) >= 2, timeout_s=180)
        time.sleep(3)  # The gateway has then begun a backoff of about 30 s.
        cluster.run_command("archive-1", "abandon", large["id"])
        cluster.run_command("sat-01", "wait", successor["id"], "--timeout", 15)


@pytest.mark.parametrize("cluster", ["s3"], indirect=True)
def test_denied_removal_concerns_only_its_file(cluster):
    def is_denied(request):
        return (
            request.command == "DELETE"
            and "/sat-01/locked/" in request.path
            and "uploadId" not in request.path
        )

    locked = cluster.publish_file("a", stream="locked")
    for name in "bc":
        cluster.publish_file(name)
    with FaultyProxy(cluster.minio.port, [None], is_denied=is_denied) as proxy:
        restart_behind_proxy(cluster, proxy)
        cluster.run_command("archive-1", "rm", locked["id"], expected_status=1)
        cluster.wipe_node("archive-1")
        cluster.start_nodes("archive-1")
        assert cluster.list_files() == {1: "b", 2: "c"}
        cluster.run_command("archive-1", "prune", "--keep", 1)
        assert not (cluster.store / "objects/sat-01/s/00000001/b").exists()
        assert len(list(cluster.store.glob("deletions/*"))) == 2
        wait_until(lambda: "store_request_failed" in cluster.list_problem_kinds())
        proxy.is_denied = lambda request: False
        wait_until(lambda: not (cluster.store / "objects/sat-01/locked/00000001/a").exists())


@on_directory_store
def test_abandonment_never_deletes_a_file_that_has_returned(cluster):
    """Nothing can pause a request between its two reads of the status, so many are always under way."""

    def abandon_until_visible(transfer):
        connection = open_connection(cluster, "archive-1")
        target = f"/v1/transfers/{transfer['id']}/abandon"
        while b"has returned" in send_request(connection, "POST", target, headers=headers)[1]:
            pass

    cluster.publish_file("first")
    create_backup(cluster)
    transfers = [cluster.publish_file(name) for name in "abc"]
    restore_backup(cluster, "restarted")
    cluster.accept_rollback()
    headers = get_token_header(cluster, "archive-1")
    for transfer in transfers:
        wait_for_state(cluster, transfer, "failed")
        path = cluster.store / f"objects/sat-01/s/{transfer['sequence']:08}" / transfer["name"]
        copy_path(cluster.directory / transfer["name"], path)
        with ThreadPoolExecutor(32) as executor:
            list(executor.map(abandon_until_visible, [transfer] * 32))
        assert cluster.get_status(transfer)["state"] == "visible" and path.exists()
