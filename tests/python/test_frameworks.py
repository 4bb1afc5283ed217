"""Real two-rank jobs under the launcher. In each, one rank is slow and rotation keeps one checkpoint."""

import re
import shutil

import pytest
from job_support import FRAMEWORK_PYTHON, JOBS, hash_files, requires_frameworks
from lab_support import REPOSITORY, find_free_port, wait_until

pytestmark = requires_frameworks

STEPS = (2, 4, 6, 8)


def parse_result(output):
    """Returns the hash of the final weights, and the number of steps that the launch has run."""
    weights, step_count = re.search(r"RESULT weights=(\w+) step_count=(\d+)", output).groups()
    return weights, int(step_count)


def assert_steps_archived(fleet, steps, node="sat-01"):
    """The stream's checkpoints are those steps, each once, with the files that the job had after the save."""
    paths = [path for path in fleet.list_archive(node) if not path.name.startswith("weights-only-")]
    expected_paths = [fleet.get_job_directory(node) / "expected" / str(step) for step in steps]
    assert list(map(hash_files, paths)) == list(map(hash_files, expected_paths))


def start_lightning(fleet, variant, *options, **arguments):
    """Lightning starts the second rank itself."""
    command = [FRAMEWORK_PYTHON, "-m", "obt", "--stream", "run", *options, JOBS / "lightning_job.py"]
    return fleet.start_program(*command, VARIANT=variant, **arguments)


@pytest.mark.parametrize(
    ("script", "variant"),
    [("trainer_job.py", ""), ("lightning_job.py", ""), ("fsdp_job.py", "async")],
    ids=["trainer", "lightning", "fsdp"],
)
def test_killed_job_resumes_on_another_satellite_with_the_same_weights(fleet, script, variant):
    options = ("--restore-from", "none", "--timeout", "0")
    uninterrupted_job = fleet.start_ranks(script, *options, stream="other", node="sat-03", VARIANT=variant)
    fleet.kill_node("sat-01")
    fleet.start_ranks(script, *options, VARIANT=variant, KILL_STEP=6).wait(expected_status=None)
    shutil.rmtree(fleet.get_job_directory() / "output")
    fleet.restart_node("sat-01")
    fleet.drain_outbox()
    assert_steps_archived(fleet, (2, 4))
    fleet.kill_node("sat-01")

    resumed_output = fleet.start_ranks(script, node="sat-02", VARIANT=variant).wait()

    expected_weights, step_count = parse_result(uninterrupted_job.wait())
    assert step_count == 8
    assert parse_result(resumed_output) == (expected_weights, 4)
    restored_paths = re.findall(r"obt: resuming from (\S+)", resumed_output)
    assert len(restored_paths) == 2 and len(set(restored_paths)) == 1
    assert_steps_archived(fleet, (6, 8), "sat-02")


def test_trainer_resumes_after_rotation_has_deleted_its_last_whole_checkpoint(fleet):
    fleet.start_ranks("trainer_job.py", KILL_STEP=6, KILL_AFTER_DELETION="output/checkpoint-4").wait(None)
    assert [path.name for path in (fleet.get_job_directory() / "output").iterdir()] == ["checkpoint-6"]

    assert parse_result(fleet.start_ranks("trainer_job.py").wait())[1] == 4

    assert_steps_archived(fleet, STEPS)


def test_trainer_commits_sigterm_checkpoint_and_final_model(fleet):
    fleet.kill_node("sat-01")
    job = fleet.start_ranks("trainer_job.py", "--restore-from", "none", SIGTERM_STEP=3)
    job.wait_for_output("RESULT")
    fleet.restart_node("sat-01")
    assert parse_result(job.wait())[1] == 3

    _, sigterm_checkpoint, model = fleet.list_archive()
    output_directory = fleet.get_job_directory() / "output"
    assert hash_files(sigterm_checkpoint) == hash_files(output_directory / "checkpoint-3")
    assert {"rng_state_0.pth", "rng_state_1.pth"} <= hash_files(sigterm_checkpoint).keys()
    assert model.name == "weights-only-output"
    expected_names = ["config.json", "generation_config.json", "model.safetensors", "training_args.bin"]
    assert sorted(hash_files(model)) == expected_names
    assert "LlamaForCausalLM" in (model / "config.json").read_text()


