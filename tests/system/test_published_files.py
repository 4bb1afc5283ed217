"""Listing, fetching and deleting published files, also after the gateway or the configuration changes."""

import json
import os
import resource
import signal
import stat
from functools import partial
from pathlib import Path

import pytest
from archive_cluster import archive_cluster as cluster  # noqa: F401
from archive_cluster import copy_path, remove_path
from backup_support import copy_archive, list_names
from command_support import get_token_header, open_connection, push_path, send_request, write_random_file
from lab_support import wait_until

# ruff: noqa: F811

on_directory_store = pytest.mark.parametrize("cluster", ["directory"], indirect=True)


def download_content(cluster, transfer, **headers):
    headers |= get_token_header(cluster, "archive-1")
    target = f"/v1/transfers/{transfer['id']}/content"
    return send_request(open_connection(cluster, "archive-1"), "GET", target, headers=headers)


@on_directory_store
def test_only_rm_removes_a_deleted_file_that_was_copied_back(cluster, tmp_path):
    transfers = [cluster.publish_file(name) for name in "abc"]
    backup = tmp_path / "backup"
    copy_archive(cluster, backup)
    cluster.run_command("archive-1", "prune", "--keep", 1)
    for key in ("objects/sat-01/s/00000001/a", "objects/sat-01/s/00000002/b"):
        copy_path(backup / key, cluster.store / key)
    for arguments in (["--keep", 100], ["--keep", 1], ["--vanished"]):
        assert cluster.run_json("archive-1", "prune", *arguments)["file_count"] == 0
    assert list_names(cluster.store) == ["a", "b", "c"]
    assert cluster.list_files() == {3: "c"}
    page = cluster.run_json("archive-1", "ls", "--state", "reappeared", "--limit", 1)
    assert [file["name"] for file in page["files"]] == ["b"]
    assert cluster.list_files("--state", "reappeared", "--before", page["next_before"]) == {1: "a"}
    assert f"`obt rm {transfers[0]['id']}`" in cluster.run_command("archive-1", "verify").stderr

    cluster.run_command("archive-1", "rm", transfers[0]["id"])
    assert list_names(cluster.store) == ["b", "c"]
    reappeared_files = cluster.run_json("archive-1", "verify")["reappeared_files"]
    assert [file["id"] for file in reappeared_files] == [transfers[1]["id"]]


def test_file_that_is_deleted_in_the_store_is_not_listed_or_served(cluster):
    cluster.publish_file("a")
    deleted = cluster.publish_file("b")
    remove_path(cluster.store / "objects/sat-01/s/00000002")
    assert cluster.list_files() == cluster.list_files("--limit", 1) == {1: "a"}
    assert "vanished" in cluster.run_command("archive-1", "ls", "sat-01/s/latest", expected_status=1).stderr
    assert cluster.list_files("--state", "deleted") == {2: "b"}
    result = cluster.run_json("archive-1", "verify", expected_status=1)
    assert (result["verified_count"], result["absent_count"]) == (1, 1)
    assert download_content(cluster, deleted)[0] == 404
    wait_until(lambda: "newest_file_vanished" in cluster.list_problem_kinds())

    assert cluster.run_json("archive-1", "prune", "--vanished")["file_count"] == 1
    assert cluster.list_files("sat-01/s/latest") == {1: "a"}
    cluster.run_command("archive-1", "verify")
    wait_until(lambda: "newest_file_vanished" not in cluster.list_problem_kinds())


@on_directory_store
def test_ambiguous_retention_rule_deletes_nothing(cluster):
    for name in "ab":
        cluster.publish_file(name)
    for arguments in (
        ["--older-than", "1M"],
        ["--older-than", "30"],
        ["--stream", ""],
        [""],
        ["/"],
        ["sat-01/"],
        ["sat-01/s", "--stream", "t"],
        ["--vanished"],
    ):
        cluster.run_command("archive-1", "prune", *arguments, "--keep", 0, expected_status=2)
    headers = get_token_header(cluster, "archive-1")
    for query in ("stream=", "node=", "dry_run", "older_than=30", "older_than="):
        connection = open_connection(cluster, "archive-1")
        assert send_request(connection, "POST", f"/v1/prune?keep=0&{query}", headers=headers)[0] == 400
    assert "published before 20" in cluster.run_command("archive-1", "prune", "--older-than", "2w").stdout
    assert cluster.list_files() == {1: "a", 2: "b"}


