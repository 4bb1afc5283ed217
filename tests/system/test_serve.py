"""obt serve and keygen."""

import json
import os
import re
import signal
from pathlib import Path

import pytest
from archive_cluster import ArchiveCluster
from command_support import (
    FUTURE_CONTACT,
    get_token_header,
    list_transfers,
    open_connection,
    push_path,
    write_random_file,
)
from lab_support import PLAN_HEADER, run_obt, wait_until


def reload_nodes(cluster, nodes):
    for node in nodes:
        log = cluster.directory / "logs" / f"{node}.log"
        offset = len(log.read_text())
        os.kill(cluster.get_process_id(node), signal.SIGHUP)
        wait_until(lambda log=log, offset=offset: "configuration reloaded" in log.read_text()[offset:])


def test_node_refuses_the_data_directory_of_another_node(cluster):
    for node in ("sat-01", "gs-01"):
        cluster.kill_node(node)
    (cluster.directory / "data/sat-01").rename(cluster.directory / "data/unused")
    (cluster.directory / "data/gs-01").rename(cluster.directory / "data/sat-01")
    assert "belongs to the node with id" in cluster.run_command("sat-01", "serve", expected_status=1).stderr


def test_sigterm_stops_a_node_with_requests_under_way(start_cluster, tmp_path):
    cluster = start_cluster(contacts=FUTURE_CONTACT)
    assert "in use" in cluster.run_command("sat-01", "serve", expected_status=1).stderr
    transfer_id = push_path(cluster, write_random_file(tmp_path / "model"))["id"]
    cluster.kill_node("sat-01")
    assert "sat-01" in cluster.run_command("sat-01", "status", expected_status=1).stderr
    cluster.restart_node("sat-01")
    headers = get_token_header(cluster, "sat-01")
    upload, waiter = open_connection(cluster, "sat-01"), open_connection(cluster, "sat-01")
    upload.request(
        "POST", "/v1/pushes?stream=s&name=x", bytes(20_000_000), headers | {"Content-Length": "30000000"}
    )
    waiter.request("GET", f"/v1/transfers/{transfer_id}?wait=1h", headers=headers)
    cluster.restarted_processes["sat-01"].terminate()
    assert cluster.restarted_processes["sat-01"].wait(timeout=60) == 0
    cluster.restart_node("sat-01")
    assert [transfer["id"] for transfer in list_transfers(cluster, "sat-01")] == [transfer_id]


def test_keys_rotate_without_a_restart(cluster, tmp_path):
    path = write_random_file(tmp_path / "model")
    for option, expected_step in (("--rotate", "staged"), ("--rotate", "activated"), ("--retire", "retired")):
        result = run_obt("keygen", option, "--cluster", cluster.cluster_file, "--json")
        assert json.loads(result.stdout)["step"] == expected_step
        reload_nodes(cluster, cluster.nodes)
        push_path(cluster, path, "--wait")
    records = [
        json.loads(line) for line in (cluster.directory / "logs" / "gs-01.log").read_text().splitlines()
    ]
    assert {record["node"] for record in records} == {"gs-01"}


@pytest.mark.parametrize("should_restart", [False, True])
def test_pending_transfers_outlive_their_signing_key(cluster, tmp_path, should_restart):
    cluster.kill_node("gs-01")
    path = write_random_file(tmp_path / "model")
    cluster.run_command("sat-01", "abandon", push_path(cluster, path)["id"])
    transfer_id = push_path(cluster, path)["id"]
    for option in ("--rotate", "--rotate", "--retire"):
        run_obt("keygen", option, "--force", "--cluster", cluster.cluster_file)
    if should_restart:
        cluster.kill_node("sat-01")
        cluster.restart_node("sat-01")
    reload_nodes(cluster, ["archive-1"] if should_restart else ["archive-1", "sat-01"])
    cluster.restart_node("gs-01")
    cluster.run_command("sat-01", "wait", transfer_id, "--timeout", 60)


