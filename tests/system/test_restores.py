"""Restores of checkpoints: their compression, their deltas, and the first push after them."""

from pathlib import Path

import pytest
from archive_cluster import archive_cluster, remove_path  # noqa: F401
from command_support import hash_file, read_tree
from lab_support import wait_until
from test_access import create_token
from test_compression import DELTA_RATIO, FIXTURES, STANDALONE_RATIO, assert_archive_has, write_checkpoint

DIRECTORY_ONLY = pytest.mark.parametrize("archive_cluster", ["directory"], indirect=True)


@pytest.fixture
def fleet(archive_cluster):  # noqa: F811
    archive_cluster.configure_nodes({"sat-01": 1, "sat-02": 2, "gs-01": 11, "archive-1": 21})
    archive_cluster.start_nodes(*archive_cluster.nodes)
    return archive_cluster


def push_checkpoint(fleet, path, *options, node="sat-01"):
    return fleet.run_json(node, "push", path, "--stream", "job", *options)


def publish_steps(fleet, count):
    paths = [write_checkpoint(fleet.directory, step) for step in range(1, count + 1)]
    for path in paths:
        push_checkpoint(fleet, path, "--wait")
    return paths


def request_pull(fleet, name, requester="sat-02", stream="restore"):
    if requester == "archive-1":
        return fleet.run_json(requester, "pull", name, "--stream", stream, "--to", "sat-02")["transfers"][0]
    return fleet.run_json(requester, "pull", name, "--stream", stream)


def wait_for_pull(fleet, pull, expected_path):
    wait_until(lambda: fleet.get_status(pull, pull["node"]).get("state") == "visible")
    pull = fleet.get_status(pull, pull["node"])
    read_content = read_tree if expected_path.is_dir() else hash_file
    assert read_content(Path(pull["path"])) == read_content(expected_path)
    return pull


def wait_for_pulled_base(fleet, pull):
    """A push and a pull go round after the claim, and so after its confirmation."""
    wait_until((fleet.get_data_directory("sat-02") / "bases" / "pushes" / f"{pull['id']}.index").exists)
    wait_until(lambda: list(fleet.store.glob(f"shards/pulled_bases/*{pull['sha256']}*")))
    fleet.run_command("sat-02", "push", fleet.cluster_file, "--stream", "log", "--wait")
    wait_for_pull(fleet, request_pull(fleet, "objects/sat-02/log/latest", stream="log"), fleet.cluster_file)


def request_delta_without_contact(fleet):
    """sat-02 holds step 1, and the archive has encoded step 2 for it. Returns the base and the new pull."""
    paths = publish_steps(fleet, 2)
    base = wait_for_pull(fleet, request_pull(fleet, "objects/sat-01/job/1"), paths[0])
    wait_for_pulled_base(fleet, base)
    fleet.kill_nodes("gs-01")
    pull = request_pull(fleet, "objects/sat-01/job/latest", "archive-1")
    wait_until(lambda: fleet.get_status(pull)["compression_ratio"] > 1)
    return base, pull, paths[1]


@pytest.mark.parametrize("requester", ["sat-02", "archive-1"])
def test_standby_restores_deltas_even_after_a_prune(fleet, requester):
    paths = publish_steps(fleet, 3)
    first = wait_for_pull(fleet, request_pull(fleet, "objects/sat-01/job/1", requester), paths[0])
    assert first["compression_ratio"] == STANDALONE_RATIO
    wait_for_pulled_base(fleet, first)
    fleet.run_command("archive-1", "prune", "--stream", "job", "--keep", 1)
    second = wait_for_pull(
        fleet, request_pull(fleet, "objects/sat-01/job/latest", requester, "other"), paths[2]
    )
    assert second["compression_ratio"] == DELTA_RATIO
    assert (Path(second["path"]).name, second["base_object"]) == (paths[2].name, first["name"])


def test_rollback_of_a_directory_is_a_delta_against_the_nodes_own_push(fleet):
    pushes = [push_checkpoint(fleet, FIXTURES / f"step-{step}", "--wait") for step in (1, 2)]
    wait_until((fleet.get_data_directory("sat-01") / "bases" / "pushes" / f"{pushes[1]['id']}.index").exists)
    whole = wait_for_pull(fleet, request_pull(fleet, "objects/sat-01/job/1"), FIXTURES / "step-1")
    assert whole["payload_bytes"] == pushes[0]["payload_bytes"]
    delta = wait_for_pull(fleet, request_pull(fleet, "objects/sat-01/job/1", "sat-01"), FIXTURES / "step-1")
    assert delta["base_sequence"] == 2
    assert delta["payload_bytes"] < whole["payload_bytes"]


@DIRECTORY_ONLY
def test_ground_request_of_a_checkpoint_shard_is_a_delta(fleet):
    for step, expected_ratio in ((1, STANDALONE_RATIO), (2, DELTA_RATIO)):
        path = write_checkpoint(fleet.directory, step)
        fleet.run_command("archive-1", "put", path, f"model-{step}")
        pull = wait_for_pull(fleet, request_pull(fleet, f"model-{step}", "archive-1"), path)
        assert pull["compression_ratio"] == expected_ratio


