"""A fleet of release 0.5.0 during its upgrade: the gateways together, then stations, then satellites."""

import os
from pathlib import Path

import pytest
from archive_cluster import remove_path
from command_support import read_tree, write_random_file
from lab_support import OBT_0_4_0, OLD_OBT, wait_until
from mixed_cluster import MixedCluster, requires_old_release
from test_compression import write_checkpoint
from test_pull_contents import put_shard, request_pull
from test_store_restore import create_backup, restore_backup, wait_for_state

pytestmark = requires_old_release
GATEWAYS = ("archive-1", "archive-2")
SATELLITES = ("sat-01", "sat-02")
with_old_satellite = pytest.mark.parametrize("cluster", ["archive-1", "archive-1 gs-01"], indirect=True)


@pytest.fixture
def old_cluster(tmp_path):
    cluster = MixedCluster(tmp_path)
    yield cluster
    cluster.kill_nodes(*cluster.processes)


@pytest.fixture
def cluster(request, old_cluster):
    """The parameter names the upgraded nodes. A push and a pull have run before and after the upgrade."""
    cluster = old_cluster
    cluster.start_nodes(*cluster.nodes)
    cluster.publish_file("a")
    put_shard(cluster, b"a")
    pull_shard(cluster)
    for node in request.param.split():
        cluster.upgrade_nodes(node)
    assert (cluster.publish_file("b")["sequence"], pull_shard(cluster)) == (2, 2)
    return cluster


def pull_shard(cluster):
    return cluster.wait_for_file(cluster.run_json("sat-01", "pull", "shard", "--stream", "s"))["sequence"]


def read_visible_file(cluster, node, transfer):
    path = Path(cluster.run_json(node, "wait", transfer["id"], "--timeout", 60)["path"])
    return read_tree(path) if path.is_dir() else path.read_bytes()


def check_transfers(cluster, satellite, step):
    """Runs each kind of transfer once. `step` counts the calls for `satellite`, from 1."""

    def submit_transfer(*arguments, node=satellite):
        arguments += ("--to", satellite) if node != satellite else ()
        reply = cluster.run_json(node, *arguments)
        return reply["transfers"][0] if node != satellite else reply

    def wait_for_pull(transfer):
        wait_until(lambda: cluster.get_status(transfer, satellite).get("state"))
        return read_visible_file(cluster, satellite, transfer)

    checkpoint = write_checkpoint(cluster.directory, step, weight_count=100_000)
    tree = write_random_file(cluster.directory / "tree/weights").parent
    pushes = [submit_transfer("push", path, "--stream", path.stem[:4]) for path in (checkpoint, tree)]
    for push, expected in zip(pushes, (checkpoint.read_bytes(), read_tree(tree)), strict=True):
        assert read_visible_file(cluster, satellite, push) == expected
        assert cluster.get_status(push, satellite)["sequence"] == step
    gateway = GATEWAYS[step % 2]
    restore = submit_transfer("pull", f"objects/{satellite}/step/latest", "--stream", "restores")
    assert wait_for_pull(restore) == checkpoint.read_bytes()
    for size_bytes, node in ((1000, satellite), (100_000, gateway)):
        name, content = f"{satellite}/{step}/{size_bytes}", os.urandom(size_bytes)
        put_shard(cluster, content, name, gateway)
        arguments = ("pull", name, "--stream", "shards", "--idempotency-key", name)
        pull = submit_transfer(*arguments, node=node)
        assert wait_for_pull(pull) == content
        first_name = f"{satellite}/1/{size_bytes}"  # The old release has stored its key.
        repetition = ("pull", first_name, "--stream", "shards", "--idempotency-key", first_name)
        assert wait_for_pull(submit_transfer(*repetition, node=node))
        if node != satellite:
            assert submit_transfer(*arguments, node=node)["id"] == pull["id"]
    assert len(cluster.run_json(satellite, "status", "--stream", "shards")["transfers"]) == 2 * step


def check_commands(cluster, satellite, step):
    """A pull of a missing shard stays pending until it is abandoned."""
    gateway = GATEWAYS[step % 2]
    pull = cluster.run_json(satellite, "pull", "missing", "--stream", "commands", expected_status=None)
    wait_until(lambda: cluster.get_status(pull, gateway).get("state") == "failed")
    for node, priority in ((gateway, 5), (satellite, 2), (gateway, 7)):
        cluster.run_command(node, "priority", pull["id"], priority)
        for observer in (satellite, gateway):
            wait_until(lambda n=observer, p=priority: cluster.get_status(pull, n)["priority"] == p)
    cluster.run_command(gateway, "abandon", pull["id"])
    wait_until(lambda: cluster.get_status(pull, satellite)["state"] == "abandoned")


def test_fleet_works_at_each_step_of_the_upgrade(old_cluster):
    cluster = old_cluster
    cluster.configure_nodes(
        {"sat-01": 1, "sat-02": 2, "gs-01": 11, "gs-02": 12, "archive-1": 21, "archive-2": 22}
    )
    plan = cluster.directory / "plan.csv"
    plan.write_text(plan.read_text().replace("sat-02,gs-01", "sat-02,gs-02"))
    cluster.start_nodes(*cluster.nodes)
    for step, nodes in enumerate([(), GATEWAYS, ["gs-01"], ["gs-02"], ["sat-01"], ["sat-02"]], start=1):
        if nodes:
            cluster.upgrade_nodes(*nodes)
        for satellite in SATELLITES:
            check_transfers(cluster, satellite, step)
            check_commands(cluster, satellite, step)
    assert cluster.run_json("archive-1", "verify")["verified_count"] == 24


