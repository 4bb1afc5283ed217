"""What `obt archive copy` does with shards."""

import pytest
from archive_cluster import archive_cluster as cluster  # noqa: F401
from archive_cluster import remove_path
from backup_support import copy_archive, flip_bit, get_store_argument, restore_on_empty_gateway
from command_support import read_tree
from lab_support import run_obt, wait_until
from s3_support import BUCKET, FaultyProxy, format_archive_settings
from shard_support import INLINE_BYTES, list_payloads, list_version_records, put_shard, read_shards

# ruff: noqa: F811

on_directory_store = pytest.mark.parametrize("cluster", ["directory"], indirect=True)
S3_BACKUP = f"s3://{BUCKET}/backup"


def put_both_sizes(cluster):
    return {"small": put_shard(cluster, "small", INLINE_BYTES), "large": put_shard(cluster, "large")}


def test_backup_follows_replacements_and_deletions(cluster, tmp_path):
    backup = tmp_path / "backup"
    for _ in range(2):
        expected_shards = put_both_sizes(cluster)
        copy_archive(cluster, backup)
    restore_on_empty_gateway(cluster, backup)
    assert read_shards(cluster) == expected_shards
    cluster.run_command("archive-1", "rm", "shards/small", "shards/large")
    wait_until(lambda: not list(cluster.store.glob("shards/retirements/*")))
    copy_archive(cluster, backup)
    assert not list_payloads(backup) and not list_version_records(backup, "small", ".put")
    restore_on_empty_gateway(cluster, backup)
    assert read_shards(cluster) == {}


@on_directory_store
@pytest.mark.parametrize("options", [(), ("--scrub",)])
@pytest.mark.parametrize("pattern", ["versions/*/*.put", "versions", "copies", "data"])
def test_vanished_shards_stay_in_the_backup(cluster, tmp_path, pattern, options):
    expected_shards = put_both_sizes(cluster)
    copy_archive(cluster, tmp_path / "backup")
    for path in list(cluster.store.glob(f"shards/{pattern}")):
        remove_path(path)
    expected_shards["other"] = put_shard(cluster, "other")
    copy_archive(cluster, tmp_path / "backup", *options)
    restore_on_empty_gateway(cluster, tmp_path / "backup")
    assert read_shards(cluster) == expected_shards


@on_directory_store
@pytest.mark.parametrize("pattern", ["versions/*/*.put", "copies/*/*", "data/*/payload", "data/*/chain"])
def test_damage_is_repaired_in_the_backup_and_never_copied_to_it(cluster, tmp_path, pattern):
    backup = tmp_path / "backup"
    put_both_sizes(cluster)
    cluster.kill_nodes("archive-1")
    copy_archive(cluster, backup)
    expected_tree = read_tree(backup / "shards")
    for path in backup.glob(f"shards/{pattern}"):
        flip_bit(path)
    copy_archive(cluster, backup, "--scrub")
    assert read_tree(backup / "shards") == expected_tree
    for path in cluster.store.glob(f"shards/{pattern}"):
        flip_bit(path)
    copy_archive(cluster, backup, "--scrub", expected_status=int(pattern.endswith(".put")))
    assert read_tree(backup / "shards") == expected_tree
    errors = copy_archive(cluster, tmp_path / "other", expected_status=1)["errors"]
    assert str(path.relative_to(cluster.store)) in " ".join(errors)


@on_directory_store
@pytest.mark.parametrize("has_intent", [True, False])
def test_rm_settles_a_damaged_name_record(cluster, tmp_path, has_intent):
    backup = tmp_path / "backup"
    expected_shards = put_both_sizes(cluster)
    put_shard(cluster, "set/damaged")
    copy_archive(cluster, backup)
    for suffix in [".put"] if has_intent else [".put", ".intent"]:
        flip_bit(*list_version_records(cluster.store, "set/damaged", suffix))
    (error,) = copy_archive(cluster, backup, "--scrub", expected_status=1)["errors"]
    assert f"`obt rm shards/{'set/damaged' if has_intent else 'NAME'}`" in error
    cluster.run_command("archive-1", "rm", "shards/set/damaged")
    assert read_shards(cluster) == expected_shards
    copy_archive(cluster, backup)
    restore_on_empty_gateway(cluster, backup)
    assert read_shards(cluster) == expected_shards


@on_directory_store
def test_copy_from_an_older_archive_keeps_later_shards(cluster, tmp_path):
    weekly, nightly = tmp_path / "weekly", tmp_path / "nightly"
    put_shard(cluster, "replaced")
    copy_archive(cluster, weekly)
    expected_shards = {name: put_shard(cluster, name) for name in ("new", "replaced")}
    copy_archive(cluster, nightly)
    [error] = copy_archive(cluster, nightly, "--from", weekly, expected_status=1)["errors"]
    assert "shard 'replaced': the destination has a later put" in error
    restore_on_empty_gateway(cluster, nightly)
    assert read_shards(cluster) == expected_shards


