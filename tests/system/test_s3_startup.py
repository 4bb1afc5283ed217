"""The start-up test, against MinIO behind a proxy that removes one guarantee."""

import base64
import hashlib
import re

import pytest
from archive_cluster import ArchiveCluster
from s3_support import FaultyProxy

COMPLETION = "<CompleteMultipartUploadResult/>"


def create_success(request, text=""):
    status, headers, content = request.create_response(200, text)
    return status, [*headers, ("ETag", '"0"')], content


def replace_error(method, statuses, text):
    def intercept_request(request, body):
        if request.command != method:
            return None
        response = request.forward_request(body)
        return create_success(request, text) if response[0] in statuses else response

    return intercept_request


def ignore_abort(request, body):
    is_abort = request.command == "DELETE" and "uploadId" in request.path and "abort" in request.path
    return request.create_response(204, "") if is_abort else None


def ignore_deletion(request, body):
    return request.create_response(204, "") if request.command == "DELETE" else None


def omit_listed_keys(request, body):
    is_listing = "delimiter" in request.path and "probes" in request.path
    return request.create_response(200, "<ListBucketResult/>") if is_listing else None


def drop_metadata(request, body):
    if request.command == "POST" and "uploadId" in request.path and "upload/object" in request.path:
        response = request.forward_request(body)
        is_repeated = request.path in request.server.completed_paths
        request.server.completed_paths.add(request.path)
        return (
            request.create_response(404, "<Error><Code>NoSuchUpload</Code></Error>")
            if is_repeated
            else response
        )
    status, headers, content = request.forward_request(body)
    return status, [header for header in headers if not re.match("x-amz-meta", header[0], re.I)], content


@pytest.mark.parametrize(
    ("defect", "intercept_request"),
    [
        ("ignores If-None-Match on PutObject", replace_error("PUT", [412], "")),
        ("ignores If-None-Match on CompleteMultipartUpload", replace_error("POST", [412], COMPLETION)),
        ("does not verify checksums", replace_error("PUT", [400], "")),
        ("completes an aborted upload", ignore_abort),
        ("returns a deleted key", ignore_deletion),
        ("omits a new key from its listings", omit_listed_keys),
        ("drops x-amz-meta-sha256", drop_metadata),
    ],
    ids=lambda value: value if isinstance(value, str) else "proxy",
)
def test_format_and_gateway_name_what_the_store_lacks(minio, tmp_path, defect, intercept_request):
    cluster = ArchiveCluster(tmp_path, minio)
    direct_settings = cluster.cluster_file.read_text()
    with FaultyProxy(minio.port, [None]) as proxy:
        proxy.completed_paths = set()
        proxy.intercept_request = intercept_request
        cluster.cluster_file.write_text(direct_settings.replace(f':{minio.port}"', f':{proxy.server_port}"'))
        assert defect in cluster.run_tool("archive", "format", expected_status=1).stderr
        assert defect in cluster.run_command("archive-1", "serve", expected_status=1, timeout=60).stderr
    cluster.cluster_file.write_text(direct_settings)
    cluster.run_tool("archive", "format")  # The keys that the failed tests have left do not fail it.


@pytest.mark.parametrize("verifies_crc32c", [True, False])
def test_uploads_have_content_md5_only_if_the_store_ignores_crc32c(minio, tmp_path, verifies_crc32c):
    cluster = ArchiveCluster(tmp_path, minio)
    md5_headers = []

    def intercept_request(request, body):
        if "/objects/" in request.path and "partNumber" in request.path:
            md5_headers.append(request.headers["content-md5"])
        ignores_crc32c = (
            not verifies_crc32c and body == b"modified" and "x-amz-checksum-crc32c" in request.headers
        )
        return create_success(request) if ignores_crc32c else None

    with FaultyProxy(minio.port, [None]) as proxy:
        proxy.intercept_request = intercept_request
        text = cluster.cluster_file.read_text()
        cluster.cluster_file.write_text(text.replace(f':{minio.port}"', f':{proxy.server_port}"'))
        try:
            cluster.start_nodes(*cluster.nodes)
            cluster.publish_file("a")
        finally:
            cluster.kill_nodes(*cluster.processes)
    assert md5_headers == [None if verifies_crc32c else base64.b64encode(hashlib.md5(b"a").digest()).decode()]
