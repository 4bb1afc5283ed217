"""Tests of benchmarks/fleet: each check can fail, and a loopback run with crashes passes all of them."""

import contextlib
import math
import os
import signal
import socket
import subprocess
import sys
import time
from unittest.mock import Mock

import fleet_checks
import pytest
from fleet_history import History
from fleet_monitor import Monitor
from fleet_records import group_records, read_records
from fleet_stores import DirectoryStore
from lab_support import OBT, REPOSITORY, is_process_running, wait_until
from run_faults import LocalHost
from s3_support import BUCKET

FIRST_KEY = "sat/data/00000001/first"
THIRD_KEY = "sat/data/00000003/third"
PRUNE = {"time": 15, "node": "sat", "stream": "data", "keep": 1}


def create_order_records(sequence):
    """Returns the records of a pull from the ground that is visible before the next one is submitted."""
    name = f"order-{sequence}"
    key = f"sat/orders/{sequence:08}/{name}"
    common = {"time": 2 * sequence, "name": name, "id": name, "digest": name}
    transfer = {"node": "sat", "target": "archive", "direction": "pull", "stream": "orders"}
    status = {**common, "time": 2 * sequence + 1, "observer": "sat", "state": "visible"}
    file = {**status, "location": "sat", "start_time": status["time"]}
    return {
        f"submission {name}": {**common, **transfer, "if_infeasible": "queue"},
        f"reply {name}": {**common, "state": "queued"},
        f"status {name}": {**status, "sequence": sequence, "reason": ""},
        f"event {name}": {**status, "cursor": sequence},
        f"listing {name}": {**file, "is_complete": False, "keys": [key]},
        f"digest {name}": {**file, "key": key},
    }


def create_valid_records():
    """Returns records by label: `first` and `third` become visible, and `second` is abandoned."""
    records = create_order_records(1) | create_order_records(2)
    for index, name in enumerate(("first", "second", "third")):
        state, sequence = ("abandoned", None) if name == "second" else ("visible", index + 1)
        transfer = {
            "node": "sat",
            "target": "sat",
            "direction": "push",
            "stream": "data",
            "size_bytes": 10**8,
        }
        observation = {"time": 10 + index, "observer": "sat", "id": name, "state": state}
        records[f"submission {name}"] = {"time": index, "name": name, "digest": name, **transfer}
        records[f"reply {name}"] = {"time": index, "name": name, "id": name, "state": "queued"}
        records[f"status {name}"] = {
            **observation,
            "sequence": sequence,
            "reason": "" if sequence else "on request",
        }
        records[f"event {name}"] = {**observation, "cursor": index + 1}
    for name, key, record_time in (("first", FIRST_KEY, 10), ("third", THIRD_KEY, 12)):
        observation = {"time": record_time, "start_time": record_time, "location": "archive"}
        records[f"listing {name}"] = {**observation, "is_complete": False, "keys": [key]}
        records[f"digest {name}"] = {**observation, "key": key, "digest": name}
    listing = {"location": "archive", "is_complete": True, "keys": [FIRST_KEY, THIRD_KEY]}
    counters = {"downlink": {"delivered_bytes": 3 * 10**8}}
    return records | {
        "abandonment": {"time": 5, "id": "second"},
        "listing final": {"time": 20, "start_time": 20, **listing},
        "poll": {
            "time": 3,
            "observer": "sat",
            "node_time": "2027-01-08T12:00:10Z",
            "unexpired_deadlines": {},
        },
        "link": {"time": 20, "downlink_mbps": 100, "pass_count": 2, "counters": counters},
    }


def create_history(records_by_label):
    records = [{"kind": label.split()[0], **record} for label, record in records_by_label.items()]
    return History(group_records(sorted(records, key=lambda record: record["time"]), "kind"))


def find_violations(history):
    return [message for check in fleet_checks.CHECKS for message in check(history)]


