"""A pull gets one content, and a key or a status never stands for another."""

import hashlib
import os
import shutil

import pytest
from archive_cluster import ArchiveCluster, remove_path
from command_support import list_transfers, push_path
from lab_support import find_free_port, wait_until
from test_compression import write_checkpoint

KEY = ("--idempotency-key", "key")


@pytest.fixture
def fleet(tmp_path):
    cluster = ArchiveCluster(tmp_path, None)
    try:
        yield cluster
    finally:
        cluster.kill_nodes(*cluster.processes)


def put_shard(fleet, content, name="shard", gateway="archive-1"):
    (fleet.directory / "source").write_bytes(content)
    fleet.run_command(gateway, "put", fleet.directory / "source", name)
    return hashlib.sha256(content).hexdigest()


def publish_content(fleet, content, name="model"):
    (fleet.directory / name).write_bytes(content)
    transfer = fleet.wait_for_file(push_path(fleet, fleet.directory / name, stream="s"))
    wait_until(lambda: fleet.get_status(transfer).get("state") == "visible")
    return transfer


def request_pull(fleet, name, *arguments, node="archive-1", **options):
    if node == "sat-01":
        return fleet.run_json(node, "pull", name, "--stream", node, *arguments, **options)
    arguments = ("--stream", "ground", "--to", "sat-01", *arguments)
    return fleet.run_json(node, "pull", name, *arguments, **options)["transfers"][0]


def read_inbox(fleet):
    return [path.read_bytes() for path in sorted(fleet.get_data_directory("sat-01").glob("inbox/*/*/*"))]


@pytest.mark.parametrize("node", ["sat-01", "archive-1"])
def test_key_of_a_restore_stands_for_no_other_checkpoint(fleet, node):
    fleet.start_nodes(*fleet.nodes)
    for content in (b"first", b"second"):
        publish_content(fleet, content)
    first = request_pull(fleet, "objects/sat-01/s/1", *KEY, "--wait", node=node)
    assert request_pull(fleet, "objects/SAT-01/s/1/model", *KEY, node=node)["id"] == first["id"]
    options = ("--stream", node) if node == "sat-01" else ("--stream", "ground", "--to", "sat-01")
    for sequence in ("2", "latest"):
        result = fleet.run_command(
            node, "pull", f"objects/sat-01/s/{sequence}", *options, *KEY, expected_status=1
        )
        assert "different name" in result.stderr

    latest = request_pull(fleet, "objects/sat-01/s/latest", "--idempotency-key", "other", "--wait", node=node)
    publish_content(fleet, b"third")
    assert (
        request_pull(fleet, "objects/sat-01/s/latest", "--idempotency-key", "other", node=node)["id"]
        == latest["id"]
    )
    assert read_inbox(fleet) == [b"first", b"second"]


def test_every_spelling_of_a_compressible_restore_is_accepted(fleet):
    fleet.start_nodes(*fleet.nodes)
    content = b"weights\n" * 100_000
    publish_content(fleet, content)
    for name in ("objects/sat-01/s/latest/model", "objects/sat-01/s/1/model", "objects/SAT-01/s/1"):
        assert request_pull(fleet, name, "--wait")["path"].endswith("/model")
    assert read_inbox(fleet) == [content] * 3


def test_keyed_pull_compares_with_the_log_that_an_unreachable_gateway_wrote(fleet):
    fleet.configure_nodes({"sat-01": 1, "gs-01": 11, "archive-1": 21, "archive-2": 22})
    with fleet.cluster_file.open("a") as output:
        for source, target in (("archive-1", "archive-2"), ("archive-2", "archive-1")):
            output.write(
                f'[[links]]\nfrom = "{source}"\nto = "{target}"\naddress = "127.0.0.1:{find_free_port()}"\n'
            )
    fleet.start_nodes("archive-1", "archive-2")
    pulls = []
    # The third content equals the first, which is the only one that archive-1 has seen.
    for content, gateway in ((b"wrong", "archive-1"), (b"corrected", "archive-2"), (b"wrong", "archive-1")):
        sha256 = put_shard(fleet, content, gateway=gateway)
        pulls.append(request_pull(fleet, "shard", *KEY, node=gateway))
        assert pulls[-1]["sha256"] == sha256
    assert len({pull["id"] for pull in pulls}) == 3
    assert request_pull(fleet, "shard", *KEY, node="archive-2")["id"] == pulls[-1]["id"]

    fleet.start_nodes("gs-01", "sat-01")
    wait_until(lambda: read_inbox(fleet) == [b"wrong", b"corrected", b"wrong"])


