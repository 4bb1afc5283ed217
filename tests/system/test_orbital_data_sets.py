"""Listing and pulling a prefix in orbit, the prefetch limit of a stream, and its tree of links."""

from pathlib import Path

import pytest
from command_support import read_tree, write_random_file
from lab_support import wait_until

SHARD_BYTES = 200_000


def put_corpus(cluster, directory, shard_count, size_bytes=SHARD_BYTES):
    names = [f"part-{index % 2}/shard-{index}" for index in range(shard_count)]
    for name in names:
        write_random_file(directory / name, size_bytes)
    cluster.run_command("archive-1", "put", directory, "corpus", "--each")
    return [shard["object"] for shard in cluster.run_json("archive-1", "shards", "corpus/")["shards"]]


def list_pulls(cluster, stream="data", *arguments):
    return cluster.run_json("sat-01", "status", "--stream", stream, "--limit", 0, *arguments)["transfers"]


def list_files(cluster, stream="data"):
    return cluster.run_json("sat-01", "ls", stream)["files"]


def wait_for_contact(cluster):
    cluster.run_command("sat-01", "shards", "none/", "--timeout", 60)


def end_contact(cluster):
    cluster.kill_node("gs-01")
    wait_until(
        lambda: cluster.run_command("sat-01", "shards", "--timeout", 0, expected_status=None).returncode
    )


def test_satellite_lists_and_pulls_a_prefix(start_cluster, tmp_path):
    cluster = start_cluster(contacts=["sat-01,gs-01,0,3600,200,0.2,2,10,1"])  # A page has about 50 shards.
    put_corpus(cluster, tmp_path / "corpus", 120, size_bytes=10)
    keys = ("object", "size_bytes", "sha256", "is_directory")
    expected_shards = [
        {key: shard[key] for key in keys} for shard in cluster.run_json("archive-1", "shards")["shards"]
    ]
    assert cluster.run_json("sat-01", "shards", "corpus/", "--timeout", 60)["shards"] == expected_shards

    cluster.run_command("archive-1", "put", tmp_path / "corpus/part-0", "small", "--each")
    cluster.run_command("archive-1", "prune", "shards/small/", "--keep", 3)
    arguments = ("pull", "small/", "--stream", "data", "--idempotency-key", "run")
    pulls = cluster.run_json("sat-01", *arguments, "--wait")["transfers"]
    names = [shard["object"] for shard in cluster.run_json("archive-1", "shards", "small/")["shards"]]
    assert [(pull["name"], pull["sequence"]) for pull in pulls] == list(zip(names, (1, 2, 3), strict=True))
    for pull in pulls:
        assert (
            Path(pull["path"]).read_bytes()
            == (tmp_path / "corpus/part-0" / Path(pull["name"]).name).read_bytes()
        )
    assert [pull["id"] for pull in cluster.run_json("sat-01", *arguments)["transfers"]] == [
        pull["id"] for pull in pulls
    ]
    result = cluster.run_command("sat-01", "pull", "corpus/", *arguments[2:], expected_status=1)
    assert "different stream or prefix" in result.stderr


def test_prefix_without_a_contact_survives_a_restart_and_keeps_its_position(cluster, tmp_path):
    names = put_corpus(cluster, tmp_path / "corpus", 70, size_bytes=1000)
    end_contact(cluster)
    assert (
        "waiting for a contact"
        in cluster.run_command("sat-01", "shards", "--timeout", 0, expected_status=1).stderr
    )
    [abandoned] = cluster.run_json("sat-01", "pull", "corpus/", "--stream", "data")["transfers"]
    [request] = cluster.run_json("sat-01", "pull", "corpus/", "--stream", "data")["transfers"]
    [missing] = cluster.run_json("sat-01", "pull", "none/", "--stream", "data")["transfers"]
    single = cluster.run_json("sat-01", "pull", names[3], "--stream", "data")
    assert (request["name"], request["state"], single["state"]) == ("corpus/*", "queued", "queued")
    assert cluster.run_json("sat-01", "abandon", abandoned["id"])["state"] == "abandoned"
    cluster.kill_node("sat-01")
    cluster.restart_node("sat-01")
    cluster.restart_node("gs-01")

    assert cluster.run_json("sat-01", "wait", single["id"], "--timeout", 100)["sequence"] == 71
    assert [file["name"] for file in list_files(cluster)] == [*names, names[3]]
    assert cluster.run_json("sat-01", "wait", request["id"])["name"] == "corpus/*"
    refusal = cluster.run_json("sat-01", "wait", missing["id"], expected_status=3)
    assert refusal["reason"] == "the archive has no shard below none/"


