"""Transfers through other orbital nodes, on real processes."""

import collections
import csv
import json

from lab_support import Cluster, run_obt, write_scenario, write_table


def plan_crosslinks(tmp_path, plane_count, plane_size, *options, **run_options):
    """Satellite `index` is in plane `index % plane_count`."""
    count = plane_count * plane_size
    write_table(
        tmp_path / "orbits.csv",
        "OBJECT_NAME,EPOCH,MEAN_MOTION,ECCENTRICITY,INCLINATION,"
        "RA_OF_ASC_NODE,ARG_OF_PERICENTER,MEAN_ANOMALY,BSTAR",
        [
            f"{index},2027-01-08T00:00:00,15.055,0,97.6,"
            f"{45 * (index % plane_count)},0,{360 * index / count},0"
            for index in range(count)
        ],
    )
    period = ("--start", "2027-01-08", "--duration", "3h")
    return run_obt("plan", "crosslinks", tmp_path / "orbits.csv", *period, *options, **run_options)


def test_two_terminals_give_rings_and_further_ones_join_the_planes(tmp_path):
    rings = list(csv.DictReader(plan_crosslinks(tmp_path, 4, 12).stdout.splitlines()))
    assert sorted(sorted([int(row["node"]), int(row["peer"])]) for row in rings) == sorted(
        sorted([index, (index + 4) % 48]) for index in range(48)
    )
    assert {(row["start"][11:16], row["end"][11:16], row["mbps"]) for row in rings} == {
        ("00:00", "03:00", "1000")
    }
    mesh = json.loads(plan_crosslinks(tmp_path, 4, 12, "--terminal-count", 4, "--json").stdout)["crosslinks"]
    assert len(mesh) > 96
    for time in {row["start"] for row in mesh}:
        current = [row[end] for row in mesh if row["start"] <= time < row["end"] for end in ("node", "peer")]
        assert max(collections.Counter(current).values()) <= 4


def test_earth_and_range_limit_the_links(tmp_path):
    # Neighbors in a ring of 8 are 5,300 km apart, with the Earth between them. In one of 12, 3,590 km.
    for result in (
        plan_crosslinks(tmp_path, 1, 8),
        plan_crosslinks(tmp_path, 1, 12, "--maximum-range-km", 3500),
    ):
        assert result.stdout == "node,peer,start,end,mbps\n"
        assert "no two objects have a line of sight" in result.stderr
    assert (
        "terminal_count" in plan_crosslinks(tmp_path, 1, 12, "--terminal-count", 0, expected_status=1).stderr
    )


def test_push_and_pull_cross_two_relays_and_survive_a_restart_of_one(tmp_path):
    scenario = write_scenario(
        tmp_path / "scenario",
        nodes=("sat-01", "sat-02", "sat-03", "gs-01", "archive-1"),
        contacts=("sat-01,gs-01,0,3600,20,10,2,10,1",),
        transfers=("0,sat-03,push,checkpoints,6000000", "0,sat-03,pull,shards,2000000"),
        events=("1,kill,sat-02,0.5,",),
        duration_s=2,
    )
    header = "node,peer,start,end,mbps"
    write_table(scenario / "crosslink_plan.csv", header, ["sat-01,sat-02,0,3600,50"])
    write_table(
        scenario / "crosslinks.csv",
        f"{header},loss_percent,delay_ms",
        ["sat-01,sat-02,0,3600,50,1,5", "sat-02,sat-03,0,3600,50,1,5"],
    )
    run_obt("lab", "run", scenario, "--output", tmp_path / "output")
    report = json.loads((tmp_path / "output" / "report.json").read_text())
    assert [row["state"] for row in report["rows"]] == ["visible", "visible"]


def test_source_leaves_a_slow_relay_for_its_own_unplanned_pass(tmp_path):
    scenario = write_scenario(
        tmp_path / "scenario",
        nodes=("sat-01", "sat-02", "gs-01", "archive-1"),
        contacts=("sat-01,gs-01,0,16,20,10,2,10,1", "sat-02,gs-01,3,16,20,10,2,10,1"),
        transfers=("0,sat-02,push,checkpoints,8000000",),
        duration_s=16,
    )
    header = "node,station,start,end,downlink_mbps,uplink_mbps"
    write_table(scenario / "plan.csv", header, ["sat-01,gs-01,0,16,20,10"])
    header = "node,peer,start,end,mbps,loss_percent,delay_ms"
    write_table(scenario / "crosslinks.csv", header, ["sat-01,sat-02,0,16,1,0,5"])
    run_obt("lab", "simulate", scenario, "--output", tmp_path / "output")
    report = json.loads((tmp_path / "output" / "report.json").read_text())
    assert report["rows"][0]["state"] == "visible"


def test_listing_keeps_a_relayed_contact_open(tmp_path):
    scenario = write_scenario(
        tmp_path / "scenario",
        nodes=("sat-01", "sat-02", "gs-01", "archive-1"),
        contacts=("sat-01,gs-01,0,3600,50,2,0,40,1",),
    )
    header = "node,peer,start,end,mbps"
    write_table(scenario / "crosslink_plan.csv", header, ["sat-01,sat-02,0,3600,100"])
    write_table(
        scenario / "crosslinks.csv", f"{header},loss_percent,delay_ms", ["sat-01,sat-02,0,3600,100,0,24"]
    )
    directory = tmp_path / "corpus" / ("d" * 200)
    directory.mkdir(parents=True)
    for index in range(1500):
        (directory / str(index)).write_text("content")
    cluster = Cluster(scenario, tmp_path / "output")
    try:
        cluster.run_command("archive-1", "put", directory.parent, "corpus", "--each")
        # It counts only the time without a contact, of which a polling node has 18 s at once.
        assert len(cluster.run_json("sat-02", "shards", "corpus/", "--timeout", 15)["shards"]) == 1500
    finally:
        cluster.stop_processes()