@on_directory_store
def test_group_can_write_only_to_the_inbox(cluster, tmp_path):
    data_directory = cluster.get_data_directory("sat-01")
    cluster.kill_nodes("sat-01")
    for path in (data_directory, *data_directory.rglob("*")):  # As earlier releases left it.
        path.chmod(path.stat().st_mode | stat.S_IWGRP)
    cluster.processes["sat-01"] = cluster.start_command("sat-01", "serve", stdout=None, umask=0o007)
    wait_until(lambda: cluster.is_serving("sat-01"))
    source = write_random_file(tmp_path / "set/part/shard", 1_000_000)
    cluster.run_command("archive-1", "put", tmp_path / "set", "set")
    cluster.run_command("sat-01", "pull", "set", "--stream", "s", "--wait")
    push_path(cluster, source)
    cluster.kill_nodes("sat-01")
    writable_paths = {
        path for path in data_directory.parent.glob("sat-01/**/*") if path.stat().st_mode & stat.S_IWGRP
    }
    assert writable_paths == {*data_directory.glob("inbox/**"), data_directory / "staging"}
    assert not data_directory.stat().st_mode & stat.S_IWGRP
    assert not (data_directory / "staging").stat().st_mode & stat.S_IXGRP


def test_long_listing_omits_exactly_the_deleted_files(cluster):
    cluster.wait_for_file([cluster.submit_file(f"f {number}") for number in range(1, 81)][-1])
    for sequence in (1, 40, 80):
        remove_path(cluster.store / f"objects/sat-01/s/{sequence:08}")
    assert set(cluster.list_files()) == set(range(1, 81)) - {1, 40, 80}
    assert cluster.run_json("archive-1", "verify", expected_status=1)["verified_count"] == 77


def test_replacement_node_continues_the_streams_of_its_name(cluster):
    cluster.publish_file("a")
    cluster.wipe_node("sat-01")
    remove_path(cluster.directory / "keys/sat-01")
    cluster.configure_nodes({"sat-01": 2, "gs-01": 11, "archive-1": 21})
    remove_path(cluster.get_data_directory("archive-1"))
    cluster.start_nodes(*cluster.nodes)
    assert cluster.publish_file("b")["sequence"] == 2
    assert cluster.list_files("sat-01/s") == {1: "a", 2: "b"}
    assert cluster.run_json("archive-1", "verify")["verified_count"] == 2


@on_directory_store
def test_renamed_node_continues_its_streams_and_its_files_keep_the_former_name(cluster):
    cluster.publish_file("a")
    cluster.run_command("sat-01", "events")  # Waits until the outcome is durable.
    cluster.kill_nodes("sat-01")
    for parent in (cluster.directory / "keys", cluster.directory / "data"):
        (parent / "sat-01").rename(parent / "sat-09")
    cluster.configure_nodes({"sat-09": 1, "gs-01": 11, "archive-1": 21})
    cluster.start_nodes(*cluster.nodes)
    transfer = cluster.run_json("sat-09", "push", cluster.directory / "a", "--stream", "s")
    cluster.run_command("sat-09", "wait", transfer["id"], "--timeout", 60)
    assert (cluster.list_files("sat-01"), cluster.list_files("sat-09")) == ({1: "a"}, {2: "a"})


@on_directory_store
def test_put_repairs_a_damaged_shard_record(cluster, tmp_path):
    cluster.run_command("archive-1", "put", write_random_file(tmp_path / "shard"), "shard")
    [record] = cluster.store.glob("shards/copies/*/*")
    record.write_bytes(bytes(100))
    cluster.run_command("archive-1", "put", tmp_path / "shard", "shard")
    cluster.wait_for_file(cluster.run_json("sat-01", "pull", "shard", "--stream", "s"))


def test_pending_push_of_a_replaced_id_is_recovered(cluster):
    cluster.publish_file("a")
    cluster.kill_nodes("archive-1")
    transfer = cluster.submit_file("b")
    wait_until(lambda: cluster.get_status(transfer, "sat-01")["custody_bytes"] > 0)
    cluster.wipe_node("sat-01")
    remove_path(cluster.directory / "keys")
    cluster.configure_nodes({"sat-01": 2, "gs-01": 11, "archive-1": 21})
    cluster.start_nodes(*cluster.nodes)
    cluster.publish_file("c")
    wait_until(lambda: cluster.get_status(transfer).get("state") == "recovered")
    assert cluster.run_command("archive-1", "get", transfer["id"], "-").stdout == "b"
    assert cluster.list_files() == {1: "a", 2: "c"}
    wait_until(lambda: "file_recovered" in cluster.list_problem_kinds())


