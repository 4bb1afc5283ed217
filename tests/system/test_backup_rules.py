"""A copy that exits with 0 can be restored, and no copy destroys the destination's intact data."""

import shutil
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from archive_cluster import archive_cluster as cluster  # noqa: F401
from archive_cluster import remove_path
from backup_support import copy_archive, flip_bit, list_names, read_files, restore_on_empty_gateway
from command_support import push_path, read_tree, write_random_file
from lab_support import wait_until
from s3_support import BUCKET, FaultyProxy
from test_compression import (
    assert_archive_has,
    list_retained_sequences,
    move_to_ground_and_wipe_node,
    submit_pending_delta,
)

# ruff: noqa: F811

pytestmark = pytest.mark.parametrize("cluster", ["directory"], indirect=True)


@pytest.fixture
def backup(tmp_path):
    return tmp_path / "backup"


def publish_files(cluster, names):
    """Returns the commit of each."""
    commits = {}
    for name in names:
        cluster.publish_file(name)
        commits[name] = max(cluster.store.glob("records/sat-01/*.commit"))
    return commits


def get_file_path(store, name):
    (path,) = store.glob(f"objects/*/*/*/{name}")
    return path


def copy_during_action(cluster, minio, action, **options):
    """Copies to S3, and runs `action` after the logs are read and before any file is."""
    has_started, may_continue = threading.Event(), threading.Event()

    def hold_request(request):
        if "/objects/" in request.path:
            has_started.set()
            may_continue.wait()
        return False

    with (
        FaultyProxy(minio.port, [None], is_denied=hold_request) as proxy,
        ThreadPoolExecutor() as pool,
    ):
        endpoint = f"http://127.0.0.1:{proxy.server_port}"
        result = pool.submit(
            copy_archive, cluster, f"s3://{BUCKET}/backup", "--endpoint", endpoint, **options
        )
        try:
            assert has_started.wait(60)
            action()
        finally:
            may_continue.set()
        return result.result()


@pytest.mark.parametrize("node", ["sat-Cerulean 2", "sat-Björk"])
def test_backup_has_the_files_and_log_of_any_node_name(cluster, backup, node):
    cluster.configure_nodes({node: 2, "gs-01": 11, "archive-1": 21})
    cluster.start_nodes(*cluster.nodes)
    cluster.run_command(node, "push", cluster.cluster_file, "--stream", "s", "--wait")
    copy_archive(cluster, backup)
    restore_on_empty_gateway(cluster, backup)
    assert cluster.run_json("archive-1", "verify")["verified_count"] == 1


def test_backup_during_prune_has_the_successor(minio, cluster, tmp_path):
    cluster.publish_file("a")

    def replace_checkpoint():
        cluster.publish_file("b")
        cluster.run_command("archive-1", "prune", "--keep", 1)

    copy_during_action(cluster, minio, replace_checkpoint)
    restore_on_empty_gateway(
        cluster, f"s3://{BUCKET}/backup", "--from-endpoint", f"http://127.0.0.1:{minio.port}"
    )
    assert cluster.list_files() == {2: "b"}


def test_source_that_is_unmounted_during_a_copy_fails_it(minio, cluster, tmp_path):
    cluster.publish_file("a")
    cluster.kill_nodes("archive-1")
    copy_during_action(cluster, minio, lambda: cluster.store.rename(tmp_path / "aside"), expected_status=1)
    assert not (minio.directory / "data" / BUCKET / "backup/identity").exists()


def test_files_without_records_are_copied(cluster, backup, tmp_path):
    write_random_file(tmp_path / "tree/weights")
    (tmp_path / "empty").mkdir()
    commits = publish_files(cluster, "a")
    for name in ("tree", "empty"):
        push_path(cluster, tmp_path / name, "--wait", stream="s")
        commits[name] = max(cluster.store.glob("records/sat-01/*.commit"))
    cluster.publish_file("b")
    for commit in commits.values():
        commit.unlink()
        commit.with_suffix(".intent").unlink()
    (error,) = copy_archive(cluster, backup, expected_status=1)["errors"]
    assert commits["a"].name in error and "archive accept" in error
    assert read_tree(backup / "objects") == read_tree(cluster.store / "objects")

    cluster.run_command("archive-1", "archive", "accept")
    cluster.publish_file("c")
    copy_archive(cluster, backup)


