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


with print_error("none"):
    write_file("out/step-1/early")
    dcp.save(model_state, checkpoint_id="out/step-1")
    dcp.save(model_state, checkpoint_id="out/best")  # The same state again is another checkpoint.

with print_error("optimizer_step"):
    dcp.save(model_state, checkpoint_id="out/step-2")
    write_file("out/step-2/late")
    optimizer.step()

with print_error("renamed"):
    dcp.save(model_state, checkpoint_id="out/step-3.tmp")
    if rank == 0:
        os.rename("out/step-3.tmp", "out/step-3")
    write_file("out/step-3/late")
    optimizer.step()

with print_error("same_directory"):
    write_file("out/step-4/early")
    for name in "model", "ema":
        dcp.save(model_state, checkpoint_id=f"out/step-4/{name}")

with print_error("other_keys"):
    dcp.async_save(model_state, checkpoint_id="parts/model")
    dcp.async_save(optimizer_state, checkpoint_id="parts/optimizer")

for step in "12":
    with print_error("none"):
        write_file("last/early", step)
        dcp.async_save(model_state, checkpoint_id="last").result()
with print_error("next_save"):
    dcp.save(model_state, checkpoint_id="last")
    write_file("last/late")
    dcp.save(model_state, checkpoint_id="last")

with print_error("overwritten"):
    if rank == 1:
        os.utime("last/late", (0, 0))  # As if an earlier launch had left it.
    dcp.save(model_state, checkpoint_id="last")
    write_file("last/late", "new")
    optimizer.step()

write_file("out/step-1/evaluation")
dist.destroy_process_group()
