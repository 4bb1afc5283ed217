"""obt commit, obt outbox and obt watch --outbox."""

import json
import os
import random
import shutil
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from command_support import FUTURE_CONTACT, list_transfers, read_tree, write_random_file
from lab_support import run_obt, start_obt, wait_until


@pytest.fixture
def outbox(tmp_path):
    return tmp_path / "outbox"


def write_checkpoint(path, size_bytes=100_000):
    for name in ("model.bin", "ranks/0.bin"):
        write_random_file(path / name, size_bytes)
    return read_tree(path)


def commit_path(path, outbox, *arguments, **options):
    result = run_obt("commit", path, "--outbox", outbox, "--json", *arguments, **options)
    return [(event["event"], event["index"]) for event in map(json.loads, result.stdout.splitlines())]


def list_entries(outbox):
    entries = json.loads(run_obt("outbox", "list", outbox, "--json").stdout)["entries"]
    return [(entry["name"], entry["state"]) for entry in entries]


def drain_outbox(cluster, outbox, *arguments, stream="s", **options):
    return cluster.run_command(
        "sat-01", "watch", outbox, "--outbox", "--stream", stream, "--once", *arguments, **options
    )


def start_drainer(cluster, outbox, *arguments):
    return cluster.start_command(
        "sat-01",
        "watch",
        outbox,
        "--outbox",
        "--stream",
        "s",
        "--until-eof",
        *arguments,
        stdin=subprocess.PIPE,
    )


def finish_drainer(drainer):
    drainer.communicate(timeout=60)
    return drainer.returncode


def read_archive(cluster):
    """Returns the name and content of each push, in order."""
    paths = [
        Path(cluster.run_json("sat-01", "wait", transfer["id"], "--timeout", 60)["path"])
        for transfer in list_transfers(cluster, "sat-01")
    ]
    return [(path.name, read_tree(path) if path.is_dir() else path.read_bytes()) for path in paths]


def test_archives_rotated_checkpoints_that_were_committed_while_the_node_was_down(cluster, tmp_path, outbox):
    cluster.kill_node("sat-01")
    expected = []
    for step in (1, 2, 3):
        path = tmp_path / f"step-{step}"
        expected.append((path.name, write_checkpoint(path)))
        assert commit_path(path, outbox) == [("captured", step), ("committed", step)]
        assert (path / "model.bin").stat().st_nlink == 2
        shutil.rmtree(path)
    assert "entry 1 (step-1) is blocked" in drain_outbox(cluster, outbox, expected_status=1).stderr
    assert list_entries(outbox) == [("step-1", "blocked"), ("step-2", "committed"), ("step-3", "committed")]
    drainer = start_drainer(cluster, outbox, "--timeout", 60)
    cluster.restart_node("sat-01")
    assert finish_drainer(drainer) == 0
    assert read_archive(cluster) == expected
    assert list_entries(outbox) == []


def test_commits_members_under_another_name_and_each_version_of_a_reused_name(cluster, tmp_path):
    output = tmp_path / "output"
    outbox = output / "outbox"
    expected = []
    for _ in range(2):
        expected.append(("last.ckpt", write_random_file(output / "last.ckpt").read_bytes()))
        commit_path(output / "last.ckpt", outbox)
    expected.append(("empty-1", write_random_file(output / "empty-1", 0).read_bytes()))
    commit_path(output / "empty-1", outbox)
    tree = write_checkpoint(output)
    commit_path(output, outbox, "--member", "ranks", "--member", "model.bin", "--name", "final")
    members = ("model.bin", "ranks")
    expected.append(("final", {path: content for path, content in tree.items() if path.parts[0] in members}))
    result = drain_outbox(cluster, outbox, "--json")
    assert [json.loads(line)["outbox_index"] for line in result.stdout.splitlines()] == [1, 2, 3, 4]
    assert read_archive(cluster) == expected


