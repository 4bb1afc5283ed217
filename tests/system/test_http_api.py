"""The HTTP API as other clients use it."""

import json
import os
import re
import resource
import socket
import subprocess
import time
from pathlib import Path

import pytest
import yaml
from command_support import (
    FUTURE_CONTACT,
    get_token_header,
    list_transfers,
    open_connection,
    push_path,
    send_request,
    write_random_file,
)
from lab_support import REPOSITORY, wait_until


def test_documented_operations_exist_and_need_the_nodes_own_token(cluster):
    connection = open_connection(cluster, "archive-1")
    paths = yaml.safe_load(send_request(connection, "GET", "/openapi.yaml")[1])["paths"]
    operations = {
        (method.upper(), path): item[method]
        for path, item in paths.items()
        for method in item.keys() - {"parameters"}
    }
    assert set(operations) == set(
        re.findall(r'\{"(GET|POST)",\s+"(.*?)"', (REPOSITORY / "src/api/router.cpp").read_text())
    )
    for headers in ({}, get_token_header(cluster, "gs-01")):
        for (method, path), operation in operations.items():
            is_public = operation.get("security") == [] and not (path == "/metrics" and headers)
            expected_status = 200 if is_public else 401
            assert (
                send_request(connection, method, path.format(id="0" * 32), headers=headers)[0]
                == expected_status
            )


@pytest.mark.parametrize(
    ("header", "body"),
    [({"Content-Length": "900000"}, b"abc"), ({"Transfer-Encoding": "chunked"}, b"3\r\nabc\r\n")],
)
def test_truncated_upload_leaves_nothing(start_cluster, tmp_path, header, body):
    cluster = start_cluster(node_settings={"sat-01": "storage_bytes = 1000000"})
    connection = open_connection(cluster, "sat-01")
    connection.request(
        "POST", "/v1/pushes?stream=checkpoints&name=x", body, header | get_token_header(cluster, "sat-01")
    )
    connection.sock.shutdown(socket.SHUT_WR)
    assert b"incomplete" in connection.getresponse().read()
    assert list_transfers(cluster, "sat-01") == []
    assert push_path(cluster, write_random_file(tmp_path / "model", 900_000), "--wait")["sequence"] == 1


def test_head_request_has_no_body(cluster):
    connection = open_connection(cluster, "sat-01")
    assert send_request(connection, "HEAD", "/health") == (200, b"")
    assert json.loads(send_request(connection, "GET", "/health")[1])["status"] == "ok"


def test_bad_parameters_are_named(cluster):
    connection, headers = open_connection(cluster, "sat-01"), get_token_header(cluster, "sat-01")
    for query, expected_text in {
        "limit=-1": "limit='-1'",
        "state=done": "state='done'",
        "before=x": '"x"',
    }.items():
        status, body = send_request(connection, "GET", f"/v1/status?{query}", headers=headers)
        assert status == 400
        assert expected_text in json.loads(body)["error"]


def test_each_operation_takes_exactly_its_documented_parameters(cluster):
    connection, headers = open_connection(cluster, "sat-01"), get_token_header(cluster, "sat-01")
    description = yaml.safe_load(send_request(connection, "GET", "/openapi.yaml")[1])
    components = description["components"]["parameters"]
    for path, item in description["paths"].items():
        for method in item.keys() - {"parameters"} if path.startswith("/v1/") else ():
            expected_names = {
                entry.get("name") or components[Path(entry["$ref"]).name]["name"]
                for entry in item[method].get("parameters", [])
                if entry.get("in") != "path"
            }
            target = path.format(id="0" * 32) + "?dedline=1h"
            status, body = send_request(connection, method.upper(), target, headers=headers)
            assert status == 400
            names = re.fullmatch(r"unknown parameter 'dedline'.*\[(.*)]", json.loads(body)["error"])[1]
            assert set(re.findall(r"\w+", names)) == expected_names - {"id"}


