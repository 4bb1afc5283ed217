"""`obt retention`, and what `obt prune` reads."""

import os
import signal
import threading

import pytest
from archive_cluster import ArchiveCluster, remove_path
from archive_cluster import archive_cluster as cluster  # noqa: F401
from backup_support import flip_bit, list_names
from command_support import push_path, write_random_file
from lab_support import wait_until
from s3_support import FaultyProxy
from test_full_disks import MEBIBYTE, fill_disk, fleet, mount_disk, mount_shared_disk  # noqa: F401
from test_store_restore import refuse_writes

# ruff: noqa: F811

on_directory_store = pytest.mark.parametrize("cluster", ["directory"], indirect=True)
on_s3 = pytest.mark.parametrize("cluster", ["s3"], indirect=True)


def run_retention(cluster, *arguments, node="archive-1", **options):
    return cluster.run_command(node, "retention", *arguments, **options)


def list_rules(cluster, node="archive-1"):
    return cluster.run_json(node, "retention", "list")["rules"]


def publish_files(cluster, stream, count):
    for index in range(count):
        cluster.publish_file(f"{stream}{index}", stream)


def wait_for_names(cluster, expected_names):
    wait_until(lambda: list_names(cluster.store) == sorted(expected_names))


@on_directory_store
def test_most_specific_rule_decides_and_survives_a_new_disk(cluster):
    run_retention(cluster, "set", "sat-01/c", "--older-than", "30d")
    run_retention(cluster, "set", "--stream", "b", "--keep", 2)
    run_retention(cluster, "set", "sat-01", "--keep", 1)
    run_retention(cluster, "set", "--keep", 3)
    for stream in "abc":
        publish_files(cluster, stream, 3)
    wait_for_names(cluster, ["a2", "b1", "b2", "c0", "c1", "c2"])

    rules = list_rules(cluster)
    assert rules[-1] == {
        "node": "sat-01", "stream": "c", "group": None, "keep": 1, "older_than_s": 30 * 86400,
        "is_suspended": False,
    }  # fmt: skip
    cluster.wipe_node("archive-1")
    cluster.start_nodes("archive-1")
    assert list_rules(cluster) == rules
    run_retention(cluster, "remove", "sat-01/c")
    assert "sat-01/c" not in run_retention(cluster, "list").stdout
    cluster.publish_file("a3", "a")
    wait_for_names(cluster, ["a3", "b1", "b2", "c2"])


@on_directory_store
def test_files_expire_without_another_push(cluster):
    cluster.kill_nodes(*cluster.nodes)
    cluster.start_nodes(*cluster.nodes, clock_offset_s=1)
    for stream, count in [("s", 3), ("other", 2)]:
        publish_files(cluster, stream, count)
    run_retention(cluster, "set", "sat-01/s", "--older-than", "30min")
    run_retention(cluster, "set", "sat-01/other", "--keep", 1)
    wait_for_names(cluster, ["s0", "s1", "s2", "other1"])
    for node, process in cluster.processes.items():
        (cluster.directory / f"{node}.clock_offset").write_text("1900")
        process.send_signal(signal.SIGHUP)
    wait_for_names(cluster, ["s2", "other1"])


@on_directory_store
def test_damaged_file_displaces_no_intact_one_and_is_a_problem(cluster):
    publish_files(cluster, "s", 3)
    path = cluster.store / "objects/sat-01/s/00000003/s2"
    status = path.stat()
    flip_bit(path)
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))  # As after a bad sector.
    run_retention(cluster, "set", "--keep", 1)
    wait_until(lambda: "kept_file_damaged" in cluster.list_problem_kinds())
    assert list_names(cluster.store) == ["s1", "s2"]
    cluster.publish_file("s3", "s")
    wait_for_names(cluster, ["s3"])
    wait_until(lambda: "kept_file_damaged" not in cluster.list_problem_kinds())


@on_directory_store
def test_accept_suspends_the_rules_until_they_are_set_again(cluster):
    for stream in "ab":
        run_retention(cluster, "set", f"sat-01/{stream}", "--keep", 1)
    cluster.run_command("archive-1", "archive", "accept")
    run_retention(cluster, "set", "--keep", 1)  # It does not take over the streams of suspended rules.
    for stream in "abc":
        publish_files(cluster, stream, 2)
    wait_for_names(cluster, ["a0", "a1", "b0", "b1", "c1"])
    wait_until(lambda: "retention_suspended" in cluster.list_problem_kinds())
    run_retention(cluster, "set", "sat-01/a", "--keep", 1)
    assert [rule["is_suspended"] for rule in list_rules(cluster)] == [False, False, True]
    wait_for_names(cluster, ["a1", "b0", "b1", "c1"])