def test_pull_that_precedes_its_put_keeps_the_first_content_on_a_new_gateway(fleet):
    fleet.start_nodes("archive-1", "gs-01")
    pull = request_pull(fleet, "shard", expected_status=None)
    first_content = os.urandom(100_000)
    sha256 = put_shard(fleet, first_content)
    wait_until(lambda: fleet.get_status(pull)["sha256"] == sha256)
    put_shard(fleet, os.urandom(100_000))
    fleet.wipe_node("archive-1")
    fleet.start_nodes("archive-1")
    wait_until(lambda: fleet.get_status(pull).get("sha256"))
    assert fleet.get_status(pull)["sha256"] == sha256
    fleet.start_nodes("sat-01")
    wait_until(lambda: read_inbox(fleet) == [first_content])


def test_restore_of_a_damaged_file_resumes_after_the_file_is_copied_back(fleet):
    fleet.start_nodes(*fleet.nodes)
    content = os.urandom(10 << 20)
    publish_content(fleet, content)
    visible_file = next(fleet.store.glob("objects/sat-01/s/*/model"))
    visible_file.chmod(0o644)
    visible_file.write_bytes(bytes(4096) + content[4096:])
    pull = request_pull(fleet, "objects/sat-01/s/1")
    wait_until(lambda: fleet.get_status(pull)["reason_code"] == "data_lost")
    visible_file.write_bytes(content)
    wait_until(lambda: read_inbox(fleet) == [content])


def test_restore_of_latest_beside_its_deletion_never_fails(fleet):
    fleet.start_nodes(*fleet.nodes)
    publish_content(fleet, b"kept" * 10_000)
    for sequence in range(2, 8):
        publish_content(fleet, b"newest %d" % sequence * 10_000)
        deletion = fleet.start_command("archive-1", "rm", f"sat-01/s/{sequence}")
        assert request_pull(fleet, "objects/sat-01/s/latest", "--timeout", 30)["state"] == "visible"
        deletion.communicate()


def test_lost_pull_fails_wait_is_requested_again_and_returns_with_its_disk(fleet):
    fleet.start_nodes(*fleet.nodes)
    put_shard(fleet, b"content")
    pull = request_pull(fleet, "shard", *KEY, "--wait")
    fleet.kill_nodes("sat-01")
    disk = fleet.get_data_directory("sat-01")
    shutil.move(disk, fleet.directory / "unmounted")
    fleet.start_nodes("sat-01")
    wait_until(lambda: fleet.get_status(pull)["reason_code"] == "lost_with_disk")
    assert fleet.run_command("archive-1", "wait", pull["id"], expected_status=None).returncode != 0
    repeated_pull = request_pull(fleet, "shard", *KEY, "--wait")
    assert read_inbox(fleet) == [b"content"]

    fleet.kill_nodes("sat-01")
    remove_path(disk)
    shutil.move(fleet.directory / "unmounted", disk)
    fleet.start_nodes("sat-01")
    wait_until(lambda: fleet.get_status(repeated_pull)["reason_code"] == "lost_with_disk")
    wait_until(lambda: fleet.get_status(pull)["path"] == pull["path"])
    fleet.run_command("archive-1", "wait", pull["id"])


