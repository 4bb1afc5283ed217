"""After a store has lost records, publication stops until an operator accepts the loss."""

import shutil
import threading
import time

import pytest
from archive_cluster import archive_cluster as cluster  # noqa: F401
from archive_cluster import copy_path, remove_path
from backup_support import copy_archive, list_names, publish_files_at_one_path, restore_on_empty_gateway
from command_support import list_transfers
from lab_support import wait_until
from s3_support import FaultyProxy, create_full_store_interceptor

# ruff: noqa: F811

RESTORE_PROBLEMS = {"store_rolled_back", "streams_await_report", "file_missing", "publication_blocked"}


def create_backup(cluster):
    cluster.kill_nodes("archive-1")
    copy_path(cluster.store, cluster.directory / "backup/store")
    copy_path(cluster.get_data_directory("archive-1"), cluster.directory / "backup/disk")
    cluster.start_nodes("archive-1")


def restore_backup(cluster, gateway):
    cluster.wait_for_releases()
    if gateway != "running":
        (cluster.kill_nodes if gateway == "restarted" else cluster.wipe_node)("archive-1")
    cluster.store.rename(cluster.directory / "lost-store")
    (cluster.directory / "backup/store").rename(cluster.store)
    if gateway == "restored":
        (cluster.directory / "backup/disk").rename(cluster.get_data_directory("archive-1"))
    if gateway != "running":
        cluster.start_nodes("archive-1")


def wait_for_state(cluster, transfer, state):
    for node in ("archive-1", "sat-01"):
        wait_until(lambda node=node: cluster.get_status(transfer, node).get("state") == state)


@pytest.mark.parametrize("gateway", ["running", "restarted", "restored", "wiped"])
def test_restored_store_reports_the_missing_file_and_reuses_no_sequence_number(cluster, gateway):
    cluster.publish_file("a")
    create_backup(cluster)
    lost = cluster.publish_file("b")
    restore_backup(cluster, gateway)
    transfers = cluster.submit_file("c"), cluster.submit_file("other", stream="other")
    for transfer in transfers:
        wait_until(lambda transfer=transfer: "rolled back" in cluster.get_status(transfer).get("reason", ""))
    cluster.kill_nodes(*cluster.nodes)
    cluster.start_nodes("archive-1")
    assert not (cluster.store / "objects/sat-01/other").exists()
    cluster.accept_rollback()
    wait_until(lambda: "streams_await_report" in cluster.list_problem_kinds())
    # The error of a staging attempt before `accept` is the reason until the next attempt.
    wait_until(lambda: cluster.get_status(transfers[1])["reason_code"] == "waiting_for_report")

    cluster.start_nodes("gs-01", "sat-01")
    assert [cluster.wait_for_file(transfer)["sequence"] for transfer in transfers] == [3, 1]
    cluster.run_command("archive-1", "rm", transfers[1]["id"])
    wait_for_state(cluster, lost, "failed")
    wait_until(lambda: cluster.list_problem_kinds() & RESTORE_PROBLEMS == {"file_missing"})

    cluster.wipe_node("archive-1")
    cluster.start_nodes("archive-1")
    assert cluster.publish_file("d")["sequence"] == 4
    assert cluster.list_files() == {1: "a", 3: "c", 4: "d"}
    verification = cluster.run_json("archive-1", "verify", expected_status=1)
    assert (verification["verified_count"], verification["failed_count"]) == (3, 1)
    assert [file["name"] for file in list_transfers(cluster, "archive-1", "--state", "failed")] == ["b"]


def test_missing_files_can_be_put_back_or_abandoned(cluster):
    cluster.publish_file("a")
    create_backup(cluster)
    transfers = []
    for name in "bc":  # Each restart starts a chain that the backup does not know.
        cluster.kill_nodes("sat-01")
        cluster.start_nodes("sat-01")
        transfers.append(cluster.publish_file(name))
        cluster.run_command("sat-01", "events")  # Waits until the outcome is durable.
    cluster.kill_nodes("sat-01")
    restore_backup(cluster, "restored")
    cluster.start_nodes("sat-01")
    cluster.accept_rollback()
    for transfer in transfers:
        wait_for_state(cluster, transfer, "failed")
    key = "objects/sat-01/s/00000002"
    (cluster.directory / "lost-store" / key).rename(cluster.store / key)
    cluster.run_command("archive-1", "abandon", transfers[1]["id"])
    wait_for_state(cluster, transfers[0], "visible")
    wait_for_state(cluster, transfers[1], "abandoned")
    wait_until(lambda: not cluster.list_problem_kinds() & RESTORE_PROBLEMS)
    cluster.publish_file("d")
    assert cluster.list_files() == {1: "a", 2: "b", 4: "d"}


