"""Data sets of many shards, and the restore of a published checkpoint, on both back ends."""

from pathlib import Path

import pytest
from command_support import push_path, read_tree, write_random_file
from lab_support import wait_until
from s3_support import format_archive_settings


@pytest.fixture(params=["directory", "s3"])
def fleet(request, start_cluster):
    return start_cluster(
        nodes=("sat-01", "sat-02", "gs-01", "archive-1"),
        contacts=[f"{node},gs-01,0,3600,200,100,2,10,1" for node in ("sat-01", "sat-02")],
        settings=format_archive_settings(request.getfixturevalue("minio").port)
        if request.param == "s3"
        else "",
    )


def test_data_set_is_put_listed_and_pulled_in_order(fleet, tmp_path):
    names = ["extra/index", *(f"shard-{index}" for index in range(12))]
    for name in names:
        write_random_file(tmp_path / "corpus" / name, 2000)
    fleet.run_command("archive-1", "put", tmp_path / "corpus/shard-0", "corpus-2/shard-0")

    def put_corpus():
        result = fleet.run_json("archive-1", "put", tmp_path / "corpus", "corpus", "--each")
        return result["stored_count"], result["unchanged_count"]

    assert put_corpus() == (13, 0)
    write_random_file(tmp_path / "corpus/shard-3", 2000)
    assert put_corpus() == (1, 12)
    shards = fleet.run_json("archive-1", "shards", "corpus/")["shards"]
    assert [shard["object"] for shard in shards] == [f"corpus/{name}" for name in names]
    assert len(fleet.run_json("archive-1", "shards")["shards"]) == 14

    arguments = ("pull", "corpus/", "--stream", "data", "--to", "all", "--idempotency-key", "run", "--wait")
    for _ in range(2):
        transfers = fleet.run_json("archive-1", *arguments)["transfers"]
        assert [transfer["sequence"] for transfer in transfers] == [*range(1, 14)] * 2
    for transfer, name in zip(transfers, names * 2, strict=True):
        assert Path(transfer["path"]).read_bytes() == (tmp_path / "corpus" / name).read_bytes()
        assert transfer["path"].endswith(f"inbox/data/{transfer['sequence']:08}/{name}")
    assert fleet.run_json("sat-01", "verify")["verified_count"] == 13
    fleet.run_command("sat-01", "rm", "data/1/extra/index")
    assert not Path(transfers[0]["path"]).parents[1].exists()

    shard_path = tmp_path / "corpus/shard-3"
    for sequence, content in ((14, b"corrected"), (15, shard_path.read_bytes())):
        shard_path.write_bytes(content)
        put_corpus()
        for _ in range(2):
            transfers = fleet.run_json("archive-1", *arguments)["transfers"]
            assert [transfer["sequence"] for transfer in transfers[:6]] == [1, 2, 3, 4, sequence, 6]
        assert Path(transfers[4]["path"]).read_bytes() == content

    result = fleet.run_command(
        "archive-1", "pull", "none/", "--stream", "data", "--to", "all", expected_status=1
    )
    assert "no shard" in result.stderr


def test_published_checkpoint_is_pulled_to_another_node(fleet, tmp_path):
    def restore(selector, *arguments, **options):
        name = f"objects/sat-01/checkpoints/{selector}"
        return fleet.run_json("sat-02", "pull", name, "--stream", "restore", "--wait", *arguments, **options)

    first_path = write_random_file(tmp_path / "step-1", 100_001)
    for name, size_bytes in (("model/weights", 5_000_001), ("optimizer", 4_000_000), ("state", 10)):
        write_random_file(tmp_path / "step-2" / name, size_bytes)
    for name in ("step-1", "step-2"):
        push_path(fleet, tmp_path / name, "--wait")

    latest = restore("latest", "--idempotency-key", "restore")
    assert latest["path"].endswith("inbox/restore/00000001/step-2")
    assert read_tree(Path(latest["path"])) == read_tree(tmp_path / "step-2")
    assert restore("latest", "--idempotency-key", "restore")["id"] == latest["id"]
    assert Path(restore("1")["path"]).read_bytes() == first_path.read_bytes()
    fleet.run_command("sat-02", "verify")
    assert fleet.run_json("archive-1", "shards")["shards"] == []

    with fleet.pause_node("gs-01"):
        fleet.run_command(
            "archive-1", "pull", "objects/sat-01/checkpoints/1", "--stream", "s", "--to", "sat-01"
        )
        assert (
            "still reads"
            in fleet.run_command("archive-1", "rm", "sat-01/checkpoints/1", expected_status=1).stderr
        )
    fleet.run_command("archive-1", "rm", "sat-01/checkpoints/2")
    assert restore("latest")["name"] == "objects/sat-01/checkpoints/00000001/step-1"
    assert restore("2", expected_status=5)["reason_code"] == "object_missing"


def test_mistyped_restore_blocks_nothing(fleet, tmp_path):
    source = write_random_file(tmp_path / "step-1")
    push_path(fleet, source, "--wait")
    fleet.run_command("archive-1", "put", source, "objects/sat-01/checkpoints/latest", expected_status=1)
    for path, expected_status in (
        ("sat-01/checkpoints/lastest", 1),
        ("sat-01/checkpoints", 1),
        ("sat-1/checkpoints/latest", 3),
        ("sat-01/checkpoint/1", 3),
        ("sat-01/checkpoints/11", 3),
        ("sat-01/checkpoints/1/step-2", 3),
        ("sat-01/checkpoints/1/step-1", 0),
    ):
        arguments = ("pull", f"objects/{path}", "--stream", "restore", "--timeout", 60)
        fleet.run_command("sat-02", *arguments, expected_status=expected_status)
        fleet.run_command("archive-1", *arguments, "--to", "sat-02", expected_status=min(expected_status, 1))


def test_restore_of_a_pending_push_is_refused_after_its_abandonment(start_cluster, tmp_path):
    cluster = start_cluster(
        nodes=("sat-01", "sat-02", "gs-01", "gs-02", "archive-1"),
        contacts=("sat-01,gs-01,0,3600,0.5,5,0,10,1", "sat-02,gs-02,0,3600,200,50,0,10,1"),
    )
    push = cluster.run_json(
        "sat-01", "push", write_random_file(tmp_path / "step-1", 20_000_000), "--stream", "job"
    )
    wait_until(lambda: cluster.run_json("archive-1", "status")["transfers"])
    arguments = ("pull", "objects/sat-01/job/1", "--stream", "restore", "--timeout", 60)
    restore = cluster.run_json("sat-02", *arguments, expected_status=5)
    cluster.run_command("archive-1", "abandon", push["id"])
    wait_until(lambda: cluster.run_json("sat-02", "status", restore["id"])["state"] == "refused")
