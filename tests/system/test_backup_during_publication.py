"""`obt archive copy` while a gateway publishes."""

import pytest
from archive_cluster import archive_cluster as cluster  # noqa: F401
from archive_cluster import remove_path
from backup_support import copy_archive, get_store_argument, list_names
from s3_support import FaultyProxy

# ruff: noqa: F811


@pytest.mark.parametrize("cluster", ["s3"], indirect=True)
def test_file_that_appears_during_a_copy_is_no_error(cluster, tmp_path):
    cluster.publish_file("a")
    cluster.kill_nodes("archive-1")
    remove_path(max(cluster.store.glob("records/sat-01/*.commit")))  # Its intent remains.
    absent_methods = ["HEAD", "GET"]  # The requests of one check for the object.

    def hide_object_once(request, body):
        if request.path.endswith("/00000001/a") and absent_methods[:1] == [request.command]:
            absent_methods.pop(0)
            return request.create_response(404, "<Error><Code>NoSuchKey</Code></Error>")
        return None

    with FaultyProxy(cluster.minio.port, [None]) as proxy:
        proxy.intercept_request = hide_object_once
        source = [
            "--from",
            get_store_argument(cluster),
            "--from-endpoint",
            f"http://127.0.0.1:{proxy.server_port}",
        ]
        copy_archive(cluster, tmp_path / "backup", *source)
    assert absent_methods == []
    assert list_names(tmp_path / "backup") == ["a"]
