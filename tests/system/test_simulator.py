"""`obt lab simulate` as a user runs it."""

import json
import shutil

import pytest
from lab_support import REPOSITORY, run_obt

STEADY_SCENARIO = REPOSITORY / "scenarios" / "steady"


def write_scenario(directory, size_bytes):
    shutil.copytree(STEADY_SCENARIO, directory)
    (directory / "transfers.csv").write_text(
        f"time,node,direction,stream,size_bytes,deadline,if_infeasible\n0,sat-01,push,a,{size_bytes},,queue\n"
    )
    return directory


def test_scenario_directory_gives_report(tmp_path):
    run_obt("lab", "simulate", write_scenario(tmp_path / "scenario", 5_000_000), "--output", tmp_path / "out")
    report = json.loads((tmp_path / "out" / "report.json").read_text())
    assert report["violations"] == []
    assert report["transfers"]["visible"] == 1
    assert report["downlink"]["new_bytes"] == 5_000_000


def test_seed_gives_same_event_log_in_each_process():
    logs = [run_obt("lab", "simulate", "--seed", "7", "--verbose").stdout for _ in range(2)]
    assert "client submits row 1" in logs[0]
    assert logs[0] == logs[1]


def test_seed_range_is_inclusive():
    result = run_obt("lab", "simulate", "--seeds", "3..6", "--jobs", "2", "--json")
    assert json.loads(result.stdout) == {"run_count": 4, "failures": []}


def test_history_file_replays_directed_case(tmp_path):
    path = tmp_path / "case.history"
    arguments = ["--seed", "7", "--faults", "store_restore,power_loss", "--write-history", path]
    log = run_obt("lab", "simulate", *arguments, "--verbose").stdout
    assert "store_fault type=restore" in path.read_text()
    assert run_obt("lab", "simulate", path, "--verbose").stdout == log
    assert "history that passes" in run_obt("lab", "simulate", path, "--minimize", expected_status=1).stderr


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        ([], "give a scenario directory"),
        (["--seeds", "9..1"], "is not FIRST..LAST"),
        (["--seeds", "1-9"], "is not FIRST..LAST"),
        (["--seeds", "1..9", "--verbose"], "apply to one run"),
        (["--seed", "1", "--faults", "kill,flood"], "'flood'"),
        (["--seed", "1", "--fault-pairs"], "needs --seeds"),
    ],
)
def test_invalid_arguments_are_usage_errors(arguments, message):
    assert message in run_obt("lab", "simulate", *arguments, expected_status=2).stderr


def test_scenario_larger_than_memory_is_refused(tmp_path):
    scenario = write_scenario(tmp_path / "scenario", 4_000_000_000_000)
    assert "bytes of memory" in run_obt("lab", "simulate", scenario, expected_status=1).stderr