def test_one_command_abandons_every_lost_file_except_one_that_is_being_copied_back(cluster):
    cluster.publish_file("a")
    create_backup(cluster)
    transfers = [
        cluster.publish_file(name * 2, stream) for name, stream in [("b", "s"), ("c", "t"), ("d", "s")]
    ]
    restore_backup(cluster, "restarted")
    cluster.accept_rollback()
    for transfer in transfers:
        wait_for_state(cluster, transfer, "failed")
    key = "objects/sat-01/s/00000003"
    (cluster.directory / "lost-store" / key).rename(cluster.store / key)
    assert cluster.run_json("archive-1", "abandon", "--lost", "--dry-run")["file_count"] == 2
    assert cluster.get_status(transfers[0])["state"] == "failed"
    files = cluster.run_json("archive-1", "abandon", "--lost")["files"]
    assert {file["id"] for file in files} == {transfer["id"] for transfer in transfers[:2]}
    for transfer, state in zip(transfers, ["abandoned", "abandoned", "visible"], strict=True):
        wait_for_state(cluster, transfer, state)
    wait_until(lambda: not cluster.list_problem_kinds() & RESTORE_PROBLEMS)
    assert "abandoned 0 lost files" in cluster.run_command("archive-1", "abandon", "--lost").stdout
    cluster.run_command("archive-1", "abandon", "--lost", transfers[0]["id"], expected_status=2)
    cluster.run_command("sat-01", "abandon", "--lost", expected_status=1)


def lose_file(cluster):
    """Returns a missing file, and a function that copies it back."""
    cluster.publish_file("a")
    create_backup(cluster)
    copy_path(cluster.directory / "backup/store", cluster.directory / "second-backup")
    transfer = cluster.publish_file("b")
    key = "objects/sat-01/s/00000002"
    copy_path(cluster.store / key, cluster.directory / "saved-file")
    restore_backup(cluster, "restarted")
    cluster.accept_rollback()
    wait_for_state(cluster, transfer, "failed")
    return transfer, lambda: (cluster.directory / "saved-file").rename(cluster.store / key)


def test_verify_passes_after_another_gateway_abandons_the_missing_file(cluster):
    transfer, _ = lose_file(cluster)
    archive_text = cluster.cluster_file.read_text().split("[[nodes]]")[0]
    cluster.configure_nodes({"sat-01": 1, "gs-01": 11, "archive-1": 21, "archive-2": 22})
    assert cluster.cluster_file.read_text().startswith(archive_text)  # The archive keeps its id.
    cluster.start_nodes("archive-1", "archive-2")
    for node in ("archive-1", "archive-2"):
        wait_until(lambda node=node: cluster.get_status(transfer, node).get("state") == "failed")
    cluster.run_command("archive-1", "verify", expected_status=1)
    cluster.run_command("archive-2", "abandon", transfer["id"])
    assert cluster.run_json("archive-1", "verify")["verified_count"] == 1


def test_deletion_of_a_returned_file_is_no_abandonment(cluster):
    transfer, return_file = lose_file(cluster)
    cluster.kill_nodes("sat-01")
    return_file()
    wait_until(lambda: cluster.get_status(transfer)["state"] == "visible")
    cluster.run_command("archive-1", "rm", transfer["id"])
    cluster.wipe_node("archive-1")
    cluster.start_nodes("archive-1", "sat-01")
    for node in ("archive-1", "sat-01"):
        wait_until(lambda node=node: cluster.get_status(transfer, node).get("is_deleted"))
    wait_for_state(cluster, transfer, "visible")


@pytest.mark.parametrize("cluster", ["directory"], indirect=True)
def test_missing_file_whose_path_another_push_has_can_be_abandoned(cluster):
    lost, current = publish_files_at_one_path(cluster)
    cluster.run_command("archive-2", "abandon", lost["id"])
    cluster.run_command("archive-2", "prune", "--keep", 1)
    assert cluster.run_command("archive-2", "get", current["id"], "-").stdout == "other content"


def lose_deletion_record(cluster, transfer):
    cluster.run_command("archive-1", "rm", transfer["id"])
    cluster.publish_file("after-deletion")
    restore_backup(cluster, "restarted")


def finish_recovery(cluster):
    cluster.accept_rollback()
    cluster.publish_file("after-restore")


