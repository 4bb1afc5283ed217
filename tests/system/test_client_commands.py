"""The client commands other than push and watch."""

import json
import os
import pty
import re
import shutil
import signal
import time
from pathlib import Path

from command_support import FUTURE_CONTACT, hash_file, list_transfers, push_path, write_random_file
from lab_support import run_obt, wait_until


def test_every_command_has_help():
    commands = re.findall(r"^  (\w+) ", run_obt("--help").stdout.split("Subcommands:")[1], re.MULTILINE)
    assert {"push", "pull", "put", "status", "wait", "abandon", "ls", "get", "verify", "serve"} <= set(
        commands
    )
    for command in commands:
        assert f"obt {command}" in run_obt(command, "--help").stdout
    run_obt(expected_status=2)
    assert "pusj" in run_obt("pusj", expected_status=2).stderr


def test_failed_output_is_an_error(cluster):
    with open("/dev/full", "w") as output:
        assert cluster.start_command("sat-01", "status", stdout=output).wait() == 1


def test_global_options_come_from_any_position_or_the_environment(cluster):
    environment = {"OBT_CLUSTER": str(cluster.cluster_file), "OBT_NODE": "gs-01"}
    assert json.loads(run_obt("status", "--json", env=environment).stdout)["node"] == "gs-01"
    assert (
        json.loads(run_obt("--json", "--node", "sat-01", "status", env=environment).stdout)["node"]
        == "sat-01"
    )
    assert "OBT_CLUSTER" in run_obt("status", env={}, expected_status=2).stderr


def test_queued_transfer_is_explained_reprioritized_and_abandoned(start_cluster, tmp_path):
    cluster = start_cluster(contacts=FUTURE_CONTACT)
    transfer_id = push_path(cluster, write_random_file(tmp_path / "model"))["id"]
    details = cluster.run_command("sat-01", "status", transfer_id).stdout
    assert re.search(r"state +queued: .*contact", details)
    assert re.search(r"next pass +gs-01", details)
    assert re.search(r"eta +\d{4}-", details)
    assert transfer_id in cluster.run_command("sat-01", "status").stdout
    assert (
        cluster.run_json("sat-01", "wait", transfer_id, "--timeout", "0.2", expected_status=4)["state"]
        == "queued"
    )
    assert cluster.run_json("sat-01", "priority", transfer_id, "-3")["priority"] == -3
    cluster.run_command("sat-01", "abandon", transfer_id)
    assert (
        cluster.run_json("sat-01", "wait", transfer_id, "--timeout", "20", expected_status=5)["state"]
        == "abandoned"
    )


def test_wait_for_an_unknown_transfer(cluster):
    assert "no record" in cluster.run_command("sat-01", "wait", "0" * 32, expected_status=1).stderr
    assert "hexadecimal" in cluster.run_command("sat-01", "wait", "../x", expected_status=1).stderr
    cluster.run_command("archive-1", "wait", "0" * 32, "--timeout", "0.2", expected_status=4)


def test_wait_draws_progress_on_a_terminal(start_cluster, tmp_path):
    cluster = start_cluster(contacts=FUTURE_CONTACT)
    controller, terminal = pty.openpty()
    arguments = ("push", write_random_file(tmp_path / "model"), "--stream", "s", "--timeout", "0.1")
    assert cluster.start_command("sat-01", *arguments, stderr=terminal).wait() == 4
    assert b"] 0% (0 B of 100.0 kB)" in os.read(controller, 4096)


def test_pull_appears_in_the_inbox_until_it_is_deleted(cluster, tmp_path):
    path = write_random_file(tmp_path / "shard")
    assert cluster.run_json("archive-1", "put", path, "corpus/shard-1")["sha256"] == hash_file(path)
    transfer = cluster.run_json("sat-01", "pull", "corpus/shard-1", "--stream", "training", "--wait")
    assert transfer["path"].endswith("/inbox/training/00000001/shard-1")
    assert "training/00000001/shard-1" in cluster.run_command("sat-01", "ls").stdout
    cluster.run_command("sat-01", "get", "training/1", cwd=tmp_path)
    assert hash_file(tmp_path / "shard-1") == hash_file(transfer["path"]) == hash_file(path)
    assert cluster.run_json("sat-01", "verify")["verified_count"] == 1
    Path(transfer["path"]).unlink()
    assert cluster.run_json("sat-01", "ls")["files"] == []


