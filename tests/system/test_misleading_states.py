"""Admissions, problems and remedies that must follow from the true state."""

import pytest
from archive_cluster import archive_cluster  # noqa: F401
from command_support import write_random_file
from lab_support import wait_until

pytestmark = pytest.mark.parametrize("archive_cluster", ["directory"], indirect=True)


@pytest.fixture
def cluster(archive_cluster):  # noqa: F811
    return archive_cluster


@pytest.mark.parametrize("command", ["push", "pull"])
def test_no_deadline_is_admitted_behind_an_occupied_path(cluster, tmp_path, command):
    cluster.publish_file("a", "other")
    source = write_random_file(tmp_path / "file")
    root = cluster.store / "objects/sat-01"
    if command == "pull":
        cluster.run_command("archive-1", "put", source, "file")
        source, root = "file", cluster.get_data_directory("sat-01") / "inbox"
    occupant = write_random_file(root / "s/00000001/occupant")

    def submit_transfer(stream, *options):
        return cluster.run_json("sat-01", command, source, "--stream", stream, *options, expected_status=None)

    first = submit_transfer("s")
    wait_until(lambda: cluster.get_status(first, "sat-01")["reason_code"] == "store_unavailable")
    options = ("--deadline", "30m", "--if-infeasible", "refuse")
    refused = submit_transfer("s", *options)
    wait_until(lambda: cluster.get_status(refused, "sat-01")["state"] == "refused", 20)
    cluster.wait_for_file(submit_transfer("other", *options))
    queued = submit_transfer("s", "--deadline", "30m")
    wait_until(lambda: cluster.get_status(queued, "sat-01")["deadline_status"] == "infeasible")
    occupant.unlink()
    cluster.wait_for_file(queued)
    cluster.wait_for_file(submit_transfer("s", *options))


@pytest.mark.parametrize("damaged_text", ["x\n", "3\n"])
def test_damaged_node_id_does_not_change_the_owner_of_a_data_directory(cluster, damaged_text):
    cluster.kill_nodes("sat-01", "gs-01")
    path = cluster.get_data_directory("sat-01") / "node_id"
    path.write_text(damaged_text)
    text = cluster.cluster_file.read_text()
    cluster.cluster_file.write_text(
        text.replace("data/sat-01", "data/unused").replace("data/gs-01", "data/sat-01")
    )
    result = cluster.run_command("gs-01", "serve", expected_status=1)
    assert "belongs to the node with id" in result.stderr
    cluster.cluster_file.write_text(text)
    cluster.start_nodes("sat-01")
    assert path.read_text() == "1\n"
