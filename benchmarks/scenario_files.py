"""Reads and writes the files of a scenario directory."""

import csv
from pathlib import Path

PLAN_HEADER = "node,station,start,end,downlink_mbps,uplink_mbps"
CROSSLINK_HEADER = "node,peer,start,end,mbps"
TRANSFER_HEADER = "time,node,direction,stream,size_bytes"


def read_rows(path: Path) -> list[dict[str, str]]:
    return list(csv.DictReader(path.read_text().splitlines()))


def write_lines(path: Path, lines: list[str]) -> None:
    path.write_text("\n".join(lines) + "\n")


def write_rows(path: Path, rows: list[dict[str, str]]) -> None:
    write_lines(path, [",".join(rows[0]), *(",".join(row.values()) for row in rows)])


def format_node(name: str, role: str) -> str:
    return f'[[nodes]]\nname = "{name}"\nrole = "{role}"'


def write_contacts(directory: Path, windows: list[str]) -> None:
    write_lines(directory / "plan.csv", [PLAN_HEADER, *windows])
    contacts = [f"{window},5,30" for window in windows]
    write_lines(directory / "contacts.csv", [f"{PLAN_HEADER},loss_percent,delay_ms", *contacts])
