"""Groups: checkpoints whose ranks are pushed from several satellites."""

import json
import os
import random
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from archive_cluster import ArchiveCluster, remove_path
from backup_support import flip_bit, list_names
from lab_support import wait_until

SATELLITES = ("sat-01", "sat-02", "sat-03")
GATEWAYS = ("archive-1", "archive-2")


class GroupCluster(ArchiveCluster):
    """Rank R is pushed from SATELLITES[R]. A file's name is RUN-STEP-RANK, and so is its content."""

    def write_member(self, step, rank, run="a", text=None):
        path = self.directory / "sources" / str(threading.get_ident()) / f"{run}-{step}-{rank}"
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text(text or path.name)
        return path

    def push_member(self, step, rank, run="a", text=None, node=None, wait=True, **options):
        options = {"group": "g", "step": step, "run_id": run, "rank": rank, "rank_count": 2, **options}
        arguments = [f"--{name.replace('_', '-')}={value}" for name, value in options.items()]
        path = self.write_member(step, rank, run, text)
        return self.run_json(
            node or SATELLITES[rank], "push", path, "--stream=s", *arguments, *["--wait"] * wait
        )

    def push_steps(self, *steps, **options):
        for step in steps:
            for rank in 0, 1:
                self.push_member(step, rank, **options)

    def list_step(self, step="latest", node="archive-1"):
        return [file["name"] for file in self.run_json(node, "ls", f"groups/g/{step}")["files"]]

    def run_failing_command(self, *arguments, node="archive-1", status=1):
        result = self.run_command(node, *arguments, expected_status=status)
        return result.stdout + result.stderr

    def prune_files(self, selector, keep, *options, node="archive-1"):
        result = self.run_json(node, "prune", *filter(None, [selector]), "--keep", keep, *options)
        return sorted(file["name"] for file in result["files"])

    def get_stored_path(self, name):
        (path,) = self.store.glob(f"objects/*/s/*/{name}")
        return path


@pytest.fixture
def fleet(request, tmp_path):
    uses_s3 = getattr(request, "param", "") == "s3"
    cluster = GroupCluster(tmp_path, request.getfixturevalue("minio") if uses_s3 else None)
    cluster.configure_nodes({name: index for index, name in enumerate((*SATELLITES, "gs-01", *GATEWAYS), 1)})
    try:
        cluster.start_nodes(*cluster.nodes)
        yield cluster
    finally:
        cluster.kill_nodes(*cluster.processes)


def read_tree(directory):
    return {
        str(path.relative_to(directory)): path.read_text() for path in directory.rglob("*") if path.is_file()
    }


@pytest.mark.parametrize("fleet", ["directory", "s3"], indirect=True)
def test_latest_is_one_complete_step_of_one_run(fleet, tmp_path):
    assert fleet.list_step() == []
    fleet.push_steps(9)
    fleet.push_member(10, 0)
    fleet.push_member(10, 1, run="b")
    assert [fleet.list_step(node=node) for node in GATEWAYS] == [["a-9-0", "a-9-1"]] * 2
    assert "awaits ranks [0]" in fleet.run_failing_command("get", "groups/g/10", tmp_path / "partial")
    assert "no rank of a complete step" in fleet.run_failing_command(
        "pull", "groups/g/10/0", "--stream=r", "--wait", node="sat-03", status=3
    )
    assert not (tmp_path / "partial").exists()

    # The job has moved, and has restored an earlier step.
    fleet.push_member(3, 0, run="c", attempt=1, node="sat-03")
    fleet.push_member(3, 1, run="c", attempt=1, node="sat-01")
    fleet.run_command("archive-2", "get", "groups/g/latest", tmp_path / "latest")
    assert read_tree(tmp_path / "latest") == {"0/c-3-0": "c-3-0", "1/c-3-1": "c-3-1"}
    assert fleet.run_command("archive-1", "get", "groups/g/9/1", "-").stdout == "a-9-1"
    for path, expected_text, expected_step in ("latest/1", "c-3-1", 3), ("9@a/0", "a-9-0", 9):
        pull = fleet.run_json("sat-02", "pull", f"groups/g/{path}", "--stream=r", "--wait")
        assert (Path(pull["path"]).read_text(), pull["group"]["step"]) == (expected_text, expected_step)
    fleet.run_command("archive-1", "pull", "groups/g/9/1", "--stream=ground", "--to=sat-03", "--wait")
    assert list(read_tree(fleet.get_data_directory("sat-03") / "inbox").values()) == ["a-9-1"]
    fleet.run_failing_command("pull", "groups/g/9/2", "--stream=ground", "--to=sat-03")

    fleet.wipe_node("archive-1")
    fleet.start_nodes("archive-1")
    assert fleet.run_json("archive-1", "verify", "groups/g/latest")["verified_count"] == 2
    fleet.push_steps(4, run="c", attempt=1)
    fleet.run_command("archive-2", "rm", "groups/g/latest")
    assert fleet.list_step() == ["c-3-0", "c-3-1"]


