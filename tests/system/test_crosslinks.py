"""Transfers through other orbital nodes, on real processes."""

import json

from lab_support import run_obt, write_scenario, write_table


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
