"""Helpers for the tests of `obt archive copy`."""

import json

from archive_cluster import remove_path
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