@on_directory_store
def test_pending_push_of_an_id_that_no_node_remembers_is_reported_and_kept(cluster):
    cluster.publish_file("a")
    cluster.kill_nodes("archive-1")
    transfer = cluster.submit_file("b")
    wait_until(lambda: cluster.get_status(transfer, "sat-01")["custody_bytes"] > 0)
    (cluster.directory / "keys").rename(cluster.directory / "previous-keys")
    cluster.configure_nodes({"sat-01": 2, "gs-01": 11, "archive-1": 21})
    for node in ("gs-01", "archive-1"):
        (cluster.get_data_directory(node) / "known_nodes").write_bytes(bytes(100))
    cluster.start_nodes("gs-01", "archive-1")
    wait_until(lambda: "transfers_stranded" in cluster.list_problem_kinds())

    remove_path(cluster.directory / "keys")
    (cluster.directory / "previous-keys").rename(cluster.directory / "keys")
    cluster.configure_nodes({"sat-01": 1, "gs-01": 11, "archive-1": 21})
    cluster.start_nodes("gs-01", "archive-1")
    wait_until(lambda: cluster.list_files() == {1: "a", 2: "b"})


@on_directory_store
def test_transfers_are_no_longer_stranded_once_a_reload_adds_their_node(cluster):
    node_ids = {"sat-01": 1, "gs-01": 11, "archive-1": 21}
    cluster.configure_nodes({**node_ids, "sat-02": 22})
    cluster.start_nodes("archive-1")
    cluster.run_command("archive-1", "put", cluster.cluster_file, "shard")
    cluster.run_command("archive-1", "pull", "shard", "--stream", "s", "--to", "sat-02")
    text = cluster.cluster_file.read_text()
    node_table = text[text.rindex("[[nodes]]") :]
    cluster.configure_nodes(node_ids)
    cluster.start_nodes("archive-1")
    wait_until(lambda: "transfers_stranded" in cluster.list_problem_kinds())
    cluster.cluster_file.write_text(cluster.cluster_file.read_text() + node_table)
    cluster.run_tool("keygen")
    cluster.processes["archive-1"].send_signal(signal.SIGHUP)
    wait_until(lambda: "transfers_stranded" not in cluster.list_problem_kinds())


def test_files_of_a_removed_node_keep_its_name(cluster):
    cluster.publish_file("a")
    cluster.configure_nodes({"sat-02": 2, "gs-01": 11, "archive-1": 21})
    cluster.start_nodes("gs-01")
    for _ in range(2):
        cluster.start_nodes("archive-1")
        assert cluster.run_json("archive-1", "verify")["verified_count"] == 1
        assert "sat-01/s/00000001/a" in cluster.run_command("archive-1", "ls").stdout
        assert cluster.run_command("archive-1", "get", "sat-01/s/latest", "-").stdout == "a"
        cluster.wipe_node("archive-1")


@on_directory_store
def test_cursor_of_a_replaced_gateway_skips_no_event(cluster, tmp_path):
    def list_events(cursor, **options):
        output = cluster.run_command("archive-1", "events", "--after", cursor, "--json", **options).stdout
        return [json.loads(line) for line in output.splitlines()]

    cluster.publish_file("a")
    push_path(cluster, tmp_path / "a", "--deadline", "0", "--if-infeasible", "refuse", expected_status=3)
    wait_until(lambda: len(list_events(0)) == 2)
    cursors = [event["cursor"] for event in list_events(0)]
    cluster.wipe_node("archive-1")
    cluster.start_nodes("archive-1")
    for name in "bc":
        cluster.publish_file(name)
    assert [event["state"] for event in list_events(cursors[0])] == ["refused", "visible", "visible"]
    assert [event["name"] for event in list_events(cursors[1])] == ["b", "c"]
    list_events(cursors[1] ^ 1, expected_status=1)  # It follows as many events, but other ones.


@on_directory_store
def test_damaged_catalog_is_rebuilt(cluster):
    cluster.publish_file("a")
    cluster.kill_nodes("archive-1")
    for path in cluster.get_data_directory("archive-1").glob("catalog.sqlite*"):
        path.write_bytes(os.urandom(8192))
    cluster.start_nodes("archive-1")
    assert cluster.list_files() == {1: "a"}
    assert (cluster.get_data_directory("archive-1") / "catalog.sqlite.corrupt").exists()


