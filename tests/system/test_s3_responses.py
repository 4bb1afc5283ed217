"""The S3 back end with single responses that are incomplete, ambiguous or late."""

import itertools
import re
import threading

import pytest
from command_support import push_path, write_random_file
from lab_support import wait_until
from s3_support import FaultyProxy, format_archive_settings
from test_s3_policies import enable_versioning, list_hidden_versions

CONFLICT = "<Error><Code>ConditionalRequestConflict</Code></Error>"


@pytest.fixture
def proxy(minio):
    with FaultyProxy(minio.port, [None]) as server:
        yield server


@pytest.fixture
def cluster(proxy, start_cluster):
    return start_cluster(settings=format_archive_settings(proxy.server_port))


def is_file_completion(request):
    return request.command == "POST" and "/objects/" in request.path and "uploadId" in request.path


def answer_requests(proxy, is_selected, status, text, count=1):
    """Answers the next `count` selected requests in place of the server. Returns the list of their paths."""
    paths = []

    def intercept_request(request, body):
        if len(paths) == count or not is_selected(request):
            return None
        paths.append(request.path)
        return request.create_response(status, text)

    proxy.intercept_request = intercept_request
    return paths


def publish_file(cluster, tmp_path):
    push_path(cluster, write_random_file(tmp_path / "model", 1000), "--timeout", 60)
    assert cluster.run_json("archive-1", "verify")["verified_count"] == 1


@pytest.mark.parametrize("text", ['<?xml version="1.0"?>\n <Err', "<html>OK</html>"], ids=["cut", "html"])
def test_completion_without_its_result_is_no_success(proxy, cluster, tmp_path, text):
    paths = answer_requests(proxy, is_file_completion, 200, text)
    publish_file(cluster, tmp_path)
    assert paths


def test_conflict_does_not_abort_an_upload(proxy, cluster, tmp_path):
    paths = []

    def intercept_request(request, body):
        if is_file_completion(request):
            paths.append(request.path)
            return request.create_response(409, CONFLICT) if len(paths) <= 7 else None
        return None

    proxy.intercept_request = intercept_request
    publish_file(cluster, tmp_path)
    assert len(paths) == 8
    assert len(set(paths)) == 1


def test_upload_that_cannot_be_completed_is_repeated(proxy, cluster, tmp_path):
    paths = []

    def intercept_request(request, body):
        if not is_file_completion(request):
            return None
        paths.append(request.path)
        text = "<Error><Code>EntityTooSmall</Code></Error>"
        return request.create_response(400, text) if request.path == paths[0] else None

    proxy.intercept_request = intercept_request
    publish_file(cluster, tmp_path)
    assert len(set(paths)) == 2


def test_failing_part_is_listed_and_keeps_the_other_parts(proxy, cluster, tmp_path):
    part_paths = []
    is_failing = threading.Event()
    is_failing.set()

    def fail_last_part(request, body):
        if "/objects/" not in request.path or "partNumber" not in request.path:
            return None
        if "partNumber=12&" in request.path and is_failing.is_set():
            return request.create_response(503, "<Error><Code>RequestTimeout</Code></Error>")
        part_paths.append(request.path)
        return None

    proxy.intercept_request = fail_last_part
    path = write_random_file(tmp_path / "model", 100_000_000)
    transfer = cluster.run_json("sat-01", "push", path, "--stream", "models")
    wait_until(lambda: "RequestTimeout" in str(cluster.run_json("archive-1", "status")["problems"]))
    is_failing.clear()
    cluster.run_command("archive-1", "wait", transfer["id"], "--timeout", 60)
    assert len(part_paths) == 12
    assert cluster.run_json("archive-1", "verify")["verified_count"] == 1
    assert "RequestTimeout" not in str(cluster.run_json("archive-1", "status")["problems"])


def test_creation_of_a_record_is_repeated_after_a_conflict(proxy, cluster, tmp_path):
    publish_file(cluster, tmp_path)
    paths = answer_requests(
        proxy, lambda request: request.command == "PUT" and "/deletions/" in request.path, 409, CONFLICT
    )
    cluster.run_command("archive-1", "rm", "sat-01/checkpoints/1")
    assert paths


def test_404_of_a_proxy_does_not_mean_that_a_file_has_vanished(proxy, cluster, tmp_path):
    publish_file(cluster, tmp_path)
    paths = answer_requests(proxy, lambda request: "/objects/" in request.path, 404, "Not Found", count=1000)
    cluster.run_command("archive-1", "prune", "--vanished", expected_status=1)
    assert paths
    proxy.intercept_request = lambda request, body: None
    assert cluster.run_json("archive-1", "verify")["verified_count"] == 1


def test_short_page_of_versions_does_not_undo_a_deletion(minio, proxy, start_cluster):
    enable_versioning(minio)
    deleted_ids = []
    marker_ids = set()
    lock = threading.Lock()

    def intercept_request(request, body):
        if request.command == "DELETE" and "%2Bupload" in request.path and "versionId=" in request.path:
            with lock:
                deleted_ids.append(request.path.rpartition("=")[2])
        if "versions=" not in request.path or "key-marker" in request.path:
            return None
        text = request.forward_request(body)[2].decode()
        marker = re.search("<DeleteMarker>.*?</DeleteMarker>", text)
        if not marker:
            return None
        key, version_id = (re.search(f"<{name}>(.*?)<", marker[0])[1] for name in ("Key", "VersionId"))
        marker_ids.add(version_id)
        return request.create_response(
            200,
            f"<ListVersionsResult><IsTruncated>true</IsTruncated><NextKeyMarker>{key}</NextKeyMarker>"
            f"<NextVersionIdMarker>{version_id}</NextVersionIdMarker>{marker[0]}</ListVersionsResult>",
        )

    proxy.intercept_request = intercept_request
    start_cluster(settings=format_archive_settings(proxy.server_port))  # It deletes its probes.
    wait_until(lambda: len(deleted_ids) >= 2 and not list_hidden_versions(minio))
    assert [version_id in marker_ids for version_id in deleted_ids[:2]] == [False, True]


