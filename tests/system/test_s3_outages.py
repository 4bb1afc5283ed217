"""An S3 error that says nothing about an object is waited out, and blocks only what needs that object."""

import itertools
import re
import threading
import time

import pytest
from archive_cluster import ArchiveCluster
from command_support import hash_file, push_path, write_random_file
from lab_support import wait_until
from s3_support import FaultyProxy


@pytest.fixture
def proxy(minio):
    with FaultyProxy(minio.port, [None]) as server:
        yield server


@pytest.fixture
def cluster(minio, proxy, tmp_path):
    cluster = ArchiveCluster(tmp_path, minio)
    text = cluster.cluster_file.read_text()
    cluster.cluster_file.write_text(text.replace(f':{minio.port}"', f':{proxy.server_port}"'))
    try:
        cluster.start_nodes(*cluster.nodes)
        yield cluster
    finally:
        cluster.kill_nodes(*cluster.processes)


def reject_requests(proxy, status, code, is_selected=lambda request: True):
    """Returns the list of the times of the rejections."""
    times = []

    def intercept_request(request, body):
        if not is_selected(request):
            return None
        times.append(time.monotonic())
        return request.create_response(status, f"<Error><Code>{code}</Code></Error>")

    proxy.intercept_request = intercept_request
    return times


def forward_requests(proxy):
    proxy.intercept_request = lambda request, body: None


def test_refused_reads_fail_no_pull(cluster, proxy, tmp_path):
    status, code = 403, "InvalidObjectState"
    shard = write_random_file(tmp_path / "shard")
    cluster.run_command("archive-1", "put", shard, "shard")
    times = reject_requests(proxy, status, code, lambda request: request.path.endswith("/payload"))
    pull = cluster.run_json("sat-01", "pull", "shard", "--stream", "data")

    def has_waited():
        assert cluster.get_status(pull).get("state") != "failed"
        return times and times[-1] - times[0] > 7

    wait_until(has_waited)
    assert code in str(cluster.run_json("archive-1", "status")["problems"])
    forward_requests(proxy)
    assert hash_file(cluster.wait_for_file(pull)["path"]) == hash_file(shard)


@pytest.mark.parametrize(("status", "code"), [(400, "ExpiredToken"), (403, "AccessDenied")])
def test_gateway_starts_with_refused_credentials(cluster, proxy, status, code):
    cluster.kill_nodes("archive-1")
    reject_requests(proxy, status, code)
    cluster.start_nodes("archive-1")
    assert code in str(cluster.run_json("archive-1", "status")["problems"])
    forward_requests(proxy)
    cluster.publish_file("a")


def test_gateway_starts_while_its_role_cannot_be_assumed(cluster, proxy, tmp_path, monkeypatch):
    """The role's request is signed for the region of the profile that the cluster file names."""
    cluster.kill_nodes("archive-1")
    (tmp_path / "config").write_text(
        "[profile role]\nrole_arn = arn:aws:iam::000000000000:role/archive\ncredential_source = Environment\n"
        "region = eu-west-1\n"
    )
    monkeypatch.setenv("AWS_CONFIG_FILE", str(tmp_path / "config"))
    text = cluster.cluster_file.read_text()
    cluster.cluster_file.write_text(text.replace("[archive]\n", '[archive]\nprofile = "role"\n'))
    authorizations = []
    reject_requests(
        proxy,
        503,
        "ServiceUnavailable",
        lambda request: not authorizations.append(request.headers["authorization"]),
    )
    cluster.start_nodes("archive-1")
    assert "AssumeRole" in str(cluster.run_json("archive-1", "status")["problems"])
    assert "/eu-west-1/sts/" in authorizations[-1]
    forward_requests(proxy)
    cluster.publish_file("a")


def test_each_record_is_read_again_after_a_corrupt_response(cluster, proxy, tmp_path):
    shard = write_random_file(tmp_path / "shard")
    cluster.run_command("archive-1", "put", shard, "shard")
    corrupted_paths = set()
    offsets = itertools.count(1)

    def corrupt_first_response(request, body):
        status, headers, content = request.forward_request(body)
        if status == 200 and content.startswith(b"OBTA") and request.path not in corrupted_paths:
            corrupted_paths.add(request.path)
            offset = next(offsets) % len(content)
            content = content[:offset] + bytes([content[offset] ^ 1]) + content[offset + 1 :]
        return status, headers, content

    proxy.intercept_request = corrupt_first_response
    pull = cluster.run_json(
        "archive-1", "pull", "shard", "--to", "sat-01", "--stream", "data", "--timeout", 60
    )
    assert pull["transfers"][0]["state"] == "visible" and any("shards/" in path for path in corrupted_paths)


def test_get_names_the_error_of_the_store(cluster, proxy, tmp_path):
    push = cluster.publish_file("a")
    reject_requests(
        proxy,
        403,
        "InvalidObjectState",
        lambda request: request.command == "GET" and "/objects/" in request.path,
    )
    result = cluster.run_command("archive-1", "get", push["id"], tmp_path / "copy", expected_status=1)
    assert "InvalidObjectState" in result.stderr


def test_upload_that_can_neither_complete_nor_abort_blocks_no_stream(cluster, proxy):
    stuck_paths = []

    def is_stuck(request):
        if not stuck_paths and request.command == "POST" and re.search("/stuck/.*uploadId", request.path):
            stuck_paths.append(request.path)
        return request.path in stuck_paths

    times = reject_requests(proxy, 503, "SlowDownRead", is_stuck)
    stuck_push = cluster.submit_file("a", stream="stuck")
    wait_until(lambda: times)
    cluster.publish_file("b", stream="other")
    assert cluster.wait_for_file(stuck_push)["sequence"] == 1


def test_restore_is_compressed_after_several_failed_encodings(cluster, proxy, tmp_path):
    (tmp_path / "model").write_bytes(bytes(3_000_000))
    push_path(cluster, tmp_path / "model", "--wait")
    upload_indices = itertools.count()

    def is_early_write(request):
        return re.search("/shards/.*[?]uploads", request.path) and next(upload_indices) < 6

    times = reject_requests(proxy, 400, "ExpiredToken", is_early_write)
    pull = cluster.run_json(
        "sat-01", "pull", "objects/sat-01/checkpoints/1", "--stream", "r", "--timeout", 60
    )
    assert len(times) == 6 and pull["payload_bytes"] < pull["size_bytes"] / 10


def test_standby_gets_a_checkpoint_that_is_encoded_slower_than_the_next_is_published(
    cluster, proxy, tmp_path
):
    def list_inbox(stream):
        return [
            path.name for path in sorted(cluster.get_data_directory("sat-01").glob(f"inbox/{stream}/*/*"))
        ]

    is_uploading, may_upload = threading.Event(), threading.Event()

    def delay_encoding(request, body):
        if re.search("/shards/.*[?]uploads", request.path):
            is_uploading.set()
            may_upload.wait(120)

    proxy.intercept_request = delay_encoding
    (tmp_path / "a").write_bytes(bytes(3_000_000))
    push_path(cluster, tmp_path / "a", "--wait", stream="s")
    cluster.run_command("archive-1", "standby", "set", "sat-01/s", "--to", "sat-01", "--stream", "standby")
    assert is_uploading.wait(60)
    cluster.publish_file("b")
    cluster.run_command("archive-1", "standby", "set", "sat-01/s", "--to", "sat-01", "--stream", "witness")
    wait_until(lambda: list_inbox("witness") == ["b"])
    may_upload.set()
    wait_until(lambda: list_inbox("standby") == ["a", "b"])
