"""Nodes join a running fleet."""

import datetime
import signal

import pytest
from archive_cluster import archive_cluster, copy_path, remove_path  # noqa: F401
from lab_support import PLAN_HEADER, find_free_port, wait_until

pytestmark = pytest.mark.parametrize("archive_cluster", ["directory"], indirect=True)


@pytest.fixture
def cluster(archive_cluster):  # noqa: F811
    return archive_cluster


def add_node(cluster, name, node_id, role, settings=""):
    with cluster.cluster_file.open("a") as file:
        file.write(
            f'[[nodes]]\nname = "{name}"\nid = {node_id}\nrole = "{role}"\ndata_directory = "data/{name}"\n'
            f'listen = "127.0.0.1:{find_free_port()}"\napi = "127.0.0.1:{find_free_port()}"\n{settings}\n'
        )
    cluster.run_tool("keygen")


def reload_nodes(cluster, *nodes):
    for node in nodes:
        cluster.processes[node].send_signal(signal.SIGHUP)


def load_plan(cluster, node):
    start = datetime.datetime.now(datetime.UTC)
    end = start + datetime.timedelta(hours=1)
    path = cluster.directory / "loaded.csv"
    path.write_text(f"{PLAN_HEADER}\n{node},gs-01,{start.isoformat()},{end.isoformat()},100,20\n")
    cluster.run_command("archive-1", "plan", "load", path)


@pytest.mark.parametrize("name", ["sat-02", "sat-01"], ids=["added", "replacement"])
def test_new_node_that_transmits_only_as_planned_is_listed_until_the_plan_has_it(cluster, name):
    load_plan(cluster, "sat-01")
    if name == "sat-01":
        cluster.wipe_node(name)
        remove_path(cluster.directory / "keys" / name)
        cluster.configure_nodes({"gs-01": 11, "archive-1": 21})
        cluster.start_nodes(*cluster.nodes)
    add_node(cluster, name, 2, "orbital", 'transmit = "planned"')
    reload_nodes(cluster, *cluster.processes)
    cluster.start_nodes(name)
    wait_until(lambda: "node_not_in_plan" in cluster.list_problem_kinds())
    load_plan(cluster, name)
    cluster.run_command(name, "push", cluster.cluster_file, "--stream", "s", "--timeout", 60)
    assert "node_not_in_plan" not in cluster.list_problem_kinds()


def test_rotation_waits_until_every_node_has_the_keys_of_a_station_that_joined_during_it(cluster):
    def get_own_report(node):
        return next(row for row in cluster.run_json(node, "status")["nodes"] if row["name"] == node)

    cluster.run_tool("keygen", "--rotate")
    add_node(cluster, "gs-02", 12, "station")
    reload_nodes(cluster, *cluster.processes)
    wait_until(lambda: all(get_own_report(node).get("accepted_key_ids") for node in cluster.processes))
    cluster.run_tool("keygen", "--rotate")  # Stages the key of gs-02.
    reload_nodes(cluster, "gs-01", "archive-1")
    cluster.start_nodes("gs-02")
    assert "sat-01" in cluster.run_tool("keygen", "--rotate", expected_status=1).stderr
    reload_nodes(cluster, "sat-01")
    wait_until(lambda: cluster.run_tool("keygen", "--rotate", expected_status=None).returncode == 0)


def test_reload_with_a_new_plain_ltp_link_asks_for_a_restart(cluster):
    add_node(
        cluster, "sat-02", 2, "orbital", '[[links]]\nfrom = "sat-02"\nto = "gs-01"\nprotocol = "plain-ltp"'
    )
    reload_nodes(cluster, *cluster.processes)
    wait_until(lambda: "needs a restart" in cluster.run_command("gs-01", "status").stdout)
    cluster.kill_nodes("gs-01")
    cluster.start_nodes("gs-01", "sat-02")
    wait_until(lambda: "sat-02" in cluster.run_command("archive-1", "status", "--json").stdout)
    load_plan(cluster, "sat-02")
    cluster.run_command("sat-02", "push", cluster.cluster_file, "--stream", "s", "--timeout", 60)
    assert "reload_failed" not in cluster.list_problem_kinds("gs-01")


def test_transfers_are_not_stranded_once_their_node_is_back(cluster):
    cluster.kill_nodes("archive-1")
    transfer = cluster.submit_file("a")
    wait_until(lambda: cluster.get_status(transfer, "sat-01")["custody_bytes"])
    copy_path(cluster.cluster_file, cluster.directory / "old.toml")
    tables = cluster.cluster_file.read_text().split("[[nodes]]\n")
    cluster.kill_nodes("gs-01")
    cluster.cluster_file.write_text("[[nodes]]\n".join(table for table in tables if "sat-01" not in table))
    cluster.start_nodes("gs-01")
    assert "transfers_stranded" in cluster.list_problem_kinds("gs-01")
    copy_path(cluster.directory / "old.toml", cluster.cluster_file)
    reload_nodes(cluster, "gs-01")
    wait_until(lambda: "transfers_stranded" not in cluster.list_problem_kinds("gs-01"))


def test_gateway_reloads_the_cluster_file_despite_a_rejected_key_file(cluster):
    add_node(cluster, "gs-02", 12, "station")
    (cluster.directory / "keys/archive-1/secret_keys").chmod(0o644)
    reload_nodes(cluster, "archive-1")
    wait_until(lambda: "reload_failed" in cluster.list_problem_kinds())
    assert "gs-02" in [node["name"] for node in cluster.run_json("archive-1", "status")["nodes"]]
