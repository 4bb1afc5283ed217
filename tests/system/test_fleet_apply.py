"""`obt fleet apply`, in a fleet whose nodes each have a cluster file and a key directory of their own."""

import datetime
import os
import signal

import pytest
from archive_cluster import ArchiveCluster, copy_path, remove_path
from lab_support import OBT_0_4_0, PLAN_HEADER, find_free_port, start_obt, wait_until
from mixed_cluster import MixedCluster, requires_old_release
from test_encryption import find_on_station, list_samples, push_content, read_published_file, wait_for_station


class DeployedCluster(ArchiveCluster):
    """A node gets its files at its first start, and none later."""

    def get_machine_directory(self, node):
        return self.directory / "machines" / node

    def start_command(self, node, *arguments, **options):
        if arguments[0] != "serve":
            return super().start_command(node, *arguments, **options)
        machine = self.get_machine_directory(node)
        if not machine.exists():
            for path in (self.cluster_file, *self.directory.glob("*.csv"), self.directory / "keys" / node):
                copy_path(path, machine / path.relative_to(self.directory))
            (self.directory / "data").mkdir(exist_ok=True)
            for name in ("data", "archive"):
                (machine / name).symlink_to(self.directory / name)
        return start_obt(*arguments, "--cluster", machine / "cluster.toml", "--node", node, **options)


@pytest.fixture
def cluster(tmp_path):
    cluster = DeployedCluster(tmp_path, None)
    try:
        cluster.start_nodes(*cluster.nodes)
        yield cluster
    finally:
        cluster.kill_nodes(*cluster.processes)


def add_node(cluster, name, node_id, role):
    with cluster.cluster_file.open("a") as file:
        file.write(
            f'[[nodes]]\nname = "{name}"\nid = {node_id}\nrole = "{role}"\n'
            f'listen = "127.0.0.1:{find_free_port()}"\napi = "127.0.0.1:{find_free_port()}"\n'
        )
    cluster.run_tool("keygen")


def remove_node(cluster, name):
    tables = cluster.cluster_file.read_text().split("[[nodes]]\n")
    cluster.cluster_file.write_text("[[nodes]]\n".join(table for table in tables if f'"{name}"' not in table))


def load_plan(cluster, *contacts):
    start = datetime.datetime.now(datetime.UTC)
    end = start + datetime.timedelta(hours=1)
    rows = [f"{node},{station},{start.isoformat()},{end.isoformat()},100,20" for node, station in contacts]
    (cluster.directory / "loaded.csv").write_text("\n".join([PLAN_HEADER, *rows, ""]))
    cluster.run_command("archive-1", "plan", "load", cluster.directory / "loaded.csv")


def apply_fleet(cluster, *options):
    return cluster.run_json("archive-1", "fleet", "apply", *options)


def read_refusal(cluster, *options):
    return cluster.run_command("archive-1", "fleet", "apply", *options, expected_status=1).stderr


def list_nodes(cluster):
    return {node["name"]: node for node in cluster.run_json("archive-1", "status")["nodes"]}


def list_outdated_nodes(cluster):
    return [name for name, node in list_nodes(cluster).items() if not node["has_current_fleet"]]


def reload_key_directory(cluster, node):
    for path in (cluster.directory / "keys" / node).iterdir():
        copy_path(path, cluster.get_machine_directory(node) / "keys" / node / path.name)
    cluster.processes[node].send_signal(signal.SIGHUP)


def rotate_keys(cluster, *options, silent_nodes=()):
    apply_fleet(cluster, "--rotate")
    wait_until(lambda: apply_fleet(cluster, *options)["rotating"] == list(silent_nodes))


