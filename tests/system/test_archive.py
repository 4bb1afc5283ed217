"""Pushes and pulls through a running cluster, on both archive back ends."""

from pathlib import Path

import pytest
from command_support import hash_file, push_path, read_tree, write_random_file
from lab_support import REPOSITORY, wait_until
from s3_support import format_archive_settings

TWO_GATEWAYS = ("sat-01", "gs-01", "archive-1", "archive-2")


@pytest.fixture(params=["directory", "s3"])
def settings(request):
    """The scenario settings that select the back end."""
    return format_archive_settings(request.getfixturevalue("minio").port) if request.param == "s3" else ""


def test_any_gateway_serves_pushed_files_and_directories(start_cluster, settings, tmp_path):
    cluster = start_cluster(nodes=TWO_GATEWAYS, settings=settings)
    source = tmp_path / "source"
    write_random_file(source / "empty", 0)
    write_random_file(source / "model 1+é&%41?.bin", 20_000_000)
    for name in (".hidden", "shards/0.pt", "n" * 200):
        write_random_file(source / "step-1" / name, 300_000)
    (source / "step-1" / "logs").mkdir()
    transfers = [push_path(cluster, path, "--wait") for path in sorted(source.iterdir())]
    assert [transfer["sequence"] for transfer in transfers] == [1, 2, 3]
    for gateway in ("archive-1", "archive-2"):
        # A gateway learns of another one's publications shortly after the orbital node does.
        wait_until(lambda gateway=gateway: len(cluster.run_json(gateway, "ls")["files"]) == 3)
        assert cluster.run_json(gateway, "verify")["verified_count"] == 3
        (tmp_path / gateway).mkdir()
        for transfer in transfers:
            cluster.run_command(gateway, "get", transfer["path"], f"{tmp_path / gateway}/")
        assert read_tree(tmp_path / gateway) == read_tree(source)


def test_shards_put_at_any_gateway_arrive_and_text_is_compressed(start_cluster, settings, tmp_path):
    cluster = start_cluster(nodes=TWO_GATEWAYS, settings=settings)
    text_directory = REPOSITORY / "src/archive/publication"
    random_file = write_random_file(tmp_path / "random", 2_000_000)
    text_shard = cluster.run_json("archive-1", "put", text_directory, "corpus/text")
    random_shard = cluster.run_json("archive-2", "put", random_file, "corpus/random")
    assert text_shard["size_bytes"] > 2.5 * text_shard["payload_bytes"]
    assert random_shard["payload_bytes"] == 2_000_000

    def pull_shard(name):
        return Path(cluster.run_json("sat-01", "pull", name, "--stream", "training", "--wait")["path"])

    for _ in range(2):  # The second pulls are served from the inbox.
        assert read_tree(pull_shard("corpus/text")) == read_tree(text_directory)
        assert hash_file(pull_shard("corpus/random")) == hash_file(random_file)
    assert cluster.run_json("sat-01", "verify")["verified_count"] == 4


def test_verify_detects_each_change_to_a_published_directory(cluster, tmp_path):
    write_random_file(tmp_path / "step" / "shard", 1000)
    changed, reduced, extended = (
        Path(push_path(cluster, tmp_path / "step", "--wait")["path"]) for _ in range(3)
    )
    write_random_file(changed / "shard", 1000)
    (reduced / "shard").unlink()
    (extended / "extra").mkdir()
    assert cluster.run_json("archive-1", "verify", expected_status=1)["failed_count"] == 3


def test_gateways_that_pause_crash_and_lose_their_disks_publish_every_file_once(run_lab, settings):
    orbital_nodes = [f"sat-0{number}" for number in range(1, 5)]
    transfers = [
        f"{index * 0.1:.1f},{orbital_nodes[index % 4]},push,s,{9_000_000 if index % 15 == 0 else 20_000},,,,,"
        for index in range(120)
    ]
    report = run_lab(
        nodes=(*orbital_nodes, "gs-01", "archive-1", "archive-2", "archive-3"),
        contacts=[f"{name},gs-01,0,20,100,20,2,10,1" for name in orbital_nodes],
        transfers=transfers,
        events=[
            "1,pause,archive-1,5,",
            "4,wipe,archive-2,1,",
            "7,kill,archive-3,,",
            "10,rollback,archive-1,1,0.5",
        ],
        duration_s=20,
        settings=settings,
    )
    assert report["transfers"]["visible"] == len(transfers)
