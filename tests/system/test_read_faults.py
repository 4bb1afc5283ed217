"""An outage of a disk is waited out: it ends no running process, and destroys nothing."""

import errno
import http.client
import json

import pytest
from command_support import hash_file, write_random_file
from lab_support import wait_until
from read_fault_support import OUTAGE_RULES

CACHE_NAMES = ("catalog.sqlite", "api_tokens", "known_nodes")


def start_with_pending_work(cluster):
    """Afterwards the store, the station and the satellite each have data that no other ground node has."""
    cluster.start_nodes(*cluster.nodes)
    cluster.push_random_file(100_000)
    cluster.run_command("archive-1", "put", write_random_file(cluster.directory / "shard"), "shard")
    cluster.run_command("sat-01", "pull", "shard", "--stream", "data", "--timeout", 60)
    cluster.check_pushes()
    for node in ("sat-01", "archive-1"):
        cluster.run_command(node, "token", "create", "job", "--role", "read")
    cluster.kill_nodes("archive-1")
    for size_bytes in (10, 3_000_000):
        cluster.push_random_file(size_bytes)
    wait_until(lambda: cluster.get_status(cluster.pushes[-1], "sat-01")["custody_bytes"] > 0)


def check_nothing_is_lost(cluster):
    cluster.check_pushes()
    pull = cluster.run_json("sat-01", "pull", "shard", "--stream", "data", "--timeout", 60)
    assert (pull["sequence"], hash_file(pull["path"])) == (2, hash_file(cluster.directory / "shard"))
    for node in ("sat-01", "archive-1"):
        wait_until(
            lambda node=node: "job" in cluster.run_command(node, "token", "list", expected_status=None).stdout
        )
    assert not list(cluster.directory.glob("data/*/quarantine")) + list(
        cluster.directory.glob("data/*/*.corrupt")
    )


@pytest.mark.parametrize("fault", OUTAGE_RULES)
@pytest.mark.parametrize("location", ["sat-01", "gs-01", "archive-1", "store"])
def test_outage_while_running(faulty_cluster, location, fault):
    cluster = faulty_cluster
    start_with_pending_work(cluster)
    cluster.kill_nodes("gs-01")
    cluster.push_random_file(3_000_000)
    cluster.kill_nodes("sat-01")  # It may have read ahead.
    first_nodes = [location] if location in ("sat-01", "gs-01") else ["archive-1"]
    cluster.start_nodes(*first_nodes)
    directory = cluster.store if location == "store" else cluster.get_data_directory(location)
    cluster.set_fault(*OUTAGE_RULES[fault], f"{directory}/*")
    cluster.start_nodes(*(node for node in cluster.nodes if node not in first_nodes))
    wait_until(lambda: cluster.count_faults() >= 3)
    cluster.clear_fault()
    check_nothing_is_lost(cluster)
    assert all(process.poll() is None for process in cluster.processes.values())


@pytest.mark.parametrize("fault", OUTAGE_RULES)
@pytest.mark.parametrize("node", ["sat-01", "archive-1"])
def test_outage_of_each_file_at_start(faulty_cluster, node, fault):
    cluster = faulty_cluster
    start_with_pending_work(cluster)
    cluster.kill_nodes(*cluster.processes)
    directory = cluster.get_data_directory(node)
    for name in ("", "journal/", "payload/", *CACHE_NAMES):
        # A single file that returns EIO for seconds is damaged.
        if fault == "EIO" and name in CACHE_NAMES:
            continue
        cluster.set_fault(*OUTAGE_RULES[fault], f"{directory}/{name}*")
        has_started = cluster.try_start_node(node)
        assert has_started or name not in CACHE_NAMES, f"{node} does not start without {name}"
        if has_started:
            cluster.run_command(
                node, "token", "create", f"{len(name)}", "--role", "read", expected_status=None
            )
        cluster.clear_fault()
        cluster.kill_nodes(node)
    cluster.start_nodes(*cluster.nodes)
    check_nothing_is_lost(cluster)


@pytest.mark.parametrize("fault", OUTAGE_RULES)
def test_gateway_starts_in_an_outage_of_its_store(faulty_cluster, fault):
    cluster = faulty_cluster
    start_with_pending_work(cluster)
    cluster.set_fault(*OUTAGE_RULES[fault], f"{cluster.store}*")
    cluster.start_nodes("archive-1")
    wait_until(lambda: "store_unavailable" in cluster.list_problem_kinds())
    cluster.clear_fault()
    check_nothing_is_lost(cluster)


def test_node_loads_its_tokens_and_catalog_once_they_are_readable(faulty_cluster):
    cluster = faulty_cluster
    start_with_pending_work(cluster)
    cluster.kill_nodes("sat-01")
    cluster.set_fault(
        "open", errno.EACCES, *(f"{cluster.get_data_directory('sat-01')}/{name}*" for name in CACHE_NAMES)
    )
    assert cluster.try_start_node("sat-01")
    assert "api_tokens" in cluster.run_command("sat-01", "token", "list", expected_status=1).stderr
    cluster.start_nodes("archive-1")
    cluster.clear_fault()
    check_nothing_is_lost(cluster)


def test_stalled_disk_is_a_problem_until_it_responds(faulty_cluster):
    cluster = faulty_cluster
    cluster.start_nodes("sat-01")

    def list_problem_kinds():
        connection = http.client.HTTPConnection(cluster.nodes["sat-01"]["api"])
        connection.request("GET", "/health")
        return [problem["kind"] for problem in json.load(connection.getresponse())["problems"]]

    cluster.set_fault("open", 0, f"{cluster.get_data_directory('sat-01')}/payload/*")
    source = write_random_file(cluster.directory / "model", 1_000_000)
    client = cluster.start_command("sat-01", "push", source, "--stream", "s")
    wait_until(lambda: "disk_stalled" in list_problem_kinds())
    cluster.clear_fault()
    assert client.wait() == 0
    wait_until(lambda: "disk_stalled" not in list_problem_kinds())
