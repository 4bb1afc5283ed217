"""Retained bases and deletions in a full store."""

import hashlib
import shutil

import pytest
from command_support import push_path, write_random_file
from lab_support import OBT_0_4_0, wait_until
from test_compression import assert_archive_has, write_checkpoint
from test_full_disks import MEBIBYTE, fill_disk, fleet, mount_disk, mount_shared_disk  # noqa: F401

# ruff: noqa: F811


def mount_store(mount_disk, fleet, size_mebibytes):
    formatted_store = fleet.store.rename(fleet.directory / "formatted")
    mount_disk(fleet.store, size_mebibytes)
    shutil.copytree(formatted_store, fleet.store, dirs_exist_ok=True)


def is_in_custody(fleet, transfer):
    status = fleet.get_status(transfer, "sat-01")
    return status["custody_bytes"] == status["payload_bytes"]


def test_gateway_removes_an_obsolete_base_from_a_full_store(mount_disk, fleet, tmp_path):
    mount_store(mount_disk, fleet, 100)
    fleet.start_nodes(*fleet.nodes)
    fleet.wait_for_file(push_path(fleet, write_checkpoint(tmp_path, 1, 4_000_000), stream="s"))
    (obsolete_base,) = fleet.store.glob("bases/sat-01/s/*/file")
    fleet.kill_nodes("archive-1")
    checkpoint = write_checkpoint(tmp_path, 2, 4_000_000)
    delta = push_path(fleet, checkpoint, stream="s")
    wait_until(lambda: is_in_custody(fleet, delta))
    fleet.kill_nodes("sat-01")
    fleet.start_nodes("archive-1")
    assert_archive_has(fleet, delta, checkpoint)
    bases = set(fleet.store.glob("bases/sat-01/s/*/file"))
    assert len(bases) == 2
    fill_disk(fleet.store)
    (tmp_path / "shard").write_text("shard")
    fleet.run_command("archive-1", "put", tmp_path / "shard", "shard", expected_status=1)
    wait_until(lambda: "store_unavailable" in fleet.list_problem_kinds())

    fleet.start_nodes("sat-01")
    wait_until(lambda: not obsolete_base.exists())
    fleet.publish_file("next", stream="other")
    assert all(base.exists() for base in bases - {obsolete_base})


@pytest.mark.parametrize("mount_function", [mount_store, mount_shared_disk])
@pytest.mark.parametrize("is_filled_by_old_release", [False, True])
def test_restarted_gateway_reads_and_deletes_in_a_full_store(
    mount_disk, fleet, tmp_path, mount_function, is_filled_by_old_release
):
    if is_filled_by_old_release:
        if not OBT_0_4_0.exists():
            pytest.skip("`make old-release` has not run")
        shutil.rmtree(fleet.store)
        fleet.remove_archive_id()
        fleet.run_tool("archive", "format", binary=OBT_0_4_0)
    mount_function(mount_disk, fleet, 100)
    disk = fleet.store if mount_function is mount_store else fleet.directory / "disk"
    options = {"binary": OBT_0_4_0} if is_filled_by_old_release else {}
    for node in fleet.nodes:
        fleet.processes[node] = fleet.start_command(node, "serve", stdout=None, **options)
        wait_until(lambda node=node: fleet.is_serving(node))
    first = fleet.publish_file("a")
    fleet.publish_file("b")
    for name in "cd":
        fleet.wait_for_file(
            push_path(
                fleet, write_random_file(tmp_path / name, 30 * MEBIBYTE if name == "c" else 1), stream="s"
            )
        )
    fleet.kill_nodes("archive-1")
    fill_disk(disk)
    fleet.start_nodes("archive-1")
    assert fleet.list_files() == {1: "a", 2: "b", 3: "c", 4: "d"}
    assert fleet.run_command("archive-1", "get", "sat-01/s/2", "-").stdout == "b"
    fleet.run_command("archive-1", "rm", first["id"])
    fleet.run_command("archive-1", "prune", "--keep", 1)
    assert fleet.list_files() == {4: "d"}
    fleet.publish_file("e")


def test_base_without_a_record_stays_if_it_is_the_only_copy(fleet, tmp_path):
    fleet.start_nodes(*fleet.nodes)
    fleet.publish_file("other")
    only_copy = fleet.store / f"bases/sat-01/s/00000001-{hashlib.sha256(b'lost').hexdigest()}/file"
    only_copy.parent.mkdir(parents=True)
    only_copy.write_bytes(b"lost")
    fleet.wait_for_file(push_path(fleet, write_checkpoint(tmp_path, 2), stream="s"))
    (obsolete_base,) = fleet.store.glob("bases/sat-01/s/00000002-*/file")
    fleet.wait_for_file(push_path(fleet, write_checkpoint(tmp_path, 3), stream="s"))
    wait_until(lambda: not obsolete_base.exists())
    assert only_copy.exists()


def test_accept_succeeds_in_a_full_store(mount_disk, fleet):
    mount_shared_disk(mount_disk, fleet, 100)
    fleet.start_nodes(*fleet.nodes)
    fleet.publish_file("a")
    shutil.rmtree(fleet.directory / "disk/archive/objects/sat-01/s")
    fill_disk(fleet.directory / "disk")
    fleet.run_command("archive-1", "archive", "accept")
    assert (fleet.directory / "disk/archive/identity/epochs/1").exists()
