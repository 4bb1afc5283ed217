"""The S3 back end with expiring credentials, restrictive policies and versioning."""

import base64
import hashlib
import json
import os
import signal
import subprocess
import sys
from xml.etree import ElementTree

import pytest
from archive_cluster import ArchiveCluster
from command_support import push_path, write_random_file
from lab_support import run_obt, wait_until
from s3_support import BUCKET, FaultyProxy, format_archive_settings
from shard_support import put_shard, read_shards
from test_s3_archive import read_startup_error


def send_signed_request(minio, method, target, body="", service="s3", header=None):
    """Returns the response's XML document, or None if it has no body."""
    command = ["curl", "-sS", "--fail-with-body", "-X", method, "--aws-sigv4", f"aws:amz:us-east-1:{service}"]
    command += ["--user", f"{os.environ['MINIO_ROOT_USER']}:{os.environ['MINIO_ROOT_PASSWORD']}"]
    command += ["-H", f"x-amz-content-sha256: {hashlib.sha256(body.encode()).hexdigest()}"]
    if header:
        command += ["-H", header]
    if body:
        command += [
            "-d",
            body,
            "-H",
            f"content-md5: {base64.b64encode(hashlib.md5(body.encode()).digest()).decode()}",
        ]
    output = subprocess.run(
        [*command, f"http://127.0.0.1:{minio.port}/{target}"], check=True, stdout=subprocess.PIPE
    ).stdout
    return ElementTree.fromstring(output) if output else None


def list_hidden_versions(minio):
    document = send_signed_request(minio, "GET", f"{BUCKET}?versions=")
    return {
        element.findtext("{*}Key")
        for element in document
        if element.tag.endswith("}DeleteMarker") or element.findtext("{*}IsLatest") == "false"
    }


def publish_and_replace(cluster, directory):
    """Makes the gateway create, replace and delete records and objects."""
    push_path(cluster, write_random_file(directory / "model"), "--timeout", 60)
    for _ in range(2):
        cluster.run_command("archive-1", "put", write_random_file(directory / "shard"), "shard")
    transfer = cluster.run_json("sat-01", "pull", "shard", "--stream", "data", "--timeout", 60)
    assert transfer["sha256"] == hashlib.sha256((directory / "shard").read_bytes()).hexdigest()
    cluster.run_command("archive-1", "rm", "sat-01/checkpoints/latest")


@pytest.mark.parametrize("source", ["file", "process"])
def test_credentials_are_refreshed_without_a_restart(minio, start_cluster, tmp_path, monkeypatch, source):
    def write_credentials():
        secret = os.environ["MINIO_ROOT_PASSWORD"]
        document = {"Version": 1, "AccessKeyId": "obt-test", "SecretAccessKey": secret}
        (tmp_path / "process output").write_text(json.dumps(document))
        settings = {
            "file": f"aws_access_key_id = obt-test\r\nAWS_SECRET_ACCESS_KEY={secret}",
            "process": f"credential_process = cat '{tmp_path}/process output'",
        }
        (tmp_path / "credentials").write_text(
            f"[default]\naws_access_key_id = other\n\n[fleet]\n{settings[source]}"
        )

    write_credentials()
    use_shared_files(monkeypatch, tmp_path, "fleet")
    cluster = start_cluster(settings=format_archive_settings(minio.port))
    minio.kill_process()
    monkeypatch.setenv("MINIO_ROOT_PASSWORD", "the second secret")
    write_credentials()  # First, because the lab itself reads the bucket and ends at a refusal.
    minio.start_process()
    push_path(cluster, write_random_file(tmp_path / "model"), "--timeout", 60)


def test_credentials_that_are_rejected_just_after_their_first_load_are_refreshed(
    minio, tmp_path, monkeypatch
):
    for name, secret in (("current", "a revoked secret"), ("next", os.environ["MINIO_ROOT_PASSWORD"])):
        document = {"Version": 1, "AccessKeyId": "obt-test", "SecretAccessKey": secret}
        (tmp_path / name).write_text(json.dumps(document))
    (tmp_path / "rotate.sh").write_text(f"cd '{tmp_path}'\ncat current\ncp next current\n")
    (tmp_path / "credentials").write_text(f"[fleet]\ncredential_process = sh '{tmp_path}/rotate.sh'")
    use_shared_files(monkeypatch, tmp_path, "fleet")
    node = 'name = "archive-1"\nid = 1\nrole = "archive"\nlisten = "127.0.0.1:1"\napi = "127.0.0.1:2"'
    cluster_file = tmp_path / "cluster.toml"
    cluster_file.write_text(
        f'{format_archive_settings(minio.port)}\n[[nodes]]\n{node}\ndata_directory = "data"'
    )
    run_obt("keygen", "--cluster", cluster_file)
    run_obt("archive", "format", "--cluster", cluster_file)
    assert (tmp_path / "current").read_text() == (tmp_path / "next").read_text()


def use_shared_files(monkeypatch, directory, profile):
    monkeypatch.delenv("AWS_ACCESS_KEY_ID")
    monkeypatch.delenv("AWS_SECRET_ACCESS_KEY")
    monkeypatch.setenv("AWS_PROFILE", profile)
    monkeypatch.setenv("AWS_SHARED_CREDENTIALS_FILE", str(directory / "credentials"))
    monkeypatch.setenv("AWS_CONFIG_FILE", str(directory / "config"))