def test_page_of_a_proxy_does_not_confirm_a_write(proxy, cluster, tmp_path):
    paths = answer_requests(proxy, lambda request: request.path.endswith(".put"), 200, "<html>OK</html>")
    cluster.run_command("archive-1", "put", write_random_file(tmp_path / "shard", 1000), "shard")
    assert paths and len(cluster.run_json("archive-1", "shards")["shards"]) == 1


def test_deletion_record_stays_if_a_policy_denies_its_overwrite(proxy, cluster, tmp_path):
    publish_file(cluster, tmp_path)
    proxy.is_denied = lambda request: "If-Match" in request.headers
    paths = answer_requests(
        proxy, lambda request: request.command == "DELETE" and "/deletions/" in request.path, 503, ""
    )
    cluster.run_command("archive-1", "rm", "sat-01/checkpoints/1")
    assert not paths and not cluster.run_json("archive-1", "ls")["files"]


@pytest.mark.parametrize("header", ["If-None-Match", "If-Match"])
def test_deletion_has_one_record_after_a_lost_response(minio, proxy, start_cluster, tmp_path, header):
    enable_versioning(minio)
    cluster = start_cluster(settings=format_archive_settings(proxy.server_port))
    publish_file(cluster, tmp_path)
    responses = []

    def intercept_request(request, body):
        if responses or "/deletions/" not in request.path or header not in request.headers:
            return None
        responses.append(request.forward_request(body))
        return request.create_response(504, "")

    proxy.intercept_request = intercept_request
    cluster.run_command("archive-1", "rm", "sat-01/checkpoints/1")
    assert responses and len(list(minio.directory.glob("data/*/fleet/deletions/*"))) == 1
    assert not [key for key in list_hidden_versions(minio) if "/deletions/" in key]


def test_denied_completion_blocks_only_its_stream(proxy, cluster, tmp_path):
    paths = answer_requests(
        proxy,
        lambda request: is_file_completion(request) and "/denied/" in request.path,
        403,
        "<Error><Code>AccessDenied</Code></Error>",
        count=10_000,
    )
    transfer = push_path(cluster, write_random_file(tmp_path / "denied", 1000), stream="denied")
    wait_until(lambda: len(paths) > 3)
    publish_file(cluster, tmp_path)
    assert len(set(paths)) == 1  # It is not uploaded again meanwhile.
    proxy.intercept_request = lambda request, body: None
    cluster.run_command("sat-01", "wait", transfer["id"], "--timeout", 60)


def test_empty_page_does_not_confirm_a_removal(minio, proxy, cluster, tmp_path):
    publish_file(cluster, tmp_path)
    paths = answer_requests(
        proxy,
        lambda request: (
            request.command == "DELETE" and "/objects/" in request.path and "uploadId" not in request.path
        ),
        200,
        "",
    )
    cluster.run_command("archive-1", "rm", "sat-01/checkpoints/latest")
    assert paths and not list(minio.directory.glob("data/*/fleet/objects/*/*/*/model"))


def test_page_does_not_confirm_the_deletion_of_a_shard(proxy, cluster, tmp_path):
    def send_page(request, body):
        if request.command == "GET" and "/shards/deletions/" in request.path:
            return 200, [("ETag", '"0"'), ("Content-Length", 2)], b"OK"
        return None

    cluster.run_command("archive-1", "put", write_random_file(tmp_path / "shard"), "shard")
    proxy.intercept_request = send_page
    cluster.run_command("archive-1", "rm", "shards/shard")
    assert cluster.run_json("archive-1", "shards")["shards"] == []


@pytest.mark.parametrize(
    ("is_range", "fault"),
    [*itertools.product([False, True], ["static page", "truncated body"]), (True, "range of a static page")],
)
def test_page_of_a_proxy_does_not_fail_a_pull(proxy, cluster, tmp_path, is_range, fault):
    source = write_random_file(tmp_path / "shard", 1_000_000)
    cluster.run_command("archive-1", "put", source, "shard")
    paths = []

    def send_page(request, body):
        is_selected = "Range" in request.headers if is_range else request.path.endswith(".put")
        if request.command != "GET" or not is_selected or len(paths) == 3:
            return None
        paths.append(request.path)
        status, headers, content = 200, [("ETag", '"5f-f"')], b"<html>OK</html>"
        if fault == "range of a static page":
            status, headers = 206, [*headers, ("Content-Range", "bytes 0-14/15")]
        elif fault == "truncated body":
            status, headers, content = request.forward_request(body)
            content = content[: len(content) // 2]
        headers = [(name, value) for name, value in headers if name != "Content-Length"]
        return status, [*headers, ("Content-Length", len(content))], content

    proxy.intercept_request = send_page
    arguments = ("pull", "shard", "--stream", "s", "--to", "sat-01", "--timeout", 60)
    [transfer] = cluster.run_json("archive-1", *arguments)["transfers"]
    assert paths and transfer["state"] == "visible"
