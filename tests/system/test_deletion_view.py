"""Runs the deleting commands and rules right after each change of what a gateway knows."""

import json
import signal
import subprocess

import pytest
from archive_cluster import archive_cluster, remove_path  # noqa: F401
from backup_support import copy_archive, list_names
from command_support import get_token_header, open_connection, send_request
from lab_support import wait_until
from test_mirror import MirroredCluster, start_with_mirror
from test_renames import rename_nodes

# ruff: noqa: F811

pytestmark = pytest.mark.parametrize("archive_cluster", ["directory"], indirect=True)
NAMES = ["a", "b", "c"]
HARMLESS_COMMANDS = [
    ("prune", "--vanished"),
    ("prune", "--keep", 3),
    ("prune", "--older-than", "30d"),
    ("prune", "shards/set/", "--older-than", "30d"),
]


@pytest.fixture
def cluster(archive_cluster):
    for name in NAMES:
        archive_cluster.publish_file(name)
    return archive_cluster


def run_harmless_commands(cluster):
    """They select nothing from a true view. Each may wait or fail."""
    options = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
    for process in [cluster.start_command("archive-1", *command, **options) for command in HARMLESS_COMMANDS]:
        process.wait()


def wait_for_retention(cluster, node="sat-01"):
    """A rule for all streams has --keep 1. On return, it has been applied to the earlier files."""
    for index in range(2):
        (cluster.directory / f"marker{index}").write_text("")
        cluster.run_command(node, "push", cluster.directory / f"marker{index}", "--stream", "z", "--wait")
    wait_until(lambda: "marker0" not in list_names(cluster.store))


def restart_gateway(cluster):
    cluster.kill_nodes("archive-1")
    cluster.start_nodes("archive-1")


def wipe_gateway(cluster):
    cluster.wipe_node("archive-1")
    cluster.start_nodes("archive-1")


def advance_clock(cluster):
    cluster.kill_nodes("archive-1")
    cluster.start_nodes("archive-1", clock_offset_s=365 * 86400)


def rename_satellite(cluster):
    rename_nodes(cluster, {"sat-01": "sat-09"}, {"sat-09": 1})
    cluster.start_nodes(*cluster.nodes)


@pytest.mark.parametrize("change_view", [restart_gateway, wipe_gateway, advance_clock, rename_satellite])
def test_files_that_a_rule_protects_survive(cluster, change_view):
    cluster.run_command("archive-1", "retention", "set", "sat-01/s", "--older-than", "30d")
    cluster.run_command("archive-1", "retention", "set", "--keep", 1)
    for name in "ab":
        cluster.run_command("archive-1", "put", cluster.directory / name, f"set/{name}")
    change_view(cluster)
    run_harmless_commands(cluster)
    node = next(iter(cluster.nodes))
    for name in "ab":
        cluster.run_command(node, "push", cluster.directory / name, "--stream", "s", "--wait")
    wait_for_retention(cluster, node)
    assert list_names(cluster.store) == ["a", "a", "b", "b", "c", "marker1"]
    assert len(cluster.run_json("archive-1", "shards")["shards"]) == 2

    cluster.run_command("archive-1", "retention", "remove", f"{node}/s")
    assert [rule["node"] for rule in cluster.run_json("archive-1", "retention", "list")["rules"]] == [None]


def test_restored_store_applies_no_rule_before_a_station_has_confirmed_it(cluster, tmp_path):
    cluster.kill_nodes("gs-01")
    restart_gateway(cluster)
    cluster.run_command("archive-1", "retention", "set", "--keep", 1)
    copy_archive(cluster, tmp_path / "backup")
    assert list_names(tmp_path / "backup") == NAMES
    cluster.run_command("archive-1", "retention", "remove")
    cluster.start_nodes("gs-01")
    cluster.publish_file("d")
    cluster.wait_for_releases()
    cluster.processes["gs-01"].send_signal(signal.SIGSTOP)
    cluster.wipe_node("archive-1")
    remove_path(cluster.store)
    copy_archive(cluster, cluster.store, "--from", tmp_path / "backup")
    cluster.start_nodes("archive-1")

    assert "gs-01" in cluster.run_command("archive-1", "prune", "--keep", 1, expected_status=1).stderr
    wait_until(lambda: "retention_suspended" in cluster.list_problem_kinds())
    cluster.processes["gs-01"].send_signal(signal.SIGCONT)
    cluster.accept_rollback()
    run_harmless_commands(cluster)
    assert list_names(cluster.store)[:3] == NAMES


def test_files_that_a_restore_has_lost_are_not_recorded_as_deleted(cluster):
    cluster.kill_nodes("sat-01")
    cluster.wait_for_releases()
    for name in "bc":
        remove_path(next(cluster.store.glob(f"objects/*/s/*/{name}")).parent)
    cluster.run_command("archive-1", "archive", "accept")
    run_harmless_commands(cluster)
    assert cluster.run_json("archive-1", "abandon", "--lost", "--dry-run")["file_count"] == 2