@DIRECTORY_ONLY
@pytest.mark.parametrize("damage", ["delete", "overwrite"])
def test_restore_does_without_a_lost_base(fleet, damage):
    base, pull, path = request_delta_without_contact(fleet)
    for copy in (Path(base["path"]), fleet.get_data_directory("sat-02") / "bases" / "pushes" / base["id"]):
        if damage == "delete":
            copy.unlink()
        else:
            copy.write_bytes(bytes(base["size_bytes"]))
    fleet.start_nodes("gs-01")
    assert wait_for_pull(fleet, pull, path)["compression_ratio"] == STANDALONE_RATIO


@DIRECTORY_ONLY
def test_restore_survives_the_loss_of_its_payloads_and_of_the_gateways_disk(fleet):
    _, pull, path = request_delta_without_contact(fleet)
    fleet.wipe_node("archive-1")
    remove_path(fleet.store / "shards" / "data")
    fleet.start_nodes("archive-1", "gs-01")
    wait_for_pull(fleet, pull, path)


@pytest.mark.parametrize(
    ("archive_cluster", "source", "fault"),
    [
        ("directory", "push", "node"),
        ("s3", "push", "node"),
        ("s3", "shard", "node"),
        ("directory", "shard", "store"),
    ],
    indirect=["archive_cluster"],
)
def test_first_push_after_a_pull_is_a_delta_that_survives_rm_and_a_fault(fleet, source, fault):
    first, second = (write_checkpoint(fleet.directory, step) for step in (1, 2))
    if source == "push":
        push_checkpoint(fleet, first, "--wait")
        name, removal = "objects/sat-01/job/1", ("rm", "sat-01/job/1")
    else:
        fleet.run_command("archive-1", "put", first, "model")
        name, removal = "model", ("rm", "shards/model")
    wait_for_pulled_base(fleet, wait_for_pull(fleet, request_pull(fleet, name), first))
    fleet.kill_nodes("gs-01")
    push = push_checkpoint(fleet, second, node="sat-02")
    assert push["compression_ratio"] == DELTA_RATIO
    fleet.run_command("archive-1", *removal)
    fleet.kill_nodes("archive-1", "sat-02")
    fleet.start_nodes("gs-01", "sat-02")
    wait_until(lambda: fleet.get_status(push, "sat-02")["custody_bytes"] == push["payload_bytes"])
    if fault == "node":
        fleet.wipe_node("sat-02")
        fleet.start_nodes("sat-02")
    else:
        for payload in fleet.store.glob("shards/data/*/payload"):
            payload.write_bytes(payload.read_bytes()[:5000] + b"junk" + payload.read_bytes()[5004:])
    fleet.start_nodes("archive-1")
    wait_until(lambda: fleet.get_status(push))
    assert_archive_has(fleet, push, second)


@DIRECTORY_ONLY
def test_token_with_prefixes_neither_uses_nor_sees_another_streams_base(fleet):
    first, second = (write_checkpoint(fleet.directory, step) for step in (1, 2))
    fleet.run_command("archive-1", "put", first, "model")
    wait_for_pulled_base(fleet, wait_for_pull(fleet, request_pull(fleet, "model"), first))
    fleet.kill_nodes("gs-01")
    options = ("--role", "submit", "--stream-prefix", "job")
    narrow_token = create_token(fleet, "sat-02", "narrow", *options)
    wide_token = create_token(fleet, "sat-02", "wide", *options, "--stream-prefix", "restore")
    push = fleet.run_json("sat-02", "push", second, "--stream", "job-1", **narrow_token)
    assert push["compression_ratio"] == STANDALONE_RATIO
    push = fleet.run_json("sat-02", "push", second, "--stream", "job-2", **wide_token)
    assert fleet.get_status(push, "sat-02")["base_object"] == "model"
    assert "base_object" not in fleet.run_json("sat-02", "status", push["id"], **narrow_token)


@DIRECTORY_ONLY
def test_payload_of_a_restore_is_collected_once_a_push_replaces_it(fleet):
    first, second = (write_checkpoint(fleet.directory, step) for step in (1, 2))
    push_checkpoint(fleet, first, "--wait")
    wait_for_pulled_base(fleet, wait_for_pull(fleet, request_pull(fleet, "objects/sat-01/job/1"), first))
    assert push_checkpoint(fleet, second, "--wait", node="sat-02")["base_object"].endswith(first.name)
    for pattern in ("shards/pulled_bases/*", "shards/data/*/payload", "shards/checkpoints/*"):
        wait_until(lambda pattern=pattern: not list(fleet.store.glob(pattern)), timeout_s=90)


@DIRECTORY_ONLY
def test_encoded_restore_of_a_rank_names_its_own_step(fleet):
    """Steps 2 and 3 have the same file, so their restores share an encoding."""
    paths = [write_checkpoint(fleet.directory, step) for step in (1, 2)]
    for step, path in enumerate([*paths, paths[1]], 1):
        push_checkpoint(fleet, path, "--group=job", f"--step={step}", "--wait")
    pulls = [
        wait_for_pull(fleet, request_pull(fleet, f"groups/job/{step}/0"), path)
        for step, path in [(1, paths[0]), (2, paths[1]), ("latest", paths[1])]
    ]
    assert [pull["group"]["step"] for pull in pulls] == [1, 2, 3]
    assert [pull["compression_ratio"] for pull in pulls[:2]] == [STANDALONE_RATIO, DELTA_RATIO]
