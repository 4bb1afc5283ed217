"""Links between a station and a gateway."""

import contextlib
import re
import selectors
import socket
import socketserver
import threading
import time
import tomllib

import pytest
from archive_cluster import archive_cluster  # noqa: F401
from command_support import hash_file, push_path, write_random_file
from lab_support import find_free_port, run_obt, wait_until
from plain_cluster import PlainCluster
from release_fixture import FixtureCluster, pull_shard

NODES = ("sat-01", "gs-01", "archive-1")
FAULT_INTERVAL_BYTES = 3_000_000


class Translator(socketserver.ThreadingTCPServer):
    """Forwards each connection from a new port, as a NAT does, and applies `fault` to it after a while."""

    daemon_threads = True

    def __init__(self, target_port, fault):
        super().__init__(("127.0.0.1", 0), None)
        self.target_port = target_port
        self.fault = fault
        self.fault_count = 0
        self.forwarded_bytes = bytearray()
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def finish_request(self, request, client_address):
        with (
            contextlib.suppress(OSError),
            socket.create_connection(("127.0.0.1", self.target_port)) as target,
        ):
            self.forward_bytes(request, target, FAULT_INTERVAL_BYTES)
            self.fault_count += 1
            if self.fault == "corruption":
                target.sendall(bytes(byte ^ 1 for byte in request.recv(1)))
                self.forward_bytes(request, target, FAULT_INTERVAL_BYTES)
            while self.fault == "silence" and request.recv(65536):
                pass

    def forward_bytes(self, first, second, size_bytes):
        with selectors.DefaultSelector() as selector:
            selector.register(first, selectors.EVENT_READ, second)
            selector.register(second, selectors.EVENT_READ, first)
            while size_bytes > 0:
                for key, _ in selector.select():
                    if not (data := key.fileobj.recv(65536)):
                        raise ConnectionError
                    key.data.sendall(data)
                    self.forwarded_bytes += data
                    size_bytes -= len(data)


@pytest.fixture
def fleet(tmp_path):
    run_obt("init", tmp_path / "fleet")
    run_obt("keygen", "--cluster", tmp_path / "fleet/cluster.toml")
    with FixtureCluster(tmp_path / "fleet") as cluster:
        yield cluster


def start_with_ground_link(fleet, gateway_port, station_port, settings=""):
    with fleet.cluster_file.open("a") as output:
        for source, target, port in (
            ("gs-01", "archive-1", gateway_port),
            ("archive-1", "gs-01", station_port),
        ):
            output.write(
                f'[[links]]\nfrom = "{source}"\nto = "{target}"\naddress = "127.0.0.1:{port}"\n{settings}\n'
            )
    for node in NODES:
        fleet.start_node(node)


def push_and_check(fleet, path):
    transfer = fleet.run_json("sat-01", "wait", push_path(fleet, path)["id"], "--timeout", 60)
    assert hash_file(fleet.run_json("archive-1", "status", transfer["id"])["path"]) == hash_file(path)


@pytest.mark.parametrize("fault", ["reset", "silence", "corruption"])
def test_station_behind_a_nat_needs_only_outbound_connections(fleet, tmp_path, fault):
    translator = fleet.enter_context(Translator(fleet.ports["archive-1"], fault))
    fleet.callback(translator.shutdown)
    closed_socket = fleet.enter_context(socket.socket())
    closed_socket.bind(("127.0.0.1", 0))
    start_with_ground_link(
        fleet, translator.server_address[1], closed_socket.getsockname()[1], 'protocol = "tcp"'
    )

    path = write_random_file(tmp_path / "file", 2 * FAULT_INTERVAL_BYTES)
    push_and_check(fleet, path)
    assert translator.fault_count > 0
    assert path.read_bytes()[:32] not in translator.forwarded_bytes

    shard = write_random_file(tmp_path / "shard")
    fleet.run_command("archive-1", "put", shard, "shard")
    assert hash_file(pull_shard(fleet, "shard", "--wait")["path"]) == hash_file(shard)


