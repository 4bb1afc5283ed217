"""Through no operation of the API does a token with a prefix learn or change anything outside it."""

import itertools
import json
import re
from urllib.parse import urlencode

import pytest
from archive_cluster import ArchiveCluster
from command_support import get_token_header, list_transfers, open_connection, send_request
from lab_support import REPOSITORY, wait_until

NODES = ("sat-01", "archive-1")
SECRET_NAMES = ("secret-stream", "secret-members", "secret-group", "secret-shards", "secret-failed")
# Stream and group. The token's prefix is "team-".
GROUPS = (("secret-members", "team-group"), ("team-members", "secret-group"), ("team-own", "team-own"))
SOURCES = (
    "objects/sat-01/secret-stream/1",
    "groups/team-group/latest/0",
    "groups/secret-group/latest/0",
    "secret-shards/b",
    "secret-shards/",
)
SELECTORS = [
    {},
    {"node": "sat-01"},
    {"search": "secret"},
    *({"stream": stream} for stream in ("secret-stream", "team-members", "team-restore")),
    *({"group": group} for _, group in GROUPS[:2]),
    *({"group": group, "step": step} for _, group in GROUPS[:2] for step in ("1", "latest")),
    {"name": "secret-shards/a"},
    {"prefix": "secret-shards/"},
    {"stream": "team-standby", "node": "sat-01", "source_node": "sat-01", "source_stream": "secret-stream"},
    *({"stream": "team-theft", "name": name} for name in SOURCES),
    *({"stream": "team-theft", "name": name, "node": "sat-01"} for name in SOURCES),
]


def list_operations():
    """The methods and paths of the API's description, with the reading ones first."""
    operations = []
    for line in (REPOSITORY / "docs/openapi.yaml").read_text().splitlines():
        if match := re.fullmatch(r"  (/\S*):", line):
            path = match[1]
        elif match := re.fullmatch(r"    (get|post):", line):
            operations.append((match[1].upper(), path))
    return sorted(operation for operation in operations if operation[1] not in ("/", "/openapi.yaml"))


def push_text(cluster, stream, text, *arguments):
    (cluster.directory / "file").write_text(text)
    cluster.run_command(
        "sat-01", "push", cluster.directory / "file", "--stream", stream, "--wait", *arguments
    )


@pytest.fixture
def cluster(tmp_path):
    cluster = ArchiveCluster(tmp_path, None)
    try:
        cluster.start_nodes(*cluster.nodes)
        for step in 1, 2:
            push_text(cluster, "secret-stream", f"delivered {step}" if step == 2 else "undelivered")
            for stream, group in GROUPS:
                options = ("--group", group, "--step", step, "--run-id", "a", "--rank", 0, "--rank-count", 1)
                push_text(cluster, stream, f"undelivered {stream} {step}", *options)
        for name, text in (("a", "delivered"), ("b", "undelivered")):
            (tmp_path / name).write_text(text)
            cluster.run_command("archive-1", "put", tmp_path / name, f"secret-shards/{name}")
        for name in ("objects/sat-01/secret-stream/latest", "secret-shards/a"):
            cluster.run_command("sat-01", "pull", name, "--stream", "team-restore", "--wait")
        for stream in ("secret-failed", "team-failed"):
            arguments = ("pull", "secret-shards/absent", "--stream", stream, "--wait")
            cluster.run_command("sat-01", *arguments, expected_status=5)
        target = ("--to", "sat-01", "--stream", "team-standby")
        cluster.run_command("archive-1", "standby", "set", "sat-01/secret-stream", *target)
        cluster.run_command("archive-1", "retention", "set", "sat-01/secret-stream", "--keep", 5)
        wait_until(
            lambda: len(cluster.run_json("archive-1", "status", "--state", "failed")["transfers"]) == 2
        )
        yield cluster
    finally:
        cluster.kill_nodes(*cluster.processes)


def create_team_header(cluster, node):
    arguments = ("token", "create", "team", "--role", "admin", "--stream-prefix", "team-")
    return {"Authorization": "Bearer " + cluster.run_json(node, *arguments)["token"]}


def read_uncovered_state(cluster):
    transfers = [
        [transfer.get(field) for field in ("id", "state", "priority", "is_deleted")]
        for transfer in list_transfers(cluster, "archive-1")
        if transfer["stream"].startswith("secret-") or transfer["stream"] == "team-members"
    ]
    rules = [
        rule for rule in cluster.run_json("archive-1", "retention", "list")["rules"] if "secret" in str(rule)
    ]
    shards = cluster.run_json("archive-1", "shards")["shards"]
    return transfers, rules, shards, [cluster.run_json(node, "token", "list") for node in NODES]


