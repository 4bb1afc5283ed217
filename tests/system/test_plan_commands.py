"""Tests of the commands that need no running node: init, plan and lab generate."""

import json

import pytest
from lab_support import PLAN_HEADER, run_obt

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


RATES = ("--downlink-mbps", "600", "--uplink-mbps", "20")
STK_CHAIN = """"Start Time (UTCG)","Stop Time (UTCG)","To Object","From Object"
9 Mar 2027 08:00:00.000,9 Mar 2027 08:07:00.000,"To Place Kiruna","From Satellite N1"
9 Mar 2027 08:02:00.000,9 Mar 2027 08:09:00.000,"Satellite/N2/Receiver/R","Facility/Kiruna"
9 Mar 2027 08:03:00.000,9 Mar 2027 08:04:00.000,"To Satellite N2","From Satellite N1"
"""
GMAT_SAMPLES = """Target: N1
Pass Number   Observer   Time (UTCGregorian)        Azimuth (deg)
1             Kiruna     09 Mar 2027 08:00:00.000   10.0
1             Kiruna     09 Mar 2027 08:04:00.000   90.0
1             Kiruna     09 Mar 2027 08:07:00.000   170.0
Target: N2
1             Kiruna     09 Mar 2027 08:02:00.000   10.0
1             Kiruna     09 Mar 2027 08:09:00.000   170.0
"""


@pytest.mark.parametrize(
    ("file_format", "text"), [("stk", STK_CHAIN), ("gmat", GMAT_SAMPLES)], ids=["stk", "gmat"]
)
def test_import_keeps_the_pair_of_each_row(run_command, tmp_path, file_format, text):
    (tmp_path / "report").write_text(text)
    assert run_command("plan", "import", "report", "--format", file_format, *RATES).splitlines()[1:] == [
        "N1,Kiruna,2027-03-09T08:00:00.000Z,2027-03-09T08:07:00.000Z,600,20",
        "N2,Kiruna,2027-03-09T08:02:00.000Z,2027-03-09T08:09:00.000Z,600,20",
    ]


def test_plan_may_have_days_of_the_year(run_command, tmp_path):
    (tmp_path / "plan.csv").write_text(f"{PLAN_HEADER}\nn,g,2028-060T08:00:00,2028-366T08:07:00Z,1,1\n")
    assert "2028-02-29T08:00:00.000Z,2028-12-31T08:07:00.000Z" in run_command(
        "plan", "show", "plan.csv", "--csv"
    )
    (tmp_path / "plan.csv").write_text(f"{PLAN_HEADER}\nn,g,2027-060T08:00:00,2027-366T08:07:00,1,1\n")
    assert "'2027-366T08:07:00' is not a date" in run_command("plan", "show", "plan.csv", expected_status=1)


@pytest.mark.parametrize(
    ("command", "text", "message"),
    [
        ("import --format ion --epoch now", "a contact +0 +9 1 2 -125000", "-125000 bytes/s"),
        (
            "import --format hdtn --epoch now",
            '[{"source":1,"dest":2,"startTime":0,"endTime":9,"rateBitsPerSec":-5}]',
            "-5 bit/s",
        ),
        ("check", f"{PLAN_HEADER}\nn,g,2027-01-08 12:00,2027-01-08 12:08,3e8,1", "3e8 Mbit/s"),
        (
            "check",
            f"{PLAN_HEADER}\nn,g,2027-01-08 12:00,2027-01-08 13:00+02:00,1,1",
            "end 2027-01-08 13:00+02:00",
        ),
    ],
)
def test_error_quotes_the_value_as_written(run_command, tmp_path, command, text, message):
    (tmp_path / "input").write_text(text)
    assert message in run_command("plan", *command.split(), "input", expected_status=1)
