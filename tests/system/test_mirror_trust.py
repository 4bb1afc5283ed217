"""A store is trusted only as far as it was just checked: after a loss, a copy or a change of role."""

import json
import os
import signal

import pytest
from archive_cluster import copy_path, remove_path
from lab_support import wait_until
from test_mirror import (  # noqa: F401
    GATEWAYS,
    Store,
    cluster,
    on_directory_stores,
    start_with_mirror,
    wait_for_state_on_gateways,
)

# ruff: noqa: F811
pytestmark = on_directory_stores

SHARD_CONTENT = os.urandom(1 << 20)


def list_mirror_problems(cluster):
    return {
        kind for name in GATEWAYS for kind in cluster.list_problem_kinds(name) if kind.startswith("mirror")
    }


def read_content(cluster, selector):
    path = cluster.directory / "download"
    path.unlink(missing_ok=True)
    cluster.run_command("archive-1", "get", selector, "--output", path)
    return path.read_bytes()


def write_around_snapshot(cluster, store):
    """Returns a snapshot of `store` that lacks the push "second" and the shard."""
    start_with_mirror(cluster)
    cluster.publish_file("first")
    copy_path(store.root, cluster.directory / "snapshot")
    cluster.publish_file("second")
    cluster.put_shard("shard", SHARD_CONTENT)
    return cluster.directory / "snapshot"


def require_confirmed_content(cluster):
    assert [read_content(cluster, f"sat-01/s/{sequence}") for sequence in (1, 2)] == [b"first", b"second"]
    assert read_content(cluster, "shards/shard") == SHARD_CONTENT


def lose_objects(root, _snapshot):
    remove_path(root / "objects/sat-01/s/00000001")
    os.truncate(root / "objects/sat-01/s/00000002/second", 1)
    remove_path(root / "records/sat-01/000000000000.commit")
    for path in root.glob("shards/data/*/payload"):
        path.unlink()


def restore_snapshot(root, snapshot):
    remove_path(root)
    snapshot.rename(root)


@pytest.mark.parametrize("cause_loss", [lose_objects, restore_snapshot])
@pytest.mark.parametrize("interruption", ["outage", "reattachment"])
def test_mirror_without_a_problem_has_everything_again(cluster, cause_loss, interruption):
    snapshot = write_around_snapshot(cluster, cluster.mirror)
    cluster.mirror.stop_serving()
    wait_until(lambda: len((cluster.find_problem("mirror_unavailable") or {}).get("examples", [])) == 2)
    cause_loss(cluster.mirror.root.with_suffix(".unmounted"), snapshot)
    if interruption == "reattachment":
        cluster.kill_nodes(*GATEWAYS)
    cluster.mirror.resume_serving()
    if interruption == "reattachment":
        cluster.run_tool("archive", "detach")
        cluster.run_tool("archive", "format")
        cluster.start_nodes(*GATEWAYS)
        wait_until(lambda: (cluster.mirror.root / "mirror/states/4").exists())  # The first copy has ended.
    wait_until(lambda: not list_mirror_problems(cluster))
    cluster.primary.stop_serving()
    cluster.promote_store(cluster.mirror)
    require_confirmed_content(cluster)


def test_gateway_that_missed_the_attachment_confirms_nothing_alone(cluster):
    cluster.configure_stores(cluster.primary)
    cluster.run_tool("archive", "format")
    cluster.start_nodes(*cluster.nodes)
    cluster.publish_file("first")
    cluster.processes["archive-1"].send_signal(signal.SIGSTOP)
    cluster.configure_stores(cluster.primary, cluster.mirror)
    cluster.run_tool("archive", "format")
    cluster.processes["archive-2"].send_signal(signal.SIGHUP)
    wait_until(
        lambda: (
            cluster.run_command("archive-2", "decommission", "archive-1", expected_status=None).returncode
            == 0
        )
    )
    wait_until(lambda: (cluster.mirror.root / "mirror/states/2").exists())
    cluster.processes["archive-1"].send_signal(signal.SIGCONT)
    assert "mirror" in cluster.put_shard("shard", b"1", expected_status=1).stderr


def test_no_command_gives_up_what_a_rolled_back_primary_has_lost(cluster):
    snapshot = write_around_snapshot(cluster, cluster.primary)
    cluster.kill_nodes(*GATEWAYS)
    restore_snapshot(cluster.primary.root, snapshot)
    cluster.start_nodes(*GATEWAYS)
    assert "archive promote" in json.dumps(wait_until(lambda: cluster.find_problem("store_rolled_back")))
    assert (
        "archive promote" in cluster.run_command("archive-1", "archive", "accept", expected_status=1).stderr
    )
    for command in ("detach", "format"):
        assert "archive promote" in cluster.run_tool("archive", command, expected_status=1).stderr
    cluster.mirror.stop_serving()
    assert "unavailable" in cluster.run_command("archive-1", "archive", "accept", expected_status=1).stderr
    cluster.mirror.resume_serving()
    cluster.promote_store(cluster.mirror)
    require_confirmed_content(cluster)