def test_member_may_be_a_path_below_a_child(cluster, tmp_path, outbox):
    for name in "a/b/1", "a/b/2", "a/b2", "a/c/1", "d/1", "e":
        write_random_file(tmp_path / "last" / name)
    commit_path(tmp_path / "last", outbox, "--member=a/b", "--member=d/1")
    drain_outbox(cluster, outbox)
    [(_, tree)] = read_archive(cluster)
    assert sorted(map(str, tree)) == ["a", "a/b", "a/b/1", "a/b/2", "d", "d/1"]


def test_overwritten_entry_is_reported_and_blocks_no_later_one(cluster, tmp_path, outbox):
    write_checkpoint(tmp_path / "step-1")
    commit_path(tmp_path / "step-1", outbox)
    write_random_file(tmp_path / "step-1/ranks/0.bin")
    assert f"obt outbox discard {outbox} 1" in drain_outbox(cluster, outbox, expected_status=5).stderr
    assert "differs from the commit" in run_obt("outbox", "list", outbox).stdout
    assert list_transfers(cluster, "sat-01") == []

    tree = write_checkpoint(tmp_path / "step-2")
    commit_path(tmp_path / "step-2", outbox)

    assert "entry 1 (step-1) is not pushed" in drain_outbox(cluster, outbox, expected_status=5).stderr
    assert read_archive(cluster) == [("step-2", tree)]
    assert read_tree(outbox / "damaged/00000001") == read_tree(tmp_path / "step-1")
    drain_outbox(cluster, outbox)


def test_discard_lets_a_running_drainer_finish(cluster, tmp_path, outbox):
    commit_path(write_random_file(tmp_path / "step-1"), outbox)
    write_random_file(tmp_path / "step-1")
    drainer = start_drainer(cluster, outbox)
    run_obt("outbox", "discard", outbox, 1)
    wait_until(lambda: list_entries(outbox) == [])
    assert finish_drainer(drainer) == 0


def test_small_file_may_be_overwritten_after_its_commit(cluster, tmp_path, outbox):
    tree = write_checkpoint(tmp_path / "step-1", size_bytes=1000)
    commit_path(tmp_path / "step-1", outbox)
    write_checkpoint(tmp_path / "step-1", size_bytes=1000)
    drain_outbox(cluster, outbox)
    assert read_archive(cluster) == [("step-1", tree)]


@pytest.mark.parametrize("is_killed", [False, True], ids=["end_of_input", "killed"])
def test_unconfirmed_commit_follows_its_option(cluster, tmp_path, outbox, is_killed):
    cases = [("check", False), ("check", True), ("commit", True), ("ungroup", False)]
    for step, (action, adds_file) in enumerate(cases, start=1):
        write_checkpoint(path := tmp_path / f"step-{step}")
        options = ["--hold", f"--if-unconfirmed={action}", "--group=g", f"--step={step}"]
        with start_obt("commit", path, "--outbox", outbox, *options, stdin=subprocess.PIPE) as commit:
            wait_until((outbox / f"entries/{step:08}/held").exists)
            if adds_file:
                (path / "late").touch()
            commit.kill() if is_killed else commit.communicate()
    drain_outbox(cluster, outbox)
    expected_names = ["step-1", *["weights-only-step-2"] * is_killed, "step-3", "weights-only-step-4"]
    assert [name for name, _ in read_archive(cluster)] == expected_names
    assert [step["step"] for step in cluster.run_json("archive-1", "ls", "groups/g")["steps"]] == [1, 3]


def test_entry_keeps_its_modes_after_a_chmod_of_the_source(cluster, tmp_path, outbox):
    source = tmp_path / "step-1"
    tree = write_checkpoint(source)
    (source / "model.bin").chmod(0o755)
    commit_path(source, outbox)
    (source / "model.bin").chmod(0o644)
    (source / "ranks/0.bin").chmod(0o755)
    drain_outbox(cluster, outbox)
    assert read_archive(cluster) == [("step-1", tree)]
    archived_path = Path(list_transfers(cluster, "sat-01")[0]["path"])
    assert [os.access(archived_path / name, os.X_OK) for name in ("model.bin", "ranks/0.bin")] == [
        True,
        False,
    ]


