"""Fits a small model, and saves it with PyTorch DCP. After an interruption, the same command resumes.

torchrun --nproc-per-node 2 -m obt --stream example train.py
"""
# mypy: ignore-errors

import obt
import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from torch.distributed.checkpoint.state_dict import get_state_dict, set_state_dict

dist.init_process_group("gloo")
model = torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(16, 1))
optimizer = torch.optim.AdamW(model.parameters(), lr=0.01)


def get_state(step: int) -> dict[str, object]:
    model_state, optimizer_state = get_state_dict(model, optimizer)
    return {"model": model_state, "optimizer": optimizer_state, "step": step}


state = get_state(0)
if path := obt.restore():
    dcp.load(state, checkpoint_id=path)
    set_state_dict(model, optimizer, model_state_dict=state["model"], optim_state_dict=state["optimizer"])

for step in range(state["step"] + 1, 301):
    inputs = torch.randn(32, 16)
    loss = (model(inputs) - inputs.sum(1, keepdim=True)).square().mean()
    loss.backward()
    optimizer.step()
    optimizer.zero_grad()
    if step % 100 == 0:
        dcp.save(get_state(step), checkpoint_id=f"output/step-{step}")
dist.destroy_process_group()