def test_each_owner_prunes_and_a_survivor_takes_over(tmp_path):
    fleet = ArchiveCluster(tmp_path, None)
    satellites = {f"sat-0{number}": number for number in (1, 2, 3)}
    fleet.configure_nodes(satellites | {"gs-01": 11, "archive-1": 21, "archive-2": 22})
    try:
        fleet.start_nodes(*fleet.nodes)
        run_retention(fleet, "set", "--keep", 1, node="archive-2")
        assert list_rules(fleet) == list_rules(fleet, "archive-2")
        for names in ("ab", "cd"):
            for name in names:
                for node in satellites:
                    fleet.run_command(
                        node, "push", write_random_file(tmp_path / name), "--stream", "s", "--wait"
                    )
            wait_for_names(fleet, [names[-1]] * len(satellites))
            fleet.kill_nodes(*fleet.processes.keys() & {"archive-2"})
    finally:
        fleet.kill_nodes(*fleet.processes)


@on_directory_store
def test_files_of_a_removed_node_expire(cluster):
    publish_files(cluster, "s", 2)
    cluster.configure_nodes({"sat-02": 2, "gs-01": 11, "archive-1": 21})
    cluster.start_nodes("gs-01", "archive-1")
    run_retention(cluster, "set", "--keep", 1)
    wait_for_names(cluster, ["s1"])


@on_s3
def test_nothing_is_deleted_by_a_rule_after_its_removal(cluster):
    for stream in ("s", "other"):
        publish_files(cluster, stream, 2)
    is_deleting, is_removed = threading.Event(), threading.Event()

    def delay_first_deletion(request, body):
        if request.command == "PUT" and "/deletions/" in request.path and b"objects/sat-01/s/" in body:
            is_deleting.set()
            is_removed.wait(60)

    with FaultyProxy(cluster.minio.port, [None]) as proxy:
        refuse_writes(cluster, proxy, lambda _: False)
        proxy.intercept_request = delay_first_deletion
        run_retention(cluster, "set", "sat-01/s", "--keep", 1)
        assert is_deleting.wait(60)
        run_retention(cluster, "remove", "sat-01/s")
        is_removed.set()
        run_retention(cluster, "set", "sat-01/other", "--keep", 1)
        wait_until(lambda: "other0" not in list_names(cluster.store))
        assert list_names(cluster.store) == ["other1", "s0", "s1"]


def test_rule_is_set_in_a_full_store_and_frees_it(mount_disk, fleet, tmp_path):
    mount_shared_disk(mount_disk, fleet, 100)
    fleet.start_nodes(*fleet.nodes)
    fleet.wait_for_file(push_path(fleet, write_random_file(tmp_path / "a", 30 * MEBIBYTE), stream="s"))
    fleet.publish_file("b")
    fill_disk(fleet.directory / "disk")
    transfer = fleet.submit_file("c")
    run_retention(fleet, "set", "--keep", 1)
    fleet.wait_for_file(transfer)
    wait_until(lambda: fleet.list_files() == {3: "c"})


@on_directory_store
def test_invalid_rules_are_refused(cluster):
    for arguments, expected_status, message in [
        (("set", "sat-01/s"), 2, "needs --keep"),
        (("set", "sat-01/", "--keep", 1), 2, "names no stream"),
        (("set", "sat-01/s/1", "--keep", 1), 2, "names one file"),
        (("set", "shards/set/", "--keep", 1), 2, "only pushes"),
        (("set", "--older-than", "30"), 2, "no unit"),
        (("set", "sat-01/s", "--keep", 0), 1, "as it appears"),
        (("set", "sat-99/s", "--keep", 1), 1, "sat-99"),
        (("remove", "sat-01/s"), 1, "no retention rule"),
    ]:
        assert message in run_retention(cluster, *arguments, expected_status=expected_status).stderr
    assert "archive node" in run_retention(cluster, "list", node="sat-01", expected_status=1).stderr
    token = cluster.run_json("archive-1", "token", "create", "job", "--role", "submit")["token"]
    result = run_retention(
        cluster, "set", "--keep", 1, env=os.environ | {"OBT_TOKEN": token}, expected_status=1
    )
    assert "needs admin" in result.stderr
    assert list_rules(cluster) == []


