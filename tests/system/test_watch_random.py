"""Drives obt watch with random saves and faults, and checks the four rules of docs/watch.md.

OBT_WATCH_SEEDS=100-140 runs other seeds.
"""

import os
import random
import re
import shutil
import subprocess
import time
from dataclasses import dataclass

import pytest
from lab_support import wait_until
from watch_support import create_torch_bytes, read_torch_state

SAVE_COUNT = 8
FIRST_SEED, LAST_SEED = map(int, os.environ.get("OBT_WATCH_SEEDS", "1-2").split("-"))
LONGER_THAN_SETTLE_TIME_S = 1.4


@dataclass
class Layout:
    arguments: tuple
    name_format: str
    first_rank_files: tuple  # Rank 0 writes them first.
    rank_file_format: str
    marker_format: str  # Relative to the run's directory.
    has_barrier: bool  # Whether the marker waits for every rank.
    marker_text_format: str = "{{}}"


LAYOUTS = {
    "marker": Layout(("--marker", "DONE"), "step-{}", ("model.pt",), "optimizer_{}.pt", "{}/DONE", True),
    "huggingface": Layout(
        ("--framework", "huggingface"),
        "checkpoint-{}",
        ("pytorch_model.bin", "training_args.bin"),
        "rng_state_{}.pth",
        "{}/trainer_state.json",
        False,
    ),
    "deepspeed": Layout(
        ("--framework", "deepspeed"),
        "global_step{}",
        ("layer_0_expert_0_mp_rank_00_model_states.pt", "mp_rank_00_model_states.pt"),
        "bf16_zero_pp_rank_{}_mp_rank_00_optim_states.pt",
        "latest",
        False,
        "{name}",
    ),
    "megatron": Layout(
        ("--framework", "megatron"),
        "iter_{:07}",
        (),
        "mp_rank_{:02}/model_optim_rng.pt",
        "latest_checkpointed_iteration.txt",
        True,
        "{step}",
    ),
    "dcp": Layout(("--framework", "dcp"), "step-{}", (), "__{}_0.distcp", "{}/.metadata", True),
}


@dataclass
class Save:
    name: str
    files: list
    is_finished: bool
    is_deleted: bool = False