def test_ground_orders_a_shard_for_many_nodes(start_cluster, tmp_path):
    names = ["sat-01", "sat-02"]
    cluster = start_cluster(
        nodes=(*names, "gs-01", "archive-1"),
        contacts=[f"{name},gs-01,0,3600,200,50,0,10,1" for name in names],
    )
    path = write_random_file(tmp_path / "shard")
    cluster.run_command("archive-1", "put", path, "shard")
    arguments = ("pull", "shard", "--stream", "s", "--to", "all", "--idempotency-key", "k", "--wait")
    transfers = cluster.run_json("archive-1", *arguments)["transfers"]
    assert [transfer["node"] for transfer in transfers] == names
    assert {hash_file(transfer["path"]) for transfer in transfers} == {hash_file(path)}
    cluster.run_command("archive-1", *arguments)
    assert len(list_transfers(cluster, "archive-1")) == 2


def test_ground_finds_and_unblocks_a_blocked_stream(cluster, tmp_path):
    cluster.run_command("archive-1", "put", write_random_file(tmp_path / "shard"), "present")
    missing = cluster.run_json("sat-01", "pull", "missing", "--stream", "s", "--wait", expected_status=5)
    blocked = cluster.run_json("sat-01", "pull", "present", "--stream", "s")
    wait_until(
        lambda: (
            [transfer["blocked_by"] for transfer in list_transfers(cluster, "archive-1")]
            == [None, missing["id"]]
        )
    )
    cluster.run_command("archive-1", "abandon", missing["id"])
    cluster.run_command("archive-1", "wait", blocked["id"])
    cluster.run_command("archive-1", "priority", blocked["id"], 1, expected_status=1)
    assert "visible" in cluster.run_command("sat-01", "abandon", blocked["id"], expected_status=1).stderr


def test_listings_are_filtered_and_paged(cluster, tmp_path):
    path = write_random_file(tmp_path / "model", 10)
    ids = [push_path(cluster, path, "--wait", stream=stream)["id"] for stream in "aaab"]
    for command, key in (("status", "transfers"), ("ls", "files")):
        arguments = (command, "--stream", "a", "--limit", 2)
        first = cluster.run_json("archive-1", *arguments)
        second = cluster.run_json("archive-1", *arguments, "--before", first["next_before"])
        assert (first["truncated"], second["truncated"]) == (True, False)
        assert [transfer["id"] for transfer in second[key] + first[key]] == ids[:3]
        assert f"--before {ids[1]}" in cluster.run_command("archive-1", *arguments).stderr
    assert [file["id"] for file in cluster.run_json("archive-1", "ls", "sat-01/b")["files"]] == ids[3:]


def test_archive_node_lists_and_verifies_files_after_losing_its_disk(cluster, tmp_path):
    transfer = push_path(cluster, write_random_file(tmp_path / "model"), "--wait")
    for node in cluster.nodes:
        cluster.kill_node(node)
    shutil.rmtree(cluster.directory / cluster.nodes["archive-1"]["data_directory"])
    cluster.restart_node("archive-1")
    assert [file["id"] for file in cluster.run_json("archive-1", "ls")["files"]] == [transfer["id"]]
    assert cluster.run_json("archive-1", "verify")["verified_count"] == 1