@on_s3
def test_prune_reads_only_the_newest_file_and_only_before_a_deletion(cluster):
    publish_files(cluster, "s", 4)
    whole_reads = []

    def record_whole_read(request, _):
        if "/objects/" in request.path and request.headers.get("range") == "bytes=0-8388607":
            whole_reads.append(request.path.rsplit("/", 1)[1])

    with FaultyProxy(cluster.minio.port, [None]) as proxy:
        refuse_writes(cluster, proxy, lambda _: False)
        proxy.intercept_request = record_whole_read
        for kept_count, expected_reads in [(2, ["s3"]), (1, ["s3"] * 2), (1, ["s3"] * 2)]:
            cluster.run_command("archive-1", "prune", "--keep", kept_count)
            assert (len(list_names(cluster.store)), whole_reads) == (kept_count, expected_reads)


@on_s3
@pytest.mark.parametrize("command", [("retention", "set"), ("prune",)], ids=["retention", "prune"])
def test_file_stays_if_rm_deletes_its_successor_first(cluster, command):
    publish_files(cluster, "s", 3)
    is_deleting, is_removed = threading.Event(), threading.Event()

    def delay_first_deletion(request, body):
        if request.command == "PUT" and "/deletions/" in request.path and b"/s0" in body:
            is_deleting.set()
            is_removed.wait(60)

    with FaultyProxy(cluster.minio.port, [None]) as proxy:
        refuse_writes(cluster, proxy, lambda _: False)
        proxy.intercept_request = delay_first_deletion
        process = cluster.start_command("archive-1", *command, "--keep", 1)
        assert is_deleting.wait(60)
        cluster.run_command("archive-1", "rm", "sat-01/s/3")
        assert cluster.list_files() == {1: "s0", 2: "s1"}
        is_removed.set()
        process.communicate()
        assert process.returncode == 0
        wait_until(lambda: 1 not in cluster.list_files())
        assert cluster.list_files() == {2: "s1"}


@on_s3
def test_shard_stays_if_rm_deletes_its_successor_first(cluster, tmp_path):
    def list_shards():
        return [shard["object"] for shard in cluster.run_json("archive-1", "shards", "set/")["shards"]]

    for name in ("set/oldest", "set/middle", "set/newest"):
        (tmp_path / "shard").write_text(name)
        cluster.run_command("archive-1", "put", tmp_path / "shard", name)
    is_deleting, is_removed = threading.Event(), threading.Event()

    def delay_first_deletion(request, body):
        if request.command == "PUT" and b"set/oldest" in body:
            is_deleting.set()
            is_removed.wait(60)

    with FaultyProxy(cluster.minio.port, [None]) as proxy:
        refuse_writes(cluster, proxy, lambda _: False)
        proxy.intercept_request = delay_first_deletion
        process = cluster.start_command("archive-1", "prune", "shards/set/", "--keep", 1)
        assert is_deleting.wait(60)
        cluster.run_command("archive-1", "rm", "shards/set/newest")
        assert list_shards() == ["set/middle", "set/oldest"]
        is_removed.set()
        process.communicate()
        assert (process.returncode, list_shards()) == (0, ["set/middle"])


@on_directory_store
def test_prune_keeps_the_target_of_a_kept_symbolic_link(cluster):
    for _ in range(2):
        cluster.publish_file("a")
    older_path, newer_path = sorted(cluster.store.glob("objects/sat-01/s/*/a"))
    newer_path.unlink()
    newer_path.symlink_to(older_path)  # As a deduplication tool does.
    cluster.run_command("archive-1", "prune", "--keep", 1)
    assert newer_path.exists()


@on_directory_store
def test_link_that_follows_a_scan_outlives_its_target(cluster):
    for _ in range(3):
        cluster.publish_file("a")
    (filler := cluster.store / "objects/sat-01/filler").mkdir()
    for index in range(30_000):  # A scan of these serves the removals of 3 s.
        (filler / str(index)).touch()
    cluster.run_command("archive-1", "rm", "sat-01/s/1")
    older_path, newer_path = sorted(cluster.store.glob("objects/sat-01/s/*/a"))
    newer_path.unlink()
    newer_path.symlink_to(older_path)
    cluster.run_command("archive-1", "prune", "--keep", 1)
    assert newer_path.exists() and not older_path.exists()


