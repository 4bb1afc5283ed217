"""Stream order after an orbital node loses its disk, while a silent station holds an older file."""

import json
import os
import signal
import time

import pytest
from archive_cluster import ArchiveCluster, copy_path, remove_path
from command_support import get_token_header, open_connection, send_request
from lab_support import pause_process, run_obt, wait_until

NODE_IDS = {"sat-01": 1, "gs-01": 11, "gs-02": 12, "archive-1": 21}
YEAR_S = 365 * 86400
on_both_back_ends = pytest.mark.parametrize("fleet", ["directory", "s3"], indirect=True)


@pytest.fixture
def fleet(request, tmp_path):
    """Two stations, with the file `a` published."""
    minio = request.getfixturevalue("minio") if getattr(request, "param", None) == "s3" else None
    cluster = ArchiveCluster(tmp_path, minio)
    cluster.configure_nodes(NODE_IDS)
    try:
        cluster.start_nodes(*NODE_IDS)
        cluster.publish_file("a")
        yield cluster
    finally:
        cluster.kill_nodes(*cluster.processes)


def hide_file(fleet, name):
    """Leaves the file in the custody of gs-01 alone, and every node stopped."""
    fleet.kill_nodes("archive-1", "gs-02")
    transfer = fleet.submit_file(name)
    # The second replaces the first once the station reports that the gateway is down.
    custody_codes = ("in_ground_custody", "archive_unreachable")
    wait_until(lambda: fleet.get_status(transfer, "sat-01")["reason_code"] in custody_codes)
    wait_until(lambda: fleet.get_status(transfer, "sat-01")["custody_bytes"] == len(name))
    fleet.kill_nodes("gs-01", "sat-01")
    return transfer


def submit_blocked_file(fleet, name):
    """Starts every node but gs-01, and waits until both ends say for whom the file waits."""
    fleet.start_nodes("sat-01", "gs-02", "archive-1")
    transfer = fleet.submit_file(name)
    for node in ("archive-1", "sat-01"):
        wait_until(
            lambda node=node: (
                "gs-01" in fleet.get_status(transfer, node).get("reason", "")
                and fleet.get_status(transfer, node)["reason_code"] == "waiting_for_silent_node"
            )
        )
    assert "streams_await_node" in fleet.list_problem_kinds()
    return transfer


def start_with_clock_offset(fleet, offset_s):
    offset_file = fleet.directory / "offset"
    offset_file.write_text(str(offset_s))
    fleet.processes["sat-01"] = fleet.start_command(
        "sat-01", "serve", "--clock-offset-file", offset_file, stdout=None
    )
    wait_until(lambda: fleet.is_serving("sat-01"))


@on_both_back_ends
def test_stream_waits_for_the_station_that_holds_a_lost_file_across_a_key_rotation(fleet):
    hide_file(fleet, "b")
    remove_path(fleet.get_data_directory("sat-01"))
    for option in ("--rotate", "--rotate", "--retire"):
        run_obt("keygen", option, "--force", "--cluster", fleet.cluster_file)
    submit_blocked_file(fleet, "c")

    fleet.start_nodes("gs-01")
    fleet.publish_file("d")

    assert fleet.list_files() == {1: "a", 2: "b", 3: "c", 4: "d"}
    assert "streams_await_node" not in fleet.list_problem_kinds()


def test_file_signed_with_a_replaced_key_fails_with_that_reason(fleet, tmp_path):
    transfer = hide_file(fleet, "b")
    for path in (fleet.get_data_directory("sat-01"), tmp_path / "keys/sat-01"):
        remove_path(path)
    run_obt("keygen", "--cluster", fleet.cluster_file)
    fleet.start_nodes(*NODE_IDS)

    status = fleet.run_json("archive-1", "wait", transfer["id"], "--timeout", 60, expected_status=5)

    assert "key that was replaced" in status["reason"]
    successor = fleet.submit_file("c")
    wait_until(lambda: transfer["id"] in fleet.get_status(successor).get("reason", ""))
    assert fleet.list_files() == {1: "a"}
    fleet.run_command("archive-1", "abandon", transfer["id"])
    fleet.wait_for_file(successor)
    wait_until(lambda: not fleet.get_status(transfer, "gs-01"))


def test_rollback_that_only_another_stream_shows_makes_every_stream_wait(fleet, tmp_path):
    data_directory = fleet.get_data_directory("sat-01")
    pause_process(fleet.processes["sat-01"].pid)
    copy_path(data_directory, tmp_path / "snapshot")
    fleet.processes["sat-01"].send_signal(signal.SIGCONT)
    fleet.publish_file("x", stream="other")
    hide_file(fleet, "b")
    remove_path(data_directory)
    copy_path(tmp_path / "snapshot", data_directory)
    transfer = submit_blocked_file(fleet, "c")

    fleet.start_nodes("gs-01")

    assert fleet.wait_for_file(transfer)["sequence"] == 3