@pytest.mark.parametrize("is_missing_in_backup", [False, True])
def test_file_whose_deletion_record_is_lost_is_missing_until_it_is_deleted_again(
    cluster, is_missing_in_backup
):
    if is_missing_in_backup:
        transfer, return_file = lose_file(cluster)
        remove_path(cluster.directory / "lost-store")
        remove_path(cluster.directory / "backup")
        create_backup(cluster)
        return_file()
        wait_for_state(cluster, transfer, "visible")
    else:
        cluster.publish_file("a")
        create_backup(cluster)
        transfer = cluster.publish_file("b")
    lose_deletion_record(cluster, transfer)
    finish_recovery(cluster)
    wait_for_state(cluster, transfer, "failed")
    cluster.wipe_node("archive-1")
    cluster.start_nodes("archive-1")
    wait_for_state(cluster, transfer, "failed")
    cluster.run_command("archive-1", "rm", transfer["id"])
    wait_for_state(cluster, transfer, "abandoned")


def lose_deleted_file(cluster):
    """Returns a push whose file and deletion the restored store lacks, its path, and the path of its copy."""
    transfer = cluster.publish_file("a")
    create_backup(cluster)
    lose_deletion_record(cluster, transfer)
    path = cluster.store / "objects/sat-01/s/00000001"
    saved_path = path.rename(cluster.directory / "saved-file")
    finish_recovery(cluster)
    wait_for_state(cluster, transfer, "failed")
    return transfer, path, saved_path


def test_deleted_file_of_the_backup_can_be_copied_back_after_accept(cluster):
    transfer, path, saved_path = lose_deleted_file(cluster)
    saved_path.rename(path)
    cluster.run_command("archive-1", "prune", "--keep", 10)
    wait_until(lambda: cluster.list_files().get(1) == "a")
    cluster.wipe_node("archive-1")
    cluster.start_nodes("archive-1")
    wait_until(lambda: cluster.list_files().get(1) == "a")
    wait_until(lambda: not cluster.get_status(transfer, "sat-01").get("is_deleted"))
    wait_for_state(cluster, transfer, "visible")
    cluster.run_command("archive-1", "rm", transfer["id"])
    assert 1 not in cluster.list_files()


@pytest.mark.parametrize("cluster", ["directory"], indirect=True)
def test_incomplete_copy_of_a_deleted_file_is_neither_listed_nor_pruned(cluster):
    _, path, _ = lose_deleted_file(cluster)
    path.mkdir()
    (path / "a").write_text("")
    cluster.run_command("archive-1", "prune", "--keep", 10)
    assert (path / "a").exists() and 1 not in cluster.list_files()
    (path / "a").write_text("a")
    wait_until(lambda: cluster.list_files().get(1) == "a")


@pytest.mark.parametrize("cluster", ["directory"], indirect=True)
@pytest.mark.parametrize("is_plain_copy", [False, True])
def test_repeated_deletion_outlasts_a_restore_that_has_its_file(cluster, tmp_path, is_plain_copy):
    _, path, saved_path = lose_deleted_file(cluster)
    wait_until(lambda: len(list_transfers(cluster, "archive-1", "--state", "failed")) == 2)
    for missing_file in list_transfers(cluster, "archive-1", "--state", "failed"):
        cluster.run_command("archive-1", "rm", missing_file["id"])
    backup = tmp_path / "later-backup"
    copy_archive(cluster, backup)
    saved_path.rename(backup / path.relative_to(cluster.store))  # As an earlier copy leaves it.
    copy_archive(cluster, backup)
    if is_plain_copy:
        cluster.wipe_node("archive-1")
        shutil.copytree(backup, cluster.store, dirs_exist_ok=True)  # As `rsync -a` does.
        cluster.start_nodes("archive-1")
    else:
        restore_on_empty_gateway(cluster, backup)
    cluster.publish_file("last")
    assert cluster.list_files() == {3: "after-restore", 4: "last"}
    assert list_names(cluster.store) == ["a", "after-restore", "last"]


@pytest.mark.parametrize("cluster", ["directory"], indirect=True)
def test_returned_file_that_a_second_restore_loses_is_missing(cluster):
    transfer, path, saved_path = lose_deleted_file(cluster)
    remove_path(cluster.directory / "lost-store")
    remove_path(cluster.directory / "backup")
    create_backup(cluster)
    saved_path.rename(path)
    wait_until(lambda: 1 in cluster.list_files())
    cluster.publish_file("after-return")
    restore_backup(cluster, "restarted")
    cluster.accept_rollback()
    wait_for_state(cluster, transfer, "failed")


