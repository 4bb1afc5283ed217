"""Replanning around dead stations, `plan schedule --follow`, and crosslinks in the planning commands."""

import contextlib
import csv
import datetime
import json

import pytest
from archive_cluster import archive_cluster  # noqa: F401
from lab_support import PLAN_HEADER, run_obt, wait_until, write_table
from test_fleet_apply import list_nodes

ORIGIN = datetime.datetime.now(datetime.UTC).replace(microsecond=0)
SCHEDULE = ("plan", "schedule", "visible.csv", "--stations", "stations.csv", "--demand", "demand.csv")
with_cluster = pytest.mark.parametrize("archive_cluster", ["directory"], indirect=True)


def format_period(start_hours, end_hours):
    return ",".join(
        (ORIGIN + datetime.timedelta(hours=hours)).isoformat() for hours in (start_hours, end_hours)
    )


@pytest.fixture
def cluster(archive_cluster):  # noqa: F811
    """sat-01 sees both stations at once, three times. gs-02 is faster, and has not been started."""
    cluster = archive_cluster
    cluster.configure_nodes({"sat-01": 1, "gs-01": 11, "gs-02": 12, "archive-1": 21})
    write_table(cluster.directory / "plan.csv", PLAN_HEADER, [f"sat-01,gs-01,{format_period(2, 2.1)},600,20"])
    passes = [
        f"sat-01,{station},{format_period(hours, hours + 0.1)},{mbps},20"
        for hours in (4, 6, 8)
        for station, mbps in (("gs-01", 600), ("gs-02", 1200))
    ]
    write_table(cluster.directory / "visible.csv", PLAN_HEADER, passes)
    write_table(
        cluster.directory / "stations.csv",
        "station,antenna_count,setup_s,whole_passes",
        ["gs-01,1,30,yes", "gs-02,1,30,yes"],
    )
    write_table(
        cluster.directory / "demand.csv",
        "node,first_push,push_interval,push_bytes,pull_per_day,push_jitter",
        ["sat-01,0,2h,30GB,0,0"],
    )
    cluster.start_nodes("archive-1", "gs-01")
    return cluster


def list_planned_stations(cluster):
    return [row["station"] for row in cluster.run_json("archive-1", "plan", "show")["contacts"]]


@contextlib.contextmanager
def follow_fleet(cluster, *options):
    process = cluster.start_command(
        "archive-1", *SCHEDULE, "--follow", "--effort=0.1", *options, cwd=cluster.directory
    )
    try:
        yield
    finally:
        process.kill()
        process.wait()


@with_cluster
def test_dead_station_gets_no_contact_until_it_returns(cluster):
    wait_until(lambda: "node_unreachable" in cluster.list_problem_kinds(), 30)
    result = cluster.run_json("archive-1", *SCHEDULE, cwd=cluster.directory)
    assert [row["station"] for row in result["contacts"]] == ["gs-01"] * 4
    assert "gs-02 is unreachable" in result["warnings"][0]
    with follow_fleet(cluster):
        wait_until(lambda: list_planned_stations(cluster) == ["gs-01"] * 4)
        cluster.start_nodes("gs-02")
        wait_until(lambda: list_planned_stations(cluster) == ["gs-01", *["gs-02"] * 3], 60)