def test_rm_and_prune_delete_files_for_every_gateway(cluster):
    transfers = [cluster.publish_file(name) for name in "abcde"]
    cluster.publish_file("other", stream="t")
    cluster.run_command("archive-1", "rm", "sat-01/t", expected_status=2)
    cluster.run_command("archive-1", "rm", "sat-01/t/0", expected_status=1)
    cluster.run_command("archive-1", "prune", expected_status=2)
    assert cluster.run_json("archive-1", "rm", "sat-01/s/latest")["files"][0]["name"] == "e"
    assert cluster.run_json("archive-1", "status", "sat-01/s/latest")["name"] == "d"
    remove_path(cluster.store / "objects/sat-01/s/00000004")  # It must not count as a kept file.
    assert cluster.run_json("archive-1", "prune", "--older-than", "1h")["file_count"] == 0
    for options in (["--dry-run"], []):
        result = cluster.run_json("archive-1", "prune", "sat-01/s", "--keep", 2, *options)
        assert [file["name"] for file in result["files"]] == ["a"]
    assert cluster.run_json("archive-1", "prune", "--older-than", "0s")["file_count"] == 1
    assert sorted(path.name for path in cluster.store.glob("objects/*/*/*/*")) == ["c", "other"]

    cluster.wipe_node("archive-1")
    cluster.start_nodes("archive-1")
    assert cluster.publish_file("f")["sequence"] == 6
    assert cluster.list_files("sat-01/s") == {3: "c", 6: "f"}
    assert cluster.get_status(transfers[0])["is_deleted"]


@on_directory_store
def test_interrupted_deletion_is_finished_after_a_restart(cluster):
    transfer = cluster.publish_file("a")
    directory = Path(transfer["path"]).parent
    moved_directory = directory.rename(cluster.directory / "moved")
    directory.symlink_to(directory)  # The removal fails after the deletion is recorded.
    cluster.run_command("archive-1", "rm", transfer["id"], expected_status=1)
    cluster.kill_nodes("archive-1")
    directory.unlink()
    moved_directory.rename(directory)
    cluster.start_nodes("archive-1")
    wait_until(lambda: not directory.exists())


@on_directory_store
def test_prune_empties_an_inbox(cluster, tmp_path):
    cluster.run_command("archive-1", "put", write_random_file(tmp_path / "shard"), "shard")
    for _ in range(3):
        cluster.run_command("sat-01", "pull", "shard", "--stream", "s", "--wait")
    cluster.run_command("sat-01", "prune", "s", "--keep", 1)
    assert [path.name for path in cluster.get_data_directory("sat-01").glob("inbox/s/*")] == ["00000003"]
    assert cluster.list_files("s/latest", node="sat-01") == {3: "shard"}


def test_downloads_support_ranges(cluster, tmp_path):
    source = write_random_file(tmp_path / "step/model", 20_000_000)
    for path in (source, source.parent):
        transfer = push_path(cluster, path, "--wait")
        status, content = download_content(cluster, transfer)
        assert (status, len(content)) == (200, transfer["size_bytes"])
        for header, expected in {
            "0-0": content[:1],
            "5-17000000": content[5:17_000_001],
            "19999999-": content[19_999_999:],
            "-7": content[-7:],
            f"1-{2**70}": content[1:],
        }.items():
            assert download_content(cluster, transfer, Range=f"bytes={header}") == (206, expected)
        assert download_content(cluster, transfer, Range=f"bytes={len(content)}-")[0] == 416
        assert download_content(cluster, transfer, Range="bytes=0-1,5-6")[0] == 200
        entity_tag = f'"{transfer["sha256"]}"'
        for name, value, expected_status in (
            ("If-Range", entity_tag, 206),
            ("If-Range", '"other"', 200),
            ("If-Match", f'"other", {entity_tag}', 206),
            ("If-Match", f"W/{entity_tag}", 412),
        ):
            assert (
                download_content(cluster, transfer, Range="bytes=1-2", **{name: value})[0] == expected_status
            )


