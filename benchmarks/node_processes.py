"""Starts, queries and measures the `obt` processes of a benchmark."""

import http.client
import json
import os
import re
import socket
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from urllib.parse import urlsplit

REPOSITORY = Path(__file__).resolve().parents[1]
OBT = REPOSITORY / "build" / "obt"
WAIT_TIMEOUT_SECONDS = 900


class ApiConnection:
    def __init__(self, dashboard_url: str) -> None:
        url = urlsplit(dashboard_url.strip())
        self.connection = http.client.HTTPConnection(url.netloc)
        self.headers = {"Authorization": "Bearer " + url.fragment.removeprefix("token=")}

    def send_request(self, method: str, target: str, body_blocks: list[bytes] | None = None) -> bytes:
        headers = self.headers | {"Content-Length": str(sum(map(len, body_blocks or [])))}
        self.connection.request(method, target, body_blocks, headers)
        response = self.connection.getresponse()
        content = response.read()
        if response.status != 200:
            raise RuntimeError(f"{method} {target} returned status {response.status}: {content!r}")
        return content


@contextmanager
def start_lab_cluster(binary: Path, scenario_directory: Path, output_directory: Path) -> Iterator[Path]:
    """Yields the cluster file once every node is ready."""
    command = [str(binary), "lab", "up", str(scenario_directory), "--json", "--output", str(output_directory)]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as lab:
        try:
            if lab.stdout is None or not (line := lab.stdout.readline()):
                raise RuntimeError(f"obt lab up exited with status {lab.wait()}")
            yield Path(json.loads(line)["cluster"])
        finally:
            lab.terminate()


def read_memory_mebibytes(process_id: int, field: str) -> float:
    """`field` is a field of /proc/PID/status, such as VmRSS."""
    return int(re.findall(rf"{field}:\s*(\d+)", Path(f"/proc/{process_id}/status").read_text())[0]) / 1024


def read_cpu_seconds(process_id: int) -> float:
    fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def find_free_address(socket_type: socket.SocketKind) -> str:
    with socket.socket(type=socket_type) as probe:
        probe.bind(("127.0.0.1", 0))
        return f"127.0.0.1:{probe.getsockname()[1]}"


def wait_until(condition: Callable[[], bool], interval_seconds: float = 0.05) -> None:
    deadline = time.monotonic() + WAIT_TIMEOUT_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"a condition was not met within {WAIT_TIMEOUT_SECONDS} s")
        time.sleep(interval_seconds)