def test_pull_outlives_the_key_that_signed_its_reply(start_cluster, tmp_path):
    cluster = start_cluster(contacts=["sat-01,gs-01,0,3600,200,0,0,10,1"])
    cluster.run_command("archive-1", "put", write_random_file(tmp_path / "shard"), "shard")
    transfer_id = cluster.run_json("sat-01", "pull", "shard", "--stream", "shards")["id"]
    wait_until(lambda: any(transfer["size_bytes"] for transfer in list_transfers(cluster, "gs-01")))
    for option in ("--rotate", "--rotate", "--retire"):
        run_obt("keygen", option, "--force", "--cluster", cluster.cluster_file)
    reload_nodes(cluster, ["archive-1"])
    # Without the emulator's addresses, the contact has an uplink.
    cluster.cluster_file.write_text(re.sub(r"space_address = .*", "", cluster.cluster_file.read_text()))
    for node in ("sat-01", "gs-01"):
        cluster.kill_node(node)
        cluster.restart_node(node)
    cluster.run_command("sat-01", "wait", transfer_id, "--timeout", 20)


def test_node_is_added_to_a_running_cluster(start_cluster, tmp_path):
    cluster = start_cluster(
        nodes=("sat-01", "sat-02", "gs-01", "archive-1"), contacts=["sat-02,gs-01,0,3600,200,50,0,10,1"]
    )
    plan_file = cluster.directory / "plan.csv"
    new_plan_file = plan_file.rename(tmp_path / "new-plan.csv")
    plan_file.write_text(PLAN_HEADER)
    complete_text = cluster.cluster_file.read_text()
    sections = [section for section in complete_text.split("[[nodes]]") if '"sat-02"' not in section]
    cluster.cluster_file.write_text("[[nodes]]".join(sections))
    for node in ("gs-01", "archive-1"):
        cluster.kill_node(node)
        cluster.restart_node(node)

    cluster.cluster_file.write_text(complete_text)
    for node in ("gs-01", "archive-1"):
        os.kill(cluster.get_process_id(node), signal.SIGHUP)
    wait_until(
        lambda: (
            cluster.run_command("archive-1", "plan", "load", new_plan_file, expected_status=None).returncode
            == 0
        )
    )
    cluster.run_command(
        "sat-02", "push", write_random_file(tmp_path / "model"), "--stream", "s", "--timeout", 60
    )


def test_station_prefaults_its_heap_before_a_fast_pass(start_cluster):
    cluster = start_cluster(
        contacts=[f"sat-01,gs-01,{start},{start + 1},1200,20,0,10,1" for start in range(3, 60, 6)]
    )
    status = Path(f"/proc/{cluster.get_process_id('gs-01')}/status")
    wait_until(lambda: int(re.search(r"VmHWM:\s*(\d+) kB", status.read_text())[1]) > 64 * 1024)


def test_memory_of_a_gateway_is_linear_in_the_node_count(tmp_path):
    """With a set of all ids for each node, 3,000 nodes took over 400 MiB."""
    cluster = ArchiveCluster(tmp_path, None)
    # `keygen` would write every public key once for each node.
    public_keys = tmp_path / "keys/archive-1/public_keys"
    public_key = public_keys.read_text().split()[-1]
    with cluster.cluster_file.open("a") as cluster_file, public_keys.open("a") as key_file:
        for node_id in range(1000, 4000):
            cluster_file.write(
                f'[[nodes]]\nname = "sat-{node_id}"\nid = {node_id}\nrole = "orbital"\n'
                f'listen = "127.0.0.2:{node_id}"\napi = "127.0.0.3:{node_id}"\n'
            )
            key_file.write(f"{node_id} active {public_key}\n")
    try:
        cluster.start_nodes("archive-1")
        status = Path(f"/proc/{cluster.processes['archive-1'].pid}/status").read_text()
    finally:
        cluster.kill_nodes(*cluster.processes)
    assert int(re.search(r"RssAnon:\s*(\d+) kB", status)[1]) < 200 * 1024
