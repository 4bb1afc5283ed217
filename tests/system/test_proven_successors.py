"""Crosses the archive's deleters with unusable successors. A usable checkpoint must remain in each store.

Each fault has its own stream or group, so that one cluster serves them all.
"""

import io
import os
import tarfile

import pytest
from archive_cluster import archive_cluster, remove_path  # noqa: F401
from backup_support import copy_archive, flip_bit
from command_support import get_token_header, open_connection, send_request
from lab_support import wait_until
from test_mirror import MirroredCluster, start_with_mirror

# ruff: noqa: F811

OBJECT_FAULTS = {
    "truncated": lambda path: os.truncate(path, 1),
    "damaged": flip_bit,
    "unreadable": lambda path: (path.unlink(), path.mkdir()),
    "vanished": remove_path,
}


@pytest.fixture
def cluster(tmp_path):
    cluster = MirroredCluster(tmp_path, [None, None])
    cluster.configure_nodes({"sat-01": 1, "sat-02": 2, "sat-03": 3, "gs-01": 11, "archive-1": 21})
    cluster.remove_archive_id()
    yield cluster
    cluster.kill_nodes(*cluster.processes)


def start_without_mirror(cluster):
    cluster.attach_mirror(cluster.primary, None)
    cluster.start_nodes(*cluster.nodes)
    return cluster.primary.root


def push_file(cluster, name, *options, node="sat-01"):
    """`name` is STREAM.SUFFIX, and is also the content."""
    (cluster.directory / name).write_text(name)
    transfer = cluster.run_json(
        node, "push", cluster.directory / name, "--stream", name.split(".")[0], *options
    )
    cluster.run_command("archive-1", "wait", transfer["id"], "--timeout", 60)
    return transfer


def push_step(cluster, group, step, *options, nodes=("sat-01", "sat-02"), run="a"):
    label = ["--group", group, "--step", step, "--run-id", run, "--rank-count", 2, *options]
    return [
        push_file(cluster, f"{group}.{step}.{rank}", *label, "--rank", rank, node=node)
        for rank, node in enumerate(nodes)
    ]


def find_file(store, name):
    return next(store.glob(f"objects/*/*/*/{name}"), None)


def has_files(store, *names):
    paths = {name: find_file(store, name) for name in names}
    return all(path and path.is_file() and path.read_bytes() == name.encode() for name, path in paths.items())


def has_step(store, group, step):
    return has_files(store, f"{group}.{step}.0", f"{group}.{step}.1")


def push_checkpoints(cluster, step):
    """Returns the last push of each fault's stream and group. The group moves to another satellite."""
    pushes = {}
    for fault in [*OBJECT_FAULTS, "intact"]:
        pushes[f"{fault}.{step}"] = push_file(cluster, f"{fault}.{step}")
        nodes = ("sat-01", "sat-02") if step == 1 else ("sat-03", "sat-03")
        pushes[f"{fault}-g.{step}.1"] = push_step(cluster, f"{fault}-g", step, nodes=nodes)[1]
    return pushes


def damage_checkpoints(store, step):
    for fault, damage_file in OBJECT_FAULTS.items():
        damage_file(find_file(store, f"{fault}.{step}"))
        damage_file(find_file(store, f"{fault}-g.{step}.1"))


def list_lost_checkpoints(store):
    lost_streams = [f for f in OBJECT_FAULTS if not any(has_files(store, f"{f}.{step}") for step in (1, 2))]
    return lost_streams + [
        f"{f}-g" for f in OBJECT_FAULTS if not any(has_step(store, f"{f}-g", s) for s in (1, 2))
    ]


def has_replaced_intact_checkpoints(store):
    return not any(find_file(store, name) for name in ("intact.1", "intact-g.1.0", "intact-g.1.1"))