@with_old_satellite
def test_transfers_continue_after_a_restore(cluster):
    create_backup(cluster)
    lost = cluster.publish_file("c")
    pull_shard(cluster)
    restore_backup(cluster, "restored")
    cluster.accept_rollback()
    assert (cluster.publish_file("d")["sequence"], pull_shard(cluster)) == (4, 4)
    wait_for_state(cluster, lost, "failed")


@with_old_satellite
def test_gateway_with_an_empty_disk_continues(cluster):
    cluster.wipe_node("archive-1")
    cluster.start_nodes("archive-1")
    assert (cluster.publish_file("c")["sequence"], pull_shard(cluster)) == (3, 3)


@with_old_satellite
def test_keyed_pull_in_orbit_ends_after_its_shard_was_replaced(cluster):
    arguments = ("shard", "--idempotency-key", "key", "--wait")
    request_pull(cluster, *arguments, node="sat-01")
    put_shard(cluster, b"replaced")
    assert request_pull(cluster, *arguments, node="sat-01")["state"] == "visible"
    assert pull_shard(cluster) == 3


@pytest.mark.parametrize("cluster", ["", "archive-1", "archive-1 gs-01"], indirect=True)
def test_pending_pulls_and_commands_survive_the_next_upgrade(cluster):
    contents = [os.urandom(300_000) for _ in range(3)]
    cluster.kill_nodes("sat-01")
    pulls = []
    for content in contents:
        put_shard(cluster, content)
        pulls.append(request_pull(cluster, "shard", "--idempotency-key", "key"))
    restore = request_pull(cluster, "objects/sat-01/s/latest")
    cluster.run_command("archive-1", "priority", pulls[2]["id"], 5)
    cluster.run_command("archive-1", "abandon", pulls[1]["id"], "--predecessors")
    cluster.start_nodes("sat-01")
    cluster.upgrade_nodes(
        next(node for node in reversed(cluster.nodes) if node not in cluster.upgraded_nodes)
    )
    cluster.run_command("archive-1", "wait", restore["id"], "--timeout", 60)
    assert request_pull(cluster, "shard", "--idempotency-key", "key")["id"] == pulls[2]["id"]
    paths = sorted(cluster.get_data_directory("sat-01").glob("inbox/ground/*/*"))
    assert [path.read_bytes() for path in paths] == [*contents[1:], b"b"]
    assert paths[-1].name == "b"
    assert cluster.get_status(pulls[2], "sat-01")["priority"] == 5


@with_old_satellite
def test_old_node_confirms_a_priority_after_one_that_came_with_the_offer(cluster):
    cluster.kill_nodes("sat-01")
    pull = request_pull(cluster, "missing", expected_status=None)
    cluster.run_command("archive-1", "priority", pull["id"], 5)
    cluster.start_nodes("sat-01")
    wait_until(lambda: cluster.get_status(pull, "sat-01").get("priority") == 5)
    cluster.run_command("archive-1", "priority", pull["id"], 7)
    wait_until(lambda: cluster.get_status(pull, "sat-01")["priority"] == 7)
    cluster.publish_file("c")  # Its round trip also carries the confirmation.
    cluster.run_command("sat-01", "priority", pull["id"], 9)
    wait_until(lambda: cluster.get_status(pull)["priority"] == 9)


def set_priority(cluster, pull, node, priority):
    cluster.run_command(node, "priority", pull["id"], priority)
    for observer in ("sat-01", "archive-1"):
        wait_until(lambda name=observer: cluster.get_status(pull, name).get("priority") == priority)


def request_missing_shard(cluster):
    pull = request_pull(cluster, "missing", node="sat-01", expected_status=None)
    wait_until(lambda: cluster.get_status(pull).get("state") == "failed")
    return pull


@pytest.fixture(params=[OLD_OBT, OBT_0_4_0], ids=["0.5.0", "0.4.0"])
def released_cluster(request, tmp_path):
    cluster = MixedCluster(tmp_path, old_binary=request.param)
    yield cluster
    cluster.kill_nodes(*cluster.processes)


def test_stored_command_is_not_applied_again_and_precedes_new_ones(released_cluster):
    cluster = released_cluster
    cluster.start_nodes(*cluster.nodes)
    pull = request_missing_shard(cluster)
    set_priority(cluster, pull, "archive-1", 5)
    set_priority(cluster, pull, "sat-01", 9)
    cluster.wipe_node("archive-1")
    steps = [[node] for node in reversed(cluster.nodes)] if cluster.old_binary == OLD_OBT else [cluster.nodes]
    for index, nodes in enumerate(steps):
        cluster.upgrade_nodes(*nodes)
        cluster.publish_file(f"file-{index}")  # Its round trip would also carry a command.
        assert cluster.get_status(pull, "sat-01")["priority"] == 9
        wait_until(lambda: cluster.get_status(pull)["priority"] == 9)
    set_priority(cluster, pull, "archive-1", 3)


@pytest.mark.parametrize("cluster", ["archive-1", "archive-1 gs-01 sat-01"], indirect=True)
def test_priority_applies_after_an_unnoticed_loss_of_the_command_log(cluster):
    pull = request_missing_shard(cluster)
    for priority in (1, 2, 3):
        set_priority(cluster, pull, "archive-1", priority)
    for node in ("archive-1", "gs-01"):  # Both remember the log's position.
        cluster.wipe_node(node)
    remove_path(cluster.store / "logs/commands")
    cluster.start_nodes("archive-1", "gs-01")
    wait_until(lambda: cluster.get_status(pull).get("priority") == 3)
    set_priority(cluster, pull, "archive-1", 4)
