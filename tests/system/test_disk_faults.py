"""Lost disk blocks, and starts on an empty or an older disk."""

import os
import shutil

import pytest
from command_support import hash_file, push_path, write_random_file
from lab_support import REPOSITORY, run_obt, start_obt, wait_until
from release_fixture import FixtureCluster, pull_shard

BLOCK_BYTES = 4096
NODES = ("sat-01", "gs-01", "archive-1")
DAMAGED_BLOCKS = {
    "zeroed": bytes(BLOCK_BYTES),
    "garbage": b"?" + os.urandom(BLOCK_BYTES - 1),
    "unreadable": b"UNREADABLE BLOCK".ljust(BLOCK_BYTES),  # See unreadable_blocks.cpp.
}


@pytest.fixture
def fleet(tmp_path, monkeypatch, preload_library):
    """The three nodes of `obt init`, not yet started."""
    run_obt("init", tmp_path / "fleet")
    run_obt("keygen", "--cluster", tmp_path / "fleet/cluster.toml")
    monkeypatch.setenv("LD_PRELOAD", str(preload_library))
    with FixtureCluster(tmp_path / "fleet") as cluster:
        yield cluster


def get_data_directory(fleet, node):
    return fleet.directory / "data" / node


def start_nodes(fleet, *nodes):
    for node in nodes:
        fleet.start_node(node)


def damage_block(path, block_index, fault):
    with path.open("r+b") as file:
        file.seek(block_index * BLOCK_BYTES)
        file.write(DAMAGED_BLOCKS[fault][: path.stat().st_size - file.tell()])


def list_problem_kinds(fleet, node):
    return {problem["kind"] for problem in fleet.run_json(node, "status")["problems"]}


def wait_until_published(fleet, transfer):
    fleet.run_command("sat-01", "wait", transfer["id"], "--timeout", 60)
    assert hash_file(fleet.run_json("archive-1", "status", transfer["id"])["path"]) == transfer["sha256"]


def count_held_bytes(fleet, node, transfer):
    custodians = fleet.run_json("sat-01", "status", transfer["id"])["custodians"]
    return sum(custodian["bytes"] for custodian in custodians if custodian["node"] == node)