def test_added_station_and_satellite_need_no_file_on_any_other_node(cluster):
    apply_fleet(cluster)
    public_keys = (cluster.directory / "keys/gs-01/public_keys").read_bytes()
    add_node(cluster, "gs-02", 12, "station")
    add_node(cluster, "sat-02", 2, "orbital")
    assert (cluster.directory / "keys/gs-01/public_keys").read_bytes() == public_keys
    assert apply_fleet(cluster)["added"] == ["sat-02", "gs-02"]
    assert "has not reached" in (text := cluster.run_command("archive-1", "status").stdout)
    assert "gs-02" in text.split("has not reached")[1].splitlines()[0]
    cluster.start_nodes("gs-02", "sat-02")
    load_plan(cluster, ("sat-01", "gs-02"), ("sat-02", "gs-02"))
    wait_until(lambda: not list_outdated_nodes(cluster))
    cluster.kill_nodes("gs-01")

    cluster.publish_file("a")
    cluster.run_command("sat-02", "push", cluster.cluster_file, "--stream", "s", "--timeout", 60)


def test_removed_station_stays_out_after_restarts_and_disk_losses(cluster):
    add_node(cluster, "gs-02", 12, "station")
    apply_fleet(cluster)
    cluster.start_nodes("gs-02")
    wait_until(lambda: not list_outdated_nodes(cluster))
    old_cluster_text = cluster.cluster_file.read_text()
    remove_node(cluster, "gs-01")
    assert apply_fleet(cluster, "--remove", "gs-01")["removed"] == ["gs-01"]
    assert apply_fleet(cluster, "--remove", "gs-01")["removed"] == []
    wait_until(lambda: list(list_nodes(cluster)) == ["sat-01", "gs-02", "archive-1"])
    wait_until(lambda: not list_outdated_nodes(cluster))
    cluster.publish_file("a")
    assert not cluster.list_problem_kinds() & {"node_unreachable", "peer_incompatible", "tcp_connect_failed"}

    cluster.kill_nodes("gs-02")
    for node in ("sat-01", "archive-1"):
        cluster.wipe_node(node)
    cluster.start_nodes("sat-01", "archive-1")
    transfer = cluster.submit_file("b")
    result = cluster.run_command("sat-01", "wait", transfer["id"], "--timeout", 2, expected_status=4)
    assert cluster.get_status(transfer, "sat-01")["custody_bytes"] == 0, result.stdout
    cluster.start_nodes("gs-02")
    apply_fleet(cluster)
    cluster.cluster_file.write_text(old_cluster_text)
    assert "was removed" in read_refusal(cluster)


def test_gateway_is_added_and_the_first_one_removed(cluster):
    apply_fleet(cluster)
    cluster.publish_file("a")
    add_node(cluster, "archive-2", 22, "archive")
    apply_fleet(cluster)
    cluster.start_nodes("archive-2")
    wait_until(lambda: not list_outdated_nodes(cluster))
    # The apply goes by the reports that archive-2 has, which may arrive later.
    wait_until(
        lambda: all(
            node.get("fleet_version") == 2
            for node in cluster.run_json("archive-2", "status")["nodes"]
            if node["role"] == "station"
        )
    )
    remove_node(cluster, "archive-1")
    assert cluster.run_json("archive-2", "fleet", "apply", "--remove", "archive-1")["removed"] == [
        "archive-1"
    ]
    assert cluster.publish_file("b")["sequence"] == 2
    wait_until(lambda: cluster.list_files(node="archive-2") == {1: "a", 2: "b"})


def test_first_document_can_remove_a_satellite(cluster):
    remove_node(cluster, "sat-01")
    assert "--remove sat-01" in read_refusal(cluster)
    assert apply_fleet(cluster, "--remove", "sat-01")["removed"] == ["sat-01"]
    wait_until(lambda: not list_outdated_nodes(cluster))
    assert list(list_nodes(cluster)) == ["gs-01", "archive-1"]


def test_satellite_that_missed_two_rotations_catches_up_and_rotates(cluster):
    apply_fleet(cluster)
    wait_until(lambda: not list_outdated_nodes(cluster))
    key_ids = [{name: node["key_id"] for name, node in list_nodes(cluster).items()}]
    cluster.kill_nodes("sat-01")
    for _ in range(2):
        rotate_keys(cluster, silent_nodes=["sat-01"])
        key_ids.append({name: node["key_id"] for name, node in list_nodes(cluster).items()})
    assert all(len({ids[name] for ids in key_ids}) == 3 for name in ("gs-01", "archive-1"))
    wait_until(lambda: list_outdated_nodes(cluster) == ["sat-01"])

    cluster.start_nodes("sat-01")
    cluster.publish_file("a")
    wait_until(lambda: not apply_fleet(cluster)["rotating"])
    assert list_nodes(cluster)["sat-01"]["key_id"] != key_ids[0]["sat-01"]
    cluster.wipe_node("gs-01")
    cluster.start_nodes("gs-01")
    cluster.publish_file("b")
    add_node(cluster, "sat-02", 2, "orbital")
    apply_fleet(cluster)
    cluster.start_nodes("sat-02")
    cluster.run_command("sat-02", "push", cluster.cluster_file, "--stream", "s", "--timeout", 60)


