"""obt push: sources, retries and refusals."""

import os
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from command_support import FUTURE_CONTACT, hash_file, list_transfers, push_path, read_tree, write_random_file
from lab_support import wait_until


def test_files_become_visible_in_order_with_their_names(cluster, tmp_path):
    sizes_by_name = {"empty": 0, "a b&c=d?e#f%41+.bin": 1, "modèle.pt": 65_537, "large": 3_000_000}
    for sequence, (name, size_bytes) in enumerate(sizes_by_name.items(), 1):
        path = write_random_file(tmp_path / name, size_bytes)
        transfer = push_path(cluster, path, "--wait")
        assert (transfer["state"], transfer["sequence"], transfer["size_bytes"]) == (
            "visible",
            sequence,
            size_bytes,
        )
        assert transfer["path"].endswith(f"/objects/sat-01/checkpoints/{sequence:08}/{name}")
        assert hash_file(transfer["path"]) == transfer["sha256"] == hash_file(path)


@pytest.mark.parametrize("size_bytes", [0, 2_000_001])
def test_pushes_standard_input(cluster, size_bytes):
    transfer = push_path(cluster, "-", "--wait", "--name", "log.txt", input="x" * size_bytes)
    assert transfer["name"] == "log.txt"
    assert Path(transfer["path"]).read_text() == "x" * size_bytes


def test_directory_is_one_transfer_and_can_be_fetched(cluster, tmp_path):
    source = tmp_path / "step-100"
    for name in (".hidden", "shards/0.pt", "shards/1.pt"):
        write_random_file(source / name, 700_000)
    (source / "empty").mkdir()
    transfer = push_path(cluster, f"{source}/", "--wait")
    assert transfer["name"] == "step-100"
    cluster.run_command("archive-1", "get", transfer["id"], tmp_path / "copy")
    assert read_tree(transfer["path"]) == read_tree(tmp_path / "copy") == read_tree(source)


def test_retries_with_one_key_are_one_transfer(cluster, tmp_path):
    path = write_random_file(tmp_path / "model", 2_000_000)
    with ThreadPoolExecutor(4) as pool:
        ids = set(pool.map(lambda _: push_path(cluster, path, "--idempotency-key", "k")["id"], range(4)))
    cluster.kill_node("sat-01")
    cluster.restart_node("sat-01")
    assert ids == {push_path(cluster, path, "--idempotency-key", "k", "--wait")["id"]}
    assert len(list_transfers(cluster, "sat-01")) == 1


@pytest.mark.parametrize("size_bytes", [1000, 1001])
def test_key_with_other_content_is_an_error(cluster, tmp_path, size_bytes):
    push_path(cluster, write_random_file(tmp_path / "model", 1000), "--idempotency-key", "k")
    arguments = ("push", write_random_file(tmp_path / "model", size_bytes), "--stream", "checkpoints")
    result = cluster.run_command("sat-01", *arguments, "--idempotency-key", "k", expected_status=1)
    assert "different content" in result.stderr
    assert len(list_transfers(cluster, "sat-01")) == 1


def test_source_that_changes_is_refused_and_leaves_nothing(start_cluster, tmp_path):
    cluster = start_cluster(contacts=FUTURE_CONTACT, node_settings={"sat-01": "storage_bytes = 5000000"})
    path = write_random_file(tmp_path / "model", 4_000_000)
    with cluster.pause_node("sat-01"):
        client = cluster.start_command(
            "sat-01", "push", path, "--stream", "s", stdin=subprocess.DEVNULL, stderr=subprocess.PIPE
        )
        # The client polls only after it has recorded the file's status.
        wait_until(lambda: "poll" in Path(f"/proc/{client.pid}/wchan").read_text())
        with path.open("r+b") as file:
            file.write(b"changed")
    assert "changed while it was read" in client.communicate()[1]
    assert client.returncode == 1
    assert list_transfers(cluster, "sat-01") == []
    assert push_path(cluster, path)["state"] == "queued"


def test_push_beyond_storage_is_refused_visibly(start_cluster, tmp_path):
    cluster = start_cluster(contacts=FUTURE_CONTACT, node_settings={"sat-01": "storage_bytes = 1000000"})
    path = write_random_file(tmp_path / "sparse", 0)
    os.truncate(path, 10**11)
    refusals = [
        push_path(cluster, path, expected_status=3),
        push_path(cluster, "/dev/zero", expected_status=3),
    ]
    assert all(transfer["state"] == "refused" and "storage" in transfer["reason"] for transfer in refusals)
    assert {transfer["id"] for transfer in list_transfers(cluster, "sat-01", "--state", "refused")} == {
        transfer["id"] for transfer in refusals
    }
    assert push_path(cluster, write_random_file(tmp_path / "fits", 900_000))["state"] == "queued"


def test_infeasible_deadline_is_queued_or_refused(start_cluster, tmp_path):
    cluster = start_cluster(contacts=FUTURE_CONTACT)
    path = write_random_file(tmp_path / "model")
    assert push_path(cluster, path, "--deadline", "2h")["deadline_status"] == "on_track"
    assert push_path(cluster, path, "--deadline", "10m", stream="b")["deadline_status"] == "infeasible"
    arguments = ("--deadline", "2001-01-01T00:00:00Z", "--if-infeasible", "refuse")
    assert push_path(cluster, path, *arguments, expected_status=3)["state"] == "refused"


def test_bad_arguments_name_their_cause(cluster, tmp_path):
    path = write_random_file(tmp_path / "model")
    cases = [
        ("sat-01", (tmp_path / "absent", "--stream", "s"), 1, "No such file"),
        ("sat-01", (path,), 2, "--stream"),
        ("sat-01", (path, "--stream", "../s"), 1, "../s"),
        ("sat-01", (path, "--stream", "s", "--name", "../x"), 1, "../x"),
        ("sat-01", (path, "--stream", "s", "--deadline", "soon"), 2, "--deadline"),
        ("gs-01", (path, "--stream", "s"), 1, "orbital"),
        ("sat-99", (path, "--stream", "s"), 1, "sat-99"),
    ]
    for node, arguments, status, expected_text in cases:
        assert expected_text in cluster.run_command(node, "push", *arguments, expected_status=status).stderr
    assert list_transfers(cluster, "sat-01") == []
