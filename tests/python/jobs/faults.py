"""What the jobs share: their faults, which environment variables select, and their records."""

import hashlib
import os
import shutil
import signal
import time
from pathlib import Path

import torch

STEP_COUNT = 8
SAVE_INTERVAL = 2


def get_rank():
    return torch.distributed.get_rank() if torch.distributed.is_initialized() else 0


def inject_write_faults(step):
    """Call it in mid-save, before this rank writes. KILL_STEP kills the job; the last rank is always slow."""
    is_last_rank = not torch.distributed.is_initialized() or get_rank() == 1
    if is_last_rank:
        time.sleep(0.5)
    if is_last_rank and step == int(os.environ.get("KILL_STEP", -1)):
        while os.path.exists(os.environ.get("KILL_AFTER_DELETION", "")):
            time.sleep(0.05)
        for path in Path().glob("rank-*.pid"):
            if int(path.read_text()) != os.getpid():
                os.kill(int(path.read_text()), signal.SIGKILL)
        os.kill(os.getpid(), signal.SIGKILL)


def record_process_id():
    Path(f"rank-{get_rank()}.pid").write_text(str(os.getpid()))


def record_checkpoint(path, step):
    """Copies a finished checkpoint to expected/STEP, for comparison with the archive."""
    if get_rank() == 0:
        os.makedirs("expected", exist_ok=True)
        (shutil.copytree if os.path.isdir(path) else shutil.copy)(path, f"expected/{step}")


def generate_batch(step):
    return torch.randn(4, 16, generator=torch.Generator().manual_seed(2 * step + get_rank()))


def build_model():
    torch.manual_seed(0)
    return torch.nn.Sequential(torch.nn.Linear(16, 64), torch.nn.Tanh(), torch.nn.Linear(64, 16))


def print_result(tensors, step_count):
    """`step_count` is the number of steps that this launch has run."""
    digest = hashlib.sha256(b"".join(tensor.detach().numpy().tobytes() for tensor in tensors)).hexdigest()
    if get_rank() == 0:
        print(f"\nRESULT weights={digest} step_count={step_count}\n", end="")
