"""Jobs that span satellites. Each rank has its own node, outbox and working directory."""

import os
import re
import shutil
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from job_support import FRAMEWORK_PYTHON, JOBS, Fleet, requires_frameworks
from lab_support import REPOSITORY, find_free_port, wait_until
from tutorial_support import TUTORIAL, check_script_output, extract_script

pytestmark = requires_frameworks

QUOTA_BYTES = 5_000_000
SHARD_BYTES, SHARD_COUNT = 512_000, 48


@pytest.fixture
def large_fleet(tmp_path):
    """Four satellites and a standby."""
    satellites = [f"sat-0{number}" for number in range(1, 6)]
    started_fleet = Fleet(tmp_path, satellites, f"storage_bytes = {QUOTA_BYTES}")
    yield started_fleet
    started_fleet.stop_processes()


def start_job(fleet, nodes, *arguments, stream="run7"):
    variables = {"WORLD_SIZE": len(nodes), "MASTER_PORT": find_free_port()}
    command = [FRAMEWORK_PYTHON, "-m", "obt", "--stream", stream, *arguments]
    return [
        fleet.start_program(*command, node=node, RANK=rank, **variables) for rank, node in enumerate(nodes)
    ]


def list_steps(fleet, group="run7"):
    steps = fleet.run_json("archive-1", "ls", f"groups/{group}")["steps"]
    return [(step["attempt"], step["step"], step["awaited_ranks"]) for step in steps]


def list_pulled_ranks(fleet, node):
    return [file["group"]["rank"] for file in fleet.run_json(node, "ls", "run7-restore")["files"]]


def wait_for_weights(ranks):
    (weights,) = {re.search(r"^weights (\w+)", rank.wait(), re.MULTILINE)[1] for rank in ranks}
    return weights


def test_fsdp_job_loses_a_satellite_in_mid_save_and_resumes_on_a_standby(large_fleet, tmp_path):
    fleet, nodes = large_fleet, ["sat-01", "sat-02", "sat-03", "sat-04"]
    script = tmp_path / "train.py"
    script.write_text(re.search(r"cat > train.py <<'END'\n(.*?)END\n", TUTORIAL, re.DOTALL)[1])
    assert sum("obt" in line for line in script.read_text().splitlines()) <= 5
    assert SHARD_BYTES * SHARD_COUNT > QUOTA_BYTES * len(nodes)
    (tmp_path / "corpus").mkdir()
    for index in range(SHARD_COUNT):
        (tmp_path / "corpus" / f"shard-{index}").write_bytes(os.urandom(SHARD_BYTES))
    fleet.run_command("archive-1", "put", tmp_path / "corpus", "run7-corpus", "--each")
    expected_weights = wait_for_weights(start_job(fleet, nodes, script, stream="reference"))
    for node in nodes:
        for path in fleet.get_job_directory(node).glob("step-*"):
            shutil.rmtree(path)

    is_finished = threading.Event()

    def prune_repeatedly():
        while not is_finished.wait(0.1):
            for selector in "groups/run7", "sat-01/run7", "sat-03":
                fleet.run_command("archive-1", "prune", selector, "--keep", 1)

    with ThreadPoolExecutor() as executor:
        pruning = executor.submit(prune_repeatedly)
        try:
            ranks = start_job(fleet, nodes, JOBS / "satellite_loss.py", script)
            wait_until(lambda: list_steps(fleet) == [(0, 20, [])], timeout_s=240)
            (ranks[2].directory / "has-step-20").touch()
            ranks[2].wait_for_output("SAVING")
            fleet.kill_node("sat-03")
            ranks[2].process.kill()
            os.kill(int((ranks[2].directory / "drainer.pid").read_text()), signal.SIGKILL)
            for rank in ranks:
                rank.wait(expected_status=None)
            shutil.rmtree(ranks[2].directory)
            wait_until(lambda: list_steps(fleet) == [(0, 20, []), (0, 30, [2])])

            ranks = start_job(fleet, ["sat-01", "sat-02", "sat-05", "sat-04"], script)

            assert wait_for_weights(ranks) == expected_weights
            for rank in ranks:
                assert re.search("resuming from .*/step-20$", rank.read_output(), re.MULTILINE)
            # The survivors still have their ranks of step 20.
            assert [list_pulled_ranks(fleet, rank.directory.name) for rank in ranks] == [[], [], [2], []]
            wait_until(lambda: list_steps(fleet) == [(1, 60, [])])
        finally:
            is_finished.set()
    pruning.result()
    fleet.run_command("archive-1", "get", "groups/run7/latest", tmp_path / "final")
    paths = {str(path.relative_to(tmp_path / "final")) for path in (tmp_path / "final").glob("*/*/*")}
    assert paths == {"0/step-60/.metadata", *(f"{rank}/step-60/__{rank}_0.distcp" for rank in range(4))}