def test_ground_link_through_a_udp_relay_needs_no_setting(fleet, tmp_path):
    fleet.rate_mbps = 50
    start_with_ground_link(fleet, *fleet.start_link(fleet.ports["gs-01"], fleet.ports["archive-1"]))
    push_and_check(fleet, write_random_file(tmp_path / "file"))


def test_api_may_have_the_port_number_of_the_links(fleet, tmp_path):
    port = find_free_port()
    text, count = re.subn(
        rf'listen = "127.0.0.1:{fleet.ports["archive-1"]}"\napi = .*',
        f'listen = "127.0.0.1:{port}"\napi = "127.0.0.1:{port}"',
        fleet.cluster_file.read_text(),
    )
    assert count == 1
    fleet.cluster_file.write_text(text)
    for node in NODES:
        fleet.start_node(node)
    push_and_check(fleet, write_random_file(tmp_path / "file"))


def test_gateway_whose_tcp_port_is_taken_connects_to_the_station(fleet, tmp_path):
    other_socket = fleet.enter_context(socket.socket())
    with contextlib.suppress(OSError):  # Then it is taken already.
        other_socket.bind(("127.0.0.1", fleet.ports["archive-1"]))
    fleet.start_node("archive-1")
    time.sleep(3)  # For two seconds after its start, every gateway connects to the stations.
    fleet.start_node("gs-01")
    fleet.start_node("sat-01")
    push_and_check(fleet, write_random_file(tmp_path / "file"))


def test_station_reports_that_it_cannot_connect(fleet):
    def list_messages():
        problems = fleet.run_json("gs-01", "status")["problems"]
        return [
            problem["examples"][0]["message"]
            for problem in problems
            if problem["kind"] == "tcp_connect_failed"
        ]

    fleet.start_node("gs-01")
    [message] = wait_until(list_messages)
    assert f"TCP address 127.0.0.1:{fleet.ports['archive-1']}: Connection refused" in message
    fleet.start_node("archive-1")
    wait_until(lambda: not list_messages())


@pytest.mark.parametrize("archive_cluster", ["directory"], indirect=True)
def test_station_with_a_slow_backhaul_is_bypassed_by_default(archive_cluster, tmp_path):  # noqa: F811
    cluster = archive_cluster
    cluster.configure_nodes({"sat-01": 1, "gs-01": 11, "gs-02": 12, "archive-1": 21})
    plan = cluster.directory / "plan.csv"
    plan.write_text(plan.read_text() + plan.read_text().splitlines()[1].replace("gs-01", "gs-02"))
    text = cluster.cluster_file.read_text()
    ports = {node["name"]: node["listen"].split(":")[1] for node in tomllib.loads(text)["nodes"]}
    with PlainCluster(tmp_path, rate_mbps=0.3) as links:
        for peer in ("archive-1", "gs-02"):
            outbound_port, inbound_port = links.start_link(ports["gs-01"], ports[peer])
            for source, target, port in (("gs-01", peer, outbound_port), (peer, "gs-01", inbound_port)):
                text += (
                    f'[[links]]\nfrom = "{source}"\nto = "{target}"\naddress = "127.0.0.1:{port}"\n'
                    'protocol = "compact"\n'
                )
        cluster.cluster_file.write_text(text)
        cluster.start_nodes(*NODES)
        cluster.publish_file("a")
        push = push_path(cluster, write_random_file(tmp_path / "b", 40_000_000))
        # gs-01 needs more than 260 s to forward these bytes.
        wait_until(lambda: cluster.get_status(push, "sat-01")["custody_bytes"] >= 10_000_000)
        cluster.start_nodes("gs-02")
        cluster.run_command("sat-01", "wait", push["id"], "--timeout", 25, expected_status=None)
        assert cluster.get_status(push).get("state") == "visible"
