"""Runs jobs under `python -m obt`, and reads what they have archived."""

import contextlib
import hashlib
import os
import signal
import subprocess
import sys
import textwrap
from pathlib import Path

import pytest
from lab_support import CACHE_DIRECTORY, OBT, REPOSITORY, Cluster, find_free_port, wait_until, write_scenario

JOBS = Path(__file__).with_name("jobs")
FRAMEWORK_PYTHON = Path(
    os.environ.get("OBT_FRAMEWORK_PYTHON", CACHE_DIRECTORY / "tools/frameworks/bin/python")
)
SATELLITES = ("sat-01", "sat-02", "sat-03")

requires_frameworks = pytest.mark.skipif(
    not FRAMEWORK_PYTHON.exists(),
    reason=f"needs PyTorch, Transformers and Lightning: {FRAMEWORK_PYTHON} does not exist; "
    "install packaging/frameworks.txt with micromamba, or set OBT_FRAMEWORK_PYTHON",
)


def hash_files(path):
    """Returns the SHA-256 of each file by its relative path, which is "." if `path` is a file."""
    files = [file for file in path.rglob("*") if file.is_file()] if path.is_dir() else [path]
    return {str(file.relative_to(path)): hashlib.sha256(file.read_bytes()).hexdigest() for file in files}


class Job:
    def __init__(self, command, directory, environment, log_path):
        self.directory = directory
        self.log_path = log_path
        with log_path.open("w") as log:
            self.process = subprocess.Popen(
                command,
                cwd=directory,
                env=environment,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )

    def read_output(self):
        return self.log_path.read_text()

    def wait_for_output(self, text):
        wait_until(lambda: self.process.poll() is not None or text in self.read_output(), timeout_s=240)
        assert text in self.read_output(), self.read_output()

    def wait(self, expected_status=0):
        """Returns the job's output. With expected_status=None, the job must fail with any status."""
        status = self.process.wait(timeout=240)
        assert status != 0 if expected_status is None else status == expected_status, self.read_output()
        return self.read_output()

    def stop_processes(self):
        """torchrun stops its workers on SIGTERM."""
        if self.process.poll() is None:
            self.process.terminate()
            with contextlib.suppress(subprocess.TimeoutExpired):
                self.process.wait(timeout=40)
            with contextlib.suppress(ProcessLookupError):
                os.killpg(self.process.pid, signal.SIGKILL)


class Fleet(Cluster):
    """A cluster, and a working directory for the jobs of each satellite."""

    def __init__(self, directory, satellites=SATELLITES, satellite_settings=""):
        scenario = write_scenario(
            directory / "scenario",
            nodes=(*satellites, *(f"gs-{node[-2:]}" for node in satellites), "archive-1"),
            contacts=[f"{node},gs-{node[-2:]},0,3600,200,100,1,5,1" for node in satellites],
            node_settings=dict.fromkeys(satellites, satellite_settings),
        )
        super().__init__(scenario, directory / "cluster")
        self.root = directory
        self.jobs = []

    def get_job_directory(self, node="sat-01"):
        (self.root / node).mkdir(exist_ok=True)
        return self.root / node

    def start_program(self, *command, node="sat-01", **variables):
        environment = {
            **os.environ,
            "OBT_BINARY": OBT,
            "OBT_CLUSTER": self.cluster_file,
            "OBT_NODE": node,
            "PYTHONPATH": REPOSITORY / "python",
            "PYTHONUNBUFFERED": 1,
            "GLOO_SOCKET_IFNAME": "lo",
            "MASTER_ADDR": "127.0.0.1",
            "MASTER_PORT": find_free_port(),
            "OMP_NUM_THREADS": 1,
            "HF_HOME": self.root / "huggingface",
            "HF_HUB_OFFLINE": 1,
            "HF_HUB_DISABLE_TELEMETRY": 1,
            "TRANSFORMERS_OFFLINE": 1,
            **variables,
        }
        environment = {name: str(value) for name, value in environment.items()}
        log_path = self.root / f"job-{len(self.jobs)}.log"
        self.jobs.append(Job(list(map(str, command)), self.get_job_directory(node), environment, log_path))
        return self.jobs[-1]

    def start_script(self, source, *options, python=sys.executable, **arguments):
        """Runs `source` under the launcher, in one process."""
        script = self.root / f"script_{len(self.jobs)}.py"
        script.write_text("import os, pathlib, shutil, sys\nimport obt\n" + textwrap.dedent(source))
        return self.start_program(python, "-m", "obt", "--stream", "run", *options, script, **arguments)

    def start_ranks(self, script, *options, stream="run", **arguments):
        """Runs `script` under torchrun and the launcher, on two ranks."""
        torchrun = [FRAMEWORK_PYTHON, "-m", "torch.distributed.run", "--nproc-per-node=2"]
        torchrun += ["--master-addr=127.0.0.1", "--local-addr=127.0.0.1", f"--master-port={find_free_port()}"]
        launcher = ["-m", "obt", "--stream", stream, *options]
        return self.start_program(*torchrun, *launcher, JOBS / script, **arguments)

    def drain_outbox(self, node="sat-01", stream="run"):
        outbox = self.get_job_directory(node) / ".obt" / node / stream
        self.run_command(node, "watch", outbox, "--outbox", "--stream", stream, "--once")

    def list_archive(self, node="sat-01", stream="run"):
        """Waits for the stream's pushes, and returns their paths in the archive, in order."""
        for push in self.run_json(node, "status", "--stream", stream, "--direction", "push")["transfers"]:
            self.run_command(node, "wait", push["id"], "--timeout", 60)
        return sorted((self.directory / "archive" / "objects" / node / stream).glob("*/*"))

    def list_archived_names(self, node="sat-01", stream="run"):
        return [path.name for path in self.list_archive(node, stream)]

    def stop_processes(self):
        for job in self.jobs:
            job.stop_processes()
        super().stop_processes()