@on_directory_store
def test_inbox_is_pruned_while_the_orbital_node_cannot_write(cluster, tmp_path):
    cluster.kill_nodes("sat-01")
    # The node inherits Python's ignored SIGXFSZ, so a write beyond RLIMIT_FSIZE fails as on a full disk.
    node = cluster.start_command("sat-01", "serve", stdout=None, restore_signals=False)
    cluster.processes["sat-01"] = node
    wait_until(lambda: cluster.is_serving("sat-01"))
    cluster.run_command("archive-1", "put", write_random_file(tmp_path / "shard"), "shard")
    for _ in range(3):
        cluster.run_command("sat-01", "pull", "shard", "--stream", "s", "--timeout", 60)
    assert cluster.list_files("s/latest", node="sat-01") == {3: "shard"}

    resource.prlimit(node.pid, resource.RLIMIT_FSIZE, (0, 0))
    cluster.run_command("sat-01", "prune", "--keep", 2)
    cluster.run_command("sat-01", "rm", "s/2")
    assert cluster.list_files(node="sat-01") == {3: "shard"}
    assert len(list(cluster.get_data_directory("sat-01").glob("inbox/s/*/shard"))) == 1


def test_get_resumes_after_a_failed_run_and_after_a_restart_of_the_gateway(cluster, tmp_path):
    source = write_random_file(tmp_path / "model", 40_000_000)
    transfer = push_path(cluster, source, "--wait")
    destination = tmp_path / "downloads/model"
    limit_file_size = partial(
        resource.setrlimit, resource.RLIMIT_FSIZE, (9_003_008, 9_003_008)
    )  # Whole blocks.
    cluster.run_command(
        "archive-1", "get", transfer["id"], destination, expected_status=None, preexec_fn=limit_file_size
    )
    assert "at offset 9003008" in cluster.run_command("archive-1", "get", transfer["id"], destination).stderr
    assert list(destination.parent.iterdir()) == [destination]
    assert destination.read_bytes() == source.read_bytes()

    arguments = ("get", "sat-01/checkpoints/latest", destination, "--force")
    cluster.run_command("archive-1", *arguments, expected_status=None, preexec_fn=limit_file_size)
    cluster.publish_file("newer", stream="checkpoints")
    cluster.run_command("archive-1", *arguments)
    assert [path.read_text() for path in destination.parent.iterdir()] == ["newer"]

    with cluster.start_command("archive-1", "get", transfer["id"], "-", text=False) as process:
        first_bytes = process.stdout.read(1000)
        cluster.kill_nodes("archive-1")
        cluster.start_nodes("archive-1")
        assert first_bytes + process.stdout.read() == source.read_bytes()
    assert process.returncode == 0


@on_directory_store
def test_new_gateway_lists_and_deletes_files_despite_a_damaged_deletion_record(cluster):
    for name in "abc":
        cluster.publish_file(name)
    cluster.run_command("archive-1", "rm", "sat-01/s/1")
    cluster.wipe_node("archive-1")
    record_path = cluster.store / "deletions/000000000000"
    record_path.write_bytes(bytes(record_path.stat().st_size))
    cluster.start_nodes("archive-1")
    cluster.accept_rollback()

    cluster.run_command("archive-1", "rm", "sat-01/s/2")

    assert cluster.list_files() == {3: "c"}


@on_directory_store
def test_pull_for_a_replaced_id_does_not_block_the_replacement(cluster, tmp_path):
    cluster.wipe_node("sat-01")
    cluster.run_command("archive-1", "put", write_random_file(tmp_path / "shard"), "shard")
    cluster.run_command("archive-1", "pull", "shard", "--stream", "s", "--to", "sat-01")
    remove_path(cluster.directory / "keys")
    cluster.configure_nodes({"sat-01": 2, "gs-01": 11, "archive-1": 21})
    cluster.start_nodes(*cluster.nodes)
    cluster.wait_for_file(cluster.run_json("sat-01", "pull", "shard", "--stream", "s"))


@on_directory_store
def test_deleted_inbox_file_stays_deleted_after_a_catalog_rebuild(cluster, tmp_path):
    cluster.run_command("archive-1", "put", write_random_file(tmp_path / "shard"), "shard")
    pull = cluster.wait_for_file(cluster.run_json("sat-01", "pull", "shard", "--stream", "s"))
    cluster.run_command("sat-01", "rm", "s/1")

    def list_deletion_flags():
        transfers = cluster.run_json("sat-01", "status", "--limit", 0)["transfers"]
        return [transfer.get("is_deleted") for transfer in transfers if transfer["state"] == "visible"]

    wait_until(lambda: list_deletion_flags() == [True])
    wait_until(lambda: cluster.get_status(pull).get("state") == "visible")
    cluster.kill_nodes("sat-01")
    for path in cluster.get_data_directory("sat-01").glob("catalog.sqlite*"):
        path.unlink()
    cluster.start_nodes("sat-01")
    assert wait_until(list_deletion_flags) == [True]