class RandomJob:
    def __init__(self, training, layout, seed):
        self.training = training
        self.layout = layout
        self.random = random.Random(f"{layout.name_format} {seed}")
        self.saves = {}  # By step, which each tensor file records.
        self.log_path = training.path.with_name("watch.log")
        self.watcher = None
        training.path.mkdir()

    def start_watcher(self):
        with self.log_path.open("a") as log:
            self.watcher = self.training.cluster.start_command(
                "sat-01",
                "watch",
                self.training.path,
                "--stream",
                "s",
                *self.layout.arguments,
                stdout=log,
                stderr=log,
            )

    def stop_watcher(self):
        if self.watcher:
            self.watcher.kill()
            self.watcher.wait()
        self.watcher = None

    def write_tensor_file(self, name, file, step, rank_count):
        state = {"step": step}
        if "expert" not in file:
            state |= {"num_processes": rank_count, "dp_world_size": rank_count, "mp_world_size": 1}
            state |= {"tensor_model_parallel_size": rank_count, "pipeline_model_parallel_size": 1}
        self.training.write_files(name, {file: create_torch_bytes(**state)})

    def save_step(self, step, rank_count):
        layout = self.layout
        name = layout.name_format.format(step)
        fault = self.random.choice(["none", "none", "none", "slow rank", "killed rank"])
        rank_files = [layout.rank_file_format.format(rank) for rank in range(rank_count)]
        files = [*layout.first_rank_files, *rank_files]
        faulty_file = self.random.choice(rank_files[1:]) if fault != "none" else None
        for file in files:
            if file != faulty_file:
                self.write_tensor_file(name, file, step, rank_count)
        marker = {
            layout.marker_format.format(name): layout.marker_text_format.format(name=name, step=step).encode()
        }
        if not layout.has_barrier:
            self.training.write_files("", marker)
        if fault == "slow rank":
            time.sleep(LONGER_THAN_SETTLE_TIME_S)
            self.write_tensor_file(name, faulty_file, step, rank_count)
        if layout.has_barrier and fault != "killed rank":
            self.training.write_files("", marker)
        self.saves[step] = Save(name, files, fault != "killed rank")
        print(f"saved {name} on {rank_count} ranks; fault: {fault}")

    def rotate_save(self, save):
        """Nobody could name a checkpoint that came and went while no watcher ran."""
        state_path = self.training.path / ".obt-watch-s"
        if not state_path.exists() or f" {save.name}\n" not in state_path.read_text():
            return
        save.is_deleted = True
        directory = self.training.path / save.name
        (directory / save.files[-1]).unlink()
        time.sleep(0.3)
        shutil.rmtree(directory)

    def apply_event(self, step):
        event = self.random.choice(
            ["sidecar", "sidecar", "directory", "copy", "link", "rotate", "restart", "pause"]
        )
        earlier_step = self.random.choice(list(self.saves))
        save = self.saves[earlier_step]
        directory = self.training.path / save.name
        print(f"{event}: {save.name}")
        if event == "restart":
            self.start_watcher() if self.watcher is None else self.stop_watcher()
        elif event == "pause":
            time.sleep(LONGER_THAN_SETTLE_TIME_S)
        elif save.is_deleted or not save.is_finished:
            return
        elif event == "sidecar":
            self.training.write_files(save.name, {f"eval-{step}.json": b"{}"})
        elif event == "directory":
            (directory / "eval").mkdir(exist_ok=True)
        elif event == "copy" and not (self.training.path / "best").exists():
            subprocess.run(["cp", "-a", directory, self.training.path / "best"], check=True)
        elif event == "link":
            (self.training.path / "newest").unlink(missing_ok=True)
            (self.training.path / "newest").symlink_to(save.name)
        elif event == "rotate" and any(
            other.is_finished for later, other in self.saves.items() if later > earlier_step
        ):
            self.rotate_save(save)

    def run_saves(self):
        rank_count = 3
        self.start_watcher()
        try:
            wait_until((self.training.path / ".obt-watch-s").exists)
            for step in range(100, 100 * (SAVE_COUNT + 1), 100):
                if self.random.random() < 0.2:
                    rank_count = self.random.randint(2, 4)
                self.save_step(step, rank_count)
                for _ in range(3):
                    self.apply_event(step)
        finally:
            self.stop_watcher()

    def read_archived_step(self, path):
        steps = {
            read_torch_state(file)["step"]
            for file in path.rglob("*")
            if file.suffix in (".pt", ".pth", ".bin", ".distcp")
        }
        assert len(steps) == 1, f"rule 4: {path} mixes the steps {steps}"
        save = self.saves[min(steps)]
        assert save.is_finished, f"rule 1: {path} is an unfinished save"
        assert [file for file in save.files if not (path / file).exists()] == [], (
            f"rule 4: {path} lacks files"
        )
        return min(steps)


@pytest.mark.parametrize("seed", range(FIRST_SEED, LAST_SEED + 1))
@pytest.mark.parametrize("layout_name", LAYOUTS)
def test_random_job_obeys_the_rules(training, layout_name, seed):
    job = RandomJob(training, LAYOUTS[layout_name], seed)
    job.run_saves()
    training.watch_once(*job.layout.arguments, expected_status=None)
    messages = job.log_path.read_text() + training.messages
    print(messages)

    steps = [job.read_archived_step(path) for path in training.list_archived_paths()]
    assert steps == sorted(set(steps)), "rule 3: a checkpoint follows a newer one, or itself"
    assert training.list_archived_paths("s.late") == [], "no save of this job ends after a later one"
    for step, save in job.saves.items():
        if step not in steps:
            assert save.is_deleted or not save.is_finished, f"rule 2: {save.name} is whole, but not pushed"
            assert re.search(rf"obt: (skipped )?{save.name}\b", messages), (
                f"rule 2: nothing names {save.name}"
            )
