"""A node that may lack a change of the fleet waits, and a change that `fleet apply` reports takes effect."""

import contextlib
import os
import socket
import stat
import subprocess

import pytest
from archive_cluster import copy_path, remove_path
from lab_support import find_free_port, wait_until
from test_fleet_apply import apply_fleet, list_nodes, list_outdated_nodes, read_refusal, rotate_keys
from test_fleet_catch_up import cluster  # noqa: F401

# ruff: noqa: F811


def push_file(cluster, node, name):
    (cluster.directory / name).write_text(name)
    return cluster.run_json(node, "push", cluster.directory / name, "--stream", "s")


def list_stored_paths(cluster):
    return {path.name: path.parts[-4] for path in cluster.store.glob("objects/*/s/*/*")}


def test_gateway_with_the_log_publishes_under_no_name_that_the_store_has_replaced(cluster):
    cluster.add_table("archive-2", 22)
    link = {"protocol": "tcp", "address": f"127.0.0.1:{find_free_port()}"}
    for peer in ("gs-01", "archive-2"):
        cluster.links += [link | {"from": peer, "to": "archive-1"}, link | {"from": "archive-1", "to": peer}]
    cluster.write_cluster()
    cluster.write_plan()
    cluster.start_nodes(*cluster.tables)
    for gateway in ("archive-1", "archive-2"):
        cluster.run_command(gateway, "fleet", "apply")
    cluster.run_command("sat-02", "wait", push_file(cluster, "sat-02", "a")["id"], "--timeout", 60)
    wait_until(lambda: list(cluster.store.glob("fleet/*")))
    first_documents = set(cluster.store.glob("fleet/*"))
    cluster.rename_satellite("sat-02", "sat-b")
    wait_until(lambda: not first_documents & set(cluster.store.glob("fleet/*")))
    push_file(cluster, "sat-b", "b")
    wait_until(lambda: "only after a restart" in str(cluster.run_json("archive-2", "status")))
    assert list_stored_paths(cluster) == {"a": "sat-02"}


@pytest.mark.parametrize("loses_keys", [False, True])
def test_gateway_with_a_new_disk_and_its_first_files_publishes_under_no_former_name(cluster, loses_keys):
    cluster.start_fleet()
    cluster.rename_satellite("sat-02", "sat-b")
    wait_until(lambda: not list_outdated_nodes(cluster))
    cluster.wipe_node("archive-1")
    if loses_keys:
        for path in cluster.get_machine_directory("archive-1").glob("keys/*/fleet_[sd]*"):
            path.unlink()
    cluster.start_nodes("archive-1")
    push = push_file(cluster, "sat-b", "a")
    if loses_keys:
        wait_until(lambda: "after a restart" in cluster.get_status(push).get("reason", ""))
        wait_until(lambda: "restart_required" in cluster.list_problem_kinds())
        wait_until((cluster.get_data_directory("archive-1") / "fleet_document").exists)
        cluster.kill_nodes("archive-1")
        cluster.start_nodes("archive-1")
    cluster.run_command("sat-b", "wait", push["id"], "--timeout", 60)
    assert list_stored_paths(cluster) == {"a": "sat-b"}
    assert "plan_file_invalid" not in cluster.list_problem_kinds()


def test_gateway_without_peers_gets_the_document_from_the_store(cluster):
    cluster.start_fleet()
    wait_until(lambda: list(cluster.store.glob("fleet/*")))
    cluster.kill_nodes("gs-01")
    cluster.wipe_node("archive-1")
    remove_path(cluster.get_machine_directory("archive-1"))
    cluster.start_nodes("archive-1")
    wait_until(lambda: cluster.run_json("archive-1", "status")["fleet_version"] == 1)


def test_stream_of_a_restored_member_continues_after_its_recovered_push(cluster):
    cluster.start_fleet()
    cluster.publish_file("a")
    cluster.kill_nodes("archive-1")
    push = cluster.submit_file("b")
    wait_until(lambda: cluster.get_status(push, "sat-01")["custody_bytes"])
    cluster.kill_nodes("sat-01", "gs-01")
    cluster.start_nodes("archive-1")
    table = cluster.tables.pop("sat-01")
    cluster.write_cluster()
    apply_fleet(cluster, "--remove", "sat-01")
    cluster.start_nodes("gs-01")
    wait_until(lambda: cluster.get_status(push).get("state") == "recovered")

    cluster.tables["sat-01"] = table
    cluster.write_cluster()
    apply_fleet(cluster, "--restore-key", "sat-01")
    cluster.start_nodes("sat-01")
    push = cluster.submit_file("c")
    assert wait_until(lambda: cluster.get_status(push).get("state")) != "failed"
    cluster.kill_nodes("archive-1")
    cluster.start_nodes("archive-1")
    assert cluster.wait_for_file(push)["sequence"] == 3