def test_waiters_do_not_block_other_requests(start_cluster, tmp_path):
    cluster = start_cluster(contacts=FUTURE_CONTACT)
    transfer_id = push_path(cluster, write_random_file(tmp_path / "model"))["id"]
    headers = get_token_header(cluster, "sat-01")
    connections = [open_connection(cluster, "sat-01") for _ in range(200)]
    for connection in connections:
        connection.request("GET", f"/v1/transfers/{transfer_id}?wait=1h", headers=headers)
    cluster.run_command("sat-01", "abandon", transfer_id)
    assert {json.load(connection.getresponse())["state"] for connection in connections} == {"abandoned"}


def test_node_without_free_descriptors_sleeps_and_then_serves_the_waiting_client(start_cluster):
    cluster = start_cluster(contacts=FUTURE_CONTACT)
    process_id = cluster.get_process_id("sat-01")
    limits = resource.prlimit(process_id, resource.RLIMIT_NOFILE)
    descriptors = {int(path.name) for path in Path(f"/proc/{process_id}/fd").iterdir()}
    first_free_descriptor = min(set(range(len(descriptors) + 1)) - descriptors)
    resource.prlimit(process_id, resource.RLIMIT_NOFILE, (first_free_descriptor, limits[1]))
    connection = open_connection(cluster, "sat-01")
    connection.request("GET", "/health")
    log = cluster.directory / "logs" / "sat-01.log"
    wait_until(lambda: "cannot accept an API connection" in log.read_text())
    # The main thread runs the event loop, and is always runnable if that spins.
    for _ in range(20):
        wait_until(lambda: "State:\tS" in Path(f"/proc/{process_id}/status").read_text())
    resource.prlimit(process_id, resource.RLIMIT_NOFILE, limits)
    assert connection.getresponse().status == 200
    assert log.read_text().count("cannot accept an API connection") == 1


def test_passes_count_only_the_bytes_that_they_carried(start_cluster, tmp_path):
    contacts = ["sat-01,gs-01,0,3,10,4,0,10,1", "sat-01,gs-02,4,3600,10,20,0,10,1"]
    cluster = start_cluster(nodes=("sat-01", "gs-01", "gs-02", "archive-1"), contacts=contacts)
    cluster.run_command("archive-1", "put", write_random_file(tmp_path / "shard", 4_000_000), "shard")
    cluster.run_command("sat-01", "pull", "shard", "--stream", "s", "--wait")
    passes = []
    for node in ("gs-01", "gs-02"):
        _, body = send_request(
            open_connection(cluster, node), "GET", "/v1/overview", headers=get_token_header(cluster, node)
        )
        passes += json.loads(body)["passes"]
    assert 0 < sum(record["uplink_bytes"] for record in passes) <= 4_000_000


def test_metrics_and_alert_rules_pass_promtool(cluster, tmp_path):
    push_path(cluster, write_random_file(tmp_path / "model"), "--wait")
    failed = cluster.run_json("sat-01", "pull", "missing", "--stream", "s", "--wait", expected_status=5)
    cluster.run_command("archive-1", "wait", failed["id"], expected_status=5)
    metrics = send_request(open_connection(cluster, "archive-1"), "GET", "/metrics")[1].decode()
    assert 'obt_transfers{state="visible"} 1\n' in metrics
    for name in re.findall(r"obt_\w+", (REPOSITORY / "packaging/alerts.yml").read_text()):
        assert f"# TYPE {name} " in metrics
    subprocess.run(["promtool", "check", "metrics"], input=metrics, text=True, check=True)
    subprocess.run(["promtool", "test", "rules", REPOSITORY / "tests/system/alerts_test.yml"], check=True)


