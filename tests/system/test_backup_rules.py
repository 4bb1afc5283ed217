"""A copy that exits with 0 can be restored, and no copy destroys the destination's intact data."""

import os
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from archive_cluster import ArchiveCluster, remove_path
from archive_cluster import archive_cluster as cluster  # noqa: F401
from backup_support import copy_archive, flip_bit, list_names, read_files, restore_on_empty_gateway
from command_support import hash_file, push_path, read_tree, write_random_file
from lab_support import wait_until
from mixed_cluster import requires_old_release
from s3_support import BUCKET, FaultyProxy, MinioServer
from test_compression import (
    assert_archive_has,
    list_retained_sequences,
    move_to_ground_and_wipe_node,
    submit_pending_delta,
    write_checkpoint,
)
from test_foreign_tar import send_directory
from test_full_disks import mount_disk  # noqa: F401
from test_renames import start_old_release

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

    copy_archive(cluster, backup, "--scrub")
    damage(cluster.store / commit)
    copy_archive(cluster, backup, "--scrub")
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
    assert copy_archive(cluster, backup, "--scrub")["copied_count"] == 2
    assert read_files(backup) == read_files(cluster.store)
    assert not list((backup / "staging").iterdir())


def test_copy_that_is_damaged_on_both_sides_is_kept_and_named(cluster, backup):
    cluster.publish_file("a")
    copy_archive(cluster, backup)
    get_file_path(backup, "a").write_text("partial")
    flip_bit(get_file_path(cluster.store, "a"))
    assert "00000001/a is corrupt" in copy_archive(cluster, backup, "--scrub", expected_status=1)["errors"][0]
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
    cluster.wait_for_releases()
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


def test_s3_service_with_the_same_bucket_is_another_store(minio, cluster, tmp_path, monkeypatch):
    cluster.publish_file("a")
    store, endpoint = f"s3://{BUCKET}/copy", f"http://127.0.0.1:{minio.port}"
    copy_archive(cluster, store, "--endpoint", endpoint)
    arguments = (store, "--from", store, "--from-endpoint", endpoint, "--endpoint")
    copy_archive(cluster, *arguments, endpoint, expected_status=2)
    other_minio = MinioServer(tmp_path / "other-minio", monkeypatch)
    try:
        assert copy_archive(cluster, *arguments, f"http://127.0.0.1:{other_minio.port}")["errors"] == []
        assert (other_minio.directory / "data" / BUCKET / "copy/identity").exists()
    finally:
        other_minio.kill_process()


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


@pytest.fixture
def source(minio, cluster, tmp_path):
    """A second fleet, on S3."""
    (tmp_path / "s3").mkdir()
    fleet = ArchiveCluster(tmp_path / "s3", minio)
    try:
        fleet.start_nodes(*fleet.nodes)
        yield fleet
    finally:
        fleet.kill_nodes(*fleet.processes)


@requires_old_release
def test_tar_that_cannot_be_unpacked_displaces_nothing_and_is_copied_as_a_file(source, backup, tmp_path):
    source.wipe_node("sat-01")
    start_old_release(source, "sat-01")  # It accepts any archive.
    source.publish_file("a")
    tree = write_random_file(tmp_path / "tree/weights").parent
    (tree / "link").symlink_to("weights")
    send_directory(source, "sat-01", "/v1/pushes?stream=s&name=tree", tree)
    wait_until(lambda: len(source.list_files()) == 2)
    pruning = source.run_json("archive-1", "prune", "--keep", 1)
    assert (pruning["file_count"], pruning["damaged_count"]) == (0, 1)
    copy_archive(source, backup)
    assert (
        hash_file(get_file_path(backup, "tree")) == source.run_json("archive-1", "ls")["files"][1]["sha256"]
    )
    assert copy_archive(source, backup, "--scrub")["copied_count"] == 0


