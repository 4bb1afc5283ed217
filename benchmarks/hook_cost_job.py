"""The two-rank job of hook_cost.py. Prints how long the hooks hold the last save."""
# mypy: ignore-errors

import os
import sys
import time

import obt
import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from lightning.fabric import Fabric
from obt import held_commits, saves
from obt.hooks import dcp as hook

hook_times_s = []


def add_timer(owner, name):
    function = getattr(owner, name)

    def run_timed(*arguments, **options):
        start_time = time.monotonic()
        result = function(*arguments, **options)
        hook_times_s.append(time.monotonic() - start_time)
        return result

    setattr(owner, name, run_timed)


def save_state(path):
    if writer == "dcp":
        dcp.save(state, checkpoint_id=path)
    elif writer == "lightning":
        fabric.save(path, state)
    else:
        with obt.checkpoint(path):
            os.makedirs(path, exist_ok=True)
            torch.save(state, f"{path}/{dist.get_rank()}.pt")
            dist.barrier()  # Otherwise the wait for the slower rank would count.


for name in "_admit_save", "_end_save":
    add_timer(hook, name)
for name in "begin", "finish":
    add_timer(saves.Save, name)
add_timer(held_commits, "_handle_optimizer_step")
for name in "end_previous_checkpoint", "create_intent":
    add_timer(saves, name)
size_bytes, writer, *paths = sys.argv[1:]
fabric = Fabric(accelerator="cpu", devices=2, strategy="ddp")
fabric.launch()
optimizer = torch.optim.SGD([torch.nn.Parameter(torch.ones(1))])
writer_count = 1 if writer == "lightning" else dist.get_world_size()
element_count = int(size_bytes) // writer_count // 16 // torch.bfloat16.itemsize
tensor_count = 16 if dist.get_rank() < writer_count else 0
state = {f"{dist.get_rank()}.{index}": torch.randn(element_count).bfloat16() for index in range(tensor_count)}
for path in paths:
    dist.barrier()
    hook_times_s.clear()
    save_state(path)
    optimizer.step()
if dist.get_rank() == 0:
    print(f"hook_s={sum(hook_times_s)}")
dist.destroy_process_group()
