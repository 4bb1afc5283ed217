"""The destination of `obt get` or `obt tree` has what was selected, and a failure destroys nothing."""

import contextlib
import hashlib
import os
import signal
import stat
import subprocess
import time
from pathlib import Path

import pytest
from command_support import push_path, read_tree, write_random_file
from lab_support import OBT, run_obt, wait_until
from s3_support import FaultyProxy, format_archive_settings


def push_step(cluster, directory, step, names):
    """Pushes one file for each rank."""
    for rank, name in enumerate(names):
        path = write_random_file(directory / f"step-{step}" / str(rank) / name, 100)
        group = (
            "--group",
            "job",
            "--step",
            step,
            "--run-id",
            step,
            "--rank",
            rank,
            "--rank-count",
            len(names),
        )
        push_path(cluster, path, *group, "--wait")
    return directory / f"step-{step}"


def run_get(cluster, *arguments, **options):
    return cluster.run_command("archive-1", "get", *arguments, **options)


@pytest.fixture
def start_paused_get(start_cluster, minio):
    """Returns a cluster, and a function that calls `action(process)` amid a `get` and returns its status."""
    with FaultyProxy(minio.port, [None]) as proxy:
        cluster = start_cluster(settings=format_archive_settings(proxy.server_port))

        def run_paused_get(action, *arguments, staging_directory, **options):
            processes, actions = [], [action]

            def intercept_request(request, body):
                if (
                    request.command == "GET"
                    and "/objects/" in request.path
                    and any(staging_directory.rglob("lock"))
                ):
                    wait_until(lambda: processes)
                    while actions:
                        actions.pop()(processes[0])

            proxy.intercept_request = intercept_request
            processes.append(cluster.start_command("archive-1", "get", *arguments, **options))
            processes[0].communicate(timeout=60)
            assert not actions
            return processes[0].returncode

        yield cluster, run_paused_get


def test_repeated_get_of_a_step_never_mixes_steps(cluster, tmp_path):
    for step, (old_names, new_names) in enumerate([("aaa", "aa"), ("aa", "ab"), ("aa", "aaa")]):
        destination = tmp_path / f"restored-{step}"
        old_source = push_step(cluster, tmp_path, 2 * step, old_names)
        run_get(cluster, "groups/job/latest", destination)
        new_source = push_step(cluster, tmp_path, 2 * step + 1, new_names)
        is_replaceable = new_names.startswith(old_names)
        run_get(
            cluster, "groups/job/latest", destination, "--force", expected_status=0 if is_replaceable else 1
        )
        assert read_tree(destination) == read_tree(new_source if is_replaceable else old_source)


def test_repeated_get_of_a_directory_names_both_remedies(cluster, tmp_path):
    destination = tmp_path / "restored"
    for step in 1, 2:
        push_path(cluster, write_random_file(tmp_path / f"step-{step}/model").parent, "--wait")
        result = run_get(
            cluster, "sat-01/checkpoints/latest", destination, "--force", expected_status=step - 1
        )
        assert read_tree(destination) == read_tree(tmp_path / "step-1")
    assert f"delete it first, or write {destination}/" in result.stderr
    run_get(cluster, "sat-01/checkpoints/latest", f"{destination}/")
    run_get(cluster, "sat-01/checkpoints/1", cwd=destination)
    for name in "step-1", "step-2":
        assert read_tree(destination / name) == read_tree(tmp_path / name)


def test_get_replaces_no_pipe(cluster, tmp_path):
    push_step(cluster, tmp_path, 1, "a")
    cluster.run_command("archive-1", "put", tmp_path / "step-1/0/a", "corpus/0/a")
    pipe = tmp_path / "restored/0/a"
    pipe.parent.mkdir(parents=True)
    os.mkfifo(pipe)
    for selector in "groups/job/1/0", "shards/corpus/0/a", "groups/job/1", "shards/corpus/":
        destination = pipe if "/0" in selector else tmp_path / "restored"
        assert (
            "is no regular file"
            in run_get(cluster, selector, destination, "--force", expected_status=1).stderr
        )
    assert stat.S_ISFIFO(pipe.stat().st_mode)


def test_file_that_appears_during_the_download_of_a_step_stays(start_paused_get, tmp_path):
    cluster, run_paused_get = start_paused_get
    push_step(cluster, tmp_path, 1, "aa")
    destination = tmp_path / "restored"

    def write_file(_process):
        write_random_file(destination / "1/a", 5)

    assert run_paused_get(write_file, "groups/job/1", destination, staging_directory=destination) == 1
    assert [path.stat().st_size for path in destination.glob("[01]/*")] == [5]


def test_ignored_signals_do_not_end_a_download(start_paused_get, tmp_path):
    cluster, run_paused_get = start_paused_get
    source = write_random_file(tmp_path / "model", 30_000_000)
    push = push_path(cluster, source, "--wait")
    destination = tmp_path / "restored/model"
    signals = (signal.SIGHUP, signal.SIGINT, signal.SIGTERM)
    status = run_paused_get(
        lambda process: [process.send_signal(number) for number in signals],
        push["id"],
        destination,
        staging_directory=destination.parent,
        preexec_fn=lambda: [signal.signal(number, signal.SIG_IGN) for number in signals],
    )
    assert status == 0 and destination.read_bytes() == source.read_bytes()


