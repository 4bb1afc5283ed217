"""Faults that cost more of a pass than they must. Each test has a control without its trigger."""

import json

import pytest
from lab_support import run_obt

FLEET = """settings seed=1 duration=115 drain=1
node name=sat role=orbital
node name=gs role=station
node name=archive-1 role=archive
"""


def simulate_history(directory, records):
    """Returns the event log and the outcome of each transfer."""
    path = directory / "case.history"
    path.write_text(FLEET + "\n".join(records) + "\n")
    log = run_obt("lab", "simulate", path, "--verbose", "--output", directory / "output").stdout
    return log, json.loads((directory / "output/report.json").read_text())["rows"]


def find_event_time(log, text):
    return next(float(line.split()[0]) for line in log.splitlines() if text in line)


def format_pass(start, end, planned_uplink_mbps, uplink_mbps, settings=""):
    row = f"node=sat station=gs start={start} end={end} downlink_mbps=10"
    return (
        f"plan {row} uplink_mbps={planned_uplink_mbps}\n"
        f"contact {row} uplink_mbps={uplink_mbps} delay=0.03 {settings}"
    )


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


@pytest.mark.parametrize("offset_s", [0, 30, -30])
@pytest.mark.parametrize("node", ["sat", "gs"])
def test_pass_without_an_uplink_is_used_despite_a_clock_offset(tmp_path, node, offset_s):
    records = [
        format_pass(40, 50, 2, 2),
        format_pass(100, 110, 0, 0),
        "transfer row=1 time=60 node=sat direction=push stream=a size_bytes=1000000",
        f"event action=clock_skew time=0 node={node} clock_offset={offset_s}",
    ]
    _, rows = simulate_history(tmp_path, records)
    assert rows[0]["state"] == "visible"


@pytest.mark.parametrize("storage_bytes", [10**9, 200_000])
def test_gateway_with_a_slow_disk_hands_over_while_it_spills(tmp_path, storage_bytes):
    records = [
        f"node name=archive-2 role=archive sync_delay=0.4 storage_bytes={storage_bytes}",
        format_pass(20, 40, 2, 2),
        "transfer row=1 time=0 node=sat direction=push stream=a size_bytes=20000000",
    ]
    log, _ = simulate_history(tmp_path, records)
    assert find_event_time(log, "event=gateway_slow") < 25