MUTATIONS = [
    ("check_contents", "digest first", {"digest": "truncated"}),
    ("check_contents", "digest first", {"key": "other"}),
    ("check_paths", "listing first", {"keys": ["sat/data/partial.tmp"]}),
    ("check_paths", "listing first", {"keys": ["sat/other/00000001/first"]}),
    ("check_uniqueness", "listing third", {"keys": ["sat/data/00000004/third"]}),
    ("check_uniqueness", "listing third", {"keys": ["sat/data/00000003/second"]}),
    ("check_durability", "listing final", {"keys": [FIRST_KEY]}),
    ("check_deletions", "prune_reply", PRUNE | {"names": ["first"]}),
    ("check_deletions", "prune_reply", PRUNE | {"time": 21, "names": ["third"]}),
    ("check_report_times", "status third", {"time": 9}),
    ("check_completion", "status third", {"state": "active"}),
    ("check_completion", "reply third", {"state": None}),
    ("check_completion", "pending", {"time": 20, "observer": "archive", "id": "third", "state": "queued"}),
    ("check_outcomes", "status third", {"sequence": 2}),
    ("check_outcomes", "status second", {"state": "visible"}),
    ("check_outcomes", "reply first", {"state": "refused"}),
    ("check_appearance_order", "listing first", {"time": 13}),
    ("check_acceptance_order", "submission first", {"time": 4}),
    ("check_acceptance_order", "abandonment", {"time": 13}),
    ("check_acceptance_order", "reply second", {"state": "refused"}),
    ("check_acceptance_order", "listing order-1", {"keys": ["sat/orders/00000003/order-1"]}),
    ("check_acceptance_order", "listing order-1", {"keys": []}),
    ("check_recoveries", "status second", {"state": "recovered"}),
    ("check_recoveries", "digest first", {"location": "recovered"}),
    ("check_recoveries", "digest first", {"location": "recovered", "key": "sat/data/id/other"}),
    ("check_listing", "unlisted", {"time": 4, "known_time": 3, "observer": "sat", "id": "first"}),
    ("check_states", "status first", {"state": "abandoned"}),
    ("check_states", "status first", {"state": "recovered"}),
    ("check_states", "status first", {"state": "queued"}),
    ("check_states", "status first", {"state": "failed", "reason": "no copy"}),
    ("check_states", "status first", {"order_proven": False}),
    ("check_states", "status second", {"reason": ""}),
    ("check_refusals", "status second", {"state": "refused", "reason": "no storage"}),
    ("check_refusals", "status order-2", {"state": "refused", "reason": "no capacity"}),
    ("check_deadlines", "poll", {"unexpired_deadlines": {"first": "2027-01-08T12:00:00Z"}}),
    ("check_events", "event third", {"observer": "archive"}),
    ("check_events", "event repeated", {"time": 15, "observer": "sat", "id": "first", "cursor": 4}),
    ("check_processes", "exit", {"time": 4, "node": "sat", "status": -6}),
    ("check_emulation", "link", {"counters": {"downlink": {"delivered_bytes": 10**8}}}),
    ("check_resends", "link", {"counters": {"downlink": {"delivered_bytes": 4 * 10**8}}}),
    ("check_resends", "reply first", {"payload_bytes": 10**7}),
]


def test_valid_record_has_no_violation():
    assert find_violations(create_history(create_valid_records())) == []


@pytest.mark.parametrize(
    ("warning", "is_last_poll", "expected_ids"),
    [(None, False, ["first"]), ("no owner", False, []), ("no owner", True, ["first"])],
)
def test_only_a_warning_before_the_last_poll_excuses_an_omission(warning, is_last_poll, expected_ids):
    reply = {"transfers": [], "time": "2027-01-08T12:00:00Z", "warning": warning}
    monitor = Monitor(Mock(send_request=Mock(return_value=reply)), "archive", "sat", Mock())
    monitor.known_times["first"] = 1
    monitor.poll_statuses(is_last_poll)
    calls = monitor.recorder.write_record.call_args_list
    assert [call.kwargs["id"] for call in calls if call.args == ("unlisted",)] == expected_ids
    assert ("first" in monitor.known_times) == (not expected_ids)