@pytest.mark.parametrize("returns_disk", [False, True])
def test_search_for_lost_pulls_outlasts_its_gateway(fleet, returns_disk):
    def pull_data_set():
        arguments = ("set/", "--stream", "s", "--to", "sat-01", "--wait")
        return fleet.run_json("archive-1", "pull", *arguments)["transfers"][0]

    def is_lost(pull):
        return fleet.get_status(pull)["reason_code"] == "lost_with_disk"

    def swap_disk():
        fleet.kill_nodes(*fleet.processes.keys() & {"sat-01"})
        disk, spare = fleet.get_data_directory("sat-01"), fleet.directory / "spare"
        spare.mkdir(exist_ok=True)
        unmounted = disk.rename(fleet.directory / "unmounted")
        spare.rename(disk)
        unmounted.rename(spare)
        fleet.start_nodes("sat-01")

    fleet.start_nodes(*fleet.nodes)
    for index in range(10):
        put_shard(fleet, b"content", f"set/{index}")
    oldest_pull = pull_data_set()
    records = {path: path.read_bytes() for path in fleet.store.glob("pulls/sat-01/*")}
    later_pull = [pull_data_set() for _ in range(10)][1]
    if returns_disk:
        swap_disk()
        wait_until(lambda: is_lost(oldest_pull))
        fleet.kill_nodes("sat-01", "archive-1")
        remove_path(fleet.store / "inbox_searches")  # That search is complete.
        fleet.start_nodes("archive-1")
    for path in records:
        path.unlink()
        os.mkfifo(path)  # The search blocks here.
    swap_disk()
    wait_until(lambda: is_lost(later_pull) != returns_disk)
    for _ in range(0 if returns_disk else 7):
        pull_data_set()
    assert is_lost(oldest_pull) == returns_disk
    fleet.kill_nodes("archive-1")
    for path, record in records.items():
        path.unlink()
        path.write_bytes(record)
    fleet.start_nodes("archive-1")
    wait_until(lambda: is_lost(oldest_pull) != returns_disk)


def test_lost_pulls_are_found_while_a_station_is_silent(fleet):
    fleet.configure_nodes({"sat-01": 1, "gs-01": 11, "gs-02": 12, "archive-1": 21})
    fleet.start_nodes(*fleet.nodes)
    fleet.publish_file("a")
    put_shard(fleet, b"content")
    pull = request_pull(fleet, "shard", "--wait")
    fleet.kill_nodes("gs-02")
    fleet.wipe_node("sat-01")
    fleet.start_nodes("sat-01")
    wait_until(lambda: fleet.get_status(pull)["reason_code"] == "lost_with_disk")


@pytest.mark.parametrize("name", ["corpus/", "corpus/shard"])
def test_ground_request_accepts_the_longest_key(fleet, name):
    fleet.start_nodes("archive-1")
    put_shard(fleet, b"content", name="corpus/shard")
    ids = [request_pull(fleet, name, "--idempotency-key", "k" * 255 + suffix)["id"] for suffix in "aab"]
    assert ids[0] == ids[1] != ids[2]


def test_restore_of_a_sequence_number_beyond_the_pending_pushes_is_refused(fleet):
    (fleet.store / "objects/sat-01").mkdir(parents=True)
    (fleet.store / "objects/sat-01/s").write_text("This foreign file blocks the stream.")
    fleet.start_nodes(*fleet.nodes)
    push = fleet.submit_file("a")
    wait_until(lambda: fleet.get_status(push).get("stream"))
    assert request_pull(fleet, "objects/sat-01/s/1", expected_status=None)["state"] != "refused"
    request_pull(fleet, "objects/sat-01/s/2", "--wait", node="sat-01", expected_status=3)


def test_pull_is_not_admitted_before_its_predecessor_has_a_size(fleet, tmp_path):
    fleet.start_nodes(*fleet.nodes)
    put_shard(fleet, b"content")
    fleet.wait_for_file(push_path(fleet, write_checkpoint(tmp_path, 1, weight_count=30_000_000), stream="s"))
    fleet.kill_nodes("gs-01")
    request_pull(fleet, "objects/sat-01/s/1", node="sat-01")
    request_pull(fleet, "shard", "--deadline", "1h", node="sat-01")
    fleet.start_nodes("gs-01")

    def check_admission():
        restore, pull = list_transfers(fleet, "sat-01", "--stream", "sat-01", "--limit", 0)
        assert restore["size_bytes"] or pull["deadline_status"] != "on_track"
        return pull["state"] == "visible"

    wait_until(check_admission)
