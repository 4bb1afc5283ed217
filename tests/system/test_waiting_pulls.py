"""The pulls of a data set get their tickets shortly before their turn, and behave like others until then."""

import shutil
from pathlib import Path

import pytest
from archive_cluster import ArchiveCluster, copy_path, remove_path
from lab_support import PLAN_HEADER, wait_until

SHARD_COUNT = 40
GATEWAYS = ("archive-1", "archive-2")
PULL = ("pull", "corpus/", "--stream", "data", "--to", "sat-01")


@pytest.fixture
def cluster(tmp_path):
    """The satellite is down, and has no planned pass."""
    cluster = ArchiveCluster(tmp_path, None)
    cluster.configure_nodes({"sat-01": 1, "gs-01": 11, "archive-1": 21, "archive-2": 22})
    shutil.copy(tmp_path / "plan.csv", tmp_path / "contact.csv")
    (tmp_path / "plan.csv").write_text(PLAN_HEADER + "\n")
    (tmp_path / "corpus").mkdir()
    for index in range(SHARD_COUNT):
        (tmp_path / "corpus" / f"shard-{index}").write_text(f"content {index}")
    try:
        cluster.start_nodes("gs-01", *GATEWAYS)
        cluster.run_command("archive-1", "put", tmp_path / "corpus", "corpus", "--each")
        yield cluster
    finally:
        cluster.kill_nodes(*cluster.processes)


def list_ids(transfers):
    return [transfer["id"] for transfer in transfers]


def list_pulls(cluster, gateway):
    return cluster.run_json(gateway, "status")["transfers"]


def deliver_pulls(cluster, last_pull):
    """Returns the contents of the inbox, in order."""
    cluster.run_command("archive-1", "plan", "load", cluster.directory / "contact.csv")
    cluster.start_nodes("sat-01")
    cluster.run_command("archive-1", "wait", last_pull["id"], "--timeout", 60)
    return [Path(file["path"]).read_text() for file in cluster.run_json("sat-01", "ls")["files"]]


def test_every_gateway_lists_the_waiting_pulls_and_keeps_their_content(cluster, tmp_path):
    pulls = cluster.run_json("archive-1", *PULL, "--idempotency-key", "run")["transfers"]
    assert len(pulls) == SHARD_COUNT
    cluster.wipe_node("archive-1")
    cluster.kill_nodes("archive-2")
    cluster.start_nodes(*GATEWAYS)
    for gateway in GATEWAYS:
        wait_until(lambda gateway=gateway: list_ids(list_pulls(cluster, gateway)) == list_ids(pulls))
        assert cluster.run_json(gateway, "status")["counts"]["queued"] == SHARD_COUNT
        last_pull = cluster.get_status(pulls[-1], gateway)
        assert (last_pull["name"], last_pull["reason_code"]) == ("corpus/shard-39", "waiting_for_predecessor")

    def read_pull_log():
        return b"".join(path.read_bytes() for path in (cluster.store / "pulls" / "sat-01").iterdir())

    wait_until(lambda: b"shard-7" in read_pull_log())
    assert b"shard-8" not in read_pull_log()

    (tmp_path / "corpus" / "shard-30").write_text("replaced")
    cluster.run_command("archive-2", "put", tmp_path / "corpus", "corpus", "--each")
    repeated = cluster.run_json("archive-2", *PULL, "--idempotency-key", "run")["transfers"]
    assert [index for index, pull in enumerate(repeated) if pull["id"] != pulls[index]["id"]] == [30]
    cluster.run_command("archive-2", "rm", "shards/corpus/shard-31")
    expected = [f"content {index}" for index in range(SHARD_COUNT)]
    assert deliver_pulls(cluster, repeated[30]) == [*expected, "replaced"]


def test_commands_apply_to_a_waiting_pull_and_no_request_overtakes_it(cluster):
    pulls = cluster.run_json("archive-1", *PULL)["transfers"]
    cluster.run_command("archive-2", "abandon", pulls[20]["id"])
    arguments = ("pull", "corpus/shard-0", "--stream", "data", "--to", "sat-01")
    (single_pull,) = cluster.run_json("archive-2", *arguments)["transfers"]
    expected = [f"content {index}" for index in (*range(20), *range(21, SHARD_COUNT), 0)]
    assert deliver_pulls(cluster, single_pull) == expected


