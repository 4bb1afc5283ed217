"""Every node learns the loaded plan from any state."""

import datetime
import re
import shutil
import signal
import subprocess

import pytest
from archive_cluster import archive_cluster, remove_path  # noqa: F401
from lab_support import OLD_OBT, PLAN_HEADER, pause_process, run_obt, wait_until, write_table
from mixed_cluster import requires_old_release

pytestmark = pytest.mark.parametrize("archive_cluster", ["directory"], indirect=True)


@pytest.fixture
def cluster(archive_cluster):  # noqa: F811
    return archive_cluster


def format_plan(downlink_mbps, stations=("gs-01",), row_count=1):
    """The first row of each station is under way."""
    now = datetime.datetime.now(datetime.UTC)
    text = f"{PLAN_HEADER}\n"
    for start in (now + datetime.timedelta(hours=2 * index) for index in range(row_count)):
        end = start + datetime.timedelta(hours=1)
        for station in stations:
            text += f"sat-01,{station},{start.isoformat()},{end.isoformat()},{downlink_mbps},20\n"
    return text


def load_plan(cluster, downlink_mbps, **options):
    path = cluster.directory / "loaded.csv"
    path.write_text(format_plan(downlink_mbps, **options))
    return cluster.run_json("archive-1", "plan", "load", path)["version"]


def wait_for_version(cluster, version, *nodes):
    for node in nodes:
        wait_until(lambda node=node: cluster.run_json(node, "status")["plan_version"] == version, 30)


def remove_node(cluster, name):
    tables = cluster.cluster_file.read_text().split("[[nodes]]\n")
    cluster.cluster_file.write_text("[[nodes]]\n".join(table for table in tables if f'"{name}"' not in table))


def test_plan_is_signed_again_after_a_rotation(cluster):
    cluster.kill_nodes("sat-01")
    version = load_plan(cluster, 101)
    wait_for_version(cluster, version, "gs-01")
    for step in ("--rotate", "--rotate", "--retire"):
        run_obt("keygen", step, "--force", "--cluster", cluster.cluster_file)
        for process in cluster.processes.values():
            process.send_signal(signal.SIGHUP)
    cluster.start_nodes("sat-01")
    wait_for_version(cluster, version, "sat-01")


def test_plan_is_signed_again_after_the_gateways_key_is_replaced(cluster):
    cluster.kill_nodes("sat-01")
    version = load_plan(cluster, 101)
    wait_for_version(cluster, version, "gs-01")
    cluster.kill_nodes("archive-1")
    shutil.rmtree(cluster.directory / "keys/archive-1")
    run_obt("keygen", "--cluster", cluster.cluster_file)
    cluster.processes["gs-01"].send_signal(signal.SIGHUP)
    cluster.start_nodes("sat-01")
    wait_until(lambda: "plan_rejected" in cluster.list_problem_kinds("sat-01"), 30)
    cluster.start_nodes("archive-1")
    wait_for_version(cluster, version, "sat-01")
    assert "plan_rejected" not in cluster.list_problem_kinds("sat-01")


def test_node_that_may_not_transmit_learns_the_plan(cluster):
    cluster.kill_nodes(*cluster.nodes)
    text = cluster.cluster_file.read_text()
    cluster.cluster_file.write_text(
        text.replace('role = "orbital"\n', 'role = "orbital"\ntransmit = "planned"\n')
    )
    (cluster.directory / "plan.csv").write_text(f"{PLAN_HEADER}\n")
    cluster.start_nodes(*cluster.nodes)
    push = cluster.submit_file("a")
    assert cluster.run_json("sat-01", "status", push["id"])["custody_bytes"] == 0
    wait_for_version(cluster, load_plan(cluster, 101, row_count=300), "sat-01")
    assert cluster.wait_for_file(push)["state"] == "visible"


def test_outdated_plan_file_does_not_prevent_a_start(cluster):
    version = load_plan(cluster, 101)
    wait_for_version(cluster, version, *cluster.nodes)
    cluster.publish_file("a")
    cluster.kill_nodes(*cluster.nodes)
    (cluster.directory / "plan.csv").write_text("")
    cluster.start_nodes(*cluster.nodes)
    for node in cluster.nodes:
        assert cluster.run_json(node, "status")["plan_version"] == version
        assert "plan_file_invalid" not in cluster.list_problem_kinds(node)