def test_status_names_awaited_ranks_and_events_report_a_completion_once(fleet):
    def list_completions(node):
        events = map(json.loads, fleet.run_command(node, "events", "--json").stdout.splitlines())
        return [event["completed_step"] for event in events if "completed_step" in event]

    push = fleet.push_member(1, 1, rank_count=3)
    for node in GATEWAYS:
        wait_until(lambda node=node: "awaits ranks 0, 2" in fleet.run_command(node, "status").stdout)
        assert fleet.run_json(node, "status", push["id"])["group_step"]["awaited_ranks"] == [0, 2]
        assert list_completions(node) == []
    for rank in 1, 0, 2, 2:
        fleet.push_member(1, rank, rank_count=3)
    fleet.kill_nodes("archive-1")
    fleet.start_nodes("archive-1")
    for node in GATEWAYS:
        assert fleet.list_step(node=node) == ["a-1-0", "a-1-1", "a-1-2"]
        assert list_completions(node) == ["groups/g/1@a"]


def test_two_files_for_one_rank_make_the_step_unusable(fleet, tmp_path):
    fleet.push_steps(1, 2)
    wrong_push = fleet.push_member(2, 1, text="other", node="sat-03")
    assert fleet.list_step() == ["a-1-0", "a-1-1"]
    assert "conflict: different files for rank 1" in fleet.run_command("archive-1", "status").stdout
    assert "ranks [1] have different files" in fleet.run_failing_command(
        "get", "groups/g/2", tmp_path / "out"
    )
    assert fleet.prune_files("", 1) == []
    fleet.push_steps(3)
    assert fleet.prune_files("sat-03", 1) == []  # The step would look complete.
    fleet.run_command("archive-1", "rm", wrong_push["id"])
    assert fleet.list_step(2) == ["a-2-0", "a-2-1"]


def test_prune_counts_complete_steps_on_every_path(fleet):
    fleet.publish_file("plain-1")
    fleet.publish_file("plain-2")
    fleet.push_member(1, 0)
    fleet.push_steps(2, 3, 4)
    for step in 5, 6:
        fleet.push_member(step, 0)
    old_names = ["a-1-0", "a-2-0", "a-2-1", "a-3-0", "a-3-1"]
    for selector, keep, expected_names in [
        ("groups/g", 1, old_names),
        ("groups/g", 0, old_names),
        ("groups/g", 2, old_names[:3]),
        ("groups/g", 5, []),
        ("groups/g/3", 1, old_names[3:]),
        ("groups/g/latest", 1, []),
        ("", 1, [*old_names, "plain-1"]),
        ("sat-01/s", 0, ["a-1-0", "a-2-0", "a-3-0", "plain-1", "plain-2"]),
        ("sat-02", 1, ["a-2-1", "a-3-1"]),
    ]:
        assert fleet.prune_files(selector, keep, "--dry-run") == expected_names, (selector, keep)
    assert fleet.prune_files("groups/g", 1, "--older-than=1h") == []

    assert fleet.prune_files("sat-01", 1, node="archive-2") == ["a-1-0", "a-2-0", "a-3-0", "plain-1"]
    assert fleet.prune_files("sat-02", 2) == ["a-2-1"]  # No second step can be complete now.
    fleet.push_member(5, 1)
    fleet.prune_files("groups/g", 1)
    assert list_names(fleet.store) == ["a-5-0", "a-5-1", "a-6-0", "plain-2"]