def test_status_says_that_it_omits_waiting_pulls_while_the_store_is_unavailable(cluster):
    cluster.run_command("archive-1", *PULL)
    wait_until(lambda: len(list((cluster.store / "pulls" / "sat-01").iterdir())) == 2)
    cluster.store.rename(cluster.store.with_name("unmounted"))

    def has_noticed_outage(gateway):
        problems = cluster.run_json(gateway, "status")["problems"]
        return any(
            problem["kind"] == "store_empty" and example["node"] == gateway
            for problem in problems
            for example in problem["examples"]
        )

    # Until then, a gateway lists all of them from its cache.
    wait_until(lambda: all(map(has_noticed_outage, GATEWAYS)))
    status = cluster.run_json("archive-1", "status")
    assert status["counts"]["queued"] == SHARD_COUNT
    assert "are not listed" in status["warning"]


def test_gateway_logs_a_data_set_again_that_the_store_has_lost(cluster):
    pulls = cluster.run_json("archive-1", *PULL)["transfers"]
    wait_until(lambda: len(list((cluster.store / "pulls" / "sat-01").iterdir())) == 2)
    remove_path(cluster.store / "pulls")
    cluster.accept_rollback()
    assert deliver_pulls(cluster, pulls[-1]) == [f"content {index}" for index in range(SHARD_COUNT)]


def test_data_set_without_its_list_is_refused_and_blocks_nothing(cluster):
    cluster.run_command("archive-1", *PULL)
    wait_until(lambda: len(list((cluster.store / "pulls" / "sat-01").iterdir())) == 2)
    cluster.kill_nodes(*GATEWAYS)
    remove_path(cluster.store / "shard_lists")
    cluster.start_nodes(*GATEWAYS)
    arguments = ("pull", "corpus/shard-0", "--stream", "data", "--to", "sat-01")
    (single_pull,) = cluster.run_json("archive-1", *arguments)["transfers"]
    (refusal,) = cluster.run_json("archive-1", "status", "--state", "refused")["transfers"]
    assert refusal["reason"].startswith("32 pulls of this data set are refused")
    assert deliver_pulls(cluster, single_pull) == [f"content {index}" for index in (*range(8), 0)]


def test_decommission_fails_the_waiting_pulls(cluster):
    pulls = cluster.run_json("archive-1", *PULL)["transfers"]
    cluster.run_command("archive-1", "decommission", "sat-01")
    wait_until(lambda: cluster.run_json("archive-1", "status")["counts"]["failed"] == SHARD_COUNT)
    assert list_ids(cluster.run_json("archive-1", "status", "--state", "failed")["transfers"]) == list_ids(
        pulls
    )
    cluster.run_command("archive-1", "wait", pulls[-1]["id"], "--timeout", 60, expected_status=5)


def test_outcome_that_is_logged_again_keeps_its_content(cluster):
    request = (*PULL, "--idempotency-key", "run")
    pulls = cluster.run_json("archive-1", *request)["transfers"]
    log = cluster.store / "pulls" / "sat-01"
    wait_until(lambda: len(list(log.iterdir())) == 2)
    copy_path(log, cluster.directory / "backup")
    deliver_pulls(cluster, pulls[-1])
    for gateway in GATEWAYS:
        wait_until(
            lambda gateway=gateway: cluster.run_json(gateway, "status")["counts"]["visible"] == SHARD_COUNT
        )
    cluster.kill_nodes(*cluster.processes)
    remove_path(log)
    copy_path(cluster.directory / "backup", log)
    cluster.start_nodes(*GATEWAYS)
    cluster.accept_rollback()
    first_names = {path.name for path in (cluster.directory / "backup").iterdir()}
    wait_until(
        lambda: any(b"shard-7" in path.read_bytes() for path in log.iterdir() if path.name not in first_names)
    )
    for gateway in GATEWAYS:
        cluster.wipe_node(gateway)
    cluster.start_nodes(*GATEWAYS)
    wait_until(lambda: cluster.run_json("archive-1", "status")["counts"]["visible"] > 0)
    assert all(pull["sha256"] for pull in list_pulls(cluster, "archive-1"))
