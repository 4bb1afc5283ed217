"""Helpers for the tests of `obt archive copy`."""

import json

from archive_cluster import copy_path, remove_path
from command_support import push_path
from lab_support import wait_until
from s3_support import BUCKET


def copy_archive(cluster, *arguments, **options):
    return json.loads(cluster.run_tool("archive", "copy", *arguments, "--json", **options).stdout or "{}")


def get_store_argument(cluster):
    return f"s3://{BUCKET}/fleet" if cluster.minio else cluster.store


def read_files(store):
    """Returns the content of each file below objects/ of a directory store, by NODE/STREAM/SEQUENCE/NAME."""
    root = store / "objects"
    return {str(path.relative_to(root)): path.read_bytes() for path in root.rglob("*") if path.is_file()}


def list_names(store):
    return sorted(path.name for path in store.glob("objects/*/*/*/*"))


def flip_bit(path):
    content = bytearray(path.read_bytes())
    content[len(content) // 2] ^= 1
    path.write_bytes(content)


def restore_on_empty_gateway(cluster, backup, *arguments):
    """Afterwards the gateway knows nothing but the backup."""
    cluster.wipe_node("archive-1")
    remove_path(cluster.store)
    copy_archive(cluster, get_store_argument(cluster), "--from", backup, *arguments)
    cluster.start_nodes("archive-1")


def create_shared_path(cluster, content):
    """Returns a lost push of "b" that only the stopped archive-2 knows, and the push at its path."""
    cluster.configure_nodes({"sat-01": 1, "gs-01": 11, "archive-1": 21, "archive-2": 22})
    site = ("sat-01", "gs-01", "archive-1")
    paths = [cluster.store, *map(cluster.get_data_directory, site)]
    cluster.start_nodes(*cluster.nodes)
    cluster.publish_file("a")
    cluster.kill_nodes(*cluster.nodes)
    for path in paths:
        copy_path(path, cluster.directory / "backup" / path.name)
    cluster.start_nodes(*cluster.nodes)
    lost = cluster.publish_file("b")
    wait_until(lambda: 2 in cluster.list_files(node="archive-2"))
    cluster.run_command("archive-2", "events")  # Waits until the outcome is durable.
    cluster.kill_nodes(*cluster.nodes)
    for path in paths:
        remove_path(path)
        copy_path(cluster.directory / "backup" / path.name, path)
    cluster.start_nodes(*site)
    (cluster.directory / "b").write_text(content)
    current = cluster.wait_for_file(push_path(cluster, cluster.directory / "b", stream="s"))
    assert current["path"] == lost["path"]
    return lost, current


def reuse_path_after_rollback(cluster, content):
    """The same, once archive-2 has noticed the rollback."""
    lost, current = create_shared_path(cluster, content)
    cluster.start_nodes("archive-2")
    wait_until(lambda: "store_rolled_back" in cluster.list_problem_kinds("archive-2"))
    return lost, current


def publish_files_at_one_path(cluster):
    """Returns a push that archive-2 reports as missing, and the visible push that has got its path."""
    lost, current = reuse_path_after_rollback(cluster, "other content")
    cluster.run_command("archive-2", "archive", "accept")
    wait_until(lambda: "Do not overwrite" in str(cluster.run_json("archive-2", "status")["problems"]))
    return lost, current
