"""obt inhibit, the transmit setting, and nodes that disagree on their link."""

import json
import shutil
import socket

import pytest
from command_support import push_path, write_random_file
from lab_support import run_obt, wait_until


def list_problem_messages(cluster, node, kind):
    groups = cluster.run_json(node, "status")["problems"]
    return [example["message"] for group in groups if group["kind"] == kind for example in group["examples"]]


def wait_for_reason(cluster, transfer_id, reason_code):
    wait_until(lambda: cluster.run_json("sat-01", "status", transfer_id)["reason_code"] == reason_code)
    return cluster.run_json("sat-01", "status", transfer_id)["reason"]


def restart_orbital_node(cluster, cluster_text):
    cluster.kill_node("sat-01")
    cluster.cluster_file.write_text(cluster_text)
    cluster.restart_node("sat-01")


def test_inhibit_outlasts_a_restart_until_it_is_cancelled(cluster, tmp_path):
    assert cluster.run_json("sat-01", "inhibit") == {"node": "sat-01", "inhibited": True}
    restart_orbital_node(cluster, cluster.cluster_file.read_text())
    transfer_id = push_path(cluster, write_random_file(tmp_path / "model"))["id"]
    assert "obt inhibit --cancel" in wait_for_reason(cluster, transfer_id, "transmitter_inhibited")
    assert list_problem_messages(cluster, "sat-01", "transmitter_inhibited")
    cluster.run_command("sat-01", "wait", transfer_id, "--timeout", "1s", expected_status=4)
    assert cluster.run_json("gs-01", "status")["transfers"] == []
    cluster.run_command("sat-01", "inhibit", "--cancel")
    cluster.run_command("sat-01", "wait", transfer_id, "--timeout", "60s")
    assert not list_problem_messages(cluster, "sat-01", "transmitter_inhibited")
    assert "or a station" in cluster.run_command("archive-1", "inhibit", expected_status=1).stderr


def test_confined_node_sends_no_beacon_outside_its_plan(start_cluster):
    cluster = start_cluster(plan=["sat-01,gs-01,3000,3100,100,20"])
    with socket.socket(type=socket.SOCK_DGRAM) as modem:
        modem.bind(("127.0.0.1", 0))
        address = json.dumps(f"127.0.0.1:{modem.getsockname()[1]}")
        text = (
            cluster.cluster_file.read_text()
            + f'[[links]]\nfrom = "sat-01"\nto = "gs-01"\naddress = {address}\n'
        )
        restart_orbital_node(
            cluster, text.replace('role = "orbital"', 'role = "orbital"\ntransmit = "planned"')
        )
        modem.settimeout(2)
        with pytest.raises(TimeoutError):
            modem.recv(2000)
        restart_orbital_node(cluster, text)
        modem.settimeout(60)
        assert modem.recv(2000)


def test_different_protocols_are_named_until_they_agree(cluster, tmp_path):
    text = cluster.cluster_file.read_text()
    restart_orbital_node(cluster, 'protocol = "ltp"\n' + text)
    transfer_id = push_path(cluster, write_random_file(tmp_path / "model"))["id"]
    assert 'gs-01 uses protocol = "compact"' in wait_for_reason(cluster, transfer_id, "peer_incompatible")
    wait_until(lambda: list_problem_messages(cluster, "archive-1", "peer_incompatible"))
    assert 'sat-01 uses protocol = "ltp"' in list_problem_messages(cluster, "gs-01", "peer_incompatible")[0]
    restart_orbital_node(cluster, text)
    cluster.run_command("sat-01", "wait", transfer_id, "--timeout", "60s")
    assert not list_problem_messages(cluster, "gs-01", "peer_incompatible")


def test_keys_of_another_keygen_are_named(cluster, tmp_path):
    shutil.rmtree(cluster.directory / "keys")
    run_obt("keygen", "--cluster", cluster.cluster_file)
    restart_orbital_node(cluster, cluster.cluster_file.read_text())
    transfer_id = push_path(cluster, write_random_file(tmp_path / "model"))["id"]
    assert "the keys of gs-01 do not match" in wait_for_reason(cluster, transfer_id, "peer_incompatible")
