"""After a pull log has lost a record, each pull appears in order or is refused."""

import pytest
from archive_cluster import ArchiveCluster, copy_path, remove_path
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
    """Only sat-01 runs release 0.5.0."""
    cluster = MixedCluster(tmp_path)
    cluster.tool_binary = OBT
    cluster.upgraded_nodes = set(NODE_IDS) - {"sat-01"}
    cluster.configure_nodes(NODE_IDS)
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


def destroy_record(fleet, record, wiped_nodes):
    """Starts only archive-1 again."""
    fleet.kill_nodes(*fleet.processes)
    for node in wiped_nodes:
        remove_path(fleet.get_data_directory(node))
    record.write_bytes(bytes(record.stat().st_size))
    fleet.start_nodes("archive-1")
    fleet.accept_rollback()


def request_pending_pulls(fleet, nodes):
    """Requests one pull at each node. Returns them, and the record with the second one's ticket."""
    # They stay pending, because their shards do not exist yet.
    pulls = [request_pull(fleet, f"shard-{index}", node) for index, node in enumerate(nodes)]
    put_shard(fleet, "d")
    for _ in range(2):
        deliver_ground_request(fleet)
    return [transfer for transfer, _ in pulls], pulls[1][1]


def put_shards(fleet, transfers):
    for transfer in transfers:
        put_shard(fleet, transfer["name"])


def check_refusal(fleet, transfer):
    wait_until(lambda: fleet.get_status(transfer).get("state") in ("visible", "refused"))
    status = fleet.get_status(transfer)
    assert (status["state"], status["reason_code"]) == ("refused", "out_of_order")
    assert "the store has lost its ticket" in status["reason"]


def check_request_at_a_silent_station(fleet, later_nodes, should_restart_gateway):
    """Only the stopped gs-01 knows the second pull, and sat-01 has a new disk."""
    fleet.start_nodes("archive-1", "gs-01", "sat-01")
    transfers, record = request_pending_pulls(fleet, ["sat-01", "sat-01", *later_nodes])
    destroy_record(fleet, record, ["archive-1", "sat-01"])
    put_shards(fleet, transfers)
    if should_restart_gateway:
        # Its reply follows the record that renumbers the stream.
        submit_pull(fleet, "archive-1", "d", "other")
        fleet.kill_nodes("archive-1")
        fleet.start_nodes("archive-1")
    fleet.start_nodes("gs-02", "sat-01")
    second = transfers.pop(1)
    assert [wait_until_visible(fleet, transfer) for transfer in transfers] == [*range(1, len(transfers) + 1)]
    fleet.start_nodes("gs-01")
    check_refusal(fleet, second)
    assert not list(fleet.get_data_directory("sat-01").glob(f"inbox/s/*/{second['name']}"))


@pytest.mark.parametrize("should_restart_gateway", [False, True])
@pytest.mark.parametrize("later_nodes", [["sat-01"], ["archive-1"], ["sat-01", "sat-01"]], ids="+".join)
def test_request_at_a_silent_station_is_refused_after_its_successors(
    fleet, later_nodes, should_restart_gateway
):
    check_request_at_a_silent_station(fleet, later_nodes, should_restart_gateway)


@requires_old_release
@pytest.mark.parametrize("should_restart_gateway", [False, True])
def test_request_of_an_old_release_is_refused_after_its_successor(mixed_fleet, should_restart_gateway):
    check_request_at_a_silent_station(mixed_fleet, ["sat-01"], should_restart_gateway)


def lose_ticket_that_the_node_has_used(fleet):
    fleet.start_nodes("archive-1", "gs-01", "sat-01")
    transfers, record = request_pending_pulls(fleet, ["sat-01"] * 3)
    destroy_record(fleet, record, ["archive-1"])
    fleet.start_nodes("gs-01", "gs-02", "sat-01")
    wait_until(lambda: fleet.get_status(transfers[1]).get("state") == "failed")
    return transfers


def test_pull_that_has_had_its_turn_needs_no_ticket(fleet):
    transfers = lose_ticket_that_the_node_has_used(fleet)
    transfers.append(submit_pull(fleet, "archive-1", "d", "s"))
    put_shards(fleet, transfers[:3])
    assert [wait_until_visible(fleet, transfer) for transfer in transfers] == [1, 2, 3, 4]


@pytest.mark.parametrize("index", [1, 2])
def test_abandonment_covers_the_predecessors_around_a_lost_ticket(fleet, index):
    transfers = lose_ticket_that_the_node_has_used(fleet)
    fleet.run_command("archive-1", "abandon", transfers[index]["id"], "--predecessors")
    put_shards(fleet, transfers[index:])
    wait_until_visible(fleet, transfers[-1])
    wait_until(lambda: fleet.get_status(transfers[index])["state"] == "visible")
    wait_until(lambda: all(fleet.get_status(pull)["state"] == "abandoned" for pull in transfers[:index]))


@pytest.mark.parametrize("later_node", ["sat-01", "archive-1"])
def test_request_on_a_restored_disk_is_refused_after_its_successor(fleet, later_node):
    """The snapshot has the second request from before its turn."""
    data_directory, snapshot = fleet.get_data_directory("sat-01"), fleet.directory / "snapshot"
    fleet.start_nodes("archive-1", "gs-01", "sat-01")
    first, _ = request_pull(fleet, "a")
    fleet.kill_nodes("gs-01")
    second = submit_pull(fleet, "sat-01", "b", "s")
    fleet.kill_nodes("sat-01")
    copy_path(data_directory, snapshot)
    records = set(fleet.store.glob("pulls/sat-01/*"))
    fleet.start_nodes("gs-01", "gs-02", "sat-01")
    record = min(wait_until(lambda: set(fleet.store.glob("pulls/sat-01/*")) - records))
    third, _ = request_pull(fleet, "c", later_node)
    destroy_record(fleet, record, ["archive-1", "gs-01", "gs-02", "sat-01"])
    copy_path(snapshot, data_directory)
    put_shards(fleet, [first, second, third])
    fleet.start_nodes("gs-01", "gs-02", "sat-01")
    wait_until_visible(fleet, third)
    wait_until(lambda: fleet.get_status(second).get("state") in ("visible", "refused"))
    assert fleet.get_status(second)["reason_code"] == "out_of_order"
    assert list(fleet.list_files(node="sat-01").values()) == ["a", "c"]


def test_ticket_on_a_silent_gateway_is_refused_after_its_successor(fleet):
    fleet.configure_nodes({"sat-01": 1, "gs-01": 11, "archive-1": 21, "archive-2": 22})
    fleet.start_nodes("archive-1", "archive-2")
    (first, _), (second, record), (third, _) = (request_pull(fleet, name, "archive-1") for name in "abc")
    wait_until(lambda: fleet.get_status(third, "archive-2"))
    fleet.processes["archive-2"].terminate()  # It commits what it has read.
    fleet.processes["archive-2"].wait()
    destroy_record(fleet, record, ["archive-1"])
    put_shards(fleet, [first, second, third])
    fleet.start_nodes("gs-01", "sat-01")
    assert [wait_until_visible(fleet, transfer) for transfer in (first, third)] == [1, 2]
    fleet.start_nodes("archive-2")
    check_refusal(fleet, second)