def test_verify_skips_a_file_that_is_deleted_during_its_read(minio, source):
    source.publish_file("a")
    source.publish_file("b")
    is_first_read = threading.Lock()

    def delete_before_read(request):
        is_read = request.command == "GET"
        if is_read and request.path.endswith("00000001/a") and is_first_read.acquire(blocking=False):
            source.run_command("archive-1", "rm", "sat-01/s/1")
        return False

    with FaultyProxy(minio.port, [None], is_denied=delete_before_read) as proxy:
        source.kill_nodes("archive-1")
        source.cluster_file.write_text(
            source.cluster_file.read_text().replace(f':{minio.port}"', f':{proxy.server_port}"')
        )
        source.start_nodes("archive-1")
        assert source.run_json("archive-1", "verify")["verified_count"] == 1


def test_directory_that_appears_before_the_listing_stays_a_directory(minio, source, backup, tmp_path):
    tree = write_random_file(tmp_path / "tree/weights").parent
    is_first_listing = threading.Lock()

    def push_before_listing(request):
        if "objects" in request.path and is_first_listing.acquire(blocking=False):
            push_path(source, tree, "--wait", stream="s")
        return False

    with FaultyProxy(minio.port, [None], is_denied=push_before_listing) as proxy:
        copy_archive(source, backup, "--from-endpoint", f"http://127.0.0.1:{proxy.server_port}")
    assert read_tree(get_file_path(backup, "tree")) == read_tree(tree)


def test_foreign_tar_without_records_keeps_its_bytes(cluster, backup, tmp_path):
    tree = write_random_file(tmp_path / "tree/weights").parent
    send_directory(cluster, "sat-01", "/v1/pushes?stream=s&name=tree", tree)
    wait_until(cluster.list_files)
    commit = max(cluster.store.glob("records/sat-01/*.commit"))
    cluster.publish_file("next")
    commit.unlink()
    commit.with_suffix(".intent").unlink()
    copy_archive(cluster, backup, expected_status=1)
    (layout,) = cluster.store.glob("layouts/*/*")
    assert (backup / layout.relative_to(cluster.store)).exists()


@pytest.mark.parametrize("is_interrupted_copy", [False, True])
def test_files_of_another_archive_are_not_overwritten(cluster, backup, is_interrupted_copy):
    cluster.publish_file("a")
    write_random_file(backup / "objects/sat-01/s/00000001/a")
    if is_interrupted_copy:
        write_random_file(backup / "probes/first-copy", 20)
    files = read_files(backup)
    assert "empty store" in cluster.run_tool("archive", "copy", backup, expected_status=1).stderr
    assert read_files(backup) == files


def test_copy_onto_another_name_of_the_source_fails(minio, cluster):
    store, endpoint = f"s3://{BUCKET}/backup", f"http://127.0.0.1:{minio.port}"
    copy_archive(cluster, store, "--endpoint", endpoint)
    with FaultyProxy(minio.port, [None]) as proxy:
        arguments = (store, "--from", store, "--from-endpoint", endpoint, "--endpoint")
        copy_archive(cluster, *arguments, f"http://127.0.0.1:{proxy.server_port}", expected_status=1)
        copy_archive(cluster, *arguments, f"{endpoint}/", expected_status=2)


def test_full_backup_disk_drops_pruned_files_of_an_incomplete_copy(mount_disk, cluster, backup, tmp_path):
    mount_disk(backup, 13)
    for names, expected_status in [("ab", 0), ("cd", 1), ("ef", 0)]:
        for name in names:
            push_path(cluster, write_random_file(tmp_path / name, 3 * 2**20), "--wait")
        cluster.run_command("archive-1", "prune", "--keep", 2)
        for path in cluster.store.glob("objects/*/*/*/d"):
            path.write_bytes(b"damaged")
        copy_archive(cluster, backup, expected_status=expected_status)
    assert list_names(backup) == ["e", "f"]