@pytest.mark.parametrize("command", [("prune",), ("retention", "set")], ids=["prune", "retention"])
def test_primary_keeps_a_usable_checkpoint(cluster, command):
    store = start_without_mirror(cluster)
    for group in "incomplete", "moved", "diverged", "restarted":
        push_step(cluster, group, 1, "--attempt", 1)
    push_step(cluster, "incomplete", 2, "--attempt", 1, nodes=["sat-01"])
    other_nodes = ("sat-03", "sat-03")
    push_step(cluster, "moved", 2, "--attempt", 2, run="b", nodes=other_nodes)
    push_step(cluster, "diverged", 2, "--attempt", 1, "--lineage", "b,x", run="b")
    push_step(cluster, "restarted", 2, "--attempt", 2, run="b")
    for node, attempt in ("sat-01", 1), ("sat-02", 2):
        push_file(
            cluster, f"unnamed.{attempt}", "--group=unnamed", "--step=1", "--attempt", attempt, node=node
        )
    for step in 1, 2:
        push_checkpoints(cluster, step)
    damage_checkpoints(store, 2)

    cluster.run_command("archive-1", *command, "--keep", 1)
    wait_until(lambda: has_replaced_intact_checkpoints(store) and not find_file(store, "restarted.1.1"))
    if command != ("prune",):  # The next round begins after the one that has examined every stream.
        for step in 1, 2:
            push_file(cluster, f"last.{step}")
        wait_until(lambda: not find_file(store, "last.1"))
    assert list_lost_checkpoints(store) == []
    assert all(has_step(store, group, 1) for group in ("incomplete", "moved", "diverged"))
    assert has_files(store, "unnamed.1")


@pytest.mark.parametrize("damaged_store", ["primary", "backup"])
def test_backup_keeps_a_usable_checkpoint(cluster, tmp_path, damaged_store):
    store, backup = start_without_mirror(cluster), tmp_path / "backup"
    push_checkpoints(cluster, 1)
    copy_archive(cluster, backup)
    successors = push_checkpoints(cluster, 2)
    if damaged_store == "backup":
        copy_archive(cluster, backup)
    cluster.run_command("archive-1", "prune", "--keep", 1)
    damage_checkpoints(backup if damaged_store == "backup" else store, 2)
    copy_archive(cluster, backup, expected_status=None)
    assert list_lost_checkpoints(backup) == []

    cluster.run_command(
        "archive-1", "rm", *(p["id"] for name, p in successors.items() if "intact" not in name)
    )
    for options in [], ["--scrub"], []:
        copy_archive(cluster, backup, *options)
        assert damaged_store == "backup" or list_lost_checkpoints(backup) == []
        assert has_replaced_intact_checkpoints(backup)
    if damaged_store == "backup":
        return
    copy_archive(cluster, tmp_path / "restored", "--from", backup)
    assert list_lost_checkpoints(tmp_path / "restored") == []

    # The ranks of a later step arrive in two copies.
    push_file(cluster, "damaged.3")
    label = ["--group=damaged-g", "--step=3", "--run-id=a", "--rank-count=2"]
    for rank in 0, 1:
        assert has_step(backup, "damaged-g", 1)
        push_file(cluster, f"damaged-g.3.{rank}", *label, "--rank", rank)
        copy_archive(cluster, backup)
    assert not find_file(backup, "damaged.1") and not find_file(backup, "damaged-g.1.0")


def test_mirror_keeps_a_checkpoint_whose_successor_is_damaged_there(cluster):
    start_with_mirror(cluster)
    for step in 1, 2:
        pushes = push_checkpoints(cluster, step)
    for transfer in pushes.values():
        cluster.run_command(transfer["node"], "wait", transfer["id"], "--timeout", 60)
    damage_checkpoints(cluster.mirror.root, 2)
    cluster.run_command("archive-1", "prune", "--keep", 1)
    assert has_replaced_intact_checkpoints(cluster.mirror.root)
    assert list_lost_checkpoints(cluster.mirror.root) == []


