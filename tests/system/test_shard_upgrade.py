"""The shards of release 0.3.0, while its gateways are upgraded one at a time."""

import pytest
from backup_support import copy_archive, restore_on_empty_gateway
from command_support import read_tree, write_random_file
from lab_support import OBT, OLD_OBT, wait_until
from mixed_cluster import MixedCluster, requires_old_release
from shard_support import INLINE_BYTES, LARGE_BYTES, list_payloads, put_shard, read_shards
from test_foreign_tar import send_directory

pytestmark = requires_old_release
GATEWAYS = ("archive-1", "archive-2")


@pytest.fixture(params=["directory", "s3"])
def cluster(request, tmp_path):
    cluster = MixedCluster(tmp_path, request.getfixturevalue("minio") if request.param == "s3" else None)
    cluster.configure_nodes({"sat-01": 1, "gs-01": 11, "archive-1": 21, "archive-2": 22})
    try:
        cluster.start_nodes("gs-01", *GATEWAYS)
        wait_until(lambda: len(list(cluster.store.glob("shards/indexers/*"))) == 2)
        yield cluster
    finally:
        cluster.kill_nodes(*cluster.processes)


def upgrade_gateways(cluster):
    """Puts use the keys of 0.3.0 until each gateway has replaced its marker, shortly after its start."""
    cluster.upgrade_nodes(*GATEWAYS)
    expected_names = {f"{gateway}+upgraded" for gateway in GATEWAYS}
    wait_until(lambda: {path.name for path in cluster.store.glob("shards/indexers/*")} == expected_names)


def put_both_sizes(cluster, prefix, node="archive-1"):
    names = {f"{prefix}/{size_bytes}": size_bytes for size_bytes in (INLINE_BYTES, LARGE_BYTES)}
    return {name: put_shard(cluster, name, size_bytes, node) for name, size_bytes in names.items()}


def read_stored_bytes(path):
    """MinIO stores an object as a directory, and adds metadata."""
    return b"".join(file.read_bytes() for file in (path, *path.rglob("*")) if file.is_file())


@pytest.mark.parametrize(("new_gateway", "old_gateway"), [GATEWAYS, GATEWAYS[::-1]])
def test_both_releases_share_the_shards(cluster, new_gateway, old_gateway):
    expected_shards = put_both_sizes(cluster, "set/kept") | put_both_sizes(cluster, "set/replaced")
    put_both_sizes(cluster, "deleted")
    cluster.upgrade_nodes(new_gateway)
    for writer, reader in [(new_gateway, old_gateway), (old_gateway, new_gateway)]:
        expected_shards |= put_both_sizes(cluster, "set/replaced", writer)
        expected_shards |= put_both_sizes(cluster, f"set/{writer}", writer)
        assert read_shards(cluster, "set/", reader) == expected_shards
    prune = (new_gateway, "prune", "shards/deleted/", "--keep", 0)
    assert (
        f"{old_gateway} may still run release 0.3.0"
        in cluster.run_command(*prune, expected_status=None).stderr
    )

    cluster.upgrade_nodes(old_gateway)
    wait_until(lambda: cluster.run_command(*prune, expected_status=None).returncode == 0)
    expected_shards |= put_both_sizes(cluster, "set/replaced")
    wait_until(lambda: not list(cluster.store.glob("shards/retirements/*")), timeout_s=120)
    assert read_shards(cluster) == read_shards(cluster, "set/", "archive-2") == expected_shards
    # A small shard of the mixed fleet may be inline or not. No other payload remains, of any size.
    records = b"".join(read_stored_bytes(cluster.store / "shards" / key) for key in ("names", "versions"))
    payload_names = [
        [name for name, content in expected_shards.items() if content in payload]
        for payload in map(read_stored_bytes, list_payloads(cluster.store))
    ]
    assert sorted(payload_names) == sorted(
        [name]
        for name, content in expected_shards.items()
        if len(content) == LARGE_BYTES or content not in records
    )


@pytest.mark.parametrize("cluster", ["directory"], indirect=True)
def test_old_gateway_reads_a_foreign_tar_of_a_new_one(cluster, tmp_path):
    cluster.kill_nodes("archive-2")
    cluster.upgrade_nodes("archive-1")
    cluster.start_nodes("sat-01")
    tree = write_random_file(tmp_path / "tree/weights").parent
    send_directory(cluster, "sat-01", "/v1/pushes?stream=s&name=tree", tree)
    wait_until(cluster.list_files)
    cluster.start_nodes("archive-2")
    wait_until(lambda: cluster.list_files(node="archive-2"))
    cluster.run_command("archive-2", "verify")

    cluster.kill_nodes("archive-1")
    write_random_file(tree / "weights")
    send_directory(cluster, "sat-01", "/v1/pushes?stream=s&name=tree", tree)
    last_file = cluster.publish_file("last")
    cluster.start_nodes("archive-1")
    upgrade_gateways(cluster)
    wait_until(
        lambda: cluster.run_command("archive-1", "rm", last_file["id"], expected_status=None).returncode == 0
    )
    old_file = cluster.run_json("archive-1", "status", "sat-01/s/2")
    assert [path.name for path in cluster.store.glob("tars/*")] == [old_file["sha256"]]
    assert cluster.run_json("archive-1", "verify")["verified_count"] == 2


