"""Imitates the files of training frameworks, and reads what obt watch has archived."""

import io
import json
import os
import pickle
import struct
import time
import zipfile
from contextlib import contextmanager
from pathlib import Path

from command_support import list_transfers, write_random_file


def create_torch_bytes(**state):
    output = io.BytesIO()
    with zipfile.ZipFile(output, "w") as archive:
        archive.writestr(zipfile.ZipInfo("archive/data.pkl"), pickle.dumps(state, 2))
        archive.writestr(zipfile.ZipInfo("archive/data/0"), bytes(1000))
    return output.getvalue()


def create_safetensors_bytes():
    header = json.dumps({"weight": {"dtype": "F32", "shape": [25], "data_offsets": [0, 100]}}).encode()
    return struct.pack("<Q", len(header)) + header + bytes(100)


def create_dcp_metadata(rank_count):
    return pickle.dumps({"storage_data": [f"__{rank}_0.distcp" for rank in range(rank_count)]}, 4)


TORCH_BYTES = create_torch_bytes()
SAFETENSORS_BYTES = create_safetensors_bytes()


class TrainingDirectory:
    def __init__(self, cluster, path):
        self.cluster = cluster
        self.path = path
        self.stream = "s"

    def write_files(self, prefix, contents):
        """The files of one call have one mtime, and those of a later call a later one."""
        time_ns = time.time_ns()
        for name, content in contents.items():
            write_random_file(self.path / prefix / name, 0).write_bytes(content)
            os.utime(self.path / prefix / name, ns=(time_ns, time_ns))

    def watch_once(self, *arguments, **options):
        """Returns the names that were pushed."""
        result = self.cluster.run_command(
            "sat-01", "watch", self.path, "--stream", self.stream, "--once", "--json", *arguments, **options
        )
        self.messages = result.stderr
        return [json.loads(line)["name"] for line in result.stdout.splitlines()]

    @contextmanager
    def run_watcher(self, *arguments):
        """Yields a function that returns its output."""
        log_path = self.path.with_name("watch.log")
        command = ("sat-01", "watch", self.path, "--stream", self.stream, *arguments)
        with (
            log_path.open("a") as log,
            self.cluster.start_command(*command, stdout=log, stderr=log) as watcher,
        ):
            try:
                yield log_path.read_text
            finally:
                watcher.kill()

    def list_archived_paths(self, stream="s"):
        """Waits for the stream's pushes, and returns their paths in the store in order."""
        return [
            Path(self.cluster.run_json("sat-01", "wait", transfer["id"], "--timeout", 60)["path"])
            for transfer in list_transfers(self.cluster, "sat-01", "--stream", stream)
        ]
