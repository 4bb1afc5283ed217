"""A revoked token or a replaced key does not return, and a damaged key file is not loaded."""

import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest
from archive_cluster import archive_cluster  # noqa: F401
from lab_support import OBT_0_4_0, pause_process, run_obt, wait_until
from mixed_cluster import requires_old_release
from test_chain_order import add_second_station

pytestmark = pytest.mark.parametrize("archive_cluster", ["directory"], indirect=True)


@pytest.fixture
def cluster(archive_cluster):  # noqa: F811
    return archive_cluster


def create_token(cluster, node, name):
    return cluster.run_json(node, "token", "create", name, "--role", "admin")["token"]


def is_accepted(cluster, node, token):
    environment = {**os.environ, "OBT_TOKEN": token}
    return cluster.run_command(node, "status", env=environment, expected_status=None).returncode == 0


def restart_with_log(cluster, node, **options):
    """Returns the path of the node's log."""
    if node in cluster.processes:
        cluster.kill_nodes(node)
    path = cluster.directory / f"{node}.log"
    with path.open("w") as log:
        cluster.processes[node] = cluster.start_command(node, "serve", stdout=log, stderr=log, **options)
    wait_until(lambda: cluster.is_serving(node))
    return path


@pytest.mark.parametrize("node", ["archive-1", "sat-01"])
def test_revoked_token_stays_invalid_on_an_old_disk(cluster, tmp_path, node):
    token = create_token(cluster, node, "revoked")
    cluster.publish_file("a")
    cluster.kill_nodes(node)
    shutil.copytree(cluster.get_data_directory(node), tmp_path / "old")
    log = restart_with_log(cluster, node)
    wait_until(lambda: "event=disk_remembered witness=gs-01" in log.read_text())
    assert is_accepted(cluster, node, token)
    cluster.run_command(node, "token", "revoke", "revoked")
    cluster.wipe_node(node)
    (tmp_path / "old").rename(cluster.get_data_directory(node))
    cluster.start_nodes(node)
    wait_until(lambda: "disk_rolled_back" in cluster.list_problem_kinds(node))
    assert not is_accepted(cluster, node, token)

    new_token = create_token(cluster, node, "new")
    cluster.publish_file("b")
    cluster.kill_nodes(node)
    cluster.start_nodes(node)
    assert not is_accepted(cluster, node, token)
    assert is_accepted(cluster, node, new_token)


def test_token_of_a_new_disk_stays_valid(cluster):
    log = restart_with_log(cluster, "sat-01")
    wait_until(lambda: "event=disk_remembered witness=gs-01" in log.read_text())
    cluster.wipe_node("sat-01")
    pause_process(cluster.processes["gs-01"].pid)
    cluster.start_nodes("sat-01")
    token = create_token(cluster, "sat-01", "job")
    restart_with_log(cluster, "sat-01")
    cluster.processes["gs-01"].send_signal(signal.SIGCONT)
    wait_until(lambda: "disk_replaced" in cluster.list_problem_kinds("sat-01"))
    assert is_accepted(cluster, "sat-01", token)


def test_replaced_keys_are_synced_by_keygen_and_by_the_node(cluster, tmp_path, preload_library):
    trace = tmp_path / "trace"
    environment = {**os.environ, "LD_PRELOAD": str(preload_library), "OBT_TEST_SYNC_TRACE": str(trace)}
    keys = cluster.directory / "keys"
    shutil.rmtree(keys / "gs-01")
    run_obt("keygen", "--cluster", cluster.cluster_file, env=environment)
    events = trace.read_text().splitlines()
    for name in ("gs-01/secret_keys", "gs-01/api_token", "gs-01/public_keys", "sat-01/public_keys"):
        index = events.index(f"rename {keys / name}.tmp")
        assert f"sync {keys / name}.tmp" in events[:index]
        assert {f"sync {keys / Path(name).parent}", f"sync {keys}"} <= set(events[index:])

    trace.unlink()
    restart_with_log(cluster, "gs-01", env=environment)
    names = ("gs-01/secret_keys", "gs-01/public_keys", "gs-01/api_token", "gs-01", "")
    assert {f"sync {keys / name}" for name in names} <= set(trace.read_text().splitlines())


