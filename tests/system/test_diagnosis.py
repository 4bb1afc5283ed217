"""Each fault shows its own cause, and no other, in every view."""

import json
import re
import shutil
import threading
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path

from browser_support import get_text
from command_support import (
    FUTURE_CONTACT,
    list_transfers,
    open_connection,
    push_path,
    send_request,
    write_random_file,
)
from lab_support import wait_until

LIST_PAGE_PROBLEMS = """
return [...document.querySelectorAll('#problems .problem')].map((problem) =>
  [problem.parentNode.previousSibling.textContent.replaceAll(' ', '_'),
   problem.querySelector('button').textContent])
"""


def fetch_text(cluster, node, path):
    return send_request(open_connection(cluster, node), "GET", path)[1].decode()


def list_problems_by_view(cluster, browser):
    """Returns each view's set of (kind, node)."""
    status = cluster.run_command("archive-1", "status").stdout
    health = json.loads(fetch_text(cluster, "archive-1", "/health"))
    return {
        "status": set(re.findall(r"^  (?:warning|critical) (\w+) on (\S+):", status, re.MULTILINE)),
        "metrics": set(
            re.findall(
                r'obt_problem\{kind="(\w+)",node="([^"]+)"', fetch_text(cluster, "archive-1", "/metrics")
            )
        ),
        "health": {(problem["kind"], node) for problem in health["problems"] for node in problem["nodes"]},
        "page": set(map(tuple, browser.execute_script(LIST_PAGE_PROBLEMS))),
    }


def wait_for_problems(cluster, browser, expected):
    views = {}

    def have_views_settled():
        views.update(list_problems_by_view(cluster, browser))
        return all(problems == expected for problems in views.values())

    try:
        wait_until(have_views_settled)
    finally:
        assert views == dict.fromkeys(views, expected)


def run_doctor(cluster, node, expected_status):
    checks = cluster.run_json(node, "doctor", expected_status=expected_status)["checks"]
    return {check["check"]: check for check in checks if check["result"] == "failed"}


def test_simultaneous_faults_each_show_their_cause(browser, start_cluster, tmp_path):
    cluster = start_cluster(
        nodes=("sat-01", "sat-02", *(f"gs-0{number}" for number in range(1, 9)), "archive-1", "archive-2"),
        contacts=["sat-01,gs-01,3,3600,20,5,40,10,1"],
        plan=["sat-01,gs-01,3,3600,20,5", "sat-02,gs-02,3,4,20,5"],
        events=["3,partition,gs-03,3000,", "3,clock_skew,gs-04,,60"],
    )
    browser.get(cluster.dashboard_url)
    cluster.kill_node("gs-05")
    cluster.kill_node("archive-2")
    wait_until(
        lambda: "disk_remembered witness=archive-1" in (cluster.directory / "logs/gs-06.log").read_text()
    )
    cluster.kill_node("gs-06")
    shutil.rmtree(cluster.nodes["gs-06"]["data_directory"])
    cluster.restart_node("gs-06")
    cluster.run_command("gs-08", "drain")
    push_path(cluster, write_random_file(tmp_path / "model", 2_000_000))
    expected = {
        ("degraded_pass", "gs-01"),
        ("missed_pass", "gs-02"),
        ("node_unreachable", "gs-03"),
        ("clock_skew", "gs-04"),
        ("disk_replaced", "gs-06"),
    }
    with cluster.pause_node("gs-07"):
        stopped = {("node_unreachable", node) for node in ("gs-05", "gs-07", "archive-2")}
        wait_for_problems(cluster, browser, expected | stopped)
    for node in ("gs-05", "archive-2"):
        cluster.restart_node(node)
    wait_for_problems(cluster, browser, expected)

    assert re.search("gs-08 (draining|out of service)", get_text(browser, "#nodes"))
    passes = {record["station"]: record for record in cluster.run_json("archive-1", "passes")["passes"]}
    assert {name: record["cause"] for name, record in passes.items()} == {
        "gs-01": "packet_loss",
        "gs-02": "no_signal",
    }
    assert 0.3 < passes["gs-01"]["downlink_loss"] < 0.5
    assert "PLANNED MBIT/S" in cluster.run_command("archive-1", "passes", passes["gs-01"]["id"]).stdout
    assert "gs-01" not in cluster.run_command("archive-1", "passes", "--worst", "--with", "gs-02").stdout
    assert run_doctor(cluster, "archive-1", expected_status=1).keys() == {"peer gs-03", "node_unreachable"}


