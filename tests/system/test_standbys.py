"""A standby reaches its source's newest checkpoint, and deletes a checkpoint only behind a later one."""

import os

import pytest
from archive_cluster import ArchiveCluster
from lab_support import wait_until
from test_renames import GROUND_IDS, rename_nodes

TARGET = ("--to", "sat-02", "--stream", "standby")


@pytest.fixture
def cluster(tmp_path):
    """sat-01 is the source, and sat-02 the standby. No node runs yet."""
    cluster = ArchiveCluster(tmp_path, None)
    cluster.configure_nodes({"sat-01": 1, "sat-02": 2} | GROUND_IDS)
    yield cluster
    cluster.kill_nodes(*cluster.processes)


def set_standby(cluster, kept_count=2):
    cluster.run_command("archive-1", "standby", "set", "sat-01/s", *TARGET, "--keep", kept_count)


def limit_storage(cluster, node):
    """Leaves room for two files of publish_large_file()."""
    line = f'name = "{node}"\n'
    text = cluster.cluster_file.read_text().replace(line, f'{line}storage_bytes = "2800kB"\n')
    cluster.cluster_file.write_text(text)


def publish_file(cluster, name, content=None, node="sat-01"):
    (cluster.directory / name).write_bytes(content or name.encode())
    push = cluster.run_json(node, "push", cluster.directory / name, "--stream", "s", "--wait")
    wait_until(lambda: cluster.get_status(push).get("state") == "visible")
    return push


def publish_large_file(cluster, name):
    return publish_file(cluster, name, os.urandom(1_000_000))


def list_inbox_paths(cluster, node="sat-02"):
    try:
        return sorted(cluster.get_data_directory(node).glob("inbox/standby/*/*"))
    except FileNotFoundError:
        return list_inbox_paths(cluster, node)


def wait_for_inbox(cluster, names, node="sat-02"):
    wait_until(lambda: [path.name for path in list_inbox_paths(cluster, node)] == names)


def list_orders(cluster):
    transfers = cluster.run_json("archive-1", "status", "--stream", "standby")["transfers"]
    return [pull | {"name": pull["name"].rsplit("/")[-1]} for pull in transfers]


def wait_for_pending_orders(cluster, names):
    def list_names():
        return [
            pull["name"]
            for pull in list_orders(cluster)
            if pull["state"] in ("queued", "active") and pull["reason_code"] != "abandonment_requested"
        ]

    wait_until(lambda: list_names() == names)


def remove_push(cluster, push):
    wait_until(
        lambda: cluster.run_command("archive-1", "rm", push["id"], expected_status=None).returncode == 0
    )


def wait_for_review(cluster):
    """A second standby gets its order after the first one's rule has been examined."""
    cluster.run_command(
        "archive-1", "standby", "set", "sat-02/probe", "--to", "sat-02", "--stream", "witness"
    )
    (cluster.directory / "probe").write_text("probe")
    cluster.run_command("sat-02", "push", cluster.directory / "probe", "--stream", "probe", "--wait")
    wait_until(lambda: list(cluster.get_data_directory("sat-02").glob("inbox/witness/*/*")))


def test_standby_follows_deletions_across_clock_steps_and_a_new_gateway_disk(cluster):
    cluster.start_nodes("sat-01", "sat-02", "gs-01")
    cluster.start_nodes("archive-1", clock_offset_s=600)
    set_standby(cluster, kept_count=1)
    publish_file(cluster, "a")
    wait_for_inbox(cluster, ["a"])
    cluster.kill_nodes("archive-1")
    cluster.start_nodes("archive-1")
    pushes = {}
    for name in "bcd":
        pushes[name] = publish_file(cluster, name)
        wait_for_inbox(cluster, [name])
    remove_push(cluster, pushes["d"])
    wait_for_inbox(cluster, ["c"])
    wait_for_pending_orders(cluster, [])
    cluster.wipe_node("archive-1")
    cluster.start_nodes("archive-1")
    remove_push(cluster, pushes["b"])
    remove_push(cluster, pushes["c"])
    wait_for_inbox(cluster, ["a"])
    wait_for_pending_orders(cluster, [])
    assert sorted(pull["name"] for pull in list_orders(cluster)) == list("aabccd")