def test_second_restore_undoes_an_abandonment_in_orbit(cluster):
    transfer, return_file = lose_file(cluster)
    cluster.run_command("archive-1", "abandon", transfer["id"])
    wait_for_state(cluster, transfer, "abandoned")
    remove_path(cluster.directory / "lost-store")
    (cluster.directory / "second-backup").rename(cluster.directory / "backup/store")
    restore_backup(cluster, "restarted")
    cluster.accept_rollback()
    wait_for_state(cluster, transfer, "failed")
    return_file()
    wait_for_state(cluster, transfer, "visible")


def test_returned_file_stays_listed_when_its_loss_is_indexed(cluster):
    cluster.publish_file("a")
    create_backup(cluster)
    transfer = cluster.publish_file("b")
    restore_backup(cluster, "restored")
    cluster.accept_rollback()
    wait_for_state(cluster, transfer, "failed")
    key = "objects/sat-01/s/00000002"
    copy_path(cluster.directory / "lost-store" / key, cluster.store / key)
    cluster.run_command("archive-1", "abandon", transfer["id"], expected_status=None)  # It is too late.
    wait_for_state(cluster, transfer, "visible")
    # The lookup indexes the log, as a gateway also does every hour.
    cluster.run_command("archive-1", "pull", "objects/sat-01/s/1", "--stream", "s", "--to", "sat-01")
    assert cluster.list_files("sat-01/s/latest") == {2: "b"}


def test_pulls_continue_after_a_restore(cluster, tmp_path):
    cluster.publish_file("a")
    cluster.run_command("archive-1", "put", tmp_path / "a", "shard")

    def pull_shard():
        return cluster.wait_for_file(cluster.run_json("sat-01", "pull", "shard", "--stream", "s"))["sequence"]

    assert pull_shard() == 1
    create_backup(cluster)
    assert pull_shard() == 2
    restore_backup(cluster, "restored")
    cluster.accept_rollback()
    assert pull_shard() == 3


def test_store_with_only_objects_is_formatted_and_accepted(cluster):
    transfer = cluster.publish_file("a")
    cluster.kill_nodes("archive-1")
    cluster.store.rename(cluster.directory / "lost-store")
    copy_path(cluster.directory / "lost-store/objects", cluster.store / "objects")
    cluster.format_store()
    cluster.start_nodes("archive-1")
    cluster.accept_rollback()
    cluster.publish_file("b")
    wait_for_state(cluster, transfer, "visible")
    assert cluster.list_files() == {1: "a", 2: "b"}


def test_accepted_empty_store_continues_the_streams(cluster):
    lost = cluster.publish_file("a")
    cluster.wait_for_releases()
    cluster.wipe_node("archive-1")
    remove_path(cluster.store)
    cluster.format_store()
    cluster.start_nodes("archive-1")
    cluster.accept_rollback()
    assert cluster.publish_file("b")["sequence"] == 2
    wait_for_state(cluster, lost, "failed")


@pytest.mark.parametrize(
    ("pattern", "wiped_nodes"),
    [
        ("records/sat-01/*0[01].*", ["archive-1"]),
        ("records/sat-01/*02.*", ["archive-1"]),
        ("records/sat-01", []),
        ("records/sat-01", ["archive-1", "sat-01"]),
        ("identity/archive", ["archive-1"]),
    ],
    ids=["oldest", "middle", "all", "all_witnesses", "identity"],
)
def test_streams_continue_after_records_expire(cluster, pattern, wiped_nodes):
    for name in "abc":
        cluster.publish_file(name)
    stopped_nodes = {"archive-1", *wiped_nodes}
    cluster.kill_nodes(*stopped_nodes)
    for path in [*cluster.store.glob(pattern), *map(cluster.get_data_directory, wiped_nodes)]:
        remove_path(path)
    cluster.start_nodes(*stopped_nodes)
    if pattern.startswith("records"):
        cluster.accept_rollback()
    assert cluster.publish_file("d")["sequence"] == 4
    cluster.wipe_node("archive-1")
    cluster.start_nodes("archive-1")
    assert cluster.publish_file("e")["sequence"] == 5
    if "sat-01" not in wiped_nodes:
        wait_until(lambda: cluster.list_files() == dict(enumerate("abcde", 1)))
    assert list_transfers(cluster, "archive-1", "--state", "failed") == []