@on_directory_store
def test_overwritten_file_does_not_count_behind_two_unchanged_ones(cluster):
    publish_files(cluster, "s", 4)
    (cluster.store / "objects/sat-01/s/00000002/s1").write_text("other content")
    assert "00000002/s1" in cluster.run_command("archive-1", "prune", "--keep", 3).stderr
    assert "s0" in list_names(cluster.store)


@on_s3
def test_file_whose_verification_has_failed_does_not_count(cluster):
    publish_files(cluster, "s", 4)

    def is_damaged_read(request):  # Its length and its metadata show nothing.
        return "/00000003/" in request.path and request.headers.get("range") == "bytes=0-8388607"

    with FaultyProxy(cluster.minio.port, [None], is_denied=is_damaged_read) as proxy:
        refuse_writes(cluster, proxy, lambda _: False)
        cluster.run_command("archive-1", "verify", expected_status=1)
        cluster.kill_nodes("archive-1")
        cluster.start_nodes("archive-1")
        assert "00000003/s2" in cluster.run_command("archive-1", "prune", "--keep", 2).stderr
    assert list_names(cluster.store) == ["s1", "s2", "s3"]


@on_directory_store
def test_restored_files_count_and_an_overwritten_one_of_equal_size_does_not(cluster):
    publish_files(cluster, "s", 5)
    for path in list(cluster.store.glob("objects/sat-01/s/*/*")):
        content = path.read_bytes()
        path.unlink()
        path.write_bytes(content)
    flip_bit(cluster.store / "objects/sat-01/s/00000003/s2")
    assert "00000003/s2" in cluster.run_command("archive-1", "prune", "--keep", 3).stderr
    assert list_names(cluster.store) == ["s1", "s2", "s3", "s4"]


@on_directory_store
@pytest.mark.parametrize("suffix", ["", "/a"], ids=["sequence_directory", "file"])
def test_symbolic_link_outlives_its_pruned_target(cluster, suffix):
    for _ in range(3):
        cluster.publish_file("a")
    stream = cluster.store / "objects/sat-01/s"
    for sequence in (2, 3):  # The second link leads through the first.
        link = stream / f"{sequence:08}{suffix}"
        remove_path(link)
        link.symlink_to(os.path.relpath(stream / f"{sequence - 1:08}{suffix}", link.parent))
    (stream / "latest").symlink_to("00000003")
    cluster.run_command("archive-1", "prune", "--keep", 1)
    assert sorted(path.name for path in stream.iterdir()) == ["00000003", "latest"]
    assert (stream / "latest").is_symlink() and (stream / "latest/a").read_text() == "a"
    cluster.run_command("archive-1", "verify")


@on_directory_store
def test_remove_ignores_the_letter_case_of_a_node_name(cluster):
    for stream in "ab":
        run_retention(cluster, "set", f"SAT-01/{stream}", "--keep", 1)
    run_retention(cluster, "remove", "SAT-01/a")
    assert [(rule["node"], rule["stream"]) for rule in list_rules(cluster)] == [("sat-01", "b")]
    cluster.configure_nodes({"sat-02": 2, "gs-01": 11, "archive-1": 21})
    cluster.start_nodes("archive-1")
    run_retention(cluster, "remove", "Sat-01/b")
    assert list_rules(cluster) == []


@on_directory_store
@pytest.mark.parametrize("command", [["prune", "--keep", 1], ["rm", "sat-01/s/1"]], ids=["prune", "rm"])
def test_symbolic_link_from_another_stream_outlives_its_target(cluster, command):
    for name, stream in [("a", "s"), ("b", "s"), ("a", "other")]:
        cluster.publish_file(name, stream)
    link = cluster.store / "objects/sat-01/other/00000001/a"
    link.unlink()
    link.symlink_to(cluster.store / "objects/sat-01/s/00000001/a")
    cluster.run_command("archive-1", *command)
    assert link.read_text() == "a" and not (cluster.store / "objects/sat-01/s/00000001").exists()