@pytest.mark.parametrize("requester", [("sat-01",), ("archive-1", "--to", "sat-01")], ids=["orbit", "ground"])
def test_prefetch_bounds_a_stream_and_leaves_room_for_a_restore(start_cluster, tmp_path, requester):
    cluster = start_cluster(node_settings={"sat-01": "storage_bytes = 4_000_000"})
    names = put_corpus(cluster, tmp_path / "corpus", 20)
    cluster.run_command("archive-1", "put", write_random_file(tmp_path / "model", 2_000_000), "model")
    node, *options = requester
    cluster.run_command(node, "pull", "corpus/", "--stream", "data", "--prefetch", "700kB", *options)
    wait_until(lambda: len(list_files(cluster)) == 3)
    cluster.run_command("sat-01", "pull", "model", "--stream", "restore", "--priority", 9, "--timeout", 60)

    def is_waiting(pull):
        is_shard = pull["name"] in names
        return (
            is_shard and "prefetch" in pull["reason"] and pull["eta"] is None and pull["custody_bytes"] == 0
        )

    wait_until(lambda: sum(map(is_waiting, list_pulls(cluster))) == 17)
    cluster.kill_node("sat-01")
    cluster.restart_node("sat-01")
    inbox = Path(wait_until(lambda: list_files(cluster))[0]["path"]).parents[2]
    for sequence, name in enumerate(names, 1):
        path = inbox / f"{sequence:08}" / name.removeprefix("corpus/")
        wait_until(path.exists)
        assert max(int(entry.name) for entry in inbox.iterdir()) <= sequence + 2
        assert path.read_bytes() == (tmp_path / name).read_bytes()
        path.unlink()


def test_shard_above_the_prefetch_limit_refuses_the_whole_prefix(cluster, tmp_path):
    put_corpus(cluster, tmp_path / "corpus", 2, size_bytes=1000)
    cluster.run_command("archive-1", "put", write_random_file(tmp_path / "large", 5000), "corpus/z")
    arguments = ("--stream", "data", "--prefetch", 4999, "--wait")
    cause = "corpus/z has size_bytes=5000, which exceeds prefetch=4999"
    [refusal] = cluster.run_json("sat-01", "pull", "corpus/", *arguments, expected_status=3)["transfers"]
    assert refusal["reason"] == cause
    assert cluster.run_json("sat-01", "pull", "corpus/z", *arguments, expected_status=3)["reason"] == cause
    assert (
        cause
        in cluster.run_command(
            "archive-1", "pull", "corpus/", *arguments, "--to", "all", expected_status=1
        ).stderr
    )
    assert list_files(cluster) == []
    for options in (("--prefetch", 0), ("--prefetch", "much"), ("--prefetch", "1GB", "--deadline", "1h")):
        cluster.run_command("sat-01", "pull", "corpus/", "--stream", "data", *options, expected_status=2)


def test_large_prefix_becomes_pulls_gradually_and_is_abandoned_at_once(cluster, tmp_path):
    put_corpus(cluster, tmp_path / "corpus", 1100, size_bytes=10)
    wait_for_contact(cluster)
    request = cluster.run_json("sat-01", "pull", "corpus/", "--stream", "data", "--prefetch", 20)[
        "transfers"
    ][-1]
    expected_reason = "74 of its 1100 shards wait for their turn"  # 2 are visible, and 1,024 are open.
    wait_until(lambda: cluster.run_json("sat-01", "status", request["id"])["reason"] == expected_reason)
    cluster.kill_node("sat-01")
    cluster.restart_node("sat-01")
    Path(wait_until(lambda: list_files(cluster))[0]["path"]).unlink()
    wait_until(lambda: cluster.run_json("sat-01", "status", request["id"])["reason"].startswith("73 of"))
    cluster.run_command("sat-01", "abandon", request["id"])
    wait_until(lambda: not list_pulls(cluster, "data", "--state", "queued,active"))
    assert [file["sequence"] for file in list_files(cluster)] == [2, 3]


def test_tree_links_the_files_of_a_stream(cluster, tmp_path):
    put_corpus(cluster, tmp_path / "corpus", 4, size_bytes=1000)
    cluster.run_command("sat-01", "pull", "corpus/", "--stream", "data", "--wait")
    tree = tmp_path / "tree"
    assert cluster.run_json("sat-01", "tree", "data", tree)["file_count"] == 4
    assert read_tree(tree) == read_tree(tmp_path / "corpus")

    write_random_file(tree / "notes", 10)
    follower = cluster.start_command("sat-01", "tree", "data", tree, "--follow")
    try:
        (tree / "part-0/shard-0").resolve().unlink()
        cluster.run_command(
            "archive-1", "put", write_random_file(tmp_path / "new", 10), "other/part-1/shard-1"
        )
        cluster.run_command("sat-01", "pull", "other/", "--stream", "data")
        wait_until(lambda: (tree / "part-1/shard-1").read_bytes() == (tmp_path / "new").read_bytes())
        wait_until(lambda: not (tree / "part-0/shard-0").is_symlink())
    finally:
        follower.kill()
        follower.communicate()
    assert (tree / "notes").exists()
    write_random_file(tmp_path / "occupied/part-0/shard-2", 10)
    assert (
        "no link"
        in cluster.run_command("sat-01", "tree", "data", tmp_path / "occupied", expected_status=1).stderr
    )


def test_delivered_prefix_is_no_file_although_a_shard_has_its_name(cluster, tmp_path):
    cluster.run_command("archive-1", "put", write_random_file(tmp_path / "shard", 10), "corpus/*")
    [shard] = cluster.run_json("sat-01", "pull", "corpus/", "--stream", "data", "--wait")["transfers"]
    prefix_id = list_pulls(cluster)[-1]["id"]
    assert [file["id"] for file in list_files(cluster)] == [shard["id"]]
    assert cluster.run_json("sat-01", "ls", "data", "--state", "deleted")["files"] == []
    assert cluster.run_json("sat-01", "tree", "data", tmp_path / "tree")["file_count"] == 1
    for command in (("get", prefix_id, tmp_path / "copy"), ("ls", prefix_id), ("rm", prefix_id)):
        assert "is a prefix" in cluster.run_command("sat-01", *command, expected_status=1).stderr