@pytest.mark.parametrize("damage", ["flipped_bit", "vanished"])
def test_damaged_step_displaces_no_intact_one(fleet, tmp_path, damage):
    fleet.push_steps(1, 2, 3)
    path = fleet.get_stored_path("a-3-1")
    if damage == "vanished":
        remove_path(path)
        assert "the store lacks" in fleet.run_failing_command("ls", "groups/g/latest")
    else:
        status = path.stat()
        flip_bit(path)
        os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
    fleet.run_failing_command("get", "groups/g/latest", tmp_path / "out")
    assert not (tmp_path / "out" / "0").exists()
    assert fleet.prune_files("groups/g", 1) == ["a-1-0", "a-1-1"]
    fleet.run_command("archive-1", "rm", "groups/g/3")
    assert fleet.list_step() == ["a-2-0", "a-2-1"]


def test_step_that_a_pull_reads_stays_whole(fleet):
    fleet.push_steps(1, 2)
    fleet.kill_nodes("sat-03")
    fleet.run_command("archive-1", "pull", "groups/g/1/0", "--stream=r", "--to=sat-03")
    assert fleet.prune_files("groups/g", 1, node="archive-2") == []


def test_histories_have_no_order(fleet):
    fleet.push_steps(8, 9, attempt=3)
    fleet.push_steps(1, 2, run="b", history_id="new")
    assert "no known order" in fleet.run_failing_command("ls", "groups/g/latest")
    fleet.run_failing_command("pull", "groups/g/latest/0", "--stream=r", "--wait", node="sat-03", status=5)
    assert fleet.prune_files("", 1) == ["a-8-0", "a-8-1", "b-1-0", "b-1-1"]
    fleet.run_command("archive-1", "rm", "groups/g/9")
    assert fleet.list_step() == ["b-2-0", "b-2-1"]


def test_late_higher_attempt_displaces_only_the_runs_that_it_continues(fleet):
    fleet.push_steps(1, 2, lineage="a")
    fleet.push_steps(3, 4, run="moved", attempt=1, lineage="moved,a")
    fleet.push_member(5, 0, run="moved", attempt=1, lineage="moved,a")
    fleet.push_steps(9, run="b", attempt=1, lineage="b,a")
    fleet.push_steps(2, run="c", attempt=2, lineage="c,b")
    assert "2@c and groups/g/4@moved are" in fleet.run_failing_command("ls", "groups/g/latest")
    fleet.run_failing_command("pull", "groups/g/latest/0", "--stream=r", "--wait", node="sat-03", status=5)
    assert fleet.prune_files("sat-02", 2) == ["a-1-1", "a-2-1"]
    fleet.run_command("archive-1", "retention", "set", "--keep", 1)
    wait_until(lambda: list_names(fleet.store) == ["c-2-0", "c-2-1", "moved-4-0", "moved-4-1", "moved-5-0"])
    fleet.push_member(5, 1, run="moved", attempt=1, lineage="moved,a")
    wait_until(lambda: list_names(fleet.store) == ["c-2-0", "c-2-1", "moved-5-0", "moved-5-1"])
    fleet.push_steps(6, run="d", attempt=3)  # Without a lineage, it continues the runs of its satellites.
    wait_until(lambda: list_names(fleet.store) == ["d-6-0", "d-6-1"])
    assert fleet.list_step() == ["d-6-0", "d-6-1"]


