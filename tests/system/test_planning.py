"""Scheduling, replanning and advice, and the antennas in `plan check` and `plan forecast`."""

import csv
import datetime
import json
import os
import re
import shutil
import subprocess

import pytest
from command_support import push_path, write_random_file
from lab_support import OBT, PLAN_HEADER, REPOSITORY, run_obt, wait_until, write_table

DEMAND_HEADER = "node,first_push,push_interval,push_bytes,pull_per_day"
TABLES = ("--stations", "stations.csv", "--demand", "demand.csv")
ORIGIN = datetime.datetime(2027, 1, 8, 12, tzinfo=datetime.UTC)
parse_time = datetime.datetime.fromisoformat


def write_passes(path, passes, origin=ORIGIN):
    """Each pass is (node, start_s, end_s, downlink_mbps), over gs-01."""

    def format_offset(seconds):
        return (origin + datetime.timedelta(seconds=seconds)).isoformat()

    write_table(
        path,
        PLAN_HEADER,
        [
            f"{node},gs-01,{format_offset(start)},{format_offset(end)},{rate},20"
            for node, start, end, rate in passes
        ],
    )


@pytest.fixture
def run_planner(tmp_path):
    """Three satellites pass over one antenna together, every two hours."""
    nodes = ("a", "b", "c")
    write_passes(
        tmp_path / "visible.csv",
        [(node, start, start + 600, 800) for start in (0, 7200, 14400) for node in nodes],
    )
    write_table(tmp_path / "stations.csv", "station,antenna_count,setup_s", ["gs-01,1,30"])
    write_table(
        tmp_path / "demand.csv", DEMAND_HEADER, [f'{node},5400,1d,"10,000,000,000",0' for node in nodes]
    )
    return lambda *arguments, **options: run_obt("plan", *arguments, *TABLES, cwd=tmp_path, **options)


def test_check_and_forecast_respect_antennas(run_planner, tmp_path):
    assert run_planner("check", "visible.csv", expected_status=1).stderr.count("has no free antenna") == 6
    nodes = json.loads(run_planner("forecast", "visible.csv", "--json").stdout)["nodes"]
    assert [node["push"]["shortfall_bytes_per_day"] for node in nodes] == [0, 10e9, 10e9]
    (tmp_path / "plan.csv").write_text(run_planner("schedule", "visible.csv").stdout)
    assert "is valid" in run_planner("check", "plan.csv").stdout
    assert "Pushes fit on every node" in run_planner("forecast", "plan.csv").stdout


def test_advice_and_a_price_change_the_schedule(run_planner, tmp_path):
    def predict_schedule(*options):
        return json.loads(
            run_planner("schedule", "visible.csv", "--failure-percent", 0, "--json", *options).stdout
        )["prediction"]["schedule"]

    free, priced, advised = (
        predict_schedule(),
        predict_schedule("--price", 1),
        predict_schedule("--advice", "advice.csv"),
    )
    assert priced["mean_wait_s"] < 1.05 * free["mean_wait_s"] < 2400
    assert priced["antenna_minutes_per_day"] < 0.3 * free["antenna_minutes_per_day"]
    assert advised["mean_wait_s"] < 600
    advice = list(csv.DictReader((tmp_path / "advice.csv").open()))
    assert [row["node"] for row in advice] == ["a", "b", "c"]
    assert all(6700 < (parse_time(row["time"]) - ORIGIN).total_seconds() < 7800 for row in advice)


def test_forecast_reads_the_live_plan(cluster, tmp_path):
    write_passes(tmp_path / "new.csv", [("sat-01", 0, 1000, 8)])
    write_table(tmp_path / "demand.csv", "node,push_per_day,pull_per_day", ['sat-01,"2,000,000,000",1GB'])
    cluster.run_command("archive-1", "plan", "load", tmp_path / "new.csv")
    (node,) = cluster.run_json("archive-1", "plan", "forecast", "--demand", tmp_path / "demand.csv")["nodes"]
    assert node["push"]["capacity_bytes_per_day"] == pytest.approx(0.9e9, rel=0.05)
    assert node["push"]["demand_bytes_per_day"] == 2e9


