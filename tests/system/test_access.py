"""TLS, named tokens, and the check before a step of a key rotation."""

import contextlib
import http.client
import json
import os
import re
import select
import signal
import socket
import socketserver
import ssl
import threading

import pytest
from archive_cluster import ArchiveCluster
from browser_support import click_button, get_text
from command_support import list_transfers, open_connection, push_path, send_request, write_random_file
from lab_support import run_obt, wait_until
from s3_support import create_certificate


@pytest.fixture
def tls_cluster(request, tmp_path, monkeypatch):
    minio = request.getfixturevalue("minio") if getattr(request, "param", None) == "s3" else None
    for name in ("http_proxy", "https_proxy", "all_proxy", "no_proxy"):
        monkeypatch.delenv(name, raising=False)
        monkeypatch.delenv(name.upper(), raising=False)
    cluster = ArchiveCluster(tmp_path, minio)
    cluster.cluster_file.write_text(cluster.cluster_file.read_text().replace('api = "', 'api = "https://'))
    run_obt("keygen", "--cluster", cluster.cluster_file)
    yield cluster
    cluster.kill_nodes(*cluster.processes)


@contextlib.contextmanager
def start_proxy(upstream_address, accept_client):
    """Yields the port and the relayed bytes. accept_client(socket) returns the socket to relay."""
    relayed_bytes = bytearray()

    def relay_connection(client, *_):
        with contextlib.suppress(OSError), socket.create_connection(upstream_address.split(":")) as upstream:
            client = accept_client(client)
            while data := (source := select.select([client, upstream], [], [])[0][0]).recv(65536):
                relayed_bytes.extend(data)
                (upstream if source is client else client).sendall(data)

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), relay_connection) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield server.server_address[1], relayed_bytes
        finally:
            server.shutdown()


def create_token(cluster, node, name, *arguments):
    """Returns the options with which run_command() uses the token."""
    token = cluster.run_command(node, "token", "create", name, *arguments).stdout.strip()
    return {"env": os.environ | {"OBT_TOKEN": token}}


@pytest.mark.parametrize("tls_cluster", ["directory", "s3"], indirect=True)
def test_files_cross_a_verified_tls_connection(tls_cluster, tmp_path):
    tls_cluster.start_nodes(*tls_cluster.nodes)
    path = write_random_file(tmp_path / "model", 20_000_000)
    transfer = push_path(tls_cluster, path, "--wait")
    tls_cluster.run_command("archive-1", "get", transfer["id"], tmp_path / "copy")
    assert (tmp_path / "copy").read_bytes() == path.read_bytes()
    assert push_path(tls_cluster, "-", "--name", "log", input="text")["size_bytes"] == 4

    environment = os.environ | {
        "OBT_CA_BUNDLE": str(create_certificate(tmp_path / "other.pem", "IP:127.0.0.1"))
    }
    assert (
        "cannot verify"
        in tls_cluster.run_command("sat-01", "status", env=environment, expected_status=1).stderr
    )
    tls_cluster.cluster_file.write_text(
        tls_cluster.cluster_file.read_text().replace("//127.0.0.1", "//localhost")
    )
    assert "host name" in tls_cluster.run_command("sat-01", "status", expected_status=1).stderr
    run_obt("keygen", "--cluster", tls_cluster.cluster_file)
    tls_cluster.processes["sat-01"].send_signal(signal.SIGHUP)
    wait_until(lambda: tls_cluster.is_serving("sat-01"))


def test_plain_http_serves_only_what_needs_no_token(tls_cluster, tmp_path):
    tls_cluster.start_nodes("sat-01")
    headers = {"Authorization": "Bearer " + (tmp_path / "keys/sat-01/api_token").read_text().strip()}
    connection = open_connection(tls_cluster, "sat-01")
    for target, expected_status in (("/metrics", 400), ("/health", 200), ("/", 400), ("/v1/status", 400)):
        assert send_request(connection, "GET", target, headers=headers)[0] == expected_status
    assert send_request(connection, "GET", "/metrics")[0] == 200