def test_rolled_back_primary_continues_after_a_forced_detachment(cluster):
    snapshot = write_around_snapshot(cluster, cluster.primary)
    cluster.kill_nodes(*GATEWAYS)
    restore_snapshot(cluster.primary.root, snapshot)
    cluster.start_nodes(*GATEWAYS)
    cluster.run_tool("archive", "detach", "--force")
    cluster.accept_rollback()
    assert cluster.publish_file("third")["sequence"] == 3


def test_lost_file_that_the_mirror_has_is_not_abandoned(cluster):
    start_with_mirror(cluster)
    file = cluster.publish_file("first")
    cluster.wait_for_releases()
    key = "objects/sat-01/s/00000001"
    remove_path(cluster.primary.root / key)
    cluster.run_command("archive-1", "archive", "accept")
    wait_for_state_on_gateways(cluster, file, "failed")
    for selector in (file["id"], "--lost"):
        error = cluster.run_command("archive-1", "abandon", selector, expected_status=1).stderr
        assert str(cluster.mirror.root / key) in error
    copy_path(cluster.mirror.root / key, cluster.primary.root / key)
    wait_for_state_on_gateways(cluster, file, "visible")


def test_copy_at_the_path_of_the_primary_does_not_write_to_its_mirror(cluster):
    start_with_mirror(cluster)
    file = cluster.publish_file("first")
    cluster.kill_nodes(*GATEWAYS)
    cluster.primary.stop_serving()
    copy_path(cluster.primary.root.with_suffix(".unmounted"), cluster.primary.root)
    cluster.start_nodes(*GATEWAYS)
    wait_for_state_on_gateways(cluster, file, "visible")
    cluster.run_command("archive-1", "rm", file["id"], expected_status=1)
    assert "--force" in cluster.run_tool("archive", "format", expected_status=1).stderr
    assert "do not promote" in cluster.run_tool("archive", "detach").stderr
    assert cluster.mirror.list_file_names() == ["first"]
    assert [path.name for path in cluster.mirror.root.glob("mirror/states/*")] == ["1"]


def test_foreign_deletion_in_the_mirror_is_a_problem(cluster):
    start_with_mirror(cluster)
    cluster.publish_file("first")
    # Any record with a valid checksum will do.
    copy_path(cluster.mirror.root / "mirror/states/1", cluster.mirror.root / "deletions/000000000000")
    assert "deletions/" in json.dumps(wait_until(lambda: cluster.find_problem("mirror_unavailable")))


@pytest.mark.parametrize("stopped_nodes", [(), GATEWAYS, (*GATEWAYS, "gs-01")])
def test_mirror_that_missed_its_detachment_is_not_promoted_without_the_primary(cluster, stopped_nodes):
    start_with_mirror(cluster)
    cluster.mirror.stop_serving()
    cluster.run_tool("archive", "detach")
    cluster.publish_file("first")
    cluster.kill_nodes(*stopped_nodes)
    cluster.primary.stop_serving()
    cluster.configure_stores(cluster.mirror)
    cluster.mirror.resume_serving()
    assert "--force" in cluster.run_tool("archive", "promote", expected_status=1).stderr
    cluster.run_tool("archive", "promote", "--force")


def test_former_gateway_leaves_the_new_mirror_at_its_location_unchanged(cluster):
    cluster.configure_stores(cluster.primary)
    cluster.run_tool("archive", "format")
    cluster.start_nodes(*cluster.nodes)
    cluster.publish_file("first")
    cluster.attach_mirror(cluster.primary, cluster.mirror)
    wait_until(lambda: (cluster.mirror.root / "mirror/states/2").exists())
    cluster.kill_nodes("archive-1")
    cluster.processes["archive-2"].send_signal(signal.SIGSTOP)
    remove_path(cluster.primary.root)
    cluster.configure_stores(cluster.mirror)
    cluster.run_tool("archive", "promote")
    cluster.configure_stores(cluster.mirror, cluster.primary)
    cluster.run_tool("archive", "format")
    cluster.start_nodes("archive-1")
    wait_until(lambda: (cluster.primary.root / "identity/archive").exists())
    cluster.processes["archive-2"].send_signal(signal.SIGCONT)
    wait_until(lambda: "it is a mirror" in cluster.run_command("archive-2", "status").stdout)
    assert [path.name for path in cluster.primary.root.glob("mirror/states/*")] == ["1"]


