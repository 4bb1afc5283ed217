"""A revoked token or a replaced key does not return, and a damaged key file is not loaded."""

import os
import shutil
import signal
from pathlib import Path

import pytest
from archive_cluster import archive_cluster  # noqa: F401
from lab_support import run_obt, wait_until

pytestmark = pytest.mark.parametrize("archive_cluster", ["directory"], indirect=True)


@pytest.fixture
def cluster(archive_cluster):  # noqa: F811
    return archive_cluster


def create_token(cluster, node, name):
    return cluster.run_json(node, "token", "create", name, "--role", "admin")["token"]


def is_accepted(cluster, node, token):
    environment = {**os.environ, "OBT_TOKEN": token}
    return cluster.run_command(node, "status", env=environment, expected_status=None).returncode == 0


def restart_with_log(cluster, node, **options):
    """Returns the path of the node's log."""
    if node in cluster.processes:
        cluster.kill_nodes(node)
    path = cluster.directory / f"{node}.log"
    with path.open("w") as log:
        cluster.processes[node] = cluster.start_command(node, "serve", stdout=log, stderr=log, **options)
    wait_until(lambda: cluster.is_serving(node))
    return path


@pytest.mark.parametrize("node", ["archive-1", "sat-01"])
def test_revoked_token_stays_invalid_on_an_old_disk(cluster, tmp_path, node):
    token = create_token(cluster, node, "revoked")
    cluster.publish_file("a")
    cluster.kill_nodes(node)
    shutil.copytree(cluster.get_data_directory(node), tmp_path / "old")
    log = restart_with_log(cluster, node)
    wait_until(lambda: "event=disk_remembered witness=gs-01" in log.read_text())
    assert is_accepted(cluster, node, token)
    cluster.run_command(node, "token", "revoke", "revoked")
    cluster.wipe_node(node)
    (tmp_path / "old").rename(cluster.get_data_directory(node))
    cluster.start_nodes(node)
    wait_until(lambda: "disk_rolled_back" in cluster.list_problem_kinds(node))
    assert not is_accepted(cluster, node, token)

    new_token = create_token(cluster, node, "new")
    cluster.publish_file("b")
    cluster.kill_nodes(node)
    cluster.start_nodes(node)
    assert not is_accepted(cluster, node, token)
    assert is_accepted(cluster, node, new_token)


def test_token_of_a_new_disk_stays_valid(cluster):
    log = restart_with_log(cluster, "sat-01")
    wait_until(lambda: "event=disk_remembered witness=gs-01" in log.read_text())
    cluster.wipe_node("sat-01")
    cluster.processes["gs-01"].send_signal(signal.SIGSTOP)
    cluster.start_nodes("sat-01")
    token = create_token(cluster, "sat-01", "job")
    restart_with_log(cluster, "sat-01")
    cluster.processes["gs-01"].send_signal(signal.SIGCONT)
    wait_until(lambda: "disk_replaced" in cluster.list_problem_kinds("sat-01"))
    assert is_accepted(cluster, "sat-01", token)


def test_replaced_keys_are_synced_by_keygen_and_by_the_node(cluster, tmp_path, preload_library):
    trace = tmp_path / "trace"
    environment = {**os.environ, "LD_PRELOAD": str(preload_library), "OBT_TEST_SYNC_TRACE": str(trace)}
    keys = cluster.directory / "keys"
    shutil.rmtree(keys / "gs-01")
    run_obt("keygen", "--cluster", cluster.cluster_file, env=environment)
    events = trace.read_text().splitlines()
    for name in ("gs-01/secret_keys", "gs-01/api_token", "gs-01/public_keys", "sat-01/public_keys"):
        index = events.index(f"rename {keys / name}.tmp")
        assert f"sync {keys / name}.tmp" in events[:index]
        assert {f"sync {keys / Path(name).parent}", f"sync {keys}"} <= set(events[index:])

    trace.unlink()
    restart_with_log(cluster, "gs-01", env=environment)
    names = ("gs-01/secret_keys", "gs-01/public_keys", "gs-01/api_token", "gs-01", "")
    assert {f"sync {keys / name}" for name in names} <= set(trace.read_text().splitlines())


def test_truncated_public_keys_are_not_reloaded(cluster):
    log = restart_with_log(cluster, "sat-01")
    path = cluster.directory / "keys/sat-01/public_keys"
    path.write_text("".join(path.read_text().splitlines(keepends=True)[:2]))
    cluster.processes["sat-01"].send_signal(signal.SIGHUP)
    wait_until(lambda: "reloaded" in log.read_text())
    assert "lacks the key of node gs-01" in log.read_text()
    assert cluster.publish_file("a")["state"] == "visible"
