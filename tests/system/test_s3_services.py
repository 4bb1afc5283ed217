"""Rules of other S3 services, which a proxy in front of MinIO imitates."""

import collections
import itertools
import json
import os
import re
import struct
import urllib.parse

import pytest
from archive_cluster import ArchiveCluster
from backup_support import copy_archive
from command_support import push_path, write_random_file
from lab_support import wait_until
from s3_support import BUCKET, FaultyProxy
from test_s3_policies import publish_and_replace, send_signed_request


@pytest.fixture
def proxy(minio):
    with FaultyProxy(minio.port, [None]) as server:
        yield server


@pytest.fixture
def cluster(minio, proxy, tmp_path):
    cluster = ArchiveCluster(tmp_path, minio)
    text = cluster.cluster_file.read_text()
    cluster.cluster_file.write_text(text.replace(f':{minio.port}"', f':{proxy.server_port}"'))
    yield cluster
    cluster.kill_nodes(*cluster.processes)


def create_error(request, status, code, elements=""):
    return request.create_response(status, f"<Error><Code>{code}</Code>{elements}</Error>")


def write_checkpoint(path, tensor_count, tensor_bytes):
    """Writes a safetensors file that compresses."""
    header = {
        f"layer.{index}": {
            "dtype": "BF16",
            "shape": [tensor_bytes // 2],
            "data_offsets": [index * tensor_bytes, (index + 1) * tensor_bytes],
        }
        for index in range(tensor_count)
    }
    data = bytearray(os.urandom(tensor_count * tensor_bytes))
    data[1::2] = data[1::2].translate(bytes(0x3C | value & 0x81 for value in range(256)))
    text = json.dumps(header).encode()
    text += b" " * (-len(text) % 8)
    path.write_bytes(struct.pack("<Q", len(text)) + text + data)
    return path


def test_store_that_needs_equal_parts_gets_each_object_once(proxy, cluster, tmp_path):
    part_sizes = collections.defaultdict(dict)
    rejected_paths = []

    def require_equal_parts(request, body):
        query = dict(urllib.parse.parse_qsl(urllib.parse.urlsplit(request.path).query))
        if request.command == "PUT" and "uploadId" in query and body:
            part_sizes[query["uploadId"]][int(query["partNumber"])] = len(body)
        if request.command == "POST" and "uploadId" in query:
            sizes = [size for _, size in sorted(part_sizes[query["uploadId"]].items())]
            if len(set(sizes[:-1])) > 1 or sizes[-1:] > sizes[:1]:
                rejected_paths.append(request.path)
                return create_error(request, 400, "InvalidPart")
        return None

    proxy.intercept_request = require_equal_parts
    cluster.start_nodes(*cluster.nodes)
    transfer = push_path(
        cluster, write_checkpoint(tmp_path / "model.safetensors", 10, 3_000_000), "--timeout", 60
    )
    assert transfer["payload_bytes"] < transfer["size_bytes"]
    assert cluster.run_json("archive-1", "verify")["verified_count"] == 1
    shard = write_random_file(tmp_path / "shard", 20_000_000)
    cluster.run_command("archive-1", "put", shard, "shard")
    cluster.run_command("archive-1", "get", "shards/shard", tmp_path / "fetched")
    assert (tmp_path / "fetched").read_bytes() == shard.read_bytes()
    copy_archive(cluster, f"s3://{BUCKET}/backup")
    assert copy_archive(cluster, f"s3://{BUCKET}/backup")["copied_count"] == 0
    assert ["/probes/" in path for path in rejected_paths] == [True, True]  # The gateway's, and the copy's.


def test_problem_names_the_rejection_of_parts(proxy, cluster):
    def reject_parts(request, body):
        is_completion = (
            request.command == "POST" and "/objects/" in request.path and "uploadId" in request.path
        )
        return create_error(request, 400, "InvalidPart") if is_completion else None

    proxy.intercept_request = reject_parts
    cluster.start_nodes(*cluster.nodes)
    transfer = cluster.submit_file("a")
    wait_until(lambda: "InvalidPart" in str(cluster.run_json("archive-1", "status")["problems"]))
    proxy.intercept_request = lambda request, body: None
    cluster.wait_for_file(transfer)


def return_version_ids_without_versions(request, body):
    if "versions=" in request.path:
        return create_error(request, 501, "NotImplemented")
    status, headers, content = request.forward_request(body)
    return status, [*headers, ("x-amz-version-id", os.urandom(8).hex())], content


def reject_quoted_etags(request, body):
    is_quoted = request.headers.get("if-match", "").startswith('"')
    return create_error(request, 412, "PreconditionFailed") if is_quoted else None


def require_other_region(request, body):
    if "/eu-north-1/s3/" in request.headers["authorization"]:
        return None
    return create_error(request, 400, "AuthorizationHeaderMalformed", "<Region>eu-north-1</Region>")


@pytest.mark.parametrize(
    "intercept_request", [return_version_ids_without_versions, reject_quoted_etags, require_other_region]
)
def test_fleet_works_under_the_rule_of_another_service(proxy, cluster, tmp_path, intercept_request):
    proxy.intercept_request = intercept_request
    cluster.run_tool("archive", "format")
    cluster.start_nodes(*cluster.nodes)
    publish_and_replace(cluster, tmp_path)


def test_small_checkpoint_is_copied_without_a_range(proxy, cluster, tmp_path):
    copy_ranges = []

    def record_copy(request, body):
        if "x-amz-copy-source" in request.headers:
            copy_ranges.append(request.headers["x-amz-copy-source-range"])

    proxy.intercept_request = record_copy
    cluster.start_nodes(*cluster.nodes)
    push_path(cluster, write_checkpoint(tmp_path / "model.safetensors", 2, 2_000_000), "--timeout", 60)
    assert copy_ranges == [None] and cluster.run_json("archive-1", "verify")["verified_count"] == 1


def test_object_lock_leaves_deleted_keys_deleted(minio, tmp_path):
    cluster = ArchiveCluster(tmp_path, minio)
    send_signed_request(minio, "PUT", "locked-bucket", header="x-amz-bucket-object-lock-enabled: true")
    rule = "<Rule><DefaultRetention><Mode>GOVERNANCE</Mode><Days>1</Days></DefaultRetention></Rule>"
    rule = f"<ObjectLockEnabled>Enabled</ObjectLockEnabled>{rule}"
    body = f"<ObjectLockConfiguration>{rule}</ObjectLockConfiguration>"
    send_signed_request(minio, "PUT", "locked-bucket?object-lock=", body)
    cluster.cluster_file.write_text(cluster.cluster_file.read_text().replace(BUCKET, "locked-bucket"))
    cluster.format_store()
    try:
        cluster.start_nodes(*cluster.nodes)
        publish_and_replace(cluster, tmp_path)
        cluster.run_command("archive-1", "rm", "shards/shard")
        cluster.wipe_node("archive-1")
        cluster.start_nodes("archive-1")
        cluster.publish_file("a")
        assert cluster.list_files() == {1: "a"} and cluster.run_json("archive-1", "shards")["shards"] == []
    finally:
        cluster.kill_nodes(*cluster.processes)


def test_put_outlasts_more_throttling_than_other_failures(proxy, cluster, tmp_path):
    throttled_counter = itertools.count()

    def throttle_first_attempts(request, body):
        is_write = request.command == "PUT" and "/shards/" in request.path
        if is_write and vars(proxy).setdefault("throttled_path", request.path) == request.path:
            return create_error(request, 503, "SlowDown") if next(throttled_counter) < 6 else None
        return None

    cluster.start_nodes("archive-1")
    proxy.intercept_request = throttle_first_attempts
    cluster.run_command("archive-1", "put", write_random_file(tmp_path / "shard", 1000), "shard")
    assert next(throttled_counter) > 6


def test_errors_name_the_remedy_for_a_wrong_endpoint(proxy, cluster):
    def read_error():
        return cluster.run_tool("archive", "format", expected_status=1).stderr

    def redirect_request(request, body):
        elements = "<Endpoint>store.example</Endpoint>"
        status, headers, content = create_error(request, 301, "PermanentRedirect", elements)
        return status, [*headers, ("x-amz-bucket-region", "eu-north-1")], content

    proxy.intercept_request = redirect_request
    assert "region=eu-north-1 host=store.example" in read_error()
    proxy.intercept_request = reject_any_etag
    assert "rejects If-Match" in read_error()
    proxy.intercept_request = lambda request, body: None
    cluster.cluster_file.write_text(
        re.sub('(endpoint = ".*)"', rf'\1/{BUCKET}"', cluster.cluster_file.read_text())
    )
    assert "endpoint already names a bucket" in read_error()


def reject_any_etag(request, body):
    return create_error(request, 412, "PreconditionFailed") if "if-match" in request.headers else None
