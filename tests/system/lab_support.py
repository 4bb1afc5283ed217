"""Builds scenarios and drives `obt` for the end-to-end tests."""

import contextlib
import itertools
import json
import os
import signal
import socket
import subprocess
import time
import tomllib
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
OBT = Path(os.environ.get("OBT_BINARY", REPOSITORY / "build" / "obt")).resolve()
CACHE_DIRECTORY = REPOSITORY / os.environ.get("OBT_CACHE_DIRECTORY", ".cache")
# `make old-release` builds both. Release 0.5.0 runs beside the current one, and 0.4.0 only writes its inputs.
OLD_OBT = (CACHE_DIRECTORY / "old-release/7e0630b3").resolve()
OBT_0_4_0 = (CACHE_DIRECTORY / "old-release/984b3d0c").resolve()

PLAN_HEADER = "node,station,start,end,downlink_mbps,uplink_mbps"
CONTACT_HEADER = PLAN_HEADER + ",loss_percent,delay_ms,burst_packets"
TRANSFER_HEADER = "time,node,direction,stream,size_bytes,deadline,if_infeasible,priority,content,ordered_by"
EVENT_HEADER = "time,action,target,duration_s,argument"
ROLES_BY_PREFIX = {"sat": "orbital", "gs": "station", "archive": "archive"}

WORKER_INDEX = int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
WORKER_COUNT = int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", "1"))
# Below the ephemeral range and distinct for each worker, so nothing takes a port before its node binds it.
# MinIO refuses port 13333.
WORKER_PORTS = itertools.cycle(range(13_400 + WORKER_INDEX, 20_000, WORKER_COUNT))


def write_table(path, header, rows):
    path.write_text("\n".join([header, *rows]) + "\n")


def write_scenario(
    directory,
    nodes=("sat-01", "gs-01", "archive-1"),
    contacts=("sat-01,gs-01,0,3600,200,50,2,10,1",),
    plan=None,
    transfers=(),
    events=(),
    duration_s=3600,
    drain_s=60,
    settings="",
    node_settings=None,
):
    """Writes a scenario from CSV rows and returns `directory`.

    A node's role follows from its name's prefix. `plan` defaults to `contacts`. `settings` and the values of
    `node_settings` are TOML text for the top level and for the named node.
    """
    directory.mkdir(parents=True, exist_ok=True)
    text = f'name = "test"\nseed = 1\nduration_s = {duration_s}\ndrain_s = {drain_s}\n{settings}\n'
    for name in nodes:
        role = ROLES_BY_PREFIX[name.split("-")[0]]
        text += f'[[nodes]]\nname = "{name}"\nrole = "{role}"\n{(node_settings or {}).get(name, "")}\n'
    (directory / "scenario.toml").write_text(text)
    if plan is None:
        plan = [row.rsplit(",", 3)[0] for row in contacts]
    write_table(directory / "plan.csv", PLAN_HEADER, plan)
    write_table(directory / "contacts.csv", CONTACT_HEADER, contacts)
    write_table(directory / "transfers.csv", TRANSFER_HEADER, transfers)
    write_table(directory / "events.csv", EVENT_HEADER, events)
    return directory


def start_obt(*arguments, binary=OBT, **options):
    options = {"stdout": subprocess.PIPE, "text": True, **options}
    return subprocess.Popen([binary, *map(str, arguments)], **options)


def run_obt(*arguments, expected_status=0, binary=OBT, **options):
    """Returns the CompletedProcess. expected_status=None accepts any exit status."""
    options = {"capture_output": True, "text": True, "timeout": 180, **options}
    result = subprocess.run([binary, *map(str, arguments)], **options)
    assert expected_status in (None, result.returncode), (
        f"obt {arguments} exited with {result.returncode}:\n{result.stdout}\n{result.stderr}"
    )
    return result


def run_scenario(directory, output_directory, *arguments):
    """Runs a scenario that must break no promise, and returns its report."""
    run_obt("lab", "run", directory, "--output", output_directory, *arguments)
    return json.loads((output_directory / "report.json").read_text())


def wait_until(condition, timeout_s=60):
    """Returns the first true result of condition()."""
    end_time = time.monotonic() + timeout_s
    while not (result := condition()):
        assert time.monotonic() < end_time, f"the condition is still false after timeout_s={timeout_s}"
        time.sleep(0.05)
    return result


def find_free_port():
    """The port is free for UDP and for TCP, because a ground node listens with both."""
    while True:
        port = next(WORKER_PORTS)
        with (
            socket.socket() as tcp_probe,
            socket.socket(type=socket.SOCK_DGRAM) as udp_probe,
            contextlib.suppress(OSError),
        ):
            tcp_probe.bind(("127.0.0.1", port))
            udp_probe.bind(("127.0.0.1", port))
            return port


def is_process_running(process_id):
    """Whether any thread of the process has not exited."""
    try:
        threads = list(Path(f"/proc/{process_id}/task").iterdir())
        return len(threads) > 1 or any("State:\tZ" not in (path / "status").read_text() for path in threads)
    except OSError:
        return False


def pause_process(process_id):
    """Returns once every thread has stopped, which happens only after kill() has returned."""

    def has_stopped():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # A thread has exited.
            threads = Path(f"/proc/{process_id}/task").iterdir()
            return all("State:\tT" in (path / "status").read_text() for path in threads)

    os.kill(process_id, signal.SIGSTOP)
    wait_until(has_stopped)


class Cluster:
    """A cluster that `obt lab up` keeps running."""

    def __init__(self, scenario_directory, output_directory):
        self.directory = output_directory
        self.lab_process = start_obt("lab", "up", scenario_directory, "--output", output_directory, "--json")
        self.restarted_processes = {}
        line = self.lab_process.stdout.readline()
        assert line, f"obt lab up exited with {self.lab_process.wait()}"
        self.cluster_file = Path(json.loads(line)["cluster"])
        self.dashboard_url = json.loads(line)["dashboard"]
        self.nodes = {node["name"]: node for node in tomllib.loads(self.cluster_file.read_text())["nodes"]}

    def run_command(self, node, *arguments, **options):
        return run_obt(*arguments, "--cluster", self.cluster_file, "--node", node, **options)

    def run_json(self, node, *arguments, **options):
        return json.loads(self.run_command(node, *arguments, "--json", **options).stdout)

    def start_command(self, node, *arguments, **options):
        return start_obt(*arguments, "--cluster", self.cluster_file, "--node", node, **options)

    def get_process_id(self, node):
        if node in self.restarted_processes:
            return self.restarted_processes[node].pid
        return int((self.directory / "run" / f"{node}.pid").read_text())

    @contextlib.contextmanager
    def pause_node(self, node):
        pause_process(self.get_process_id(node))
        try:
            yield
        finally:
            os.kill(self.get_process_id(node), signal.SIGCONT)

    def kill_node(self, node):
        process_id = self.get_process_id(node)
        os.kill(process_id, signal.SIGKILL)
        wait_until(lambda: not is_process_running(process_id))

    def restart_node(self, node):
        """Starts a node after kill_node(), and waits for its API."""
        self.restarted_processes[node] = self.start_command(node, "serve", stdout=None)
        wait_until(lambda: self.run_command(node, "status", expected_status=None).returncode == 0)

    def stop_processes(self):
        for process in self.restarted_processes.values():
            process.kill()
            process.wait()
        self.lab_process.send_signal(signal.SIGINT)
        with contextlib.suppress(subprocess.TimeoutExpired):
            self.lab_process.wait(timeout=60)
        self.lab_process.kill()
