"""The files that each release stored open whole, and their transfers finish."""

import json
import shutil
from pathlib import Path

import pytest
from command_support import list_transfers, push_path, read_tree
from lab_support import run_obt, wait_until
from release_fixture import ENDPOINTS, FixtureCluster, pull_shard

RELEASES = Path(__file__).parent / "releases"
FINAL_STATES = ("visible", "refused", "abandoned")
STORED_FIELDS = (
    "direction",
    "stream",
    "name",
    "size_bytes",
    "sha256",
    "priority",
    "custody_bytes",
    "sequence",
)
EXPECTED_PUSHES = {2: "small", 3: "large", 4: "tree", 5: "partial", 6: "tree", 8: "small"}
EXPECTED_PULLS = {1: "text-shard", 2: "random-shard", 3: "tree"}


@pytest.fixture(params=["0.1.0", "0.2.0", "23e9e9e", "0.3.0", "0.4.0", "0.5.0"])
def released_cluster(request, tmp_path):
    shutil.unpack_archive(RELEASES / f"{request.param}.tar.xz", tmp_path)
    run_obt("archive", "format", "--cluster", tmp_path / "cluster.toml")
    run_obt("keygen", "--cluster", tmp_path / "cluster.toml")  # It adds the payload key.
    with FixtureCluster(tmp_path) as cluster:
        yield cluster


def select_stored_fields(transfers):
    return {transfer["id"]: [transfer.get(field) for field in STORED_FIELDS] for transfer in transfers}


def read_content(path):
    return read_tree(path) if path.is_dir() else path.read_bytes()


def check_stream(stream_directory, expected_names, sources):
    paths = list(stream_directory.glob("*/*"))
    assert {int(path.parent.name): path.name for path in paths} == expected_names
    for path in paths:
        assert read_content(path) == read_content(sources / path.name)


def test_stored_transfers_are_listed_and_finish(released_cluster, tmp_path):
    cluster, sources = released_cluster, tmp_path / "sources"
    # 0.1.0 printed zeros as the SHA-256 of a push that was refused before its upload.
    stored_statuses = json.loads((tmp_path / "statuses.json").read_text().replace(f'"{"0" * 64}"', "null"))
    for node in ENDPOINTS:
        cluster.start_node(node)
    expected_fields = select_stored_fields(stored_statuses["sat-01"])
    wait_until(lambda: select_stored_fields(list_transfers(cluster, "sat-01")) == expected_fields)
    wait_until((tmp_path / "archive/objects/sat-01/blocked/00000001/staged").exists)

    cluster.start_node("gs-01")
    for node in ENDPOINTS:
        for stored in stored_statuses[node]:
            status = cluster.run_json(node, "wait", stored["id"], "--timeout", 60, expected_status=None)
            assert status["state"] == (stored["state"] if stored["state"] in FINAL_STATES else "visible")
        cluster.run_command(node, "verify")
        assert all(Path(file["path"]).exists() for file in cluster.run_json(node, "ls")["files"])
    check_stream(tmp_path / "archive/objects/sat-01/checkpoints", EXPECTED_PUSHES, sources)
    check_stream(tmp_path / "data/sat-01/inbox/shards", EXPECTED_PULLS, sources)
    member = cluster.run_command(
        "archive-1", "get", "sat-01/checkpoints/4", "-", "--member", "weights"
    ).stdout
    assert member == (sources / "tree/weights").read_text()

    for name, sequence in (("large", 3), ("partial", 5)):
        assert push_path(cluster, sources / name, "--idempotency-key", name)["sequence"] == sequence
    assert push_path(cluster, sources / "small", "--wait")["sequence"] == 9
    assert pull_shard(cluster, "text-shard", "--wait")["sequence"] == 4


def test_station_forwards_its_stored_ranges_without_the_source(released_cluster, tmp_path):
    stored_statuses = json.loads((tmp_path / "statuses.json").read_text())
    [stored] = [status for status in stored_statuses["sat-01"] if status["name"] == "partial"]

    def count_gateway_bytes():
        custodians = released_cluster.run_json("archive-1", "status", stored["id"])["custodians"]
        return sum(custodian["bytes"] for custodian in custodians if custodian["node"] == "archive-1")

    released_cluster.start_node("archive-1")
    assert wait_until(count_gateway_bytes) < stored["custody_bytes"]
    released_cluster.start_node("gs-01")
    wait_until(lambda: count_gateway_bytes() >= stored["custody_bytes"])


