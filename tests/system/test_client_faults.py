"""What commands report when a request fails, is slow, or meets something unexpected at its destination."""

import contextlib
import ctypes
import http.server
import io
import json
import os
import signal
import socket
import ssl
import struct
import subprocess
import tarfile
import threading
import time

import pytest
from command_support import (
    FUTURE_CONTACT,
    get_token_header,
    list_transfers,
    open_connection,
    push_path,
    send_request,
    write_random_file,
)
from lab_support import run_obt, start_obt
from s3_support import create_certificate

IN_OPEN = 0x20


def write_proxy_cluster_file(cluster, node, api_url):
    api_line = f'api = "{cluster.nodes[node]["api"]}"'
    path = cluster.cluster_file.with_name("proxy.toml")
    path.write_text(cluster.cluster_file.read_text().replace(api_line, f'{api_line}\napi_url = "{api_url}"'))
    assert "api_url" in path.read_text()
    return path


@contextlib.contextmanager
def start_faulty_proxy(cluster, node, select_fault):
    """Yields a function that runs a command through a proxy that ignores Range.

    select_fault(path) returns "forbid", "disconnect" (after the node's response), "truncate", "text" (a
    body that is not JSON), "bad_gateway" (status 502) or None.
    """
    headers = get_token_header(cluster, node)

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def relay_request(self):
            fault = select_fault(self.path)
            request_body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            status, body = 403, b'{"error": "the proxy forbids it"}'
            if fault != "forbid":
                connection = open_connection(cluster, node)
                condition = {"If-Match": self.headers.get("If-Match", "*")}
                status, body = send_request(
                    connection, self.command, self.path, request_body, headers | condition
                )
            if fault == "text":
                body = b"ok\n"
            if fault == "bad_gateway":
                status, body = 502, b"Bad Gateway"
            self.close_connection = fault is not None
            if fault != "disconnect":
                self.send_response(status)
                self.send_header("Content-Length", len(body))
                self.end_headers()
                self.wfile.write(body[: len(body) // 2] if fault == "truncate" else body)

    Handler.do_GET = Handler.do_POST = Handler.relay_request
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        cluster_file = write_proxy_cluster_file(cluster, node, f"http://127.0.0.1:{server.server_port}")
        try:
            yield lambda *arguments, **options: run_obt(
                *arguments, "--json", "--cluster", cluster_file, "--node", node, timeout=50, **options
            )
        finally:
            server.shutdown()


def test_push_whose_upload_outlasts_its_timeout_prints_the_transfer(start_cluster):
    cluster = start_cluster(contacts=FUTURE_CONTACT)
    arguments = ("push", "-", "--name", "file", "--stream", "s", "--timeout", "10ms")
    with subprocess.Popen(["sleep", "3.5"], stdout=subprocess.PIPE) as producer:
        transfer = cluster.run_json("sat-01", *arguments, stdin=producer.stdout, expected_status=4)
    assert [transfer["id"]] == [listed["id"] for listed in list_transfers(cluster, "sat-01")]


def test_accepted_push_is_printed_although_its_wait_fails(cluster, tmp_path):
    with start_faulty_proxy(cluster, "sat-01", lambda path: "forbid" if "wait" in path else None) as run:
        result = run(
            "push", write_random_file(tmp_path / "file"), "--stream", "s", "--wait", expected_status=1
        )
    assert json.loads(result.stdout)["id"] == list_transfers(cluster, "sat-01")[0]["id"]


def test_wait_succeeds_behind_a_proxy_whose_health_page_is_not_json(cluster, tmp_path):
    transfer = push_path(cluster, write_random_file(tmp_path / "file"), "--wait")
    with start_faulty_proxy(cluster, "archive-1", lambda path: "text" if path == "/health" else None) as run:
        result = run("wait", transfer["id"], "--timeout", "20s")
    assert json.loads(result.stdout)["state"] == "visible"


def test_accepted_pull_is_printed_although_the_next_fails(start_cluster):
    cluster = start_cluster(nodes=("sat-01", "sat-02", "gs-01", "archive-1"))
    with start_faulty_proxy(cluster, "archive-1", lambda path: "forbid" if "sat-02" in path else None) as run:
        result = run("pull", "shard", "--stream", "s", "--to", "all", expected_status=1)
    assert [transfer["node"] for transfer in json.loads(result.stdout)["transfers"]] == ["sat-01"]


def test_data_set_with_more_pulls_than_can_be_polled_times_out(start_cluster, tmp_path):
    cluster = start_cluster(contacts=FUTURE_CONTACT)
    for index in range(10):
        write_random_file(tmp_path / "corpus" / str(index), 10)
    cluster.run_command("archive-1", "put", tmp_path / "corpus", "corpus", "--each")
    with start_faulty_proxy(cluster, "archive-1", lambda _: time.sleep(0.5)) as run:
        arguments = ("pull", "corpus/", "--stream", "s", "--to", "sat-01", "--timeout", "1s")
        assert len(json.loads(run(*arguments, expected_status=4).stdout)["transfers"]) == 10


def test_submission_is_not_repeated_when_a_reused_connection_closes(start_cluster):
    cluster = start_cluster(nodes=("sat-01", "sat-02", "gs-01", "archive-1"))
    faults = iter([None, "disconnect", None])
    with start_faulty_proxy(cluster, "archive-1", lambda _: next(faults)) as run:
        result = run("pull", "shard", "--stream", "s", "--to", "all", expected_status=None)
    assert sorted(transfer["node"] for transfer in list_transfers(cluster, "archive-1")) == [
        "sat-01",
        "sat-02",
    ]
    assert "may have taken effect" in result.stderr


def test_submission_avoids_a_tls_connection_that_a_proxy_has_closed(start_cluster, tmp_path):
    cluster = start_cluster(nodes=("sat-01", "sat-02", "gs-01", "archive-1"))
    headers = get_token_header(cluster, "archive-1")
    cluster.run_command("archive-1", "put", write_random_file(tmp_path / "file"), "shard")
    certificate = create_certificate(tmp_path / "proxy.pem", "IP:127.0.0.1")
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(certificate, certificate.with_suffix(".key"))

    class Handler(http.server.BaseHTTPRequestHandler):
        """Closes each connection without a Connection header, before the client can send its next request."""

        def relay_request(self):
            connection = open_connection(cluster, "archive-1")
            status, body = send_request(connection, self.command, self.path, headers=headers)
            client.send_signal(signal.SIGSTOP)
            os.waitid(os.P_PID, client.pid, os.WSTOPPED)
            self.connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            self.wfile.write(f"HTTP/1.1 {status} OK\r\nContent-Length: {len(body)}\r\n\r\n".encode() + body)
            self.connection.setblocking(False)
            with contextlib.suppress(ssl.SSLWantReadError):
                self.connection.unwrap()  # Sends close_notify.
            self.connection.shutdown(socket.SHUT_WR)
            client.send_signal(signal.SIGCONT)

    Handler.do_GET = Handler.do_POST = Handler.relay_request
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        server.socket = context.wrap_socket(server.socket, server_side=True)
        cluster_file = write_proxy_cluster_file(
            cluster, "archive-1", f"https://127.0.0.1:{server.server_port}"
        )
        client = start_obt(
            *(
                "pull",
                "shard",
                "--stream",
                "s",
                "--to",
                "all",
                "--cluster",
                cluster_file,
                "--node",
                "archive-1",
            ),
            env=os.environ | {"OBT_CA_BUNDLE": str(certificate)},
            stderr=subprocess.PIPE,
        )
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            errors = client.communicate(timeout=50)[1]
        finally:
            client.kill()
            server.shutdown()
    assert client.returncode == 0, errors
    assert sorted(transfer["node"] for transfer in list_transfers(cluster, "archive-1")) == [
        "sat-01",
        "sat-02",
    ]


def test_download_that_makes_no_progress_fails(cluster, tmp_path):
    transfer = push_path(cluster, write_random_file(tmp_path / "file"), "--wait")
    with start_faulty_proxy(
        cluster, "archive-1", lambda path: "truncate" if "/content" in path else None
    ) as run:
        run("get", transfer["id"], tmp_path / "copy", expected_status=1)
    assert not (tmp_path / "copy").exists()


def test_download_resumes_behind_a_proxy_whose_health_page_is_not_json(cluster, tmp_path):
    source = write_random_file(tmp_path / "file")
    transfer = push_path(cluster, source, "--wait")
    content_faults = iter(["truncate", None])

    def select_fault(path):
        return next(content_faults) if "/content" in path else "text" if path == "/health" else None

    with start_faulty_proxy(cluster, "archive-1", select_fault) as run:
        run("get", transfer["id"], tmp_path / "copy")
    assert (tmp_path / "copy").read_bytes() == source.read_bytes()


def test_download_resumes_after_502_from_a_proxy_that_answers_health_itself(cluster, tmp_path):
    source = write_random_file(tmp_path / "file")
    transfer = push_path(cluster, source, "--wait")
    content_faults = iter(["truncate", "bad_gateway", "bad_gateway", None])

    def select_fault(path):
        return next(content_faults) if "/content" in path else "text" if path == "/health" else None

    with start_faulty_proxy(cluster, "archive-1", select_fault) as run:
        run("get", transfer["id"], tmp_path / "copy")
    assert (tmp_path / "copy").read_bytes() == source.read_bytes()


def test_stopped_node_discards_the_request_of_a_client_that_gave_up(cluster, tmp_path):
    headers = get_token_header(cluster, "sat-01")
    connection = open_connection(cluster, "sat-01")
    with cluster.pause_node("sat-01"):
        connection.request("POST", "/v1/pushes?stream=s&name=cancelled", b"content", headers)
        connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        connection.close()
    push_path(cluster, write_random_file(tmp_path / "later"), "--wait")
    assert [transfer["name"] for transfer in list_transfers(cluster, "sat-01")] == ["later"]


def test_wait_may_start_during_a_restart(cluster, tmp_path):
    transfer = push_path(cluster, write_random_file(tmp_path / "file"))
    cluster.kill_node("sat-01")
    cluster.run_command("sat-01", "wait", transfer["id"], "--timeout", "200ms", expected_status=4)
    client = cluster.start_command("sat-01", "wait", transfer["id"], stderr=subprocess.PIPE)
    assert "retrying" in client.stderr.readline()
    cluster.restart_node("sat-01")
    assert client.wait(60) == 0


def test_get_of_a_prefix_compares_directories_and_continues_after_a_conflict(cluster, tmp_path):
    source = write_random_file(tmp_path / "source/file")
    cluster.run_command("archive-1", "put", source.parent, "corpus/0-own")
    archive_bytes = io.BytesIO()
    with tarfile.open(fileobj=archive_bytes, mode="w") as archive:
        archive.add(source, "file")
    target = "/v1/shards?name=corpus/1-foreign&directory=true"
    headers = get_token_header(cluster, "archive-1")
    send_request(open_connection(cluster, "archive-1"), "POST", target, archive_bytes.getvalue(), headers)
    arguments = ("archive-1", "get", "shards/corpus/", tmp_path / "copy")
    assert cluster.run_json(*arguments)["fetched_count"] == 2
    assert cluster.run_json(*arguments)["unchanged_count"] == 2

    (tmp_path / "copy/0-own/file").write_text("edited")
    for index in range(40):
        write_random_file(tmp_path / "parts" / f"part-{index}", 10)
    cluster.run_command("archive-1", "put", tmp_path / "parts", "corpus", "--each")
    assert cluster.run_json(*arguments, "--force", expected_status=1)["fetched_count"] == 40
    assert (tmp_path / "copy/0-own/file").read_text() == "edited"


def test_destination_of_get_is_never_empty(cluster, tmp_path):
    cluster.run_command("archive-1", "put", write_random_file(tmp_path / "file"), "shard")
    (tmp_path / "output").mkdir()
    libc = ctypes.CDLL(None)
    with open(libc.inotify_init1(os.O_NONBLOCK), "rb", buffering=0) as events:
        assert libc.inotify_add_watch(events.fileno(), bytes(tmp_path / "output"), IN_OPEN) > 0
        cluster.run_command("archive-1", "get", "shards/shard", tmp_path / "output/destination")
        assert b"destination" not in events.read(65536)


@pytest.mark.parametrize("date_format", ["%Y%m%d", "%Y%m%d%H", "%d.%m.%Y 12h", "%Y-%m-%dT12:0105"])
def test_deadline_with_two_readings_is_rejected(cluster, date_format):
    deadline = time.strftime(date_format)
    cluster.run_command("sat-01", "pull", "shard", "--stream", "s", "--deadline", deadline, expected_status=2)


@pytest.mark.parametrize(("selector", "destination"), [("set/a", "-"), ("set/a", "a"), ("set/", ".")])
@pytest.mark.parametrize("fault", [None, "truncate"])
def test_download_of_a_shard_that_is_replaced_mixes_no_versions(
    cluster, tmp_path, selector, destination, fault
):
    paths = []

    def select_fault(path):
        if "/content" not in path:
            return None
        paths.append(path)
        if len(paths) == (2 if fault else 1):
            cluster.run_command("archive-1", "put", tmp_path / "new", "set/a")
        return fault if len(paths) == 1 else None

    for name in ("old", "new"):
        (tmp_path / name).write_text(name * 2)
    cluster.run_command("archive-1", "put", tmp_path / "old", "set/a")
    must_fail = bool(fault) and destination == "-"
    with start_faulty_proxy(cluster, "archive-1", select_fault) as run:
        result = run("get", f"shards/{selector}", destination, cwd=tmp_path, expected_status=int(must_fail))
    content = result.stdout if destination == "-" else (tmp_path / "a").read_text()
    assert (content, "was replaced" in result.stderr) == (("", True) if must_fail else ("newnew", False))
