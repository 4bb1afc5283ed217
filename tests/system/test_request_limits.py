"""Batches, refusals and limits of the HTTP API, and what a token with prefixes learns from it."""

import json
import re
import socket
from pathlib import Path

import pytest
from command_support import (
    get_token_header,
    list_transfers,
    open_connection,
    push_path,
    send_request,
    write_random_file,
)
from s3_support import FaultyProxy, format_archive_settings
from test_access import create_token


def submit_batch(cluster, items, node="sat-01"):
    body = items if isinstance(items, str) else json.dumps(items)
    connection = open_connection(cluster, node)
    status, body = send_request(connection, "POST", "/v1/batches", body, get_token_header(cluster, node))
    return status, json.loads(body)


def read_peak_memory_bytes(cluster, node):
    status = Path(f"/proc/{cluster.get_process_id(node)}/status").read_text()
    return 1024 * int(re.search(r"VmHWM:\s*(\d+)", status)[1])


@pytest.mark.parametrize("direction", ["push", "pull"])
def test_batch_ends_at_a_key_conflict_and_lists_what_it_accepted(cluster, direction):
    items = [
        {"direction": direction, "stream": "s", "name": name, "idempotency_key": key}
        for name, key in (("first", "a"), ("second", "a"), ("third", "b"))
    ]
    status, response = submit_batch(cluster, items)
    transfers = list_transfers(cluster, "sat-01")
    assert (status, [transfer["name"] for transfer in transfers]) == (409, ["first"])
    assert [transfer["id"] for transfer in response["transfers"]] == [transfers[0]["id"]]


@pytest.fixture
def denied_cluster(minio, start_cluster, tmp_path):
    """A cluster whose store has begun to deny writes, and any access to shards."""

    def intercept_request(request, _):
        is_denied = request.command == "PUT" or "shards" in request.path
        return request.create_response(403, "<Error><Code>AccessDenied</Code></Error>") if is_denied else None

    with FaultyProxy(minio.port, [None]) as proxy:
        cluster = start_cluster(settings=format_archive_settings(proxy.server_port))
        push_path(cluster, write_random_file(tmp_path / "file"), "--wait")
        proxy.intercept_request = intercept_request
        yield cluster


def test_denial_by_the_store_is_not_blamed_on_the_token(denied_cluster):
    headers = get_token_header(denied_cluster, "archive-1")
    status, body = send_request(
        open_connection(denied_cluster, "archive-1"), "GET", "/v1/shards", None, headers
    )
    assert (status, b"AccessDenied" in body) == (500, True)


def test_batch_ends_at_a_refused_ground_request(denied_cluster):
    items = [{"direction": "pull", "node": "sat-01", "stream": "s", "name": name} for name in "abc"]
    transfers = submit_batch(denied_cluster, items, "archive-1")[1]["transfers"]
    assert [transfer["state"] for transfer in transfers] == ["refused"]
    assert len(list_transfers(denied_cluster, "archive-1", "--stream", "s")) == 1


def test_invalid_batch_takes_little_memory_and_time(cluster):
    initial_bytes = read_peak_memory_bytes(cluster, "sat-01")
    many_keys = json.dumps([{str(index): "" for index in range(500_000)}])
    many_items = [{"direction": "pull", "stream": "s", "name": "a"}] * 20_001
    for body in ("[" * (8 << 20), "[" + "{}," * 2_000_000 + "{}]", many_keys, many_items):
        assert submit_batch(cluster, body)[0] == 400
        assert read_peak_memory_bytes(cluster, "sat-01") - initial_bytes < 200_000_000


def test_refusal_that_holds_for_any_content_precedes_100_continue(cluster):
    with socket.create_connection(cluster.nodes["sat-01"]["api"].split(":"), 60) as connection:
        connection.sendall(
            "POST /v1/pushes?stream=s&name=f&if_infeasible=refuse&deadline=2020-01-01T00:00:00Z HTTP/1.1\r\n"
            f"Authorization: {get_token_header(cluster, 'sat-01')['Authorization']}\r\n"
            "Expect: 100-continue\r\nContent-Length: 1000000\r\n\r\n".encode()
        )
        assert connection.recv(12) == b"HTTP/1.1 422"


def test_idempotency_keys_do_not_cross_prefixes(cluster, tmp_path):
    arguments = (cluster, write_random_file(tmp_path / "file"), "--idempotency-key", "step-100")
    tokens = {
        stream: create_token(cluster, "sat-01", stream, "--role", "submit", "--stream-prefix", stream)
        for stream in ("a", "b", "c")
    }
    first_tokens = tokens | {"b": {}}
    ids = {stream: push_path(*arguments, stream=stream, **first_tokens[stream])["id"] for stream in tokens}
    for stream, token in tokens.items():
        assert push_path(*arguments, stream=stream, **token)["id"] == ids[stream]
        assert push_path(*arguments, stream=stream)["id"] == ids[stream]


def test_vanished_file_of_another_stream_does_not_affect_a_token(cluster, tmp_path):
    source = write_random_file(tmp_path / "file")
    push_path(cluster, source, "--wait", stream="own")
    Path(push_path(cluster, source, "--wait", stream="other")["path"]).unlink()
    token = create_token(cluster, "archive-1", "reader", "--role", "read", "--stream-prefix", "own")
    headers = {"Authorization": "Bearer " + token["env"]["OBT_TOKEN"]}
    body = send_request(
        open_connection(cluster, "archive-1"), "GET", "/v1/files?sequence=latest", None, headers
    )[1]
    assert [file["stream"] for file in json.loads(body).get("files", [])] == ["own"]