def test_truncated_public_keys_cut_off_no_peer(cluster):
    log = restart_with_log(cluster, "sat-01")
    path = cluster.directory / "keys/sat-01/public_keys"
    path.write_text("".join(path.read_text().splitlines(keepends=True)[:3]))  # Up to its own key.
    cluster.processes["sat-01"].send_signal(signal.SIGHUP)
    wait_until(lambda: "reloaded" in log.read_text())
    assert "lacks the key of node gs-01" in log.read_text()
    assert cluster.publish_file("a")["state"] == "visible"


@pytest.mark.parametrize("is_removal_distributed", [False, True])
def test_stolen_key_is_replaced_although_another_node_was_removed(cluster, is_removal_distributed):
    cluster.configure_nodes({"sat-01": 1, "gs-01": 11, "archive-1": 21, "gs-02": 12})
    cluster.start_nodes("gs-01", "archive-1")
    text = cluster.cluster_file.read_text()
    cluster.cluster_file.write_text(text[: text.rindex("[[nodes]]")])
    shutil.rmtree(cluster.directory / "keys/gs-01")
    cluster.run_tool("keygen")
    if not is_removal_distributed:
        cluster.cluster_file.write_text(text)
    cluster.processes["archive-1"].send_signal(signal.SIGHUP)
    wait_until(lambda: "reload_failed" in cluster.list_problem_kinds())
    cluster.kill_nodes("gs-01")
    cluster.start_nodes("gs-01", "sat-01")
    cluster.publish_file("a")  # The gateway has the new key instead of the stolen one.


def wait_for_witnesses(log, *witnesses):
    wait_until(lambda: all(f"event=disk_remembered witness={name}" in log.read_text() for name in witnesses))


def test_revocation_alone_makes_a_snapshot_old(cluster, tmp_path):
    cluster.kill_nodes("sat-01")
    wait_for_witnesses(restart_with_log(cluster, "archive-1"), "gs-01")
    token = create_token(cluster, "archive-1", "revoked")
    pause_process(cluster.processes["archive-1"].pid)
    shutil.copytree(cluster.get_data_directory("archive-1"), tmp_path / "snapshot")
    cluster.processes["archive-1"].send_signal(signal.SIGCONT)
    cluster.run_command("archive-1", "token", "revoke", "revoked")
    cluster.run_command("gs-01", "drain", "--timeout", 60)  # A round trip that follows the gateway's report.
    cluster.wipe_node("archive-1")
    (tmp_path / "snapshot").rename(cluster.get_data_directory("archive-1"))
    cluster.start_nodes("archive-1")
    wait_until(lambda: not is_accepted(cluster, "archive-1", token))


def test_image_from_before_the_first_contact_is_older_than_the_next_disk(cluster, tmp_path):
    cluster.wipe_node("sat-01")
    cluster.kill_nodes("gs-01")
    log = restart_with_log(cluster, "sat-01")
    token = create_token(cluster, "sat-01", "old")
    cluster.submit_file("a")  # Commits the disk's identity.
    cluster.kill_nodes("sat-01")
    shutil.copytree(cluster.get_data_directory("sat-01"), tmp_path / "image")
    cluster.start_nodes("gs-01")
    for _ in range(2):
        restart_with_log(cluster, "sat-01")
        wait_for_witnesses(log, "gs-01", "archive-1")
        cluster.wipe_node("sat-01")
    (tmp_path / "image").rename(cluster.get_data_directory("sat-01"))
    cluster.start_nodes("sat-01")
    wait_until(lambda: not is_accepted(cluster, "sat-01", token))


