"""`obt fleet apply --balance` moves satellites between the gateways of a running fleet."""

import json
import os

from archive_cluster import ArchiveCluster
from lab_support import wait_until
from test_fleet_apply import add_node, apply_fleet, list_outdated_nodes, read_refusal

SATELLITES = [f"sat-0{number}" for number in range(1, 5)]
BUSY_SATELLITES = ("sat-01", "sat-03")  # Without weights, they have the same owner.


def push_random_bytes(cluster, node, size_bytes):
    path = cluster.directory / "file"
    path.write_bytes(os.urandom(size_bytes))
    cluster.run_command(node, "push", path, "--stream", "s", "--timeout", 60)


def balance_gateways(cluster, push_count):
    """Waits for the pushes, and repeats the command while a gateway cannot answer for its nodes."""
    wait_until(lambda: cluster.run_json("archive-1", "status")["counts"]["visible"] == push_count)
    arguments = ("fleet", "apply", "--balance", "--json")

    def try_balancing():
        result = cluster.run_command("archive-1", *arguments, expected_status=None)
        return "the traffic is unknown" not in result.stdout + result.stderr and json.loads(result.stdout)

    return wait_until(try_balancing)


def test_busy_satellites_get_different_owners_and_keep_them(tmp_path):
    cluster = ArchiveCluster(tmp_path, None)
    node_ids = {name: index + 1 for index, name in enumerate(SATELLITES)}
    cluster.configure_nodes(node_ids | {"gs-01": 11, "archive-1": 21, "archive-2": 22})
    try:
        cluster.start_nodes(*cluster.nodes)
        apply_fleet(cluster)
        for node in BUSY_SATELLITES:
            push_random_bytes(cluster, node, 100_000)
        wait_until(lambda: not list_outdated_nodes(cluster))

        result = balance_gateways(cluster, 2)
        assert result["imbalance"] == {"previous": 2, "current": 1}
        wait_until(lambda: not list_outdated_nodes(cluster))
        for node in BUSY_SATELLITES:
            push_random_bytes(cluster, node, 100_000)
        assert apply_fleet(cluster)["version"] == result["version"]
        repetition = balance_gateways(cluster, 4)
        assert (repetition["version"], repetition["imbalance"]["previous"]) == (result["version"], 1)

        add_node(cluster, "sat-05", 5, "orbital")
        assert apply_fleet(cluster)["changed"] == []
        with cluster.cluster_file.open("a") as file:
            file.write("traffic_weight = 3\n")
        assert "remove traffic_weight=3 of sat-05" in read_refusal(cluster, "--balance")
        assert apply_fleet(cluster)["changed"] == [*BUSY_SATELLITES, "sat-05"]
    finally:
        cluster.kill_nodes(*cluster.processes)
