"""Runs the script in argv[1]. Rank 2 keeps step 30 in its outbox, and never ends its write of step 40."""

import os
import runpy
import signal
import sys
import time
from pathlib import Path

from torch.distributed.checkpoint import FileSystemWriter

original_write_data = FileSystemWriter.write_data


def write_data(writer, plan, planner):
    name = Path(writer.path).name
    if name == "step-30":
        while not Path("has-step-20").exists():
            time.sleep(0.05)
        for path in Path("/proc/self/task").glob("*/children"):
            for process_id in path.read_text().split():
                Path("drainer.pid").write_text(process_id)
                os.kill(int(process_id), signal.SIGSTOP)
    result = original_write_data(writer, plan, planner)
    if name == "step-40":
        print(f"\nSAVING process_id={os.getpid()}\n", end="")
        signal.pause()
    return result


if os.environ["RANK"] == "2":
    FileSystemWriter.write_data = write_data
runpy.run_path(sys.argv[1], run_name="__main__")
