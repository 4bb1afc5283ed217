"""fsspec's abstract tests that only read, for each spelling of a path. test_filesystem.py runs them."""

import os

import obt
import pytest
from fsspec.implementations.local import LocalFileSystem
from fsspec.tests import abstract
from obt.filesystem import ObtFileSystem

SCENARIOS = (
    "_bulk_operations_scenario_0",
    "_glob_edge_cases_files",
    "_dir_and_file_with_same_name_prefix",
    "_10_files_with_hashed_names",
)


@pytest.fixture(scope="module")
def publish_scenarios(tmp_path_factory):
    directory = tmp_path_factory.mktemp("scenarios") / "step"
    for name in SCENARIOS:
        write_scenario = getattr(abstract.AbstractFixtures(), name)
        write_scenario(LocalFileSystem(auto_mkdir=True), os.path.join, str(directory / name))
    obt.Client("sat-01").push(directory, "run", group="job", step=1, wait=True)
    obt.Client().run_command("put", str(directory), "corpus", each=True)


def create_scenario_fixture(name):
    @pytest.fixture
    def get_source(self, fs_path):
        return f"{fs_path}/{name}/source"

    return get_source


class TestGet(abstract.AbstractGetTests, abstract.AbstractFixtures):
    test_get_directory_recursive = None  # It writes to the file system.

    fs_bulk_operations_scenario_0 = create_scenario_fixture(SCENARIOS[0])
    fs_glob_edge_cases_files = create_scenario_fixture(SCENARIOS[1])
    fs_dir_and_file_with_same_name_prefix = create_scenario_fixture(SCENARIOS[2])
    fs_10_files_with_hashed_names = create_scenario_fixture(SCENARIOS[3])

    @pytest.fixture
    def fs(self, publish_scenarios):
        return ObtFileSystem()

    @pytest.fixture
    def local_fs(self):
        return LocalFileSystem(auto_mkdir=True)

    @pytest.fixture(params=["sat-01/run/1/step", "sat-01/run/latest", "groups/job/latest", "shards/corpus"])
    def fs_path(self, request):
        return request.param