def test_empty_disk_uses_the_valid_rows_of_an_outdated_plan_file(cluster):
    cluster.wipe_node("sat-01")
    (cluster.directory / "plan.csv").write_text(format_plan(77, stations=("gs-removed", "gs-01")))
    cluster.start_nodes("sat-01")
    assert [row["downlink_mbps"] for row in cluster.run_json("sat-01", "plan", "show")["contacts"]] == [77]
    assert "plan_file_invalid" in cluster.list_problem_kinds("sat-01")
    wait_for_version(cluster, load_plan(cluster, 101), "sat-01")
    assert "plan_file_invalid" not in cluster.list_problem_kinds("sat-01")


def test_empty_ground_disks_get_the_stored_plan(cluster):
    cluster.kill_nodes("sat-01")
    version = load_plan(cluster, 101)
    for node in ("gs-01", "archive-1"):
        cluster.wipe_node(node)
    cluster.start_nodes("gs-01", "archive-1")
    wait_for_version(cluster, version, "archive-1", "gs-01")


def test_load_wins_although_only_the_orbital_node_knows_the_last_version(cluster):
    wait_for_version(cluster, max(load_plan(cluster, rate) for rate in (101, 102, 103)), "sat-01")
    pause_process(cluster.processes["sat-01"].pid)
    for node in ("gs-01", "archive-1"):
        cluster.wipe_node(node)
    shutil.rmtree(cluster.store / "plans")
    (cluster.directory / "keys/archive-1/plan_version").unlink()
    cluster.start_nodes("gs-01", "archive-1")
    load_plan(cluster, 104)
    cluster.processes["sat-01"].send_signal(signal.SIGCONT)
    wait_until(lambda: ",104," in cluster.run_command("sat-01", "plan", "show", "--csv").stdout, 30)


def test_restarted_station_offers_the_plan_to_a_node_without_one(cluster):
    cluster.kill_nodes("sat-01")
    version = load_plan(cluster, 101)
    wait_for_version(cluster, version, "gs-01")
    cluster.run_command("gs-01", "drain", "--cancel")  # Commits the plan.
    cluster.kill_nodes("gs-01")
    cluster.start_nodes("gs-01", "sat-01")
    wait_for_version(cluster, version, "sat-01")


def test_station_serves_the_plan_while_the_archive_is_down(cluster):
    cluster.kill_nodes("sat-01")
    version = load_plan(cluster, 101)
    wait_for_version(cluster, version, "gs-01")
    cluster.run_command("gs-01", "drain", "--cancel")  # Commits the plan.
    cluster.kill_nodes("archive-1", "gs-01")
    cluster.start_nodes("gs-01", "sat-01")
    wait_for_version(cluster, version, "sat-01")


def test_loaded_crosslinks_reach_a_node_that_has_only_relayed_passes(cluster):
    def write_crosslinks(name, mbps):
        now = datetime.datetime.now(datetime.UTC)
        period = f"{now.isoformat()},{(now + datetime.timedelta(days=30)).isoformat()}"
        write_table(cluster.directory / name, "node,peer,start,end,mbps", [f"sat-01,sat-02,{period},{mbps}"])
        return cluster.directory / name

    def get_advised_wait_s():
        return cluster.run_json("sat-02", "advise", "--size", "1GB", "--within", "0s")["wait_s"]

    cluster.configure_nodes({"sat-01": 1, "sat-02": 2, "gs-01": 11, "archive-1": 21})
    text = cluster.cluster_file.read_text().replace('"sat-02"\n', '"sat-02"\ntransmit = "planned"\n')
    cluster.cluster_file.write_text(f'crosslink_plan = "{write_crosslinks("initial.csv", 100)}"\n{text}')
    plan_path = cluster.directory / "plan.csv"
    plan_path.write_text(format_plan(400))
    cluster.start_nodes(*cluster.nodes)
    assert 80 < get_advised_wait_s() < 100
    assert "plan_running_out" not in cluster.list_problem_kinds("sat-02")

    options = ("--crosslinks", write_crosslinks("loaded_crosslinks.csv", 20))
    wait_for_version(
        cluster, cluster.run_json("archive-1", "plan", "load", plan_path, *options)["version"], "sat-02"
    )
    wait_until(lambda: 400 < get_advised_wait_s() < 500)
    cluster.wipe_node("archive-1")
    cluster.start_nodes("archive-1")
    version = load_plan(cluster, 300)
    cluster.kill_nodes("sat-02")
    cluster.start_nodes("sat-02")
    wait_for_version(cluster, version, "sat-02")
    assert 400 < get_advised_wait_s() < 500