def test_absent_standby_gets_the_newest_checkpoint_unless_a_user_abandons_it(cluster):
    cluster.start_nodes("sat-01", "gs-01", "archive-1")
    set_standby(cluster)
    for name in "abc":
        push = publish_file(cluster, name)
        wait_for_pending_orders(cluster, [name])
    cluster.run_command("archive-1", "abandon", list_orders(cluster)[-1]["id"])
    cluster.start_nodes("sat-02")
    wait_for_review(cluster)
    wait_until(lambda: [pull["state"] for pull in list_orders(cluster)] == ["abandoned"] * 3)
    remove_push(cluster, push)
    wait_for_inbox(cluster, ["b"])


def test_restarted_gateway_keeps_an_order_whose_progress_it_does_not_know(cluster):
    cluster.start_nodes("sat-01", "gs-01", "archive-1")
    set_standby(cluster)
    publish_file(cluster, "a")
    wait_for_pending_orders(cluster, ["a"])
    cluster.kill_nodes("archive-1")
    cluster.start_nodes("archive-1")
    publish_file(cluster, "b")
    cluster.run_command("archive-1", "standby", "set", "sat-01/s", "--to", "sat-01", "--stream", "witness")
    wait_until(lambda: list(cluster.get_data_directory("sat-01").glob("inbox/witness/*/b")))
    cluster.start_nodes("sat-02")
    wait_for_inbox(cluster, ["a", "b"])


def test_standby_that_is_set_again_restores_the_newest_checkpoint(cluster):
    cluster.start_nodes(*cluster.nodes)
    set_standby(cluster)
    publish_file(cluster, "a")
    wait_for_inbox(cluster, ["a"])
    set_standby(cluster)
    wait_for_review(cluster)
    assert len(list_orders(cluster)) == 1
    cluster.run_command("archive-1", "standby", "remove", *TARGET)
    cluster.run_command("sat-02", "prune", "standby", "--keep", 0)
    set_standby(cluster)
    wait_for_inbox(cluster, ["a"])


def test_standby_follows_its_source_through_several_renames(cluster):
    cluster.start_nodes(*cluster.nodes)
    set_standby(cluster)
    publish_file(cluster, "a")
    wait_for_inbox(cluster, ["a"])
    rename_nodes(cluster, {"sat-01": "sat-03"}, {"sat-03": 1, "sat-02": 2})
    cluster.start_nodes(*cluster.nodes)
    publish_file(cluster, "b", node="sat-03")
    wait_for_inbox(cluster, ["a", "b"])
    rename_nodes(cluster, {"sat-03": "sat-01"}, {"sat-01": 1, "sat-02": 2})
    cluster.start_nodes(*cluster.nodes)
    wait_for_review(cluster)
    assert [pull["name"] for pull in list_orders(cluster)] == ["a", "b"]


def test_full_standby_deletes_the_least_useful_checkpoint(cluster):
    limit_storage(cluster, "sat-02")
    cluster.start_nodes(*cluster.nodes)
    set_standby(cluster)
    publish_large_file(cluster, "a")
    wait_for_inbox(cluster, ["a"])
    push = publish_large_file(cluster, "b")
    wait_for_inbox(cluster, ["a", "b"])
    remove_push(cluster, push)
    wait_for_inbox(cluster, ["a", "a"])

    rename_nodes(cluster, {"sat-02": "sat-03"}, {"sat-01": 1, "sat-03": 2})
    limit_storage(cluster, "sat-03")
    intact_path, changed_path = list_inbox_paths(cluster, "sat-03")
    changed_path.write_bytes(bytes(1_000_000))
    cluster.start_nodes(*cluster.nodes)
    publish_large_file(cluster, "c")
    wait_for_inbox(cluster, ["a", "c"], "sat-03")
    assert intact_path.exists()
