"""A prefix that is pulled in orbit behaves like its shards pulled singly, on its node and on the ground."""

import shutil
import time
from pathlib import Path

import pytest
from command_support import write_random_file
from lab_support import wait_until

NODES = ("sat-01", "archive-1")


def put_shards(cluster, directory, names, sizes=None):
    for name in names:
        write_random_file(directory / "shards" / name, (sizes or {}).get(name, 100))
    cluster.run_command("archive-1", "put", directory / "shards", "set", "--each")


def request_pull(cluster, stream, name, *options, expected_status=0):
    reply = cluster.run_json(
        "sat-01", "pull", name, "--stream", stream, *options, expected_status=expected_status
    )
    return reply.get("transfers", [reply])[-1]["id"]


def list_pulls(cluster, node, stream):
    return cluster.run_json(node, "status", "--stream", stream, "--limit", 0)["transfers"]


def list_file_names(cluster, stream):
    return [file["name"] for file in cluster.run_json("sat-01", "ls", stream)["files"]]


def wait_for_exit_status(cluster, node, transfer_id):
    return cluster.run_command(node, "wait", transfer_id, "--timeout", 60, expected_status=None).returncode


def end_contact(cluster):
    cluster.kill_node("gs-01")
    wait_until(
        lambda: cluster.run_command("sat-01", "shards", "--timeout", 0, expected_status=None).returncode
    )


def restart_node(cluster, node):
    cluster.kill_node(node)
    cluster.restart_node(node)


@pytest.mark.parametrize("node", NODES)
def test_commands_reach_unreleased_shards(cluster, tmp_path, node):
    put_shards(cluster, tmp_path, [f"many/{index:04}" for index in range(1030)] + ["x"])
    request_pull(cluster, "data", "missing")
    prefix_id, single_id, kept_id = (
        request_pull(cluster, "data", name) for name in ("set/many/", "set/x", "set/x")
    )
    wait_until(lambda: len(list_pulls(cluster, "archive-1", "data")) == 1024 + 3)
    cluster.run_command(node, "priority", prefix_id, 9)
    wait_until(lambda: sum(pull["priority"] == 9 for pull in list_pulls(cluster, "sat-01", "data")) == 1024)
    cluster.run_command(node, "abandon", kept_id, "--predecessors")
    for observer in NODES:
        statuses = [wait_for_exit_status(cluster, observer, key) for key in (kept_id, single_id, prefix_id)]
        assert statuses == [0, 5, 5]
    assert list_file_names(cluster, "data") == ["set/x"]


def test_ground_request_follows_unreleased_shards(cluster, tmp_path):
    names = [f"many/{index:04}" for index in range(1030)]
    put_shards(cluster, tmp_path, [*names, "earlier", "later"])
    for name in ("missing", "set/many/", "set/earlier"):
        request_pull(cluster, "data", name)
    wait_until(lambda: len(list_pulls(cluster, "archive-1", "data")) == 1024 + 2)
    end_contact(cluster)
    restart_node(cluster, "archive-1")
    request = ("pull", "set/later", "--stream", "data", "--to", "sat-01", "--idempotency-key", "later")
    assert "must follow" in cluster.run_command("archive-1", *request, expected_status=1).stderr
    cluster.restart_node("gs-01")
    wait_until(lambda: cluster.run_command("archive-1", *request, expected_status=None).returncode == 0)
    cluster.run_command("archive-1", "put", tmp_path / "shards/later", "missing")
    wait_until(
        lambda: (
            cluster.run_command("archive-1", *request, "--timeout", 60, expected_status=None).returncode == 0
        )
    )
    files = cluster.run_json("sat-01", "ls", "data", "--limit", 0)["files"]
    assert [file["name"].removeprefix("set/") for file in files] == ["missing", *names, "earlier", "later"]


def test_deadline_before_the_next_pass_is_infeasible_at_once(start_cluster):
    cluster = start_cluster(contacts=["sat-01,gs-01,3000,3600,200,20,1,5,1"])
    ids = [request_pull(cluster, "data", name, "--deadline", "10min") for name in ("set/", "set/x")]
    statuses = [cluster.run_json("sat-01", "status", key)["deadline_status"] for key in ids]
    assert statuses == ["infeasible", "infeasible"]
    for name in ("set/", "set/x"):
        request_pull(
            cluster, "data", name, "--deadline", "10min", "--if-infeasible", "refuse", expected_status=3
        )
        request_pull(cluster, "data", name, "--deadline", "2h", "--if-infeasible", "refuse")


def test_repeated_key_returns_a_prefix_with_a_refused_shard(start_cluster, tmp_path):
    cluster = start_cluster(node_settings={"sat-01": "storage_bytes = 4_000_000"})
    put_shards(cluster, tmp_path, "abc", {"c": 5_000_000})
    options = ("--idempotency-key", "run", "--wait")
    prefix_id = request_pull(cluster, "data", "set/", *options, expected_status=3)
    restart_node(cluster, "sat-01")
    assert request_pull(cluster, "data", "set/", *options, expected_status=3) == prefix_id
    assert "1 of its 3 shards were refused" in cluster.run_json("sat-01", "status", prefix_id)["reason"]
    assert list_file_names(cluster, "data") == ["set/a", "set/b"]


def test_wait_ends_at_a_failed_shard_but_not_at_a_later_failed_pull(cluster, tmp_path):
    put_shards(cluster, tmp_path, "ab")
    command = cluster.start_command("sat-01", "pull", "set/", "--stream", "data", "--prefetch", 100, "--wait")
    try:
        wait_until(lambda: list_file_names(cluster, "data"))
        assert wait_for_exit_status(cluster, "sat-01", request_pull(cluster, "data", "missing")) == 5
        time.sleep(6)  # Release 0.5.0 searched for failures every 5 s.
        Path(cluster.run_json("sat-01", "ls", "data")["files"][0]["path"]).unlink()
        assert command.wait(60) == 0
    finally:
        command.kill()
        command.communicate()

    put_shards(cluster, tmp_path / "lost", ["lost/a", "lost/b"], {"lost/b": 200_000})
    shutil.rmtree(cluster.directory / "archive/shards/data")
    cluster.run_command("sat-01", "pull", "set/lost/", "--stream", "lost", "--timeout", 60, expected_status=5)
    prefix = list_pulls(cluster, "sat-01", "lost")[-1]
    assert (prefix["name"], wait_for_exit_status(cluster, "archive-1", prefix["id"])) == ("set/lost/*", 5)
