"""A copy that starts while another one has an object staged in the same destination."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from archive_cluster import archive_cluster as cluster  # noqa: F401
from backup_support import copy_archive, get_store_argument, read_files
from command_support import push_path, write_random_file
from s3_support import BUCKET, FaultyProxy

# ruff: noqa: F811


@pytest.mark.parametrize("cluster", ["s3"], indirect=True)
@pytest.mark.parametrize("destination_kind", ["directory", "s3"])
@pytest.mark.parametrize("does_second_copy_finish", [True, False])
def test_overlapping_copy_reports_no_intact_file_as_lost(
    cluster, tmp_path, destination_kind, does_second_copy_finish
):
    path = write_random_file(tmp_path / "model", 10_000_000)
    push_path(cluster, path, "--timeout", 60, stream="s")
    destination = tmp_path / "backup" if destination_kind == "directory" else f"s3://{BUCKET}/backup"
    has_staged_part, may_continue = threading.Event(), threading.Event()

    def is_second_part(request):
        return "/fleet/objects/" in request.path and request.headers.get("range", "").startswith(
            "bytes=8388608-"
        )

    def hold_second_part(request):
        if is_second_part(request):
            has_staged_part.set()
            may_continue.wait()
        return False

    def copy_through_proxy(is_denied, **options):
        with FaultyProxy(cluster.minio.port, [None], is_denied=is_denied) as proxy:
            source = [
                "--from",
                get_store_argument(cluster),
                "--from-endpoint",
                f"http://127.0.0.1:{proxy.server_port}",
            ]
            return copy_archive(cluster, destination, *source, **options)

    with ThreadPoolExecutor() as pool:
        first_copy = pool.submit(copy_through_proxy, hold_second_part)
        try:
            assert has_staged_part.wait(60)
            if does_second_copy_finish:
                copy_archive(cluster, destination)
            else:
                copy_through_proxy(is_second_part, expected_status=1)
        finally:
            may_continue.set()
        assert first_copy.result()["errors"] == []
    copy_archive(cluster, tmp_path / "restored", "--from", destination)
    assert read_files(tmp_path / "restored") == {"sat-01/s/00000001/model": path.read_bytes()}
