"""`--last-skipped`, which runs the tests that an earlier run has skipped for lack of an optional tool."""

import pytest

CACHE_KEY = "obt/skipped"
is_skipped_by_node_id = {}


def pytest_addoption(parser):
    parser.addoption("--last-skipped", action="store_true", help="run only the tests that were skipped")


def pytest_collection_modifyitems(config, items):
    if config.getoption("--last-skipped"):
        skipped_ids = set(config.cache.get(CACHE_KEY, []))
        items[:] = [item for item in items if item.nodeid in skipped_ids]


def pytest_runtest_logreport(report):
    if report.when != "teardown":
        is_skipped_by_node_id[report.nodeid] = report.skipped and not hasattr(report, "wasxfail")


def pytest_sessionfinish(session):
    config = session.config
    if config.getoption("--last-skipped"):
        if session.exitstatus == pytest.ExitCode.NO_TESTS_COLLECTED:
            session.exitstatus = pytest.ExitCode.OK
    elif not hasattr(config, "workerinput"):  # With pytest-xdist, the controller gets every report.
        states = dict.fromkeys(config.cache.get(CACHE_KEY, []), True) | is_skipped_by_node_id
        config.cache.set(CACHE_KEY, sorted(node_id for node_id, is_skipped in states.items() if is_skipped))