def test_forecast_uses_compressed_sizes(cluster, tmp_path):
    (tmp_path / "shard").write_text("".join(f"line {index}\n" for index in range(100_000)))
    cluster.run_command("archive-1", "put", tmp_path / "shard", "shard")
    pull = cluster.run_json("sat-01", "pull", "shard", "--stream", "shards", "--wait")
    assert pull["payload_bytes"] < pull["size_bytes"] / 2
    (node,) = cluster.run_json("sat-01", "plan", "forecast")["nodes"]
    assert node["pull"]["demand_bytes_per_day"] == pytest.approx(
        200e9 * pull["payload_bytes"] / pull["size_bytes"]
    )


def test_planning_commands_use_the_compression_of_pushes(cluster, tmp_path):
    (tmp_path / "checkpoint").write_text("".join(f"line {index}\n" for index in range(100_000)))
    push = push_path(cluster, tmp_path / "checkpoint", "--wait")
    ratio = push["size_bytes"] / push["payload_bytes"]
    assert ratio > 2
    advice = cluster.run_json("sat-01", "advise", "--size", push["size_bytes"], "--within", "1h")
    assert advice["payload_bytes"] == push["payload_bytes"]
    cluster.run_command("archive-1", "wait", push["id"])
    (node,) = cluster.run_json("archive-1", "plan", "forecast")["nodes"]
    assert node["push"]["demand_bytes_per_day"] == pytest.approx(320e9 / ratio)
    write_table(tmp_path / "stations.csv", "station,antenna_count,setup_s", ["gs-01,1,0"])
    arguments = ("plan", "schedule", cluster.directory / "plan.csv", "--stations", tmp_path / "stations.csv")
    (node,) = cluster.run_json("archive-1", *arguments)["assumptions"]["nodes"]
    assert node["compression_ratio"] == pytest.approx(ratio)


def get_origin(cluster, first_start_s):
    first_start = parse_time(cluster.run_json("archive-1", "plan", "show")["contacts"][0]["start"])
    return first_start - datetime.timedelta(seconds=first_start_s)


def test_replanning_gives_a_measured_backlog_the_next_changeable_pass(start_cluster, tmp_path):
    booked = [
        ("sat-02", 1, 2, 1),
        ("sat-01", 3, 300, 1),
        ("sat-02", 1000, 1100, 1),
        ("sat-02", 3000, 3600, 1),
    ]
    cluster = start_cluster(
        nodes=("sat-01", "sat-02", "gs-01", "archive-1"),
        contacts=["sat-01,gs-01,3,300,1,20,0,10,1"],
        plan=[f"{node},gs-01,{start},{end},{rate},20" for node, start, end, rate in booked],
    )
    origin = get_origin(cluster, 1)
    write_passes(
        tmp_path / "visible.csv", [*booked, ("sat-02", 500, 900, 1), ("sat-01", 3000, 3600, 1)], origin
    )
    write_table(tmp_path / "stations.csv", "station,antenna_count,setup_s", ["gs-01,1,0"])
    push_path(cluster, write_random_file(tmp_path / "checkpoint", 120_000_000))
    arguments = (
        "plan",
        "schedule",
        "visible.csv",
        "--stations",
        "stations.csv",
        "--lead-time",
        "1m",
        "--changes",
        "changes.csv",
    )

    def has_measurements():
        assumptions = cluster.run_json("archive-1", *arguments, cwd=tmp_path)["assumptions"]
        backlogs = {node["node"]: node["backlog_bytes"] for node in assumptions["nodes"]}
        return backlogs["sat-01"] > 100e6 and assumptions["stations"][0]["failure_percent"] > 15

    wait_until(has_measurements)
    (tmp_path / "new.csv").write_text(cluster.run_command("archive-1", *arguments, cwd=tmp_path).stdout)
    changes = [
        (row["action"], row["node"], (parse_time(row["start"]) - origin).total_seconds())
        for row in csv.DictReader((tmp_path / "changes.csv").open())
    ]
    assert changes == [("cancel", "sat-02", 3000), ("book", "sat-01", 3000)]
    cluster.run_command("archive-1", "plan", "load", tmp_path / "new.csv")
    assert (
        "Keep 4 contacts, cancel 0 and book 0"
        in cluster.run_command("archive-1", *arguments, cwd=tmp_path).stderr
    )


