"""Pulls keep their order and tell the truth when disks, stores and shards are lost."""

import json
import shutil

import pytest
from command_support import get_token_header, list_transfers, open_connection, send_request, write_random_file
from lab_support import wait_until


def put_shards(cluster, directory, *names):
    for name in names:
        cluster.run_command("archive-1", "put", write_random_file(directory / name), name)


def pull_shard(cluster, name, *arguments, stream="shards", **options):
    return cluster.run_json("sat-01", "pull", name, "--stream", stream, *arguments, **options)


def request_from_ground(cluster, name, *arguments, gateway="archive-1"):
    return cluster.run_json(gateway, "pull", name, "--stream", "shards", "--to", "sat-01", *arguments)[
        "transfers"
    ][0]


def get_data_directory(cluster, node):
    return cluster.directory / cluster.nodes[node]["data_directory"]


def list_inbox(cluster):
    return [path.name for path in sorted(get_data_directory(cluster, "sat-01").glob("inbox/shards/*/*"))]


def find_transfer(cluster, node, transfer):
    return next((found for found in list_transfers(cluster, node) if found["id"] == transfer["id"]), {})


def wait_for_state(cluster, node, transfer, state):
    wait_until(lambda: find_transfer(cluster, node, transfer).get("state") == state)
    return find_transfer(cluster, node, transfer)


def replace_directory(directory, backup=None):
    shutil.rmtree(directory)
    if backup:
        backup.rename(directory)


def test_ground_requests_survive_the_loss_of_every_gateway_disk_in_order(start_cluster, tmp_path):
    gateways = ("archive-1", "archive-2")
    cluster = start_cluster(nodes=("sat-01", "gs-01", *gateways))
    put_shards(cluster, tmp_path, *"abcd")
    cluster.kill_node("gs-01")
    transfers = [
        request_from_ground(cluster, name, "--idempotency-key", name, gateway=gateways[index % 2])
        for index, name in enumerate("abcd")
    ]
    for gateway in gateways:
        cluster.kill_node(gateway)
    for gateway in gateways:
        replace_directory(get_data_directory(cluster, gateway))
        cluster.restart_node(gateway)

    assert request_from_ground(cluster, "b", "--idempotency-key", "b")["id"] == transfers[1]["id"]
    cluster.restart_node("gs-01")
    for gateway in gateways:
        wait_for_state(cluster, gateway, transfers[-1], "visible")
    assert list_inbox(cluster) == list("abcd")


@pytest.mark.parametrize("is_restored", [True, False], ids=["restored", "wiped"])
def test_pull_that_was_lost_with_a_disk_is_reported_and_not_repeated(cluster, tmp_path, is_restored):
    put_shards(cluster, tmp_path, *"abc")
    first = pull_shard(cluster, "a", "--wait")
    wait_for_state(cluster, "archive-1", first, "visible")
    cluster.kill_node("gs-01")
    second = pull_shard(cluster, "b")
    cluster.kill_node("sat-01")
    backup = shutil.copytree(get_data_directory(cluster, "sat-01"), tmp_path / "backup")
    for node in ("gs-01", "sat-01"):
        cluster.restart_node(node)
    wait_for_state(cluster, "archive-1", second, "visible")
    cluster.kill_node("sat-01")
    replace_directory(get_data_directory(cluster, "sat-01"), backup if is_restored else None)
    cluster.restart_node("sat-01")

    for transfer in [second] if is_restored else [first, second]:
        wait_until(
            lambda lost=transfer: find_transfer(cluster, "archive-1", lost)["reason_code"] == "lost_with_disk"
        )
    pull_shard(cluster, "c", "--wait")
    assert list_inbox(cluster) == (["a", "c"] if is_restored else ["c"])
    if is_restored:
        assert not find_transfer(cluster, "archive-1", first)["reason"]
        assert wait_for_state(cluster, "sat-01", second, "refused")["reason_code"] == "lost_with_disk"


def test_pull_of_a_vanished_shard_fails_and_resumes_after_a_put(cluster, tmp_path):
    put_shards(cluster, tmp_path, "a")
    shutil.rmtree(cluster.directory / "archive/shards/data")
    put_shards(cluster, tmp_path, "b")

    failed = pull_shard(cluster, "a", "--priority", 9, "--timeout", 60, expected_status=5)
    assert failed["reason_code"] == "data_lost"
    assert 'lost the data of "a"' in wait_for_state(cluster, "archive-1", failed, "failed")["reason"]
    pull_shard(cluster, "b", "--wait", stream="other")

    cluster.run_command("archive-1", "put", tmp_path / "a", "a")
    wait_for_state(cluster, "sat-01", failed, "visible")


@pytest.mark.parametrize("is_gateway_wiped", [True, False], ids=["new_gateway", "same_gateway"])
def test_stream_continues_after_the_store_loses_tickets(cluster, tmp_path, is_gateway_wiped):
    put_shards(cluster, tmp_path, *"abcdef")
    for name in "abc":
        wait_for_state(cluster, "archive-1", pull_shard(cluster, name), "visible")
    cluster.kill_node("gs-01")
    expected_names = list("abcef") if is_gateway_wiped else list("abcdef")
    request_from_ground(cluster, "d")
    cluster.kill_node("archive-1")
    for record in sorted((cluster.directory / "archive/pulls/sat-01").iterdir())[1:]:
        record.unlink()
    if is_gateway_wiped:
        replace_directory(get_data_directory(cluster, "archive-1"))
    cluster.restart_node("archive-1")
    cluster.run_command("archive-1", "archive", "accept")
    request_from_ground(cluster, "e")
    cluster.restart_node("gs-01")

    pull_shard(cluster, "f", "--wait")
    assert list_inbox(cluster) == expected_names


def test_deleted_file_frees_its_storage(cluster, tmp_path):
    def get_used_bytes():
        headers = get_token_header(cluster, "sat-01")
        _, overview = send_request(open_connection(cluster, "sat-01"), "GET", "/v1/overview", headers=headers)
        return json.loads(overview)["nodes"][0]["used_bytes"]

    put_shards(cluster, tmp_path, "a")
    pull_shard(cluster, "a", "--wait")
    assert get_used_bytes() >= (tmp_path / "a").stat().st_size
    shutil.rmtree(get_data_directory(cluster, "sat-01") / "inbox/shards/00000001")
    wait_until(lambda: get_used_bytes() == 0)


@pytest.mark.parametrize("node", ["sat-01", "archive-1"])
def test_abandoning_predecessors_unblocks_a_pull(cluster, tmp_path, node):
    put_shards(cluster, tmp_path, "c")
    transfers = [pull_shard(cluster, name) for name in "abc"]
    wait_until(lambda: find_transfer(cluster, "archive-1", transfers[-1]))
    cluster.run_command(node, "abandon", transfers[-1]["id"], "--predecessors")
    for transfer, state in zip(transfers, ("abandoned", "abandoned", "visible"), strict=True):
        wait_for_state(cluster, "archive-1", transfer, state)


def test_blocked_pull_names_its_obstacle_and_delays_no_other_stream(cluster, tmp_path):
    put_shards(cluster, tmp_path, "a")
    write_random_file(get_data_directory(cluster, "sat-01") / "inbox/shards/00000001/.DS_Store")
    blocked = pull_shard(cluster, "a")
    wait_until(lambda: "shards/00000001" in find_transfer(cluster, "sat-01", blocked)["reason"])
    pull_shard(cluster, "a", "--timeout", 60, stream="other")