@on_directory_store
def test_prune_does_not_count_a_truncated_file_as_kept(cluster):
    paths = [Path(cluster.publish_file(name)["path"]) for name in ("first", "second", "third")]
    paths[2].unlink()
    paths[2].write_text("th")  # As an interrupted copy leaves it.
    cluster.run_command("archive-1", "prune", "--keep", 1)
    assert [path.exists() for path in paths] == [False, True, True]


@on_directory_store
def test_prune_does_not_count_a_damaged_file_as_kept(cluster):
    paths = [Path(cluster.publish_file(name)["path"]) for name in ("first", "second")]
    paths[1].unlink()
    paths[1].write_bytes(b"sec\0\0\0")  # As an interrupted copy to a preallocated file leaves it.
    cluster.run_command("archive-1", "prune", "--keep", 1, expected_status=None)
    assert paths[0].exists()


@pytest.mark.parametrize("cluster", ["s3"], indirect=True)
@pytest.mark.parametrize("damaged_file", ["*/part.1", "xl.meta"])
def test_prune_continues_after_a_stream_whose_file_the_store_cannot_serve(cluster, tmp_path, damaged_file):
    cluster.publish_file("old", stream="a")
    cluster.wait_for_file(push_path(cluster, write_random_file(tmp_path / "new", 4 << 20), stream="a"))
    for name in "xy":
        cluster.publish_file(name, stream="z")
    (part,) = cluster.store.glob(f"objects/sat-01/a/00000002/new/{damaged_file}")
    content = bytearray(part.read_bytes())
    content[len(content) // 2] ^= 1  # MinIO detects it, and closes the connection or answers 500.
    part.write_bytes(content)
    assert "sat-01/a" in cluster.run_command("archive-1", "prune", "--keep", 1, expected_status=1).stderr
    assert (cluster.store / "objects/sat-01/a/00000001/old").exists()
    assert cluster.list_files("sat-01/z") == {2: "y"}


@on_directory_store
def test_prune_names_a_truncated_file(cluster):
    paths = [Path(cluster.publish_file(name)["path"]) for name in ("first", "second")]
    paths[1].unlink()
    paths[1].write_text("se")
    result = cluster.run_command("archive-1", "prune", "--keep", 1, expected_status=None)
    assert "second" in result.stdout + result.stderr


@pytest.mark.parametrize("rule", [("--keep", 1), ("--older-than", "0s")])
def test_prune_keeps_and_names_damaged_files_down_to_an_intact_one(cluster, rule):
    transfers = [cluster.publish_file(name) for name in ("a", "b", "c", "dd")]
    paths = [cluster.store / f"objects/sat-01/s/{file['sequence']:08}/{file['name']}" for file in transfers]
    for path in paths[2:]:  # Other content of the same length, and a file that is too short.
        remove_path(path)
        copy_path(paths[0], path)
    for options in (["--dry-run"], []):
        result = cluster.run_json("archive-1", "prune", *rule, *options)
        assert [file["name"] for file in result["files"]] == ["a"]
        assert [file["id"] for file in result["damaged_files"]] == [transfers[3]["id"], transfers[2]["id"]]
    assert cluster.list_files() == {2: "b", 3: "c", 4: "dd"}


@on_directory_store
def test_prune_spares_only_the_stream_whose_directories_are_all_edited(cluster, tmp_path):
    write_random_file(tmp_path / "checkpoint/weights")
    paths = [Path(cluster.wait_for_file(push_path(cluster, tmp_path / "checkpoint"))["path"]) for _ in "ab"]
    for path in paths:
        (path / "weights").rename(path / ".weights.AbCdEf")
    for name in "ab":
        cluster.publish_file(name, stream="z")
    result = cluster.run_command("archive-1", "prune", "--keep", 1)
    assert all(path.exists() and f"skipped {path}: stored sha256=" in result.stderr for path in paths)
    assert cluster.list_files("sat-01/z") == {2: "b"}
    cluster.run_command("archive-1", "prune", "--keep", 0, "--older-than", "0s")
    assert cluster.list_files() == {}