def test_drained_station_with_a_new_disk_takes_no_custody_before_it_hears_the_archive(cluster):
    cluster.start_fleet()
    cluster.run_command("gs-01", "drain", "--wait")
    cluster.kill_nodes("archive-1")
    cluster.wipe_node("gs-01")
    cluster.start_nodes("gs-01")
    push = cluster.submit_file("a")
    wait_until(lambda: "drain of gs-01" in cluster.get_status(push, "sat-01").get("reason", ""))
    assert cluster.get_status(push, "sat-01")["custody_bytes"] == 0
    cluster.start_nodes("archive-1")
    cluster.wait_for_file(push)


@contextlib.contextmanager
def make_read_only(directory):
    if os.geteuid() != 0:
        directory.chmod(0o500)
        yield
        directory.chmod(0o700)
        return
    if subprocess.run(["mount", "--bind", "-o", "ro", directory, directory]).returncode != 0:
        pytest.skip("root ignores permissions, and may not mount here")
    try:
        yield
    finally:
        subprocess.run(["umount", "--lazy", directory], check=True)


def test_satellite_with_read_only_keys_and_a_new_disk_gives_no_custody_before_it_hears_the_archive(cluster):
    cluster.write_cluster()
    cluster.write_plan()
    cluster.start_nodes("sat-01", "gs-01")
    cluster.wipe_node("sat-01")
    with make_read_only(cluster.get_machine_directory("sat-01") / "keys/sat-01"):
        cluster.start_nodes("sat-01")
        push = cluster.submit_file("a")
        wait_until(lambda: "read-only key directory" in cluster.get_status(push, "sat-01").get("reason", ""))
        assert cluster.get_status(push, "sat-01")["custody_bytes"] == 0
        cluster.start_nodes("archive-1")
        cluster.wait_for_file(push)
        assert "fleet_not_stored" not in cluster.list_problem_kinds("sat-01")
        cluster.replace_key("gs-01")
        apply_fleet(cluster, "--rotate")
        wait_until(lambda: "fleet_not_stored" in cluster.list_problem_kinds("sat-01"))


def test_invalid_introductions_over_tcp_change_nothing(cluster):
    cluster.start_fleet()
    host, port = cluster.tables["archive-1"]["listen"].split(":")
    claimed_id = (11).to_bytes(4)
    for body in (
        b"",
        bytes(4),
        claimed_id + bytes(9),
        claimed_id + b"\0\x08\x3fobt\xff\xff\xff\xff",
        b"\xff" * 70_000,
    ):
        with socket.create_connection((host, int(port))) as connection, contextlib.suppress(ConnectionError):
            connection.sendall(b"OBTG" + bytes(4) + body)
    cluster.publish_file("a")
    assert not list_outdated_nodes(cluster)


def test_settings_take_effect_or_are_a_problem(cluster):
    cluster.start_fleet()
    cluster.tables["sat-01"]["transmit"] = "planned"
    cluster.tables["sat-02"]["api"] = f"127.0.0.1:{find_free_port()}"
    cluster.write_cluster()
    assert apply_fleet(cluster)["changed"] == ["sat-01", "sat-02"]
    wait_until(lambda: not list_outdated_nodes(cluster))
    wait_until(lambda: "cluster_file_outdated" in cluster.list_problem_kinds())
    version = cluster.load_plan(has_ended=True)
    wait_until(lambda: cluster.run_json("sat-01", "status")["plan_version"] == version)
    push = cluster.submit_file("a")
    cluster.run_command("sat-01", "wait", push["id"], "--timeout", 2, expected_status=4)

    del cluster.tables["sat-01"]["transmit"]
    cluster.write_cluster()
    apply_fleet(cluster)
    cluster.wait_for_file(push)


def test_silent_satellite_takes_a_plan_after_the_ground_has_lost_all_earlier_ones(cluster):
    cluster.tables["sat-01"]["transmit"] = "planned"
    cluster.start_fleet()
    for has_ended in (False, False, True):
        version = cluster.load_plan(has_ended)
        wait_until(lambda version=version: cluster.run_json("sat-01", "status")["plan_version"] == version)
    cluster.kill_nodes("sat-02")
    for node in ("gs-01", "archive-1"):
        cluster.wipe_node(node)
    remove_path(cluster.store / "plans")
    cluster.start_nodes("gs-01", "archive-1")
    assert cluster.load_plan() > version
    cluster.publish_file("a")