def test_token_of_a_new_disk_stays_valid_if_its_first_witness_is_new(cluster):
    cluster.configure_nodes({"sat-01": 1, "gs-01": 11, "gs-02": 12, "archive-1": 21})
    plan = cluster.directory / "plan.csv"
    plan.write_text(plan.read_text() + plan.read_text().splitlines()[1].replace("gs-01", "gs-02"))
    cluster.start_nodes("gs-01")
    wait_for_witnesses(restart_with_log(cluster, "sat-01"), "gs-01")
    pause_process(cluster.processes["gs-01"].pid)
    cluster.wipe_node("sat-01")
    cluster.start_nodes("sat-01")
    token = create_token(cluster, "sat-01", "job")
    log = restart_with_log(cluster, "sat-01")
    cluster.start_nodes("gs-02")
    wait_for_witnesses(log, "gs-02")
    cluster.processes["gs-01"].send_signal(signal.SIGCONT)
    wait_until(lambda: "disk_replaced" in cluster.list_problem_kinds("sat-01"))
    assert is_accepted(cluster, "sat-01", token)


def test_token_of_a_new_disk_stays_valid_if_its_clock_was_behind(cluster):
    wait_for_witnesses(restart_with_log(cluster, "sat-01"), "gs-01")
    cluster.wipe_node("sat-01")
    pause_process(cluster.processes["gs-01"].pid)
    cluster.start_nodes("sat-01", clock_offset_s=-86_400)
    token = create_token(cluster, "sat-01", "job")
    push = cluster.submit_file("a")  # Commits the disk's identity.
    restart_with_log(cluster, "sat-01")
    cluster.processes["gs-01"].send_signal(signal.SIGCONT)
    wait_until(lambda: "disk_replaced" in cluster.list_problem_kinds("sat-01"))
    wait_until(lambda: cluster.get_status(push, "sat-01")["state"] in ("visible", "recovered"))
    assert is_accepted(cluster, "sat-01", token)


@pytest.mark.parametrize(
    ("is_overwritten", "skipped_names", "copy_function"),
    [
        (False, [], shutil.copy2),
        (True, [], shutil.copy2),
        pytest.param(True, ["node_id"], shutil.copy2, id="rsync"),
        pytest.param(True, ["node_id"], shutil.copy, id="without timestamps"),
    ],
)
def test_revoked_token_stays_invalid_on_a_copy_of_a_disk_that_had_no_contact(
    cluster, tmp_path, is_overwritten, skipped_names, copy_function
):
    cluster.kill_nodes("sat-01")
    for node in ("gs-01", "archive-1"):
        cluster.wipe_node(node)
    shutil.rmtree(cluster.get_data_directory("sat-01"))
    cluster.start_nodes("sat-01", clock_offset_s=86_400)
    token = create_token(cluster, "sat-01", "revoked")
    cluster.run_command("sat-01", "events")  # Waits for the pending commit.
    cluster.kill_nodes("sat-01")
    shutil.copytree(cluster.get_data_directory("sat-01"), tmp_path / "image")
    cluster.start_nodes("sat-01")
    cluster.run_command("sat-01", "token", "revoke", "revoked")
    cluster.kill_nodes("sat-01")
    cluster.get_data_directory("sat-01").rename(tmp_path / "original")
    cluster.start_nodes("gs-01")
    wait_for_witnesses(restart_with_log(cluster, "sat-01"), "gs-01")
    cluster.wipe_node("sat-01")
    if is_overwritten:
        (tmp_path / "original").rename(cluster.get_data_directory("sat-01"))
    shutil.copytree(
        tmp_path / "image",
        cluster.get_data_directory("sat-01"),
        dirs_exist_ok=True,
        ignore=lambda *_: skipped_names,
        copy_function=copy_function,
    )
    wait_for_witnesses(restart_with_log(cluster, "sat-01"), "gs-01")
    assert not is_accepted(cluster, "sat-01", token)