@pytest.mark.parametrize(
    ("variant", "expected_names"),
    [
        ("async", [f"step={step}.ckpt" for step in STEPS]),
        ("async only_last spawn standalone", ["last.ckpt"] * 4),
        ("sharded export", [f"step={step}.ckpt" for step in STEPS] + ["weights-only-final.ckpt"]),
    ],
    ids=["async", "overwritten_in_spawned_rank", "nested_dcp"],
)
def test_lightning_commits_each_step_once(fleet, variant, expected_names):
    fleet.kill_node("sat-01")
    job = start_lightning(fleet, variant, "--restore-from", "none")
    job.wait_for_output("RESULT")
    fleet.restart_node("sat-01")
    job.wait()
    assert fleet.list_archived_names() == expected_names
    assert_steps_archived(fleet, STEPS)


def test_lightning_commits_sigterm_checkpoint(fleet):
    start_lightning(fleet, "sigterm", "--restore-from", "none").wait()
    assert_steps_archived(fleet, (2, 3))


@pytest.mark.parametrize("variant", ["reused", "async process", "reused no_collectives"])
def test_dcp_commits_each_step_once(fleet, variant):
    fleet.kill_node("sat-01")
    job = fleet.start_ranks("fsdp_job.py", "--restore-from", "none", VARIANT=variant)
    job.wait_for_output("RESULT")
    fleet.restart_node("sat-01")
    job.wait()
    assert_steps_archived(fleet, STEPS)


def test_part_of_a_checkpoint_is_never_committed(fleet):
    output = fleet.start_ranks("partial_saves_job.py").wait(expected_status=1)

    for case in "synchronous", "asynchronous", "nested":
        for rank in 0, 1:
            assert re.search(f"ERROR separate_disks_{case} rank={rank}: .*__1_0.distcp to a disk", output), (
                output
            )
    assert len(re.findall("ERROR (one_rank|subgroup) .* saved by 1 of the job's 2 ranks", output)) == 4
    assert "ERROR own_paths rank=0" in output and "ERROR own_paths rank=1" in output
    assert fleet.list_archived_names() == ["step-5", "step-6.ckpt", "step-7", "weights-only-gathered"]
    files = hash_files(fleet.list_archive()[0])
    assert files == hash_files(fleet.get_job_directory() / "step-5")
    assert {"rank1.txt", "model/.metadata", "loader1/.metadata"} <= files.keys()


def test_dcp_checkpoint_includes_what_its_job_adds_and_a_step_in_two_paths_fails(fleet):
    output = fleet.start_ranks("checkpoint_parts_job.py").wait(expected_status=1)
    fleet.drain_outbox()  # torchrun ends the draining rank when the other has failed.

    errors = re.findall(r"ERROR (\S+) rank=(\d): \S+ and \S+ are parts of one step", output)
    assert sorted(errors) == [(case, rank) for case in ("other_keys", "two_models") for rank in "01"], output
    assert output.count("ERROR ") == len(errors)
    dcp_names = {".metadata", "__0_0.distcp", "__1_0.distcp"}
    paths = fleet.list_archive()
    assert [(path.name, {child.name for child in path.iterdir()}) for path in paths] == [
        ("step-1", dcp_names | {"early"}),
        ("weights-only-best", dcp_names),
        ("step-2", dcp_names | {"early", "late"}),
        ("step-3", dcp_names | {"early", "late"}),
        ("step-4", {"early", "late", "model", "ema"}),
        ("step-6", {"early", "late", "model", "ema"}),
        *[("last", dcp_names | {"early", "late"})] * 5,
    ], output
    assert (paths[2] / "early").read_text() == "evaluated"
    texts = [(path / "early").read_text() + (path / "late").read_text() for path in paths[-5:]]
    assert texts == ["11", "22", "23", "24", "25"]


def test_dcp_save_from_which_a_signal_handler_exits_is_not_committed(fleet):
    source = """
        import signal, torch, torch.distributed.checkpoint as dcp
        state = {"weights": torch.ones(1)}
        class InterruptedWriter(dcp.FileSystemWriter):
            def finish(self, *arguments, **options):
                signal.raise_signal(signal.SIGTERM)
        signal.signal(signal.SIGTERM, lambda *_: (dcp.save(state, checkpoint_id="on-signal"), sys.exit(0)))
        dcp.save(state, storage_writer=InterruptedWriter("step-1"))
    """
    output = fleet.start_script(source, python=FRAMEWORK_PYTHON).wait(expected_status=1)
    assert "step-1 is not committed" in output
    assert fleet.list_archived_names() == ["on-signal"]


