"""Tries saves that are only part of a checkpoint, and then joins such saves with obt.checkpoint()."""

import contextlib
import time
from pathlib import Path

import obt
import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from lightning.fabric import Fabric
from torch.distributed.checkpoint.state_dict_saver import AsyncCheckpointerType

fabric = Fabric(accelerator="cpu", devices=2, strategy="ddp")
fabric.launch()
rank = dist.get_rank()
state = {f"rank{rank}": torch.ones(4)}


@contextlib.contextmanager
def print_error(case):
    try:
        yield
    except obt.ObtError as error:
        print(f"\nERROR {case} rank={rank}: {error}\n", end="")


# The ranks share an outbox, but save to different directories.
Path(f"disk{rank}").mkdir()
with contextlib.chdir(f"disk{rank}"):
    with print_error("separate_disks_synchronous"):
        dcp.save(state, checkpoint_id="step-1")
    with print_error("separate_disks_asynchronous"):
        dcp.async_save(state, checkpoint_id="step-2").result()
    with print_error("separate_disks_nested"), obt.checkpoint("step-3"):
        dcp.save(state, checkpoint_id="step-3/model")
with print_error("one_rank"):
    dcp.save(state, checkpoint_id=f"step-4/rank{rank}", no_dist=True)
with print_error("subgroup"):
    own_group, _ = dist.new_subgroups(1)
    mode = AsyncCheckpointerType.PROCESS
    dcp.async_save(
        state, checkpoint_id=f"step-4/{rank}", process_group=own_group, async_checkpointer_type=mode
    )
with print_error("own_paths"), obt.checkpoint(f"step-4-rank{rank}.pt"):
    torch.save(state, f"step-4-rank{rank}.pt")

with obt.checkpoint("step-5"):
    dcp.save(state, checkpoint_id=f"step-5/loader{rank}", no_dist=True)
    dcp.async_save(state, checkpoint_id="step-5/model", async_checkpointer_type=AsyncCheckpointerType.PROCESS)
    time.sleep(rank)
    Path(f"step-5/rank{rank}.txt").write_text("last file")
fabric.save("step-6.ckpt", state)
writer = dcp.HuggingFaceStorageWriter("step-7", save_distributed=True, enable_consolidation=True)
dcp.save(state, storage_writer=writer)
if rank == 0:
    dcp.save(state, checkpoint_id="gathered", no_dist=True)
