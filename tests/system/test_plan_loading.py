"""A loaded plan replaces every earlier one on every node, whatever the clocks and disks hold."""

import datetime
import json
import os
import shutil
from pathlib import Path

import pytest
from command_support import get_token_header, open_connection, send_request
from lab_support import PLAN_HEADER, find_free_port, run_obt, wait_until
from release_fixture import FixtureCluster

NODES = ("sat-01", "gs-01", "archive-1", "archive-2")
YEAR_S = 365 * 86400


class PlanCluster(FixtureCluster):
    """Two gateways, and a clock offset for each node."""

    def start_node(self, node, clock_offset_s=0):
        offset_file = self.directory / f"{node}.offset"
        offset_file.write_text(str(clock_offset_s))
        self.processes[node] = self.start_process(
            "serve", "--cluster", self.cluster_file, "--node", node, "--clock-offset-file", offset_file
        )
        wait_until(lambda: self.run_command(node, "status", expected_status=None).returncode == 0)

    def wipe_node(self, node):
        self.kill_node(node)
        shutil.rmtree(self.directory / "data" / node)

    def load_plan(self, gateway, downlink_mbps):
        """The rate identifies the plan."""
        start = datetime.datetime.now(datetime.UTC) - datetime.timedelta(hours=1)
        end = start + datetime.timedelta(days=2)
        path = self.directory / "loaded.csv"
        path.write_text(
            f"{PLAN_HEADER}\nsat-01,gs-01,{start.isoformat()},{end.isoformat()},{downlink_mbps},20\n"
        )
        return self.run_json(gateway, "plan", "load", path)

    def list_rates(self, node):
        return [contact["downlink_mbps"] for contact in self.run_json(node, "plan", "show")["contacts"]]

    def wait_for_plan(self, downlink_mbps, nodes=NODES):
        wait_until(lambda: all(self.list_rates(node) == [downlink_mbps] for node in nodes))


@pytest.fixture
def fleet(tmp_path):
    run_obt("init", tmp_path)
    with PlanCluster(tmp_path) as cluster:
        with cluster.cluster_file.open("a") as output:
            output.write(
                '[[nodes]]\nname = "archive-2"\nid = 999\nrole = "archive"\n'
                'data_directory = "data/archive-2"\n'
                f'listen = "127.0.0.1:{find_free_port()}"\n'
                f'api = "127.0.0.1:{find_free_port()}"\n'
            )
        run_obt("keygen", "--cluster", cluster.cluster_file)
        for node in NODES:
            cluster.start_node(node)
        yield cluster


def test_load_follows_one_with_the_clock_a_year_ahead(fleet):
    fleet.kill_node("archive-1")
    fleet.start_node("archive-1", clock_offset_s=YEAR_S)
    fleet.load_plan("archive-1", 101)
    fleet.kill_node("archive-1")
    fleet.start_node("archive-1")
    fleet.load_plan("archive-1", 102)
    fleet.wait_for_plan(102)


def test_later_load_wins_between_gateways_that_never_met(fleet):
    fleet.kill_node("gs-01")
    fleet.kill_node("archive-2")
    for rate in (101, 102):
        fleet.load_plan("archive-1", rate)
    fleet.kill_node("archive-1")
    fleet.start_node("archive-2", clock_offset_s=-3000)
    fleet.load_plan("archive-2", 103)
    fleet.start_node("archive-1")
    fleet.start_node("gs-01")
    fleet.wait_for_plan(103)


def test_wiped_gateway_recovers_the_plan_and_replaces_it(fleet):
    fleet.kill_node("archive-2")
    fleet.load_plan("archive-1", 101)
    fleet.wait_for_plan(101, NODES[:3])
    fleet.wipe_node("archive-1")
    fleet.start_node("archive-1", clock_offset_s=-3000)
    fleet.wait_for_plan(101, ["archive-1"])
    fleet.load_plan("archive-1", 102)
    fleet.wait_for_plan(102, NODES[:3])


