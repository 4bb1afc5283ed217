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

    for name in "step-1", "step-2":
        assert re.search(f"{name} is not committed: .*__1_0.distcp to a disk", output), output
    for rank in 0, 1:
        assert re.search(f"ERROR separate_disks_nested rank={rank}: .*__1_0.distcp to a disk", output), output
    assert len(re.findall("ERROR (one_rank|subgroup) .* saved by 1 of the job's 2 ranks", output)) == 4
    assert fleet.list_archived_names() == ["step-5", "step-6.ckpt", "step-7"]
    files = hash_files(fleet.list_archive()[0])
    assert files == hash_files(fleet.get_job_directory() / "step-5")
    assert {"rank1.txt", "model/.metadata", "loader1/.metadata"} <= files.keys()


def test_checkpoint_has_its_late_files_and_all_of_its_dcp_directories(fleet):
    output = fleet.start_ranks("checkpoint_parts_job.py").wait()

    assert output.count("save them into one directory") == 2
    late_names, dcp_names = {"late0", "late1"}, {".metadata", "__0_0.distcp", "__1_0.distcp"}
    assert [(path.name, {child.name for child in path.iterdir()}) for path in fleet.list_archive()] == [
        ("step-1", dcp_names | late_names),
        ("step-2", {"model", "ema"} | late_names),
        ("out", {"model-step3", "optimizer-step3"}),
        *[("last", {"model", "optimizer"} | late_names)] * 2,
        ("step-6", dcp_names),
        ("best", dcp_names),
        ("step-9", dcp_names | late_names),
    ]
    assert hash_files(fleet.list_archive()[1]) == hash_files(fleet.get_job_directory() / "out/step-2")


def test_dcp_save_that_a_signal_handler_or_an_exception_interrupts_is_not_committed(fleet):
    source = """
        import signal, torch, torch.distributed.checkpoint as dcp
        state = {"weights": torch.ones(1)}
        class InterruptedWriter(dcp.FileSystemWriter):
            def finish(self, *arguments, **options):
                signal.raise_signal(signal.SIGTERM)
                super().finish(*arguments, **options)
        signal.signal(signal.SIGTERM, lambda *_: dcp.save(state, checkpoint_id="on-signal"))
        dcp.save(state, storage_writer=InterruptedWriter("step-1"))
        for step in 3, 4:
            dcp.save(state, checkpoint_id=f"step-{step}")
        raise OSError("cannot write step-4/extra.pt")
    """
    output = fleet.start_script(source, python=FRAMEWORK_PYTHON).wait(expected_status=1)
    assert "step-1 is not committed" in output and "step-4 is not committed" in output
    assert fleet.list_archived_names() == ["on-signal", "step-3"]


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


# Defines save(), which writes parts of a step with one DCP call each.
SAVE_PARTS = """
        import torch, torch.distributed.checkpoint as dcp
        def save(step, names=("model", "optimizer"), function=dcp.save):
            for name in names:
                result = function({name: torch.ones(1)}, checkpoint_id=f"step-{step}/{name}")
            return result
"""


@pytest.mark.parametrize(
    ("ending", "expected_status", "expected_name"),
    [
        ("save(2, function=dcp.async_save).result(); os._exit(0)", 0, "step-2"),
        ("save(2); os.rename('step-2', 'last'); os.killpg(0, 9)", -9, "last"),
    ],
)
def test_dcp_checkpoint_is_archived_after_a_kill(fleet, ending, expected_status, expected_name):
    job = fleet.start_script(f"{SAVE_PARTS}        save(1); {ending}", python=FRAMEWORK_PYTHON)
    job.wait(expected_status)
    wait_until(lambda: fleet.list_archived_names() == ["step-1", expected_name])
    assert hash_files(fleet.list_archive()[1]) == hash_files(job.directory / expected_name)
    assert "not committed" not in fleet.start_script("").wait()
    assert len(fleet.list_archive()) == 2


def test_next_launch_commits_a_dcp_checkpoint_if_no_process_has_survived(fleet):
    """The job hides the record from the process that outlives it."""
    source = """
        save(1); save(2)
        (record,) = pathlib.Path(".obt/sat-01/run/.job").glob("pending-*")
        record.rename("record"); os._exit(0)
    """
    job = fleet.start_script(SAVE_PARTS + source, python=FRAMEWORK_PYTHON)
    job.wait()
    assert "resuming from" in fleet.start_script("obt.restore()").wait()
    (job.directory / "record").rename(job.directory / ".obt/sat-01/run/.job/pending-1")
    assert re.search("resuming from .*/step-2", fleet.start_script("obt.restore()").wait())
    assert fleet.list_archived_names() == ["step-1", "step-2"]


@pytest.mark.parametrize(
    ("source", "expected_names"),
    [
        ("save(2); os._exit(0)", []),
        ("save(1); save(2, ['model']); os._exit(0)", ["step-1"]),
        ("save(1); save(2, ['model']); sys.exit(0)", ["step-1"]),
        ("save(1); open('step-1/extra', 'w').close(); save(2); os._exit(0)", ["step-1"]),
        ("save(1); save(2); open('step-2/extra', 'w'); os._exit(0)", ["step-1"]),
    ],
    ids=["first", "missing_part", "missing_part_at_exit", "missing_file", "unfinished_file"],
)
def test_dcp_checkpoint_that_may_be_partial_is_reported(fleet, source, expected_names):
    job = fleet.start_script(f"{SAVE_PARTS}        {source}", python=FRAMEWORK_PYTHON)
    job.wait()
    wait_until(lambda: "step-2 is not committed" in job.read_output())
    assert ("step-2 is not committed" in fleet.start_script("").wait()) == ("os._exit" in source)
    assert "not committed" not in fleet.start_script("").wait()
    assert fleet.list_archived_names() == expected_names


def test_file_beside_a_single_dcp_directory_is_archived_and_restored(fleet):
    source = """
        import torch, torch.distributed.checkpoint as dcp
        for step in "12":
            dcp.save({"weights": torch.ones(1)}, checkpoint_id="last/model")
            pathlib.Path("last/scheduler").write_text(step)
    """
    assert "the archive lacks" not in fleet.start_script(source, python=FRAMEWORK_PYTHON).wait()
    assert [(path / "scheduler").read_text() for path in fleet.list_archive()] == ["1", "2"]
    source = """
        path = pathlib.Path(obt.restore())
        print("RESTORED", (path / ".metadata").exists(), (path.parent / "scheduler").read_text())
    """
    for node in "sat-01", "sat-02":
        assert "RESTORED True 2" in fleet.start_script(source, node=node).wait()
    source = "with obt.checkpoint('last'): pathlib.Path('last/scheduler').write_text('3')\nobt.restore()"
    assert re.search("resuming from .*/last$", fleet.start_script(source).wait(), re.MULTILINE)


def test_file_beside_a_numbered_dcp_directory_is_named_once(fleet):
    source = """
        import torch, torch.distributed.checkpoint as dcp
        for step in 1, 2:
            dcp.save({"weights": torch.ones(1)}, checkpoint_id=f"output/step-{step}")
            torch.save(step, "output/scheduler.pt")
    """
    output = fleet.start_script(source, python=FRAMEWORK_PYTHON).wait()
    assert output.count("the archive lacks scheduler.pt") == 1
    assert fleet.list_archived_names() == ["step-1", "step-2"]


def test_ranks_with_different_restores_commit_nothing(fleet):
    """The ranks have separate outboxes, and only that of rank 0 has a history."""
    source = """
        import torch.distributed as dist
        obt.restore()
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
