"""After every kind of change of the fleet, a node that was absent, wiped or rolled back catches up through
its one link, without a command on that node."""

import contextlib
import datetime
import json
import select
import socket
import threading

import pytest
from archive_cluster import copy_path, remove_path
from lab_support import PLAN_HEADER, ROLES_BY_PREFIX, find_free_port, wait_until
from test_fleet_apply import DeployedCluster, apply_fleet, list_nodes, list_outdated_nodes

STATES = ["absent", "wiped", "rolled_back"]


class Forwarder:
    """Passes only UDP, or only TCP, from its own port to target_address."""

    def __init__(self, socket_type, target_address):
        self.target = ("127.0.0.1", int(target_address.split(":")[1]))
        port = find_free_port()
        self.address = f"127.0.0.1:{port}"
        self.socket = socket.socket(type=socket_type)
        self.socket.bind(("127.0.0.1", port))
        if socket_type == socket.SOCK_STREAM:
            self.socket.listen()
        self.partners = {}
        self.is_open = True
        self.thread = threading.Thread(target=self.forward_until_closed)
        self.thread.start()

    def forward_until_closed(self):
        while self.is_open:
            for source in select.select([self.socket, *self.partners], [], [], 0.05)[0]:
                with contextlib.suppress(OSError):
                    self.accept_input() if source is self.socket else self.forward_bytes(source)
        for entry in (self.socket, *self.partners):
            entry.close()

    def accept_input(self):
        if self.socket.type == socket.SOCK_DGRAM:
            self.socket.sendto(self.socket.recv(65536), self.target)
            return
        with contextlib.ExitStack() as stack:
            client = stack.enter_context(self.socket.accept()[0])
            server = stack.enter_context(socket.create_connection(self.target))
            self.partners |= {client: server, server: client}
            stack.pop_all()

    def forward_bytes(self, source):
        with contextlib.suppress(OSError):
            if data := source.recv(65536):
                self.partners[source].sendall(data)
                return
        if partner := self.partners.pop(source, None):
            self.partners.pop(partner).close()
            partner.close()

    def close(self):
        self.is_open = False
        self.thread.join()


class ChangingCluster(DeployedCluster):
    """Its cluster file follows `settings`, `tables` and `links`."""

    def __init__(self, directory):
        super().__init__(directory, None)
        self.archive_table = self.cluster_file.read_text().split("[[nodes]]")[0]
        self.settings, self.tables, self.links, self.forwarders = {}, {}, [], []
        for name, node_id in {"sat-01": 1, "sat-02": 2, "gs-01": 11, "archive-1": 21}.items():
            self.add_table(name, node_id)

    def add_table(self, name, node_id):
        self.tables[name] = {
            "name": name,
            "id": node_id,
            "role": ROLES_BY_PREFIX[name.split("-")[0]],
            **{key: f"127.0.0.1:{find_free_port()}" for key in ("listen", "api")},
        }

    def add_forwarder(self, socket_type, node):
        self.forwarders.append(Forwarder(socket_type, self.tables[node]["listen"]))
        return self.forwarders[-1]

    def write_cluster(self):
        def format_table(table):
            return "".join(f"{key} = {json.dumps(value)}\n" for key, value in table.items())

        text = format_table(self.settings) + self.archive_table
        for heading, tables in (("nodes", self.tables.values()), ("links", self.links)):
            text += "".join(f"[[{heading}]]\n{format_table(table)}" for table in tables)
        self.cluster_file.write_text(text)
        self.run_tool("keygen")

    def write_plan(self, has_ended=False):
        """With crosslinks, sat-01 has no pass."""
        start = datetime.datetime.now(datetime.UTC) - datetime.timedelta(hours=1)
        period = (
            f"{start.isoformat()},{(start + datetime.timedelta(hours=0.5 if has_ended else 2)).isoformat()}"
        )
        names = [name for name in self.tables if name.startswith("sat-")]
        rows = [f"{name},gs-01,{period},100,20" for name in names[bool(self.settings) :]]
        (self.directory / "plan.csv").write_text("\n".join([PLAN_HEADER, *rows, ""]))
        (self.directory / "crosslinks.csv").write_text(
            f"node,peer,start,end,mbps\n{','.join(names)},{period},100\n"
        )

    def load_plan(self, has_ended=False):
        self.write_plan(has_ended)
        options = ["--crosslinks", self.directory / "crosslinks.csv"] if self.settings else []
        return self.run_json("archive-1", "plan", "load", self.directory / "plan.csv", *options)["version"]

    def start_fleet(self):
        self.write_cluster()
        self.write_plan()
        self.start_nodes(*self.tables)
        apply_fleet(self)
        wait_until(lambda: not list_outdated_nodes(self))

    def rename_satellite(self, name, new_name):
        self.kill_nodes(name)
        self.tables = {new_name if key == name else key: table for key, table in self.tables.items()}
        self.tables[new_name]["name"] = new_name
        (self.directory / "keys" / name).rename(self.directory / "keys" / new_name)
        self.write_cluster()
        self.write_plan()
        machine = self.get_machine_directory(name).rename(self.get_machine_directory(new_name))
        for parent in ("keys", "data"):
            (machine / parent / name).rename(machine / parent / new_name)
        for file_name in ("cluster.toml", "plan.csv", "crosslinks.csv"):
            copy_path(self.directory / file_name, machine / file_name)
        apply_fleet(self)
        self.start_nodes(new_name)

    def replace_key(self, name):
        self.kill_nodes(name)
        remove_path(self.directory / "keys" / name)
        self.run_tool("keygen")
        remove_path(self.get_machine_directory(name))
        apply_fleet(self, "--replace-key", name)
        self.start_nodes(name)