def lose_gateway_and_stored_plan(fleet):
    fleet.kill_node("archive-2")
    for rate in (101, 102):
        fleet.load_plan("archive-1", rate)
    fleet.wait_for_plan(102, NODES[:3])
    fleet.wipe_node("archive-1")
    shutil.rmtree(fleet.directory / "archive/plans", ignore_errors=True)


def test_load_wins_although_only_a_silent_station_knows_the_last_version(fleet):
    lose_gateway_and_stored_plan(fleet)
    fleet.kill_node("gs-01")
    fleet.start_node("archive-1", clock_offset_s=-3000)
    fleet.load_plan("archive-1", 103)
    fleet.start_node("gs-01")
    fleet.wait_for_plan(103, NODES[:3])


def test_gateway_reports_a_plan_that_it_cannot_recover(fleet):
    lose_gateway_and_stored_plan(fleet)
    fleet.start_node("archive-1")
    wait_until(lambda: "plan_missing" in json.dumps(fleet.run_json("archive-1", "status")))
    fleet.load_plan("archive-1", 103)
    fleet.wait_for_plan(103, NODES[:3])
    assert "plan_missing" not in json.dumps(fleet.run_json("archive-1", "status"))


def test_load_succeeds_while_the_store_rejects_it(fleet):
    obstacle = fleet.directory / "archive/plans"
    obstacle.touch()
    path = fleet.directory / "plan.csv"
    wait_until(
        lambda: fleet.run_command("archive-1", "plan", "load", path, expected_status=None).returncode == 0
    )
    version = fleet.load_plan("archive-1", 101)["version"]
    fleet.wait_for_plan(101)
    wait_until(lambda: "plan_not_stored" in json.dumps(fleet.run_json("archive-1", "status")))
    obstacle.unlink()
    wait_until((obstacle / str(version)).exists)


def test_released_plan_survives_the_upgrade_and_is_replaced(tmp_path):
    shutil.unpack_archive(Path(__file__).parent / "releases/0.2.0.tar.xz", tmp_path)
    run_obt("archive", "format", "--cluster", tmp_path / "cluster.toml")
    with PlanCluster(tmp_path) as cluster:
        for node in NODES[:3]:
            cluster.start_node(node, clock_offset_s=-10 * YEAR_S if node == "archive-1" else 0)
        versions = {cluster.run_json(node, "plan", "show")["version"] for node in NODES[:3]}
        assert len(versions) == 1 and versions != {0}
        wait_until((tmp_path / f"archive/plans/{versions.pop()}").exists)
        cluster.load_plan("archive-1", 101)
        cluster.wait_for_plan(101, NODES[:3])


def test_empty_plan_needs_confirmation(cluster, tmp_path):
    path = tmp_path / "empty.csv"
    path.write_text(f"{PLAN_HEADER}\n")
    assert "--allow-empty" in cluster.run_command("archive-1", "plan", "load", path, expected_status=1).stderr
    connection, headers = open_connection(cluster, "archive-1"), get_token_header(cluster, "archive-1")
    assert send_request(connection, "POST", "/v1/plan", path.read_text(), headers)[0] == 400
    assert len(cluster.run_json("archive-1", "plan", "show")["contacts"]) == 1
    cluster.run_command("archive-1", "plan", "load", path, "--allow-empty")
    assert cluster.run_json("archive-1", "plan", "show")["contacts"] == []


def test_oversized_plan_is_refused_before_it_is_parsed(cluster, tmp_path):
    path = tmp_path / "large.csv"
    path.write_text(f"{PLAN_HEADER}\n" + "invalid\n" * 2_000_000)
    message = cluster.run_command("archive-1", "plan", "load", path, expected_status=1).stderr
    assert "2000001 lines; the limit is 2000000" in message
    os.truncate(path, 2**30)
    message = cluster.run_command("archive-1", "plan", "load", path, expected_status=1).stderr
    assert "1073741824 bytes; the limit is 268435456" in message
