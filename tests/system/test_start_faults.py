"""A start during an outage of a disk destroys nothing, and needs neither a cache nor the store."""

import errno

import pytest
from lab_support import wait_until
from read_fault_support import OUTAGE_RULES, check_nothing_is_lost, start_with_pending_work

CACHE_NAMES = ("catalog.sqlite", "api_tokens", "known_nodes")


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