def test_get_and_verify_detect_corruption(cluster, tmp_path):
    source = write_random_file(tmp_path / "model")
    transfer = push_path(cluster, source, "--wait")
    for selector in (
        transfer["id"],
        transfer["path"],
        os.path.relpath(transfer["path"]),
        "objects/sat-01/checkpoints/00000001/model",
        "sat-01/checkpoints/1",
    ):
        assert (
            cluster.run_command("archive-1", "get", selector, "-", text=False).stdout == source.read_bytes()
        )
    assert (
        "--force" in cluster.run_command("archive-1", "get", transfer["id"], source, expected_status=1).stderr
    )
    assert "1 verified, 0 failed" in cluster.run_command("archive-1", "verify").stdout

    os.chmod(transfer["path"], 0o644)
    write_random_file(Path(transfer["path"]))
    assert cluster.run_json("archive-1", "verify", expected_status=1)["failed_count"] == 1
    output_directory = tmp_path / "downloads"
    output_directory.mkdir()
    result = cluster.run_command(
        "archive-1", "get", transfer["id"], "--output", output_directory, expected_status=1
    )
    assert "corrupt" in result.stderr
    assert list(output_directory.iterdir()) == []


def test_event_feed_continues_across_a_restart(cluster, tmp_path):
    path = write_random_file(tmp_path / "model")
    follower = cluster.start_command("sat-01", "events", "--follow", "--json")
    try:
        visible = push_path(cluster, path, "--wait")
        events = [json.loads(follower.stdout.readline())]
        cluster.kill_node("sat-01")
        cluster.restart_node("sat-01")
        refused = push_path(cluster, path, "--deadline", "0", "--if-infeasible", "refuse", expected_status=3)
        events.append(json.loads(follower.stdout.readline()))
    finally:
        follower.kill()
    assert [event["id"] for event in events] == [visible["id"], refused["id"]]
    assert 0 < events[0]["cursor"] < events[1]["cursor"]
    assert cluster.run_json("sat-01", "events", "--after", events[0]["cursor"]) == events[1]
    assert len(cluster.run_command("sat-01", "events").stdout.splitlines()) == 2
    cluster.run_command("sat-01", "events", "--after", events[1]["cursor"] + 1, expected_status=1)


def test_loaded_plan_reaches_orbit(cluster, tmp_path):
    version = cluster.run_json("archive-1", "plan", "load", cluster.directory / "plan.csv")["version"]
    assert version > 0
    wait_until(lambda: cluster.run_json("sat-01", "status")["plan_version"] == version)
    bad_plan = tmp_path / "bad.csv"
    bad_plan.write_text((cluster.directory / "plan.csv").read_text().replace("gs-01", "gs-99"))
    assert "bad.csv:2" in cluster.run_command("archive-1", "plan", "load", bad_plan, expected_status=1).stderr


def test_drained_station_takes_custody_again_after_cancel(cluster, tmp_path):
    assert cluster.run_json("gs-01", "drain", "--wait") == {
        "node": "gs-01",
        "draining": True,
        "remaining_bytes": 0,
    }
    transfer = push_path(cluster, write_random_file(tmp_path / "model"), "--timeout", "1", expected_status=4)
    assert transfer["custody_bytes"] == 0
    cluster.run_command("gs-01", "drain", "--cancel")
    cluster.run_command("sat-01", "wait", transfer["id"])


def test_drain_times_out_while_the_archive_is_down(cluster, tmp_path):
    cluster.kill_node("archive-1")
    transfer_id = push_path(cluster, write_random_file(tmp_path / "model"))["id"]
    wait_until(lambda: cluster.run_json("sat-01", "status", transfer_id)["custody_bytes"])
    assert "archive node" in cluster.run_command("gs-01", "drain", "--timeout", 0, expected_status=4).stderr
    cluster.restart_node("archive-1")
    cluster.run_command("gs-01", "drain", "--timeout", 60)


def test_option_without_a_value_does_not_consume_the_next_option():
    for option in ("--stream=", "--stream"):
        assert (
            "--stream: expected a value" in run_obt("push", "x", option, "--wait", expected_status=2).stderr
        )