def test_disk_is_old_each_time_that_it_returns(cluster, tmp_path):
    directory = cluster.get_data_directory("sat-01")

    def swap_disks():
        cluster.kill_nodes("sat-01")
        directory.rename(tmp_path / "removed")
        (tmp_path / "spare").rename(directory)
        (tmp_path / "removed").rename(tmp_path / "spare")
        wait_for_witnesses(restart_with_log(cluster, "sat-01"), "gs-01", "archive-1")

    (tmp_path / "spare").mkdir()
    wait_for_witnesses(restart_with_log(cluster, "sat-01"), "gs-01", "archive-1")
    for name in ("first", "second"):
        token = create_token(cluster, "sat-01", name)
        swap_disks()
        swap_disks()
        assert not is_accepted(cluster, "sat-01", token)


def test_disk_keeps_its_tokens_if_a_station_remembers_a_much_older_disk(cluster):
    add_second_station(cluster)
    cluster.start_nodes("gs-01")
    wait_for_witnesses(restart_with_log(cluster, "sat-01"), "gs-01")
    pause_process(cluster.processes["gs-01"].pid)
    cluster.wipe_node("sat-01")
    cluster.start_nodes("gs-02")
    wait_for_witnesses(restart_with_log(cluster, "sat-01"), "gs-02")
    token = create_token(cluster, "sat-01", "job")
    cluster.submit_file("a")  # Commits the witness's answer.
    cluster.kill_nodes("sat-01")
    os.utime(cluster.get_data_directory("sat-01") / "node_id")  # As `chown -R` does, this changes its ctime.
    cluster.start_nodes("sat-01")
    cluster.processes["gs-01"].send_signal(signal.SIGCONT)
    wait_until(lambda: "disk_replaced" in cluster.list_problem_kinds("sat-01"))
    assert is_accepted(cluster, "sat-01", token)


def test_tokens_survive_a_rename_but_not_a_restore_of_their_file(cluster, tmp_path):
    cluster.kill_nodes("gs-01")
    directory = cluster.get_data_directory("sat-01")
    token = create_token(cluster, "sat-01", "job")
    cluster.kill_nodes("sat-01")
    directory.rename(tmp_path / "renamed")
    directory.symlink_to(tmp_path / "renamed")
    for _ in range(2):
        restart_with_log(cluster, "sat-01")
        assert is_accepted(cluster, "sat-01", token)

    shutil.copy2(directory / "api_tokens", tmp_path / "backup")
    restart_with_log(cluster, "sat-01")
    cluster.run_command("sat-01", "token", "revoke", "job")
    cluster.kill_nodes("sat-01")
    shutil.copy2(tmp_path / "backup", directory / "api_tokens")
    assert "name=job cause=copied_file" in restart_with_log(cluster, "sat-01").read_text()
    new_token = create_token(cluster, "sat-01", "new")
    restart_with_log(cluster, "sat-01")
    assert not is_accepted(cluster, "sat-01", token)
    assert is_accepted(cluster, "sat-01", new_token)


def test_revoked_token_stays_invalid_on_a_copy_of_a_disk_that_met_only_a_station(cluster, tmp_path):
    add_second_station(cluster)
    for node in ("sat-01", "gs-01", "archive-1"):  # They may have met already.
        shutil.rmtree(cluster.get_data_directory(node))
    cluster.start_nodes("gs-01")
    wait_for_witnesses(restart_with_log(cluster, "sat-01"), "gs-01")
    token = create_token(cluster, "sat-01", "revoked")
    cluster.submit_file("a")  # Commits the witness's answer.
    cluster.kill_nodes("sat-01", "gs-01")
    shutil.copytree(cluster.get_data_directory("sat-01"), tmp_path / "backup")
    cluster.start_nodes("sat-01")
    cluster.run_command("sat-01", "token", "revoke", "revoked")
    cluster.wipe_node("sat-01")
    cluster.start_nodes("gs-02", "archive-1")
    wait_for_witnesses(restart_with_log(cluster, "sat-01"), "gs-02", "archive-1")
    cluster.wipe_node("sat-01")
    (tmp_path / "backup").rename(cluster.get_data_directory("sat-01"))
    wait_for_witnesses(restart_with_log(cluster, "sat-01"), "gs-02", "archive-1")
    assert not is_accepted(cluster, "sat-01", token)


