"""Records one host's use of its processors, disks and network, and the progress of its nodes' transfers."""

import contextlib
import os
import shutil
import time
from collections import Counter
from pathlib import Path

from fleet_api import Fleet, UnavailableError, create_host_parser
from fleet_records import Record, Recorder

USAGE_INTERVAL_SECONDS = 2
STATUS_INTERVAL_SECONDS = 0.5
SECTOR_BYTES = 512
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")


def read_program_seconds() -> dict[str, float]:
    """CPU time by program. Each command of obt counts as a program."""
    ticks: Counter[str] = Counter()
    for directory in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            arguments = (directory / "cmdline").read_text().split("\0")
            name = Path(arguments[0]).name
            fields = (directory / "stat").read_text().rpartition(")")[2].split()
            ticks[f"obt {arguments[1]}" if name == "obt" else name] += int(fields[11]) + int(fields[12])
    return {
        name: count / TICKS_PER_SECOND for name, count in ticks.items() if name and count > TICKS_PER_SECOND
    }


def read_usage(disk: str, interface: str) -> Record:
    """Cumulative counters."""
    ticks = [int(field) for field in Path("/proc/stat").read_text().split()[1:9]]
    disk_fields = [int(field) for field in Path(f"/sys/class/block/{disk}/stat").read_text().split()]
    statistics_directory = Path(f"/sys/class/net/{interface}/statistics")
    return {
        "busy_s": (sum(ticks[:3]) + ticks[5] + ticks[6]) / TICKS_PER_SECOND,
        "steal_s": ticks[7] / TICKS_PER_SECOND,
        "program_s": read_program_seconds(),
        "disk_s": disk_fields[9] / 1000,
        "read_bytes": disk_fields[2] * SECTOR_BYTES,
        "written_bytes": disk_fields[6] * SECTOR_BYTES,
        "received_bytes": int((statistics_directory / "rx_bytes").read_text()),
        "sent_bytes": int((statistics_directory / "tx_bytes").read_text()),
    }


def summarize_transfer(transfer: Record) -> Record:
    return {
        "source": transfer["node"],
        "state": transfer["state"],
        "reason_code": transfer["reason_code"],
        "is_sent": transfer["custody_bytes"] == transfer["payload_bytes"],
        "custodians": sorted(custodian["node"] for custodian in transfer.get("custodians", [])),
    }


def main() -> None:
    parser = create_host_parser(__doc__)
    parser.add_argument("--disk", required=True, help="the block device of the data, such as nvme0n1")
    parser.add_argument("--interface", required=True, help="the network interface to the other hosts")
    parser.add_argument("--no-progress", action="store_true", help="record only the nodes' problems")
    options = parser.parse_args()
    fleet = Fleet(options.cluster, options.obt)
    nodes = fleet.select_nodes(host=options.host)
    role = fleet.nodes[nodes[0]]["role"] if nodes else "store"
    recorder = Recorder(options.output / f"usage-{options.host}.jsonl")
    recorded: dict[tuple[str, str], object] = {}
    usage_time = 0.0
    while True:
        if time.time() >= usage_time + USAGE_INTERVAL_SECONDS:
            usage_time = time.time()
            recorder.write_record(
                "usage",
                host=options.host,
                role=role,
                core_count=os.cpu_count(),
                free_bytes=shutil.disk_usage(options.output).free,
                **read_usage(options.disk, options.interface),
            )
        for node in nodes:
            with contextlib.suppress(UnavailableError):
                status = fleet.send_request(node, "GET", "/v1/status")
                problem_kinds = sorted({problem["kind"] for problem in status["problems"]})
                changes = {"problems": ("problems", {"kinds": problem_kinds})} | {
                    transfer["id"]: ("progress", summarize_transfer(transfer))
                    for transfer in status["transfers"]
                    if not options.no_progress
                }
                for key, (kind, fields) in changes.items():
                    if recorded.get((node, key)) != fields:
                        recorded[node, key] = fields
                        recorder.write_record(kind, node=node, role=role, **fields)
        time.sleep(STATUS_INTERVAL_SECONDS)


if __name__ == "__main__":
    main()