def test_advice_skips_a_pass_that_the_checkpoint_does_not_fit(start_cluster):
    cluster = start_cluster(
        contacts=[f"sat-01,gs-01,{start},{end},800,20,0,10,1" for start, end in ((600, 660), (2400, 3000))]
    )
    origin = get_origin(cluster, 600)
    advice = cluster.run_json("sat-01", "advise", "--size", "40GB", "--within", "1h")
    assert 2280 < (parse_time(advice["time"]) - origin).total_seconds() < 2400
    assert 2800 < (parse_time(advice["eta"]) - origin).total_seconds() < 3000
    assert cluster.run_json("sat-01", "advise", "--size", "1GB", "--within", "1h")["delay_s"] < 600
    assert cluster.run_json("sat-01", "advise", "--size", "1GB", "--within", "2m")["delay_s"] == 120
    assert (
        "the plan ends first"
        in cluster.run_command("sat-01", "advise", "--size", "1TB", "--within", "1h").stdout
    )
    assert (
        "orbital node"
        in cluster.run_command("gs-01", "advise", "--size", 1, "--within", 1, expected_status=1).stderr
    )


def test_commands_of_the_manual_lead_to_a_loaded_plan(start_cluster, tmp_path):
    satellites = [f"sat-{index:02}" for index in range(1, 7)]
    cluster = start_cluster(nodes=(*satellites, "gs-01", "gs-02", "gs-03", "archive-1"))
    shutil.copytree(REPOSITORY / "examples/planning", tmp_path / "examples/planning")
    script = "".join(re.findall(r"```sh\n(.*?)```", (REPOSITORY / "docs/planning.md").read_text(), re.DOTALL))
    (tmp_path / "obt").symlink_to(OBT)
    environment = os.environ | {
        "PATH": f"{tmp_path}:{os.environ['PATH']}",
        "OBT_CLUSTER": str(cluster.cluster_file),
    }
    subprocess.run(["bash", "-euxc", script], cwd=tmp_path, env=environment, check=True, timeout=600)
    loaded_lines = (tmp_path / "examples/planning/plan.csv").read_text().splitlines()
    expected_lines = [PLAN_HEADER, *(line for line in loaded_lines if line.startswith("sat-01,"))]
    assert len(expected_lines) > 20
    wait_until(
        lambda: cluster.run_command("sat-01", "plan", "show", "--csv").stdout.splitlines() == expected_lines
    )


def test_replanning_gives_a_pull_with_a_deadline_the_pass_that_it_needs(start_cluster, tmp_path):
    booked = [("sat-01", 500, 560, 1), ("sat-02", 700, 760, 1), ("sat-02", 3000, 3600, 1)]
    cluster = start_cluster(
        nodes=("sat-01", "sat-02", "gs-01", "archive-1"),
        contacts=["sat-01,gs-01,500,560,1,0.001,0,10,1"],
        plan=[f"{node},gs-01,{start},{end},{rate},0.001" for node, start, end, rate in booked],
    )
    write_passes(tmp_path / "visible.csv", [*booked, ("sat-01", 3000, 3600, 1)], get_origin(cluster, 500))
    write_table(tmp_path / "stations.csv", "station,antenna_count,setup_s,uplink_mbps", ["gs-01,1,0,0.001"])
    write_table(tmp_path / "demand.csv", DEMAND_HEADER, ["sat-01,0,1d,0,0", "sat-02,1500,1d,60MB,1MB"])
    cluster.run_command("archive-1", "put", write_random_file(tmp_path / "model", 50_000), "model")

    def schedule_after_pull(*options):
        cluster.run_command("archive-1", "pull", "model", "--to", "sat-01", *options)
        return cluster.run_json(
            "archive-1", "plan", "schedule", "visible.csv", *TABLES, "--lead-time=1m", cwd=tmp_path
        )

    assert schedule_after_pull("--stream", "a")["changes"] == []
    result = schedule_after_pull("--stream", "b", "--deadline", "3590s")
    assert [(pull["required_bytes"], pull["is_met"]) for pull in result["pull_deadlines"]] == [(50_000, True)]
    assert ("book", "sat-01") in [(change["action"], change["node"]) for change in result["changes"]]
    cost = result["other_nodes"]
    assert cost["with_deadlines"]["mean_wait_s"] > cost["without_deadlines"]["mean_wait_s"]
    result = schedule_after_pull("--stream", "c", "--priority", 1)
    assert "sat-01 misses 1 of its 1 pull deadlines" in result["warnings"][0]
