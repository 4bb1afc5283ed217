"""Faults that cost more of a pass than they must. Each test has a control without its trigger."""

import json

import pytest
from lab_support import run_obt

FLEET = """settings seed=1 duration=115 drain=1
node name=sat role=orbital {orbital_settings}
node name=gs role=station
node name=archive-1 role=archive
"""


def simulate_history(directory, records, orbital_settings=""):
    """Returns the event log and the outcome of each transfer."""
    path = directory / "case.history"
    path.write_text(FLEET.format(orbital_settings=orbital_settings) + "\n".join(records) + "\n")
    log = run_obt("lab", "simulate", path, "--verbose", "--output", directory / "output").stdout
    return log, json.loads((directory / "output/report.json").read_text())["rows"]


def find_event_time(log, text):
    return next(float(line.split()[0]) for line in log.splitlines() if text in line)


def format_pass(start, end, planned_uplink_mbps, uplink_mbps, settings="", station="gs", downlink_mbps=10):
    row = f"node=sat station={station} start={start} end={end} downlink_mbps={downlink_mbps}"
    return (
        f"plan {row} uplink_mbps={planned_uplink_mbps}\n"
        f"contact {row} uplink_mbps={uplink_mbps} delay=0.03 {settings}"
    )


def format_push(row, time_s, size_bytes, stream="a"):
    return f"transfer row={row} time={time_s} node=sat direction=push stream={stream} size_bytes={size_bytes}"


def expect_failure(value, reason):
    return pytest.param(value, marks=pytest.mark.xfail(strict=True, reason=reason))


@pytest.mark.parametrize(
    "planned_uplink_mbps", [0.0096, expect_failure(20, "the station fills the modem's buffer")]
)
def test_slow_uplink_with_a_deep_buffer_keeps_the_contact(tmp_path, planned_uplink_mbps):
    records = [
        format_pass(5, 60, planned_uplink_mbps, 0.0096, "loss_fraction=0.05 uplink_limiter_depth=600"),
        "transfer row=1 time=0 node=sat direction=pull stream=a size_bytes=5000000",
        "transfer row=2 time=0 node=sat direction=push stream=a size_bytes=1000000",
    ]
    log, _ = simulate_history(tmp_path, records)
    assert find_event_time(log, "event=pass_closed peer=gs") > 55


@pytest.mark.parametrize("loss_fraction", [0, 0.05])
@pytest.mark.parametrize("planned_uplink_mbps", [0.1, 0.25])
def test_slow_uplink_is_degraded_only_if_the_plan_has_a_higher_rate(
    tmp_path, planned_uplink_mbps, loss_fraction
):
    contact = format_pass(5, 45, planned_uplink_mbps, 0.1, f"loss_fraction={loss_fraction}")
    records = [
        contact.replace("delay=0.03", "delay=0.3"),
        "transfer row=1 time=0 node=sat direction=pull stream=a size_bytes=2000000",
    ]
    log, _ = simulate_history(tmp_path, records)
    assert ("event=degraded_pass" in log) == (planned_uplink_mbps > 0.1)


@pytest.mark.parametrize("offset_s", [0, 30, -30])
@pytest.mark.parametrize("node", ["sat", "gs"])
@pytest.mark.parametrize("first_station", ["gs", "gs-2"])
def test_pass_without_an_uplink_is_used_despite_a_clock_offset(
    request, tmp_path, first_station, node, offset_s
):
    if first_station == "gs" and node == "sat" and offset_s != 0:
        request.applymarker(pytest.mark.xfail(strict=True, reason="no second station confirms the offset"))
    records = [
        "node name=gs-2 role=station",
        format_pass(20, 30, 2, 2, station=first_station),
        format_pass(40, 50, 2, 2),
        format_pass(100, 110, 0, 0),
        "transfer row=1 time=60 node=sat direction=push stream=a size_bytes=1000000",
        f"event action=clock_skew time=0 node={node} clock_offset={offset_s}",
    ]
    _, rows = simulate_history(tmp_path, records)
    assert rows[0]["state"] == "visible"


@pytest.mark.parametrize("offset_s", [0, 3, 15, -15])
@pytest.mark.parametrize("blind_station", ["gs", "gs-2"])
def test_clock_offset_of_one_station_does_not_shift_a_blind_pass(tmp_path, blind_station, offset_s):
    records = [
        "node name=gs-2 role=station",
        format_pass(20, 30, 2, 2, station="gs-2"),
        format_pass(40, 50, 2, 2),
        format_pass(100, 106, 0, 0, station=blind_station),
        *(format_push(row, 60, 1_000_000) for row in range(1, 17)),
        f"event action=clock_skew time=0 node=gs clock_offset={offset_s}",
    ]
    _, rows = simulate_history(tmp_path, records)
    assert sum(row["state"] == "visible" for row in rows) >= 5


