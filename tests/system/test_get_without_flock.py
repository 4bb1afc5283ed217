"""`obt get` into a file system that has no flock()."""

import os

import pytest
from archive_cluster import archive_cluster as cluster  # noqa: F401

# ruff: noqa: F811


@pytest.mark.parametrize("cluster", ["directory"], indirect=True)
def test_get_writes_only_the_file(cluster, tmp_path, preload_library):
    transfer = cluster.publish_file("a")
    environment = os.environ | {"LD_PRELOAD": str(preload_library), "OBT_TEST_MISSING_FLOCK": "1"}
    cluster.run_command("archive-1", "get", transfer["id"], tmp_path / "output/a", env=environment)
    assert {path.name: path.read_text() for path in (tmp_path / "output").iterdir()} == {"a": "a"}