@pytest.mark.parametrize("fault", DAMAGED_BLOCKS)
@pytest.mark.parametrize("file_fraction", [0, 0.5])
def test_one_lost_block_in_every_file_loses_no_transfer(fleet, tmp_path, fault, file_fraction):
    start_nodes(fleet, *NODES)
    shard = write_random_file(tmp_path / "shard")
    fleet.run_command("archive-1", "put", shard, "shard")
    pull_shard(fleet, "shard", "--wait")
    transfers = [push_path(fleet, shard, "--wait")]
    fleet.kill_node("gs-01")
    for index, size_bytes in enumerate([10] * 8 + [17_000, 200_000, 300_000, 3_000_000]):
        transfers.append(push_path(fleet, write_random_file(tmp_path / f"file-{index}", size_bytes)))
    fleet.kill_node("sat-01")
    fleet.kill_node("archive-1")

    for path in (fleet.directory / "data").rglob("*"):
        if path.is_file() and path.stat().st_nlink == 1:
            damage_block(path, int(path.stat().st_size * file_fraction) // BLOCK_BYTES, fault)
    start_nodes(fleet, *NODES)
    for transfer in transfers:
        wait_until_published(fleet, transfer)
    pulled = fleet.run_json("sat-01", "wait", pull_shard(fleet, "shard")["id"], "--timeout", 60)
    assert (pulled["sequence"], hash_file(pulled["path"])) == (2, hash_file(shard))
    assert not list(fleet.directory.glob("data/*/quarantine"))


def test_unreadable_block_at_a_station_is_supplied_again(fleet, tmp_path):
    start_nodes(fleet, "sat-01", "gs-01")
    transfer = push_path(fleet, write_random_file(tmp_path / "file", 3_000_000))
    wait_until(lambda: count_held_bytes(fleet, "gs-01", transfer) == transfer["size_bytes"])
    [path] = get_data_directory(fleet, "gs-01").glob("payload/*.data")
    damage_block(path, 100, "unreadable")
    fleet.start_node("archive-1")
    wait_until_published(fleet, transfer)


def test_unreadable_source_fails_with_the_cause_and_resumes_if_the_disk_recovers(fleet, tmp_path):
    start_nodes(fleet, "sat-01", "archive-1")
    source = write_random_file(tmp_path / "file", 3_000_000)
    transfer = push_path(fleet, source)
    [path] = get_data_directory(fleet, "sat-01").glob("payload/*.data")
    stored_bytes = path.read_bytes()
    fleet.kill_node("sat-01")  # It may have read ahead.
    for block_index in range(100):
        damage_block(path, block_index, "unreadable")
    start_nodes(fleet, "sat-01", "gs-01")
    status = fleet.run_json("sat-01", "wait", transfer["id"], "--timeout", 60, expected_status=5)
    assert status["state"] == "failed"
    assert f"{path.name}: Input/output error" in status["reason"]

    with path.open("r+b") as file:
        file.write(stored_bytes)
    wait_until(lambda: fleet.run_json("sat-01", "status", transfer["id"])["state"] == "visible")
    wait_until_published(fleet, transfer)


def test_idle_node_repairs_its_stored_data(fleet, tmp_path):
    fleet.start_node("sat-01")
    push_path(fleet, write_random_file(tmp_path / "file", 3_000_000))
    [data_path] = get_data_directory(fleet, "sat-01").glob("payload/*.data")
    paths = [data_path.with_suffix(suffix) for suffix in (".data", ".states", ".parity")]
    paths += get_data_directory(fleet, "sat-01").glob("journal/*.log")
    expected_blocks = [path.read_bytes()[:BLOCK_BYTES] for path in paths]
    for path in paths:
        damage_block(path, 0, "unreadable")
    wait_until(lambda: [path.read_bytes()[:BLOCK_BYTES] for path in paths] == expected_blocks)


def test_payload_without_a_record_is_quarantined_and_reported(fleet, tmp_path):
    fleet.start_node("sat-01")
    transfer = push_path(fleet, write_random_file(tmp_path / "file", 3_000_000))
    directory = get_data_directory(fleet, "sat-01")
    wait_until(lambda: not list(directory.glob("payload/*.pending")))
    fleet.kill_node("sat-01")
    for path in directory.glob("journal/*.log"):
        path.write_bytes(bytes(path.stat().st_size))
    fleet.start_node("sat-01")
    assert [hash_file(path) for path in directory.glob("quarantine/*/*.data")] == [transfer["sha256"]]
    wait_until(lambda: "quarantined_files" in list_problem_kinds(fleet, "sat-01"))


def test_gateway_learns_that_an_idle_stations_problem_has_cleared(fleet):
    quarantine = get_data_directory(fleet, "gs-01") / "quarantine"
    write_random_file(quarantine / "1" / "000000000001.data")
    start_nodes(fleet, "archive-1", "gs-01")
    wait_until(lambda: "quarantined_files" in list_problem_kinds(fleet, "archive-1"))
    shutil.rmtree(quarantine)
    wait_until(lambda: "quarantined_files" not in list_problem_kinds(fleet, "archive-1"))


def start_new_fleet(fleet):
    start_nodes(fleet, *NODES)
    wait_until(lambda: not any("disk" in kind for node in NODES for kind in list_problem_kinds(fleet, node)))


def test_empty_disk_is_a_problem_until_another_node_confirms_that_it_is_the_first(fleet):
    for _ in range(2):
        fleet.start_node("sat-01")
        assert "empty_disk" in list_problem_kinds(fleet, "sat-01")
        fleet.kill_node("sat-01")
    start_new_fleet(fleet)


@pytest.mark.parametrize("node", NODES)
def test_start_on_a_bare_mount_point_is_reported(fleet, tmp_path, node):
    start_new_fleet(fleet)
    fleet.kill_node(node)
    get_data_directory(fleet, node).rename(tmp_path / "unmounted")
    fleet.start_node(node)
    wait_until(
        lambda: all("disk_replaced" in list_problem_kinds(fleet, name) for name in (node, "archive-1"))
    )


@pytest.mark.parametrize("node", NODES)
def test_start_on_an_older_disk_is_reported(fleet, tmp_path, node):
    directory = get_data_directory(fleet, node)
    start_new_fleet(fleet)
    fleet.kill_node(node)
    shutil.copytree(directory, tmp_path / "backup")
    log_path = tmp_path / "log"
    with log_path.open("w") as log:
        process = start_obt("serve", "--cluster", fleet.cluster_file, "--node", node, stderr=log)
    fleet.callback(process.kill)
    wait_until(lambda: "event=disk_remembered" in log_path.read_text())
    process.kill()
    process.wait()
    assert "disk_rolled_back" not in log_path.read_text()

    shutil.rmtree(directory)
    (tmp_path / "backup").rename(directory)
    fleet.start_node(node)
    wait_until(
        lambda: all("disk_rolled_back" in list_problem_kinds(fleet, name) for name in (node, "archive-1"))
    )


def test_service_waits_for_its_mounts():
    lines = (REPOSITORY / "packaging/obt@.service").read_text().split("[Service]")[0].splitlines()
    assert "RequiresMountsFor=/var/lib/obt/%i /var/lib/obt/archive" in lines