@on_directory_store
@pytest.mark.parametrize(
    ("key_part", "has_second_copy"), [("/payload", False), (".intent", True), (".put", True)]
)
def test_shard_is_replaced_and_collected_during_its_copy(minio, cluster, key_part, has_second_copy):
    direct_endpoint = ("--endpoint", f"http://127.0.0.1:{minio.port}")
    put_shard(cluster, "a")
    copy_archive(cluster, S3_BACKUP, *direct_endpoint)
    put_shard(cluster, "a")
    expected_shards = {}

    def intercept_request(request, body):
        if request.command in ("PUT", "POST") and key_part in request.path and not expected_shards:
            content = put_shard(cluster, "a")
            wait_until(lambda: len(list(cluster.store.glob("shards/copies/*/*"))) == 1)
            if has_second_copy:
                copy_archive(cluster, S3_BACKUP, *direct_endpoint)
            expected_shards["a"] = content

    with FaultyProxy(minio.port, [None]) as proxy:
        proxy.intercept_request = intercept_request
        copy_archive(cluster, S3_BACKUP, "--endpoint", f"http://127.0.0.1:{proxy.server_port}")
    settings = format_archive_settings(minio.port).replace("/fleet", "/backup")
    text = (
        cluster.cluster_file.read_text().replace('store = "archive"\n', "").replace("[archive]\n", settings)
    )
    (cluster.directory / "backup.toml").write_text(text)
    run_obt("archive", "copy", cluster.directory / "backup", "--cluster", cluster.directory / "backup.toml")
    restore_on_empty_gateway(cluster, cluster.directory / "backup")
    assert read_shards(cluster) == expected_shards


@on_directory_store
def test_full_backup_drops_deleted_shards(minio, cluster):
    backup = minio.directory / "data" / BUCKET / "backup"

    def refuse_write(request, body):
        if request.command == "PUT" and "/shards/" in request.path and list_payloads(backup):
            return request.create_response(507, "")
        return None

    put_shard(cluster, "a")
    with FaultyProxy(minio.port, [None]) as proxy:
        arguments = (S3_BACKUP, "--endpoint", f"http://127.0.0.1:{proxy.server_port}")
        copy_archive(cluster, *arguments)
        cluster.run_command("archive-1", "rm", "shards/a")
        wait_until(lambda: not list(cluster.store.glob("shards/retirements/*")))
        assert list_payloads(backup)
        proxy.intercept_request = refuse_write
        copy_archive(cluster, *arguments, expected_status=1)
        assert not list_payloads(backup)
        copy_archive(cluster, *arguments)


@on_directory_store
@pytest.mark.parametrize("damaged_part", ["payload", "record"])
def test_deletion_waits_for_the_copy_of_later_shards(cluster, tmp_path, damaged_part):
    backup = tmp_path / "backup"
    old_content = put_shard(cluster, "model/1")
    put_shard(cluster, "other/1")
    copy_archive(cluster, backup)
    new_content = put_shard(cluster, "model/2")
    (path,) = (
        [path for path in cluster.store.glob("shards/data/*/payload") if new_content in path.read_bytes()]
        if damaged_part == "payload"
        else list_version_records(cluster.store, "model/2", ".put")
    )
    cluster.run_command("archive-1", "prune", "shards/model/", "--keep", 1)
    cluster.run_command("archive-1", "rm", "shards/other/1")
    flip_bit(path)
    copy_archive(cluster, backup, expected_status=1)
    assert bool(list_version_records(backup, "other/1", ".deleted")) == (damaged_part == "payload")
    copy_archive(cluster, tmp_path / "incomplete", "--from", backup)
    flip_bit(path)
    copy_archive(cluster, backup)
    restore_on_empty_gateway(cluster, backup)
    assert read_shards(cluster) == {"model/2": new_content}
    restore_on_empty_gateway(cluster, tmp_path / "incomplete")
    assert read_shards(cluster, "model/") == {"model/1": old_content}


@pytest.mark.parametrize("cluster", ["s3"], indirect=True)
def test_deletion_after_the_last_listing_of_names_is_not_copied(minio, cluster, tmp_path):
    backup = tmp_path / "backup"
    old_content = put_shard(cluster, "model/1")
    new_contents = []

    def intercept_request(request, body):
        # The copy lists the delta records after the names.
        if "shards/deltas" in request.path.replace("%2F", "/") and not new_contents:
            new_contents.append(put_shard(cluster, "model/2"))
            cluster.run_command("archive-1", "prune", "shards/model/", "--keep", 1)

    with FaultyProxy(minio.port, [None]) as proxy:
        proxy.intercept_request = intercept_request
        endpoint = f"http://127.0.0.1:{proxy.server_port}"
        copy_archive(cluster, backup, "--from", get_store_argument(cluster), "--from-endpoint", endpoint)
    assert new_contents
    assert not list(backup.glob("shards/retirements/*")) and not list(backup.glob("shards/deletions/*"))
    restore_on_empty_gateway(cluster, backup)
    assert read_shards(cluster) == {"model/1": old_content}