@pytest.mark.parametrize("damage", [flip_bit, remove_path])
def test_commit_is_rebuilt_or_repaired(cluster, backup, tmp_path, damage):
    commit = publish_files(cluster, "abc")["b"].relative_to(cluster.store)
    cluster.kill_nodes("archive-1")
    expected_content = (cluster.store / commit).read_bytes()
    copy_archive(cluster, backup)
    damage(backup / commit)
    copy_archive(cluster, tmp_path / "restored", "--from", backup)
    assert (tmp_path / "restored" / commit).read_bytes() == expected_content
    assert list_names(tmp_path / "restored") == ["a", "b", "c"]

    copy_archive(cluster, backup)
    damage(cluster.store / commit)
    copy_archive(cluster, backup)
    assert (backup / commit).read_bytes() == expected_content


def test_damaged_and_partial_copies_are_repaired(cluster, backup, tmp_path):
    cluster.publish_file("a")
    for name in ("first", "second"):
        write_random_file(tmp_path / "tree" / name)
    push_path(cluster, tmp_path / "tree", "--wait")
    copy_archive(cluster, backup)
    flip_bit(get_file_path(backup, "a"))
    (get_file_path(backup, "tree") / "second").unlink()
    write_random_file(backup / "staging/copy+0-1/interrupted")
    assert copy_archive(cluster, backup)["copied_count"] == 2
    assert read_files(backup) == read_files(cluster.store)
    assert not list((backup / "staging").iterdir())


def test_copy_that_is_damaged_on_both_sides_is_kept_and_named(cluster, backup):
    cluster.publish_file("a")
    copy_archive(cluster, backup)
    get_file_path(backup, "a").write_text("partial")
    flip_bit(get_file_path(cluster.store, "a"))
    assert "00000001/a is corrupt" in copy_archive(cluster, backup, expected_status=1)["errors"][0]
    assert get_file_path(backup, "a").read_text() == "partial"


def test_deletion_waits_for_an_intact_successor(cluster, backup):
    cluster.publish_file("a")
    copy_archive(cluster, backup)
    cluster.publish_file("b")
    cluster.run_command("archive-1", "prune", "--keep", 1)
    flip_bit(get_file_path(cluster.store, "b"))
    copy_archive(cluster, backup, expected_status=1)
    assert list_names(backup) == ["a"] and not list(backup.glob("deletions/*"))

    get_file_path(cluster.store, "b").write_text("b")
    copy_archive(cluster, backup)
    assert list_names(backup) == ["b"]


def test_destination_with_another_deletion_is_refused(cluster, backup, tmp_path):
    publish_files(cluster, "abc")
    copy_archive(cluster, tmp_path / "older")
    cluster.run_command("archive-1", "rm", "sat-01/s/1")
    copy_archive(cluster, backup)
    cluster.kill_nodes("sat-01", "gs-01")
    restore_on_empty_gateway(cluster, tmp_path / "older")
    cluster.run_command("archive-1", "rm", "sat-01/s/2")
    expected_tree = read_tree(backup)
    result = cluster.run_tool("archive", "copy", backup, expected_status=1)
    assert "copy to an empty store" in result.stderr
    assert read_tree(backup) == expected_tree


def test_unreadable_file_does_not_stop_the_others(cluster, backup):
    publish_files(cluster, "ab")
    path = get_file_path(cluster.store, "a")
    path.unlink()
    path.mkdir()  # Reading it is an I/O error.
    (error,) = copy_archive(cluster, backup, expected_status=1)["errors"]
    assert "00000001/a" in error
    assert list_names(backup) == ["b"] and (backup / "identity/archive").exists()


