"""Nodes on small file systems of their own, and other limits of admission and start-up."""

import contextlib
import os
import select
import shutil
import subprocess
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor

import pytest
from archive_cluster import ArchiveCluster
from command_support import get_token_header, list_transfers, open_connection, push_path, write_random_file
from lab_support import OBT, OLD_OBT, find_free_port, start_obt, wait_until
from mixed_cluster import requires_old_release
from shard_support import put_shard
from test_compression import write_checkpoint
from test_mirror import GATEWAYS, MirroredCluster, Store, start_with_mirror

MEBIBYTE = 2**20


@pytest.fixture
def mount_disk():
    """A function that mounts a file system of size_mebibytes."""
    paths = []

    def mount_tmpfs(path, size_mebibytes):
        path.mkdir(parents=True)
        command = ["mount", "-t", "tmpfs", "-o", f"size={size_mebibytes}m,mode=755", "tmpfs", path]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        if result.returncode != 0:
            pytest.skip(f"mounting needs root: {result.stderr}")
        paths.append(path)

    yield mount_tmpfs
    for path in paths:
        subprocess.run(["umount", "--lazy", path], check=True)


@pytest.fixture
def fleet(tmp_path):
    """A configured cluster whose nodes have not started."""
    cluster = ArchiveCluster(tmp_path, None)
    yield cluster
    cluster.kill_nodes(*cluster.processes)


def fill_disk(directory):
    with contextlib.suppress(OSError), (directory / "filler").open("ab", buffering=0) as file:
        while file.write(bytes(MEBIBYTE)):
            pass


def test_orbital_node_delivers_and_frees_its_push_on_a_full_disk(mount_disk, fleet, tmp_path):
    disk = fleet.get_data_directory("sat-01")
    mount_disk(disk, 80)
    fleet.start_nodes("sat-01")
    transfer = push_path(fleet, write_random_file(tmp_path / "large", 30 * MEBIBYTE))
    fill_disk(disk)
    for priority in range(500):  # Each is a commit of 8 KiB.
        fleet.run_command("sat-01", "priority", transfer["id"], priority + 1, timeout=30)
    refused = push_path(fleet, write_random_file(tmp_path / "small"), expected_status=3)
    assert refused["reason_code"] == "storage_exhausted"
    assert (
        "too full" in fleet.run_command("sat-01", "pull", "shard", "--stream", "s", expected_status=1).stderr
    )
    fleet.kill_nodes("sat-01")
    fill_disk(disk)
    fleet.start_nodes(*fleet.nodes)
    fleet.wait_for_file(transfer)
    wait_until(lambda: shutil.disk_usage(disk).free > 17 * MEBIBYTE)
    fleet.publish_file("next")


@pytest.mark.parametrize("node", ["sat-01", "archive-1"])
def test_tokens_are_revoked_on_a_full_disk(mount_disk, fleet, node):
    disk = fleet.get_data_directory(node)
    mount_disk(disk, 80)
    fleet.start_nodes(node)
    for name in ("first", "second", "kept"):
        fleet.run_command(node, "token", "create", name, "--role", "read")
    for name in ("first", "second"):
        fill_disk(disk)
        fleet.run_command(node, "token", "revoke", name)
    fleet.kill_nodes(node)
    fleet.start_nodes(node)
    assert [token["name"] for token in fleet.run_json(node, "token", "list")["tokens"]] == ["kept"]


