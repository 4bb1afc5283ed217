"""The S3 back end with a server that fails."""

import random

import pytest
from command_support import push_path, write_random_file
from lab_support import run_obt, wait_until, write_scenario
from s3_support import FaultyProxy, create_certificate, format_archive_settings


def count_uploaded_parts(minio):
    return len({path.stem for path in minio.directory.glob("data/.minio.sys/multipart/*/*/*/part.*.meta")})


def read_startup_error(directory, settings):
    scenario = write_scenario(directory / "scenario", duration_s=1, contacts=(), settings=settings)
    return run_obt("lab", "run", scenario, "--output", directory / "output", expected_status=1).stderr


def test_gateway_refuses_a_store_that_ignores_conditional_writes(minio, tmp_path):
    with FaultyProxy(minio.port, ["ignore_condition"]) as proxy:
        assert "ignores If-None-Match" in read_startup_error(
            tmp_path, format_archive_settings(proxy.server_port)
        )


def test_gateway_publishes_over_https(minio, start_cluster, tmp_path, monkeypatch):
    certificate_path = create_certificate(tmp_path / "server.pem", "IP:127.0.0.1")
    monkeypatch.setenv("AWS_CA_BUNDLE", str(certificate_path))
    with FaultyProxy(minio.port, [None], certificate_path) as proxy:
        cluster = start_cluster(settings=format_archive_settings(proxy.server_port, "https"))
        transfer = push_path(cluster, write_random_file(tmp_path / "model", 17_000_000))
        cluster.run_command("sat-01", "wait", transfer["id"], "--timeout", 60)
        assert cluster.run_json("archive-1", "verify")["verified_count"] == 1


@pytest.mark.parametrize(
    ("subject_name", "bundle_name", "expected_error"),
    [
        ("IP:127.0.0.1", "other.pem", "SSL peer certificate"),
        ("DNS:other.invalid", "server.pem", "SSL peer certificate"),
        ("IP:127.0.0.1", "missing.pem", "cannot read PEM certificates"),
    ],
)
def test_gateway_refuses_an_unverified_server(
    minio, tmp_path, monkeypatch, subject_name, bundle_name, expected_error
):
    create_certificate(tmp_path / "other.pem", "IP:127.0.0.1")
    monkeypatch.setenv("AWS_CA_BUNDLE", str(tmp_path / bundle_name))
    with FaultyProxy(minio.port, [None], create_certificate(tmp_path / "server.pem", subject_name)) as proxy:
        assert expected_error in read_startup_error(
            tmp_path, format_archive_settings(proxy.server_port, "https")
        )


def test_throttling_lost_responses_and_corrupt_parts_lose_no_file(minio, start_cluster, tmp_path):
    faults = ["throttle", "drop_response", "error_in_200", "corrupt_part", None]
    with FaultyProxy(minio.port, random.Random(1).choices(faults, weights=[1, 2, 2, 3, 12], k=1000)) as proxy:
        cluster = start_cluster(settings=format_archive_settings(proxy.server_port))
        sizes = [17_000_000] + [1000] * 20
        transfers = [push_path(cluster, write_random_file(tmp_path / "model", size)) for size in sizes]
        assert cluster.run_json("sat-01", "wait", transfers[-1]["id"], "--timeout", 150)["sequence"] == len(
            sizes
        )
        assert cluster.run_json("archive-1", "verify")["verified_count"] == len(sizes)


def test_publication_resumes_after_an_outage_of_the_store(minio, start_cluster, tmp_path):
    cluster = start_cluster(settings=format_archive_settings(minio.port))
    minio.kill_process()
    transfer = push_path(cluster, write_random_file(tmp_path / "model", 1000))
    cluster.run_command("sat-01", "wait", transfer["id"], "--timeout", 5, expected_status=4)
    minio.start_process()
    cluster.run_command("sat-01", "wait", transfer["id"], "--timeout", 60)
    assert cluster.run_json("archive-1", "verify")["verified_count"] == 1


def test_parts_are_uploaded_early_and_removed_on_abandonment(minio, start_cluster, tmp_path):
    contacts = ["sat-01,gs-01,0,3600,24,10,0,10,1"]
    cluster = start_cluster(contacts=contacts, settings=format_archive_settings(minio.port))
    transfer = push_path(cluster, write_random_file(tmp_path / "model", 100_000_000))
    wait_until(lambda: count_uploaded_parts(minio) > 0)
    assert cluster.run_json("archive-1", "abandon", transfer["id"])["custody_bytes"] < transfer["size_bytes"]
    wait_until(lambda: count_uploaded_parts(minio) == 0)
    assert cluster.run_json("archive-1", "ls")["files"] == []
