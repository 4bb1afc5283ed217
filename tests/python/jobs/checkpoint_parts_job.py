"""Saves checkpoints that are more than one dcp.save(), with an optimizer step after each."""

import os
import time
from pathlib import Path

import obt
import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp

dist.init_process_group("gloo")
rank = dist.get_rank()
optimizer = torch.optim.SGD([torch.nn.Parameter(torch.ones(1))])
model_state, optimizer_state = {f"model{rank}": torch.ones(4)}, {f"optimizer{rank}": torch.ones(4)}


def write_late_file(path):
    time.sleep(0.3 * rank)
    Path(path).write_text(path)


dcp.save(model_state, checkpoint_id="out/step-1")
write_late_file(f"out/step-1/late{rank}")
optimizer.step()
# Training has continued, so the commit needs neither another save nor the exit.
while not Path(".obt/sat-01/run/.job/commits.log").read_text():
    time.sleep(0.05)

for name in "model", "ema":
    dcp.save(model_state, checkpoint_id=f"out/step-2/{name}")
write_late_file(f"out/step-2/late{rank}")
optimizer.step()

dcp.async_save(model_state, checkpoint_id="out/model-step3")
dcp.async_save(optimizer_state, checkpoint_id="out/optimizer-step3").result()
optimizer.step()

for _ in range(2):
    dcp.save(model_state, checkpoint_id="last/model")
    dcp.save(optimizer_state, checkpoint_id="last/optimizer")
    write_late_file(f"last/late{rank}")
    optimizer.step()

dcp.save(model_state, checkpoint_id="out/step-6.tmp")
if rank == 0:
    os.rename("out/step-6.tmp", "out/step-6")
dcp.save(model_state, checkpoint_id="out/best")  # The same state again is another checkpoint.
optimizer.step()

dcp.save(model_state, checkpoint_id="models/step-8")
try:
    dcp.save(optimizer_state, checkpoint_id="optimizers/step-8")
except obt.ObtError as error:
    print(f"\nERROR {error}\n", end="")
optimizer.step()

dcp.save(model_state, checkpoint_id="out/step-9")
dist.destroy_process_group()
write_late_file(f"out/step-9/late{rank}")
