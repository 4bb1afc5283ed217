"""Writes files before and after DCP saves, and prints each error."""

import contextlib
import os
from pathlib import Path

import obt
import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp

dist.init_process_group("gloo")
rank = dist.get_rank()
optimizer = torch.optim.SGD([torch.nn.Parameter(torch.ones(1))])
model_state, optimizer_state = {f"model{rank}": torch.ones(4)}, {f"optimizer{rank}": torch.ones(4)}


@contextlib.contextmanager
def print_error(case):
    try:
        yield
    except obt.ObtError as error:
        print(f"\nERROR {case} rank={rank}: {error}\n", end="")
    optimizer.step()


def write_file(path, text=""):
    dist.barrier()
    if rank == 1:
        Path(path).parent.mkdir(parents=True, exist_ok=True)
        Path(path).write_text(text)
    dist.barrier()


with print_error("first"):
    write_file("out/step-1/early")
    dcp.save(model_state, checkpoint_id="out/step-1")
    dcp.save(model_state, checkpoint_id="out/best")

with print_error("late_files"):
    write_file("out/step-2/early")
    dcp.save(model_state, checkpoint_id="out/step-2")
    write_file("out/step-2/late")
    write_file("out/step-2/early", "evaluated")

with print_error("renamed"):
    write_file("out/step-3.tmp/early")
    dcp.save(model_state, checkpoint_id="out/step-3.tmp")
    if rank == 0:
        os.rename("out/step-3.tmp", "out/step-3")
    write_file("out/step-3/late")

with print_error("new_layout"):
    write_file("out/step-4/early")
    write_file("out/step-4/late")
    with obt.checkpoint("out/step-4", weights_only=False):
        for name in "model", "ema":
            dcp.save(model_state, checkpoint_id=f"out/step-4/{name}")

with print_error("same_directory"):
    write_file("out/step-6/early")
    for name in "model", "ema":
        dcp.save(model_state, checkpoint_id=f"out/step-6/{name}")
    write_file("out/step-6/late")

with print_error("other_keys"):
    dcp.async_save(model_state, checkpoint_id="parts/model")
    dcp.async_save(optimizer_state, checkpoint_id="parts/optimizer")

with print_error("two_models"):
    models = {role: torch.nn.Linear(1, 1) for role in ("actor", "critic")}
    optimizers = {role: torch.optim.SGD(model.parameters()) for role, model in models.items()}
    for role in models:
        optimizers[role].step()
    for role, model in models.items():
        dcp.save({"model": model, "optimizer": optimizers[role]}, checkpoint_id=f"{role}/step-5")

with obt.checkpoint("last", weights_only=False):
    dcp.save(model_state, checkpoint_id="last")
    for name in "early", "late":
        write_file(f"last/{name}", "1")
optimizer.step()
with print_error("reused"):
    write_file("last/early", "2")
    dcp.save(model_state, checkpoint_id="last")
    write_file("last/late", "2")

with print_error("next_save"):
    for text in "34":
        dcp.save(model_state, checkpoint_id="last")
        write_file("last/late", text)

with print_error("overwritten"):
    dist.barrier()  # Rank 0 captures the previous checkpoint in its optimizer step.
    if rank == 1:
        os.utime("last/late", (0, 0))  # As if an earlier launch had left it.
    dcp.save(model_state, checkpoint_id="last")
    write_file("last/late", "5")
dist.destroy_process_group()