def test_full_backup_disk_keeps_a_checkpoint_of_more_files_than_the_next(
    mount_disk, cluster, backup, tmp_path
):
    mount_disk(backup, 10)
    for names, expected_status in [("abc", 0), ("d", 1)]:
        for name in names:
            push_path(cluster, write_random_file(tmp_path / name, 9 * 2**20 // len(names)), "--wait")
        cluster.run_command("archive-1", "prune", "--keep", len(names))
        copy_archive(cluster, backup, expected_status=expected_status)
        assert list_names(backup) == ["a", "b", "c"]


def test_full_backup_disk_keeps_its_last_complete_copy_after_retention_is_lowered(
    mount_disk, cluster, backup, tmp_path
):
    mount_disk(backup, 10)
    for names, expected_status in [("abc", 0), ("d", 1)]:
        for name in names:
            push_path(cluster, write_random_file(tmp_path / name, 3 * 2**20), "--wait")
        cluster.run_command("archive-1", "prune", "--keep", len(names))
        copy_archive(cluster, backup, expected_status=expected_status)
        assert list_names(backup) == ["a", "b", "c"]


def test_full_backup_disk_keeps_the_only_model(mount_disk, cluster, backup, tmp_path):
    mount_disk(backup, 10)
    for expected_status in (0, 1):
        for name, size_bytes in [("model.pt", 6 * 2**20), ("metrics.json", 100)]:
            push_path(cluster, write_random_file(tmp_path / name, size_bytes), "--wait")
        cluster.run_command("archive-1", "prune", "--keep", 2)
        copy_archive(cluster, backup, expected_status=expected_status)
        assert "model.pt" in list_names(backup)


def test_full_backup_disk_keeps_all_ranks_of_a_checkpoint(mount_disk, cluster, backup, tmp_path):
    mount_disk(backup, 10)
    for size_mebibytes, expected_status in [(3, 0), (8, 1), (8, 1)]:
        for name, size_bytes in [("rank0.pt", 3 * 2**20), ("rank1.pt", size_mebibytes * 2**20)]:
            push_path(cluster, write_random_file(tmp_path / name, size_bytes), "--wait")
        cluster.run_command("archive-1", "prune", "--keep", 2)
        copy_archive(cluster, backup, expected_status=expected_status)
        assert len(list(backup.glob("objects/*/*/0000000[12]/*"))) == 2


def test_full_backup_disk_drops_the_base_of_a_pruned_checkpoint(mount_disk, cluster, backup, tmp_path):
    mount_disk(backup, 10)  # Two checkpoints fit, or one and its base.
    for step in (1, 2):
        path = write_checkpoint(tmp_path, step, weight_count=2_000_000)
        push_path(cluster, path, "--wait", stream="checkpoints")
        cluster.run_command("archive-1", "prune", "--keep", 1)
        wait_until(lambda step=step: list_retained_sequences(cluster) == [step])
        copy_archive(cluster, backup)
        assert list_names(backup) == [path.name]


def test_deleted_stream_makes_room_on_a_full_backup_disk(mount_disk, cluster, backup, tmp_path):
    mount_disk(backup, 10)
    path = write_random_file(tmp_path / "model.pt", 4 * 2**20)
    finished_run = push_path(cluster, path, "--wait", stream="finished")
    push_path(cluster, path, "--wait")
    copy_archive(cluster, backup)
    push_path(cluster, write_random_file(tmp_path / "next.pt", 4 * 2**20), "--wait")
    cluster.run_command("archive-1", "prune", "--keep", 1)
    cluster.run_command("archive-1", "rm", finished_run["id"])
    copy_archive(cluster, backup)
    assert list_names(backup) == ["next.pt"]


@pytest.mark.skipif(os.geteuid() != 0, reason="changing an owner needs root")
def test_root_does_not_restore_into_the_store_of_another_user(cluster, backup):
    copy_archive(cluster, backup)
    cluster.kill_nodes("archive-1")
    remove_path(cluster.store)
    cluster.store.mkdir()
    os.chown(cluster.get_data_directory("archive-1") / "journal", 1234, 1234)
    copy_archive(cluster, cluster.store, "--from", backup, expected_status=2)
    assert not list(cluster.store.iterdir())


@pytest.mark.skipif(os.geteuid() != 0, reason="changing an owner needs root")
def test_root_does_not_restore_below_another_user_after_the_loss_of_the_data_directory(cluster, backup):
    copy_archive(cluster, backup)
    cluster.wipe_node("archive-1")
    remove_path(cluster.store)
    os.chown(cluster.get_data_directory("archive-1").parent, 1234, 1234)
    copy_archive(cluster, cluster.store, "--from", backup, expected_status=2)
    assert not cluster.store.exists()
    cluster.get_data_directory("archive-1").mkdir()
    copy_archive(cluster, cluster.store, "--from", backup)