@pytest.mark.parametrize(("end_time", "expected_states"), [(math.inf, []), (0, ["active"])])
def test_transfer_that_is_first_listed_after_the_stop_is_pending_only_at_the_timeout(
    end_time, expected_states, monkeypatch
):
    states = iter(["active", "visible"])

    def send_request(_node, _method, path, **_parameters):
        if path == "/v1/events":
            return {"cursor": 0, "events": []}
        return {
            "transfers": [{"id": "first", "state": next(states), "reason": "", "deadline": None}],
            "time": "",
        }

    monkeypatch.setattr("fleet_monitor.POLL_INTERVAL_SECONDS", 0)
    monitor = Monitor(Mock(send_request=send_request), "archive", "sat", Mock())
    monitor.poll_until_stopped(Mock(is_set=lambda: True), end_time)
    calls = monitor.recorder.write_record.call_args_list
    assert [call.kwargs["state"] for call in calls if call.args == ("pending",)] == expected_states


def test_every_check_has_a_mutation():
    assert {name for name, _, _ in MUTATIONS} == {check.__name__ for check in fleet_checks.CHECKS}


@pytest.mark.parametrize(("check_name", "label", "changes"), MUTATIONS)
def test_check_detects_mutation(check_name, label, changes):
    records = create_valid_records()
    records[label] = records.get(label, {}) | changes
    assert list(getattr(fleet_checks, check_name)(create_history(records)))


@pytest.mark.parametrize(
    ("check_name", "label", "changes"),
    [
        ("check_acceptance_order", "abandonment", {"time": 13}),
        ("check_completion", "status second", {"id": "other"}),
        ("check_listing", "unlisted", {"time": 4, "known_time": 3, "observer": "sat", "id": "first"}),
        ("check_states", "status first", {"state": "failed", "reason": "no copy"}),
        ("check_refusals", "status order-1", {"time": 5, "state": "refused", "reason": "out of order"}),
    ],
)
def test_only_a_disk_loss_of_the_source_during_the_transfer_excuses(check_name, label, changes):
    records = create_valid_records()
    records[label] = records.get(label, {}) | changes
    for node, loss_time, is_excused in (("sat", 3.5, True), ("sat", -1, False), ("station", 3.5, False)):
        records["disk_loss"] = {"time": loss_time, "node": node}
        assert any(getattr(fleet_checks, check_name)(create_history(records))) != is_excused


@pytest.mark.parametrize(
    ("request_changes", "deleted_names", "is_excused"),
    [
        ({}, ["first"], True),
        ({}, [], False),
        ({}, None, True),
        ({"keep": 2}, None, False),
        ({"stream": "other"}, None, False),
        ({"time": 21}, None, False),
    ],
)
def test_only_a_prune_that_covers_a_file_excuses_its_absence(request_changes, deleted_names, is_excused):
    """`deleted_names` is None if the prune got no reply."""
    records = create_valid_records() | {"prune_request": PRUNE | request_changes}
    records["listing final"]["keys"] = [THIRD_KEY]
    if deleted_names is not None:
        records["prune_reply"] = PRUNE | {"time": 16, "names": deleted_names}
    assert any(find_violations(create_history(records))) != is_excused


def test_disk_loss_excuses_no_reordering():
    records = create_valid_records() | {"disk_loss": {"time": 3, "node": "sat"}}
    records["submission first"]["time"] = 4
    assert list(fleet_checks.check_acceptance_order(create_history(records)))


def test_disk_loss_excuses_no_overtaking_of_a_push_that_a_gateway_listed():
    records = create_valid_records() | {"disk_loss": {"time": 3.5, "node": "sat"}}
    records["abandonment"]["time"] = 13
    records["status gateway"] = {"time": 3, "observer": "archive", "id": "second", "state": "active"}
    assert list(fleet_checks.check_acceptance_order(create_history(records)))


def test_disk_loss_of_a_gateway_excuses_no_dropped_ground_request():
    records = create_valid_records() | {"disk_loss": {"time": 4.5, "node": "archive"}}
    del records["status order-2"]
    assert list(fleet_checks.check_completion(create_history(records)))


