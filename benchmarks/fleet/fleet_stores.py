"""Reads visible files without the product. A key is NODE/STREAM/SEQUENCE/NAME."""

import hashlib
import hmac
import http.client
import os
import time
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path
from typing import Protocol
from urllib.parse import quote, urlencode, urlsplit
from xml.etree import ElementTree

from fleet_content import DIRECTORY_SUFFIX, hash_path, hash_stream, hash_tar

KEY_COMPONENT_COUNT = 4


class Store(Protocol):
    def list_keys(self) -> set[str]: ...

    def hash_object(self, key: str) -> str: ...


class DirectoryStore:
    """The archive's objects/ or recovered/, or an inbox if `key_prefix` is "NODE/"."""

    def __init__(self, root: Path, key_prefix: str = "") -> None:
        self.root = root
        self.key_prefix = key_prefix

    def list_keys(self) -> set[str]:
        return set(self.walk_directory(str(self.root), self.key_prefix)) if self.root.exists() else set()

    def walk_directory(self, directory: str, prefix: str) -> Iterator[str]:
        """Also yields malformed keys: files at a lower depth, and empty SEQUENCE directories."""
        is_sequence_directory = prefix.count("/") == KEY_COMPONENT_COUNT - 1
        entries = list(os.scandir(directory))
        if is_sequence_directory and not entries:
            yield prefix
        for entry in entries:
            if is_sequence_directory or not entry.is_dir():
                yield prefix + entry.name
            else:
                yield from self.walk_directory(entry.path, f"{prefix}{entry.name}/")

    def hash_object(self, key: str) -> str:
        return hash_path(self.root / key.removeprefix(self.key_prefix))


def sign_request(method: str, host: str, path: str, query: str) -> dict[str, str]:
    """Returns the headers of a request without a body, with AWS Signature Version 4."""
    timestamp = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
    scope = f"{timestamp[:8]}/us-east-1/s3/aws4_request"
    headers = {"host": host, "x-amz-content-sha256": "UNSIGNED-PAYLOAD", "x-amz-date": timestamp}
    header_names = ";".join(headers)
    header_lines = "".join(f"{name}:{value}\n" for name, value in headers.items())
    request = f"{method}\n{path}\n{query}\n{header_lines}\n{header_names}\nUNSIGNED-PAYLOAD"
    text = f"AWS4-HMAC-SHA256\n{timestamp}\n{scope}\n{hashlib.sha256(request.encode()).hexdigest()}"
    signature = f"AWS4{os.environ['AWS_SECRET_ACCESS_KEY']}".encode()
    for message in (*scope.split("/"), text):
        signature = hmac.digest(signature, message.encode(), "sha256")
    headers["authorization"] = (
        f"AWS4-HMAC-SHA256 Credential={os.environ['AWS_ACCESS_KEY_ID']}/{scope}, "
        f"SignedHeaders={header_names}, Signature={signature.hex()}"
    )
    return headers


class S3Store:
    """The directory `directory_name` of s3://BUCKET/PREFIX at a plain HTTP endpoint."""

    def __init__(self, store_url: str, endpoint: str, directory_name: str) -> None:
        self.host = urlsplit(endpoint).netloc
        self.bucket = urlsplit(store_url).netloc
        self.prefix = f"{urlsplit(store_url).path}/{directory_name}/".lstrip("/")

    @contextmanager
    def open_resource(
        self, path: str, parameters: dict[str, str], method: str = "GET"
    ) -> Iterator[http.client.HTTPResponse]:
        path = quote(f"/{self.bucket}{path}")
        query = urlencode(sorted(parameters.items()), quote_via=quote)
        with closing(http.client.HTTPConnection(self.host, timeout=60)) as connection:
            connection.request(
                method, f"{path}?{query}", headers=sign_request(method, self.host, path, query)
            )
            response = connection.getresponse()
            if response.status != 200:
                raise OSError(f"{method} {path} returned HTTP status {response.status}")
            yield response
            response.read()  # A tar reader leaves the archive's padding.
            if response.length:
                raise OSError(f"GET {path} ended {response.length} bytes early")

    def list_keys(self) -> set[str]:
        keys: set[str] = set()
        parameters = {"list-type": "2", "prefix": self.prefix}
        while True:
            with self.open_resource("", parameters) as response:
                page = ElementTree.parse(response)
            keys.update(str(key.text).removeprefix(self.prefix) for key in page.findall("{*}Contents/{*}Key"))
            token = page.findtext("{*}NextContinuationToken")
            if not token:
                return keys
            parameters["continuation-token"] = token

    def hash_object(self, key: str) -> str:
        with self.open_resource(f"/{self.prefix}{key}", {}) as response:
            return hash_tar(response) if key.endswith(DIRECTORY_SUFFIX) else hash_stream(response)

    def read_headers(self, key: str) -> http.client.HTTPMessage:
        with self.open_resource(f"/{self.prefix}{key}", {}, "HEAD") as response:
            return response.headers
