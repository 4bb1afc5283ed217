"""--keep-latest of push and watch."""

import os
import time

import pytest
from backup_support import flip_bit
from command_support import (
    FUTURE_CONTACT,
    get_token_header,
    list_transfers,
    open_connection,
    push_path,
    write_random_file,
)
from lab_support import run_obt, wait_until

CHECKPOINT_BYTES = 1_000_000
SMALL_STORAGE = {"sat-01": "storage_bytes = 2500000"}


def push_step(cluster, directory, step, *arguments, size_bytes=CHECKPOINT_BYTES, **options):
    return push_path(
        cluster, write_random_file(directory / f"step-{step}", size_bytes), *arguments, **options
    )


def list_states(cluster, node="sat-01"):
    return [transfer["state"] for transfer in list_transfers(cluster, node)]


def get_storage(cluster):
    return cluster.run_json("sat-01", "status")["storage"]


def interrupt_upload(cluster, condition):
    """Sends all but the last byte of a push with keep_latest=1, and disconnects once condition() is true."""
    upload = open_connection(cluster, "sat-01")
    headers = get_token_header(cluster, "sat-01") | {"Content-Length": str(CHECKPOINT_BYTES + 1)}
    target = "/v1/pushes?stream=checkpoints&name=x&keep_latest=1"
    upload.request("POST", target, os.urandom(CHECKPOINT_BYTES), headers)
    wait_until(condition)
    upload.close()


def test_newest_pushes_take_the_space_of_stale_ones(archive_settings, start_cluster, tmp_path):
    cluster = start_cluster(settings=archive_settings, node_settings=SMALL_STORAGE)
    cluster.run_command("sat-01", "inhibit")
    push_step(cluster, tmp_path, 0, stream="other", size_bytes=100)
    transfers = [push_step(cluster, tmp_path, step, "--keep-latest", 2) for step in range(1, 6)]
    assert list_states(cluster) == ["queued", *["abandoned"] * 3, "queued", "queued"]

    cluster.run_command("sat-01", "inhibit", "--cancel")
    cluster.run_command("archive-1", "wait", transfers[-1]["id"], "--timeout", 60)
    files = cluster.run_json("archive-1", "ls", "sat-01/checkpoints")["files"]
    assert [file["name"] for file in files] == ["step-4", "step-5"]
    for node in ("sat-01", "archive-1"):
        assert cluster.run_json(node, "status", transfers[0]["id"])["reason_code"] == "superseded"


def test_push_that_is_not_accepted_abandons_nothing(start_cluster, tmp_path):
    cluster = start_cluster(contacts=FUTURE_CONTACT, node_settings=SMALL_STORAGE)
    push_step(cluster, tmp_path, 1)
    push_step(cluster, tmp_path, 2, "--idempotency-key", "second")
    push_path(cluster, tmp_path / "step-2", "--idempotency-key", "second", "--keep-latest", 1)
    push_step(cluster, tmp_path, 3, expected_status=3)
    push_step(cluster, tmp_path, 4, "--keep-latest", 2, size_bytes=2_000_000, expected_status=3)
    push_step(
        cluster,
        tmp_path,
        5,
        "--keep-latest",
        1,
        "--deadline",
        "1s",
        "--if-infeasible",
        "refuse",
        expected_status=3,
    )
    cluster.run_command(
        "sat-01", "push", tmp_path / "step-1", "--stream", "s", "--keep-latest", 0, expected_status=2
    )
    interrupt_upload(cluster, lambda: get_storage(cluster)["used_bytes"] > 2_500_000)
    wait_until(lambda: get_storage(cluster)["used_bytes"] < 2_500_000)
    assert list_states(cluster)[:2] == ["queued", "queued"]


