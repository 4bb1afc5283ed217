"""Starts, queries and measures the `obt` processes of a benchmark."""

import http.client
import json
import re
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from urllib.parse import urlsplit

REPOSITORY = Path(__file__).resolve().parents[1]
OBT = REPOSITORY / "build" / "obt"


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
