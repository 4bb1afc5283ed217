"""What the holder of one node's current or retired key can do, with unchanged nodes."""

import pytest
from archive_cluster import archive_cluster, copy_path, remove_path  # noqa: F401
from command_support import push_path, write_random_file
from lab_support import wait_until

pytestmark = pytest.mark.parametrize("archive_cluster", ["directory"], indirect=True)


def replace_directory(source, destination):
    remove_path(destination)
    copy_path(source, destination)


def test_false_second_copy_of_a_station_causes_no_eviction(archive_cluster, tmp_path):  # noqa: F811
    cluster = archive_cluster
    cluster.kill_nodes(*cluster.processes)
    text = cluster.cluster_file.read_text()
    cluster.cluster_file.write_text(text.replace('"orbital"\n', '"orbital"\nstorage_bytes = "30MB"\n'))
    # gs-01 forwards to an archive-1 with a key that the fleet does not have, and signals its copies.
    copy_path(tmp_path / "keys", tmp_path / "fleet-keys")
    remove_path(tmp_path / "keys/archive-1")
    cluster.run_tool("keygen")
    replace_directory(tmp_path / "fleet-keys/sat-01", tmp_path / "keys/sat-01")
    cluster.start_nodes(*cluster.nodes)
    push = push_path(cluster, write_random_file(tmp_path / "first", 20_000_000))
    wait_until(lambda: cluster.get_status(push, "sat-01")["custody_bytes"] >= 20_000_000)

    second_path = write_random_file(tmp_path / "second", 15_000_000)
    result = cluster.run_command("sat-01", "push", second_path, "--stream", "other", expected_status=None)
    assert "refused" in result.stdout + result.stderr

    cluster.kill_nodes("sat-01")
    for node in ("gs-01", "archive-1"):
        cluster.wipe_node(node)
    replace_directory(tmp_path / "fleet-keys", tmp_path / "keys")
    remove_path(cluster.store)
    cluster.format_store()
    cluster.start_nodes(*cluster.nodes)
    assert cluster.wait_for_file(push)["state"] == "visible"


def test_retired_key_of_an_orbital_node_delivers_no_file(archive_cluster, tmp_path):  # noqa: F811
    cluster = archive_cluster
    cluster.kill_nodes(*cluster.processes)
    copy_path(tmp_path / "keys/sat-01", tmp_path / "retired-keys")
    for option in ("--rotate", "--rotate", "--retire"):
        cluster.run_tool("keygen", option, "--force")
    replace_directory(tmp_path / "retired-keys", tmp_path / "keys/sat-01")
    cluster.start_nodes(*cluster.nodes)
    push = cluster.submit_file("forged")

    wait_until(lambda: "peer_incompatible" in cluster.list_problem_kinds("gs-01"))
    assert not cluster.get_status(push, "gs-01")
    assert not cluster.get_status(push)