def test_repeated_get_of_a_prefix_removes_what_a_killed_one_has_left(cluster, tmp_path):
    source = write_random_file(tmp_path / "corpus/shard").parent
    cluster.run_command("archive-1", "put", source, "corpus", "--each")
    run_get(cluster, "shards/corpus/", tmp_path / "copy")
    # The state after a kill between the rename and the removal of the staging directory.
    staging_name = ".obt-get-" + hashlib.sha256(b"shard").hexdigest()[:16]
    write_random_file(tmp_path / "copy" / staging_name / "lock", 0)
    run_get(cluster, "shards/corpus/", tmp_path / "copy")
    assert read_tree(tmp_path / "copy") == read_tree(source)


@pytest.mark.parametrize("size_bytes", [1000, 60_000_000])
@pytest.mark.parametrize("options", [(), ("--member", "model")])
def test_standard_output_gets_no_damaged_byte(cluster, tmp_path, size_bytes, options):
    source = write_random_file(tmp_path / "step/model", size_bytes)
    push = push_path(cluster, source.parent if options else source, "--wait")
    arguments, content = (push["id"], "-", *options), source.read_bytes()
    assert run_get(cluster, *arguments, text=False).stdout == content
    with cluster.start_command("archive-1", "get", *arguments, text=False, bufsize=0) as process:
        output = process.stdout.read(1)
        with open(Path(push["path"], *options[1:]), "r+b") as file:
            file.seek(size_bytes - 1)
            file.write(bytes([content[-1] ^ 1]))
        output += process.stdout.read()
    # The node may have read the last byte before its change.
    assert content.startswith(output) and (process.returncode == 0) == (output == content)
    assert run_get(cluster, *arguments, text=False, expected_status=1).stdout == b""


def test_unusable_standard_streams_give_an_exit_status(cluster, tmp_path):
    def run_redirected(redirection, node, *arguments):
        command = [OBT, *arguments, "--cluster", cluster.cluster_file, "--node", node]
        return subprocess.run(["sh", "-c", f'exec "$@" {redirection}', "sh", *command], timeout=60).returncode

    source = write_random_file(tmp_path / "model")
    assert run_redirected("2>&- <&-", "sat-01", "push", source, "--stream", "run", "--wait") == 0
    assert run_redirected("<&-", "sat-01", "push", "-", "--name", "empty", "--stream", "other") == 1
    assert run_redirected(">&-", "archive-1", "get", "sat-01/run/latest", "-") == 1
    for redirection in "2>&-", "2>/dev/full":
        assert run_redirected(redirection, "archive-1", "get", "sat-01/absent/latest", "-") == 1


def test_verify_of_a_stream_without_files_fails(cluster, tmp_path):
    push_path(cluster, write_random_file(tmp_path / "model"), "--wait")
    assert cluster.run_json("archive-1", "verify", "--stream", "checkpoints")["verified_count"] == 1
    result = cluster.run_command("archive-1", "verify", "--stream", "typo", expected_status=1)
    assert "selects no visible file" in result.stderr


def deliver_shard(cluster, directory, name):
    source = write_random_file(directory / "source", 100)
    cluster.run_command("archive-1", "put", source, f"corpus/{name}")
    options = ("--to", "sat-01", "--stream", "data", "--idempotency-key", "key", "--wait")
    cluster.run_command("archive-1", "pull", "corpus/", *options)
    return source.read_bytes()


def test_tree_has_only_the_newest_delivery_of_each_name(cluster, tmp_path):
    tree = tmp_path / "tree"
    (tmp_path / "alias").symlink_to(cluster.cluster_file.parent)

    def update_tree():
        for cluster_file in cluster.cluster_file, tmp_path / "alias" / cluster.cluster_file.name:
            run_obt("tree", "data", tree, "--node", "sat-01", "--cluster", cluster_file)
        return {name: content for name, content in read_tree(tree).items() if content}

    for _ in range(2):
        content = deliver_shard(cluster, tmp_path, "part/0")
        assert update_tree() == {Path("part/0"): content}
    (tree / "part/0").resolve().unlink()
    assert update_tree() == {}
    cluster.run_command("archive-1", "rm", "shards/corpus/part/0")
    content = deliver_shard(cluster, tmp_path, "part")
    assert update_tree() == {Path("part"): content}


def test_tree_follower_survives_a_reader_that_removes_links_and_directories(cluster, tmp_path):
    names = [f"{index // 4:02}/{index:03}" for index in range(200)]
    for name in names:
        write_random_file(tmp_path / "corpus" / name, 10)
    cluster.run_command("archive-1", "put", tmp_path / "corpus", "corpus", "--each")
    cluster.run_command("sat-01", "pull", "corpus/", "--stream", "data", "--wait")
    tree = tmp_path / "tree"
    with cluster.start_command("sat-01", "tree", "data", tree, "--follow") as follower:
        try:
            wait_until((tree / names[-1]).exists)
            for name in names:
                (tree / name).resolve().unlink()
                (tree / name).unlink(missing_ok=True)
                with contextlib.suppress(OSError):
                    (tree / name).parent.rmdir()
                # These make each update's listing outdated.
                own_links = [tree / f"reader-{index}" for index in range(100)]
                for link in own_links:
                    link.symlink_to(name)
                for link in own_links:
                    link.unlink()
                time.sleep(0.005)
            write_random_file(tmp_path / "last", 10)
            cluster.run_command("archive-1", "put", tmp_path / "last", "more/last")
            cluster.run_command("sat-01", "pull", "more/", "--stream", "data", "--wait")
            wait_until(lambda: follower.poll() is not None or (tree / "last").exists())
            assert follower.poll() is None
        finally:
            follower.kill()
