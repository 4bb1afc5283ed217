"""Access to a fleet through its public interfaces: cluster.toml, the HTTP API and the `obt` command."""

import argparse
import functools
import http.client
import json
import ssl
import subprocess
import time
import tomllib
from collections.abc import Callable, Sequence
from pathlib import Path
from urllib.parse import quote, urlencode

from fleet_records import Record

REQUEST_TIMEOUT_SECONDS = 10
RETRY_INTERVAL_SECONDS = 0.2


class UnavailableError(Exception):
    """The outcome of a request is unknown, and the request may be retried."""


def create_parser(description: str | None) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--cluster", type=Path, required=True, help="the path of cluster.toml")
    parser.add_argument("--obt", default="build/obt", help="the path of the binary")
    return parser


def create_host_parser(description: str | None) -> argparse.ArgumentParser:
    parser = create_parser(description)
    parser.add_argument("--host", required=True, help="this host's name in cluster.toml")
    parser.add_argument("--output", type=Path, required=True, help="a directory that faults do not affect")
    return parser


def retry_request(request: Callable[[], Record], end_time: float) -> Record:
    """Returns the first reply, or raises UnavailableError after the Unix time `end_time`."""
    while True:
        try:
            return request()
        except UnavailableError:
            if time.time() > end_time:
                raise
            time.sleep(RETRY_INTERVAL_SECONDS)


class Fleet:
    def __init__(self, cluster_path: Path, obt_path: str) -> None:
        self.cluster_path = cluster_path
        self.obt_path = obt_path
        self.directory = cluster_path.parent
        configuration = tomllib.loads(cluster_path.read_text())
        self.archive: Record = configuration["archive"]
        self.nodes: dict[str, Record] = {node["name"]: node for node in configuration["nodes"]}

    def get_host(self, node: str) -> str:
        return str(self.nodes[node]["api"].rpartition(":")[0])

    def get_data_directory(self, node: str) -> Path:
        return Path(self.directory, self.nodes[node]["data_directory"])

    def select_nodes(self, role: str | None = None, host: str | None = None) -> list[str]:
        return [
            name
            for name, node in self.nodes.items()
            if role in (None, node["role"]) and host in (None, self.get_host(name))
        ]

    def build_command(self, node: str, *arguments: str) -> list[str]:
        return [self.obt_path, *arguments, "--cluster", str(self.cluster_path), "--node", node]

    def run_command(self, node: str, *arguments: str) -> Record:
        result = subprocess.run(self.build_command(node, *arguments, "--json"), capture_output=True)
        if result.returncode == 1:
            raise UnavailableError(f"{node}: {result.stderr.decode()}")
        return dict(json.loads(result.stdout))

    @functools.cached_property
    def tls_context(self) -> ssl.SSLContext:
        return ssl.create_default_context(cafile=self.directory / "keys" / "api_ca.pem")

    def create_connection(self, node: str) -> http.client.HTTPConnection:
        """`obt keygen` issues a certificate for exactly the nodes that serve TLS."""
        address = self.nodes[node]["api"]
        if not (self.directory / "keys" / node / "api_certificate.pem").exists():
            return http.client.HTTPConnection(address, timeout=REQUEST_TIMEOUT_SECONDS)
        return http.client.HTTPSConnection(address, timeout=REQUEST_TIMEOUT_SECONDS, context=self.tls_context)

    def send_request(
        self, node: str, method: str, path: str, body: Sequence[memoryview] = (), /, **parameters: object
    ) -> Record:
        """Returns the reply, which has the key `error` if the node rejected the request."""
        token = (self.directory / "keys" / node / "api_token").read_text().strip()
        headers = {"Authorization": f"Bearer {token}", "Content-Length": str(sum(map(len, body)))}
        connection = self.create_connection(node)
        try:
            connection.request(method, f"{path}?{urlencode(parameters, quote_via=quote)}", body, headers)
            response = connection.getresponse()
            content = response.read()
        except (OSError, http.client.HTTPException) as error:
            raise UnavailableError(f"{node}: {error!r}") from error
        finally:
            connection.close()
        if response.status >= 500 or not content:
            raise UnavailableError(f"{node}: HTTP status {response.status}: {content!r}")
        return dict(json.loads(content))
