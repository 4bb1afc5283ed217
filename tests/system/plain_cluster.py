"""A three-node cluster whose space link is plain-ltp and passes through `obt lab link`."""

import contextlib
import datetime
import signal

from lab_support import PLAN_HEADER, ROLES_BY_PREFIX, find_free_port, run_obt, start_obt, wait_until

NODE_IDS = {"sat-01": 101, "gs-01": 201, "archive-1": 301}


class PlainCluster(contextlib.ExitStack):
    """Leaving the context stops every process, in reverse order of starting."""

    def __init__(self, directory, rate_mbps):
        super().__init__()
        self.directory = directory
        self.rate_mbps = rate_mbps
        self.cluster_file = directory / "cluster.toml"
        self.ports = {name: find_free_port() for name in NODE_IDS}

    def start_process(self, *arguments):
        process = start_obt(*arguments)
        self.callback(process.kill)
        self.callback(process.communicate, timeout=60)
        self.callback(process.send_signal, signal.SIGINT)
        return process

    def start_link(self, orbital_port, station_port, *options):
        """Returns the ports to which the orbital side and the station side send."""
        listen_ports = find_free_port(), find_free_port()
        arguments = ["lab", "link", *options]
        for direction, listen_port, target_port in zip(
            ("downlink", "uplink"), listen_ports, (station_port, orbital_port), strict=True
        ):
            arguments += [f"--{direction}-listen", f"127.0.0.1:{listen_port}"]
            arguments += [f"--{direction}-target", f"127.0.0.1:{target_port}"]
            arguments += [f"--{direction}-mbps", self.rate_mbps]
        self.start_process(*arguments)
        return listen_ports

    def write_configuration(self, link_ports, link_settings):
        start = datetime.datetime.now(datetime.UTC)
        end = start + datetime.timedelta(hours=1)
        (self.directory / "plan.csv").write_text(
            f"{PLAN_HEADER}\n"
            f"sat-01,gs-01,{start.isoformat()},{end.isoformat()},{self.rate_mbps},{self.rate_mbps}\n"
        )
        text = '[archive]\nstore = "archive"\n'
        for name, node_id in NODE_IDS.items():
            text += (
                f'[[nodes]]\nname = "{name}"\nid = {node_id}\ndata_directory = "data/{name}"\n'
                f'role = "{ROLES_BY_PREFIX[name.split("-")[0]]}"\nlisten = "127.0.0.1:{self.ports[name]}"\n'
                f'api = "127.0.0.1:{find_free_port()}"\n'
            )
        for source, target, port in (("sat-01", "gs-01", link_ports[0]), ("gs-01", "sat-01", link_ports[1])):
            text += (
                f'[[links]]\nfrom = "{source}"\nto = "{target}"\naddress = "127.0.0.1:{port}"\n'
                f'protocol = "plain-ltp"\n{link_settings}\n'
            )
        self.cluster_file.write_text(text)

    def start_nodes(self, link_ports, link_settings=""):
        self.write_configuration(link_ports, link_settings)
        run_obt("keygen", "--cluster", self.cluster_file)
        for name in NODE_IDS:
            self.start_process("serve", "--cluster", self.cluster_file, "--node", name)
        wait_until(
            lambda: all(
                self.run_command(name, "status", expected_status=None).returncode == 0 for name in NODE_IDS
            )
        )

    def run_command(self, node, *arguments, **options):
        return run_obt(*arguments, "--cluster", self.cluster_file, "--node", node, **options)