def test_full_disk_refuses_an_upload_and_abandons_nothing(set_disk_capacity, start_cluster, tmp_path):
    cluster = start_cluster(contacts=FUTURE_CONTACT)
    set_disk_capacity(cluster, "sat-01", 2_600_000)
    wait_until(lambda: get_storage(cluster)["capacity_bytes"] <= 2_600_000)
    for step in (1, 2):
        push_step(cluster, tmp_path, step)
    # Abandoning the oldest push would make room, but the upload might then fail.
    push_step(cluster, tmp_path, 3, "--keep-latest", 1, expected_status=3)
    assert list_states(cluster) == ["queued", "queued", "refused"]
    push_step(cluster, tmp_path, 4, "--keep-latest", 1, size_bytes=100_000)
    assert list_states(cluster) == ["abandoned", "abandoned", "refused", "queued"]


def test_stale_pushes_free_their_space_after_a_restart(start_cluster, tmp_path):
    cluster = start_cluster(node_settings=SMALL_STORAGE)
    cluster.run_command("sat-01", "inhibit")
    for step in (1, 2):
        push_step(cluster, tmp_path, step)
    cluster.kill_node("sat-01")
    cluster.restart_node("sat-01")
    transfer = push_step(cluster, tmp_path, 3, "--keep-latest", 1)
    wait_until(lambda: cluster.run_json("sat-01", "status")["storage"]["used_bytes"] < 1_500_000)
    cluster.run_command("sat-01", "inhibit", "--cancel")
    cluster.run_command("sat-01", "wait", transfer["id"], "--timeout", 60)
    wait_until(lambda: list_states(cluster) == ["abandoned", "abandoned", "visible"])


def test_push_under_way_finishes(start_cluster, tmp_path):
    cluster = start_cluster(contacts=["sat-01,gs-01,0,3600,10,10,0,10,1"])
    first = push_step(cluster, tmp_path, 1, "--keep-latest", 1, size_bytes=4_000_000)
    wait_until(lambda: cluster.run_json("sat-01", "status", first["id"])["custody_bytes"] > 0)
    cluster.run_command("sat-01", "inhibit")
    last = [push_step(cluster, tmp_path, step, "--keep-latest", 1, size_bytes=1000) for step in (2, 3)][-1]
    cluster.run_command("sat-01", "inhibit", "--cancel")
    cluster.run_command("archive-1", "wait", last["id"], "--timeout", 60)
    assert list_states(cluster, "archive-1") == ["visible", "abandoned", "visible"]


def test_missed_pass_does_not_start_every_push(start_cluster, tmp_path):
    cluster = start_cluster(
        contacts=FUTURE_CONTACT, plan=["sat-01,gs-01,0,3600,200,50"], node_settings=SMALL_STORAGE
    )
    for step in range(5):
        wait_until(
            lambda step=step: (
                push_step(cluster, tmp_path, step, "--keep-latest", 1, expected_status=None)["state"]
                != "refused"
            )
        )


def test_pushes_that_were_sent_without_an_uplink_stay(start_cluster, tmp_path):
    cluster = start_cluster(contacts=["sat-01,gs-01,0,3600,10,0,0,10,1"], plan=["sat-01,gs-01,0,3600,10,10"])
    push_step(cluster, tmp_path, 1, size_bytes=1000)
    second = push_step(cluster, tmp_path, 2, size_bytes=20_000_000)

    wait_until(
        lambda: any(
            transfer["id"] == second["id"] and transfer["custody_bytes"] > 0
            for transfer in list_transfers(cluster, "gs-01")
        )
    )
    cluster.run_command("sat-01", "inhibit")
    time.sleep(2)  # Until nothing is in flight.
    push_step(cluster, tmp_path, 3, "--keep-latest", 1, size_bytes=1000)
    assert not {"superseded", "abandonment_requested"} & {
        transfer["reason_code"] for transfer in list_transfers(cluster, "sat-01")
    }


def test_pushes_that_were_sent_blind_do_not_block_a_full_disk(set_disk_capacity, start_cluster, tmp_path):
    cluster = start_cluster(contacts=["sat-01,gs-01,0,3600,50,0,0,10,1"], plan=["sat-01,gs-01,0,3600,50,10"])
    for step in range(1, 6):
        push_step(cluster, tmp_path, step, "--keep-latest", 1)
        wait_until(lambda step=step: len(list_transfers(cluster, "archive-1", "--state", "visible")) == step)
    cluster.run_command("sat-01", "inhibit")
    time.sleep(2)  # Until nothing is in flight.
    set_disk_capacity(cluster, "sat-01", 5_600_000)
    wait_until(lambda: get_storage(cluster)["capacity_bytes"] <= 5_600_000)
    push_step(cluster, tmp_path, 6, "--keep-latest", 1)
    assert list_transfers(cluster, "sat-01")[4]["reason_code"] not in ("superseded", "abandonment_requested")


