"""obt serve and keygen, and the HTTP API as other clients use it."""

import json
import os
import re
import resource
import signal
import socket
import subprocess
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
from lab_support import PLAN_HEADER, REPOSITORY, run_obt, wait_until


def reload_nodes(cluster, nodes):
    for node in nodes:
        log = cluster.directory / "logs" / f"{node}.log"
        offset = len(log.read_text())
        os.kill(cluster.get_process_id(node), signal.SIGHUP)
        wait_until(lambda log=log, offset=offset: "configuration reloaded" in log.read_text()[offset:])


def test_documented_operations_exist_and_need_the_nodes_own_token(cluster):
    connection = open_connection(cluster, "archive-1")
    paths = yaml.safe_load(send_request(connection, "GET", "/openapi.yaml")[1])["paths"]
    operations = {
        (method.upper(), path): item[method]
        for path, item in paths.items()
        for method in item.keys() - {"parameters"}
    }
    assert set(operations) == set(
        re.findall(r'\{"(GET|POST)", "(.*?)"', (REPOSITORY / "src/api/router.cpp").read_text())
    )
    for headers in ({}, get_token_header(cluster, "gs-01")):
        for (method, path), operation in operations.items():
            expected_status = 200 if operation.get("security") == [] else 401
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


def test_node_refuses_the_data_directory_of_another_node(cluster):
    for node in ("sat-01", "gs-01"):
        cluster.kill_node(node)
    (cluster.directory / "data/sat-01").rename(cluster.directory / "data/unused")
    (cluster.directory / "data/gs-01").rename(cluster.directory / "data/sat-01")
    assert "belongs to the node with id" in cluster.run_command("sat-01", "serve", expected_status=1).stderr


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


def test_sigterm_stops_a_node_with_requests_under_way(start_cluster, tmp_path):
    cluster = start_cluster(contacts=FUTURE_CONTACT)
    assert "in use" in cluster.run_command("sat-01", "serve", expected_status=1).stderr
    transfer_id = push_path(cluster, write_random_file(tmp_path / "model"))["id"]
    cluster.kill_node("sat-01")
    assert "sat-01" in cluster.run_command("sat-01", "status", expected_status=1).stderr
    cluster.restart_node("sat-01")
    headers = get_token_header(cluster, "sat-01")
    upload, waiter = open_connection(cluster, "sat-01"), open_connection(cluster, "sat-01")
    upload.request(
        "POST", "/v1/pushes?stream=s&name=x", bytes(20_000_000), headers | {"Content-Length": "30000000"}
    )
    waiter.request("GET", f"/v1/transfers/{transfer_id}?wait=1h", headers=headers)
    cluster.restarted_processes["sat-01"].terminate()
    assert cluster.restarted_processes["sat-01"].wait(timeout=60) == 0
    cluster.restart_node("sat-01")
    assert [transfer["id"] for transfer in list_transfers(cluster, "sat-01")] == [transfer_id]


def test_keys_rotate_without_a_restart(cluster, tmp_path):
    path = write_random_file(tmp_path / "model")
    for option, expected_step in (("--rotate", "staged"), ("--rotate", "activated"), ("--retire", "retired")):
        result = run_obt("keygen", option, "--cluster", cluster.cluster_file, "--json")
        assert json.loads(result.stdout)["step"] == expected_step
        reload_nodes(cluster, cluster.nodes)
        push_path(cluster, path, "--wait")
    records = [
        json.loads(line) for line in (cluster.directory / "logs" / "gs-01.log").read_text().splitlines()
    ]
    assert {record["node"] for record in records} == {"gs-01"}