def test_disk_faults_each_show_their_cause(browser, set_disk_capacity, start_cluster, tmp_path):
    cluster = start_cluster(
        nodes=("sat-01", "sat-02", "gs-01", "gs-02", "archive-1"),
        contacts=[f"{node},gs-01,0,3600,20,5,0,10,1" for node in ("sat-01", "sat-02")],
    )
    set_disk_capacity(cluster, "gs-02", 0)

    path = write_random_file(tmp_path / "file", 1_000_000)
    with cluster.pause_node("gs-01"):
        push = push_path(cluster, path)
        [payload_path] = Path(cluster.nodes["sat-01"]["data_directory"]).glob("payload/*.data")
        with payload_path.open("r+b") as payload:
            payload.seek(900_000)
            payload.write(b"corrupt")
        cluster.kill_node("sat-01")  # It may have read ahead.
        cluster.restart_node("sat-01")
    cluster.run_command("sat-01", "wait", push["id"], "--timeout", 60)

    cluster.run_command("archive-1", "put", write_random_file(tmp_path / "shard"), "shard")
    data_directory = cluster.nodes["sat-02"]["data_directory"]
    with cluster.pause_node("sat-02"):
        shutil.copytree(data_directory, tmp_path / "backup")
    pull = cluster.run_json("sat-02", "pull", "shard", "--stream", "data", "--wait")
    cluster.run_command("archive-1", "wait", pull["id"], "--timeout", 60)
    report_times = set()

    def has_reported_its_disk():  # It reports its status and its disk's position at equal intervals.
        nodes = cluster.run_json("archive-1", "status")["nodes"]
        report_times.update(node["report_time"] for node in nodes if node["name"] == "sat-02")
        return len(report_times) > 3

    wait_until(has_reported_its_disk)
    cluster.kill_node("sat-02")
    shutil.rmtree(data_directory)
    shutil.copytree(tmp_path / "backup", data_directory)
    cluster.restart_node("sat-02")

    browser.get(cluster.dashboard_url + "&state=")
    expected = {("data_corrupted", "sat-01"), ("disk_rolled_back", "sat-02")}
    wait_for_problems(cluster, browser, expected | {("storage_nearly_full", "gs-02")})
    wait_until(lambda: "lost with the disk of sat-02" in get_text(browser, "#transfers"))
    assert re.search(
        "^state +lost", cluster.run_command("archive-1", "status", pull["id"]).stdout, re.MULTILINE
    )
    set_disk_capacity(cluster, "gs-02", 10**9)
    wait_for_problems(cluster, browser, expected)


def test_interrupted_pass_leaves_no_eta_and_its_station_counts_what_crossed(start_cluster, tmp_path):
    cluster = start_cluster(contacts=["sat-01,gs-01,0,3600,2,2,0,10,1"])
    transfer = push_path(cluster, write_random_file(tmp_path / "model", 50_000_000))
    wait_until(lambda: any(transfer["eta"] for transfer in list_transfers(cluster, "archive-1")))
    with cluster.pause_node("gs-01"):
        wait_until(lambda: list_transfers(cluster, "archive-1")[0]["reason_code"] == "waiting_for_contact")
        assert cluster.run_json("archive-1", "status", transfer["id"])["eta"] is None
        cluster.kill_node("archive-1")
    small = push_path(cluster, write_random_file(tmp_path / "small"), "--priority", 1, stream="other")
    wait_until(
        lambda: (
            [transfer["custody_bytes"] for transfer in list_transfers(cluster, "gs-01", "--stream", "other")]
            == [small["size_bytes"]]
        )
    )


def test_healthy_fleet_shows_nothing_until_its_store_fails(browser, cluster, tmp_path):
    push_path(cluster, write_random_file(tmp_path / "model"), "--wait")
    browser.get(cluster.dashboard_url)
    wait_until(lambda: "Nothing." in get_text(browser, "#problems"))
    wait_for_problems(cluster, browser, set())
    for node in cluster.nodes:
        assert run_doctor(cluster, node, expected_status=0) == {}

    (cluster.directory / "archive").rename(tmp_path / "unmounted")
    (cluster.directory / "archive").write_text("")
    transfer = push_path(cluster, write_random_file(tmp_path / "model"))
    wait_until(lambda: json.loads(fetch_text(cluster, "archive-1", "/health"))["status"] == "critical")
    for node in ("sat-01", "archive-1"):
        wait_until(lambda node=node: list_transfers(cluster, node)[-1]["reason_code"] == "store_unavailable")
        assert cluster.run_json(node, "status", transfer["id"])["eta"] is None
    wait_for_problems(cluster, browser, {("store_empty", "archive-1")})
    assert "store" in run_doctor(cluster, "archive-1", expected_status=1)