def count_files_of_blind_passes(directory, skewed_nodes, offset_s, passes, push_time_s=60):
    """Returns the number of files of 1 MB that become visible. Each pass has a capacity of 7.5 MB."""
    # The end of a pass cuts a file, which blocks the rest of its stream until a contact with an uplink.
    streams = [f"s{index}" if len(passes) > 1 else "a" for index in range(32)]
    records = [
        "node name=gs-2 role=station",
        format_pass(20, 30, 2, 2, station="gs-2"),
        format_pass(40, 50, 2, 2),
        *(format_pass(start, start + 6, 0, 0, station=station) for start, station in passes),
        *(format_push(row, push_time_s, 1_000_000, stream) for row, stream in enumerate(streams, 1)),
        *(f"event action=clock_skew time=0 node={node} clock_offset={offset_s}" for node in skewed_nodes),
    ]
    _, rows = simulate_history(directory, records)
    return sum(row["state"] == "visible" for row in rows)


@pytest.mark.parametrize("offset_s", [0, 3, -3, 15, -15])
@pytest.mark.parametrize(
    "passes", [[(100, "gs")], [(80, "gs"), (104, "gs")], [(94, "gs"), (100, "gs-2")]], ids=str
)
def test_clock_offset_of_two_stations_does_not_shift_a_blind_pass(tmp_path, passes, offset_s):
    assert count_files_of_blind_passes(tmp_path, ["gs", "gs-2"], offset_s, passes) >= 5 * len(passes)


@pytest.mark.parametrize("push_time_s", [66, expect_failure(60, "by its clock, the previous pass continues")])
def test_satellite_whose_clock_is_behind_uses_a_blind_pass(tmp_path, push_time_s):
    assert count_files_of_blind_passes(tmp_path, ["sat"], -15, [(100, "gs")], push_time_s) >= 5


@pytest.mark.xfail(strict=True, reason="the first files go out by the wrong clock")
def test_satellite_whose_clock_is_ahead_uses_a_blind_pass(tmp_path):
    assert count_files_of_blind_passes(tmp_path, ["sat"], 15, [(100, "gs")], push_time_s=66) >= 5


@pytest.mark.parametrize("fault", [None, "store_outage", "full_disk"])
def test_cut_off_station_is_bypassed_while_no_gateway_can_publish(tmp_path, fault):
    records = [
        "node name=gs-2 role=station",
        "node name=gs-3 role=station",
        format_pass(10, 30, 2, 2),
        format_pass(50, 80, 2, 2, station="gs-2"),
        "plan node=sat station=gs start=1000 end=1600 downlink_mbps=10 uplink_mbps=2",
        format_push(1, 0, 8_000_000),
        format_push(2, 45, 500_000, stream="b"),
        format_push(3, 90, 8_000_000),
        "event action=partition time=1 node=gs duration=110",
        *([f"device_fault type={fault} time=35 node=archive-1 duration=70"] if fault else []),
    ]
    _, rows = simulate_history(tmp_path, records, "storage_bytes=12000000")
    assert rows[-1]["state"] == "pending"


@pytest.mark.parametrize("file_count", [1, 1000])
def test_second_copies_are_confirmed_before_the_pass_ends(tmp_path, file_count):
    records = [
        "node name=gs-2 role=station",
        format_pass(20, 25, 1, 1, downlink_mbps=30),
        *(format_push(row, 0, 8_000_000 // file_count) for row in range(1, file_count + 1)),
        format_push(file_count + 1, 30, 11_000_000),
        "event action=partition time=1 node=archive-1 duration=110",
    ]
    _, rows = simulate_history(tmp_path, records, "storage_bytes=12000000")
    assert rows[-1]["state"] == "pending"


@pytest.mark.parametrize("storage_bytes", [10**9, 200_000])
def test_gateway_with_a_slow_disk_hands_over_while_it_spills(tmp_path, storage_bytes):
    records = [
        f"node name=archive-2 role=archive sync_delay=0.4 storage_bytes={storage_bytes}",
        format_pass(20, 40, 2, 2),
        "transfer row=1 time=0 node=sat direction=push stream=a size_bytes=20000000",
    ]
    log, _ = simulate_history(tmp_path, records)
    assert find_event_time(log, "event=gateway_slow") < 25
