"""Restores, deletions and ground requests at gateways that cannot reach each other or the store."""

import signal
import time

import pytest
from archive_cluster import ArchiveCluster
from lab_support import pause_process, wait_until

RESTORE = ("pull", "objects/sat-01/s/1", "--stream", "restores", "--to", "sat-01")


def request_restore(fleet, gateway, *arguments, **options):
    return fleet.run_json(gateway, *RESTORE, *arguments, **options)["transfers"][0]


@pytest.fixture
def fleet(request, tmp_path):
    """Two gateways that both list one file, after its satellite has stopped."""
    cluster = ArchiveCluster(tmp_path, request.getfixturevalue("minio") if request.param == "s3" else None)
    try:
        cluster.configure_nodes({"sat-01": 1, "gs-01": 11, "archive-1": 21, "archive-2": 22})
        cluster.start_nodes(*cluster.nodes)
        cluster.publish_file("a")
        for gateway in ("archive-1", "archive-2"):
            wait_until(lambda gateway=gateway: cluster.list_files(node=gateway) == {1: "a"})
        cluster.kill_nodes("sat-01")
        yield cluster
    finally:
        cluster.kill_nodes(*cluster.processes)


@pytest.mark.parametrize("fleet", ["directory", "s3"], indirect=True)
def test_restore_to_a_decommissioned_satellite_blocks_rm_until_it_is_abandoned(fleet):
    fleet.kill_nodes("archive-2")
    pull = request_restore(fleet, "archive-1")
    assert list(fleet.store.glob("restores/*"))
    fleet.kill_nodes("archive-1")
    fleet.start_nodes("archive-2")
    assert pull["id"] in fleet.run_command("archive-2", "rm", "sat-01/s/1", expected_status=1).stderr

    fleet.run_command("archive-2", "decommission", "sat-01")
    wait_until(lambda: fleet.get_status(pull, "archive-2").get("reason_code") == "node_decommissioned")
    fleet.run_command("archive-2", "abandon", pull["id"])
    fleet.run_command("archive-2", "rm", "sat-01/s/1")
    assert fleet.get_status(pull, "archive-2")["state"] == "abandoned"
    assert not list(fleet.store.glob("restores/*"))


@pytest.mark.parametrize("fleet", ["s3"], indirect=True)
def test_ground_requests_are_answered_while_the_store_stalls(fleet):
    original = request_restore(fleet, "archive-1", "--idempotency-key", "key")
    pause_process(fleet.minio.process.pid)
    try:
        start_time = time.monotonic()
        keyed_request = fleet.start_command("archive-2", *RESTORE, "--idempotency-key", "other")
        assert request_restore(fleet, "archive-1", expected_status=3)["reason_code"] == "store_unavailable"
        keyed_request.communicate()
        assert keyed_request.returncode == 1
        assert time.monotonic() - start_time < 20
    finally:
        fleet.minio.process.send_signal(signal.SIGCONT)
    assert request_restore(fleet, "archive-2", "--idempotency-key", "key")["id"] == original["id"]