def test_monitoring_names_streams_only_for_a_token_that_covers_all(tls_cluster, tmp_path):
    tls_cluster.start_nodes(*tls_cluster.nodes)
    failed = tls_cluster.run_json(
        "sat-01", "pull", "absent", "--stream", "private", "--wait", expected_status=5
    )
    tls_cluster.run_command("archive-1", "wait", failed["id"], expected_status=5)
    context = ssl.create_default_context(cafile=tmp_path / "keys/api_ca.pem")
    connection = http.client.HTTPSConnection(tls_cluster.nodes["archive-1"]["api"], context=context)

    def fetch_text(target, *token_arguments):
        headers = {}
        if token_arguments:
            token = create_token(tls_cluster, "archive-1", *token_arguments, "--role", "read")
            headers["Authorization"] = "Bearer " + token["env"]["OBT_TOKEN"]
        return send_request(connection, "GET", target, headers=headers)[1].decode()

    for text in (
        fetch_text("/health"),
        fetch_text("/metrics"),
        fetch_text("/metrics", "first", "--stream-prefix", "a-"),
        fetch_text("/v1/overview", "second", "--stream-prefix", "a-"),
    ):
        assert "blocked_stream" in text and "private" not in text and failed["id"] not in text
    assert f'stream="private",transfer="{failed["id"]}"' in fetch_text("/metrics", "prometheus")


def test_node_delivers_without_its_certificate(tls_cluster, tmp_path):
    (tmp_path / "keys/gs-01/api_key.pem").unlink()
    tls_cluster.processes["gs-01"] = tls_cluster.start_command("gs-01", "serve", stdout=None)
    tls_cluster.start_nodes("sat-01", "archive-1")
    tls_cluster.publish_file("a")
    assert "obt keygen" in tls_cluster.run_command("gs-01", "status", expected_status=1).stderr
    run_obt("keygen", "--cluster", tls_cluster.cluster_file)
    tls_cluster.processes["gs-01"].send_signal(signal.SIGHUP)
    wait_until(lambda: tls_cluster.is_serving("gs-01"))


def test_client_tunnels_through_a_forward_proxy(tls_cluster, tmp_path):
    def accept_tunnel(client):
        assert client.recv(65536).startswith(b"CONNECT ")
        client.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
        return client

    tls_cluster.start_nodes("sat-01")
    with start_proxy(tls_cluster.nodes["sat-01"]["api"], accept_tunnel) as (port, relayed_bytes):
        tls_cluster.run_command(
            "sat-01", "status", env=os.environ | {"https_proxy": f"http://127.0.0.1:{port}"}
        )
    assert relayed_bytes and b"Bearer" not in relayed_bytes