def test_trainer_under_torchrun_resumes_after_its_satellites_change(fleet):
    def run_trainer(nodes):
        torchrun = [FRAMEWORK_PYTHON, "-m", "torch.distributed.run", "--nnodes=2", "--nproc-per-node=1"]
        torchrun += ["--master-addr=127.0.0.1", "--local-addr=127.0.0.1", f"--master-port={find_free_port()}"]
        launcher = ["-m", "obt", "--stream=run7", JOBS / "trainer_job.py"]
        ranks = [
            fleet.start_program(*torchrun, f"--node-rank={rank}", *launcher, node=node)
            for rank, node in enumerate(nodes)
        ]
        return re.search(
            r"RESULT weights=(\w+) step_count=(\d+)", "".join(rank.wait() for rank in ranks)
        ).groups()

    expected_weights, _ = run_trainer(["sat-01", "sat-02"])
    wait_until(lambda: list_steps(fleet) == [(0, step, []) for step in (2, 4, 6, 8)])
    fleet.run_command("archive-1", "rm", "groups/run7/6/1", "groups/run7/8")

    assert run_trainer(["sat-03", "sat-01"]) == (expected_weights, "4")


def test_save_fails_if_a_rank_dies_during_its_commit(fleet, tmp_path):
    script = tmp_path / "job.py"
    script.write_text(
        "import obt, os, time, torch, torch.distributed as dist, torch.distributed.checkpoint as dcp\n"
        "dist.init_process_group('gloo')\n"
        "if dist.get_rank() == 1:\n"
        "    obt.held_commits.start_commit = lambda *_: (time.sleep(1), os._exit(9))\n"
        "for step in 1, 2:\n"
        "    dcp.save({f'rank{dist.get_rank()}': torch.ones(1)}, checkpoint_id=f'step-{step}')\n"
    )
    ranks = start_job(fleet, ["sat-01", "sat-02"], script)
    ranks[1].wait(expected_status=9)
    ranks[0].wait(expected_status=None)
    wait_until(lambda: list_steps(fleet) == [(0, 1, [1])])


def test_save_fails_if_only_one_disk_renames_a_nested_save(fleet, tmp_path):
    script = tmp_path / "job.py"
    script.write_text(
        "import obt, os, torch, torch.distributed as dist, torch.distributed.checkpoint as dcp\n"
        "dist.init_process_group('gloo')\n"
        "with obt.checkpoint('step-1'):\n"
        "    dcp.save({f'rank{dist.get_rank()}': torch.ones(1)}, checkpoint_id='step-1.tmp')\n"
        "    if dist.get_rank() == 0:\n"
        "        os.rename('step-1.tmp', 'step-1')\n"
    )
    for rank in start_job(fleet, ["sat-01", "sat-02"], script):
        assert "renamed step-1.tmp on only some of its disks" in rank.wait(expected_status=1)
    assert fleet.list_archive(stream="run7") == []


def test_restore_fails_if_a_rank_dies_during_its_wait_for_a_contact(fleet, tmp_path):
    script = tmp_path / "job.py"
    script.write_text("import obt, torch\ntorch.distributed.init_process_group('gloo')\nobt.restore()\n")
    fleet.run_command("sat-01", "inhibit")
    ranks = start_job(fleet, ["sat-01", "sat-02"], script)
    ranks[0].wait_for_output("needs a contact")
    ranks[1].process.kill()
    assert "in restore" in ranks[0].wait(expected_status=1)