def publish_without_telling_the_node(cluster, name):
    """Leaves sat-01 stopped, with its copy of the push."""
    cluster.kill_nodes("archive-1")
    transfer = cluster.submit_file(name)
    wait_until(lambda: cluster.get_status(transfer, "sat-01")["custody_bytes"] > 0)
    cluster.kill_nodes("sat-01")
    cluster.start_nodes("archive-1")
    wait_until(lambda: cluster.get_status(transfer).get("state") == "visible")
    cluster.run_command("archive-1", "events")  # Waits until the outcome is durable.
    return transfer


def test_push_is_published_once_if_its_log_expires_before_its_node_hears(cluster):
    cluster.publish_file("a")
    transfer = publish_without_telling_the_node(cluster, "b")
    cluster.wipe_node("archive-1")
    remove_path(cluster.store / "records")
    cluster.start_nodes("archive-1", "sat-01")
    cluster.accept_rollback()
    assert cluster.wait_for_file(transfer)["sequence"] == 2
    cluster.publish_file("c")
    assert cluster.list_files() == {1: "a", 2: "b", 3: "c"}


def test_missing_file_is_restored_from_the_copy_that_its_node_still_holds(cluster):
    cluster.publish_file("a")
    create_backup(cluster)
    transfer = publish_without_telling_the_node(cluster, "b")
    restore_backup(cluster, "restarted")
    cluster.accept_rollback()
    wait_until(lambda: "file_missing" in cluster.list_problem_kinds())
    cluster.start_nodes("sat-01")
    wait_for_state(cluster, transfer, "visible")
    wait_until(lambda: "file_missing" not in cluster.list_problem_kinds())

    cluster.wipe_node("archive-1")
    cluster.start_nodes("archive-1")
    assert cluster.publish_file("c")["sequence"] == 3
    wait_for_state(cluster, transfer, "visible")
    assert cluster.list_files() == {1: "a", 2: "b", 3: "c"}
    assert cluster.run_command("archive-1", "get", "sat-01/s/2", "-").stdout == "b"


@pytest.mark.parametrize("cluster", ["directory"], indirect=True)
@pytest.mark.parametrize("is_store_mounted", [True, False], ids=["mounted", "unmounted"])
def test_gateway_that_starts_in_a_contact_releases_no_copy_of_a_lost_file(cluster, is_store_mounted):
    cluster.publish_file("a")
    create_backup(cluster)
    transfer = publish_without_telling_the_node(cluster, "b")
    cluster.kill_nodes("archive-1")
    remove_path(cluster.store)
    if is_store_mounted:
        (cluster.directory / "backup/store").rename(cluster.store)
    cluster.start_nodes("sat-01", "archive-1")
    successor = exchange_custody_signals(cluster)
    if not is_store_mounted:
        remove_path(cluster.store)
        (cluster.directory / "backup/store").rename(cluster.store)
    cluster.accept_rollback()
    wait_for_state(cluster, successor, "visible")
    wait_until(lambda: cluster.list_files() == {1: "a", 2: "b", 3: "c"})
    wait_for_state(cluster, transfer, "visible")


def exchange_custody_signals(cluster):
    """Returns a new push, once the gateway holds it."""
    successor = cluster.submit_file("c")
    wait_until(lambda: cluster.get_status(successor).get("custody_bytes") == 1)
    return successor


@pytest.mark.parametrize("cluster", ["s3"], indirect=True)
def test_gateway_releases_no_copy_while_its_store_is_unreachable(cluster):
    transfer = publish_without_telling_the_node(cluster, "b")
    cluster.minio.kill_process()
    wait_until(lambda: "store_unavailable" in cluster.list_problem_kinds())
    cluster.start_nodes("sat-01")
    exchange_custody_signals(cluster)
    time.sleep(3)  # The node audits its oldest push more often than that.
    assert cluster.get_status(transfer, "sat-01")["state"] != "visible"
    cluster.minio.start_process()
    wait_for_state(cluster, transfer, "visible")