def test_doctor_says_what_to_fix_on_a_stopped_node(cluster):
    cluster.kill_node("gs-01")
    (cluster.directory / "keys/gs-01/secret_keys").chmod(0o644)
    failures = run_doctor(cluster, "gs-01", expected_status=1)
    assert failures.keys() == {"node", "keys"}
    assert "chmod 600" in failures["keys"]["message"]
    cluster.cluster_file.write_text("[[nodes")
    assert run_doctor(cluster, "gs-01", expected_status=1).keys() == {"configuration"}


def test_status_shows_each_nodes_version_key_and_plan(cluster):
    wait_until(lambda: all("version" in node for node in cluster.run_json("archive-1", "status")["nodes"]))
    status = cluster.run_command("archive-1", "status").stdout
    public_keys = (cluster.directory / "keys/archive-1/public_keys").read_text()
    for name, node in cluster.nodes.items():
        key_id = re.search(rf"^{node['id']} active (\w{{8}})", public_keys, re.MULTILINE)[1]
        assert re.search(rf"{name} +{node['role']} +in_service +\d+\.\d+\.\d+ +{key_id} +0 ", status)


def test_retries_of_a_refused_push_are_one_transfer(start_cluster, tmp_path):
    cluster = start_cluster(contacts=FUTURE_CONTACT, node_settings={"sat-01": "storage_bytes = 1000000"})
    path = write_random_file(tmp_path / "model", 2_000_000)
    ids = {push_path(cluster, path, expected_status=3)["id"] for _ in range(3)}
    assert [transfer["id"] for transfer in list_transfers(cluster, "sat-01")] == list(ids)
    assert len(ids) == 1


class OldStatusHandler(BaseHTTPRequestHandler):
    """Answers as release 0.2.0 does, which has no problems, no nodes and no state "recovered"."""

    def send_status(self):
        document = {
            "node": "sat-01",
            "role": "orbital",
            "time": "2027-01-08T12:00:00.000Z",
            "storage": {"capacity_bytes": 1000, "used_bytes": 0, "evictable_bytes": 0},
            "counts": {"queued": 0, "visible": 7},
            "truncated": False,
            "transfers": [],
        }
        self.send_response(400 if "recovered" in self.path else 200)
        self.end_headers()
        self.wfile.write(json.dumps(document).encode())

    do_GET = send_status


def test_status_reads_the_reply_of_an_older_node(cluster):
    cluster.kill_node("sat-01")
    host, port = cluster.nodes["sat-01"]["api"].split(":")
    with HTTPServer((host, int(port)), OldStatusHandler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        assert "7 visible" in cluster.run_command("sat-01", "status").stdout
        server.shutdown()


def test_doctor_rejects_an_empty_or_foreign_store_of_a_stopped_gateway(cluster):
    cluster.kill_node("archive-1")
    assert "store" not in run_doctor(cluster, "archive-1", expected_status=1)
    text = cluster.cluster_file.read_text()
    cluster.cluster_file.write_text(re.sub(r"(?<=id = .)[0-9a-f]{16}", "1" * 16, text))
    assert "is foreign" in run_doctor(cluster, "archive-1", expected_status=1)["store"]["message"]
    shutil.rmtree(cluster.directory / "archive")
    (cluster.directory / "archive").mkdir()
    assert "is empty" in run_doctor(cluster, "archive-1", expected_status=1)["store"]["message"]
    assert not list((cluster.directory / "archive").iterdir())


def test_failed_restore_and_late_transfer_have_remedies_that_apply(cluster):
    def find_remedy(kind):
        groups = cluster.run_json("sat-01", "status")["problems"]
        return next((group["examples"][0]["remedy"] for group in groups if group["kind"] == kind), None)

    push_path(cluster, cluster.cluster_file, "--wait")
    cluster.run_command("archive-1", "rm", "sat-01/checkpoints/1")
    cluster.run_command(
        "sat-01",
        "pull",
        "objects/sat-01/checkpoints/00000001/cluster.toml",
        "--stream",
        "s",
        "--wait",
        expected_status=5,
    )
    assert "`obt ls`" in wait_until(lambda: find_remedy("blocked_stream"))
    cluster.run_command("archive-1", "put", cluster.cluster_file, "shard")
    late = cluster.run_json("sat-01", "pull", "shard", "--stream", "s", "--deadline", "1s")
    assert f"obt abandon {late['id']}" in wait_until(lambda: find_remedy("deadline_at_risk"))