def test_satellites_that_swap_their_ranks_do_not_commit_each_others_former_files(fleet, tmp_path):
    script = tmp_path / "job.py"
    script.write_text(
        "import obt, sys, torch, torch.distributed as dist, torch.distributed.checkpoint as dcp\n"
        "dist.init_process_group('gloo')\n"
        "state = {f'rank{rank}': torch.zeros(1) for rank in (0, 1)}\n"
        "if path := obt.restore():\n"
        "    dcp.load(state, checkpoint_id=f'{path}/model')\n"
        "print('RESTORED', [int(value) for value in state.values()])\n"
        "name = f'rank{dist.get_rank()}'\n"
        "dcp.save({name: state[name] + 1}, checkpoint_id='step-1/model')\n"
    )
    for value, nodes in enumerate([["sat-01", "sat-02"], ["sat-02", "sat-01"], ["sat-02", "sat-01"]]):
        for rank in start_job(fleet, nodes, script):
            assert f"RESTORED {[value, value]}" in rank.wait()


def test_former_file_of_another_rank_is_not_restored_if_it_is_written_before_the_save(fleet, tmp_path):
    script = tmp_path / "job.py"
    script.write_text(
        "import obt, os, pathlib, sys, torch.distributed as dist\n"
        "dist.init_process_group('gloo')\n"
        "if path := obt.restore():\n"
        "    print('RESTORED', pathlib.Path(path, 'extra').read_text())\n"
        "os.makedirs('last', exist_ok=True)\n"
        "if dist.get_rank() == 0:\n"
        "    pathlib.Path('last/extra').write_text(sys.argv[1])\n"
        "with obt.checkpoint('last'):\n"
        "    pathlib.Path(f'last/rank{dist.get_rank()}').write_text(sys.argv[1])\n"
    )
    for index, nodes in enumerate([["sat-01", "sat-02"], ["sat-02", "sat-01"], ["sat-02", "sat-01"]]):
        outputs = [rank.wait() for rank in start_job(fleet, nodes, script, index)]
    assert all("RESTORED 1" in output for output in outputs)


def test_ranks_that_are_killed_after_a_dcp_save_resume_from_it(fleet, tmp_path):
    script = tmp_path / "job.py"
    script.write_text(
        "import obt, os, torch, torch.distributed as dist, torch.distributed.checkpoint as dcp\n"
        "dist.init_process_group('gloo')\n"
        "if not obt.restore():\n"
        "    for step in 1, 2:\n"
        "        dcp.save({f'rank{dist.get_rank()}': torch.ones(1)}, checkpoint_id=f'step-{step}')\n"
        "    dist.barrier()\n"
        "    os._exit(9)\n"
    )
    for rank in start_job(fleet, ["sat-01", "sat-02"], script):
        rank.wait(expected_status=9)
    wait_until(lambda: list_steps(fleet) == [(0, 1, []), (0, 2, [])])
    for rank in start_job(fleet, ["sat-01", "sat-02"], script):
        assert re.search("resuming from .*/step-2$", rank.wait(), re.MULTILINE)


def test_save_fails_if_a_file_that_its_launch_has_not_written_has_two_versions(fleet, tmp_path):
    script = tmp_path / "job.py"
    script.write_text(
        "import obt, os, pathlib, sys, torch.distributed as dist\n"
        "dist.init_process_group('gloo')\n"
        "if path := obt.restore():\n"
        "    print('RESTORED', pathlib.Path(path, 'extra').read_text())\n"
        "with obt.checkpoint('last'):\n"
        "    os.makedirs('last', exist_ok=True)\n"
        "    pathlib.Path(f'last/rank{dist.get_rank()}').write_text(sys.argv[1])\n"
        "    if dist.get_rank() == 0 and sys.argv[1] != 'none':\n"
        "        pathlib.Path('last/extra').write_text(sys.argv[1])\n"
    )
    for nodes, version in (["sat-01", "sat-02"], "1"), (["sat-02", "sat-01"], "2"):
        for rank in start_job(fleet, nodes, script, version):
            rank.wait()
    # In the second job, only the restored checkpoint has version 2.
    for nodes in ["sat-02", "sat-01"], ["sat-03", "sat-01"]:
        for rank in start_job(fleet, nodes, script, "none"):
            output = rank.wait(expected_status=1)
            assert "RESTORED 2" in output and "this launch has not written extra" in output
    (fleet.get_job_directory("sat-01") / "last/extra").unlink()
    for _ in range(2):
        for rank in start_job(fleet, ["sat-02", "sat-01"], script, "none"):
            assert "RESTORED 2" in rank.wait()


