"""The two-rank job of hook_cost.py. Prints how long the DCP hook holds the last save of each case."""
# mypy: ignore-errors

import os
import sys
import time

import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from obt import saves
from obt.deferred_saves import DeferredSave
from obt.hooks import dcp as hook

hook_times_s = []


def add_timer(owner, name):
    function = getattr(owner, name)

    def run_timed(*arguments):
        start_time = time.monotonic()
        result = function(*arguments)
        hook_times_s.append(time.monotonic() - start_time)
        return result

    setattr(owner, name, run_timed)


add_timer(hook, "begin_part")
add_timer(DeferredSave, "end_part")
add_timer(DeferredSave, "handle_optimizer_step")
size_bytes, *paths = sys.argv[1:]
dist.init_process_group("gloo")
optimizer = torch.optim.SGD([torch.nn.Parameter(torch.ones(1))])
element_count = int(size_bytes) // dist.get_world_size() // 16 // torch.bfloat16.itemsize
state = {f"{dist.get_rank()}.{index}": torch.randn(element_count).bfloat16() for index in range(16)}
for path in paths:
    start_time = time.monotonic()
    if saves.deferred_save:  # Any real interval outlasts the commit's checksum.
        saves.deferred_save.wait_until_committed()
        saves.wait_for_previous_save()
    if os.environ["HAS_INTERVAL"] == "1" and os.path.exists(path):
        while any(entry.stat().st_nlink > 1 for entry in os.scandir(path)):
            time.sleep(0.1)
    dist.barrier()
    interval_s = time.monotonic() - start_time
    hook_times_s.clear()
    dcp.save(state, checkpoint_id=path)
    optimizer.step()
if dist.get_rank() == 0:
    print(f"hook_s={sum(hook_times_s)} interval_s={interval_s}")
dist.destroy_process_group()
