"""Pulls that satellites serve to one another, and standbys, on real processes."""

import os
import re
from pathlib import Path

import pytest
from command_support import hash_file
from lab_support import OBT_0_4_0, OLD_OBT, Cluster, wait_until, write_scenario, write_table
from mixed_cluster import MixedCluster, requires_old_release
from test_compression import write_checkpoint

# The ground then needs a minute for a checkpoint, so it cannot overtake a neighbor that answers late.
with_slow_uplink = pytest.mark.parametrize("chain", [0.2], indirect=True)


@pytest.fixture
def chain(request, tmp_path):
    """sat-01 has the only pass, whose uplink_mbps is the parameter. sat-02 relays between it and sat-03."""
    scenario = write_scenario(
        tmp_path / "scenario",
        nodes=("sat-01", "sat-02", "sat-03", "gs-01", "archive-1"),
        contacts=(f"sat-01,gs-01,0,3600,200,{getattr(request, 'param', 10)},1,5,1",),
    )
    rows = ["sat-01,sat-02,0,3600,200", "sat-02,sat-03,0,3600,200"]
    write_table(scenario / "crosslink_plan.csv", "node,peer,start,end,mbps", rows)
    write_table(
        scenario / "crosslinks.csv",
        "node,peer,start,end,mbps,loss_percent,delay_ms",
        [f"{row},0.5,5" for row in rows],
    )
    cluster = Cluster(scenario, tmp_path / "output")
    yield cluster
    cluster.stop_processes()


def pull_object(chain, node, name):
    return chain.run_json(node, "pull", name, "--stream", "files", "--wait", "--timeout", 120)


def push_step(chain, step):
    path = write_checkpoint(chain.directory, step)
    chain.run_json("sat-01", "push", path, "--stream", "job", "--wait")
    return path


def list_inbox_files(chain, node):
    return sorted(path.name for path in (chain.directory / "data" / node / "inbox").glob("standby/*/*"))


@with_slow_uplink
def test_restore_comes_from_its_source_and_the_ground_learns_that(chain):
    path = push_step(chain, 1)
    pull = pull_object(chain, "sat-03", "objects/sat-01/job/latest")
    assert hash_file(Path(pull["path"])) == hash_file(path)
    assert pull["neighbor_bytes"] == {"sat-01": path.stat().st_size}
    ground_status = chain.run_json("archive-1", "wait", pull["id"], "--timeout", 120)
    assert ground_status["neighbor_bytes"] == pull["neighbor_bytes"]
    assert re.search(r"from neighbors +sat-01", chain.run_command("sat-03", "status", pull["id"]).stdout)


def test_file_that_a_job_has_changed_is_not_passed_on(chain, tmp_path):
    (tmp_path / "shard").write_bytes(os.urandom(4_500_000))  # The holder notices only after its first 4 MiB.
    chain.run_json("archive-1", "put", tmp_path / "shard", "shard")
    with Path(pull_object(chain, "sat-01", "shard")["path"]).open("r+b") as held_file:
        held_file.write(b"changed")
    pull = pull_object(chain, "sat-02", "shard")
    assert hash_file(Path(pull["path"])) == hash_file(tmp_path / "shard")
    assert "neighbor_bytes" not in pull