@pytest.mark.parametrize("cluster", ["s3"], indirect=True)
@pytest.mark.parametrize("fault", ["unreadable_record", "hang_of_full_store"])
def test_gateway_releases_no_copy_while_its_probe_cannot_read_the_log(cluster, fault):
    is_faulty, is_hanging, may_respond = threading.Event(), threading.Event(), threading.Event()

    def inject_fault(request, body):
        if is_hanging.is_set():
            may_respond.wait()
        if not is_faulty.is_set():
            return None
        if fault == "unreadable_record" and request.path.endswith(".commit"):
            return request.create_response(500, "<Error><Code>InternalError</Code></Error>")
        if fault == "hang_of_full_store" and request.command == "PUT":
            return request.create_response(507, "<Error><Code>XMinioStorageFull</Code></Error>")
        return None

    with FaultyProxy(cluster.minio.port, [None]) as proxy:
        proxy.intercept_request = inject_fault
        text = cluster.cluster_file.read_text()
        cluster.cluster_file.write_text(text.replace(f':{cluster.minio.port}"', f':{proxy.server_port}"'))
        transfer = publish_without_telling_the_node(cluster, "b")
        is_faulty.set()
        try:
            if fault == "hang_of_full_store":
                cluster.run_command("archive-1", "put", cluster.directory / "b", "shard", expected_status=1)
            wait_until(lambda: "store_unavailable" in cluster.list_problem_kinds())
            if fault == "hang_of_full_store":
                is_hanging.set()
            time.sleep(5)  # It exceeds the probe's interval and its timeout.
            cluster.start_nodes("sat-01")
            exchange_custody_signals(cluster)
            time.sleep(8)  # The node audits its oldest push more often than that.
            assert cluster.get_status(transfer, "sat-01")["state"] != "visible"
        finally:
            is_faulty.clear()
            may_respond.set()
        wait_for_state(cluster, transfer, "visible")


@pytest.mark.parametrize("cluster", ["directory"], indirect=True)
def test_missing_file_that_is_deleted_does_not_return_from_its_node(cluster):
    cluster.publish_file("a")
    create_backup(cluster)
    transfer = publish_without_telling_the_node(cluster, "b")
    restore_backup(cluster, "restarted")
    cluster.accept_rollback()
    wait_until(lambda: "file_missing" in cluster.list_problem_kinds())
    cluster.run_command("archive-1", "rm", transfer["id"])
    cluster.start_nodes("sat-01")
    cluster.publish_file("c")
    # The satellite and the station have then dropped their copies, so none can be published later.
    wait_for_state(cluster, transfer, "abandoned")
    wait_until(lambda: not cluster.get_status(transfer, "gs-01"))
    assert list_names(cluster.store) == ["a", "c"]


@pytest.mark.parametrize("cluster", ["directory"], indirect=True)
def test_gateway_releases_no_copy_of_a_file_that_only_objects_has_lost(cluster):
    transfer = publish_without_telling_the_node(cluster, "b")
    remove_path(cluster.store / "objects/sat-01/s/00000001")
    cluster.start_nodes("sat-01")
    cluster.publish_file("c")
    assert cluster.get_status(transfer, "sat-01")["state"] != "visible"


@pytest.mark.parametrize("cluster", ["directory"], indirect=True)
def test_loss_is_detected_again_after_an_accepted_gap(cluster):
    for name in "ab":
        cluster.publish_file(name)
    cluster.wipe_node("archive-1")
    for path in cluster.store.glob("records/sat-01/*0[01].*"):
        path.unlink()
    cluster.start_nodes("archive-1")
    cluster.accept_rollback()
    cluster.publish_file("c")
    for path in sorted(cluster.store.glob("records/sat-01/*"))[-2:]:
        path.unlink()
    cluster.accept_rollback()
    assert cluster.publish_file("d")["sequence"] == 4
    assert cluster.list_files() == dict(enumerate("abcd", 1))


@pytest.mark.parametrize("cluster", ["directory"], indirect=True)
def test_decommission_ends_the_wait_for_a_nodes_report(cluster):
    cluster.publish_file("a")
    cluster.kill_nodes("archive-1")
    transfer = cluster.submit_file("b")
    wait_until(lambda: cluster.get_status(transfer, "sat-01")["custody_bytes"] > 0)
    cluster.kill_nodes("sat-01", "gs-01")
    cluster.start_nodes("archive-1")
    cluster.run_command("archive-1", "archive", "accept")
    cluster.start_nodes("gs-01")
    wait_until(lambda: "to report which files" in cluster.get_status(transfer).get("reason", ""))
    cluster.run_command("archive-1", "decommission", "sat-01")
    assert cluster.run_json("archive-1", "wait", transfer["id"], "--timeout", 60)["sequence"] == 2
    wait_until(lambda: not cluster.list_problem_kinds() & RESTORE_PROBLEMS)