@pytest.mark.parametrize(("ending", "expected_status"), [("sys.exit(143)", 143), ("raise", 1)])
def test_dcp_save_after_sigterm_is_committed(fleet, ending, expected_status):
    source = f"""
        import signal, torch, torch.distributed.checkpoint as dcp
        def raise_error(*_):
            raise RuntimeError("preempted")
        signal.signal(signal.SIGTERM, raise_error)
        try:
            signal.raise_signal(signal.SIGTERM)
        except RuntimeError:
            dcp.save({{"weights": torch.ones(1)}}, checkpoint_id="step-1")
            {ending}
    """
    fleet.start_script(source, python=FRAMEWORK_PYTHON).wait(expected_status)
    assert fleet.list_archived_names() == ["step-1"]


DCP_PRELUDE = """
        import torch, torch.distributed.checkpoint as dcp
        state = {"weights": torch.ones(1)}
"""


@pytest.mark.parametrize(
    "save",
    [
        "dcp.save(state, checkpoint_id='step-1')",
        "dcp.async_save(state, checkpoint_id='step-1').result()",
        "torch.distributed.init_process_group('gloo', rank=0, world_size=1); "
        "dcp.async_save(state, checkpoint_id='step-1', "
        "async_checkpointer_type=dcp.state_dict_saver.AsyncCheckpointerType.PROCESS).result()",
    ],
    ids=["synchronous", "thread", "process"],
)
def test_first_dcp_save_is_archived_after_a_kill(fleet, save):
    source = f"""
        if __name__ == "__main__":
            {save}
            os.rename("step-1", "expected"); os.killpg(0, 9)
    """
    job = fleet.start_script(DCP_PRELUDE + source, python=FRAMEWORK_PYTHON)
    job.wait(expected_status=-9)
    fleet.drain_outbox()
    assert list(map(hash_files, fleet.list_archive())) == [hash_files(job.directory / "expected")]


def test_optimizer_step_and_own_files_during_an_asynchronous_save_to_a_reused_name(fleet):
    source = """
        import threading
        has_written, may_finish = threading.Semaphore(0), threading.Semaphore(0)
        class PausingWriter(dcp.FileSystemWriter):
            def finish(self, *arguments, **options):
                has_written.release()
                may_finish.acquire()
                super().finish(*arguments, **options)
        optimizer = torch.optim.SGD([torch.nn.Parameter(torch.ones(1))])
        for step in "12":
            future = dcp.async_save(state, storage_writer=PausingWriter("last"))
            has_written.acquire()
            try:
                pathlib.Path("last/step").write_text(step)
                optimizer.step()
            finally:
                may_finish.release()
            future.result()
            assert os.stat("last/step").st_nlink == 1
    """
    fleet.start_script(DCP_PRELUDE + source, python=FRAMEWORK_PYTHON).wait()
    assert [(path / "step").read_text() for path in fleet.list_archive()] == ["1", "2"]


@pytest.mark.parametrize(
    "continuation",
    [
        "torch.save(2, 'step-2/extra.pt'); optimizer.step()",
        "torch.save(2, 'step-2/extra.pt')",
        "dcp.save({'optimizer': torch.ones(1)}, checkpoint_id='step-2/optimizer')",
    ],
    ids=["optimizer_step", "exit", "second_part"],
)
def test_restore_returns_a_dcp_checkpoint_with_what_its_job_has_added(fleet, continuation):
    source = f"""
        optimizer = torch.optim.SGD([torch.nn.Parameter(torch.ones(1))])
        dcp.save(state, checkpoint_id="step-1/model")
        optimizer.step()
        while " 0\\n" not in pathlib.Path(".obt/sat-01/run/.job/commits.log").read_text():
            time.sleep(0.05)  # The commit needs neither another save nor the exit.
        dcp.save(state, checkpoint_id="step-2/model")
        {continuation}
    """
    job = fleet.start_script(f"        import time{DCP_PRELUDE}{source}", python=FRAMEWORK_PYTHON)
    job.wait()
    expected_paths = [job.directory / "step-1", job.directory / "step-2"]
    assert list(map(hash_files, fleet.list_archive())) == list(map(hash_files, expected_paths))
    for node in "sat-01", "sat-02":
        output = fleet.start_script("obt.restore()", node=node).wait()
        assert re.search("resuming from .*/step-2$", output, re.MULTILINE), output


