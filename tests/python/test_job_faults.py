"""Signals, forks, deletions and other launches around a job's saves and restores."""

import json
import re

import pytest
from lab_support import wait_until
from test_compression import write_checkpoint
from test_launcher import PRINT_RESTORED, SAVE, read_archived_weights, restore_weights, save_checkpoints

# Defines save_gated_step(), which saves step-1. Its commit ends once the FIFO `gate` is opened and closed.
GATED_COMMIT = """
        import signal
        def save_gated_step():
            os.mkfifo("gate")
            program = pathlib.Path("gated").absolute()
            program.write_text(f'#!/bin/sh\\n{os.environ["OBT_BINARY"]} "$@" && cat gate > /dev/null')
            program.chmod(0o755)
            original, os.environ["OBT_BINARY"] = os.environ["OBT_BINARY"], str(program)
            save("step-1")
            os.environ["OBT_BINARY"] = original
        def read_commit_process_id():
            return int(pathlib.Path(".obt/sat-01/run/.job/commits.log").read_text().split()[2])
"""


def test_file_that_is_rewritten_after_the_commit_blocks_nothing(fleet):
    fleet.kill_node("sat-01")
    source = """
        for step in 1, 2:
            save(f"step-{step}", str(step) * 1_000_000)
            os.system(f"echo evaluated > step-{step}/weights")
        save("step-3", LARGE)
        pathlib.Path("step-3/weights").write_text("evaluated")
    """
    fleet.start_script(SAVE + source, "--timeout=0").wait(expected_status=1)
    fleet.restart_node("sat-01")
    fleet.drain_outbox()
    assert read_archived_weights(fleet) == ["1" * 1_000_000, "2" * 1_000_000, "x" * 5_000_000]


def test_large_file_that_another_program_overwrites_fails_the_job_and_blocks_nothing(fleet):
    fleet.kill_node("sat-01")
    source = """
        save("step-1", LARGE); save("step-2")
        os.system("echo overwritten > step-1/weights")
        print("FINISHED")
    """
    job = fleet.start_script(SAVE + source)
    job.wait_for_output("FINISHED")
    fleet.restart_node("sat-01")
    assert "overwritten checkpoints are not archived" in job.wait(expected_status=5)
    assert fleet.list_archived_names() == ["step-2"]
    assert restore_weights(fleet) == "step-2"


def test_signal_handler_saves_while_the_job_waits_for_a_commit(fleet):
    source = """
        save_gated_step()
        def handle_signal(*_):
            open("gate", "w").close()
            save("step-3")
            sys.exit(0)
        signal.signal(signal.SIGALRM, handle_signal)
        with obt.checkpoint("step-2"):
            pathlib.Path("step-2").touch()
            signal.alarm(1)
    """
    output = fleet.start_script(SAVE + GATED_COMMIT + source).wait(expected_status=1)
    assert "step-2 is not committed" in output
    assert fleet.list_archived_names() == ["step-1", "step-3"]


@pytest.mark.parametrize(("signal_name", "expected_status"), [("SIGTERM", 0), ("SIGKILL", 1)])
def test_commit_survives_a_signal_or_fails_the_job(fleet, signal_name, expected_status):
    source = f"""
        save_gated_step()
        with open("gate", "w"):
            os.killpg(read_commit_process_id(), signal.{signal_name})
    """
    fleet.start_script(SAVE + GATED_COMMIT + source).wait(expected_status)
    statuses = (fleet.get_job_directory() / ".obt/sat-01/run/.job/commits.log").read_text().splitlines()
    assert len(statuses) == 2 - expected_status


def test_save_ends_while_a_worker_has_every_descriptor_that_it_opened(fleet):
    source = """
        import signal
        create_pipe, workers = os.pipe, []
        def create_pipe_and_fork():
            descriptors = create_pipe()
            if (worker := os.fork()) == 0:
                signal.pause()
            workers.append(worker)
            return descriptors
        os.pipe = create_pipe_and_fork
        signal.alarm(120)
        try:
            save("step-1"); save("step-2")
        finally:
            for worker in workers:
                os.kill(worker, signal.SIGKILL)
    """
    fleet.start_script(SAVE + source).wait()
    assert fleet.list_archived_names() == ["step-1", "step-2"]


def test_nested_save_outside_the_checkpoint_is_no_step(fleet):
    source = """
        with obt.checkpoint("step-1"):
            save("step-1.tmp", "whole"); save("average")
            os.rename("step-1.tmp", "step-1")
    """
    fleet.start_script(SAVE + source).wait()
    assert fleet.list_archived_names() == ["step-1", "weights-only-average"]


