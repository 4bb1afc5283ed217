"""A job saves, crashes and rotates at random, while watchers run and are killed. File times are random."""

import json
import os
import random
import shutil
import time
from pathlib import Path

import pytest
from command_support import read_tree
from watch_support import SAFETENSORS_BYTES, create_dcp_metadata, create_torch_bytes

STEP_COUNT = 20
TRACKER = "../latest"


def describe_save(framework, step, generator):
    """Returns the directory's name, and its files in the order of their writes."""
    tensors = create_torch_bytes(step=step)
    rank_count = generator.randint(2, 4)
    if framework == "dcp":
        files = [(f"__{rank}_0.distcp", tensors) for rank in range(rank_count)]
        files.append((".metadata", create_dcp_metadata(rank_count)))
        return f"step-{step}", generator.sample(files, len(files))  # As in a copy.
    if framework == "huggingface":
        name, rank_format = f"checkpoint-{step}", "rng_state_{}.pth"
        files = [
            ("model.safetensors", SAFETENSORS_BYTES),
            ("training_args.bin", create_torch_bytes(num_processes=rank_count)),
            ("optimizer.pt", tensors),
            ("scheduler.pt", tensors),
            (rank_format.format(0), tensors),
            ("trainer_state.json", json.dumps({"global_step": step}).encode()),
        ]
    else:
        name, rank_format = f"global_step{step}", "zero_pp_rank_{}_mp_rank_00_optim_states.pt"
        files = [
            ("mp_rank_00_model_states.pt", create_torch_bytes(dp_world_size=rank_count, mp_world_size=1)),
            (rank_format.format(0), tensors),
            (TRACKER, name.encode()),
        ]
    for rank in range(1, rank_count):
        files.insert(generator.randint(0, len(files)), (rank_format.format(rank), tensors))
    return name, files


@pytest.mark.parametrize("seed", [1, 2])
@pytest.mark.parametrize("framework", ["dcp", "deepspeed", "huggingface"])
def test_exactly_the_finished_saves_are_archived_whole_once_and_in_order(training, framework, seed):
    generator = random.Random(f"{framework}/{seed}")
    options = ("--framework", framework)
    finished_saves = []
    untracked_saves = []  # They have every rank's file, and count once the tracker names a later step.

    def run_save(step):
        name, files = describe_save(framework, step, generator)
        crash_index = generator.randrange(len(files)) if generator.random() < 0.3 else None
        tree = {Path(file_name): content for file_name, content in files if file_name != TRACKER}
        for index, (file_name, content) in enumerate(files):
            if index == crash_index:
                if file_name != TRACKER:
                    training.write_files(name, {file_name: content[: generator.randrange(4, len(content))]})
                elif index == len(files) - 1:
                    untracked_saves.append((name, tree))
                return
            training.write_files(name, {file_name: content})
            if file_name == TRACKER:
                finished_saves.extend(untracked_saves)
                untracked_saves.clear()
            # A copy preserves the times, so the marker's is the latest.
            is_marker = file_name in (".metadata", "trainer_state.json", TRACKER)
            os.utime(training.path / name / file_name, (0, generator.uniform(0, 2e9) + 2e9 * is_marker))
            time.sleep(generator.choice([0, 0, 0.03]))
        finished_saves.append((name, tree))

    training.path.mkdir()
    for first_step in range(0, STEP_COUNT, 4):
        with training.run_watcher(*options):
            for step in range(first_step, first_step + 4):
                run_save(step)
        training.watch_once(*options, expected_status=None)
        for name, _ in finished_saves[:-1]:
            if generator.random() < 0.5:
                shutil.rmtree(training.path / name, ignore_errors=True)
    assert [(path.name, read_tree(path)) for path in training.list_archived_paths()] == finished_saves