def test_crosslinks_cannot_be_loaded_without_the_cluster_key(cluster):
    path = cluster.directory / "plan.csv"
    result = cluster.run_command("archive-1", "plan", "load", path, "--crosslinks", path, expected_status=1)
    assert "lacks the key crosslink_plan" in result.stderr


def test_higher_version_on_an_old_station_disk_is_reported_and_a_load_replaces_it(cluster, tmp_path):
    cluster.kill_nodes("sat-01")
    load_plan(cluster, 101)
    old_version = load_plan(cluster, 102)
    wait_for_version(cluster, old_version, "gs-01")
    cluster.run_command("gs-01", "drain", "--cancel")  # Commits the plan.
    cluster.kill_nodes("gs-01")
    cluster.get_data_directory("gs-01").rename(tmp_path / "old_disk")
    cluster.wipe_node("archive-1")
    shutil.rmtree(cluster.store / "plans")
    (cluster.directory / "keys/archive-1/plan_version").unlink()
    cluster.start_nodes(*cluster.nodes)
    wait_for_version(cluster, load_plan(cluster, 103), "sat-01")
    cluster.wipe_node("gs-01")
    (tmp_path / "old_disk").rename(cluster.get_data_directory("gs-01"))
    cluster.start_nodes("gs-01")
    wait_until(lambda: "plan_missing" in cluster.list_problem_kinds())
    wait_for_version(cluster, load_plan(cluster, 103), "sat-01", "gs-01")


def test_plan_can_be_shown_after_a_node_is_removed(cluster):
    cluster.configure_nodes({"sat-01": 1, "gs-01": 11, "gs-02": 12, "archive-1": 21})
    cluster.start_nodes("archive-1")
    load_plan(cluster, 101, stations=("gs-01", "gs-02"))
    cluster.kill_nodes("archive-1")
    remove_node(cluster, "gs-02")
    cluster.start_nodes("archive-1")
    text = cluster.run_command("archive-1", "plan", "show", "--csv").stdout
    assert re.findall(r"sat-01,([^,]+),", text) == ["gs-01"]


def restart_old_release(cluster, node):
    cluster.kill_nodes(*cluster.processes.keys() & {node})
    remove_path(cluster.get_data_directory(node))
    cluster.processes[node] = subprocess.Popen(
        [OLD_OBT, "serve", "--cluster", cluster.cluster_file, "--node", node]
    )
    wait_until(lambda: cluster.is_serving(node))


@requires_old_release
def test_plans_reach_the_orbital_node_throughout_a_rolling_upgrade(cluster):
    cluster.kill_nodes("archive-1")
    remove_path(cluster.store)
    cluster.remove_archive_id()
    cluster.run_tool("archive", "format", binary=OLD_OBT)
    for node in cluster.nodes:
        restart_old_release(cluster, node)
    wait_for_version(cluster, load_plan(cluster, 101), "sat-01")
    cluster.kill_nodes("archive-1")
    cluster.start_nodes("archive-1")
    version = load_plan(cluster, 102)
    wait_for_version(cluster, version, "sat-01")
    cluster.kill_nodes("gs-01")
    cluster.start_nodes("gs-01")
    restart_old_release(cluster, "sat-01")
    wait_for_version(cluster, version, "sat-01")
    cluster.wipe_node("sat-01")
    cluster.start_nodes("sat-01")
    wait_for_version(cluster, version, "sat-01")