def test_run_that_goes_on_after_a_fork_keeps_its_steps(fleet):
    def push_fork_step(step):
        fleet.push_member(step, 0, run="fork", node="sat-03", rank_count=1, attempt=1, lineage="fork,a")

    fleet.push_steps(1, lineage="a")
    push_fork_step(3)
    assert fleet.prune_files("", 1) == ["a-1-0", "a-1-1"]
    fleet.push_steps(2, lineage="a")  # Only its creation time is later.
    fleet.push_member(4, 0, lineage="a")
    assert fleet.prune_files("", 1) == []
    fleet.push_member(4, 1, lineage="a")
    fleet.push_steps(6, lineage="a")
    assert fleet.prune_files("", 1) == ["a-2-0", "a-2-1", "a-4-0", "a-4-1"]
    assert "3@fork and groups/g/6@a are" in fleet.run_failing_command("ls", "groups/g/latest")
    push_fork_step(5)  # Now only the number of step 6 is higher, as after a move with undelivered steps.
    assert fleet.prune_files("", 1) == ["fork-3-0"]
    assert fleet.list_step() == ["fork-5-0"]
    push_fork_step(7)
    assert fleet.prune_files("", 1) == ["a-6-0", "a-6-1", "fork-5-0"]


@pytest.mark.parametrize("has_lineage", [False, True])
def test_prune_does_not_hide_that_runs_have_diverged(fleet, has_lineage):
    def push_run(step, run, attempt, parent, node):
        options = {"lineage": f"{run},{parent}"} if has_lineage else {}
        fleet.push_member(step, 0, run=run, node=node, rank_count=1, attempt=attempt, **options)

    for attempt, run in enumerate("abcd"):
        push_run(attempt + 1, run, attempt, "aabc"[attempt], "sat-01")
    push_run(9, "moved", 1, "a", "sat-02")
    assert fleet.prune_files("", 1) == ["a-1-0"]
    assert "4@d and groups/g/9@moved are" in fleet.run_failing_command("ls", "groups/g/latest")
    fleet.run_command("archive-1", "rm", "groups/g/9@moved")
    assert fleet.prune_files("", 1) == ["b-2-0", "c-3-0"]
    assert fleet.list_step() == ["d-4-0"]


def test_retention_counts_steps_and_survives_its_gateway(fleet):
    fleet.run_command("archive-1", "retention", "set", "--keep", 1)
    fleet.run_command("archive-2", "retention", "set", "groups/g", "--keep", 2)
    assert "groups/g" in fleet.run_command("archive-1", "retention", "list").stdout
    fleet.push_steps(1, 2, 3)
    fleet.push_member(4, 0)
    wait_until(lambda: list_names(fleet.store) == ["a-2-0", "a-2-1", "a-3-0", "a-3-1", "a-4-0"])
    fleet.run_command("archive-1", "retention", "remove", "groups/g")
    fleet.kill_nodes("archive-1")
    fleet.push_member(4, 1)
    fleet.push_member(5, 1)
    wait_until(lambda: list_names(fleet.store) == ["a-4-0", "a-4-1", "a-5-1"])


def test_prunes_on_two_gateways_keep_the_newest_steps_while_pushes_arrive(fleet):
    step_count = 20
    fleet.push_steps(0, rank_count=3)
    fleet.push_member(0, 2, rank_count=3)
    fleet.run_command("archive-1", "retention", "set", "--keep", 1)
    is_finished = threading.Event()

    def push_rank(rank):
        # The last step never completes.
        for step in range(1, step_count + (rank != 2)):
            fleet.push_member(step, rank, rank_count=3)

    def prune_repeatedly(node):
        generator, newest_step = random.Random(node), 0
        while not is_finished.is_set():
            fleet.prune_files(
                generator.choice(["", "groups/g", *SATELLITES]), generator.randrange(2), node=node
            )
            names = fleet.list_step(node=node)
            step = int(names[0].split("-")[1])
            assert step >= newest_step and names == [f"a-{step}-{rank}" for rank in range(3)]
            newest_step = step

    with ThreadPoolExecutor(5) as executor:
        prunes = [executor.submit(prune_repeatedly, node) for node in GATEWAYS]
        try:
            list(executor.map(push_rank, range(3)))
        finally:
            is_finished.set()
    for prune in prunes:
        prune.result()
    fleet.prune_files("", 1)
    assert list_names(fleet.store) == ["a-19-0", "a-19-1", "a-19-2", "a-20-0", "a-20-1"]