@pytest.mark.parametrize("should_restart", [False, True])
def test_pending_transfers_outlive_their_signing_key(cluster, tmp_path, should_restart):
    cluster.kill_node("gs-01")
    path = write_random_file(tmp_path / "model")
    cluster.run_command("sat-01", "abandon", push_path(cluster, path)["id"])
    transfer_id = push_path(cluster, path)["id"]
    for option in ("--rotate", "--rotate", "--retire"):
        run_obt("keygen", option, "--cluster", cluster.cluster_file)
    if should_restart:
        cluster.kill_node("sat-01")
        cluster.restart_node("sat-01")
    reload_nodes(cluster, ["archive-1"] if should_restart else ["archive-1", "sat-01"])
    cluster.restart_node("gs-01")
    cluster.run_command("sat-01", "wait", transfer_id, "--timeout", 60)


def test_pull_outlives_the_key_that_signed_its_reply(start_cluster, tmp_path):
    cluster = start_cluster(contacts=["sat-01,gs-01,0,3600,200,0,0,10,1"])
    cluster.run_command("archive-1", "put", write_random_file(tmp_path / "shard"), "shard")
    transfer_id = cluster.run_json("sat-01", "pull", "shard", "--stream", "shards")["id"]
    wait_until(lambda: any(transfer["size_bytes"] for transfer in list_transfers(cluster, "gs-01")))
    for option in ("--rotate", "--rotate", "--retire"):
        run_obt("keygen", option, "--cluster", cluster.cluster_file)
    reload_nodes(cluster, ["archive-1"])
    # Without the emulator's addresses, the contact has an uplink.
    cluster.cluster_file.write_text(re.sub(r"space_address = .*", "", cluster.cluster_file.read_text()))
    for node in ("sat-01", "gs-01"):
        cluster.kill_node(node)
        cluster.restart_node(node)
    cluster.run_command("sat-01", "wait", transfer_id, "--timeout", 20)


def test_node_is_added_to_a_running_cluster(start_cluster, tmp_path):
    cluster = start_cluster(
        nodes=("sat-01", "sat-02", "gs-01", "archive-1"), contacts=["sat-02,gs-01,0,3600,200,50,0,10,1"]
    )
    plan_file = cluster.directory / "plan.csv"
    new_plan_file = plan_file.rename(tmp_path / "new-plan.csv")
    plan_file.write_text(PLAN_HEADER)
    complete_text = cluster.cluster_file.read_text()
    sections = [section for section in complete_text.split("[[nodes]]") if '"sat-02"' not in section]
    cluster.cluster_file.write_text("[[nodes]]".join(sections))
    for node in ("gs-01", "archive-1"):
        cluster.kill_node(node)
        cluster.restart_node(node)

    cluster.cluster_file.write_text(complete_text)
    for node in ("gs-01", "archive-1"):
        os.kill(cluster.get_process_id(node), signal.SIGHUP)
    wait_until(
        lambda: (
            cluster.run_command("archive-1", "plan", "load", new_plan_file, expected_status=None).returncode
            == 0
        )
    )
    cluster.run_command(
        "sat-02", "push", write_random_file(tmp_path / "model"), "--stream", "s", "--timeout", 60
    )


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
    metrics = send_request(open_connection(cluster, "archive-1"), "GET", "/metrics")[1].decode()
    assert 'obt_transfers{state="visible"} 1\n' in metrics
    for name in re.findall(r"obt_\w+", (REPOSITORY / "packaging/alerts.yml").read_text()):
        assert f"# TYPE {name} " in metrics
    subprocess.run(["promtool", "check", "metrics"], input=metrics, text=True, check=True)
    subprocess.run(["promtool", "test", "rules", REPOSITORY / "tests/system/alerts_test.yml"], check=True)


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


def test_station_prefaults_its_heap_before_a_fast_pass(start_cluster):
    cluster = start_cluster(
        contacts=[f"sat-01,gs-01,{start},{start + 1},1200,20,0,10,1" for start in range(3, 60, 6)]
    )
    status = Path(f"/proc/{cluster.get_process_id('gs-01')}/status")
    wait_until(lambda: int(re.search(r"VmHWM:\s*(\d+) kB", status.read_text())[1]) > 64 * 1024)