def test_unmirrored_pushes_are_not_recorded_as_deleted(archive_cluster, tmp_path):
    archive_cluster.kill_nodes(*archive_cluster.processes)
    (tmp_path / "mirrored").mkdir()
    cluster = MirroredCluster(tmp_path / "mirrored", [None, None])
    try:
        start_with_mirror(cluster)
        cluster.publish_file("a")
        cluster.mirror.stop_serving()
        transfers = cluster.wait_for_publication("b", "c")
        for gateway in "archive-1", "archive-2":
            cluster.run_command(gateway, "wait", transfers[-1]["id"])
            cluster.run_command(gateway, "events")  # Waits until the outcomes are durable.
        cluster.kill_nodes(*cluster.processes.keys() - {"gs-01"})
        cluster.mirror.resume_serving()
        cluster.primary.stop_serving()
        cluster.configure_stores(cluster.mirror)
        cluster.run_tool("archive", "promote")
        cluster.start_nodes("archive-1", "archive-2")
        run_harmless_commands(cluster)
        cluster.start_nodes("sat-01")
        wait_until(lambda: cluster.mirror.list_file_names() == NAMES)
    finally:
        cluster.kill_nodes(*cluster.processes)


def test_printed_selector_selects_its_row_in_every_working_directory(cluster):
    for directory in [cluster.directory, cluster.store, *cluster.store.glob("objects/**/")]:
        for selector, expected_count in ("sat-01", 3), ("sat-01/s", 3), ("sat-01/s/00000002/b", 1):
            assert (
                len(cluster.run_json("archive-1", "ls", selector, cwd=directory)["files"]) == expected_count
            )
    stream_directory = cluster.store / "objects/sat-01/s"
    for selector in "00000002/b", "./00000002", "../s/2":
        assert cluster.run_json("archive-1", "ls", selector, cwd=stream_directory)["files"][0]["name"] == "b"


def test_printed_step_path_selects_only_that_step(archive_cluster):
    cluster = archive_cluster
    (cluster.directory / "model").write_text("")
    for history in "", "h@1.2":
        for attempt, run_id in (0, ""), (1, ""), (2, "r"), (3, "r"), (4, "other"):
            label = ["--group=g", "--step=5", f"--attempt={attempt}"]
            label += [f"--run-id={run_id}"] * bool(run_id) + [f"--history-id={history}"] * bool(history)
            cluster.run_command("sat-01", "push", cluster.directory / "model", "--stream=s", "--wait", *label)
    for step in cluster.run_json("archive-1", "ls", "groups/g")["steps"]:
        (file,) = cluster.run_json("archive-1", "rm", step["path"])["files"]
        assert all(file["group"][key] == step[key] for key in ("attempt", "run_id", "history_id"))


def test_failed_rm_deletes_nothing_or_prints_its_deletions(cluster):
    cluster.run_command("archive-1", "rm", "sat-01/s/1", "f" * 32, expected_status=1)
    assert list_names(cluster.store) == NAMES
    cluster.kill_nodes("sat-01")
    cluster.run_command("archive-1", "pull", "objects/sat-01/s/2", "--stream=r", "--to=sat-01")
    result = cluster.run_command("archive-1", "rm", "sat-01/s/1", "sat-01/s/2", "--json", expected_status=1)
    assert [file["name"] for file in json.loads(result.stdout)["files"]] == ["a"]
    assert "still reads" in result.stderr


def test_pull_protects_only_its_file_and_only_while_it_is_pending(cluster):
    cluster.publish_file("a", "other")
    cluster.kill_nodes("sat-01")
    cluster.run_command("archive-1", "pull", "objects/sat-01/s/1", "--stream=r", "--to=sat-01")
    cluster.run_command("archive-1", "rm", "sat-01/other/1")
    cluster.run_command("archive-1", "retention", "set", "--keep", 1)
    wait_until(lambda: list_names(cluster.store) == ["a", "c"])
    cluster.start_nodes("sat-01")
    wait_until(lambda: list_names(cluster.store) == ["c"])


def test_standby_follows_a_renamed_source_and_protects_only_its_last_restore(cluster):
    rename_nodes(cluster, {}, {"sat-01": 1, "sat-02": 2})
    cluster.start_nodes("sat-01", "gs-01", "archive-1")
    cluster.run_command("archive-1", "standby", "set", "sat-01/s", "--to", "sat-02", "--stream", "r")
    rename_nodes(cluster, {"sat-01": "sat-09"}, {"sat-09": 1, "sat-02": 2})
    cluster.start_nodes("sat-09", "gs-01", "archive-1")

    def list_restored_names():
        pulls = cluster.run_json("archive-1", "status", "--stream", "r")["transfers"]
        return [pull["name"].rsplit("/", 1)[1] for pull in pulls]

    for name in "ab":
        cluster.run_command("sat-09", "push", cluster.directory / name, "--stream", "s", "--wait")
        wait_until(lambda name=name: name in list_restored_names())
    cluster.run_command("archive-1", "prune", "--keep", 1)
    assert list_names(cluster.store) == ["b", "c"]


def test_request_with_an_ignored_parameter_changes_nothing(cluster):
    remove_path(cluster.store / "objects/sat-01/s/00000002")
    cluster.kill_nodes("gs-01")
    push = cluster.submit_file("d")
    for node, target, name in [
        ("archive-1", "/v1/prune?keep=1&", "dry_run"),
        ("archive-1", "/v1/archive/abandon_lost?", "dry_run"),
        ("sat-01", f"/v1/transfers/{push['id']}/abandon?", "predecessors"),
    ]:
        for query, body in (
            (name, b""),
            ("", f"{name}=true".encode()),
            ("", json.dumps({name: True}).encode()),
        ):
            connection, headers = open_connection(cluster, node), get_token_header(cluster, node)
            assert send_request(connection, "POST", target + query, body, headers)[0] == 400
    assert list_names(cluster.store) == ["a", "c"]
    assert cluster.get_status(push, "sat-01")["state"] in ("queued", "active")
