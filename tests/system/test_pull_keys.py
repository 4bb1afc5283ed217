"""One idempotency key is one request: each node id gets each shard once."""

import itertools
import json
import os
from pathlib import Path

import pytest
from archive_cluster import remove_path
from lab_support import OBT, OBT_0_4_0, OLD_OBT, run_obt, wait_until
from mixed_cluster import MixedCluster, requires_old_release
from shard_support import put_shard

GROUND_IDS = {"gs-01": 11, "archive-1": 21, "archive-2": 22}
GATEWAYS = ("archive-1", "archive-2")
# Release 0.4.0 hashed a data set's key from 185 bytes on for sat-01, and a single shard's from 250 on.
KEY_LENGTHS = (10, 184, 249, 256)
# The key's length, and whether the first request's token has prefixes. Its repetition has the other kind.
REQUESTS = tuple(itertools.product(KEY_LENGTHS, (False, True)))
with_first_releases = pytest.mark.parametrize(
    "cluster", ["current", pytest.param("0.4.0", marks=requires_old_release)], indirect=True
)


@pytest.fixture
def cluster(request, tmp_path):
    """The parameter names the release that every node runs at first."""
    binary = OBT if getattr(request, "param", "current") == "current" else OBT_0_4_0
    cluster = MixedCluster(tmp_path, old_binary=binary)
    cluster.configure_nodes({"sat-01": 1} | GROUND_IDS)
    yield cluster
    cluster.kill_nodes(*cluster.processes)


def select_current_release(cluster):
    cluster.tool_binary = OBT
    cluster.upgraded_nodes = {"sat-01", "sat-001", *GROUND_IDS}


def request_all(cluster, gateway, node, is_repetition):
    """Requests a data set and a single shard into the stream of each of REQUESTS. Returns the transfers."""
    name = os.urandom(4).hex()
    token = cluster.run_json(gateway, "token", "create", name, "--role", "submit", "--stream-prefix", "s")
    transfers = []
    for length, is_restricted in REQUESTS:
        stream = f"s-{length}-{is_restricted}"
        environment = os.environ | ({"OBT_TOKEN": token["token"]} if is_restricted != is_repetition else {})
        for index, target in enumerate(("set/", "single")):
            key = f"{index}{is_restricted}".ljust(length, "k")
            arguments = ("pull", target, "--stream", stream, "--to", node, "--idempotency-key", key)
            transfers += cluster.run_json(gateway, *arguments, env=environment)["transfers"]
    return transfers


def wait_until_visible(cluster, gateway, transfers):
    def list_visible_ids():
        listed = cluster.run_json(gateway, "status", "--state", "visible")["transfers"]
        return {transfer["id"] for transfer in listed}

    wait_until(lambda: list_visible_ids() >= set(list_ids(transfers)))


def list_ids(transfers):
    return [transfer["id"] for transfer in transfers]


def change_satellite(cluster, change):
    """Stops every node. Returns the satellite's new name."""
    cluster.kill_nodes(*cluster.processes)
    select_current_release(cluster)
    for parent in (cluster.directory / "keys", cluster.directory / "data"):
        if change == "rename":
            (parent / "sat-01").rename(parent / "sat-001")
        else:
            remove_path(parent / "sat-01")
    name, node_id = ("sat-001", 1) if change == "rename" else ("sat-01", 2)
    cluster.configure_nodes({name: node_id} | GROUND_IDS)
    return name


@with_first_releases
@pytest.mark.parametrize("gateway_disk", ["same", "new", "behind"])
@pytest.mark.parametrize("change", ["rename", "replacement", "replacement_with_pending_pulls"])
def test_each_id_gets_each_shard_once(cluster, change, gateway_disk):
    cluster.start_nodes(*cluster.nodes)
    for name in ("set/a", "set/b", "single"):
        put_shard(cluster, name, size_bytes=10)
    has_pending_pulls = change == "replacement_with_pending_pulls"
    cluster.kill_nodes("archive-2", *(["sat-01"] if has_pending_pulls else []))
    first_transfers = request_all(cluster, "archive-1", "sat-01", is_repetition=False)
    if not has_pending_pulls:
        wait_until_visible(cluster, "archive-1", first_transfers)

    node = change_satellite(cluster, change)
    if gateway_disk == "new":
        remove_path(cluster.get_data_directory("archive-1"))
    gateway, other_gateway = reversed(GATEWAYS) if gateway_disk == "behind" else GATEWAYS
    cluster.start_nodes(gateway)
    transfers = request_all(
        cluster, gateway, node, is_repetition=True
    )  # Before the satellite's first contact.
    if change == "rename":
        assert list_ids(transfers) == list_ids(first_transfers)
    else:
        assert not set(list_ids(transfers)) & set(list_ids(first_transfers))

    cluster.start_nodes(other_gateway, "gs-01", node)
    wait_until_visible(cluster, gateway, transfers)
    assert list_ids(request_all(cluster, other_gateway, node, is_repetition=False)) == list_ids(transfers)
    streams = sorted(cluster.get_data_directory(node).glob("inbox/*"))
    names = [[path.name for path in sorted(stream.glob("*/*"))] for stream in streams]
    assert names == [["a", "b", "single"]] * len(REQUESTS)