def test_deadline_may_be_a_unix_time(cluster, tmp_path):
    path = write_random_file(tmp_path / "model")
    assert push_path(cluster, path, "--deadline", "4102444800.25")["deadline"] == "2100-01-01T00:00:00.250Z"
    assert push_path(cluster, path, "--deadline", int(time.time()) - 60)["deadline_status"] == "late"


def test_pull_in_contact_reports_its_refusal_without_wait(start_cluster, tmp_path):
    cluster = start_cluster(contacts=["sat-01,gs-01,0,3600,200,0.5,0,10,1"])
    cluster.run_command("archive-1", "put", write_random_file(tmp_path / "shard", 20_000_000), "shard")
    push_path(cluster, write_random_file(tmp_path / "model"), "--wait")  # The path to the archive is open.
    arguments = ("pull", "shard", "--stream", "s", "--if-infeasible", "refuse", "--deadline")
    assert cluster.run_json("sat-01", *arguments, "1m", expected_status=3)["state"] == "refused"
    assert cluster.run_json("sat-01", *arguments, "50m")["size_bytes"] == 20_000_000


def test_get_never_replaces_a_directory(cluster, tmp_path):
    source = write_random_file(tmp_path / "step-1/weights").parent
    transfer = push_path(cluster, source, "--wait")
    result = cluster.run_command("archive-1", "get", transfer["id"], tmp_path, "--force", expected_status=1)
    assert "delete it first" in result.stderr


def test_get_creates_directories_and_leaves_nothing_when_interrupted(cluster, tmp_path):
    source = write_random_file(tmp_path / "model")
    transfer = push_path(cluster, source, "--wait")
    cluster.run_command("archive-1", "get", transfer["id"], f"{tmp_path}/new/directory/")
    assert hash_file(tmp_path / "new/directory/model") == hash_file(source)

    os.unlink(transfer["path"])
    os.mkfifo(transfer["path"])  # The node blocks when it opens the file.
    output_directory = tmp_path / "downloads"
    process = cluster.start_command("archive-1", "get", transfer["id"], f"{output_directory}/")
    wait_until(lambda: list(output_directory.glob(".obt-get-*")))
    process.terminate()
    assert process.wait(timeout=60) == -signal.SIGTERM
    assert list(output_directory.iterdir()) == []
    cluster.kill_node("archive-1")


def test_failed_pull_continues_once_its_object_is_put(cluster, tmp_path):
    transfer = cluster.run_json("sat-01", "pull", "shard", "--stream", "s", "--wait", expected_status=5)
    cluster.run_command("sat-01", "wait", transfer["id"], expected_status=5)
    cluster.run_command("archive-1", "put", write_random_file(tmp_path / "shard"), "shard")
    wait_until(
        lambda: cluster.run_json("sat-01", "wait", transfer["id"], expected_status=None)["state"] == "visible"
    )


def test_every_archive_node_records_refusals_and_pulls(start_cluster, tmp_path):
    cluster = start_cluster(
        nodes=("sat-01", "gs-01", "archive-1", "archive-2"),
        node_settings={"sat-01": "storage_bytes = 1000000"},
    )
    cluster.run_command("archive-1", "put", write_random_file(tmp_path / "shard", 10), "shard")
    cluster.kill_node("gs-01")
    refused = push_path(cluster, write_random_file(tmp_path / "model", 2_000_000), expected_status=3)
    assert refused["sha256"] is None
    cluster.kill_node("sat-01")
    cluster.restart_node("sat-01")
    cluster.restart_node("gs-01")
    pulled = cluster.run_json("sat-01", "pull", "shard", "--stream", "s", "--wait")
    for node in ("archive-1", "archive-2"):
        arguments = ("wait", refused["id"], "--timeout", 60)
        assert cluster.run_json(node, *arguments, expected_status=3)["reason"] == refused["reason"]
        assert cluster.run_json(node, "wait", pulled["id"], "--timeout", 60)["path"] == pulled["path"]
