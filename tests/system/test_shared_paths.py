"""`obt rm` of a push whose path another push has got during an unnoticed restore."""

import shutil
import subprocess
import threading

import pytest
from archive_cluster import archive_cluster as cluster  # noqa: F401
from backup_support import copy_archive, create_shared_path, list_names, reuse_path_after_rollback
from lab_support import wait_until
from s3_support import FaultyProxy, create_full_store_interceptor
from test_full_disks import fill_disk, mount_disk  # noqa: F401

# ruff: noqa: F811

SHARED_KEY = "objects/sat-01/s/00000002/b"


def list_shared_ids(cluster):
    return [file["id"] for file in cluster.run_json("archive-2", "ls", "sat-01/s/2")["files"]]


@pytest.mark.parametrize("first_index", [0, 1])
def test_rm_of_one_id_keeps_the_file_of_an_equal_push(cluster, first_index):
    pushes = list(reuse_path_after_rollback(cluster, "b"))
    cluster.run_command("archive-2", "archive", "accept")
    wait_until(lambda: all(cluster.get_status(push).get("state") == "visible" for push in pushes))
    wait_until(lambda: len(list_shared_ids(cluster)) == 2)
    deleted, kept = pushes.pop(first_index), pushes[0]
    for _ in range(2):
        assert kept["id"] in cluster.run_command("archive-2", "rm", deleted["id"]).stderr
    cluster.run_command("archive-2", "prune", "--keep", 2)
    assert list_shared_ids(cluster) == [kept["id"]]
    assert cluster.run_command("archive-2", "get", kept["id"], "-").stdout == "b"
    backup = cluster.directory / "later-backup"
    copy_archive(cluster, backup)
    assert list_names(backup) == ["a", "b"]
    cluster.run_command("sat-01", "pull", "objects/sat-01/s/2", "--stream", "restore", "--timeout", 60)

    # It is refused until the archive knows that the pull has ended.
    wait_until(
        lambda: cluster.run_command("archive-1", "rm", kept["id"], expected_status=None).returncode == 0
    )
    assert not (cluster.store / SHARED_KEY).exists()
    copy_archive(cluster, backup)
    assert list_names(backup) == ["a"]


@pytest.mark.parametrize("cluster", ["s3"], indirect=True)
def test_rm_keeps_the_file_of_a_push_that_the_gateway_has_yet_to_read(cluster):
    lost, current = reuse_path_after_rollback(cluster, "other content")
    cluster.kill_nodes("archive-1", "archive-2")
    may_read_log = threading.Event()

    def hold_log_read(request, body):
        if request.path.endswith(".commit") and (cluster.store / "identity/epochs/1").exists():
            may_read_log.wait()

    with FaultyProxy(cluster.minio.port, [None]) as proxy:
        proxy.intercept_request = hold_log_read
        text = cluster.cluster_file.read_text()
        cluster.cluster_file.write_text(text.replace(f':{cluster.minio.port}"', f':{proxy.server_port}"'))
        try:
            cluster.start_nodes("archive-2")
            wait_until(lambda: "store_rolled_back" in cluster.list_problem_kinds("archive-2"))
            cluster.run_command("archive-2", "archive", "accept")
            process = cluster.start_command("archive-2", "rm", lost["id"])
            with pytest.raises(subprocess.TimeoutExpired):
                process.wait(3)
            assert (cluster.store / SHARED_KEY).exists()
        finally:
            may_read_log.set()
        process.communicate()
        wait_until(
            lambda: cluster.run_command("archive-2", "rm", lost["id"], expected_status=None).returncode == 0
        )
        assert cluster.run_command("archive-2", "get", current["id"], "-").stdout == "other content"


def test_rm_on_a_gateway_that_has_just_started_keeps_the_file_of_another_push(cluster):
    lost, _ = create_shared_path(cluster, "other content")
    cluster.start_nodes("archive-2")
    cluster.run_command("archive-2", "rm", lost["id"], expected_status=1)
    assert (cluster.store / SHARED_KEY).exists()


@pytest.mark.parametrize("cluster", ["directory"], indirect=True)
def test_gateway_notices_a_rollback_of_a_full_store_before_its_first_rm(mount_disk, cluster):
    lost, _ = create_shared_path(cluster, "other content")
    cluster.kill_nodes("archive-1")
    cluster.store.rename(cluster.directory / "moved")
    mount_disk(cluster.store, 20)
    shutil.copytree(cluster.directory / "moved", cluster.store, dirs_exist_ok=True)
    fill_disk(cluster.store)
    cluster.start_nodes("archive-2")
    cluster.run_command("archive-2", "rm", lost["id"], expected_status=1)
    assert (cluster.store / SHARED_KEY).exists()


@pytest.mark.parametrize("cluster", ["s3"], indirect=True)
def test_rm_of_both_equal_pushes_frees_a_full_store(cluster):
    pushes = reuse_path_after_rollback(cluster, "b")
    cluster.run_command("archive-2", "archive", "accept")
    wait_until(lambda: len(list_shared_ids(cluster)) == 2)
    cluster.kill_nodes("archive-1", "archive-2")
    with FaultyProxy(cluster.minio.port, [None]) as proxy:
        text = cluster.cluster_file.read_text()
        cluster.cluster_file.write_text(text.replace(f':{cluster.minio.port}"', f':{proxy.server_port}"'))
        cluster.start_nodes("archive-2")
        wait_until(lambda: not cluster.run_json("archive-2", "status")["is_catching_up"])
        proxy.intercept_request = create_full_store_interceptor(cluster.store)
        cluster.run_command("archive-2", "rm", *(push["id"] for push in pushes))
        assert not (cluster.store / SHARED_KEY).exists()
