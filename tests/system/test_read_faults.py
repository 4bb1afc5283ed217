"""An outage of a disk ends no running process, and destroys nothing."""

import http.client
import json

import pytest
from command_support import write_random_file
from lab_support import wait_until
from read_fault_support import OUTAGE_RULES, check_nothing_is_lost, start_with_pending_work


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
