"""An FSDP job that saves with DCP, and keeps one checkpoint. VARIANT selects how it saves."""

import os
import shutil

import faults
import obt
import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from torch.distributed.checkpoint.state_dict import get_state_dict, set_state_dict
from torch.distributed.checkpoint.state_dict_saver import AsyncCheckpointerType
from torch.distributed.fsdp import fully_shard

VARIANT = os.environ.get("VARIANT", "")


class SlowWriter(dcp.FileSystemWriter):
    def __init__(self, path, step):
        super().__init__(path)
        self.step = step

    def write_data(self, plan, planner):
        faults.inject_write_faults(self.step)
        return super().write_data(plan, planner)


def get_path(step):
    return "output/slot0" if "reused" in VARIANT else f"output/step-{step}"


def start_save(state, step, group):
    """Returns a future, or None if the save has ended."""
    options = {
        "storage_writer": SlowWriter(get_path(step), step),
        "process_group": group,
        "use_collectives": "no_collectives" not in VARIANT,
    }
    if "async" not in VARIANT:
        dcp.save(state, **options)
        return None
    mode = AsyncCheckpointerType.PROCESS if "process" in VARIANT else AsyncCheckpointerType.THREAD
    return dcp.async_save(state, async_checkpointer_type=mode, **options)


def finish_save(future, step):
    if future:
        future.result()
    faults.record_checkpoint(get_path(step), step)
    if dist.get_rank() == 0 and "reused" not in VARIANT:
        shutil.rmtree(get_path(step - faults.SAVE_INTERVAL), ignore_errors=True)


def train_model():
    path = obt.restore()  # Before there is a process group.
    dist.init_process_group("gloo")
    faults.record_process_id()
    save_group = dist.new_group()
    model = fully_shard(faults.build_model(), mesh=dist.device_mesh.init_device_mesh("cpu", (2,)))
    optimizer = torch.optim.AdamW(model.parameters(), lr=0.01)

    def get_state(step):
        return dict(zip(("model", "optimizer"), get_state_dict(model, optimizer), strict=True), step=step)

    first_step = 0
    if path:
        state = get_state(0)
        dcp.load(state, checkpoint_id=path)
        set_state_dict(model, optimizer, model_state_dict=state["model"], optim_state_dict=state["optimizer"])
        first_step = state["step"]
    last_save = None
    for step in range(first_step + 1, faults.STEP_COUNT + 1):
        batch = faults.generate_batch(step)
        (model(batch) - batch).square().mean().backward()
        optimizer.step()
        optimizer.zero_grad()
        if step % faults.SAVE_INTERVAL == 0:
            if last_save:
                finish_save(*last_save)
            last_save = start_save(get_state(step), step, save_group), step
    finish_save(*last_save)
    faults.print_result([tensor.full_tensor() for tensor in model.parameters()], step - first_step)
    dist.destroy_process_group()


if __name__ == "__main__":
    train_model()
