"""Tests of the commands that need no running node: init, plan and lab generate."""

import json

import pytest
from lab_support import run_obt

ION_PLAN = "a contact +60 +540 1 2 37500000\na contact +60 +540 2 1 2500000\n"
IMPORT_ARGUMENTS = ("plan", "import", "contacts.ionrc", "--format", "ion", "--epoch", "2027-01-08T12:00:00Z")


@pytest.fixture
def run_command(tmp_path):
    (tmp_path / "contacts.ionrc").write_text(ION_PLAN)

    def get_output(*arguments, expected_status=0):
        result = run_obt(*arguments, expected_status=expected_status, cwd=tmp_path)
        return result.stderr if expected_status else result.stdout

    return get_output


def test_init_writes_a_valid_cluster_and_overwrites_nothing(run_command):
    run_command("init", "fleet", "--orbital-count", "3", "--station-count", "2")
    report = json.loads(run_command("plan", "check", "--cluster", "fleet/cluster.toml", "--json"))
    assert report == {"valid": True, "contact_count": 3, "warnings": []}
    assert "already exists" in run_command("init", "fleet", expected_status=1)


def test_import_names_node_numbers_from_the_cluster(run_command):
    run_command("init")
    assert run_command(*IMPORT_ARGUMENTS, "--cluster", "cluster.toml").splitlines() == [
        "node,station,start,end,downlink_mbps,uplink_mbps",
        "sat-01,gs-01,2027-01-08T12:01:00.000Z,2027-01-08T12:09:00.000Z,300,20",
    ]


def test_imported_plan_feeds_init_show_and_forecast(run_command, tmp_path):
    (tmp_path / "plan.csv").write_text(
        run_command(*IMPORT_ARGUMENTS, "--map", "1=n7", "--map", "2=Kiruna, SE")
    )
    run_command("init")
    assert "Kiruna, SE" in run_command("plan", "show", "--cluster", "cluster.toml")
    assert "shards do not fit" in run_command("plan", "forecast", "--cluster", "cluster.toml")
    output = run_command("plan", "forecast", "--cluster", "cluster.toml", "--push-per-day", "10GB", "--json")
    (node,) = json.loads(output)["nodes"]
    assert node["push"]["fits"]
    assert node["pull"]["shortfall_bytes_per_day"] == pytest.approx(198.9e9, rel=0.001)


def test_check_reports_file_line_and_cause(run_command, tmp_path):
    run_command("init")
    (tmp_path / "new.csv").write_text(run_command(*IMPORT_ARGUMENTS))
    message = run_command("plan", "check", "new.csv", "--cluster", "cluster.toml", expected_status=1)
    assert "new.csv:2: column node: the cluster file has no node named '1'" in message


def test_generate_writes_a_scenario_once(run_command, tmp_path):
    output = run_command("lab", "generate", "fleet", "--orbital-count", "4", "--duration", "1m", "--json")
    assert json.loads(output)["node_count"] == 4 + 12 + 3
    assert (tmp_path / "fleet/scenario.toml").read_text().count("[[nodes]]") == 4 + 12 + 3
    assert "not empty" in run_command("lab", "generate", "fleet", expected_status=1)


@pytest.mark.parametrize("count", ["010", "+10"])
def test_integer_options_are_decimal(run_command, count):
    assert json.loads(run_command("init", "--orbital-count", count, "--json"))["node_count"] == 10 + 1 + 1


@pytest.mark.parametrize(
    ("command", "message"),
    [
        ("status --limit -1", "--limit: '-1' is not an integer from 0"),
        ("status --state done", "--state: 'done' is not one of"),
        ("init --station-count 0", "--station-count: the value 0 is outside 1 to 4000"),
        ("plan forecast --loss-percent nan", "--loss-percent: 'nan' is not a number"),
        ("lab link --uplink-mbps -1", "--uplink-mbps: the rate -1 is outside"),
        ("lab generate fleet --duration soon", "--duration: 'soon' is not a duration"),
    ],
)
def test_invalid_option_values_are_usage_errors(run_command, command, message):
    assert message in run_command(*command.split(), expected_status=2)


def test_show_lists_the_live_plan_of_a_node(cluster):
    plan = cluster.run_json("sat-01", "plan", "show")
    assert plan["version"] == 0
    assert [contact["station"] for contact in plan["contacts"]] == ["gs-01"]
