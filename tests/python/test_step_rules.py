"""Which of a PyTorch job's saves are steps, and which files a step waits for."""

import textwrap

import pytest
from job_support import FRAMEWORK_PYTHON, hash_files, requires_frameworks

pytestmark = requires_frameworks

PRELUDE = """
import copy, os, pathlib, pickle, sys, time
import obt, torch

model = torch.nn.Linear(64, 64)
optimizer = torch.optim.AdamW(model.parameters())

def run_step(model=model, optimizer=optimizer):
    model(torch.ones(64)).sum().backward()
    optimizer.step()

def get_state(model=model, optimizer=optimizer):
    return {"model": model.state_dict(), "optimizer": optimizer.state_dict()}

def save_state(state, path):
    with obt.checkpoint(path):
        torch.save(state, path)
"""
DCP_IMPORT = "import torch.distributed.checkpoint as dcp\n"


def start_job(fleet, source, prelude=PRELUDE, **arguments):
    return fleet.start_script(prelude + textwrap.dedent(source), python=FRAMEWORK_PYTHON, **arguments)


def list_steps(fleet, node="sat-01"):
    return [path for path in fleet.list_archive(node) if not path.name.startswith("weights-only-")]


def test_initialization_of_the_optimizers_state_is_no_training(fleet):
    source = """
        from torch.distributed.checkpoint.state_dict import get_state_dict
        for path in "initial", "step-1":
            state = dict(zip(("model", "optimizer"), get_state_dict(model, optimizer)))
            dcp.save(state, checkpoint_id=path)
            run_step()
    """
    start_job(fleet, source, PRELUDE + DCP_IMPORT).wait()
    assert fleet.list_archived_names() == ["weights-only-initial", "step-1"]


@pytest.mark.parametrize(
    "save",
    [
        "torch.save({'model': model, 'optimizer': optimizer}, path)",
        "pathlib.Path(path).write_bytes(pickle.dumps(get_state()))",
    ],
    ids=["objects", "pickle"],
)
def test_exports_do_not_displace_a_pickled_checkpoint(fleet, save):
    source = f"""
        for step in 1, 2, 3:
            run_step()
            save_state(model.state_dict(), f"weights-step{{step}}.pt")
            if step == 1:
                with obt.checkpoint(path := "checkpoint-1.pt"):
                    {save}
    """
    start_job(fleet, source).wait()
    assert [path.name for path in list_steps(fleet)] == ["weights-step1.pt", "checkpoint-1.pt"]


def test_earlier_state_is_an_export_and_a_second_model_is_refused(fleet):
    source = """
        critic = torch.nn.Linear(64, 64)
        critic_optimizer = torch.optim.AdamW(critic.parameters())
        run_step(); run_step(critic, critic_optimizer)
        best_state = copy.deepcopy(get_state())
        for step in 1, 2:
            run_step()
            save_state(get_state(), f"step-{step}.pt")
            save_state(best_state, "best.pt")
        run_step()
        save_state(best_state, "best.pt")
        save_state(get_state(critic, critic_optimizer), "critic-step-2.pt")
    """
    output = start_job(fleet, source).wait(expected_status=1)
    assert "critic-step-2.pt are parts of one step" in output
    assert [path.name for path in list_steps(fleet)] == ["step-1.pt", "step-2.pt"]


def test_saves_are_steps_after_a_move_has_restored_a_best_model(fleet):
    source = """
        run_step()
        save_state(get_state() | {"best_accuracy": 0.9}, "model_best.pth.tar")
    """
    start_job(fleet, source).wait()
    fleet.list_archive()
    source = """
        assert obt.restore().endswith("model_best.pth.tar")
        for path in "model.pt", "checkpoint.pth.tar":
            run_step()
            save_state(get_state(), path)
    """
    start_job(fleet, source, node="sat-02").wait()
    assert fleet.list_archived_names("sat-02") == ["model.pt", "checkpoint.pth.tar"]


def test_compiled_optimizer_step_is_training(fleet):
    source = """
        update_weights = torch.compile(lambda: optimizer.step(), backend="eager")
        for _ in range(3):
            model(torch.ones(64)).sum().backward()
            update_weights()
            save_state(get_state(), "training_state.pt")
    """
    start_job(fleet, source).wait()
    assert fleet.list_archived_names() == ["training_state.pt"] * 3


def test_step_waits_for_the_late_file_of_every_rank(fleet, tmp_path):
    source = """
        torch.distributed.init_process_group("gloo")
        rank = torch.distributed.get_rank()
        for step in 1, 2:
            run_step()
            dcp.save(get_state(), checkpoint_id=f"step-{step}")
            if step == 1 or rank == 0:
                pathlib.Path(f"step-{step}/rng_state_{rank}").touch()
            torch.distributed.barrier()
        torch.distributed.destroy_process_group()
    """
    (tmp_path / "job.py").write_text(PRELUDE + DCP_IMPORT + textwrap.dedent(source))
    fleet.start_ranks(tmp_path / "job.py").wait()
    assert fleet.list_archived_names() == ["step-1", "weights-only-step-2"]


def test_late_file_after_an_export_reaches_its_step_and_is_required_after_a_move(fleet):
    source = """
        for step in 10, 20, 30:
            run_step()
            dcp.save(get_state(), checkpoint_id=f"step-{step}")
            if step < 30:
                dcp.save(model.state_dict(), checkpoint_id=f"export/weights-{step}")
            else:
                save_state(model.state_dict(), "export.pt")
            pathlib.Path(f"step-{step}/late").touch()
        run_step()
    """
    start_job(fleet, source, PRELUDE + DCP_IMPORT).wait()
    steps = [(path.name, "late" in hash_files(path)) for path in list_steps(fleet)]
    assert steps == [("step-10", False), ("step-10", True), ("step-20", True), ("step-30", True)]
    source = """
        assert obt.restore().endswith("step-30")
        run_step()
        dcp.save(get_state(), checkpoint_id="step-40")
        sys.exit(143)
    """
    start_job(fleet, source, PRELUDE + DCP_IMPORT, node="sat-02").wait(expected_status=143)
    assert fleet.list_archived_names("sat-02") == ["weights-only-step-40"]


def test_optimizer_beside_a_model_in_a_numbered_directory_fails_until_the_job_encloses_both(fleet):
    source = """
        import contextlib
        run_step()
        with obt.checkpoint("output/1") if "IS_ENCLOSED" in os.environ else contextlib.nullcontext():
            dcp.save(model.state_dict(), checkpoint_id="output/1/model")
            torch.save(optimizer.state_dict(), "output/1/optimizer.pt")
        run_step()
    """
    output = start_job(fleet, source, PRELUDE + DCP_IMPORT).wait(expected_status=1)
    assert "optimizer.pt are parts of one step" in output
    start_job(fleet, source, PRELUDE + DCP_IMPORT, IS_ENCLOSED=1).wait()
    (path,) = fleet.list_archive()
    assert sorted(child.name for child in path.iterdir()) == ["model", "optimizer.pt"]