@on_both_back_ends
@pytest.mark.parametrize("command", ["decommission", "abandon"])
def test_operator_ends_the_wait_and_the_late_file_is_recovered(fleet, command, tmp_path):
    late = hide_file(fleet, "b")
    remove_path(fleet.get_data_directory("sat-01"))
    transfer = submit_blocked_file(fleet, "c")

    arguments = ["gs-01"] if command == "decommission" else [transfer["id"], "--predecessors"]
    fleet.run_command("archive-1", command, *arguments)
    assert fleet.wait_for_file(transfer)["sequence"] == 2
    fleet.start_nodes("gs-01")

    status = fleet.run_json("archive-1", "wait", late["id"], "--timeout", 60, expected_status=5)
    assert status["state"] == "recovered"
    assert status["path"].endswith(f"/recovered/sat-01/s/{late['id']}/b")
    assert (fleet.store / "recovered/sat-01/s" / late["id"] / "b").exists()
    fleet.run_command("archive-1", "get", late["id"], tmp_path / "saved")
    assert (tmp_path / "saved").read_text() == "b"
    wait_until(lambda: "file_recovered" in fleet.list_problem_kinds())
    fleet.publish_file("d")
    assert fleet.list_files() == {1: "a", 2: "c", 3: "d"}


def test_decommission_outlives_the_gateways_disk(fleet):
    fleet.kill_nodes("gs-01")
    connection, headers = open_connection(fleet, "archive-1"), get_token_header(fleet, "archive-1")
    for query, expected_status in (
        ("", 400),
        ("?node=gs-99", 404),
        ("?node=archive-1", 400),
        ("?node=gs-01", 200),
    ):
        status, body = send_request(connection, "POST", f"/v1/decommission{query}", headers=headers)
        assert status == expected_status, body
    assert json.loads(body) == {"node": "gs-01", "decommissioned": True}
    assert "archive node" in fleet.run_command("sat-01", "decommission", "gs-01", expected_status=1).stderr

    for node in ("sat-01", "archive-1"):
        fleet.wipe_node(node)
    fleet.start_nodes("sat-01", "archive-1")

    assert fleet.publish_file("b")["sequence"] == 2


def test_abandoning_predecessors_in_orbit_keeps_the_transfer_itself(fleet):
    fleet.kill_nodes("gs-01", "gs-02")
    *predecessors, transfer = (fleet.submit_file(name) for name in "bcd")
    fleet.run_command("sat-01", "abandon", transfer["id"], "--predecessors")
    fleet.start_nodes("gs-01")

    assert fleet.wait_for_file(transfer)["sequence"] == 4
    assert [fleet.get_status(other)["state"] for other in predecessors] == ["abandoned", "abandoned"]


def test_plain_restart_waits_for_no_silent_station(fleet):
    fleet.kill_nodes("gs-02", "sat-01")
    fleet.start_nodes("sat-01")
    assert fleet.publish_file("b")["sequence"] == 2


def test_file_accepted_in_1970_is_published_after_a_reboot_with_the_right_time(fleet):
    fleet.kill_nodes("gs-01", "gs-02")
    fleet.wipe_node("sat-01")
    start_with_clock_offset(fleet, 60 - int(time.time()))
    fleet.submit_file("b")
    fleet.kill_nodes("sat-01")
    fleet.start_nodes("sat-01", "gs-01", "gs-02")

    fleet.publish_file("c")

    assert fleet.list_files() == {1: "a", 2: "b", 3: "c"}


def test_submit_time_is_right_again_after_a_wrong_clock(fleet):
    fleet.kill_nodes("sat-01")
    start_with_clock_offset(fleet, YEAR_S)
    early = fleet.submit_file("b")
    fleet.kill_nodes("sat-01")
    fleet.start_nodes("sat-01")

    later = fleet.publish_file("c")

    assert later["submit_time"] <= later["final_time"] < early["submit_time"]
    assert fleet.list_files() == {1: "a", 2: "b", 3: "c"}


def test_archive_decides_the_abandonment_of_a_push_that_an_equal_push_can_complete(fleet, tmp_path):
    size_bytes = 4 << 20
    (tmp_path / "model").write_bytes(os.urandom(size_bytes))
    fleet.run_command("sat-01", "inhibit")
    damaged = fleet.run_json("sat-01", "push", tmp_path / "model", "--stream", "s")
    payload = max(fleet.get_data_directory("sat-01").glob("payload/*.data"), key=os.path.getsize)
    with payload.open("r+b") as output:
        output.write(bytes(1 << 20))
    fleet.run_command("sat-01", "inhibit", "--cancel")
    wait_until(lambda: fleet.get_status(damaged).get("state") == "failed")
    fleet.kill_nodes("archive-1")
    repeated = fleet.run_json("sat-01", "push", tmp_path / "model", "--stream", "s")
    wait_until(lambda: fleet.get_status(repeated, "sat-01")["custody_bytes"] == size_bytes)

    assert fleet.run_json("sat-01", "abandon", damaged["id"])["state"] != "abandoned"

    fleet.start_nodes("archive-1")
    fleet.wait_for_file(repeated)
    wait_until(lambda: fleet.get_status(damaged, "sat-01")["state"] == fleet.get_status(damaged)["state"])


@pytest.mark.parametrize("has_run", [False, True])
def test_disk_loss_does_not_wait_for_a_station_that_never_met_the_node(tmp_path, has_run):
    cluster = ArchiveCluster(tmp_path, None)
    cluster.configure_nodes(NODE_IDS)
    try:
        cluster.start_nodes("archive-1", "gs-01")
        if has_run:
            cluster.start_nodes("gs-02")
            wait_until(lambda: list((cluster.store / "custody" / str(NODE_IDS["gs-02"])).glob("*")))
            cluster.kill_nodes("gs-02")
        cluster.start_nodes("sat-01")
        cluster.publish_file("a")
        cluster.wipe_node("sat-01")
        cluster.start_nodes("sat-01")
        cluster.publish_file("b")
        assert cluster.list_files() == {1: "a", 2: "b"}
    finally:
        cluster.kill_nodes(*cluster.processes)
