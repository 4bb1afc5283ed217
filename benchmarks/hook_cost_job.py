"""The two-rank job of hook_cost.py. Prints how long the DCP hook holds the last save of each case."""
# mypy: ignore-errors

import os
import sys
import time

import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from obt.committer import wait_for_commit
from obt.saves import Save

hook_times_s = []


def add_timer(method):
    def run_timed(self):
        start_time = time.monotonic()
        method(self)
        hook_times_s.append(time.monotonic() - start_time)

    return run_timed


Save.begin, Save.finish = add_timer(Save.begin), add_timer(Save.finish)
size_bytes, *paths = sys.argv[1:]
dist.init_process_group("gloo")
element_count = int(size_bytes) // dist.get_world_size() // 16 // torch.bfloat16.itemsize
for path in paths:
    state = {f"{dist.get_rank()}.{index}": torch.randn(element_count).bfloat16() for index in range(16)}
    # A real job's training between two saves outlasts the commit and, unless the node is down, the push.
    wait_for_commit()
    if dist.get_rank() == 0 and os.environ["WAIT_FOR_PUSH"] == "1" and os.path.exists(path):
        while any(entry.stat().st_nlink > 1 for entry in os.scandir(path)):
            time.sleep(0.1)
    dist.barrier()
    hook_times_s.clear()
    dcp.save(state, checkpoint_id=path)
if dist.get_rank() == 0:
    print(f"hook_s={sum(hook_times_s)}")
dist.destroy_process_group()