def test_no_operation_names_or_changes_what_the_token_does_not_cover(cluster):
    headers = {node: create_team_header(cluster, node) for node in NODES}
    transfers = list_transfers(cluster, "sat-01")
    secrets = [*SECRET_NAMES, *(item["id"] for item in transfers if item["stream"].startswith("secret-"))]
    initial_state = read_uncovered_state(cluster)
    operations = list_operations()
    assert len(operations) > 40
    leaks = []
    for (method, path), node in itertools.product(operations, NODES):
        extra = {"keep": 1} if path.endswith(("prune", "retention")) and method == "POST" else {}
        extra |= {"priority": 9} if path.endswith("priority") else {}
        targets = [f"{path}?{urlencode(selector | extra)}" for selector in SELECTORS]
        if "{id}" in path:
            targets = [f"{path.format(id=item['id'])}?{urlencode(extra)}" for item in transfers]
        for target in targets:
            connection = open_connection(cluster, node)
            text = send_request(connection, method, target, headers=headers[node])[1].decode(errors="replace")
            connection.close()
            leaks += [(node, method, target, name) for name in secrets if name in text and name not in target]
    assert leaks == []

    # Retention has run once this rule has taken effect.
    options = ("--group", "team-own", "--run-id", "a", "--rank", 0, "--rank-count", 1)
    for step in 3, 4:
        push_text(cluster, "team-own", f"step {step}", *options, "--step", step)
    connection = open_connection(cluster, "archive-1")
    target = "/v1/retention?group=team-own&keep=1"
    assert send_request(connection, "POST", target, headers=headers["archive-1"])[0] == 200
    wait_until(lambda: len(cluster.list_files("sat-01/team-own")) == 1)
    for pull in list_transfers(cluster, "sat-01", "--stream", "team-theft"):
        assert cluster.run_json("sat-01", "wait", pull["id"], expected_status=None)["state"] == "refused"
    inbox_files = [path for path in cluster.get_data_directory("sat-01").glob("inbox/*/*/*")]
    assert not [path for path in inbox_files if path.read_text().startswith("undelivered")]
    final_state = read_uncovered_state(cluster)
    assert final_state == initial_state


@pytest.mark.parametrize("node", NODES)
def test_counts_are_those_of_the_covered_transfers(cluster, node):
    headers = create_team_header(cluster, node)
    wait_until(lambda: list_transfers(cluster, node, "--stream", "team-standby", "--state", "visible"))
    for path in ("/v1/status", "/v1/overview"):
        counts = json.loads(send_request(open_connection(cluster, node), "GET", path, headers=headers)[1])[
            "counts"
        ]
        assert {state: count for state, count in counts.items() if count} == {"visible": 7, "failed": 1}


def test_covered_rank_is_delivered_and_metrics_name_streams_only_for_a_token_that_covers_all(cluster):
    for node, parameters in (("sat-01", {}), ("archive-1", {"node": "sat-01"})):
        query = urlencode({"stream": "team-rank", "name": "groups/team-own/latest/0"} | parameters)
        headers = create_team_header(cluster, node)
        pull = json.loads(
            send_request(open_connection(cluster, node), "POST", f"/v1/pulls?{query}", None, headers)[1]
        )
        assert cluster.run_json(node, "wait", pull["id"], "--timeout", 60)["group"]["step"] == 2
        for headers, has_names in (({}, False), (get_token_header(cluster, node), True)):
            text = send_request(open_connection(cluster, node), "GET", "/metrics", headers=headers)[
                1
            ].decode()
            assert ("secret-" in text) == has_names


@pytest.mark.parametrize("scope", ["group=team-group", "stream=team-members"])
def test_rule_for_uncovered_files_is_neither_replaced_nor_removed(cluster, scope):
    def send_rule(target, headers):
        return send_request(open_connection(cluster, "archive-1"), "POST", target, headers=headers)[0]

    assert send_rule(f"/v1/retention?{scope}&keep=10", get_token_header(cluster, "archive-1")) == 200
    headers = create_team_header(cluster, "archive-1")
    assert send_rule(f"/v1/retention?{scope}&keep=100", headers) == 403
    assert send_rule(f"/v1/retention/remove?{scope}", headers) == 403


def test_rule_of_a_token_keeps_the_uncovered_files_that_follow_it(cluster):
    headers = create_team_header(cluster, "archive-1")
    for scope in ("group=team-later", "stream=team-later"):
        connection = open_connection(cluster, "archive-1")
        assert send_request(connection, "POST", f"/v1/retention?{scope}&keep=1", headers=headers)[0] == 200
    cluster.run_command("archive-1", "retention", "set", "--keep", 1)
    groups = (("secret-later", "team-later"), ("team-later", "secret-later"), ("other", "other"))
    for (stream, group), step in itertools.product(groups, (1, 2)):
        push_text(
            cluster,
            stream,
            f"{step}",
            "--group",
            group,
            "--step",
            step,
            "--run-id",
            "a",
            "--rank",
            0,
            "--rank-count",
            1,
        )
    wait_until(lambda: len(cluster.list_files("sat-01/other")) == 1)
    assert [len(cluster.list_files(f"sat-01/{stream}")) for stream, _ in groups[:2]] == [2, 2]