def test_commit_by_rank_0_replaces_a_continued_dcp_checkpoint_and_overrides_a_waiting_rank(fleet, tmp_path):
    (tmp_path / "job.py").write_text(
        "import obt, shutil, torch, torch.distributed as dist, torch.distributed.checkpoint as dcp\n"
        "dist.init_process_group('gloo')\n"
        "dcp.save({'weights': torch.ones(1)}, checkpoint_id='step-1')\n"
        "if dist.get_rank() == 0:\n"
        "    torch.save(1, 'step-1/extra.pt')\n"
        "    obt.commit('step-1')\n"
        "    shutil.rmtree('step-1')\n"
        "dist.barrier()\n"
        "dcp.save({'weights': torch.ones(1)}, checkpoint_id='step-3')\n"
        "if dist.get_rank() == 0:\n"
        "    torch.save(3, 'step-3/extra.pt')\n"
        "    torch.save(1, 'model.pt')\n"
        "    obt.commit('model.pt', weights_only=True)\n"
        "dist.barrier()\n"
        "dist.destroy_process_group()\n"
    )
    fleet.start_ranks(tmp_path / "job.py").wait()
    assert fleet.list_archived_names() == ["step-1", "step-3", "weights-only-model.pt"]
    assert "extra.pt" in hash_files(fleet.list_archive()[0])


def test_late_file_of_a_killed_job_cancels_its_commit(fleet):
    source = "        dcp.save(state, checkpoint_id='step-1'); open('step-1/late', 'w'); os._exit(0)"
    fleet.start_script(DCP_PRELUDE + source, python=FRAMEWORK_PYTHON).wait()
    wait_until(lambda: " 5\n" in (fleet.get_job_directory() / ".obt/sat-01/run/.job/commits.log").read_text())
    output = fleet.start_script("obt.restore()").wait()
    assert "step-1 is not committed" in output and "there is no checkpoint" in output
    assert fleet.list_archived_names() == []


def test_file_that_follows_the_next_optimizer_step_reaches_the_newest_step(fleet):
    source = """
        optimizer = torch.optim.SGD([torch.nn.Parameter(torch.ones(1))])
        for step in range(1, 4):
            dcp.save(state, checkpoint_id=f"step-{step}")
            optimizer.step()
            if step < 3:
                pathlib.Path(f"step-{step}/late").touch()
                optimizer.step()
        os.killpg(0, 9)
    """
    fleet.start_script(DCP_PRELUDE + source, python=FRAMEWORK_PYTHON).wait(expected_status=-9)
    fleet.drain_outbox()
    assert fleet.list_archived_names() == ["step-1", "step-2", "weights-only-step-3"]
    assert "late" in hash_files(fleet.list_archive()[1])


def test_file_that_follows_the_only_steps_commit_is_committed_at_the_exit(fleet):
    source = """
        dcp.save(state, checkpoint_id="step-1")
        torch.optim.SGD([torch.nn.Parameter(torch.ones(1))]).step()
        pathlib.Path("step-1/late").touch()
    """
    fleet.start_script(DCP_PRELUDE + source, python=FRAMEWORK_PYTHON).wait()
    fleet.list_archive()
    fleet.start_script("assert os.path.exists(obt.restore() + '/late')", node="sat-02").wait()


def test_file_that_only_the_first_dcp_checkpoint_has_is_not_required(fleet):
    source = """
        from torch.distributed.checkpoint.format_utils import torch_save_to_dcp
        optimizer = torch.optim.SGD([torch.nn.Parameter(torch.ones(1))])
        state["optimizer"] = optimizer.state_dict()
        os.mkdir("step-1"); torch.save(state, "step-1/base.pt")
        torch_save_to_dcp("step-1/base.pt", "converted/step-100")
        for step in 1, 2, 3:
            optimizer.step()
            dcp.save(state, checkpoint_id=f"step-{step}")
    """
    fleet.start_script(DCP_PRELUDE + source, python=FRAMEWORK_PYTHON).wait()
    assert fleet.list_archived_names() == ["weights-only-step-100", "step-1", "step-2", "step-3"]