def test_traffic_weight_returns_to_one(cluster):
    cluster.start_fleet()
    for settings in ({"traffic_weight": 8}, {"traffic_weight": 1}, {"traffic_weight": 8}, {}):
        cluster.tables["sat-01"].pop("traffic_weight", None)
        cluster.tables["sat-01"] |= settings
        cluster.write_cluster()
        assert apply_fleet(cluster)["changed"] == ["sat-01"]


@pytest.mark.parametrize("state", ["unreachable", "out_of_service"])
def test_apply_names_a_silent_station_that_would_know_no_gateway(cluster, state):
    cluster.start_fleet()
    if state == "out_of_service":
        cluster.run_command("gs-01", "drain", "--wait")
    cluster.kill_nodes("gs-01")
    wait_until(lambda: list_nodes(cluster)["gs-01"]["state"] == state)
    cluster.tables["archive-1"]["ground_address"] = cluster.add_forwarder(
        socket.SOCK_STREAM, "archive-1"
    ).address
    cluster.write_cluster()
    assert "gs-01 is silent" in read_refusal(cluster)
    assert apply_fleet(cluster, "--force")["changed"] == ["archive-1"]


def test_last_link_changes_to_plain_ltp_only_after_the_restart_for_another(cluster):
    cluster.add_table("gs-02", 12)
    cluster.start_fleet()
    paths = {node: cluster.get_data_directory(node) / "fleet_document" for node in ("sat-01", "gs-02")}
    wait_until(lambda: all(path.exists() for path in paths.values()))
    first_documents = {node: path.read_bytes() for node, path in paths.items()}
    cluster.links = [{"from": "sat-01", "to": "gs-02", "protocol": "plain-ltp"}]
    cluster.write_cluster()
    apply_fleet(cluster)
    wait_until(lambda: list_nodes(cluster)["sat-01"].get("needs_restart"))
    cluster.links.append({"from": "sat-01", "to": "gs-01", "protocol": "plain-ltp"})
    cluster.write_cluster()
    assert "Restart sat-01 first" in read_refusal(cluster)
    wait_until(lambda: all(path.read_bytes() != first_documents[node] for node, path in paths.items()))
    cluster.kill_nodes(*paths)
    cluster.start_nodes(*paths)
    wait_until(lambda: not list_nodes(cluster)["sat-01"].get("needs_restart"))
    assert apply_fleet(cluster)["changed"] == ["sat-01"]


def test_refused_apply_leaves_no_change_behind(cluster):
    cluster.start_fleet()
    token = cluster.run_command("archive-1", "token", "create", "reader", "--role", "read").stdout.strip()
    del cluster.tables["sat-02"]
    cluster.write_cluster()
    arguments = ("fleet", "apply", "--remove", "sat-02")
    cluster.run_command("archive-1", *arguments, env=os.environ | {"OBT_TOKEN": token}, expected_status=1)
    assert "--remove sat-02" in read_refusal(cluster)


def test_rotated_key_is_private_and_survives_the_rollback_of_the_key_directory(cluster):
    cluster.start_fleet()
    rotate_keys(cluster)
    wait_until(lambda: not list_outdated_nodes(cluster))
    key_directory = cluster.get_machine_directory("sat-01") / "keys/sat-01"
    cluster.kill_nodes("sat-01")
    remove_path(key_directory)
    copy_path(cluster.directory / "keys/sat-01", key_directory)
    cluster.start_nodes("sat-01")
    cluster.publish_file("a")
    wait_until((key_directory / "fleet_state").exists)
    cluster.wipe_node("sat-01")
    (key_directory / "fleet_state").chmod(0o644)
    cluster.start_nodes("sat-01")
    assert stat.S_IMODE((key_directory / "fleet_state").stat().st_mode) == 0o600
    cluster.publish_file("b")


def test_archive_node_starts_after_the_loss_of_every_payload_key(cluster):
    cluster.start_fleet()
    cluster.wipe_node("archive-1")
    push = cluster.submit_file("a")
    remove_path(cluster.get_machine_directory("archive-1"))
    for path in list(cluster.directory.glob("keys/**/payload_keys")):
        path.unlink()
    cluster.run_tool("keygen")
    cluster.start_nodes("archive-1")
    apply_fleet(cluster)
    cluster.wait_for_file(push)
