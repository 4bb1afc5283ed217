"""Standbys and `latest` after a restore of the archive, and in an outage of its mirror."""

from pathlib import Path

import pytest
from archive_cluster import copy_path, remove_path
from lab_support import wait_until
from mixed_cluster import requires_old_release
from test_mirror import MirroredCluster, start_with_mirror
from test_renames import start_old_release
from test_standbys import (
    cluster,  # noqa: F401
    list_inbox_paths,
    list_orders,
    publish_file,
    set_standby,
    wait_for_inbox,
    wait_for_pending_orders,
    wait_for_review,
)


def restore_backup_without_source(cluster):  # noqa: F811
    cluster.kill_nodes("sat-01")
    cluster.wipe_node("archive-1")
    remove_path(cluster.store)
    copy_path(cluster.directory / "backup", cluster.store)
    cluster.start_nodes("archive-1")
    cluster.accept_rollback()
    wait_until(lambda: "streams_await_report" in cluster.list_problem_kinds())


@pytest.mark.parametrize(
    "is_old", [False, pytest.param(True, marks=requires_old_release)], ids=["new", "old"]
)
def test_standby_keeps_a_checkpoint_that_a_restored_archive_has_lost(cluster, is_old):  # noqa: F811
    cluster.start_nodes("sat-01", "gs-01", "archive-1")
    set_standby(cluster, kept_count=1)
    publish_file(cluster, "a")
    wait_for_pending_orders(cluster, ["a"])
    cluster.kill_nodes("archive-1")  # The order then stays, as if it had begun.
    cluster.start_nodes("archive-1")
    publish_file(cluster, "b")
    cluster.wait_for_releases()
    copy_path(cluster.store, cluster.directory / "backup")
    publish_file(cluster, "c")
    start_old_release(cluster, "sat-02") if is_old else cluster.start_nodes("sat-02")
    wait_for_inbox(cluster, ["c"])
    wait_for_pending_orders(cluster, [])
    cluster.wait_for_releases()

    restore_backup_without_source(cluster)
    wait_for_review(cluster)
    assert "b" not in [pull["name"] for pull in list_orders(cluster)]
    assert (
        "has yet to report"
        in cluster.run_command("archive-1", "ls", "sat-01/s/latest", expected_status=1).stderr
    )

    cluster.run_command("archive-1", "decommission", "sat-01")
    wait_for_inbox(cluster, ["c", "b"])
    wait_for_pending_orders(cluster, [])
    assert cluster.list_files("sat-01/s/latest") == {2: "b"}
    assert [path.name for path in list_inbox_paths(cluster)] == ["c", "b"]


def test_latest_awaits_the_report_of_its_node_after_a_restore(cluster):  # noqa: F811
    def publish_step(number):
        (cluster.directory / "step").write_text(str(number))
        label = (
            "--group",
            "g",
            "--step",
            number,
            "--attempt",
            1,
            "--run-id",
            "r",
            "--rank",
            0,
            "--rank-count",
            1,
        )
        cluster.run_command("sat-01", "push", cluster.directory / "step", "--stream", "s", *label, "--wait")

    cluster.start_nodes(*cluster.nodes)
    publish_step(1)
    cluster.wait_for_releases()
    copy_path(cluster.store, cluster.directory / "backup")
    publish_step(2)
    cluster.wait_for_releases()
    copy_path(cluster.store / "objects", cluster.directory / "objects")
    restore_backup_without_source(cluster)
    remove_path(cluster.store / "objects")
    copy_path(cluster.directory / "objects", cluster.store / "objects")

    assert (
        "has yet to report"
        in cluster.run_command("archive-1", "ls", "groups/g/latest", expected_status=1).stderr
    )
    cluster.run_command("archive-1", "ls", "groups/g/1")
    pulls = [
        cluster.run_json("sat-02", "pull", name, "--stream", f"restore-{index}")
        for index, name in enumerate(["objects/sat-01/s/latest", "groups/g/latest/0"])
    ]
    cluster.run_command("sat-02", "pull", "objects/sat-01/s/1", "--stream", "witness", "--wait")
    cluster.start_nodes("sat-01")
    for pull in pulls:
        assert (
            Path(cluster.run_json("sat-02", "wait", pull["id"], "--timeout", 60)["path"]).read_text() == "2"
        )


def test_standby_needs_no_mirror(tmp_path):
    cluster = MirroredCluster(tmp_path, [None, None])  # noqa: F811
    try:
        start_with_mirror(cluster)
        cluster.publish_file("a")
        cluster.run_command(
            "archive-1", "standby", "set", "sat-01/s", "--to", "sat-01", "--stream", "standby"
        )
        wait_for_inbox(cluster, ["a"], "sat-01")
        cluster.mirror.stop_serving()
        cluster.wait_for_publication("b")
        wait_until(lambda: cluster.find_problem("mirror_unavailable"))
        cluster.wait_for_publication("c")
        wait_until(lambda: [path.name for path in list_inbox_paths(cluster, "sat-01")][-1:] == ["c"])
    finally:
        cluster.kill_nodes(*cluster.processes)
