"""Retained bases in a full store that has its own disk."""

import shutil

from command_support import push_path
from lab_support import wait_until
from test_compression import assert_archive_has, write_checkpoint
from test_full_disks import fill_disk, fleet, mount_disk  # noqa: F401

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