def test_rollback_to_a_disk_from_before_the_upgrade_publishes_nothing_twice(released_cluster, tmp_path):
    cluster, sources, data_directory = released_cluster, tmp_path / "sources", tmp_path / "data/sat-01"
    shutil.copytree(data_directory, tmp_path / "old-disk")
    for node in (*ENDPOINTS, "gs-01"):
        cluster.start_node(node)
    assert push_path(cluster, sources / "small", "--wait")["sequence"] == 9
    cluster.kill_node("sat-01")
    shutil.rmtree(data_directory)
    (tmp_path / "old-disk").rename(data_directory)
    cluster.start_node("sat-01")

    assert push_path(cluster, sources / "large", "--wait")["sequence"] == 10

    wait_until(
        lambda: (
            not list_transfers(
                cluster, "sat-01", "--stream", "checkpoints", "--state", "queued,active,failed"
            )
        )
    )
    expected_pushes = EXPECTED_PUSHES | {9: "small", 10: "large"}
    check_stream(tmp_path / "archive/objects/sat-01/checkpoints", expected_pushes, sources)
    assert not (tmp_path / "archive/recovered").exists()


def test_new_gateway_continues_the_log_of_the_release(released_cluster, tmp_path):
    shutil.rmtree(tmp_path / "data/archive-1")
    for node in (*ENDPOINTS, "gs-01"):
        released_cluster.start_node(node)
    push_path(released_cluster, tmp_path / "sources/small", "--wait")
    check_stream(
        tmp_path / "archive/objects/sat-01/checkpoints", EXPECTED_PUSHES | {9: "small"}, tmp_path / "sources"
    )


@pytest.mark.parametrize(
    ("released_cluster", "file_count"),
    [("0.3.0", 3), ("0.4.0", 4), ("0.5.0", 4)],
    indirect=["released_cluster"],
)
def test_backup_of_the_release_restores(released_cluster, tmp_path, file_count):
    cluster = released_cluster
    for path in ("archive", "data/archive-1"):
        shutil.rmtree(tmp_path / path)
    run_obt("archive", "copy", tmp_path / "archive", "--from", tmp_path / "backup")
    cluster.start_node("archive-1")
    assert cluster.run_json("archive-1", "verify")["verified_count"] == file_count
    names = [shard["object"] for shard in cluster.run_json("archive-1", "shards")["shards"]]
    assert names == ["random-shard", "text-shard", "tree"]
    for name in names:
        cluster.run_command("archive-1", "get", f"shards/{name}", tmp_path / name)
        assert read_content(tmp_path / name) == read_content(tmp_path / "sources" / name)


# A backup of 0.2.0 has no identity, so it is moved back by hand, and then equals its store.
@pytest.mark.parametrize("release", ["23e9e9e", "0.3.0", "0.4.0", "0.5.0"])
def test_pending_transfers_finish_after_a_restore_of_the_releases_backup(release, tmp_path):
    shutil.unpack_archive(RELEASES / f"{release}.tar.xz", tmp_path)
    store, backup, sources = tmp_path / "archive", tmp_path / "backup", tmp_path / "sources"
    is_backup_older = backup.exists()  # Before 0.3.0, a backup was a plain copy of the store.
    shutil.rmtree(store) if is_backup_older else store.rename(backup)
    run_obt("archive", "copy", store, "--from", backup)
    run_obt("archive", "format", "--cluster", tmp_path / "cluster.toml")
    run_obt("keygen", "--cluster", tmp_path / "cluster.toml")
    with FixtureCluster(tmp_path) as cluster:
        cluster.start_node("archive-1")
        if is_backup_older:
            wait_until(
                lambda: "store_rolled_back" in str(cluster.run_json("archive-1", "status")["problems"])
            )
            cluster.run_command("archive-1", "archive", "accept")
        for node in ("sat-01", "gs-01"):
            cluster.start_node(node)
        for node, statuses in json.loads((tmp_path / "statuses.json").read_text()).items():
            for stored in statuses:
                status = cluster.run_json(node, "wait", stored["id"], "--timeout", 60, expected_status=None)
                assert status["state"] == (stored["state"] if stored["state"] in FINAL_STATES else "visible")
        cluster.run_command("archive-1", "verify")
    check_stream(store / "objects/sat-01/checkpoints", EXPECTED_PUSHES, sources)
    check_stream(store / "objects/sat-01/blocked", {1: "staged"}, sources)
    check_stream(tmp_path / "data/sat-01/inbox/shards", EXPECTED_PULLS, sources)


@pytest.mark.parametrize("released_cluster", ["0.2.0"], indirect=True)
def test_pull_of_a_damaged_shard_resumes_after_a_put_with_another_encoding(released_cluster, tmp_path):
    cluster, source = released_cluster, tmp_path / "sources/text-shard"
    for node in (*ENDPOINTS, "gs-01"):
        cluster.start_node(node)
    for path in tmp_path.glob("data/sat-01/inbox/shards/*/text-shard"):
        path.unlink()
    for path in tmp_path.glob("archive/shards/data/*/payload"):
        path.write_bytes(bytes(path.stat().st_size))
    pull = cluster.run_json("sat-01", "pull", "text-shard", "--stream", "other", "--wait", expected_status=5)
    cluster.run_command("archive-1", "put", source, "text-shard")
    wait_until(lambda: cluster.run_json("sat-01", "status", pull["id"])["state"] == "visible")
    check_stream(tmp_path / "data/sat-01/inbox/other", {1: "text-shard"}, source.parent)