@pytest.mark.parametrize("outcome", ["copied", "replaced", "deleted"])
def test_mirror_keeps_a_step_until_it_has_the_next_from_other_satellites(cluster, outcome):
    start_with_mirror(cluster)
    mirror = cluster.mirror.root
    push_step(cluster, "g", 1)
    wait_until(lambda: has_step(mirror, "g", 1))
    (mirror / "objects/sat-03").touch()  # The files of that satellite cannot be copied.
    for step in [2, 3] if outcome == "replaced" else [2]:
        push_step(cluster, "g", step, nodes=("sat-03", "sat-03"))
        cluster.run_command("archive-1", "prune", "--keep", 1, expected_status=None)
    assert not has_step(cluster.primary.root, "g", 1) and has_step(mirror, "g", 1)

    if outcome == "deleted":
        cluster.run_command("archive-1", "rm", "groups/g/2", expected_status=None)
    (mirror / "objects/sat-03").unlink()
    wait_until(
        lambda: cluster.run_command("archive-1", "prune", "--keep", 1, expected_status=None).returncode == 0
    )
    expected_step = {"copied": 2, "replaced": 3, "deleted": 1}[outcome]
    assert [step for step in (1, 2, 3) if has_step(mirror, "g", step)] == [expected_step]


def test_shard_prune_keeps_a_usable_shard(cluster):
    store = start_without_mirror(cluster)
    content = os.urandom(1 << 20)
    for fault, damage_file in OBJECT_FAULTS.items():
        for version in 1, 2, 3:
            earlier_payloads = set(store.glob("shards/data/*/payload"))
            cluster.put_shard(f"{fault}/{version}", f"{fault}{version}".encode() + content)
        (payload,) = set(store.glob("shards/data/*/payload")) - earlier_payloads
        damage_file(payload)
        result = cluster.run_command(
            "archive-1", "prune", f"shards/{fault}/", "--keep", 1, expected_status=None
        )
        assert f"{fault}/3" in result.stderr or fault == "unreadable"
        assert {f"{fault}/2", f"{fault}/3"} <= set(cluster.list_shard_names())
    assert "damaged/1" not in cluster.list_shard_names()


@pytest.mark.parametrize("fault", ["truncated", "damaged", "vanished"])
def test_shard_prune_repairs_the_successor_in_the_mirror(cluster, fault):
    start_with_mirror(cluster)
    for version in 1, 2:
        earlier_payloads = set(cluster.mirror.root.glob("shards/data/*/payload"))
        cluster.put_shard(f"m/{version}", os.urandom(1 << 20))
    (payload,) = set(cluster.mirror.root.glob("shards/data/*/payload")) - earlier_payloads
    expected_bytes = payload.read_bytes()
    OBJECT_FAULTS[fault](payload)
    cluster.run_command("archive-1", "prune", "shards/m/", "--keep", 1)
    assert payload.read_bytes() == expected_bytes


def back_up_shards(cluster, backup):
    """Returns the names that are live in the backup."""
    copy_archive(cluster, backup)
    paths = set(backup.glob("shards/versions/**/*"))
    live_paths = [p for p in paths if p.suffix == ".put" and p.with_suffix(".deleted") not in paths]
    records = b"".join(path.read_bytes() for path in live_paths)
    return [name for name in ("m/1", "m/2", "m/3") if name.encode() in records]


@pytest.mark.parametrize("is_successor_removed", [False, True])
def test_prune_that_keeps_no_shard_frees_the_backup(cluster, tmp_path, is_successor_removed):
    store, backup = start_without_mirror(cluster), tmp_path / "backup"
    cluster.put_shard("m/1", os.urandom(1 << 20))
    copy_archive(cluster, backup)
    cluster.put_shard("m/2", os.urandom(1 << 20))
    cluster.run_command("archive-1", "prune", "shards/m/", "--keep", 1)
    if is_successor_removed:
        cluster.run_command("archive-1", "rm", "shards/m/2")
        for options in ["shards/n/"], ["shards/m/", "--dry-run"], ["shards/m/", "--older-than", "1h"]:
            cluster.run_command("archive-1", "prune", *options, "--keep", 0)
        assert back_up_shards(cluster, backup) == ["m/1"]
    for _ in range(2):
        cluster.run_command("archive-1", "prune", "shards/m/", "--keep", 0)
        assert back_up_shards(cluster, backup) == []
        assert len(list(store.glob("shards/deletions/*"))) == 3
    deleted_shards = cluster.run_json("archive-1", "shards", "--deleted")["shards"]
    assert [shard["object"] for shard in deleted_shards] == ["m/1", "m/2"]