@pytest.mark.parametrize(
    ("has_catalog_reserve", "journal_reserve_bytes"),
    [
        (True, 0),
        (False, MEBIBYTE),  # As 0.3.0 leaves it.
        (False, 0),  # 0.3.0 has spent its only reserve.
    ],
)
def test_gateway_prunes_after_a_restart_on_a_full_disk(
    mount_disk, tmp_path, has_catalog_reserve, journal_reserve_bytes
):
    disk = tmp_path / "disk"
    mount_disk(disk, 80)
    for name, path in [("store", tmp_path / "archive"), ("node", tmp_path / "data" / "archive-1")]:
        (disk / name).mkdir()
        path.parent.mkdir(exist_ok=True)
        path.symlink_to(disk / name)
    cluster = ArchiveCluster(tmp_path, None)
    try:
        cluster.start_nodes(*cluster.nodes)
        for name in "abc":
            cluster.wait_for_file(push_path(cluster, write_random_file(tmp_path / name, 5 * MEBIBYTE)))
        cluster.processes["archive-1"].terminate()  # SQLite then deletes its write-ahead log.
        cluster.processes.pop("archive-1").wait()
        os.truncate(disk / "node" / "journal" / "reserve", journal_reserve_bytes)
        if not has_catalog_reserve:
            (disk / "node" / "catalog.reserve").unlink()
            shutil.rmtree(disk / "store" / "reserve")
        fill_disk(disk)
        cluster.start_nodes("archive-1")
        cluster.run_command("archive-1", "prune", "--keep", 1)
        assert cluster.list_files() == {3: "c"}
    finally:
        cluster.kill_nodes(*cluster.processes)


def test_upgraded_orbital_node_gives_its_catalog_none_of_the_journals_reserve(mount_disk, fleet):
    disk = fleet.get_data_directory("sat-01")
    mount_disk(disk, 40)
    fleet.start_nodes("sat-01")
    fleet.submit_file("a")
    fleet.kill_nodes("sat-01")
    (disk / "catalog.reserve").unlink()
    fill_disk(disk)
    fleet.start_nodes("sat-01")
    assert (disk / "catalog.reserve").stat().st_size == 0


def test_replicated_pushes_are_evicted_from_a_full_disk(mount_disk, fleet, tmp_path):
    fleet.configure_nodes({"sat-01": 1, "gs-01": 11, "gs-02": 12, "archive-1": 21})
    mount_disk(fleet.get_data_directory("sat-01"), 112)
    fleet.start_nodes("sat-01", "gs-01", "gs-02")
    for index in range(8):
        transfer = push_path(fleet, write_random_file(tmp_path / str(index), 22 * MEBIBYTE))
        wait_until(lambda pushed=transfer: fleet.get_status(pushed, "sat-01")["single_copy_bytes"] == 0)


def test_base_copy_yields_to_its_payload(mount_disk, fleet, tmp_path):
    mount_disk(fleet.get_data_directory("sat-01"), 125)
    fleet.start_nodes("sat-01")
    for step in range(3):
        push_path(fleet, write_checkpoint(tmp_path, step + 1, weight_count=20_000_000))
    refused = push_path(fleet, write_checkpoint(tmp_path, 4, weight_count=20_000_000), expected_status=3)
    assert list_transfers(fleet, "sat-01", "--state", "refused")[0]["id"] == refused["id"]
    wait_until(lambda: "transfer_refused" in fleet.list_problem_kinds("sat-01"))