def test_keep_latest_never_drops_a_step_of_several_ranks(fleet, tmp_path):
    path, outbox = fleet.write_member(1, 0), tmp_path / "outbox"
    options = ["--group=g", "--step=1", "--run-id=a", "--rank-count=2"]
    for command in ["push", path, "--stream=s"], ["commit", path, "--outbox", outbox]:
        message = fleet.run_failing_command(*command, *options, "--keep-latest=1", node="sat-01", status=2)
        assert "--keep-latest is refused" in message

    fleet.run_tool("commit", path, "--outbox", outbox, *options)
    fleet.run_tool("commit", path, "--outbox", outbox, "--name=plain", "--keep-latest=1")
    drain_command = ["watch", outbox, "--outbox", "--stream=s", "--once"]
    assert "is refused" in fleet.run_failing_command(*drain_command, "--keep-latest=1", node="sat-01")
    fleet.run_command("sat-01", "inhibit")
    fleet.run_command("sat-01", *drain_command)
    fleet.run_command("sat-01", "push", path, "--stream=s", "--name=newest", "--keep-latest=1")
    fleet.run_command("sat-01", "inhibit", "--cancel")
    fleet.push_member(1, 1)
    wait_until(lambda: list_names(fleet.store) == ["a-1-0", "a-1-1", "newest"])
    assert fleet.list_step() == ["a-1-0", "a-1-1"]


def test_wrong_options_and_tokens_are_rejected(fleet):
    push = ["push", fleet.write_member(1, 0), "--stream=s"]
    for options, expected_message in [
        ("--group=g", "'step' is missing"),
        ("--step=1", "'group' is missing"),
        ("--group=g --step=-1", "step="),
        ("--group=a/b --step=1", "must not contain '/'"),
        ("--group=g --step=1 --rank=1", "rank=1 must be below rank_count=1"),
        ("--group=g --step=1 --rank-count=2", "needs a run_id"),
        ("--group=g --step=9007199254740993", "must not exceed"),
    ]:
        assert expected_message in fleet.run_failing_command(*push, *options.split(), node="sat-01", status=2)
    fleet.run_failing_command(*push, "--group=g", "--step=1", "--rank-count", "", node="sat-01", status=2)
    for command in (
        "rm groups/g",
        "get groups/g",
        "ls groups/g/x",
        "prune groups/ --keep 1",
        "rm groups//1",
        "rm groups/g/1/",
    ):
        fleet.run_failing_command(*command.split(), status=2)
    assert "names a restore" in fleet.run_failing_command("put", push[1], "groups/g/1/0")

    fleet.run_command("sat-01", *push, "--group=g", "--step=1", "--idempotency-key=k", "--wait")
    assert "different group" in fleet.run_failing_command(
        *push, "--group=g", "--step=2", "--idempotency-key=k", node="sat-01"
    )
    for node, command in [
        ("sat-01", [*push, "--group=g", "--step=1"]),
        ("sat-01", ["pull", "groups/g/1/0", "--stream=s"]),
        ("archive-1", ["ls", "groups/g/latest"]),
    ]:
        name = command[0]
        token = fleet.run_command(node, "token", "create", name, "--role=submit", "--stream-prefix=s").stdout
        result = fleet.run_command(
            node, *command, env=os.environ | {"OBT_TOKEN": token.strip()}, expected_status=1
        )
        assert "do not cover" in result.stderr
