"""Fixtures for the tests of the Python package."""

import shutil
import sys
from pathlib import Path

import pytest

sys.path[:0] = [str(Path(__file__).parents[1] / "system"), str(Path(__file__).parents[2] / "python")]

from job_support import Fleet  # noqa: E402


@pytest.fixture
def fleet(tmp_path, request):
    """Three satellites, each in one contact that lasts for the whole test."""
    failure_count = request.session.testsfailed
    started_fleet = Fleet(tmp_path)
    yield started_fleet
    started_fleet.stop_processes()
    if request.session.testsfailed == failure_count:
        shutil.rmtree(tmp_path, ignore_errors=True)
        tmp_path.mkdir(exist_ok=True)  # Otherwise pytest reuses its name.