def test_weights_supersede_each_other_in_a_stream_without_resumable_checkpoints(
    start_cluster, tmp_path, outbox
):
    cluster = start_cluster(contacts=FUTURE_CONTACT)
    for step in range(2):
        commit_path(write_random_file(tmp_path / f"weights-only-step-{step}"), outbox)
    drain_outbox(cluster, outbox, "--keep-latest", 1)
    assert [push["state"] for push in list_transfers(cluster, "sat-01")] == ["abandoned", "queued"]


def test_full_outbox_makes_a_commit_wait_or_supersede(cluster, tmp_path, outbox):
    paths = [write_random_file(tmp_path / f"step-{step}") for step in range(4)]
    commit_path(paths[0], outbox, "--limit", "150kB")
    assert commit_path(paths[1], outbox, "--limit", "150kB", "--timeout", 0, expected_status=4) == []
    assert commit_path(paths[2], outbox, "--limit", "150kB", "--keep-latest", 1)[-1] == ("superseded", 1)
    assert list_entries(outbox) == [("step-0", "superseded"), ("step-2", "committed")]
    with start_obt(
        "commit", paths[3], "--outbox", outbox, "--limit", "150kB", stderr=subprocess.PIPE
    ) as commit:
        assert "is full" in commit.stderr.readline()
        assert "entry 1 (step-0) is not pushed: it was superseded" in drain_outbox(cluster, outbox).stderr
        assert commit.wait(60) == 0
    drain_outbox(cluster, outbox)
    assert [name for name, _ in read_archive(cluster)] == ["step-2", "step-3"]


def test_drainer_supersedes_entries_that_the_node_refuses(start_cluster, tmp_path, outbox):
    cluster = start_cluster(contacts=FUTURE_CONTACT)
    for step in range(3):
        commit_path(write_random_file(tmp_path / f"step-{step}"), outbox)
    refusal_options = ("--deadline", "10s", "--if-infeasible", "refuse")
    drain_outbox(cluster, outbox, *refusal_options, expected_status=3)
    assert len(list_entries(outbox)) == 3
    result = drain_outbox(cluster, outbox, *refusal_options, "--keep-latest", 1, expected_status=3)
    assert result.stderr.count("superseded") == 2
    assert list_entries(outbox) == [("step-2", "blocked")]


def test_outbox_on_another_file_system_gets_a_copy(cluster, tmp_path):
    if os.stat("/dev/shm").st_dev == tmp_path.stat().st_dev:
        pytest.skip("/dev/shm is on the file system of tmp_path")
    with tempfile.TemporaryDirectory(dir="/dev/shm") as outbox:
        tree = write_checkpoint(tmp_path / "step-1")
        commit_path(tmp_path / "step-1", outbox)
        write_checkpoint(tmp_path / "step-1")
        drain_outbox(cluster, outbox)
    assert read_archive(cluster) == [("step-1", tree)]


def test_commit_outlives_the_reader_of_its_output(tmp_path, outbox):
    read_end, write_end = os.pipe()
    os.close(read_end)
    commit = start_obt("commit", write_random_file(tmp_path / "step-1"), "--outbox", outbox, stdout=write_end)
    os.close(write_end)
    assert commit.wait(60) == 0
    assert list_entries(outbox) == [("step-1", "committed")]