def test_push_that_fits_is_accepted_although_its_start_is_incompressible(fleet, tmp_path):
    text = fleet.cluster_file.read_text()
    fleet.cluster_file.write_text(text.replace("id = 1\n", 'id = 1\nstorage_bytes = "5MB"\n'))
    fleet.start_nodes("sat-01")
    (tmp_path / "file").write_bytes(
        os.urandom(20_000) + b"".join(b"%d\n" % (i // 9) for i in range(2_000_000))
    )
    assert push_path(fleet, tmp_path / "file")["state"] == "queued"
    refused = push_path(fleet, write_random_file(tmp_path / "random", 8 * MEBIBYTE), expected_status=3)
    assert refused["reason_code"] == "storage_exhausted"


def test_oversized_upload_does_not_displace_a_push_that_fits(fleet, tmp_path):
    text = fleet.cluster_file.read_text()
    fleet.cluster_file.write_text(text.replace("id = 1\n", 'id = 1\nstorage_bytes = "100MB"\n'))
    fleet.start_nodes("sat-01")
    with contextlib.closing(open_connection(fleet, "sat-01")) as upload:
        headers = get_token_header(fleet, "sat-01") | {"Content-Length": str(300 * MEBIBYTE)}
        upload.request("POST", "/v1/pushes?stream=large&name=x", os.urandom(90 * MEBIBYTE), headers)
        wait_until(lambda: fleet.run_json("sat-01", "status")["storage"]["used_bytes"] > 20 * MEBIBYTE)
        push_path(fleet, write_random_file(tmp_path / "file", 80 * MEBIBYTE))


@pytest.mark.parametrize("chunk_bytes", [MEBIBYTE // 4, 0], ids=["slow", "paused"])
def test_oversized_upload_returns_its_disk_space_to_a_push_that_fits(
    mount_disk, fleet, tmp_path, chunk_bytes
):
    mount_disk(fleet.get_data_directory("sat-01"), 160)
    fleet.start_nodes("sat-01")

    def get_used_bytes():
        return fleet.run_json("sat-01", "status")["storage"]["used_bytes"]

    with contextlib.closing(open_connection(fleet, "sat-01")) as upload, ThreadPoolExecutor() as executor:
        headers = get_token_header(fleet, "sat-01") | {"Content-Length": str(900 * MEBIBYTE)}
        upload.request("POST", "/v1/pushes?stream=large&name=x", os.urandom(100 * MEBIBYTE), headers)
        wait_until(lambda: get_used_bytes() > 50 * MEBIBYTE)
        push = executor.submit(push_path, fleet, write_random_file(tmp_path / "file", 120 * MEBIBYTE))
        # At 1 MiB/s the upload would need 30 s to reach its own refusal.
        while not push.done() and not select.select([upload.sock], [], [], 0.25)[0]:
            upload.send(os.urandom(chunk_bytes))
        assert b"another push needs it" in upload.getresponse().read()
        assert push.result()["state"] == "queued"


def test_deadline_behind_a_failed_push_is_refused(fleet, tmp_path):
    fleet.start_nodes("sat-01")
    fleet.run_command("sat-01", "inhibit")
    damaged = push_path(fleet, write_random_file(tmp_path / "damaged", 4 * MEBIBYTE))
    with next(fleet.get_data_directory("sat-01").glob("payload/*.data")).open("r+b") as payload:
        payload.write(bytes(MEBIBYTE))
    fleet.start_nodes("gs-01", "archive-1")
    fleet.run_command("sat-01", "inhibit", "--cancel")
    wait_until(lambda: fleet.get_status(damaged, "sat-01")["state"] == "failed")
    arguments = (write_random_file(tmp_path / "urgent"), "--deadline", "10min", "--if-infeasible", "refuse")
    assert push_path(fleet, *arguments, expected_status=3)["reason_code"] == "deadline_infeasible"
    assert push_path(fleet, *arguments, stream="other")["state"] != "refused"


def test_deadline_of_a_pull_is_admitted_when_its_stream_is_unblocked(fleet):
    fleet.start_nodes("sat-01", "archive-1")
    put_shard(fleet, "present")
    options = ("--deadline", "30min", "--if-infeasible", "refuse")
    pairs = [
        (
            fleet.run_json("sat-01", "pull", "absent", "--stream", f"s{index}"),
            fleet.run_json("sat-01", "pull", "present", "--stream", f"s{index}", *options),
        )
        for index in range(4)
    ]
    fleet.start_nodes("gs-01")

    def get_settled_status(pull):
        status = fleet.get_status(pull, "sat-01")
        return status if status["state"] in ("failed", "refused") or status.get("size_bytes") else None

    # A pull is rightly refused if its predecessor fails before its own reply arrives.
    statuses = [wait_until(lambda pull=pull: get_settled_status(pull)) for pair in pairs for pull in pair]
    put_shard(fleet, "absent")
    for status in statuses:
        if status["state"] != "refused":
            fleet.wait_for_file(status)


def test_gateway_waits_for_a_store_that_starts_later(minio, tmp_path):
    cluster = ArchiveCluster(tmp_path, minio)
    try:
        minio.kill_process()
        cluster.start_nodes(*cluster.nodes)
        transfer = cluster.submit_file("a")
        assert "store_unavailable" in cluster.list_problem_kinds()
        minio.start_process()
        cluster.wait_for_file(transfer)
    finally:
        cluster.kill_nodes(*cluster.processes)


def test_blocked_stream_does_not_fill_the_disk_of_a_gateway(mount_disk, fleet, tmp_path):
    mount_disk(fleet.get_data_directory("archive-1"), 64)
    fleet.start_nodes(*fleet.nodes)
    fleet.publish_file(
        "first", stream="blocked"
    )  # A file beside an empty log would mean a rolled-back store.
    write_random_file(fleet.store / "objects/sat-01/blocked/00000002/foreign")
    for size_bytes in [3_000_000] * 18 + [200_000] * 18 + [20_000] * 18:
        transfer = push_path(fleet, write_random_file(tmp_path / "file", size_bytes), stream="blocked")
    wait_until(lambda: fleet.get_status(transfer, "sat-01")["single_copy_bytes"] == 0)
    fleet.wait_for_file(push_path(fleet, write_random_file(tmp_path / "file", 2_000_000)))
    assert "disk_unwritable" not in fleet.list_problem_kinds()


def mount_shared_disk(mount_disk, fleet, size_mebibytes):
    """Moves the store and the data directory of archive-1 to one file system."""
    mount_disk(fleet.directory / "disk", size_mebibytes)
    shutil.move(fleet.store, fleet.directory / "disk/archive")
    text = fleet.cluster_file.read_text().replace('store = "archive"', 'store = "disk/archive"')
    fleet.cluster_file.write_text(text.replace("data/archive-1", "disk/archive-1"))


@pytest.mark.parametrize("is_encrypted", [True, pytest.param(False, marks=requires_old_release)])
def test_gateway_does_not_spill_onto_its_own_disk(mount_disk, fleet, tmp_path, is_encrypted):
    if not is_encrypted:
        fleet.remove_payload_key()  # The file is then a link to its payload.
    mount_shared_disk(mount_disk, fleet, 166 if is_encrypted else 110)  # A spill would be one copy more.
    binary = OBT if is_encrypted else OLD_OBT
    fleet.processes["sat-01"] = fleet.start_command("sat-01", "serve", binary=binary, stdout=None)
    fleet.start_nodes("gs-01", "archive-1")
    wait_until(lambda: fleet.is_serving("sat-01"))
    fleet.wait_for_file(push_path(fleet, write_random_file(tmp_path / "file", 56 * MEBIBYTE)))


def test_backlog_leaves_the_space_for_its_publication_on_a_shared_disk(mount_disk, fleet, tmp_path):
    mount_shared_disk(mount_disk, fleet, 250)
    fleet.start_nodes("sat-01", "gs-01")
    checkpoint = write_checkpoint(tmp_path, 1, weight_count=10_000_000)
    for _ in range(20):
        with checkpoint.open("r+b") as file:
            file.seek(-20_000_000, os.SEEK_END)
            file.write(os.urandom(20_000_000).translate(bytes(range(64)) * 4))
        transfer = push_path(fleet, checkpoint)
    wait_until(lambda: fleet.get_status(transfer, "gs-01").get("custody_bytes"))
    fleet.start_nodes("archive-1")
    wait_until(lambda: "publication_blocked" in fleet.list_problem_kinds())

    def prune_and_get_state():
        fleet.run_command("archive-1", "prune", "--keep", 1)
        return fleet.get_status(transfer).get("state")

    wait_until(lambda: prune_and_get_state() == "visible", 120)


def push_blocked_backlog(fleet, tmp_path, successor_count=12):
    """Returns a push of 80 MiB that archive-1 cannot stage. Each successor has 10 MiB."""
    fleet.kill_nodes("archive-1")
    (tmp_path / "compressible").write_bytes(bytes(80 * MEBIBYTE))
    blocked = push_path(fleet, tmp_path / "compressible", stream="s")
    for _ in range(successor_count):
        successor = push_path(fleet, write_random_file(tmp_path / "file", 10 * MEBIBYTE), stream="s")
    wait_until(lambda: fleet.get_status(successor, "gs-01").get("custody_bytes"))
    fleet.start_nodes("archive-1")
    wait_until(lambda: "publication_blocked" in fleet.list_problem_kinds())
    return blocked


def test_backlog_leaves_the_space_that_a_late_prune_frees(mount_disk, fleet, tmp_path):
    mount_shared_disk(mount_disk, fleet, 120)
    fleet.start_nodes(*fleet.nodes)
    fleet.publish_file("first")
    fleet.wait_for_file(push_path(fleet, write_random_file(tmp_path / "old", 40 * MEBIBYTE), stream="s"))
    fleet.wait_for_file(push_path(fleet, write_random_file(tmp_path / "kept", MEBIBYTE), stream="s"))
    blocked = push_blocked_backlog(fleet, tmp_path)
    time.sleep(15)  # No timeout may admit the backlog meanwhile.
    fleet.run_command("archive-1", "prune", "--keep", 1)
    fleet.wait_for_file(blocked)


def test_gateway_removes_an_obsolete_base_from_a_full_shared_disk(mount_disk, fleet, tmp_path):
    mount_shared_disk(mount_disk, fleet, 100)
    disk = fleet.directory / "disk"
    fleet.start_nodes(*fleet.nodes)
    transfer = push_path(fleet, write_checkpoint(tmp_path, 1, weight_count=1_000_000), stream="s")
    fleet.wait_for_file(transfer)
    (base,) = disk.glob("archive/bases/sat-01/s/*/file")
    write_random_file(disk / "filler", shutil.disk_usage(disk).free - 8 * MEBIBYTE)
    wait_until(lambda: "disk_unwritable" in fleet.list_problem_kinds())
    fleet.run_command("archive-1", "rm", transfer["id"])
    wait_until(lambda: not base.exists())


def test_gateway_reports_a_shared_disk_that_is_too_full_for_a_payload(mount_disk, fleet, tmp_path):
    mount_shared_disk(mount_disk, fleet, 100)
    fleet.start_nodes(*fleet.nodes)
    fleet.publish_file("first")
    free_bytes = shutil.disk_usage(fleet.directory / "disk").free
    filler = write_random_file(fleet.directory / "disk/filler", free_bytes - 20 * MEBIBYTE)
    transfer = push_path(fleet, write_random_file(tmp_path / "file", 30 * MEBIBYTE))
    wait_until(lambda: "publication_blocked" in fleet.list_problem_kinds())
    filler.unlink()
    fleet.wait_for_file(transfer)
    wait_until(lambda: "publication_blocked" not in fleet.list_problem_kinds())


def test_backlog_of_a_stalled_stream_leaves_the_space_for_its_first_file(mount_disk, fleet, tmp_path):
    mount_shared_disk(mount_disk, fleet, 120)
    fleet.start_nodes(*fleet.nodes)
    fleet.publish_file("first")
    filler = write_random_file(fleet.directory / "disk/filler", 40 * MEBIBYTE)
    blocked = push_blocked_backlog(fleet, tmp_path)
    with contextlib.suppress(AssertionError):  # The disk fills only if the backlog is admitted.
        wait_until(lambda: shutil.disk_usage(fleet.directory / "disk").free < 25 * MEBIBYTE)
    filler.unlink()
    fleet.run_command("sat-01", "wait", blocked["id"], "--timeout", 10)


def test_backlog_that_fits_leaves_the_space_for_its_first_file(mount_disk, fleet, tmp_path):
    mount_shared_disk(mount_disk, fleet, 120)
    fleet.start_nodes(*fleet.nodes)
    fleet.publish_file("first")
    filler = write_random_file(fleet.directory / "disk/filler", 40 * MEBIBYTE)
    blocked = push_blocked_backlog(fleet, tmp_path, successor_count=4)
    with contextlib.suppress(AssertionError):  # The disk fills only if the backlog is admitted.
        wait_until(lambda: shutil.disk_usage(fleet.directory / "disk").free < 35 * MEBIBYTE)
    filler.unlink()
    fleet.run_command("sat-01", "wait", blocked["id"], "--timeout", 10)


def is_paused_in_orbit(fleet, transfer):
    return "the archive has no space for it" in fleet.get_status(transfer, "sat-01")["reason"]


def test_file_that_exceeds_a_shared_disk_blocks_only_its_stream(mount_disk, fleet, tmp_path):
    mount_shared_disk(mount_disk, fleet, 100)
    text = fleet.cluster_file.read_text()
    fleet.cluster_file.write_text(text.replace("id = 11\n", 'id = 11\nstorage_bytes = "20MB"\n'))
    fleet.start_nodes(*fleet.nodes)
    (tmp_path / "oversized").write_bytes(bytes(120 * MEBIBYTE))
    oversized = push_path(fleet, tmp_path / "oversized", stream="blocked")
    wait_until(lambda: "publication_blocked" in fleet.list_problem_kinds())
    for _ in range(8):  # They exceed the station's storage.
        successor = push_path(fleet, write_random_file(tmp_path / "file", 4 * MEBIBYTE), stream="blocked")
    wait_until(lambda: is_paused_in_orbit(fleet, successor))
    transfers = [push_path(fleet, write_random_file(tmp_path / "file", MEBIBYTE)) for _ in range(4)]
    fleet.wait_for_file(transfers[-1])
    fleet.run_command("archive-1", "abandon", oversized["id"])
    fleet.wait_for_file(successor)


def test_backlog_that_exceeds_a_shared_disk_does_not_fill_a_small_station(mount_disk, fleet, tmp_path):
    fleet.configure_nodes({"sat-01": 1, "sat-02": 2, "gs-01": 11, "archive-1": 21})
    mount_shared_disk(mount_disk, fleet, 250)
    text = fleet.cluster_file.read_text()
    fleet.cluster_file.write_text(text.replace("id = 11\n", 'id = 11\nstorage_bytes = "20MB"\n'))
    plan = fleet.directory / "plan.csv"
    plan.write_text(plan.read_text().replace(",400,", ",40,", 1))  # sat-01 needs 45 s to fill the disk.
    fleet.start_nodes(*fleet.nodes)
    (tmp_path / "oversized").write_bytes(bytes(260 * MEBIBYTE))
    push_path(fleet, tmp_path / "oversized", stream="blocked")
    wait_until(lambda: "publication_blocked" in fleet.list_problem_kinds())
    successor = push_path(fleet, write_random_file(tmp_path / "file", 260 * MEBIBYTE), stream="blocked")
    wait_until(lambda: is_paused_in_orbit(fleet, successor))
    assert fleet.run_json("gs-01", "status")["storage"]["used_bytes"] <= 16_000_000
    fleet.kill_nodes("sat-01")
    path = write_random_file(tmp_path / "other", 10 * MEBIBYTE)
    transfer = fleet.run_json("sat-02", "push", path, "--stream", "other")
    fleet.run_command("sat-02", "wait", transfer["id"], "--timeout", 60)


def test_compressed_pull_waits_until_the_disk_holds_payload_and_file(mount_disk, fleet, tmp_path):
    disk = fleet.get_data_directory("sat-01")
    mount_disk(disk, 120)
    filler = write_random_file(disk / "filler", 35 * MEBIBYTE)
    fleet.start_nodes(*fleet.nodes)
    fleet.run_command("archive-1", "put", write_checkpoint(tmp_path, 1, weight_count=20_000_000), "model")
    pull = fleet.run_json("sat-01", "pull", "model", "--stream", "models")
    wait_until(lambda: "compressed payload" in fleet.get_status(pull, "sat-01")["reason"])
    fleet.wait_for_file(push_path(fleet, write_random_file(tmp_path / "file", 10 * MEBIBYTE)))
    filler.unlink()
    fleet.wait_for_file(pull)


def put_compressible_shard(fleet, name, size_bytes):
    path = fleet.directory / "source"
    path.write_bytes(os.urandom(size_bytes).translate(bytes(range(64)) * 4))
    fleet.run_command("archive-1", "put", path, name)


def test_admitted_compressed_pulls_share_their_decoding_space(mount_disk, fleet):
    mount_disk(fleet.get_data_directory("sat-01"), 160)
    fleet.start_nodes("archive-1", "sat-01")
    for index in range(12):
        put_compressible_shard(fleet, f"corpus/{index}", 7 * MEBIBYTE)
    options = ("--stream", "s", "--to", "sat-01", "--deadline", "1h", "--if-infeasible", "refuse")
    pulls = fleet.run_json("archive-1", "pull", "corpus/", *options)["transfers"]
    fleet.start_nodes("gs-01")
    for pull in pulls:
        fleet.run_command("archive-1", "wait", pull["id"])


def limit_space_link(fleet, rate_mbps):
    """Routes the space link through `obt lab link`. The nodes must not have started."""
    text = fleet.cluster_file.read_text()
    addresses = {node["name"]: node["listen"] for node in tomllib.loads(text)["nodes"]}
    options = []
    for direction, source, target in (("downlink", "sat-01", "gs-01"), ("uplink", "gs-01", "sat-01")):
        address = f"127.0.0.1:{find_free_port()}"
        options += [f"--{direction}-listen", address, f"--{direction}-target", addresses[target]]
        options += [f"--{direction}-mbps", rate_mbps]
        text += f'[[links]]\nfrom = "{source}"\nto = "{target}"\naddress = "{address}"\n'
    fleet.cluster_file.write_text(text)
    plan = fleet.directory / "plan.csv"
    plan.write_text(plan.read_text().replace(",400,100", f",{rate_mbps},{rate_mbps}"))
    fleet.processes["link"] = start_obt("lab", "link", *options, stderr=subprocess.DEVNULL)


@pytest.mark.parametrize(("disk_mebibytes", "has_space"), [(220, False), (400, True)])
def test_admission_counts_the_decoding_space_of_a_begun_pull(mount_disk, fleet, disk_mebibytes, has_space):
    mount_disk(fleet.get_data_directory("sat-01"), disk_mebibytes)
    limit_space_link(fleet, rate_mbps=2)  # Each pull takes minutes.
    fleet.start_nodes(*fleet.nodes)
    put_compressible_shard(fleet, "bulk", 70 * MEBIBYTE)
    put_compressible_shard(fleet, "urgent", 50 * MEBIBYTE)
    bulk = fleet.run_json("sat-01", "pull", "bulk", "--stream", "bulk")
    wait_until(lambda: fleet.get_status(bulk, "sat-01")["custody_bytes"])

    def request_pull(policy, deadline="6m"):
        options = ("--stream", "urgent", "--priority", 9, "--deadline", deadline)
        return fleet.run_json(
            "sat-01", "pull", "urgent", *options, "--if-infeasible", policy, expected_status=None
        )

    def wait_for_status(pull, **fields):
        wait_until(lambda: fields.items() <= fleet.get_status(pull, "sat-01").items())

    urgent = request_pull("refuse")
    if has_space:
        wait_for_status(urgent, state="active", deadline_status="on_track")
        return
    wait_for_status(urgent, state="refused", reason_code="deadline_infeasible")
    distant = request_pull("queue", "45m")  # It can wait for the whole bulk pull.
    wait_until(lambda: fleet.get_status(distant, "sat-01")["sha256"])
    custody_bytes = fleet.get_status(bulk, "sat-01")["custody_bytes"]
    wait_until(lambda: fleet.get_status(bulk, "sat-01")["custody_bytes"] > custody_bytes + MEBIBYTE // 2)
    wait_for_status(distant, state="queued", deadline_status="on_track")
    fleet.run_command("sat-01", "abandon", distant["id"])
    queued = request_pull("queue")
    wait_for_status(queued, reason_code="waiting_for_node_storage", deadline_status="infeasible")
    fleet.run_command("sat-01", "abandon", bulk["id"])
    wait_for_status(queued, state="active", deadline_status="on_track")


def test_push_leaves_the_decoding_space_of_an_admitted_pull(mount_disk, fleet, tmp_path):
    disk = fleet.get_data_directory("sat-01")
    mount_disk(disk, 200)
    fleet.start_nodes(*fleet.nodes)
    foreign_file = write_random_file(disk / "inbox/s/00000001/foreign")  # It postpones the decoding.
    put_compressible_shard(fleet, "shard", 60 * MEBIBYTE)
    pull = fleet.run_json("sat-01", "pull", "shard", "--stream", "s", "--deadline", "1h")
    wait_until(lambda: fleet.get_status(pull, "sat-01")["custody_bytes"])
    # Its first fragments can overtake the reply that admits it. The decoding starts only after that reply.
    wait_until(lambda: "exists with other content" in fleet.get_status(pull, "sat-01")["reason"])
    fleet.kill_nodes("gs-01")
    push_path(fleet, write_random_file(tmp_path / "file", 90 * MEBIBYTE), expected_status=3)
    foreign_file.unlink()
    fleet.start_nodes("gs-01")
    fleet.wait_for_file(pull)


def test_file_passes_through_a_smaller_station_disk(mount_disk, fleet, tmp_path):
    mount_disk(fleet.get_data_directory("gs-01"), 40)
    fleet.start_nodes(*fleet.nodes)
    fleet.wait_for_file(push_path(fleet, write_random_file(tmp_path / "file", 100 * MEBIBYTE)))


@pytest.mark.parametrize("gateway", GATEWAYS)
def test_deletion_frees_a_full_mirror(tmp_path, mount_disk, gateway):
    cluster = MirroredCluster(tmp_path, [None, None])
    mount_disk(tmp_path / "small", 12)
    cluster.mirror = Store(tmp_path / "small/mirror", None)

    def push_file(name, size_bytes, *options):
        (tmp_path / name).write_bytes(os.urandom(size_bytes))
        return cluster.run_json("sat-01", "push", tmp_path / name, "--stream", "s", *options)

    try:
        start_with_mirror(cluster)
        small_file = push_file("small.bin", 1, "--wait")
        old_file = push_file("old.bin", 7 * MEBIBYTE, "--wait")
        new_file = push_file("new.bin", 7 * MEBIBYTE)
        wait_until(lambda: cluster.find_problem("mirror_unavailable"))
        assert "No space" in cluster.run_command(gateway, "rm", small_file["id"], expected_status=1).stderr
        cluster.run_command(gateway, "rm", old_file["id"], expected_status=None)
        cluster.wait_for_file(new_file)
        cluster.run_command(gateway, "rm", old_file["id"])
        assert cluster.mirror.list_file_names() == ["new.bin"]
    finally:
        cluster.kill_nodes(*cluster.processes)