def test_slow_upload_receives_its_refusal(start_cluster):
    cluster = start_cluster(node_settings={"sat-01": "storage_bytes = 1000000"})

    def generate_body():
        for _ in range(40):
            time.sleep(0.1)
            yield os.urandom(100_000)

    headers = get_token_header(cluster, "sat-01") | {"Content-Length": "4000000"}
    connection = open_connection(cluster, "sat-01")
    _, body = send_request(connection, "POST", "/v1/pushes?stream=s&name=x", generate_body(), headers=headers)
    assert json.loads(body)["state"] == "refused"


def test_batch_keeps_order_ends_at_a_refusal_and_can_be_retried(start_cluster):
    cluster = start_cluster(node_settings={"sat-01": "storage_bytes = 1000000"})
    connection = open_connection(cluster, "sat-01")

    def submit_batch(contents, name="file"):
        common = {"direction": "push", "stream": "logs", "name": name}
        items = [
            common | {"idempotency_key": f"key-{index}", "content": content.hex()}
            for index, content in enumerate(contents)
        ]
        headers = get_token_header(cluster, "sat-01")
        status, body = send_request(connection, "POST", "/v1/batches", json.dumps(items), headers=headers)
        return status, json.loads(body)

    assert submit_batch([b"first"], name="../file")[0] == 400
    contents = [b"first", b"", b"third", bytes(2_000_000), b"after the refusal"]
    *accepted, refused = submit_batch(contents)[1]["transfers"]
    assert refused["state"] == "refused"
    visible = [cluster.run_json("sat-01", "wait", transfer["id"]) for transfer in accepted]
    assert [transfer["sequence"] for transfer in visible] == [1, 2, 3]
    assert [Path(transfer["path"]).read_bytes() for transfer in visible] == contents[:3]

    retried = submit_batch(contents[:3])[1]["transfers"]
    assert [transfer["id"] for transfer in retried] == [transfer["id"] for transfer in accepted]
    assert "different content" in submit_batch([b"other"])[1]["error"]


@pytest.mark.parametrize("conflicting_key", ["earlier", "key-70"])
def test_batch_accepts_no_small_push_after_a_key_conflict(start_cluster, conflicting_key):
    cluster = start_cluster()
    connection = open_connection(cluster, "sat-01")

    def submit_batch(items):
        headers = get_token_header(cluster, "sat-01")
        return json.loads(
            send_request(connection, "POST", "/v1/batches", json.dumps(items), headers=headers)[1]
        )

    common = {"direction": "push", "stream": "logs", "name": "file"}
    contents = [f"line {index}".encode() for index in range(150)]
    items = [
        common | {"idempotency_key": f"key-{index}", "content": content.hex()}
        for index, content in enumerate(contents)
    ]
    submit_batch([common | {"stream": "other", "idempotency_key": "earlier", "content": "00"}])
    reply = submit_batch(
        [*items[:80], common | {"idempotency_key": conflicting_key, "content": "01"}, *items[80:]]
    )
    assert reply["failed_index"] == 80
    assert "has a different" in reply["error"]

    # Its sequence number shows that no item after the conflict was accepted.
    [marker] = submit_batch([common | {"content": b"marker".hex()}])["transfers"]
    transfers = submit_batch(items)["transfers"]
    assert [transfer["id"] for transfer in transfers[:80]] == [
        transfer["id"] for transfer in reply["transfers"][:80]
    ]
    assert cluster.run_json("sat-01", "wait", marker["id"])["sequence"] == 81
    last_path = Path(cluster.run_json("sat-01", "wait", transfers[-1]["id"])["path"])
    published = [path.read_bytes() for path in sorted(last_path.parents[1].glob("*/file"))]
    assert published == [*contents[:80], b"marker", *contents[80:]]


def test_fields_of_a_transfer_are_documented(cluster, tmp_path):
    description = yaml.safe_load(send_request(open_connection(cluster, "sat-01"), "GET", "/openapi.yaml")[1])
    transfer = push_path(cluster, write_random_file(tmp_path / "model"))
    assert transfer.keys() <= description["components"]["schemas"]["Transfer"]["properties"].keys()