def test_bad_input_names_its_cause_and_commits_nothing(cluster, tmp_path, outbox):
    source = tmp_path / "step-1"
    write_checkpoint(source)
    (tmp_path / "special").mkdir()
    os.mkfifo(tmp_path / "special/pipe")
    for arguments, cause in (
        ((tmp_path / "absent", "--outbox", outbox), "does not exist"),
        ((tmp_path / "special", "--outbox", outbox), "pipe is neither"),
        ((source, "--outbox", outbox, "--name", "a/b"), "file name"),
        ((source, "--outbox", outbox, "--member", "absent"), "absent"),
        ((source, "--outbox", outbox, "--member", "ranks/absent"), "ranks/absent"),
        ((source, "--outbox", outbox, "--member", "../special"), "not the name of a child"),
        ((tmp_path, "--outbox", outbox), "contains the outbox"),
        ((source, "--outbox", source / "outbox"), "contains the outbox"),
        ((source, "--outbox", tmp_path / "special"), "is no outbox"),
    ):
        assert cause in run_obt("commit", *arguments, expected_status=1).stderr
    assert not (source / "outbox").exists()
    assert list_entries(outbox) == []
    assert "is no outbox" in run_obt("outbox", "list", source, expected_status=1).stderr
    assert "has no entry 7" in run_obt("outbox", "discard", outbox, 7, expected_status=1).stderr
    assert "is no outbox" in drain_outbox(cluster, source, expected_status=1).stderr
    drain_outbox(cluster, outbox)
    assert "belongs to the stream s" in drain_outbox(cluster, outbox, stream="t", expected_status=2).stderr


@pytest.mark.parametrize(
    ("decision", "adds_file", "is_committed"),
    [("", False, True), ("", True, False), ("cc", True, True), ("y", True, True), ("cn", False, False)],
)
def test_held_commit_waits_for_standard_input(tmp_path, outbox, decision, adds_file, is_committed):
    write_checkpoint(tmp_path / "step-1")
    with start_obt(
        "commit", tmp_path / "step-1", "--outbox", outbox, "--hold", stdin=subprocess.PIPE
    ) as commit:
        assert commit.stdout.readline().startswith("captured")
        assert list_entries(outbox) == [("step-1", "committing")]
        if adds_file:
            (tmp_path / "step-1/late").touch()
        commit.communicate(decision)
    assert commit.returncode == (0 if is_committed else 5)
    assert list_entries(outbox) == [("step-1", "committed")] * is_committed


@pytest.mark.parametrize("seed", [1, 2])
def test_random_kills_of_writers_drainers_and_the_node_lose_and_repeat_nothing(
    cluster, tmp_path, outbox, seed
):
    trees = {}
    committed_indexes = {}

    def run_writer(writer_index):
        generator = random.Random(f"{seed}/{writer_index}")
        for step in range(15):
            path = tmp_path / f"writer-{writer_index}-step-{step}"
            trees[path.name] = write_checkpoint(path, generator.choice([0, 1000, 300_000]))
            with start_obt("commit", path, "--outbox", outbox, "--json") as commit:
                assert json.loads(commit.stdout.readline())["event"] == "captured"
                is_killed = generator.random() < 0.3
                if is_killed:
                    time.sleep(generator.uniform(0, 0.005))
                    commit.kill()
                shutil.rmtree(path)
                if line := commit.stdout.readline():
                    committed_indexes[path.name] = json.loads(line)["index"]
            assert is_killed or commit.returncode == 0
            time.sleep(generator.uniform(0, 0.2))

    generator = random.Random(seed)
    drainers = [start_drainer(cluster, outbox) for _ in range(3)]
    with ThreadPoolExecutor() as executor:
        writers = [executor.submit(run_writer, index) for index in range(3)]
        node_kill_index = generator.randrange(5)
        for kill_index in range(20):
            time.sleep(generator.uniform(0, 0.15))
            drainer = drainers.pop(generator.randrange(3))
            drainer.kill()
            finish_drainer(drainer)
            drainers.append(start_drainer(cluster, outbox))
            if kill_index == node_kill_index:
                cluster.kill_node("sat-01")
                cluster.restart_node("sat-01")
        for writer in writers:
            writer.result()
    assert [finish_drainer(drainer) for drainer in drainers] == [0, 0, 0]
    archive = read_archive(cluster)
    names = [name for name, _ in archive]
    assert len(set(names)) == len(names)
    assert [name for name in names if name in committed_indexes] == sorted(
        committed_indexes, key=committed_indexes.get
    )
    assert all(tree == trees[name] for name, tree in archive)
    assert list_entries(outbox) == []