def test_node_that_has_lost_its_generated_key_returns_with_the_issued_one(cluster):
    rotate_keys(cluster)
    cluster.wipe_node("sat-01")
    remove_path(cluster.get_machine_directory("sat-01"))
    cluster.start_nodes("sat-01")
    assert apply_fleet(cluster, "--restore-key", "sat-01")["changed"] == ["sat-01"]
    cluster.publish_file("a")


def test_replaced_key_locks_out_whoever_has_the_old_one(cluster):
    apply_fleet(cluster)
    remove_path(cluster.directory / "keys/gs-01")
    assert apply_fleet(cluster)["changed"] == []
    cluster.run_tool("keygen")
    for options in ((), ("--force",), ("--restore-key", "gs-01")):
        assert "--replace-key gs-01" in read_refusal(cluster, *options)
    apply_fleet(cluster, "--replace-key", "gs-01")
    wait_until(lambda: "peer_incompatible" in cluster.list_problem_kinds())
    cluster.kill_nodes("gs-01")
    remove_path(cluster.get_machine_directory("gs-01"))
    cluster.start_nodes("gs-01")
    cluster.publish_file("a")


def test_rotation_by_files_works_beside_the_document(cluster):
    apply_fleet(cluster)
    wait_until(lambda: not list_outdated_nodes(cluster))
    old_key_ids = {node["key_id"] for node in list_nodes(cluster).values()}
    for option in ("--rotate", "--rotate", "--retire"):
        wait_until(
            lambda option=option: cluster.run_tool("keygen", option, expected_status=None).returncode == 0
        )
        for node in cluster.processes:
            reload_key_directory(cluster, node)
        apply_fleet(cluster)
        cluster.publish_file(option.lstrip("-"))
    wait_until(lambda: not list_outdated_nodes(cluster))
    assert not old_key_ids & {node["key_id"] for node in list_nodes(cluster).values()}


def test_satellite_still_encrypts_after_it_has_lost_the_document_with_the_payload_key(tmp_path):
    cluster = DeployedCluster(tmp_path, None)
    try:
        cluster.remove_payload_key()
        cluster.start_nodes(*cluster.nodes)
        cluster.run_tool("keygen")
        reload_key_directory(cluster, "archive-1")
        wait_until(lambda: apply_fleet(cluster) and list_nodes(cluster)["sat-01"].get("encrypts_payloads"))
        wait_until((cluster.get_machine_directory("sat-01") / "keys/sat-01/fleet_state").exists)
        cluster.kill_nodes("gs-01", "archive-1")
        cluster.wipe_node("sat-01")
        cluster.start_nodes("sat-01")
        content = os.urandom(300_000)
        push = push_content(cluster, content)
        cluster.start_nodes("gs-01")
        wait_for_station(cluster, push)
        assert not any(find_on_station(cluster, list_samples(content)))
        cluster.start_nodes("archive-1")
        assert read_published_file(cluster, push) == content
    finally:
        cluster.kill_nodes(*cluster.processes)


def test_satellite_is_replaced_under_its_name_with_its_key_directory(cluster):
    apply_fleet(cluster)
    cluster.publish_file("a")
    cluster.wipe_node("sat-01")
    remove_path(cluster.get_machine_directory("sat-01"))
    cluster.cluster_file.write_text(cluster.cluster_file.read_text().replace("id = 1\n", "id = 2\n"))
    cluster.run_tool("keygen")
    assert "sat-01 with id=1" in read_refusal(cluster)
    apply_fleet(cluster, "--remove", "sat-01")
    cluster.kill_nodes("archive-1")
    cluster.start_nodes("archive-1", "sat-01")
    load_plan(cluster, ("sat-01", "gs-01"))
    assert cluster.publish_file("b")["sequence"] == 2