def request_pull(cluster, node, *arguments, stream="s", name="shard", **options):
    arguments = ("pull", name, "--stream", stream, "--idempotency-key", "key", *arguments)
    if node == "sat-01":
        return cluster.run_json(node, *arguments, **options)
    return cluster.run_json(node, *arguments, "--to", "sat-01", **options)["transfers"][0]


def test_pending_pull_of_a_replaced_id_is_refused_on_a_new_gateway_disk(cluster):
    cluster.start_nodes("archive-1")
    put_shard(cluster, "shard")
    pull = request_pull(cluster, "archive-1")
    change_satellite(cluster, "replacement")
    remove_path(cluster.get_data_directory("archive-1"))
    cluster.start_nodes("archive-1")
    wait_until(lambda: cluster.get_status(pull).get("state") == "refused")
    assert "node id 1, which id 2 has replaced" in cluster.get_status(pull)["reason"]


def test_concurrent_requests_at_two_gateways_are_one_transfer(cluster):
    cluster.start_nodes(*GATEWAYS)
    for index in range(20):
        put_shard(cluster, f"set/{index}", size_bytes=10)
    arguments = ("pull", "set/", "--stream", "s", "--to", "sat-01", "--idempotency-key", "key", "--json")
    processes = [cluster.start_command(gateway, *arguments) for gateway in GATEWAYS * 3]
    for process in processes:
        process.communicate()
    assert [process.returncode for process in processes] == [0] * 6
    request_pull(cluster, "archive-1", name="set/")  # The gateway reads the log to its end.
    assert len(cluster.run_json("archive-1", "status")["transfers"]) == 20


def test_key_of_a_ground_request_stands_for_no_other_stream_or_shard(cluster):
    cluster.start_nodes("archive-1")
    put_shard(cluster, "shard")
    first = request_pull(cluster, "archive-1")
    for name, stream, field in (("shard", "other", "stream"), ("other", "s", "name")):
        arguments = ("pull", name, "--stream", stream, "--to", "sat-01", "--idempotency-key", "key")
        message = cluster.run_command("archive-1", *arguments, expected_status=1).stderr
        assert f"'key' belongs to transfer {first['id']}, which has a different {field}" in message
    arguments = ("token", "create", "team", "--role", "submit", "--stream-prefix", "sh")
    environment = os.environ | {"OBT_TOKEN": cluster.run_json("archive-1", *arguments)["token"]}
    assert request_pull(cluster, "archive-1", stream="shards", env=environment)["id"] != first["id"]


@pytest.mark.parametrize("is_in_contact", [True, False])
def test_key_in_orbit_returns_its_first_transfer_and_whether_its_file_exists(cluster, is_in_contact):
    cluster.start_nodes(*cluster.nodes)
    put_shard(cluster, "shard")
    first = request_pull(cluster, "sat-01", "--wait")
    put_shard(cluster, "shard")
    if not is_in_contact:
        cluster.kill_nodes("gs-01")
    for is_deleted in (False, True):
        if is_deleted:
            Path(first["path"]).unlink()
        for arguments in ((), ("--wait",)):
            pull = request_pull(cluster, "sat-01", *arguments)
            assert (pull["id"], pull["sha256"], pull["is_deleted"]) == (
                first["id"],
                first["sha256"],
                is_deleted,
            )
    assert cluster.get_status(first, "sat-01")["is_deleted"]
    assert len(cluster.run_json("sat-01", "status", "--stream", "s")["transfers"]) == 1


@requires_old_release
@pytest.mark.parametrize("cluster", ["0.4.0"], indirect=True)
@pytest.mark.parametrize("node", ["sat-01", "archive-1"])
def test_key_keeps_the_replaced_shard_that_the_old_release_delivered(cluster, node):
    cluster.start_nodes(*cluster.nodes)
    for _ in range(2):
        put_shard(cluster, "shard")
        pull = request_pull(cluster, node, "--wait")
    cluster.upgrade_all_to_current_release()
    assert request_pull(cluster, node, "--wait")["id"] == pull["id"]
    assert len(cluster.list_files(node="sat-01")) == 2


@requires_old_release
@pytest.mark.parametrize("binaries", [(OLD_OBT, OBT), (OBT, OLD_OBT)], ids=["old_first", "new_first"])
def test_commands_of_both_releases_share_a_key(cluster, binaries):
    cluster.start_nodes("archive-1")
    for name in ("set/a", "set/b", "single"):
        put_shard(cluster, name)
    for target in ("set/", "single"):
        arguments = ("pull", target, "--stream", "s", "--to", "sat-01", "--idempotency-key", target)
        options = ("--json", "--cluster", cluster.cluster_file, "--node", "archive-1")
        first, second = (
            json.loads(run_obt(*arguments, *options, binary=binary).stdout)["transfers"]
            for binary in binaries
        )
        assert list_ids(first) == list_ids(second)