def test_job_overrides_the_comparison_with_the_previous_step(fleet):
    source = """
        save("step-1", LARGE)
        for name, weights_only in ("smaller", None), ("step-2", True), ("resumable", False):
            with obt.checkpoint(name, weights_only=weights_only):
                os.mkdir(name); pathlib.Path(name, "weights").write_text(name)
    """
    assert "weights_only=False" in fleet.start_script(SAVE + source).wait()
    assert fleet.list_archived_names() == [
        "step-1",
        "weights-only-smaller",
        "weights-only-step-2",
        "resumable",
    ]
    assert restore_weights(fleet, node="sat-02") == "resumable"


def test_step_that_was_deleted_from_the_archive_is_not_restored_from_the_disk(fleet):
    save_checkpoints(fleet, "step-1", "step-2")
    fleet.list_archive()
    fleet.run_command("archive-1", "rm", "groups/run/2")
    output = fleet.start_script(f"{SAVE}{PRINT_RESTORED}        save('step-3')").wait()
    assert "RESTORED step-1" in output and "step-2 is not restored" in output
    fleet.list_archive()
    assert restore_weights(fleet, node="sat-02") == "step-3"


def test_restore_beside_a_job_leaves_its_newest_checkpoint(fleet):
    save_checkpoints(fleet, "step-1")
    fleet.list_archive()
    fleet.run_command("sat-01", "inhibit")
    evaluation = fleet.start_script("obt.restore()")
    evaluation.wait_for_output("needs a contact")
    # The uplink answers the evaluation before this push is visible.
    fleet.start_script(SAVE + "\n        save('step-2', os.urandom(20_000_000).hex())").wait()
    fleet.run_command("sat-01", "inhibit", "--cancel")
    evaluation.wait()
    assert re.search(
        "resuming from .*/step-2", fleet.start_script("obt.restore()", "--restore-from=outbox").wait()
    )


def test_each_restore_of_a_process_or_launch_asks_the_archive(fleet):
    source = """
        import time
        while not os.path.exists("should_continue"):
            time.sleep(0.05)
    """
    evaluation = fleet.start_script(PRINT_RESTORED + source.rstrip(" ") + PRINT_RESTORED, node="sat-02")
    evaluation.wait_for_output("RESTORED None")
    for name in "step-1", "step-2":
        save_checkpoints(fleet, name)
        fleet.list_archive()
        if name == "step-1":
            assert restore_weights(fleet, node="sat-02") == name
    (evaluation.directory / "should_continue").touch()
    assert "RESTORED step-2" in evaluation.wait()


def test_step_is_whole_after_its_job_has_changed_the_restored_files(fleet, tmp_path):
    """Those files are the base of the next step's delta, so its pull falls back to the stored file."""
    source = """
        paths = sorted(pathlib.Path(obt.restore()).iterdir())
        assert [path.name for path in paths] == ["0.safetensors", "1.safetensors"]
        for path in paths:
            with path.open("r+b") as file:
                file.seek(200_000); file.write(os.urandom(100_000))
    """
    for step in 1, 2:
        for rank in 0, 1:
            (directory := tmp_path / f"{rank}/step-{step}").mkdir(parents=True)
            write_checkpoint(directory, step, 300_000).rename(directory / f"{rank}.safetensors")
            member = "--group=run", f"--step={step}", "--run-id=a", f"--rank={rank}", "--rank-count=2"
            fleet.run_command("sat-01", "push", directory, f"--stream=rank-{rank}", *member, "--wait")
        fleet.start_script(source, node="sat-02").wait()
    assert [file["group"]["step"] for file in fleet.run_json("sat-02", "ls")["files"]] == [2, 2]


def test_restore_waits_for_a_starting_node(fleet):
    save_checkpoints(fleet, "step-1")
    fleet.kill_node("sat-01")
    job = fleet.start_script(PRINT_RESTORED)
    job.wait_for_output("for node sat-01")
    fleet.restart_node("sat-01")
    assert "RESTORED step-1" in job.wait()


def test_outbox_without_a_baseline_record_compares_with_its_newest_checkpoint(fleet):
    """Release 0.5.0 wrote no such record, and logged only the end of a commit."""
    fleet.start_script(SAVE + "\n        save('step-1', LARGE)").wait()
    state_directory = fleet.get_job_directory() / ".obt/sat-01/run/.job"
    for name in "baseline.json", "exports.json":
        (state_directory / name).unlink()
    commit_id = json.loads((state_directory / "checkpoints.json").read_text())[-1]["commit_id"]
    (state_directory / "commits.log").write_text(f"{commit_id} 0\n")
    save_checkpoints(fleet, "model")
    wait_until(lambda: fleet.list_archived_names() == ["step-1", "weights-only-model"])
    assert restore_weights(fleet, "--restore-from=outbox") == "x" * 5_000_000