@pytest.mark.parametrize("uses_torchrun", [False, True], ids=["environment", "torchrun"])
def test_ranks_that_restore_before_their_process_group_agree_and_pull_each_rank_once(
    fleet, tmp_path, uses_torchrun
):
    for rank in 0, 1:
        (tmp_path / str(rank) / "step-1").mkdir(parents=True)
        (tmp_path / str(rank) / "step-1" / f"rank{rank}").touch()
        member = ("--group=run7", "--step=1", "--run-id=a", f"--rank={rank}", "--rank-count=2")
        fleet.run_command(
            "sat-03", "push", tmp_path / str(rank) / "step-1", "--stream=run7", *member, "--wait"
        )
    script = tmp_path / "job.py"
    script.write_text(
        "import obt, os, subprocess, sys\n"
        "path = obt.restore()\n"
        "assert obt.restore() == path\n"
        "subprocess.check_call([sys.executable, '-c', f'import obt; assert obt.restore() == {path!r}'])\n"
        "import torch.distributed as dist\n"
        "dist.init_process_group('gloo')\n"
        "with obt.checkpoint('step-2'):\n"
        "    open('step-2', 'w').write(str(sorted(os.listdir(path))))\n"
    )
    nodes = ["sat-01", "sat-02"]
    if uses_torchrun:
        torchrun = [FRAMEWORK_PYTHON, "-m", "torch.distributed.run", "--nnodes=2", "--nproc-per-node=1"]
        torchrun += ["--master-addr=127.0.0.1", "--local-addr=127.0.0.1", f"--master-port={find_free_port()}"]
        launcher = ["-m", "obt", "--stream=run7", script]
        ranks = [
            fleet.start_program(*torchrun, f"--node-rank={rank}", *launcher, node=node)
            for rank, node in enumerate(nodes)
        ]
    else:
        ranks = start_job(fleet, nodes, script)
    for rank in ranks:
        rank.wait()
        assert (rank.directory / "step-2").read_text() == "['rank0', 'rank1']"
    assert [list_pulled_ranks(fleet, node) for node in nodes] == [[0], [1]]


def test_tutorial_prints_what_it_shows(tmp_path):
    variables = {"PYTHONPATH": REPOSITORY / "python", "GLOO_SOCKET_IFNAME": "lo", "OMP_NUM_THREADS": 1}
    check_script_output(extract_script(TUTORIAL), tmp_path, [FRAMEWORK_PYTHON.parent], **variables)


def test_each_disk_gets_its_own_file_of_a_shared_name_and_only_a_lost_rank_is_pulled(fleet, tmp_path):
    script = tmp_path / "job.py"
    script.write_text(
        "import obt, os, pathlib, torch.distributed as dist\n"
        "dist.init_process_group('gloo')\n"
        "rank = dist.get_rank()\n"
        "if path := obt.restore():\n"
        "    files = sorted(pathlib.Path(path).iterdir())\n"
        "    print('RESTORED', [(file.name, file.read_text()) for file in files])\n"
        "else:\n"
        "    os.makedirs('last', exist_ok=True)\n"
        "    pathlib.Path('last/rank1').write_text('stale')\n"
        "    with obt.checkpoint('last'):\n"
        "        for name in 'shard', f'rank{rank}':\n"
        "            pathlib.Path('last', name).write_text(str(rank))\n"
    )
    for rank in start_job(fleet, ["sat-01", "sat-02"], "--keep-latest=1", "--restore-from=none", script):
        assert "--keep-latest is refused" in rank.wait(expected_status=1)
    for rank in start_job(fleet, ["sat-01", "sat-02"], script):
        rank.wait()

    for index, rank in enumerate(start_job(fleet, ["sat-03", "sat-02"], script)):
        assert f"RESTORED {[('rank0', '0'), ('rank1', '1'), ('shard', str(index))]}" in rank.wait()
    assert [list_pulled_ranks(fleet, node) for node in ("sat-03", "sat-02")] == [[0], []]
    for rank in start_job(fleet, ["sat-03", "sat-02"], script):  # Each disk now has the whole step.
        assert "RESTORED" in rank.wait() and "pulling" not in rank.read_output()
    for index, rank in enumerate(start_job(fleet, ["sat-02", "sat-03"], script)):
        assert f"('shard', '{index}')" in rank.wait()
    assert "needs 2 disks again" in start_job(fleet, ["sat-01"], script)[0].wait(expected_status=1)