@pytest.mark.parametrize("cluster", ["directory"], indirect=True)
def test_ground_request_that_is_retried_after_a_restore_arrives_once(cluster, tmp_path):
    def request_shard(key):
        options = "--to", "sat-01", "--stream", "s", "--idempotency-key", key, "--wait"
        return cluster.run_json("archive-1", "pull", "shard", *options, expected_status=None)["transfers"][0]

    cluster.publish_file("a")
    cluster.run_command("archive-1", "put", tmp_path / "a", "shard")
    create_backup(cluster)
    original = request_shard("first")
    restore_backup(cluster, "restored")
    cluster.accept_rollback()
    assert original["id"] in cluster.get_status(request_shard("first"), "sat-01")["reason"]
    assert request_shard("second")["sequence"] == 2


def test_orbital_node_learns_of_a_deletion_and_of_the_restore_that_undoes_it(cluster):
    deleted, kept = cluster.publish_file("a"), cluster.publish_file("b")
    create_backup(cluster)
    cluster.run_command("archive-1", "rm", deleted["id"])
    wait_until(lambda: cluster.get_status(deleted, "sat-01")["is_deleted"])
    assert not cluster.get_status(kept, "sat-01")["is_deleted"]
    restore_backup(cluster, "restarted")
    cluster.accept_rollback()
    wait_until(lambda: not cluster.get_status(deleted, "sat-01")["is_deleted"])


def create_write_refuser(is_full):
    return lambda request, body: (
        request.create_response(507, "<Error><Code>XMinioStorageFull</Code></Error>")
        if request.command == "PUT" and is_full(request)
        else None
    )


def refuse_writes(cluster, proxy, is_full):
    """Restarts the gateway behind `proxy`, which answers as a full store while is_full(request) is true."""
    cluster.kill_nodes("archive-1")
    text = cluster.cluster_file.read_text()
    cluster.cluster_file.write_text(text.replace(f':{cluster.minio.port}"', f':{proxy.server_port}"'))
    proxy.intercept_request = create_write_refuser(is_full)
    cluster.start_nodes("archive-1")


@pytest.mark.parametrize("cluster", ["s3"], indirect=True)
@pytest.mark.parametrize("is_wiped", [False, True])
def test_prune_frees_a_store_that_is_too_full_to_finish_a_batch(cluster, is_wiped):
    for name in "abc":
        cluster.publish_file(name)
    first_file = cluster.store / "objects/sat-01/s/00000001/a"
    is_filled = threading.Event()

    def is_full(request):
        if request.path.endswith(".commit"):
            is_filled.set()
        return is_filled.is_set() and first_file.exists()

    with FaultyProxy(cluster.minio.port, [None]) as proxy:
        refuse_writes(cluster, proxy, is_full)
        transfer = cluster.submit_file("d")
        assert is_filled.wait(60)
        (cluster.wipe_node if is_wiped else cluster.kill_nodes)("archive-1")
        cluster.start_nodes("archive-1")
        assert cluster.run_json("archive-1", "prune", "--vanished")["file_count"] == 0
        wait_until(lambda: cluster.run_json("archive-1", "prune", "--keep", 1)["file_count"] == 2)
        cluster.wait_for_file(transfer)
        wait_until(lambda: "store_unavailable" not in cluster.list_problem_kinds())
        assert cluster.list_files() == {3: "c", 4: "d"}


@pytest.mark.parametrize("cluster", ["s3"], indirect=True)
@pytest.mark.parametrize("has_reserve", [True, False])
def test_full_store_with_an_unfinished_batch_serves_ls_and_get(cluster, has_reserve):
    cluster.publish_file("a")
    is_commit_refused = threading.Event()

    def fail_commit(request, body):
        """An outage, unlike a full store, leaves the reserve intact."""
        if request.command != "PUT" or not (cluster.store / "objects/sat-01/s/00000002/b").exists():
            return None
        if request.path.endswith(".commit"):
            is_commit_refused.set()
        return request.create_response(500, "<Error><Code>InternalError</Code></Error>")

    with FaultyProxy(cluster.minio.port, [None]) as proxy:
        refuse_writes(cluster, proxy, lambda _: False)
        proxy.intercept_request = fail_commit
        cluster.submit_file("b")
        assert is_commit_refused.wait(60)
        cluster.kill_nodes("archive-1")
        if has_reserve:
            proxy.intercept_request = create_full_store_interceptor(cluster.store)
        else:  # As in a store that an earlier release has filled.
            remove_path(cluster.store / "reserve")
            proxy.intercept_request = create_write_refuser(lambda _: True)
        cluster.start_nodes("archive-1")
        wait_until(lambda: "store_unavailable" in cluster.list_problem_kinds())
        assert cluster.list_files() == ({1: "a", 2: "b"} if has_reserve else {1: "a"})
        assert cluster.run_command("archive-1", "get", "sat-01/s/1", "-").stdout == "a"
        proxy.intercept_request = lambda request, body: None
        wait_until(lambda: cluster.list_files() == {1: "a", 2: "b"})