@with_slow_uplink
def test_standby_follows_a_stream_until_its_request_is_removed(chain):
    target = ("--to", "sat-01", "--stream", "standby")
    (chain.directory / "manual").write_text("a pull of the user")
    chain.run_json("archive-1", "put", chain.directory / "manual", "manual")
    chain.run_json("sat-01", "pull", "manual", "--stream", "standby", "--wait")
    standby = chain.run_json("archive-1", "standby", "set", "sat-03/job", *target, "--keep", 1)
    assert chain.run_json("archive-1", "standby", "list")["standbys"] == [standby]
    for step in (1, 2):
        path = write_checkpoint(chain.directory, step)
        chain.run_json("sat-03", "push", path, "--stream", "job", "--wait")
        wait_until(lambda name=path.name: list_inbox_files(chain, "sat-01") == ["manual", name])
    pulls = [pull for pull in chain.run_json("sat-01", "status")["transfers"] if pull["name"] != "manual"]
    assert [pull["neighbor_bytes"] for pull in pulls] == [{"sat-03": path.stat().st_size}] * 2

    assert chain.run_json("archive-1", "standby", "remove", *target) == standby
    assert chain.run_json("archive-1", "standby", "list")["standbys"] == []
    for node, arguments, message in (
        ("archive-1", ("remove", *target), "has no standing request"),
        ("archive-1", ("set", "gs-01/job", *target), "is not an orbital node"),
        ("archive-1", ("set", "sat-03/job", *target, "--keep", 0), "keep=0"),
        ("sat-01", ("list",), "call an archive node"),
    ):
        assert message in chain.run_command(node, "standby", *arguments, expected_status=1).stderr


def test_standby_returns_to_the_previous_checkpoint_when_the_newest_is_deleted(chain):
    chain.run_json(
        "archive-1", "standby", "set", "sat-01/job", "--to", "sat-01", "--stream", "standby", "--keep", 1
    )
    for name in ("good", "diverged", "diverged-again"):
        (chain.directory / name).write_text(name)
        push = chain.run_json("sat-01", "push", chain.directory / name, "--stream", "job", "--wait")
        wait_until(lambda name=name: list_inbox_files(chain, "sat-01") == [name])
        if name != "good":
            chain.run_json("archive-1", "rm", push["id"])
            wait_until(lambda: list_inbox_files(chain, "sat-01") == ["good"])


def test_standby_follows_its_source_with_storage_for_only_the_kept_files(tmp_path):
    scenario = write_scenario(tmp_path / "scenario", node_settings={"sat-01": 'storage_bytes = "3500kB"'})
    cluster = Cluster(scenario, tmp_path / "output")
    try:
        cluster.run_json("archive-1", "standby", "set", "sat-01/job", "--to", "sat-01", "--stream", "standby")
        for names in (["a"], ["a", "b"], ["b", "c"], ["c", "d"]):
            (tmp_path / names[-1]).write_bytes(os.urandom(1_000_000))
            cluster.run_json("sat-01", "push", tmp_path / names[-1], "--stream", "job", "--wait")
            wait_until(lambda names=names: list_inbox_files(cluster, "sat-01") == names)
    finally:
        cluster.stop_processes()


@requires_old_release
def test_upgraded_standby_deletes_its_earlier_checkpoints(tmp_path):
    cluster = MixedCluster(tmp_path, old_binary=OBT_0_4_0)
    cluster.new_binary = OLD_OBT
    target = ("--to", "sat-01", "--stream", "standby")
    try:
        cluster.start_nodes(*cluster.nodes)
        cluster.upgrade_nodes("archive-1", "gs-01")
        cluster.publish_file("manual")
        cluster.run_command("archive-1", "pull", "objects/sat-01/s/1", *target, "--idempotency-key", "k")
        cluster.publish_file("a")
        cluster.run_json("archive-1", "standby", "set", "sat-01/s", *target, "--keep", 1)
        wait_until(lambda: cluster.run_json("archive-1", "status")["counts"]["visible"] == 4)
        assert list_inbox_files(cluster, "sat-01") == ["a", "manual"]
        cluster.upgrade_all_to_current_release()
        cluster.publish_file("b")
        wait_until(lambda: list_inbox_files(cluster, "sat-01") == ["b", "manual"])
    finally:
        cluster.kill_nodes(*cluster.processes)


def test_group_selector_on_a_satellite_names_the_archive_node(chain):
    result = chain.run_command("sat-01", "ls", "groups/job/latest", expected_status=2)
    assert "only an archive node" in result.stderr
    chain.run_command("sat-01", "ls", "groups")
