"""Random commands and restarts have the same effect on prefixes as on their shards pulled singly."""

import random

import pytest
from lab_support import wait_until
from test_prefix_requests import (
    NODES,
    end_contact,
    list_file_names,
    list_pulls,
    put_shards,
    request_pull,
    restart_node,
    wait_for_exit_status,
)

PENDING_STATES = ("queued", "active", "failed")


@pytest.mark.parametrize("seed", range(4))
def test_commands_have_the_same_effect_as_on_single_pulls(start_cluster, tmp_path, seed):
    generator = random.Random(seed)
    cluster = start_cluster(node_settings={"sat-01": "storage_bytes = 4_000_000"})
    shards = {f"set/{prefix}/": [f"set/{prefix}/{index}" for index in range(3)] for prefix in "abcd"}
    shards |= {f"set/{name}": [f"set/{name}"] for name in "xy"}
    names = [name.removeprefix("set/") for members in shards.values() for name in members]
    put_shards(cluster, tmp_path, names, {"b/1": 5_000_000})  # The node refuses that one.
    end_contact(cluster)
    requests = generator.sample(sorted(shards), len(shards))
    for stream in ("prefixes", "singles"):
        request_pull(cluster, stream, "missing")  # No file appears before the last command.
    ids = {
        name: {
            "prefixes": [request_pull(cluster, "prefixes", name)],
            "singles": [request_pull(cluster, "singles", shard) for shard in shards[name]],
        }
        for name in requests
    }
    open_requests = list(requests)

    def run_random_command(node, command, is_listed=False):
        name = generator.choice(open_requests)
        arguments = [generator.randrange(-3, 4)] if command == "priority" else []
        singles = [
            key
            for key, shard in zip(ids[name]["singles"], shards[name], strict=True)
            if shard != "set/b/1" or (not is_listed)
        ]
        for transfer_id in [*ids[name]["prefixes"], *singles]:
            cluster.run_command(node, command, transfer_id, *arguments)
        if command == "abandon":
            open_requests.remove(name)

    def have_equal_shards(node):
        prefixes, singles = (
            {
                pull["name"]: pull["priority"]
                for pull in list_pulls(cluster, node, stream)
                if pull["state"] in PENDING_STATES and not pull["name"].endswith("*")
            }
            for stream in ("prefixes", "singles")
        )
        expected_names = {shard for name in open_requests for shard in shards[name]} - {"set/b/1"}
        return prefixes == singles and set(singles) == {"missing", *expected_names}

    run_random_command("sat-01", "priority")
    run_random_command("sat-01", "abandon")
    restart_node(cluster, "sat-01")
    cluster.restart_node("gs-01")
    for command in generator.sample(["priority", "priority", "abandon"], 3):
        wait_until(lambda: all(map(have_equal_shards, NODES)))
        run_random_command(generator.choice(NODES), command, is_listed=True)
    restart_node(cluster, generator.choice(NODES))
    wait_until(lambda: all(map(have_equal_shards, NODES)))
    kept_requests = open_requests[generator.randrange(2) :]
    for transfer_ids in ids[kept_requests[0]].values():
        cluster.run_command(NODES[seed % 2], "abandon", transfer_ids[0], "--predecessors")

    for name in requests:
        statuses = {
            max(wait_for_exit_status(cluster, node, transfer_id) for transfer_id in transfer_ids)
            for node in NODES
            for transfer_ids in ids[name].values()
        }
        assert statuses == {5 if name not in kept_requests else 3 if name == "set/b/" else 0}, name
    restart_node(cluster, "sat-01")
    expected_names = [shard for name in kept_requests for shard in shards[name] if shard != "set/b/1"]
    assert list_file_names(cluster, "prefixes") == list_file_names(cluster, "singles") == expected_names
    for node in NODES:
        events = cluster.run_command(node, "events", "--json").stdout.splitlines()
        assert sum('"visible"' in event for event in events) == 2 * len(expected_names)
