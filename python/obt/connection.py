"""Calls a node's HTTP API directly, for requests that are too frequent to start a process for each."""

import base64
import contextlib
import functools
import http.client
import json
import os
import ssl
import time
import urllib.parse
import urllib.request
from dataclasses import dataclass, field
from typing import Any

from .client import Client, ObtError

RESTART_TIMEOUT_S = 90
_RETRY_INTERVAL_S = 0.1
# Longer than any `wait` parameter of this package.
_SOCKET_TIMEOUT_S = 120


class ApiError(ObtError):
    """The node has answered with the HTTP `status`."""

    def __init__(self, message: str, status: int = 0) -> None:
        super().__init__(message)
        self.status = status


@dataclass(frozen=True)
class Endpoint:
    node: str
    url: str
    token: str = field(repr=False)
    ca_bundle: str


def load_endpoint(client: Client) -> Endpoint:
    variables = tuple(sorted(item for item in os.environ.items() if item[0].startswith("OBT_")))
    return _read_endpoint(client, variables, os.getcwd(), int(time.monotonic() // 60))


@functools.lru_cache(maxsize=16)
def _read_endpoint(client: Client, *cache_key: object) -> Endpoint:
    return Endpoint(**client.run_command("endpoint"))


@functools.cache
def _create_tls_context(ca_bundle: str) -> ssl.SSLContext:
    context = ssl.create_default_context()
    if ca_bundle:
        context.load_verify_locations(ca_bundle)
    return context


class Connection:
    """One persistent connection, for one thread of one process."""

    def __init__(self, endpoint: Endpoint, has_timeout: bool = True) -> None:
        self.endpoint = endpoint
        timeout_s = _SOCKET_TIMEOUT_S if has_timeout else None
        url = urllib.parse.urlsplit(endpoint.url)
        self._base_path = url.path
        if url.scheme == "http":
            self._http = http.client.HTTPConnection(url.netloc, timeout=timeout_s)
            return
        # Like the program, it uses a proxy only to tunnel TLS.
        proxy_url = (
            None if urllib.request.proxy_bypass(url.netloc) else urllib.request.getproxies().get("https")
        )
        proxy = (
            urllib.parse.urlsplit(proxy_url if "//" in proxy_url else f"//{proxy_url}") if proxy_url else None
        )
        self._http = http.client.HTTPSConnection(
            (proxy or url).netloc.rpartition("@")[2],
            timeout=timeout_s,
            context=_create_tls_context(endpoint.ca_bundle),
        )
        if proxy:
            credentials = base64.b64encode(urllib.parse.unquote(proxy.netloc.rpartition("@")[0]).encode())
            headers = {"Proxy-Authorization": f"Basic {credentials.decode()}"} if credentials else {}
            self._http.set_tunnel(url.netloc, headers=headers)

    def close(self) -> None:
        self._http.close()

    def request_json(self, method: str, path: str, body: object = None, **query: object) -> Any:
        """The request must be idempotent, because it is repeated while the node restarts."""
        content = None if body is None else json.dumps(body).encode()
        end_time = time.monotonic() + RESTART_TIMEOUT_S
        while True:
            response = self.open_response(method, path, query, content)
            try:
                return json.loads(response.read())
            except (OSError, http.client.HTTPException) as error:
                self.close()
                if time.monotonic() > end_time:
                    raise ObtError(
                        f"node {self.endpoint.node} ends its responses early: {error!r}"
                    ) from error

    def open_response(
        self,
        method: str,
        path: str,
        query: dict[str, object],
        body: bytes | None = None,
        headers: dict[str, str] | None = None,
    ) -> http.client.HTTPResponse:
        """Returns a successful response. Read all of it, or call close(), before the next request."""
        parameters = {name: value for name, value in query.items() if value is not None}
        target = f"{self._base_path}{path}?{urllib.parse.urlencode(parameters, quote_via=urllib.parse.quote)}"
        all_headers = {"Authorization": f"Bearer {self.endpoint.token}", **(headers or {})}
        end_time = None
        while True:
            try:
                self._http.request(method, target, body, all_headers)
                response = self._http.getresponse()
                if response.status // 100 == 2:
                    return response
                message = f"unexpected HTTP status {response.status} for {path}"
                with contextlib.suppress(ValueError, KeyError, TypeError):
                    message = json.loads(response.read())["error"]
                raise ApiError(message, response.status)
            except (OSError, http.client.HTTPException) as error:
                self.close()
                if isinstance(error, ssl.SSLCertVerificationError) or time.monotonic() > (end_time or 1e100):
                    raise ObtError(
                        f"cannot reach node {self.endpoint.node} at {self.endpoint.url}: {error}"
                    ) from error
            if end_time:  # The first failure is usually an idle connection that the node has closed.
                time.sleep(_RETRY_INTERVAL_S)
            end_time = end_time or time.monotonic() + RESTART_TIMEOUT_S