@pytest.mark.parametrize("fault", ["deleted", "damaged"])
def test_backup_keeps_a_usable_shard(cluster, tmp_path, fault):
    start_without_mirror(cluster)
    backup = tmp_path / "backup"
    cluster.put_shard("m/1", os.urandom(1 << 20))
    assert back_up_shards(cluster, backup) == ["m/1"]
    earlier_payloads = set(backup.glob("shards/data/*/payload"))
    cluster.put_shard("m/2", os.urandom(1 << 20))
    if fault == "damaged":
        copy_archive(cluster, backup)
        flip_bit(*set(backup.glob("shards/data/*/payload")) - earlier_payloads)
    cluster.run_command("archive-1", "prune", "shards/m/", "--keep", 1)
    if fault == "deleted":
        cluster.run_command("archive-1", "rm", "shards/m/2")
    for _ in range(2):
        assert "m/1" in back_up_shards(cluster, backup)
    cluster.put_shard("m/3", os.urandom(1 << 20))
    assert "m/1" not in back_up_shards(cluster, backup)


def create_invalid_archives(directory):
    def pack_directory(mode="w"):
        with tarfile.open(fileobj=(body := io.BytesIO()), mode=mode) as archive:
            archive.add(directory, ".")
            entries_end = archive.offset
        return body.getvalue(), entries_end

    directory.mkdir()
    (directory / "weights").write_bytes(os.urandom(300_000))
    whole, entries_end = pack_directory()
    archives = [b"", whole[:700], whole[:100_000], whole[:entries_end], pack_directory("w:gz")[0]]
    with tarfile.open(fileobj=io.BytesIO(whole)) as archive:
        for member in archive:
            for offset in {member.offset, member.offset_data - tarfile.BLOCKSIZE}:
                for size_bytes in tarfile.BLOCKSIZE, 2 * tarfile.BLOCKSIZE:
                    archives.append(whole[:offset] + bytes(size_bytes) + whole[offset + size_bytes :])
    archives += [whole + whole, whole + bytes(1 << 20) + b"x", bytes(len(whole))]
    (directory / "best").symlink_to("weights")
    return [*archives, pack_directory()[0]]


def test_directory_with_an_invalid_tar_archive_is_refused(archive_cluster, tmp_path):
    for body in create_invalid_archives(tmp_path / "step"):
        for node, target in (
            ("sat-01", "/v1/pushes?stream=s&name=step"),
            ("archive-1", "/v1/shards?name=step"),
        ):
            connection, headers = (
                open_connection(archive_cluster, node),
                get_token_header(archive_cluster, node),
            )
            assert send_request(connection, "POST", f"{target}&directory=true", body, headers)[0] == 400
    assert archive_cluster.publish_file("next")["sequence"] == 1


def test_backup_follows_truncated_lineages_through_pruned_steps(cluster, tmp_path):
    start_without_mirror(cluster)
    backup = tmp_path / "backup"
    for step, (run, lineage) in enumerate([("a", "a"), ("b", "b,a"), ("c", "c,b"), ("d", "d,c")]):
        push_step(cluster, "g", step, "--attempt", step, "--lineage", lineage, run=run)
        cluster.run_command("archive-1", "prune", "--keep", 1)
        if step in (0, 3):
            copy_archive(cluster, backup)
            assert has_step(backup, "g", step)
    assert not find_file(backup, "g.0.*")