def test_client_verifies_a_reverse_proxy(cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("no_proxy", "127.0.0.1")
    certificate_path = create_certificate(tmp_path / "proxy.pem", "IP:127.0.0.1")
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(certificate_path, certificate_path.with_suffix(".key"))
    address = cluster.nodes["sat-01"]["api"]
    with start_proxy(address, lambda client: context.wrap_socket(client, server_side=True)) as (port, _):
        line = f'api = "{address}"'
        cluster.cluster_file.write_text(
            cluster.cluster_file.read_text().replace(line, f'{line}\napi_url = "https://127.0.0.1:{port}/"')
        )
        assert "cannot verify" in cluster.run_command("sat-01", "status", expected_status=1).stderr
        monkeypatch.setenv("OBT_CA_BUNDLE", str(certificate_path))
        push_path(cluster, write_random_file(tmp_path / "model", 3_000_000), "--wait")


def test_roles_limit_a_token_until_it_is_revoked(cluster, tmp_path):
    path = write_random_file(tmp_path / "model")
    push_path(cluster, path, "--wait")
    commands = [("ls",), ("put", path, "shard"), ("prune", "--keep", 5), ("token", "list")]
    for role, allowed_count in (("read", 1), ("submit", 2), ("admin", 4)):
        token = create_token(cluster, "archive-1", role, "--role", role)
        for index, command in enumerate(commands):
            result = cluster.run_command(
                "archive-1", *command, expected_status=int(index >= allowed_count), **token
            )
            assert index < allowed_count or f"has the role {role}" in result.stderr
    assert "event=api_request token=admin" in (cluster.directory / "logs/archive-1.log").read_text()
    assert (
        "exists"
        in cluster.run_command(
            "archive-1", "token", "create", "read", "--role", "read", expected_status=1
        ).stderr
    )

    cluster.run_command("archive-1", "token", "revoke", "admin")
    cluster.run_command("archive-1", "status", expected_status=1, **token)
    second_token = create_token(cluster, "archive-1", "second", "--role", "read")
    cluster.kill_node("archive-1")
    cluster.restart_node("archive-1")
    cluster.run_command("archive-1", "status", expected_status=1, **token)
    cluster.run_command("archive-1", "status", **second_token)


def test_stream_prefixes_hide_and_protect_other_streams(archive_settings, start_cluster, tmp_path):
    cluster = start_cluster(settings=archive_settings)
    path = write_random_file(tmp_path / "model")
    cluster.run_command("archive-1", "put", path, "corpus/shard")
    arguments = ("team", "--role", "admin", "--stream-prefix", "a-", "--stream-prefix", "b-")
    tokens = {node: create_token(cluster, node, *arguments) for node in ("sat-01", "archive-1")}
    push_path(cluster, path, "--wait", stream="b-1", **tokens["sat-01"])
    other_id = push_path(cluster, path, "--wait", stream="other")["id"]
    for command in ("status", "status --limit 1", "ls", "ls --limit 1", "events"):
        output = cluster.run_command("archive-1", *command.split(), "--json", **tokens["archive-1"]).stdout
        assert re.findall(r'"stream": ?"(.*?)"', output) == ["b-1"]
        assert other_id not in output
    cluster.run_command("archive-1", "put", path, "a-data/shard", **tokens["archive-1"])
    cluster.run_command(
        "archive-1", "pull", "a-data/", "--stream", "a-1", "--to", "sat-01", "--wait", **tokens["archive-1"]
    )
    for node, *command in (
        ("sat-01", "push", path, "--stream", "other"),
        ("sat-01", "abandon", other_id),
        ("sat-01", "pull", "objects/sat-01/other/1", "--stream", "a-1"),
        ("sat-01", "token", "create", "wider", "--role", "read"),
        ("archive-1", "get", other_id, tmp_path / "copy"),
        ("archive-1", "prune", "--keep", 0),
        ("archive-1", "put", path, "corpus/shard"),
        ("archive-1", "get", "shards/corpus/shard", tmp_path / "copy"),
        ("archive-1", "ls", "shards/"),
        ("sat-01", "pull", "corpus/shard", "--stream", "a-1"),
    ):
        assert (
            "limited to the prefixes"
            in cluster.run_command(node, *command, expected_status=1, **tokens[node]).stderr
        )
    headers = {"Authorization": "Bearer " + tokens["sat-01"]["env"]["OBT_TOKEN"]}
    batch = json.dumps([{"direction": "push", "stream": "other", "name": "x"}])
    assert send_request(open_connection(cluster, "sat-01"), "POST", "/v1/batches", batch, headers)[0] == 403
    cluster.run_command(
        "sat-01", "token", "create", "all", "--role", "read", "--stream-prefix", "", expected_status=2
    )


def test_events_name_the_tokens_that_acted(start_cluster, tmp_path):
    cluster = start_cluster(contacts=["sat-01,gs-01,0,3600,2,2,0,10,1"])
    trainer = create_token(cluster, "sat-01", "trainer", "--role", "submit")
    for node in ("sat-01", "archive-1"):
        transfer_id = push_path(cluster, write_random_file(tmp_path / "model", 30_000_000), **trainer)["id"]
        wait_until(
            lambda id=transfer_id: (
                "trainer" in cluster.run_command("archive-1", "status", id, expected_status=None).stdout
            )
        )
        cluster.run_command(
            node, "abandon", transfer_id, **create_token(cluster, node, f"on-{node}", "--role", "submit")
        )

    def list_token_names(node):
        events = map(json.loads, cluster.run_command(node, "events", "--json").stdout.splitlines())
        return sorted((event["submitted_by"], event.get("abandoned_by", "")) for event in events)

    for node in ("sat-01", "archive-1"):
        wait_until(lambda node=node: len(list_token_names(node)) == 2)
        assert list_token_names(node) == [("trainer", "on-archive-1"), ("trainer", "on-sat-01")]


def test_events_name_the_ground_token_that_abandoned_a_pull_or_predecessors(start_cluster, tmp_path):
    cluster = start_cluster(contacts=["sat-01,gs-01,0,3600,2,2,0,10,1"])
    token = create_token(cluster, "archive-1", "operator", "--role", "submit")
    pulls = [cluster.run_json("sat-01", "pull", "absent", "--stream", stream) for stream in "abb"]
    pushes = [push_path(cluster, write_random_file(tmp_path / "model", size)) for size in (30_000_000, 1)]
    wait_until(lambda: sum(bool(transfer["name"]) for transfer in list_transfers(cluster, "archive-1")) == 5)
    cluster.run_command("archive-1", "abandon", pulls[0]["id"], **token)
    for successor in (pulls[2], pushes[1]):
        cluster.run_command("archive-1", "abandon", successor["id"], "--predecessors", **token)

    def list_token_names(node):
        events = map(json.loads, cluster.run_command(node, "events", "--json").stdout.splitlines())
        return [event.get("abandoned_by") for event in events if event["state"] == "abandoned"]

    for node in ("sat-01", "archive-1"):
        wait_until(lambda node=node: len(list_token_names(node)) == 3)
        assert list_token_names(node) == ["operator"] * 3


def test_rotation_stops_for_a_satellite_that_missed_a_step(cluster):
    def run_keygen(option):
        return run_obt("keygen", option, "--cluster", cluster.cluster_file, expected_status=None)

    def list_unconfirmed_nodes(option, *reloaded_nodes):
        for node in reloaded_nodes:
            os.kill(cluster.get_process_id(node), signal.SIGHUP)
        return re.findall(r"(\S+): expected key", run_keygen(option).stderr)

    assert run_keygen("--rotate").returncode == 0
    key_path = cluster.directory / "keys/gs-01/secret_keys"
    for option in ("--rotate", "--retire"):
        keys = key_path.read_text()
        wait_until(lambda option=option: list_unconfirmed_nodes(option, "gs-01", "archive-1") == ["sat-01"])
        assert key_path.read_text() == keys
        if option == "--rotate":
            wait_until(lambda: not list_unconfirmed_nodes("--rotate", "sat-01"))
    cluster.kill_node("sat-01")
    assert run_keygen("--retire").returncode == 1
    wait_until(
        lambda: (
            cluster.run_command("archive-1", "decommission", "sat-01", expected_status=None).returncode == 0
        )
    )
    assert list_unconfirmed_nodes("--retire") == ["sat-01"]  # It may return.
    run_obt("keygen", "--retire", "--force", "--cluster", cluster.cluster_file)
    assert "retired" in key_path.read_text()


@pytest.mark.parametrize("tls_cluster", ["s3"], indirect=True)
def test_dashboard_works_over_tls_and_tells_a_restricted_token_that_streams_are_hidden(
    browser, tls_cluster, tmp_path
):
    tls_cluster.start_nodes(*tls_cluster.nodes)
    transfer = push_path(tls_cluster, write_random_file(tmp_path / "model.pt"), "--wait")
    url = tls_cluster.run_json("archive-1", "dashboard")["url"]
    assert url.startswith("https://")
    browser.get(url)
    click_button(browser, "model.pt")
    wait_until(lambda: transfer["sha256"] in get_text(browser, "dialog"))
    assert "s3://" in get_text(browser, "dialog")
    metrics = send_request(open_connection(tls_cluster, "archive-1"), "GET", "/metrics")[1].decode()
    assert 'obt_checkpoint_age_seconds{group="",node="sat-01",stream=""}' in metrics
    assert 'stream="checkpoints"' not in metrics

    options = create_token(tls_cluster, "archive-1", "other", "--role", "read", "--stream-prefix", "other")
    browser.get(f"{url.partition('#')[0]}#token={options['env']['OBT_TOKEN']}")
    wait_until(lambda: "hidden from this token" in get_text(browser, "#checkpoints"))
    assert "model.pt" not in get_text(browser, "main")