def test_abandoned_missing_file_is_no_error(cluster, backup, tmp_path):
    cluster.publish_file("a")
    copy_archive(cluster, backup)
    lost = cluster.publish_file("b")
    cluster.kill_nodes("archive-1")
    shutil.rmtree(cluster.store)
    copy_archive(cluster, cluster.store, "--from", backup)
    cluster.start_nodes("archive-1")
    cluster.accept_rollback()
    cluster.publish_file("c")
    wait_until(lambda: cluster.get_status(lost)["state"] == "failed")
    copy_archive(cluster, backup, expected_status=1)
    assert cluster.run_json("archive-1", "verify", expected_status=1)["failed_count"] == 1

    cluster.run_command("archive-1", "abandon", lost["id"])
    copy_archive(cluster, backup)
    cluster.run_command("archive-1", "verify")


def test_recovered_file_is_verified_and_may_be_cleared(cluster, backup):
    cluster.publish_file("a")
    cluster.kill_nodes("archive-1")
    transfer = cluster.submit_file("b")
    wait_until(
        lambda: cluster.get_status(transfer, "gs-01").get("custody_bytes") == transfer["payload_bytes"]
    )
    wait_until(lambda: cluster.get_status(transfer, "sat-01")["custody_bytes"] == transfer["payload_bytes"])
    cluster.wipe_node("sat-01")
    cluster.configure_nodes({"sat-01": 2, "gs-01": 11, "archive-1": 21})
    cluster.start_nodes(*cluster.nodes)
    wait_until(lambda: cluster.run_json("archive-1", "ls", "--state", "recovered")["files"])
    (path,) = cluster.store.glob("recovered/*/*/*/*")
    assert cluster.run_json("archive-1", "verify")["verified_count"] == 2
    flip_bit(path)
    assert cluster.run_json("archive-1", "verify", expected_status=1)["failed_count"] == 1
    copy_archive(cluster, backup, expected_status=1)

    shutil.rmtree(path.parent)
    copy_archive(cluster, backup)
    cluster.run_command("archive-1", "verify")


def test_verify_fails_while_the_store_is_rolled_back(cluster):
    commit = publish_files(cluster, "ab")["b"]
    for path in (commit, commit.with_suffix(".intent"), get_file_path(cluster.store, "b").parent):
        remove_path(path)
    wait_until(lambda: "store_rolled_back" in cluster.list_problem_kinds())
    cluster.run_command("archive-1", "verify", expected_status=1)


def test_s3_service_with_the_same_bucket_is_another_store(minio, cluster):
    cluster.publish_file("a")
    store, endpoint = f"s3://{BUCKET}/copy", f"http://127.0.0.1:{minio.port}"
    copy_archive(cluster, store, "--endpoint", endpoint)
    arguments = (store, "--from", store, "--from-endpoint", endpoint, "--endpoint")
    copy_archive(cluster, *arguments, endpoint, expected_status=2)
    with FaultyProxy(minio.port, [None]) as proxy:
        copy_archive(cluster, *arguments, f"http://127.0.0.1:{proxy.server_port}")


def test_move_takes_the_base_of_a_pending_delta(cluster, backup, tmp_path):
    transfer, path = submit_pending_delta(cluster, tmp_path)
    cluster.start_nodes("archive-1")
    cluster.run_command("archive-1", "rm", "sat-01/checkpoints/1")
    cluster.kill_nodes("archive-1")
    copy_archive(cluster, backup)
    shutil.rmtree(cluster.store)
    copy_archive(cluster, cluster.store, "--from", backup)
    move_to_ground_and_wipe_node(cluster, transfer)
    assert_archive_has(cluster, transfer, path)

    wait_until(lambda: 1 not in list_retained_sequences(cluster))
    copy_archive(cluster, backup)
    assert not list(backup.glob("bases/sat-01/checkpoints/00000001-*"))