def test_session_credentials_are_renewed_before_they_expire(minio, start_cluster, tmp_path, monkeypatch):
    session = send_signed_request(minio, "POST", "", "Action=AssumeRole&Version=2011-06-15", "sts")
    document = {
        name: session.findtext(f".//{{*}}{name}")
        for name in ("AccessKeyId", "SecretAccessKey", "SessionToken")
    }
    (tmp_path / "process.py").write_text(
        "import datetime, json\n"
        f"open({str(tmp_path / 'calls')!r}, 'a').write('x')\n"
        "expiration = datetime.datetime.now(datetime.UTC) + datetime.timedelta(seconds=2)\n"
        f"print(json.dumps({document} | dict(Version=1, Expiration=expiration.isoformat())))\n"
    )
    (tmp_path / "config").write_text(
        f"[profile fleet]\ncredential_process = {sys.executable} {tmp_path}/process.py\n"
    )
    use_shared_files(monkeypatch, tmp_path, "fleet")
    cluster = start_cluster(settings=format_archive_settings(minio.port))
    initial_call_count = (tmp_path / "calls").stat().st_size

    def has_renewed_credentials():
        push_path(cluster, write_random_file(tmp_path / "model"), "--timeout", 60)
        return (tmp_path / "calls").stat().st_size > initial_call_count

    wait_until(has_renewed_credentials)


@pytest.mark.parametrize(
    ("permission", "is_denied"),
    [
        ("s3:ListBucket", lambda request: "list-type" in request.path),
        ("s3:GetObject", lambda request: request.command in ("GET", "HEAD") and "?" not in request.path),
        ("s3:PutObject", lambda request: request.command in ("PUT", "POST")),
        ("s3:DeleteObject", lambda request: request.command == "DELETE" and "?" not in request.path),
        (
            "s3:AbortMultipartUpload",
            lambda request: request.command == "DELETE" and "uploadId" in request.path,
        ),
        ("s3:ListBucketVersions", lambda request: "versions=" in request.path),
        ("s3:DeleteObjectVersion", lambda request: "versionId=" in request.path),
    ],
    ids=lambda value: value if isinstance(value, str) else "denied",
)
def test_startup_names_the_missing_permission(minio, tmp_path, permission, is_denied):
    enable_versioning(minio)
    with FaultyProxy(minio.port, [None], is_denied=is_denied) as proxy:
        assert f"needs {permission})" in read_startup_error(
            tmp_path, format_archive_settings(proxy.server_port)
        )


@pytest.mark.parametrize("conditions", [["If-None-Match", "If-Match"], ["If-None-Match"]], ids="+".join)
def test_bucket_policy_may_require_conditional_writes(minio, start_cluster, tmp_path, conditions):
    def is_denied(request):
        creates_object = request.command == ("POST" if "uploadId" in request.path else "PUT")
        return creates_object and not any(name in request.headers for name in conditions)

    with FaultyProxy(minio.port, [None], is_denied=is_denied) as proxy:
        publish_and_replace(start_cluster(settings=format_archive_settings(proxy.server_port)), tmp_path)


def enable_versioning(minio):
    body = "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"
    send_signed_request(minio, "PUT", f"{BUCKET}?versioning=", body)


def test_versioned_bucket_keeps_hidden_versions_of_deleted_files_only(minio, start_cluster, tmp_path):
    enable_versioning(minio)
    cluster = start_cluster(
        settings=format_archive_settings(minio.port), node_settings={"archive-1": "storage_bytes = 1000000"}
    )
    push_path(cluster, write_random_file(tmp_path / "spilled", 5_000_000), "--timeout", 60)
    publish_and_replace(cluster, tmp_path)
    wait_until(lambda: list_hidden_versions(minio) == {"fleet/objects/sat-01/checkpoints/00000002/model"})


def test_credential_process_may_leave_a_background_process(minio, tmp_path, monkeypatch):
    cluster = ArchiveCluster(tmp_path, minio)
    document = {"AccessKeyId": "obt-test", "SecretAccessKey": os.environ["MINIO_ROOT_PASSWORD"]}
    command = f"sleep 300 2>/dev/null & echo $! >>{tmp_path}/pids; echo '{json.dumps(document)}'"
    (tmp_path / "credentials").write_text(f"[fleet]\ncredential_process = {command}\n")
    use_shared_files(monkeypatch, tmp_path, "fleet")
    try:
        cluster.run_tool("archive", "copy", tmp_path / "backup", timeout=50)
    finally:
        for pid in (tmp_path / "pids").read_text().split():
            os.kill(int(pid), signal.SIGKILL)


def test_longest_prefix_leaves_room_for_every_key(minio, tmp_path):
    cluster = ArchiveCluster(tmp_path, minio)
    cluster.remove_archive_id()
    text = cluster.cluster_file.read_text().replace("/fleet", f"/{'p' * 179}/{'p' * 179}")
    cluster.cluster_file.write_text(text.replace('"sat-01"', f'"{"n" * 110}"'))
    assert "at most 109 bytes" in cluster.run_tool("archive", "format", expected_status=None).stderr
    cluster.cluster_file.write_text(text)
    cluster.format_store()
    try:
        cluster.start_nodes("archive-1")
        name = "a/" * 383 + "aa"
        assert {name: put_shard(cluster, name)} == read_shards(cluster, "a/" * 200)
    finally:
        cluster.kill_nodes(*cluster.processes)
