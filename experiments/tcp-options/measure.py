#!/usr/bin/python3
"""Measures unconditional BBR and parallel CUBIC connections with iperf3. See journal/lossy-backhauls.md.

sudo PYTHONPATH=benchmarks experiments/tcp-options/measure.py
"""

import json
import time
from concurrent.futures import ThreadPoolExecutor

from ground_links import ADDRESSES, CASES, Run


def measure_option(case_name: str, option: str) -> str:
    case = CASES[case_name]
    flow_options = dict(enumerate([option, ""] if case.has_competitor else [option], 5201))
    with Run(case, "tcp/cubic") as run:
        run.create_devices()
        run.configure_network()
        # The route's congestion control would override that of a client.
        run.run_commands("station", "ip route replace 198.18.0.0/16 via 198.18.1.1 dev wan onlink")
        for port in flow_options:
            run.start_process("archive", f"iperf3 --server --port {port} --logfile /dev/null")
        time.sleep(1)
        command = (
            f"iperf3 -c {ADDRESSES['archive']} -J -i 0 -O {case.warm_up_s} -t {case.measurement_s} -C cubic"
        )
        clients = [
            run.start_process("station", f"{command} -p {port} {text}") for port, text in flow_options.items()
        ]
        totals = [json.loads(client.communicate()[0])["end"]["sum_received"] for client in clients]
    return f"{case_name} {option} mbps={[round(total['bits_per_second'] / 1e6, 1) for total in totals]}"


if __name__ == "__main__":
    names = ["lossy_150ms", "lossy_600ms", "shared_10ms"]
    with ThreadPoolExecutor(6) as executor:
        print(*executor.map(measure_option, names * 2, ["-C bbr"] * 3 + ["-P 8"] * 3), sep="\n")
