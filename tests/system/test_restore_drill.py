"""A backup or snapshot that is tested beside the running fleet must not change the mirror of that fleet."""

import re

import pytest
from archive_cluster import copy_path
from lab_support import wait_until
from test_mirror import (  # noqa: F401
    GATEWAYS,
    MirroredCluster,
    cluster,
    on_directory_stores,
    start_with_mirror,
)

# ruff: noqa: F811


@pytest.fixture
def drill(cluster):
    """A second cluster with its own keys and ports. Its `primary` is empty, and no node runs."""
    (cluster.directory / "drill").mkdir()
    drill = MirroredCluster(cluster.directory / "drill", [None, None])
    yield drill
    drill.kill_nodes(*drill.processes)


def restore_store(production, drill, method, mirror):
    if method == "copy":
        production.run_tool("archive", "copy", production.directory / "backup")
        production.run_tool("archive", "copy", drill.primary.root, "--from", production.directory / "backup")
    else:
        copy_path(production.primary.root, drill.primary.root)
    id_line = re.search(r'id = "\w+"\n', production.cluster_file.read_text())[0]
    drill.cluster_file.write_text(id_line + drill.cluster_file.read_text())
    drill.configure_stores(drill.primary, mirror)


def list_role_records(store):
    return sorted(path.name for path in store.root.glob("mirror/states/*"))


@pytest.mark.parametrize(
    ("cluster", "method", "names_mirror"),
    [
        ("directory", "copy", False),
        ("s3", "copy", True),
        ("directory", "snapshot", False),
        ("directory", "snapshot", True),
    ],
    indirect=["cluster"],
)
def test_drill_does_not_change_the_production_mirror(cluster, drill, method, names_mirror):
    start_with_mirror(cluster)
    files = [cluster.publish_file(name) for name in ("first", "second", "third")]
    cluster.kill_nodes(*GATEWAYS)  # copy_path() is not atomic.
    restore_store(cluster, drill, method, cluster.mirror if names_mirror else None)
    cluster.start_nodes(*GATEWAYS)

    drill.start_nodes("archive-1")
    wait_until(lambda: all(drill.get_status(file).get("state") == "visible" for file in files))
    drill.run_command("archive-1", "rm", files[0]["id"], expected_status=None)
    assert cluster.mirror.list_file_names() == ["first", "second", "third"]
    drill.put_shard("refused", b"1", expected_status=1)
    drill.run_tool("archive", "format", expected_status=1 if names_mirror else 0)
    assert "is no mirror" in drill.run_tool("archive", "promote", expected_status=1).stderr
    for _ in range(2):
        drill.run_tool("archive", "detach")
    drill.kill_nodes("archive-1")
    drill.start_nodes("archive-1")
    for command in (["archive", "accept"], ["prune", "--keep", 1]):
        wait_until(
            lambda command=command: (
                drill.run_command("archive-1", *command, expected_status=None).returncode == 0
            )
        )
    assert drill.primary.list_file_names() == ["third"]

    cluster.publish_file("fourth")
    assert list_role_records(cluster.mirror) == ["1"]
    cluster.primary.stop_serving()
    cluster.promote_store(cluster.mirror)
    assert cluster.list_files() == {1: "first", 2: "second", 3: "third", 4: "fourth"}
    assert cluster.list_shard_names() == []


@on_directory_stores
@pytest.mark.parametrize("method", ["copy", "snapshot"])
def test_drill_with_its_own_mirror_does_not_detach_the_production_mirror(cluster, drill, method):
    cluster.attach_mirror(cluster.primary, cluster.mirror)
    restore_store(cluster, drill, method, drill.mirror)
    drill.run_tool("archive", "format")
    assert list_role_records(drill.mirror) == list_role_records(cluster.mirror) == ["1"]


@on_directory_stores
def test_backup_at_the_path_of_its_source_detaches_no_unnamed_mirror(cluster):
    """The path is the same on another machine."""
    cluster.attach_mirror(cluster.primary, cluster.mirror)
    cluster.run_tool("archive", "copy", cluster.directory / "backup")
    cluster.primary.stop_serving()
    cluster.run_tool("archive", "copy", cluster.primary.root, "--from", cluster.directory / "backup")
    cluster.configure_stores(cluster.primary)
    for _ in range(2):
        assert "do not promote" in cluster.run_tool("archive", "detach").stderr
    assert list_role_records(cluster.mirror) == ["1"]


@on_directory_stores
def test_backup_from_before_the_attachment_does_not_take_the_production_mirror(cluster, drill):
    start_with_mirror(cluster)
    restore_store(cluster, drill, "copy", cluster.mirror)
    (drill.primary.root / "mirror/states/1").unlink()
    assert "is the mirror of" in drill.run_tool("archive", "format", expected_status=1).stderr
    drill.start_nodes("archive-1")
    wait_until(lambda: "mirror_detached" in drill.list_problem_kinds())
    cluster.publish_file("first")
    assert list_role_records(cluster.mirror) == ["1"]