def test_blind_pushes_survive_a_restart_and_a_refused_push(start_cluster, tmp_path):
    cluster = start_cluster(
        contacts=["sat-01,gs-01,0,3600,50,0,0,10,1"],
        plan=["sat-01,gs-01,0,3600,50,10"],
        node_settings=SMALL_STORAGE,
    )
    for step in range(1, 5):
        push_step(cluster, tmp_path, step, size_bytes=100_000)
    wait_until(lambda: len(list_transfers(cluster, "archive-1", "--state", "visible")) == 4)
    cluster.run_command("sat-01", "inhibit")
    time.sleep(2)  # Until nothing is in flight.
    push_step(cluster, tmp_path, 5, "--keep-latest", 1, size_bytes=2_450_000, expected_status=3)
    cluster.kill_node("sat-01")
    cluster.restart_node("sat-01")
    push_step(cluster, tmp_path, 6, "--keep-latest", 1, size_bytes=1000)
    assert "abandoned" not in list_states(cluster)


def test_only_a_later_step_of_the_same_job_supersedes_a_step(start_cluster, tmp_path):
    cluster = start_cluster(contacts=FUTURE_CONTACT)
    labels = [
        "--group=g --step=5 --run-id=a --lineage=a",
        "--group=other --step=6",
        "--group=g --step=7 --run-id=b --lineage=b --attempt=1",
        "--group=g --step=4 --run-id=a --lineage=a",
        "",
    ]
    outbox = tmp_path / "outbox"

    def submit_step(index, label):
        options = [*label.split(), "--keep-latest", 1]
        push_step(cluster, tmp_path, index, *options, size_bytes=1000)
        return run_obt("commit", tmp_path / f"step-{index}", "--outbox", outbox, *options).stdout.count(
            "superseded"
        )

    assert [submit_step(index, label) for index, label in enumerate(labels)] == [0] * 5
    assert list_states(cluster) == ["queued"] * 5
    assert submit_step(5, "--group=g --step=1 --run-id=c --lineage=c,a --attempt=1") == 3
    assert list_states(cluster) == ["abandoned", "queued", "queued", "abandoned", "abandoned", "queued"]


@pytest.mark.parametrize("damaged_name", ["record", "data"])
def test_damaged_outbox_entry_supersedes_nothing(start_cluster, tmp_path, damaged_name):
    cluster = start_cluster(contacts=FUTURE_CONTACT)
    cluster.kill_node("sat-01")
    outbox = tmp_path / "outbox"
    for step in 1, 2, 3:
        run_obt("commit", write_random_file(tmp_path / f"step-{step}"), "--outbox", outbox)
    flip_bit(outbox / "entries/00000003" / damaged_name)
    drain_options = ["--outbox", "--stream=s", "--keep-latest=1", "--once", "--timeout=1s"]
    cluster.run_command("sat-01", "watch", outbox, *drain_options, expected_status=None)
    assert [path.parent.name for path in sorted(outbox.glob("entries/*/data"))] == ["00000002", "00000003"]


def test_watch_keeps_the_latest_checkpoint(start_cluster, tmp_path):
    cluster = start_cluster(contacts=FUTURE_CONTACT)
    for step in range(3):
        write_random_file(tmp_path / f"output/step-{step}/weights")
        (tmp_path / f"output/step-{step}/done").touch()
    cluster.run_command(
        "sat-01",
        "watch",
        tmp_path / "output",
        "--marker",
        "done",
        "--stream",
        "s",
        "--keep-latest",
        1,
        "--once",
    )
    assert list_states(cluster) == ["abandoned", "abandoned", "queued"]
