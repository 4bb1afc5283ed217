"""Fixtures that run clusters of real processes."""

import pytest
from browser_support import start_browser
from lab_support import Cluster, run_scenario, write_scenario
from s3_support import MinioServer


@pytest.fixture
def start_cluster(tmp_path):
    """A function that takes the arguments of write_scenario() and returns a running Cluster."""
    clusters = []

    def start_scenario(**arguments):
        directory = tmp_path / f"cluster-{len(clusters)}"
        clusters.append(Cluster(write_scenario(directory / "scenario", **arguments), directory / "output"))
        return clusters[-1]

    yield start_scenario
    for started_cluster in clusters:
        started_cluster.stop_processes()


@pytest.fixture
def cluster(start_cluster):
    """sat-01, gs-01 and archive-1, in one contact that lasts for the whole test."""
    return start_cluster()


@pytest.fixture
def run_lab(tmp_path):
    """A function that takes the arguments of write_scenario(), runs the scenario and returns its report."""
    return lambda **arguments: run_scenario(
        write_scenario(tmp_path / "scenario", **arguments), tmp_path / "output"
    )


@pytest.fixture
def minio(tmp_path, monkeypatch):
    server = MinioServer(tmp_path / "minio", monkeypatch)
    yield server
    server.kill_process()


@pytest.fixture(scope="module")
def browser():
    with start_browser() as driver:
        yield driver
