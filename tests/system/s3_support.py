"""A MinIO server on loopback, and a proxy in front of it that misbehaves as S3 services can."""

import contextlib
import http.client
import itertools
import os
import secrets
import shutil
import ssl
import subprocess
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from lab_support import find_free_port, wait_until

BUCKET = "test-bucket"
# The tests must not call the credential services of the machine that runs them.
INHERITED_CREDENTIAL_PREFIXES = (
    "AWS_CONTAINER_",
    "AWS_EC2_",
    "AWS_ENDPOINT_",
    "AWS_PROFILE",
    "AWS_ROLE_",
    "AWS_WEB_",
)


def format_archive_settings(port, scheme="http"):
    return f'[archive]\nstore = "s3://{BUCKET}/fleet"\nendpoint = "{scheme}://127.0.0.1:{port}"\n'


def create_certificate(path, subject_name):
    """Writes a self-signed certificate to `path`, and its key to the same path with the suffix .key."""
    options = f"-x509 -newkey ed25519 -nodes -subj /CN={path.stem} -addext subjectAltName={subject_name}"
    command = ["openssl", "req", *options.split(), "-out", path, "-keyout", path.with_suffix(".key")]
    subprocess.run(command, check=True)
    return path


def send_request(port, method, path, body=None, headers=None):
    """Returns the response's status, headers and body."""
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=60)
    try:
        connection.request(method, path, body, headers or {})
        response = connection.getresponse()
        return response.status, response.getheaders(), response.read()
    finally:
        connection.close()


class MinioServer:
    """Has one empty bucket. Processes that the test starts inherit its credentials."""

    def __init__(self, directory, monkeypatch):
        if not shutil.which("minio") and "CI" not in os.environ:
            pytest.skip("the S3 tests need minio on PATH")
        secret = os.environ.get("MINIO_ROOT_PASSWORD") or secrets.token_hex(16)  # Shared within a test.
        for name in [name for name in os.environ if name.startswith(INHERITED_CREDENTIAL_PREFIXES)]:
            monkeypatch.delenv(name)
        for names, value in [
            (("AWS_EC2_METADATA_DISABLED",), "true"),
            (("AWS_CONFIG_FILE", "AWS_SHARED_CREDENTIALS_FILE"), os.devnull),
            (("MINIO_ROOT_USER", "AWS_ACCESS_KEY_ID"), "obt-test"),
            (("MINIO_ROOT_PASSWORD", "AWS_SECRET_ACCESS_KEY"), secret),
            (("MINIO_UPDATE", "MINIO_CALLHOME_ENABLE", "MINIO_BROWSER"), "off"),
            (("AWS_SESSION_TOKEN", "AWS_REGION", "AWS_DEFAULT_REGION"), ""),
            (("no_proxy",), "127.0.0.1"),
        ]:
            for name in names:
                monkeypatch.setenv(name, value)
        (directory / "data" / BUCKET).mkdir(parents=True)
        self.directory = directory
        self.port = find_free_port()
        self.start_process()

    def start_process(self):
        options = ["--quiet", "--certs-dir", "certs", "--address", f"127.0.0.1:{self.port}"]
        options += ["--console-address", f"127.0.0.1:{find_free_port()}"]
        self.process = subprocess.Popen(["minio", "server", *options, "data"], cwd=self.directory)
        wait_until(self.is_ready)

    def is_ready(self):
        assert self.process.poll() is None, f"minio exited with {self.process.returncode}"
        try:
            return send_request(self.port, "GET", "/minio/health/cluster")[0] == 200
        except ConnectionError:
            return False

    def kill_process(self):
        self.process.kill()
        self.process.wait()


class FaultyHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def relay_request(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        fault = next(self.server.faults)
        if self.server.is_denied(self):
            return self.send_error_document(403, "AccessDenied")
        if response := self.server.intercept_request(self, body):
            return self.send_document(*response)
        if fault == "throttle":
            return self.send_error_document(503, "SlowDown")
        if fault == "error_in_200" and self.command == "POST":
            return self.send_error_document(200, "InternalError")
        if fault == "corrupt_part" and "partNumber" in self.path and body:
            body = bytes([body[0] ^ 1]) + body[1:]
        status, headers, content = self.forward_request(body)
        if fault == "drop_response":
            self.close_connection = True
            return None
        if fault == "ignore_condition" and status == 412:
            status, headers, content = 200, [("ETag", '"0"'), ("Content-Length", 0)], b""
        return self.send_document(status, headers, content)

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = relay_request

    def send_error_document(self, status, code):
        self.send_document(*self.create_response(status, f"<Error><Code>{code}</Code></Error>"))

    def create_response(self, status, text):
        return status, [("Content-Length", len(text))], b"" if self.command == "HEAD" else text.encode()

    def forward_request(self, body):
        return send_request(self.server.upstream_port, self.command, self.path, body, dict(self.headers))

    def send_document(self, status, headers, content):
        self.send_response_only(status)
        for name, value in headers:
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(content)


class FaultyProxy(ThreadingHTTPServer):
    """Applies `faults` to successive requests, cyclically. None relays a request unchanged.

    A test may set intercept_request(request, body), which returns None or the response to send instead.
    """

    request_queue_size = 128

    def __init__(self, upstream_port, faults, certificate_path=None, is_denied=lambda request: False):
        super().__init__(("127.0.0.1", 0), FaultyHandler)
        if certificate_path:
            context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
            context.load_cert_chain(certificate_path, certificate_path.with_suffix(".key"))
            self.socket = context.wrap_socket(self.socket, server_side=True)
        self.is_denied = is_denied
        self.intercept_request = lambda request, body: None
        self.upstream_port = upstream_port
        self.faults = itertools.cycle(faults)
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def server_close(self):
        self.shutdown()
        super().server_close()


def create_full_store_interceptor(store_directory):
    """Returns an intercept_request() that refuses each write for which no deletion has freed the space."""

    def count_blocks(size_bytes):
        return -(-size_bytes // 4096)

    def count_used_blocks():
        block_count = 0
        for directory, _, names in os.walk(store_directory):
            for name in names:
                with contextlib.suppress(FileNotFoundError):
                    block_count += count_blocks(os.path.getsize(os.path.join(directory, name)))
        return block_count

    capacity_blocks = count_used_blocks()

    def refuse_write(request, body):
        if request.command == "PUT" and count_used_blocks() + count_blocks(len(body)) > capacity_blocks:
            return request.create_response(507, "<Error><Code>XMinioStorageFull</Code></Error>")
        return None

    return refuse_write