def test_outdated_cluster_file_removes_no_node(cluster):
    outdated_text = cluster.cluster_file.read_text()
    add_node(cluster, "sat-02", 2, "orbital")
    version = apply_fleet(cluster)["version"]
    current_text = cluster.cluster_file.read_text()
    cluster.cluster_file.write_text(outdated_text)
    for options in ((), ("--force",), ("--remove", "gs-01")):
        assert "--remove sat-02" in read_refusal(cluster, *options)
    cluster.cluster_file.write_text(current_text)
    for name in ("sat-02", "sat-03"):
        assert f"--remove {name}: that is no member" in read_refusal(cluster, "--remove", name)
    assert apply_fleet(cluster)["version"] == version


def test_satellite_with_a_pending_transfer_is_removed_only_by_force(cluster, tmp_path):
    cluster.kill_nodes("sat-01")
    (tmp_path / "shard").write_text("content")
    cluster.run_command("archive-1", "put", tmp_path / "shard", "shard")
    [pull] = cluster.run_json("archive-1", "pull", "shard", "--stream", "data", "--to", "sat-01")["transfers"]
    add_node(cluster, "sat-02", 2, "orbital")
    remove_node(cluster, "sat-01")
    (cluster.directory / "plan.csv").write_text(PLAN_HEADER + "\n")
    assert pull["id"] in read_refusal(cluster, "--remove", "sat-01")
    station_result = cluster.run_command("gs-01", "fleet", "apply", "--remove", "sat-01", expected_status=1)
    assert "pending transfers" in station_result.stderr
    assert "sat-01" in list_nodes(cluster)
    assert apply_fleet(cluster, "--remove", "sat-01", "--force")["removed"] == ["sat-01"]


def test_document_of_another_fleet_key_is_refused(cluster):
    remove_path(cluster.directory / "keys/fleet_secret_key")
    assert "this node trusts" in read_refusal(cluster)
    assert cluster.run_json("archive-1", "status")["fleet_version"] == 0


@requires_old_release
def test_node_of_an_unsupported_release_is_a_problem_until_its_upgrade(tmp_path):
    cluster = MixedCluster(tmp_path, old_binary=OBT_0_4_0)
    try:
        cluster.start_nodes("gs-01")
        cluster.upgrade_nodes("archive-1")
        wait_until(lambda: "node_too_old" in cluster.list_problem_kinds())
        cluster.upgrade_nodes("gs-01")
        wait_until(lambda: "node_too_old" not in cluster.list_problem_kinds())
    finally:
        cluster.kill_nodes(*cluster.processes)


@requires_old_release
def test_satellite_of_the_previous_release_follows_a_rotation(tmp_path):
    cluster = MixedCluster(tmp_path)
    try:
        cluster.start_nodes(*cluster.nodes)
        cluster.publish_file("a")
        cluster.upgrade_nodes("archive-1")
        cluster.upgrade_nodes("gs-01")
        apply_fleet(cluster, "--rotate")
        wait_until(lambda: not apply_fleet(cluster)["rotating"])
        cluster.publish_file("b")
        assert "message_rejected" not in cluster.list_problem_kinds()
        cluster.upgrade_nodes("sat-01")
        cluster.publish_file("c")
    finally:
        cluster.kill_nodes(*cluster.processes)


def test_satellite_without_a_fleet_key_catches_up_after_the_retirement_of_the_gateway_key(cluster):
    cluster.kill_nodes("sat-01")
    key_path = cluster.get_machine_directory("sat-01") / "keys/sat-01/fleet_key"
    key_path.unlink()
    apply_fleet(cluster, "--rotate")
    wait_until(lambda: apply_fleet(cluster, "--force")["rotating"] == ["sat-01"])
    cluster.start_nodes("sat-01")
    cluster.publish_file("a")
    wait_until(lambda: not apply_fleet(cluster)["rotating"])
    assert not key_path.exists()
