"""Stations hold only ciphertext, and no change of keys strands a transfer."""

import math
import os
import signal

import pytest
from archive_cluster import ArchiveCluster, copy_path, remove_path
from command_support import push_path
from lab_support import wait_until
from mixed_cluster import MixedCluster, requires_old_release
from test_compression import write_checkpoint
from test_pull_contents import put_shard, read_inbox, request_pull

SAMPLE_BYTES = 24


@pytest.fixture
def has_payload_key():
    return True


@pytest.fixture
def fleet(tmp_path, has_payload_key):
    cluster = ArchiveCluster(tmp_path, None) if has_payload_key else MixedCluster(tmp_path)
    if not has_payload_key:
        cluster.remove_payload_key()
    yield cluster
    cluster.kill_nodes(*cluster.processes)


def list_samples(content):
    return [content[len(content) * index // 4 :][:SAMPLE_BYTES] for index in (1, 2, 3)]


def sample_files(paths):
    samples = [sample for path in paths for sample in list_samples(path.read_bytes())]
    assert samples
    return samples


def find_on_station(fleet, samples):
    fleet.kill_nodes("gs-01")
    paths = [path for path in fleet.get_data_directory("gs-01").rglob("*") if path.is_file()]
    contents = [path.read_bytes() for path in paths]
    fleet.start_nodes("gs-01")
    return [any(sample in content for content in contents) for sample in samples]


def push_content(fleet, content, name="file"):
    (fleet.directory / name).write_bytes(content)
    return push_path(fleet, fleet.directory / name, stream="s")


def wait_for_station(fleet, *transfers):
    def has_whole_payload(transfer):
        status = fleet.get_status(transfer, "gs-01")
        return status.get("payload_bytes") and status["payload_bytes"] == sum(
            custodian["bytes"] for custodian in status["custodians"] if custodian["node"] == "gs-01"
        )

    wait_until(lambda: all(map(has_whole_payload, transfers)))


def read_published_file(fleet, push):
    wait_until(lambda: fleet.get_status(push).get("state") == "visible")
    return (fleet.store / fleet.get_status(push)["path"]).read_bytes()


def list_nodes(fleet):
    return fleet.run_json("archive-1", "status")["nodes"]


def check_encryption(fleet):
    checks = fleet.run_json("archive-1", "doctor", expected_status=None)["checks"]
    return next((check for check in checks if check["check"] == "encryption"), {})


# In a fleet of 0.5.0 without a payload key, the same search finds every sample. Its transfers must finish
# after the upgrade.
with_and_without_key = pytest.mark.parametrize(
    "has_payload_key", [True, pytest.param(False, marks=requires_old_release)]
)


@with_and_without_key
def test_station_holds_no_plaintext_of_a_push(fleet, has_payload_key):
    fleet.start_nodes(*fleet.nodes)
    fleet.wait_for_file(push_content(fleet, write_checkpoint(fleet.directory, 1).read_bytes()))
    payload_directory = fleet.get_data_directory("sat-01") / "payload"
    wait_until(lambda: not list(payload_directory.iterdir()))
    wait_until(lambda: list(fleet.get_data_directory("sat-01").glob("bases/pushes/*.index")))
    fleet.kill_nodes("archive-1")
    contents = [os.urandom(1000), os.urandom(1_000_000), os.urandom(1_000_000).hex().encode()]
    contents.append(write_checkpoint(fleet.directory, 2).read_bytes())
    pushes = [push_content(fleet, content) for content in contents]
    assert pushes[2]["compression_ratio"] > 1.5
    assert pushes[3]["base_sequence"] == 1
    wait_for_station(fleet, *pushes)

    samples = list_samples(contents[0]) + sample_files(payload_directory.glob("*.data"))
    samples += [path.read_bytes()[32:64] for path in payload_directory.glob("*.states")]
    assert find_on_station(fleet, samples) == [not has_payload_key] * 15
    fleet.start_nodes("archive-1") if has_payload_key else fleet.upgrade_nodes(*fleet.nodes)
    assert [read_published_file(fleet, push) for push in pushes] == contents


@with_and_without_key
def test_station_holds_no_plaintext_of_a_pull(fleet, has_payload_key):
    fleet.start_nodes(*fleet.nodes)
    restored = [os.urandom(500_000), write_checkpoint(fleet.directory, 1).read_bytes()]
    for content in restored:
        read_published_file(fleet, push_content(fleet, content))
    fleet.wipe_node("gs-01")
    fleet.kill_nodes("sat-01")
    fleet.start_nodes("gs-01")
    shards = [os.urandom(1000), os.urandom(500_000), write_checkpoint(fleet.directory, 2).read_bytes()]
    for index, content in enumerate(shards):
        put_shard(fleet, content, f"shard-{index}")
    names = ["objects/sat-01/s/1", "objects/sat-01/s/2", "shard-0", "shard-1", "shard-2"]
    pulls = [request_pull(fleet, name) for name in names]
    wait_for_station(fleet, *pulls)

    samples = list_samples(restored[0]) + list_samples(shards[0])
    # The store also has deltas, which are shorter and which no station prefetches.
    sizes = {fleet.get_status(pull)["payload_bytes"] for pull in pulls}
    chain_sizes = {32 * math.ceil(size_bytes / 16384) for size_bytes in sizes} - {
        32
    }  # The first state is a constant.
    for path in fleet.store.glob("shards/data/*/*"):
        if path.stat().st_size in (sizes if path.name == "payload" else chain_sizes):
            samples.append(path.read_bytes()[-64:][:SAMPLE_BYTES])
    assert len(samples) >= 12
    assert find_on_station(fleet, samples) == [not has_payload_key] * len(samples)
    fleet.start_nodes("sat-01") if has_payload_key else fleet.upgrade_nodes(*fleet.nodes)
    wait_until(lambda: read_inbox(fleet) == restored + shards)


def test_nodes_without_a_payload_key_send_nothing_until_they_have_one(fleet):
    fleet.remove_payload_key()
    fleet.start_nodes(*fleet.nodes)
    result = fleet.run_command("sat-01", "push", fleet.cluster_file, "--stream", "s", expected_status=None)
    assert result.returncode != 0
    assert "payload key" in result.stderr
    fleet.kill_nodes("sat-01")
    content = os.urandom(500_000)
    put_shard(fleet, content, "shard")
    request_pull(fleet, "shard")
    wait_until(lambda: "lacks payload key" in str(fleet.run_json("archive-1", "status")))
    assert not any(find_on_station(fleet, list_samples(content)))

    fleet.run_tool("keygen")
    fleet.processes["archive-1"].send_signal(signal.SIGHUP)
    fleet.start_nodes("sat-01")
    wait_until(lambda: read_inbox(fleet) == [content])
    fleet.publish_file("a")


def rotate_keys(fleet):
    for option in ("--rotate", "--rotate", "--retire"):
        fleet.run_tool("keygen", option, "--force")


def replace_keys(fleet, *paths):
    for path in paths:
        remove_path(fleet.directory / path)
    fleet.run_tool("keygen")


@pytest.mark.parametrize(
    "change_keys",
    [
        rotate_keys,
        lambda fleet: replace_keys(fleet, "keys/archive-1"),
        lambda fleet: replace_keys(fleet, "keys/payload_keys"),
    ],
    ids=["rotation", "gateway", "original"],
)
def test_push_that_only_a_station_holds_survives_a_change_of_keys(fleet, change_keys):
    fleet.start_nodes(*fleet.nodes)
    fleet.publish_file("first")
    fleet.wipe_node("archive-1")
    content = os.urandom(500_000)
    push = push_content(fleet, content)
    wait_for_station(fleet, push)
    wait_until(lambda: fleet.get_status(push, "sat-01")["custody_bytes"] == len(content))  # It is committed.
    fleet.wipe_node("sat-01")
    fleet.kill_nodes("gs-01")
    change_keys(fleet)
    fleet.start_nodes("gs-01", "archive-1")
    assert read_published_file(fleet, push) == content


def test_pending_push_is_sealed_again_after_the_loss_of_every_key(fleet):
    fleet.start_nodes("sat-01", "gs-01")
    content = os.urandom(500_000)
    push = push_content(fleet, content)
    wait_for_station(fleet, push)
    fleet.kill_nodes("sat-01", "gs-01")
    replace_keys(fleet, "keys")
    fleet.start_nodes(*fleet.nodes)
    assert read_published_file(fleet, push) == content


@pytest.mark.parametrize("replaced_path", ["keys/sat-01", "keys"])
@pytest.mark.parametrize("has_begun", [False, True])
def test_pull_survives_a_replacement_of_keys(fleet, replaced_path, has_begun):
    plan = fleet.directory / "plan.csv"
    plan.write_text(plan.read_text().replace(",400,100", ",400,8"))
    fleet.start_nodes("gs-01", "archive-1")
    content = os.urandom(2_000_000 if has_begun else 200_000)
    put_shard(fleet, content)
    pull = request_pull(fleet, "shard")
    wait_for_station(fleet, pull)
    if has_begun:
        fleet.start_nodes("sat-01")
        wait_until(lambda: fleet.get_status(pull, "sat-01").get("custody_bytes"))
    fleet.kill_nodes(*fleet.processes)
    if has_begun:
        remove_path(fleet.get_data_directory("gs-01"))
    remove_path(fleet.get_data_directory("archive-1") / "payload_keys")
    replace_keys(fleet, replaced_path)
    fleet.start_nodes(*fleet.nodes)
    wait_until(lambda: read_inbox(fleet) == [content])


def test_gateway_without_the_payload_key_keeps_the_push_and_names_the_remedy(fleet):
    copy_path(fleet.directory / "keys", fleet.directory / "complete-keys")
    fleet.remove_payload_key()
    fleet.start_nodes("gs-01", "archive-1")
    remove_path(fleet.directory / "keys")
    copy_path(fleet.directory / "complete-keys", fleet.directory / "keys")
    fleet.start_nodes("sat-01")
    push = push_content(fleet, b"content")
    wait_until(lambda: "lacks payload key" in fleet.get_status(push).get("reason", ""))
    assert "publication_blocked" in fleet.list_problem_kinds()
    fleet.processes["archive-1"].send_signal(signal.SIGHUP)
    assert read_published_file(fleet, push) == b"content"
    wait_until(lambda: "publication_blocked" not in fleet.list_problem_kinds())


without_payload_key = pytest.mark.parametrize("has_payload_key", [False])


@requires_old_release
@without_payload_key
def test_old_satellite_without_the_payload_key_continues_until_its_upgrade(fleet):
    pulled_contents = []

    def transfer_both_ways():
        content = os.urandom(300_000)
        assert read_published_file(fleet, push_content(fleet, content)) == content
        put_shard(fleet, content[::-1])
        pulled_contents.append(content[::-1])
        pull = request_pull(fleet, "shard")
        wait_until(lambda: fleet.get_status(pull)["state"] == "visible")
        assert read_inbox(fleet) == pulled_contents

    fleet.start_nodes("sat-01", "gs-01")  # The satellite reads its key files only now.
    fleet.run_tool("keygen")
    fleet.upgrade_nodes("archive-1")
    transfer_both_ways()
    fleet.upgrade_nodes("gs-01")
    transfer_both_ways()
    assert check_encryption(fleet)["message"] == "stations can read the payloads of sat-01"
    fleet.upgrade_nodes("sat-01")
    wait_until(lambda: check_encryption(fleet)["result"] == "ok")
    transfer_both_ways()


@requires_old_release
@without_payload_key
def test_outdated_report_does_not_turn_off_the_encryption_of_pulls(fleet):
    fleet.start_nodes("sat-01")
    fleet.run_tool("keygen")
    fleet.upgrade_nodes("archive-1", "gs-01")
    wait_until(lambda: any(node.get("encrypts_payloads") is False for node in list_nodes(fleet)))
    fleet.kill_nodes("sat-01")
    content = os.urandom(300_000)
    put_shard(fleet, content)
    wait_for_station(fleet, request_pull(fleet, "shard"))
    assert not any(find_on_station(fleet, list_samples(content)))
    fleet.upgrade_nodes("sat-01")
    wait_until(lambda: read_inbox(fleet) == [content])