@pytest.fixture
def cluster(tmp_path):
    cluster = ChangingCluster(tmp_path)
    yield cluster
    cluster.kill_nodes(*cluster.processes)
    for forwarder in cluster.forwarders:
        forwarder.close()


def check_catch_up(cluster, node, state, change_address):
    def wait_for_nodes(list_pending_nodes):
        def is_finished():
            if (
                cluster.settings and state != "absent"
            ):  # An idle satellite opens a relayed contact only rarely.
                cluster.publish_file("traffic", stream="traffic")
            return set(list_pending_nodes()) <= silent_nodes

        wait_until(is_finished)

    def wait_for_document():
        wait_for_nodes(lambda: list_outdated_nodes(cluster))

    cluster.start_fleet()
    data_directory = cluster.get_data_directory(node)
    # Without its only station, no satellite hears of a change.
    silent_nodes = (
        {node, *(["sat-01", "sat-02", "sat-b"] if node == "gs-01" else [])} if state == "absent" else set()
    )
    if state == "rolled_back":
        cluster.kill_nodes(node)
        copy_path(data_directory, cluster.directory / "snapshot")
        cluster.start_nodes(node)
    if state == "absent":
        cluster.kill_nodes(node)

    change_address()
    cluster.add_table("archive-2", 22)
    cluster.write_cluster()
    apply_fleet(cluster)
    cluster.start_nodes("archive-2")
    cluster.rename_satellite("sat-02", "sat-b")
    wait_for_document()
    cluster.kill_nodes("archive-1", "archive-2")
    cluster.start_nodes("archive-1", "archive-2")
    cluster.replace_key("sat-b" if node == "gs-01" else "gs-01")
    apply_fleet(cluster, "--rotate")
    wait_for_nodes(lambda: apply_fleet(cluster, "--force")["rotating"])
    wait_for_document()

    if state != "absent":
        cluster.wipe_node(node)
    if state == "rolled_back":
        copy_path(cluster.directory / "snapshot", data_directory)
    cluster.write_plan(has_ended=True)
    for path in cluster.directory.glob("*.csv"):
        copy_path(path, cluster.get_machine_directory(node) / path.name)
    cluster.load_plan()
    cluster.start_nodes(node)
    cluster.publish_file("checkpoint")
    wait_until(lambda: list_nodes(cluster)[node]["has_current_fleet"])


def add_modem(cluster, peer, **settings):
    """Returns a function after which sat-01 reaches `peer` only at its own address."""
    modem = cluster.add_forwarder(socket.SOCK_DGRAM, peer)
    link = {"from": "sat-01", "to": peer, **settings}
    cluster.links = [link | {"address": modem.address}]

    def remove_modem():
        modem.close()
        cluster.links = [link] if settings else []

    return remove_modem


@pytest.mark.parametrize("state", STATES)
def test_satellite_that_transmits_only_when_planned(cluster, state):
    cluster.tables["sat-01"]["transmit"] = "planned"
    check_catch_up(cluster, "sat-01", state, add_modem(cluster, "gs-01"))


@pytest.mark.parametrize("state", STATES)
def test_satellite_on_plain_ltp(cluster, state):
    check_catch_up(cluster, "sat-01", state, add_modem(cluster, "gs-01", protocol="plain-ltp"))
