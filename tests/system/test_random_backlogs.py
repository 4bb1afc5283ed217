"""Random backlogs finish under `obt prune --keep 1` on the smallest sufficient disk."""

import os
import random
import shutil
import subprocess

import pytest
from lab_support import wait_until
from test_compression import write_checkpoint
from test_full_disks import MEBIBYTE, fleet, mount_disk, mount_shared_disk  # noqa: F401
from test_full_store_bases import mount_store

# ruff: noqa: F811

SEED_COUNT = int(os.environ.get("OBT_BACKLOG_SEED_COUNT", "2"))
JOURNAL_HEADROOM_BYTES = 16 * MEBIBYTE
RECORD_BYTES = 3 * MEBIBYTE  # For the growth of the logs, the journal and the catalog.


def write_source(directory, generator, kind, step):
    size_bytes = generator.randrange(2, 11) * 1_000_000
    if kind == "checkpoint":
        return write_checkpoint(directory, step, weight_count=size_bytes // 2)
    path = directory / "source"
    content = generator.randbytes(size_bytes)
    path.write_bytes(content if kind == "incompressible" else content.translate(bytes(range(64)) * 4))
    return path


def compute_sufficient_bytes(pushes_by_stream, kinds):
    """Each stream keeps one file with its base. One further file needs its payload and its staging."""
    kept_bytes = next_file_bytes = 0
    for stream, pushes in pushes_by_stream.items():
        copy_count = 2 if kinds[stream] == "checkpoint" else 1
        kept_bytes += copy_count * max(push["size_bytes"] for push in pushes)
        next_file_bytes = max(
            next_file_bytes, *(push["payload_bytes"] + copy_count * push["size_bytes"] for push in pushes)
        )
    return kept_bytes + next_file_bytes + RECORD_BYTES


@pytest.mark.parametrize("seed", range(SEED_COUNT))
@pytest.mark.parametrize("layout", ["shared_disk", "spill", "two_gateways"])
def test_backlog_finishes_on_the_smallest_sufficient_disk(mount_disk, fleet, tmp_path, layout, seed):
    generator = random.Random(f"{layout}/{seed}")
    gateways = {"archive-1": 21, "archive-2": 22} if layout == "two_gateways" else {"archive-1": 21}
    fleet.configure_nodes({"sat-01": 1, "sat-02": 2, "gs-01": 11} | gateways)
    (mount_shared_disk if layout == "shared_disk" else mount_store)(mount_disk, fleet, 500)
    disk = fleet.directory / "disk" if layout == "shared_disk" else fleet.store
    text = fleet.cluster_file.read_text()
    if layout == "spill":
        text = text.replace("id = 21\n", 'id = 21\nstorage_bytes = "8MB"\n')
    if generator.random() < 0.5:  # Most of the backlog is then in orbit.
        text = text.replace("id = 11\n", 'id = 11\nstorage_bytes = "30MB"\n')
    fleet.cluster_file.write_text(text)
    fleet.start_nodes(*fleet.nodes)
    fleet.publish_file("first", stream="first")
    fleet.kill_nodes(*gateways)

    kinds = {
        (node, f"stream-{index}"): generator.choice(["checkpoint", "checkpoint", "text", "incompressible"])
        for node in ("sat-01", "sat-02")
        for index in range(generator.randint(1, 2))
    }
    pushes_by_stream = {}
    for step in range(24):
        node, stream = key = generator.choice(list(kinds))
        path = write_source(tmp_path, generator, kinds[key], step)
        pushes_by_stream.setdefault(key, []).append(fleet.run_json(node, "push", path, "--stream", stream))
        path.unlink()
    size_bytes = shutil.disk_usage(disk).used + compute_sufficient_bytes(pushes_by_stream, kinds)
    size_bytes += JOURNAL_HEADROOM_BYTES if layout == "shared_disk" else 0
    subprocess.run(["mount", "-o", f"remount,size={size_bytes}", disk], check=True)
    fleet.start_nodes(*gateways)

    def prune_and_check_completion():
        fleet.run_command("archive-1", "prune", "--keep", 1)
        return all(
            fleet.get_status(pushes[-1], node)["state"] == "visible"
            for (node, _), pushes in pushes_by_stream.items()
        )

    wait_until(prune_and_check_completion, 120)
    fleet.run_command("archive-1", "verify")
