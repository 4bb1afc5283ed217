"""A bad sector is repaired like a flipped bit, by itself or by the remedy that the gateway prints."""

import errno
import os
import re
import shutil

import pytest
from lab_support import wait_until

BLOCK_BYTES = 4096
FAULTS = ("flipped_bit", "bad_sector")


def damage_file(path, fault, offset=None):
    offset = path.stat().st_size // 2 if offset is None else offset
    with path.open("r+b") as file:
        if fault == "bad_sector":  # See unreadable_blocks.cpp.
            os.pwrite(file.fileno(), b"UNREADABLE BLOCK", offset - offset % BLOCK_BYTES)
        else:
            os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 4]), offset)


def follow_remedies(cluster):
    """Returns whether every push is visible."""
    problems = str(cluster.run_json("archive-1", "status")["problems"])
    if "obt archive accept" in problems and not (cluster.store / "epochs").exists():
        cluster.run_command("archive-1", "archive", "accept")
    return all(cluster.get_status(push).get("state") == "visible" for push in cluster.pushes)


def check_publication_continues(cluster):
    cluster.push_random_file(10, stream="other")
    wait_until(lambda: follow_remedies(cluster))
    cluster.check_pushes()


@pytest.mark.parametrize("fault", FAULTS)
@pytest.mark.parametrize(
    "glob", ["records/sat-01/*.intent", "records/sat-01/*.commit", "staging/**/source-*", "identity/archive"]
)
def test_file_of_the_store_in_an_interrupted_batch(faulty_cluster, glob, fault):
    cluster = faulty_cluster
    cluster.start_nodes(*cluster.nodes)
    cluster.push_random_file(1000)
    cluster.check_pushes()
    cluster.set_fault("rename", errno.ENOSPC, f"{cluster.store}/objects/*")
    cluster.push_random_file(3_000_000)
    wait_until(cluster.count_faults)
    cluster.kill_nodes("archive-1")
    cluster.clear_fault()
    damage_file(max(cluster.store.glob(glob)), fault)
    cluster.start_nodes("archive-1")
    check_publication_continues(cluster)


@pytest.mark.parametrize("fault", FAULTS)
def test_spilled_range(faulty_cluster, fault):
    cluster = faulty_cluster
    text = cluster.cluster_file.read_text()
    cluster.cluster_file.write_text(re.sub('role = "archive"\n', '\\g<0>storage_bytes = "10MB"\n', text))
    cluster.start_nodes(*cluster.nodes)
    cluster.set_fault("open", errno.EIO, f"{cluster.store}/staging/*/*")
    cluster.push_random_file(12_000_000)

    def list_spilled_files():
        return [path for path in cluster.store.glob("spill/archive-1/*") if path.is_file()]

    wait_until(lambda: sum(map(os.path.getsize, list_spilled_files())) >= 12_000_000)
    cluster.kill_nodes("archive-1")
    cluster.clear_fault()
    for path in list_spilled_files()[:2]:
        damage_file(path, fault)
    cluster.start_nodes("archive-1")
    check_publication_continues(cluster)


@pytest.mark.parametrize(("name", "offset"), [("catalog.sqlite", 0), ("catalog.sqlite-wal", 8192)])
def test_bad_sector_in_the_catalogs(faulty_cluster, name, offset):
    cluster = faulty_cluster
    cluster.start_nodes(*cluster.nodes)
    cluster.push_random_file(1000)
    cluster.check_pushes()
    for node in ("sat-01", "archive-1"):
        cluster.run_command(node, "events")  # Waits until the outcome is in the catalog.
        cluster.kill_nodes(node)
        damage_file(cluster.get_data_directory(node) / name, "bad_sector", offset)
    cluster.start_nodes("sat-01", "archive-1")
    check_publication_continues(cluster)


def test_truncated_file_of_a_restored_store_is_not_visible(faulty_cluster):
    cluster = faulty_cluster
    cluster.start_nodes(*cluster.nodes)
    for _ in range(2):
        cluster.push_random_file(100_000)
    cluster.check_pushes()
    cluster.wait_for_releases()
    intact, truncated = cluster.pushes
    path = cluster.get_status(truncated)["path"]
    cluster.kill_nodes("archive-1")
    shutil.copy(path, cluster.directory / "whole")
    os.truncate(path, 50_000)
    cluster.start_nodes("archive-1")
    result = cluster.run_command(
        "archive-1", "get", truncated["id"], cluster.directory / "copy", expected_status=1
    )
    assert "damaged" in result.stderr
    cluster.run_command("archive-1", "archive", "accept")
    wait_until(lambda: cluster.get_status(truncated).get("state") == "failed")
    assert cluster.get_status(intact)["state"] == "visible"
    shutil.copy(cluster.directory / "whole", path)
    wait_until(lambda: cluster.get_status(truncated).get("state") == "visible")
