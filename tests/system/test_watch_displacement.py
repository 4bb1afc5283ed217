"""No mixed or partial save passes `watch`, or displaces a whole one."""

import json
import os
import shutil
import time

import pytest
from command_support import list_transfers, read_tree
from watch_support import SAFETENSORS_BYTES, TORCH_BYTES, create_dcp_metadata, create_torch_bytes

DCP = ("--framework", "dcp")
DCP_FILES = {"__0_0.distcp": TORCH_BYTES, ".metadata": create_dcp_metadata(1)}
TRAINER_FILES = dict.fromkeys(("optimizer.pt", "scheduler.pt", "rng_state.pth"), TORCH_BYTES)
# The options, and the files of checkpoint-1 in the order of their writes.
LAYOUTS = {
    "marker": (("--marker", "DONE"), {"model.dat": b"model", "state/optimizer.dat": b"state", "DONE": b""}),
    "tracker": (("--marker", "../latest"), {"model.dat": b"model", "../latest": b"checkpoint-1"}),
    "dcp": (DCP, DCP_FILES),
    "huggingface": (
        ("--framework", "huggingface"),
        {"model.safetensors": SAFETENSORS_BYTES, **TRAINER_FILES, "trainer_state.json": b"{}"},
    ),
}


def write_save(training, name, files):
    training.write_files(name, files)
    for time_s, file_name in enumerate(files, 1000):
        os.utime(training.path / name / file_name, (time_s, time_s))


@pytest.mark.parametrize("layout", LAYOUTS)
def test_file_that_is_newer_than_its_marker_is_refused_until_the_save_ends(training, layout):
    options, files = LAYOUTS[layout]
    write_save(training, "checkpoint-1", files)
    first_name, *_, marker_name = files
    training.write_files("checkpoint-1", {first_name: files[first_name]})
    assert training.watch_once(*options, expected_status=5) == []
    assert f"{first_name} was written after" in training.messages
    training.write_files("checkpoint-1", {marker_name: files[marker_name], "train.log": b"saved"})
    training.write_files("checkpoint-1", {"eval.json": b"{}"})
    os.utime(training.path / "checkpoint-1/train.log", (4e9, 4e9))
    assert training.watch_once(*options) == ["checkpoint-1"]


@pytest.mark.parametrize("layout", ["marker", "dcp", "huggingface"])
def test_copy_under_a_temporary_name_may_have_any_order(training, layout):
    options, files = LAYOUTS[layout]
    write_save(training, "tmp-copy", dict(reversed(files.items())))
    time.sleep(0.05)  # Longer than a tick of the clock that sets file times.
    (training.path / "tmp-copy").rename(training.path / "checkpoint-1")
    assert training.watch_once(*options) == ["checkpoint-1"]


def test_save_with_fewer_files_than_its_sibling_is_refused_whatever_their_names(training):
    options = ("--marker", "DONE")
    write_save(training, "step-1", {"model-1.dat": b"1", "optimizer-1.dat": b"1", "DONE": b""})
    assert training.watch_once(*options) == ["step-1"]
    training.write_files("step-1", {"evaluation.json": b"{}"})
    write_save(training, "step-2", {"model-2.dat": b"2", "DONE": b""})
    assert training.watch_once(*options, expected_status=5) == []
    assert "it lacks optimizer-#.dat, which step-1 has" in training.messages
    training.write_files("step-2", {"optimizer-2.dat": b"2", "DONE": b""})
    assert training.watch_once(*options, expected_status=5) == ["step-2"]


def test_rank_count_that_a_sibling_contradicts_proves_nothing(training):
    state = create_torch_bytes(dp_world_size=1, mp_world_size=1)
    for step, ranks in ((1, (0, 1)), (2, (0,))):
        files = {f"mp_rank_{rank:02}_model_states.pt": state for rank in ranks}
        files |= {f"zero_pp_rank_0_mp_rank_{rank:02}_optim_states.pt": TORCH_BYTES for rank in ranks}
        training.write_files(f"global_step{step}", files | {"../latest": f"global_step{step}".encode()})
    assert training.watch_once("--framework", "deepspeed", expected_status=5) == []
    assert "which global_step1 has" in training.messages


def save_part(training, step, part):
    training.write_files(f"step-{step}/{part}", DCP_FILES | {"__0_0.distcp": create_torch_bytes(step=step)})


@pytest.mark.parametrize("rotates_first", [False, True])
def test_parts_of_a_step_are_one_checkpoint(training, rotates_first):
    for part in ("model", "optimizer"):  # Nothing shows that the first step will have a second part.
        save_part(training, 1, part)
        assert training.watch_once(*DCP) == ["step-1"]
    if rotates_first:
        shutil.rmtree(training.path / "step-1")
    save_part(training, 2, "model")
    assert training.watch_once(*DCP) == []
    assert "it lacks optimizer" in training.messages
    save_part(training, 3, "model")  # The job crashed in step 2.
    assert training.watch_once(*DCP, expected_status=5) == []
    save_part(training, 3, "optimizer")
    assert training.watch_once(*DCP, expected_status=5) == ["step-3"]
    assert read_tree(training.list_archived_paths()[-1]) == read_tree(training.path / "step-3")


def test_occasional_part_does_not_block_later_steps(training):
    for step, parts in enumerate((["model"], ["model"], ["model", "ema"], ["model"]), 1):
        for part in parts:
            save_part(training, step, part)
        assert training.watch_once(*DCP) == [f"step-{step}"]


def test_parts_that_the_previous_release_pushed_are_not_pushed_again(training):
    for part in ("model", "optimizer"):
        save_part(training, 1, part)
    records = [json.dumps([f"step-1--{part}", 1, 1, []]) for part in ("model", "optimizer")]
    (training.path / ".obt-watch-s").write_text("\n".join(["obt-watch-state 5", *records, ""]))
    assert training.watch_once(*DCP) == []


def test_keep_latest_keeps_every_file_of_a_whole_step(training):
    training.cluster.run_command("sat-01", "inhibit")
    names = [f"{part}-{step}.pt" for step in (1, 2, 3) for part in ("model", "optimizer")]
    for index, name in enumerate(names):
        training.write_files("", {name: create_torch_bytes(name=name)})
        assert training.watch_once("--pattern", "*.pt", "--keep-latest", 1) == [name]
        pending = list_transfers(training.cluster, "sat-01", "--state", "queued,active")
        whole_step_index = max(0, index - 1) // 2 * 2
        assert {push["name"] for push in pending} >= set(names[whole_step_index : index + 1])
    assert names[0] not in {push["name"] for push in pending}


def test_number_of_a_rank_is_no_step(training):
    for name in ("step-100/rank1.pt", "step-100/rank0.pt", "step-100/model_1.pt", "step-100/model_0.pt"):
        training.write_files("", {name: create_torch_bytes(name=name)})
        assert training.watch_once("--pattern", "*.pt", "--recursive") == [name.replace("/", "--")]


def test_numbered_parts_are_one_checkpoint_but_the_steps_of_a_run_are_not(training):
    for part in ("pytorch_model_fsdp_0", "optimizer_0"):
        save_part(training, 1, part)
    for name in ("stage-step2/500", "stage-step3/checkpoint-5"):
        training.write_files(name, DCP_FILES | {"__0_0.distcp": create_torch_bytes(name=name)})
    assert sorted(training.watch_once(*DCP)) == ["stage-step2--500", "stage-step3--checkpoint-5", "step-1"]