def test_moved_store_confirms_nothing_and_is_no_source_of_a_backup(cluster):
    cluster.configure_stores(cluster.primary)
    cluster.run_tool("archive", "format")
    cluster.start_nodes(*cluster.nodes)
    cluster.publish_file("first")
    cluster.kill_nodes(*GATEWAYS)
    moved_store = Store(cluster.directory / "moved", None)
    cluster.run_tool("archive", "copy", moved_store.root)
    cluster.configure_stores(moved_store)
    cluster.start_nodes("archive-2")
    cluster.configure_stores(cluster.primary)
    cluster.start_nodes("archive-1")
    assert "has moved" in json.dumps(wait_until(lambda: cluster.find_problem("store_rolled_back")))
    cluster.put_shard("shard", b"1", expected_status=1)
    assert (
        "later one"
        in cluster.run_tool("archive", "copy", cluster.directory / "backup", expected_status=1).stderr
    )
    cluster.run_command("archive-2", "put", cluster.directory / "shard", "shard")


def test_superseded_primary_is_no_source_of_a_backup(cluster):
    cluster.attach_mirror(cluster.primary, cluster.mirror)
    cluster.configure_stores(cluster.mirror)
    cluster.run_tool("archive", "promote")
    arguments = ["archive", "copy", cluster.directory / "backup", "--from", cluster.primary.root]
    assert "was promoted" in cluster.run_tool(*arguments, expected_status=1).stderr
    cluster.run_tool(*arguments, "--force")


def test_repeated_shard_prune_succeeds_only_once_the_mirror_has_the_deletion(cluster):
    start_with_mirror(cluster)
    for name in ("old", "new"):
        cluster.put_shard(f"corpus/{name}", name.encode())
    copy_path(cluster.mirror.root / "shards", cluster.directory / "shards")
    arguments = ["prune", "shards/corpus/", "--keep", 1]
    cluster.run_command("archive-1", *arguments)
    restore_snapshot(cluster.mirror.root / "shards", cluster.directory / "shards")  # As if that had failed.
    cluster.run_command("archive-1", *arguments)
    cluster.primary.stop_serving()
    cluster.promote_store(cluster.mirror)
    assert cluster.list_shard_names() == ["corpus/new"]


@pytest.mark.parametrize("pattern", ["objects/*/*/*/first", "shards/data/*/payload"])
def test_scrub_from_a_mirror_finds_its_damage_each_time(cluster, pattern):
    write_around_snapshot(cluster, cluster.mirror)
    cluster.kill_nodes(*GATEWAYS)
    arguments = ["archive", "copy", cluster.directory / "check", "--from", cluster.mirror.root, "--scrub"]
    cluster.run_tool(*arguments)
    os.truncate(next(cluster.mirror.root.glob(pattern)), 1)
    assert "not copied" in cluster.run_tool(*arguments, expected_status=1).stderr


def test_remedy_for_a_damaged_unmirrored_file_repairs_both_stores(cluster):
    start_with_mirror(cluster)
    cluster.publish_file("first")
    cluster.mirror.stop_serving()
    (transfer,) = cluster.wait_for_publication("second")
    key = "objects/sat-01/s/00000002/second"
    (cluster.primary.root / key).unlink()
    (cluster.primary.root / key).write_text("SECOND")
    cluster.mirror.resume_serving()
    wait_until(lambda: "archive accept" in json.dumps(cluster.find_problem("mirror_unavailable")))
    assert "obt rm" not in json.dumps(cluster.find_problem("mirror_unavailable"))
    (cluster.primary.root / key).unlink()
    cluster.run_command("archive-1", "archive", "accept")
    cluster.wait_for_file(transfer)
    for store in (cluster.primary, cluster.mirror):
        assert [path.read_text() for path in store.root.glob("objects/sat-01/s/*/second")] == ["second"]


def test_confirmed_restore_of_a_rank_has_its_reference_in_the_mirror(cluster):
    start_with_mirror(cluster)
    (cluster.directory / "member").write_text("member")
    options = ["--stream=s", "--group=g", "--step=1", "--run-id=a", "--rank=0", "--rank-count=1", "--wait"]
    cluster.run_command("sat-01", "push", cluster.directory / "member", *options)
    cluster.kill_nodes("sat-01")
    cluster.run_command("archive-1", "pull", "groups/g/1/0", "--stream=r", "--to=sat-01")
    assert list(cluster.mirror.root.glob("restores/*"))


def test_lost_file_delays_no_first_copy_and_is_mirrored_when_it_returns(cluster):
    cluster.configure_stores(cluster.primary)
    cluster.run_tool("archive", "format")
    cluster.start_nodes(*cluster.nodes)
    file = cluster.publish_file("first")
    cluster.wait_for_releases()
    directory = cluster.primary.root / "objects/sat-01/s/00000001"
    directory.rename(cluster.directory / "lost")
    cluster.run_command("archive-1", "archive", "accept")
    wait_for_state_on_gateways(cluster, file, "failed")
    cluster.attach_mirror(cluster.primary, cluster.mirror)
    wait_until(lambda: (cluster.mirror.root / "mirror/states/2").exists())  # The first copy has ended.
    cluster.publish_file("second")
    copy_path(cluster.directory / "lost", directory)
    wait_until(lambda: cluster.mirror.list_file_names() == ["first", "second"])