@pytest.mark.parametrize("cluster", ["directory"], indirect=True)
def test_old_gateway_reads_a_foreign_tar_after_a_new_copy(cluster, tmp_path):
    cluster.start_nodes("sat-01")
    tree = write_random_file(tmp_path / "tree/weights").parent
    send_directory(cluster, "sat-01", "/v1/pushes?stream=s&name=tree", tree)
    cluster.publish_file("last")
    cluster.kill_nodes("sat-01", "archive-2")
    cluster.tool_binary = OBT
    copy_archive(cluster, tmp_path / "backup")
    restore_on_empty_gateway(cluster, tmp_path / "backup")
    wait_until(lambda: len(cluster.list_files()) == 2)
    cluster.run_command("archive-1", "verify")


def test_backup_of_the_release_is_continued(cluster, tmp_path):
    backup = tmp_path / "backup"
    expected_shards = put_both_sizes(cluster, "kept")
    for prefix in ("replaced", "deleted-before", "deleted-after"):
        put_both_sizes(cluster, prefix)
    copy_archive(cluster, backup, binary=OLD_OBT)
    cluster.run_command("archive-1", "prune", "shards/deleted-before/", "--keep", 0)
    upgrade_gateways(cluster)
    cluster.run_command("archive-1", "prune", "shards/deleted-after/", "--keep", 0)
    expected_shards |= put_both_sizes(cluster, "replaced")
    cluster.tool_binary = OBT
    copy_archive(cluster, backup)
    cluster.kill_nodes("archive-2")
    restore_on_empty_gateway(cluster, backup)
    assert read_shards(cluster) == expected_shards


@pytest.mark.parametrize("cluster", ["directory"], indirect=True)
@pytest.mark.parametrize("event", ["rollback", "restore", "move_without_shards"])
def test_gateway_of_the_release_is_not_taken_for_upgraded(cluster, tmp_path, event):
    if event != "move_without_shards":
        put_shard(cluster, "a")
    if event == "rollback":
        cluster.upgrade_nodes("archive-2")
        wait_until((cluster.store / "shards/indexers/archive-2+upgraded").exists)
        cluster.kill_nodes("archive-2")
        cluster.upgraded_nodes.clear()
        cluster.start_nodes("archive-2")
        wait_until((cluster.store / "shards/indexers/archive-2").exists)
    cluster.upgrade_nodes("archive-1")
    cluster.kill_nodes("archive-2")
    if event != "rollback":
        cluster.tool_binary = OLD_OBT if event == "restore" else OBT
        copy_archive(cluster, tmp_path / "backup")
        restore_on_empty_gateway(cluster, tmp_path / "backup")
    content = put_shard(cluster, "a")
    cluster.start_nodes("archive-2")
    assert read_shards(cluster, node="archive-2") == {"a": content}
    assert {"a": put_shard(cluster, "a", node="archive-2")} == read_shards(cluster)


def test_copy_of_the_release_refuses_an_upgraded_store(cluster, tmp_path):
    put_shard(cluster, "a")
    copy_archive(cluster, tmp_path / "backup")
    expected_tree = read_tree(tmp_path / "backup/shards")
    upgrade_gateways(cluster)
    put_shard(cluster, "a", node="archive-1")
    put_shard(cluster, "a", node="archive-2")
    cluster.run_tool("archive", "copy", tmp_path / "backup", expected_status=1)
    copy_archive(cluster, tmp_path / "upgraded", binary=OBT)
    upgraded_tree = read_tree(tmp_path / "upgraded/shards")
    assert (
        "format version 3"
        in cluster.run_tool("archive", "copy", tmp_path / "upgraded", expected_status=1).stderr
    )
    assert read_tree(tmp_path / "backup/shards") == expected_tree
    assert read_tree(tmp_path / "upgraded/shards") == upgraded_tree


@pytest.mark.parametrize("cluster", ["directory"], indirect=True)
def test_new_client_puts_no_unchanged_file_again(cluster, tmp_path):
    arguments = ("archive-1", "put", write_random_file(tmp_path / "set/a").parent, "set", "--each")
    cluster.run_command(*arguments)
    assert "0 stored" in cluster.run_command(*arguments, binary=OBT).stdout


def test_downgraded_gateway_confirms_no_put_that_is_lost(cluster, tmp_path):
    upgrade_gateways(cluster)
    for node in GATEWAYS:
        put_shard(cluster, "a", node=node)
    cluster.kill_nodes("archive-2")
    cluster.upgraded_nodes.remove("archive-2")
    cluster.start_nodes("archive-2")
    path = write_random_file(tmp_path / "a")
    result = cluster.run_command("archive-2", "put", path, "a", expected_status=None)
    assert result.returncode != 0 or read_shards(cluster) == {"a": path.read_bytes()}
    assert "store_foreign" in cluster.list_problem_kinds("archive-2")
    cluster.start_nodes("sat-01")
    cluster.publish_file("pushed")
    upgrade_gateways(cluster)
    assert {"a": put_shard(cluster, "a", node="archive-2")} == read_shards(cluster)
