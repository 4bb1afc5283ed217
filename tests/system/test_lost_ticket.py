"""The order of pulls after a pull log has lost a record."""

import pytest
from archive_cluster import ArchiveCluster, remove_path
from lab_support import OBT, wait_until
from mixed_cluster import MixedCluster, requires_old_release
from shard_support import put_shard

NODE_IDS = {"sat-01": 1, "gs-01": 11, "gs-02": 12, "archive-1": 21}


@pytest.fixture
def fleet(tmp_path):
    cluster = ArchiveCluster(tmp_path, None)
    cluster.configure_nodes(NODE_IDS)
    yield cluster
    cluster.kill_nodes(*cluster.processes)


@pytest.fixture
def mixed_fleet(tmp_path):
    """Only sat-01 runs release 0.4.0. The additional station gs-03 is silent until a test starts it."""
    node_ids = NODE_IDS | {"gs-03": 13}
    cluster = MixedCluster(tmp_path)
    cluster.tool_binary = OBT
    cluster.upgraded_nodes = set(node_ids) - {"sat-01"}
    cluster.configure_nodes(node_ids)
    yield cluster
    cluster.kill_nodes(*cluster.processes)


def submit_pull(fleet, node, name, stream):
    if node == "sat-01":
        return fleet.run_json(node, "pull", name, "--stream", stream)
    # A ground request for a shard that does not exist is accepted, and `failed`.
    reply = fleet.run_json(node, "pull", name, "--stream", stream, "--to", "sat-01", expected_status=None)
    return reply["transfers"][0]


def request_pull(fleet, name, node="sat-01"):
    """Returns the transfer, and its first record in the pull log."""
    records = set(fleet.store.glob("pulls/sat-01/*"))
    transfer = submit_pull(fleet, node, name, "s")
    return transfer, min(wait_until(lambda: set(fleet.store.glob("pulls/sat-01/*")) - records))


def wait_until_visible(fleet, transfer):
    """Returns the sequence number."""
    wait_until(lambda: fleet.get_status(transfer).get("state") == "visible")
    return fleet.get_status(transfer)["sequence"]


def deliver_ground_request(fleet):
    """Its ticket and its outcome cross the links after the tickets that the gateway has already sent."""
    wait_until_visible(fleet, submit_pull(fleet, "archive-1", "d", "other"))


def lose_second_ticket(fleet, third_pull_node="sat-01", should_restart_gateway=False, has_fourth_pull=False):
    """Returns three pulls of one stream. Only the stopped gs-01 knows the second. sat-01 has a new disk."""
    fleet.start_nodes("archive-1", "gs-01", "sat-01")
    # They stay pending, because their shards do not exist yet.
    (first, _), (second, record) = (request_pull(fleet, name) for name in "ab")
    third, _ = request_pull(fleet, "c", third_pull_node)
    if has_fourth_pull:
        request_pull(fleet, "a")
    put_shard(fleet, "d")
    for _ in range(2):
        deliver_ground_request(fleet)
    fleet.kill_nodes("archive-1", "gs-01", "sat-01")
    for node in ("archive-1", "sat-01"):
        remove_path(fleet.get_data_directory(node))
    record.write_bytes(bytes(record.stat().st_size))
    fleet.start_nodes("archive-1", "gs-02")
    fleet.accept_rollback()
    for name in "abc":
        put_shard(fleet, name)
    if should_restart_gateway:
        # Its reply follows the record that renumbers the stream.
        submit_pull(fleet, "archive-1", "d", "other")
        fleet.kill_nodes("archive-1")
        fleet.start_nodes("archive-1")
    fleet.start_nodes("sat-01")

    def is_third_pull_decided():
        status = fleet.get_status(third)
        return status.get("state") == "visible" or status.get("reason_code") == "waiting_for_silent_node"

    wait_until(is_third_pull_decided)
    deliver_ground_request(fleet)
    return first, second, third


@pytest.mark.parametrize(
    ("third_pull_node", "should_restart_gateway"), [("sat-01", False), ("sat-01", True), ("archive-1", False)]
)
def test_pull_whose_request_is_at_a_silent_station_precedes_its_successor(
    fleet, third_pull_node, should_restart_gateway
):
    transfers = lose_second_ticket(fleet, third_pull_node, should_restart_gateway)
    fleet.start_nodes("gs-01")
    assert [wait_until_visible(fleet, transfer) for transfer in transfers] == [1, 2, 3]


@pytest.mark.xfail(strict=True, reason="after a restart, only the lost ticket's direct successor waits")
def test_request_at_a_silent_station_precedes_two_successors_after_a_restart(fleet):
    _, second, _ = lose_second_ticket(fleet, should_restart_gateway=True, has_fourth_pull=True)
    fleet.start_nodes("gs-01")
    wait_until(lambda: fleet.get_status(second).get("state") in ("visible", "refused"))
    assert fleet.get_status(second)["state"] == "visible"


@requires_old_release
@pytest.mark.parametrize("should_restart_gateway", [False, True])
def test_request_of_an_old_release_at_a_silent_station_precedes_its_successor(
    mixed_fleet, should_restart_gateway
):
    transfers = lose_second_ticket(mixed_fleet, should_restart_gateway=should_restart_gateway)
    # gs-01 supplies the requests. The wait for gs-03 delays the second's ticket, so no offer races with it.
    mixed_fleet.start_nodes("gs-01")
    wait_until(lambda: mixed_fleet.get_status(transfers[1]).get("state"))
    for _ in range(2):
        deliver_ground_request(mixed_fleet)
    mixed_fleet.start_nodes("gs-03")
    sequences = [wait_until_visible(mixed_fleet, transfer) for transfer in transfers]
    assert sequences == [1, 2, 3]


def test_abandoning_the_predecessors_ends_the_wait_for_a_silent_station(fleet):
    first, _, third = lose_second_ticket(fleet)
    fleet.run_command("archive-1", "abandon", third["id"], "--predecessors")
    wait_until_visible(fleet, third)
    wait_until(lambda: fleet.get_status(first)["state"] == "abandoned")


def test_decommission_ends_the_wait_for_a_silent_station(fleet):
    first, _, third = lose_second_ticket(fleet)
    fleet.run_command("archive-1", "decommission", "gs-01")
    assert [wait_until_visible(fleet, transfer) for transfer in (first, third)] == [1, 2]


@pytest.mark.parametrize(
    "third_pull_node",
    [
        "sat-01",
        pytest.param(
            "archive-1",
            marks=pytest.mark.xfail(strict=True, reason="the log's last request is never a ground request"),
        ),
    ],
)
def test_request_from_a_decommissioned_station_is_refused_after_its_successor(fleet, third_pull_node):
    _, second, third = lose_second_ticket(fleet, third_pull_node)
    fleet.run_command("archive-1", "decommission", "gs-01")
    wait_until_visible(fleet, third)
    fleet.start_nodes("gs-01")
    wait_until(lambda: fleet.get_status(second).get("state") in ("visible", "refused"))
    assert fleet.get_status(second)["reason_code"] == "out_of_order"
