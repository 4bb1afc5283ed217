"""A request body is stored exactly as the client meant it, or refused."""

import gzip
import socket

from command_support import get_token_header, list_transfers, push_path, write_random_file

BODY = gzip.compress(b"weights")
CHUNKED_BODY = b"%x\r\n%s\r\n0\r\n\r\n" % (len(BODY), BODY)
LENGTH = f"Content-Length: {len(BODY)}"
UNSUPPORTED_REQUESTS = (
    (["Transfer-Encoding: gzip, chunked"], CHUNKED_BODY, 501, "gzip, chunked"),
    (["Transfer-Encoding: gzip", "Transfer-Encoding: chunked"], CHUNKED_BODY, 501, "gzip"),
    (["Transfer-Encoding: gzip"], BODY, 501, "gzip"),
    (["Content-Encoding: gzip", LENGTH], BODY, 415, "Content-Encoding"),
    (["Content-Range: bytes 0-26/100", LENGTH], BODY, 415, "Content-Range"),
    (["Content-Type: multipart/form-data; boundary=x", LENGTH], BODY, 415, "multipart"),
    (["Content-Length: many"], BODY, 400, "Content-Length"),
    ([], BODY, 400, "Content-Length"),
)


def exchange_bytes(cluster, node, request_line, headers=(), body=b""):
    """Returns the response's header text and undecoded body."""
    token = get_token_header(cluster, node)["Authorization"]
    lines = [request_line, "Host: node", "Connection: close", f"Authorization: {token}", *headers, "", ""]
    with socket.create_connection(cluster.nodes[node]["api"].split(":"), timeout=60) as connection:
        connection.sendall("\r\n".join(lines).encode() + body)
        header, _, response_body = connection.makefile("rb").read().partition(b"\r\n\r\n")
    return header.decode(), response_body


def test_encoded_or_unsized_body_is_refused(cluster):
    for node, target in (("sat-01", "/v1/pushes?stream=s&name=a"), ("archive-1", "/v1/shards?name=a")):
        for headers, body, expected_status, expected_text in UNSUPPORTED_REQUESTS:
            header, response_body = exchange_bytes(cluster, node, f"POST {target} HTTP/1.1", headers, body)
            assert header.startswith(f"HTTP/1.1 {expected_status}"), headers
            assert expected_text in response_body.decode()
    assert list_transfers(cluster, "sat-01") == []


def test_http_1_0_client_gets_no_chunks(cluster, tmp_path):
    source = write_random_file(tmp_path / "model.pt")
    transfer = push_path(cluster, source, "--wait")
    header, body = exchange_bytes(
        cluster, "archive-1", f"GET /v1/transfers/{transfer['id']}/content HTTP/1.0"
    )
    assert "chunked" not in header
    assert body == source.read_bytes()