def test_directory_listing_includes_malformed_keys(tmp_path):
    (tmp_path / "data/00000001").mkdir(parents=True)
    (tmp_path / "data/partial.tmp").touch()
    assert DirectoryStore(tmp_path, "sat/").list_keys() == {"sat/data/00000001/", "sat/data/partial.tmp"}


def test_wipe_leaves_no_sibling_that_looks_like_a_renamed_data_directory(tmp_path):
    data_directory = tmp_path / "gs-01"
    data_directory.mkdir()
    (data_directory / "journal").write_text("saved")
    fleet = Mock(select_nodes=lambda host: ["gs-01"], get_data_directory=tmp_path.joinpath)
    host = LocalHost(Mock(), fleet, "127.0.0.2")
    host.start_script = Mock()
    host.take_snapshot()
    host.replace_disk(is_rollback=False)
    assert list(tmp_path.glob("*/journal")) == []
    host.replace_disk(is_rollback=True)
    assert (data_directory / "journal").read_text() == "saved"


def find_free_port_range(port_count=32):
    """Returns the first of consecutive free ports below the ephemeral range, which other tests use."""
    for first_port in range(20000, 30000, port_count):
        with contextlib.suppress(OSError), contextlib.ExitStack() as sockets:
            for port in range(first_port, first_port + port_count):
                for socket_type in (socket.SOCK_STREAM, socket.SOCK_DGRAM):
                    sockets.enter_context(socket.socket(type=socket_type)).bind(("127.0.0.1", port))
            return first_port
    raise OSError(f"no {port_count} consecutive ports are free")


def has_running_process(group_id):
    for process_id in map(int, filter(str.isdigit, os.listdir("/proc"))):
        with contextlib.suppress(ProcessLookupError):
            if os.getpgid(process_id) == group_id and is_process_running(process_id):
                return True
    return False


@contextlib.contextmanager
def run_process_group(command):
    process = subprocess.Popen(command, start_new_session=True)
    try:
        yield process
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        process.wait()
        wait_until(lambda: not has_running_process(process.pid))  # The nodes hold their ports until then.


@pytest.mark.parametrize("backend", ["directory", "s3"])
def test_loopback_run_with_crash_has_no_violation(backend, tmp_path, request):
    def build_command(script, options):
        path = REPOSITORY / "benchmarks" / "fleet" / f"{script}.py"
        output = [] if script == "configure_fleet" else ["--output", tmp_path / "output"]
        return [
            sys.executable,
            path,
            "--obt",
            OBT,
            "--cluster",
            tmp_path / "cluster.toml",
            *output,
            *options.split(),
        ]

    layout = "--seed 1 --station-count 2 --archive-count 2 --downlink-mbps 100 --emulator-host 127.0.0.2"
    layout += f" --first-port {find_free_port_range()}"
    if backend == "s3":
        layout += f" --store s3://{BUCKET}/fleet --endpoint http://127.0.0.1:{request.getfixturevalue('minio').port}"
    subprocess.run(build_command("configure_fleet", layout), check=True)
    load = (
        "--seed 1 --duration 6 --push-mbps 2 --max-push-bytes 1000000 --max-pull-bytes 300000 --ground-orders"
    )
    host_command = build_command("run_host", "--host 127.0.0.1")
    watcher_command = build_command("watch_stores", "--host 127.0.0.1 --archive")
    with (
        run_process_group(watcher_command),
        run_process_group(build_command("run_host", "--host 127.0.0.2")) as emulators,
        run_process_group(build_command("run_clients", load)) as clients,
    ):
        with run_process_group(host_command):
            time.sleep(3)
        time.sleep(1)
        with run_process_group(host_command):
            assert clients.wait() == 0
        emulators.terminate()
        assert emulators.wait() == 0
    subprocess.run([*watcher_command, "--once"], check=True)
    assert find_violations(History(read_records(tmp_path / "output"))) == []