def accept_rollback_in_full_store(cluster, proxy, is_full):
    """From the record of epoch 1 on, `proxy` refuses each write while is_full() is true."""
    refuse_writes(cluster, proxy, lambda _: (cluster.store / "identity/epochs/1").exists() and is_full())
    wait_until(lambda: "store_rolled_back" in cluster.list_problem_kinds())
    cluster.run_command("archive-1", "archive", "accept")
    wait_until(lambda: "store_unavailable" in cluster.list_problem_kinds())


@pytest.mark.parametrize("cluster", ["s3"], indirect=True)
def test_prune_frees_a_store_that_is_too_full_to_finish_a_recovery(cluster):
    for name in "abc":
        cluster.publish_file(name)
    create_backup(cluster)
    lose_deletion_record(cluster, cluster.publish_file("d"))
    with FaultyProxy(cluster.minio.port, [None]) as proxy:
        refuse_writes(cluster, proxy, lambda _: False)
        wait_until(lambda: "store_rolled_back" in cluster.list_problem_kinds())
        proxy.intercept_request = create_full_store_interceptor(cluster.store)
        cluster.run_command("archive-1", "archive", "accept")
        wait_until(lambda: not cluster.run_json("archive-1", "status")["is_catching_up"])
        cluster.run_command("archive-1", "prune", "--keep", 1)
        assert cluster.list_files() == {3: "c"}
        proxy.intercept_request = lambda request, body: None
        cluster.publish_file("e")
        wait_until(lambda: "store_unavailable" not in cluster.list_problem_kinds())
        assert cluster.list_files() == {3: "c", 6: "e"}


@pytest.mark.parametrize("cluster", ["s3"], indirect=True)
def test_prune_frees_a_store_without_a_reserve_during_a_recovery(cluster):
    for name in "ab":
        cluster.publish_file(name)
    create_backup(cluster)
    lost = cluster.publish_file("c")
    restore_backup(cluster, "restarted")
    with FaultyProxy(cluster.minio.port, [None]) as proxy:
        accept_rollback_in_full_store(cluster, proxy, (cluster.store / "objects/sat-01/s/00000001/a").exists)
        wait_until(
            lambda: (
                cluster.run_command("archive-1", "prune", "--keep", 1, expected_status=None).returncode == 0
            )
        )
        wait_for_state(cluster, lost, "failed")
        assert cluster.list_files() == {2: "b"}


@pytest.mark.parametrize("cluster", ["s3"], indirect=True)
def test_prune_in_a_full_store_does_not_count_a_truncated_file_as_kept(cluster):
    for name in "ab":
        cluster.publish_file(name)
    create_backup(cluster)
    lost = cluster.publish_file("aaaa")
    restore_backup(cluster, "restarted")
    stream_directory = cluster.store / "objects/sat-01/s"
    copy_path(stream_directory / "00000001/a", stream_directory / "00000003/aaaa")  # 1 of its 4 bytes.
    has_space = threading.Event()
    with FaultyProxy(cluster.minio.port, [None]) as proxy:
        accept_rollback_in_full_store(cluster, proxy, lambda: not has_space.is_set())
        cluster.run_command("archive-1", "prune", "--keep", 1, expected_status=None)
        assert (stream_directory / "00000002/b").exists()
        has_space.set()
        wait_for_state(cluster, lost, "failed")
        wait_until(lambda: "store_unavailable" not in cluster.list_problem_kinds())
        cluster.run_command("archive-1", "prune", "--keep", 1)
        assert cluster.list_files() == {2: "b"}


@pytest.mark.parametrize("gateway", ["running", "restarted"])
def test_restore_that_lacks_only_a_deletion_record_is_noticed(cluster, gateway):
    transfer = cluster.publish_file("a")
    cluster.kill_nodes("sat-01")
    cluster.run_command("archive-1", "rm", transfer["id"])
    if gateway == "restarted":
        cluster.kill_nodes("archive-1")
    (cluster.store / "deletions").rename(cluster.directory / "lost-deletions")
    if gateway == "restarted":
        cluster.start_nodes("archive-1")
    wait_until(lambda: "store_rolled_back" in cluster.list_problem_kinds())