def test_best_model_with_additional_keys_displaces_no_later_step_and_survives_an_overwrite(fleet):
    source = """
        optimizer = torch.optim.SGD([torch.nn.Parameter(torch.ones(1))])
        state = {"weights": torch.ones(2_000_000), "optimizer": optimizer.state_dict()}
        for name in "best", "step-1", "best", "step-2", "top-step-3", "step-4", "step-5":
            optimizer.step()
            with obt.checkpoint(name):
                torch.save(state if name.startswith("step") else state | {"loss": 1.0}, name)
        torch.save({}, "step-5")
    """
    fleet.kill_node("sat-01")
    fleet.start_script(DCP_PRELUDE + source, "--timeout=0", python=FRAMEWORK_PYTHON).wait(expected_status=1)
    fleet.restart_node("sat-01")
    fleet.drain_outbox()
    assert fleet.list_archived_names() == [
        "best",
        "step-1",
        "best",
        "step-2",
        "top-step-3",
        "step-4",
        "step-5",
    ]


def test_renamed_dcp_checkpoint_is_restored_in_place_and_a_file_beside_it_is_named_once(fleet):
    source = """
        for step in 1, 2:
            torch.save(step, "scheduler.pt")
            dcp.save(state, checkpoint_id=f"step-{step}.tmp")
            os.rename(f"step-{step}.tmp", f"step-{step}")
    """
    job = fleet.start_script(DCP_PRELUDE + source, python=FRAMEWORK_PYTHON)
    assert job.wait().count("the archive lacks scheduler.pt") == 1
    assert f"resuming from {job.directory}/step-2\n" in fleet.start_script("obt.restore()").wait()


def test_stock_writers_reuse_a_name_without_a_copy(fleet):
    source = """
        import lightning.fabric
        fabric = lightning.fabric.Fabric(accelerator="cpu")
        state["weights"] = torch.ones(2_000_000)  # Smaller files are always copied.
        os.mkdir("last")
        paths = "last/__0_0.distcp", "last.ckpt"
        for step in 1, 2:
            state["weights"] += 1
            pathlib.Path("last/step").write_text(str(step))
            dcp.save(state, checkpoint_id="last")
            fabric.save("last.ckpt", state)
            assert [os.stat(path).st_nlink for path in (*paths, "last/step")] == [2, 2, 1]
            shutil.copytree("last", f"expected/{step}")
            shutil.copy("last.ckpt", f"expected/{step}.ckpt")
            def copy_small_file(source, destination):
                assert source.name == ".metadata", source
                return shutil.copy(source, destination)
            obt.files.shutil = type("shutil", (), {"copy2": copy_small_file})
        print("FINISHED")
    """
    with fleet.pause_node("sat-01"):
        job = fleet.start_script(DCP_PRELUDE + source, python=FRAMEWORK_PYTHON)
        job.wait_for_output("FINISHED")
    job.wait()
    expected_paths = sorted((job.directory / "expected").iterdir())
    assert list(map(hash_files, fleet.list_archive())) == list(map(hash_files, expected_paths))


def test_ranks_with_different_restores_commit_nothing(fleet):
    """The ranks have separate outboxes, and only that of rank 0 has a history."""
    source = """
        import torch.distributed as dist
        address = os.environ.pop("MASTER_ADDR")  # Without it, the ranks cannot reach each other.
        obt.restore()
        os.environ["MASTER_ADDR"] = address
        dist.init_process_group("gloo")
        with obt.checkpoint("step-2"):
            pathlib.Path("step-2").write_text("2")
    """
    first_save = "obt.restore()\nwith obt.checkpoint('step-1'): pathlib.Path('step-1').write_text('1')"
    fleet.start_script(first_save, "--restore-from=none", "--outbox=outbox0").wait()
    variables = {"python": FRAMEWORK_PYTHON, "WORLD_SIZE": 2, "MASTER_PORT": find_free_port()}
    jobs = [
        fleet.start_script(source, "--restore-from=outbox", f"--outbox=outbox{rank}", RANK=rank, **variables)
        for rank in (0, 1)
    ]
    for job in jobs:
        assert "different checkpoints to the ranks" in job.wait(expected_status=1)
    assert fleet.list_archived_names() == ["step-1"]


def test_example_archives_its_checkpoints_and_resumes(fleet):
    example = REPOSITORY / "examples" / "training" / "train.py"
    fleet.start_ranks(example).wait()
    assert "resuming from" in fleet.start_ranks(example).wait()
    assert fleet.list_archived_names() == ["step-100", "step-200", "step-300"]
