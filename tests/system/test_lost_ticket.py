"""The order of pulls after a pull log has lost a record."""

import pytest
from archive_cluster import ArchiveCluster, remove_path
from lab_support import wait_until
from shard_support import put_shard


@pytest.fixture
def fleet(tmp_path):
    cluster = ArchiveCluster(tmp_path, None)
    cluster.configure_nodes({"sat-01": 1, "gs-01": 11, "gs-02": 12, "archive-1": 21})
    yield cluster
    cluster.kill_nodes(*cluster.processes)


def request_pull(fleet, name):
    """Returns the transfer, and its first record in the pull log."""
    records = set(fleet.store.glob("pulls/sat-01/*"))
    transfer = fleet.run_json("sat-01", "pull", name, "--stream", "s")
    return transfer, min(wait_until(lambda: set(fleet.store.glob("pulls/sat-01/*")) - records))


@pytest.mark.xfail(strict=True, reason="the successor has been published")
def test_pull_whose_request_is_at_a_silent_station_precedes_its_successor(fleet):
    fleet.start_nodes("archive-1", "gs-01", "sat-01")
    # They stay pending, because their shards do not exist yet.
    (first, _), (second, record), (third, _) = (request_pull(fleet, name) for name in "abc")
    fleet.kill_nodes("archive-1", "gs-01", "sat-01")
    for node in ("archive-1", "sat-01"):
        remove_path(fleet.get_data_directory(node))
    record.write_bytes(bytes(record.stat().st_size))
    fleet.start_nodes("archive-1", "gs-02", "sat-01")
    fleet.accept_rollback()
    for name in "abc":
        put_shard(fleet, name)
    wait_until(lambda: fleet.get_status(third).get("state") == "visible")
    fleet.start_nodes("gs-01")
    wait_until(lambda: fleet.get_status(second).get("state") == "visible")
    assert [fleet.get_status(transfer)["sequence"] for transfer in (first, second, third)] == [1, 2, 3]
