"""Fixtures that run clusters of real processes."""

import collections
import contextlib
import shutil
import subprocess
from pathlib import Path, PosixPath

import pytest
from browser_support import start_browser
from lab_support import Cluster, run_scenario, write_scenario
from read_fault_support import fault_libraries, faulty_cluster  # noqa: F401
from s3_support import MinioServer, format_archive_settings
from watch_support import TrainingDirectory

DISPOSABLE_DIRECTORY = pytest.StashKey()


class SharedPath(PosixPath):
    """A path below which nodes and MinIO remove directories. Path.glob() of Python 3.11 raises then."""

    def glob(self, pattern):
        while True:
            with contextlib.suppress(FileNotFoundError):
                return iter(list(super().glob(pattern)))

    def rglob(self, pattern):
        return self.glob(f"**/{pattern}")


@pytest.fixture
def tmp_path(tmp_path):
    return SharedPath(tmp_path)


def pytest_collection_modifyitems(items):
    """A worker runs whole files, so the largest go first. Otherwise one of them runs alone at the end."""
    test_counts = collections.Counter(item.path for item in items)
    items.sort(key=lambda item: (-test_counts[item.path], item.path))


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item, call):
    """Deletes the data of each test that has not failed. The suite writes about 20 GB."""
    report = (yield).get_result()
    if call.when == "call" and not report.failed and "tmp_path" in item.funcargs:
        item.stash[DISPOSABLE_DIRECTORY] = item.funcargs["tmp_path"]
    if call.when == "teardown" and report.passed and DISPOSABLE_DIRECTORY in item.stash:
        shutil.rmtree(item.stash[DISPOSABLE_DIRECTORY], ignore_errors=True)
        item.stash[DISPOSABLE_DIRECTORY].mkdir(exist_ok=True)  # Otherwise pytest reuses its name.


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
def training(cluster, tmp_path):
    """The output directory of a training job, for obt watch."""
    return TrainingDirectory(cluster, tmp_path / "training")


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


@pytest.fixture(params=["directory", "s3"])
def archive_settings(request):
    """The `settings` of a scenario, for each back end."""
    return format_archive_settings(request.getfixturevalue("minio").port) if request.param == "s3" else ""


@pytest.fixture(scope="session")
def preload_library(tmp_path_factory):
    """For LD_PRELOAD. It simulates disk faults, and traces syncs."""
    path = tmp_path_factory.mktemp("preload") / "disk_faults.so"
    sources = [
        Path(__file__).with_name(name)
        for name in ("unreadable_blocks.cpp", "small_disk.cpp", "sync_trace.cpp", "missing_flock.cpp")
    ]
    subprocess.run(["g++", "-std=c++20", "-shared", "-fPIC", "-o", path, *sources], check=True)
    return path


@pytest.fixture
def set_disk_capacity(monkeypatch, preload_library):
    """A function that sets the space for payloads on the disk of a node that starts after this fixture."""
    monkeypatch.setenv("LD_PRELOAD", str(preload_library))

    def write_capacity(cluster, node, size_bytes):
        Path(cluster.nodes[node]["data_directory"], "payload_capacity").write_text(str(size_bytes))

    return write_capacity