@pytest.mark.parametrize(
    "restore_script",
    [
        "cp -a backup/. data/",
        "cp backup/api_tokens data/",
        "rm -r data/* && cp -r backup/. data/",
        "tar -C backup -cf - . | tar -C data/ -xf -",
        "cp -p backup/api_tokens data/ && chown -R $(id -u) data/",
    ],
)
def test_restore_by_any_copy_revokes_tokens(cluster, tmp_path, restore_script):
    cluster.kill_nodes("gs-01")
    token = create_token(cluster, "sat-01", "job")
    cluster.kill_nodes("sat-01")
    (tmp_path / "restore").mkdir()
    (tmp_path / "restore/data").symlink_to(cluster.get_data_directory("sat-01"))
    backup_script = "cp -a data/. backup && chown -R $(id -u) data/"
    subprocess.run(backup_script, shell=True, cwd=tmp_path / "restore", check=True)
    restart_with_log(cluster, "sat-01")
    assert is_accepted(cluster, "sat-01", token)
    cluster.run_command("sat-01", "token", "revoke", "job")
    cluster.kill_nodes("sat-01")
    subprocess.run(restore_script, shell=True, cwd=tmp_path / "restore", check=True)
    restart_with_log(cluster, "sat-01")
    assert not is_accepted(cluster, "sat-01", token)


def create_token_with_old_release(cluster):
    """Gives sat-01 a new data directory of 0.4.0, and stops every node."""
    cluster.kill_nodes(*cluster.processes)
    shutil.rmtree(cluster.get_data_directory("sat-01"))
    restart_with_log(cluster, "sat-01", binary=OBT_0_4_0)
    token = create_token(cluster, "sat-01", "job")
    cluster.kill_nodes("sat-01")
    time.sleep(0.02)  # A copy's birth time must exceed its mtime.
    return token


@requires_old_release
@pytest.mark.parametrize(
    "restore_script",
    [
        "cp -p backup/api_tokens data/",
        "cp -a backup/. data/",
        "cp backup/api_tokens data/",
        "rm -r data/* && cp -a backup/. data/",
    ],
)
def test_backup_of_release_0_4_0_restores_no_revoked_token(cluster, tmp_path, restore_script):
    token = create_token_with_old_release(cluster)
    (tmp_path / "restore").mkdir()
    (tmp_path / "restore/data").symlink_to(cluster.get_data_directory("sat-01"))
    subprocess.run("cp -a data/. backup", shell=True, cwd=tmp_path / "restore", check=True)
    restart_with_log(cluster, "sat-01")
    assert is_accepted(cluster, "sat-01", token)
    cluster.run_command("sat-01", "token", "revoke", "job")
    cluster.kill_nodes("sat-01")
    subprocess.run(restore_script, shell=True, cwd=tmp_path / "restore", check=True)
    restart_with_log(cluster, "sat-01")
    assert not is_accepted(cluster, "sat-01", token)


@requires_old_release
def test_token_of_release_0_4_0_survives_a_move_before_the_upgrade(cluster, tmp_path):
    token = create_token_with_old_release(cluster)
    cluster.get_data_directory("sat-01").rename(tmp_path / "original")
    shutil.copytree(tmp_path / "original", cluster.get_data_directory("sat-01"))
    for _ in range(2):
        restart_with_log(cluster, "sat-01")
        assert is_accepted(cluster, "sat-01", token)
