"""A cluster whose store and disks a test can back up, restore and damage, on both back ends."""

import datetime
import errno
import json
import os
import re
import shutil

import pytest
from command_support import push_path
from lab_support import PLAN_HEADER, ROLES_BY_PREFIX, find_free_port, run_obt, start_obt, wait_until
from s3_support import BUCKET, format_archive_settings


def remove_path(path):
    if not path.is_dir():
        path.unlink(missing_ok=True)
        return

    # MinIO may still be completing a request of a killed node in this directory.
    def remove_directory():
        try:
            shutil.rmtree(path)
        except OSError as error:
            if error.errno not in (errno.ENOENT, errno.ENOTEMPTY):
                raise
        return not path.exists()

    wait_until(remove_directory)


def copy_path(source, destination):
    destination.parent.mkdir(parents=True, exist_ok=True)
    if not source.is_dir():
        shutil.copy(source, destination)
        return

    # A running gateway or MinIO may remove a listed entry.
    def copy_directory():
        try:
            return shutil.copytree(source, destination)
        except shutil.Error as error:
            if not all(os.strerror(errno.ENOENT) in message for _, _, message in error.args[0]):
                raise
            shutil.rmtree(destination)

    wait_until(copy_directory)


class ArchiveCluster:
    """`store` is the store's root on disk. MinIO keeps each object there as a directory."""

    def __init__(self, directory, minio):
        self.directory = directory
        self.minio = minio
        self.store = minio.directory / "data" / BUCKET / "fleet" if minio else directory / "archive"
        self.cluster_file = directory / "cluster.toml"
        self.processes = {}
        self.configure_nodes({"sat-01": 1, "gs-01": 11, "archive-1": 21})

    def configure_nodes(self, node_ids):
        """Stops every node, and writes the configuration and the missing keys."""
        self.kill_nodes(*self.processes)
        self.nodes = {name: {"api": f"127.0.0.1:{find_free_port()}"} for name in node_ids}
        text = format_archive_settings(self.minio.port) if self.minio else '[archive]\nstore = "archive"\n'
        plan = f"{PLAN_HEADER}\n"
        start = datetime.datetime.now(datetime.UTC)
        for name, node_id in node_ids.items():
            role = ROLES_BY_PREFIX[name.split("-")[0]]
            text += (
                f'[[nodes]]\nname = "{name}"\nid = {node_id}\ndata_directory = "data/{name}"\n'
                f'role = "{role}"\nlisten = "127.0.0.1:{find_free_port()}"\n'
                f'api = "{self.nodes[name]["api"]}"\n'
            )
            if role == "orbital":
                end = start + datetime.timedelta(hours=1)
                plan += f"{name},gs-01,{start.isoformat()},{end.isoformat()},400,100\n"
        self.cluster_file.write_text(text)
        (self.directory / "plan.csv").write_text(plan)
        self.run_tool("keygen")
        self.format_store()

    def remove_payload_key(self):
        """Leaves the key files as release 0.4.0 writes them. Release 0.5.0 then encrypts nothing."""
        for path in list(self.directory.glob("keys/**/payload_keys")):
            path.unlink()
        for path in self.directory.glob("keys/*/public_keys"):
            lines = path.read_text().splitlines(keepends=True)
            path.write_text("".join(line for line in lines if not line.startswith("0 ")))

    def remove_archive_id(self):
        self.cluster_file.write_text(re.sub(r'id = "\w+"\n', "", self.cluster_file.read_text()))

    def format_store(self):
        """Makes the store the fleet's archive, whatever the cluster file names."""
        self.remove_archive_id()
        self.run_tool("archive", "format")

    def accept_rollback(self):
        wait_until(lambda: "store_rolled_back" in self.list_problem_kinds())
        self.run_command("archive-1", "archive", "accept")

    def start_nodes(self, *nodes, clock_offset_s=0):
        for node in nodes:
            arguments = []
            if clock_offset_s:
                offset_file = self.directory / f"{node}.clock_offset"
                offset_file.write_text(str(clock_offset_s))
                arguments = ["--clock-offset-file", offset_file]
            self.processes[node] = self.start_command(node, "serve", *arguments, stdout=None)
        for node in nodes:
            wait_until(lambda node=node: self.is_serving(node))

    def is_serving(self, node):
        assert self.processes[node].poll() is None, f"{node} exited"
        return self.run_command(node, "status", expected_status=None).returncode == 0

    def kill_nodes(self, *nodes):
        for node in nodes:
            self.processes[node].kill()
            self.processes.pop(node).wait()

    def get_data_directory(self, node):
        return self.directory / "data" / node

    def wipe_node(self, node):
        self.kill_nodes(node)
        remove_path(self.get_data_directory(node))

    def start_command(self, node, *arguments, **options):
        return start_obt(*arguments, "--cluster", self.cluster_file, "--node", node, **options)

    def run_tool(self, *arguments, **options):
        """Runs a command that needs no node."""
        return run_obt(*arguments, "--cluster", self.cluster_file, **options)

    def run_command(self, node, *arguments, **options):
        return run_obt(*arguments, "--cluster", self.cluster_file, "--node", node, **options)

    def run_json(self, node, *arguments, **options):
        return json.loads(self.run_command(node, *arguments, "--json", **options).stdout)

    def submit_file(self, name, stream="s"):
        """Pushes a file whose content is its name."""
        (self.directory / name).write_text(name)
        return push_path(self, self.directory / name, stream=stream)

    def wait_for_file(self, transfer):
        return self.run_json("sat-01", "wait", transfer["id"], "--timeout", 60)

    def publish_file(self, name, stream="s"):
        return self.wait_for_file(self.submit_file(name, stream))

    def wait_for_releases(self):
        """Afterwards no ground node has a copy of a visible file, from which it could publish that again."""

        def list_ids(node, *arguments):
            return {status["id"] for status in self.run_json(node, "status", *arguments)["transfers"]}

        visible_ids = list_ids("archive-1", "--state", "visible")
        wait_until(lambda: not visible_ids & list_ids("gs-01"))
        self.run_command("gs-01", "inhibit", "--cancel")  # It returns after a commit of the journal.
        for node in self.processes:
            if node.startswith("archive-"):
                self.run_command(node, "events")  # Waits until the outcomes are durable.

    def list_files(self, *arguments, node="archive-1"):
        """Returns the names by sequence number."""
        return {file["sequence"]: file["name"] for file in self.run_json(node, "ls", *arguments)["files"]}

    def get_status(self, transfer, node="archive-1"):
        """Returns an empty dictionary while the node does not know the transfer."""
        output = self.run_command(node, "status", transfer["id"], "--json", expected_status=None).stdout
        return json.loads(output or "{}")

    def list_problem_kinds(self, node="archive-1"):
        return {problem["kind"] for problem in self.run_json(node, "status").get("problems", [])}


@pytest.fixture(params=["directory", "s3"])
def archive_cluster(request, tmp_path):
    """sat-01, gs-01 and archive-1, running and in contact."""
    cluster = ArchiveCluster(tmp_path, request.getfixturevalue("minio") if request.param == "s3" else None)
    try:
        cluster.start_nodes(*cluster.nodes)
        yield cluster
    finally:
        cluster.kill_nodes(*cluster.processes)