@with_cluster
def test_hook_books_before_each_load_and_can_fail_or_reject(cluster):
    cluster.start_nodes("gs-02")
    wait_until(lambda: "report_time" in list_nodes(cluster)["gs-02"])
    wait_until(lambda: "node_unreachable" not in cluster.list_problem_kinds())
    hook = cluster.directory / "hook"
    hook.write_text(
        "#!/bin/sh\n"
        "[ -e has_failed ] || { touch has_failed; exit 1; }\n"
        'tail -n +2 "$1" >> requests.csv\n'
        'grep "^book,sat-01,gs-02" "$1" | head -n 1 | { [ -e has_rejected ] || cat >> "$2"; }\n'
        "touch has_rejected\n"
    )
    hook.chmod(0o755)
    unavailable_path = cluster.directory / "unavailable.csv"
    write_table(unavailable_path, "station,start,end", [])
    with follow_fleet(cluster, "--hook", "hook", "--unavailable", unavailable_path):
        wait_until(lambda: list_planned_stations(cluster) == ["gs-01", "gs-01", "gs-02", "gs-02"], 60)
        write_table(cluster.directory / "next.csv", "station,start,end", [f"gs-02,{format_period(7, 9)}"])
        (cluster.directory / "next.csv").replace(unavailable_path)
        wait_until(lambda: list_planned_stations(cluster) == ["gs-01", "gs-01", "gs-02", "gs-01"], 60)
    requests = [(row[0], row[2]) for row in csv.reader((cluster.directory / "requests.csv").open())]
    assert requests == [*[("book", "gs-02")] * 3, ("book", "gs-01"), ("cancel", "gs-02"), ("book", "gs-01")]


@with_cluster
def test_follow_refuses_invalid_arguments_at_once(cluster):
    for options, status, message in (
        (("--hook", "visible.csv"), 2, "--hook requires --follow"),
        (("--follow", "--hook", "visible.csv"), 1, "not an executable file"),
        (("--follow", "--unavailable", "missing.csv"), 1, "cannot read missing.csv"),
        (("--follow", "--crosslinks", "visible.csv"), 1, "lacks the columns: peer, mbps"),
        (("--follow", "--rejected", "missing.csv"), 1, "cannot read missing.csv"),
    ):
        result = cluster.run_command(
            "archive-1", *SCHEDULE, *options, cwd=cluster.directory, expected_status=status
        )
        assert message in result.stderr


def test_crosslinks_give_a_node_without_passes_those_of_its_neighbor(tmp_path):
    write_table(
        tmp_path / "visible.csv",
        PLAN_HEADER,
        [f"a,gs,{format_period(hours, hours + 0.1)},800,20" for hours in range(12)],
    )
    write_table(tmp_path / "stations.csv", "station,antenna_count,setup_s", ["gs,1,30"])
    write_table(
        tmp_path / "demand.csv",
        "node,first_push,push_interval,push_bytes,pull_per_day",
        ["a,,3h,0,0", "b,50m,3h,20GB,0"],
    )
    write_table(tmp_path / "crosslinks.csv", "node,peer,start,end,mbps", [f"a,b,{format_period(0, 12)},1000"])
    options = ("--crosslinks", "crosslinks.csv", "--json")
    result = json.loads(run_obt(*SCHEDULE, "--price=0.5", *options, cwd=tmp_path).stdout)
    assert result["assumptions"]["groups"] == [["a", "b"]]
    assert result["prediction"]["schedule"]["mean_wait_s"] < 1500
    assert 4 <= len(result["contacts"]) <= 9

    options = ("visible.csv", "--demand", "demand.csv", *options)
    nodes = json.loads(run_obt("plan", "forecast", *options, cwd=tmp_path).stdout)["nodes"]
    assert nodes[1]["push"]["capacity_bytes_per_day"] == pytest.approx(12 * 360 * 100e6 * 0.95 * 0.955)
    warnings = json.loads(run_obt("plan", "check", *options, cwd=tmp_path).stdout)["warnings"]
    assert ["expires within 24 hours" in warning for warning in warnings] == [True]
    write_table(
        tmp_path / "crosslinks.csv", "node,peer,start,end,mbps", [f"a,gs,{format_period(0, 12)},1000"]
    )
    for command in (SCHEDULE, ("plan", "check", "visible.csv")):
        result = run_obt(*command, "--crosslinks", "crosslinks.csv", cwd=tmp_path, expected_status=1)
        assert "crosslinks.csv:2: column peer: 'gs' is a station" in result.stderr
