"""Indexes the records of a run by transfer and by file."""

import math
import re
from dataclasses import dataclass
from operator import itemgetter

from fleet_records import Record, RecordsByKind, group_records
from fleet_streams import parse_transfer_name

CLOCK_TOLERANCE_SECONDS = 0.1
RECOVERED_LOCATION = "recovered"
KEY_PATTERN = re.compile(r"([^/]+)/([^/]+)/(\d{8})/([^/]+)")


@dataclass(frozen=True)
class Appearance:
    """The first observation of a file. `location` is "archive", or the node that owns the inbox."""

    location: str
    disk_index: int  # The number of disks that `location` had lost.
    key: str
    node: str
    stream: str
    sequence: int
    name: str
    time: float


def get_location(transfer: Record) -> str:
    return "archive" if transfer["direction"] == "push" else str(transfer["node"])


class History:
    def __init__(self, records: RecordsByKind) -> None:
        self.records = records
        replies = {reply["name"]: reply for reply in records["reply"]}
        # Each transfer is a submission with the fields of its reply. Names are unique in a run.
        self.transfers: dict[str, Record] = {
            submission["name"]: {
                "id": None,
                "state": None,
                "reply_time": replies.get(submission["name"], {}).get("time", math.inf),
                **replies.get(submission["name"], {}),
                **submission,
            }
            for submission in records["submission"]
        }
        self.accepted_transfers = [
            transfer for transfer in self.transfers.values() if transfer["state"] not in (None, "refused")
        ]
        self.statuses = group_records(records["status"], "id")
        self.omissions = group_records(records["unlisted"], "id")
        self.abandonment_times = {record["id"]: record["time"] for record in reversed(records["abandonment"])}
        self.prune_records = group_records(
            sorted(records["prune_request"] + records["prune_reply"], key=itemgetter("time")),
            "node",
            "stream",
        )
        self.malformed_keys: set[str] = set()
        self.appearances = self.find_appearances()
        self.appearances_by_name = {appearance.name: appearance for appearance in reversed(self.appearances)}

    def count_disk_losses(self, node: str, start_time: float = 0, end_time: float = math.inf) -> int:
        return sum(
            loss["node"] == node and start_time < loss["time"] < end_time
            for loss in self.records["disk_loss"]
        )

    def find_appearances(self) -> list[Appearance]:
        appearances: dict[tuple[str, int, str], Appearance] = {}
        for listing in self.records["listing"]:
            location = listing["location"]
            if location == RECOVERED_LOCATION:
                continue
            disk_index = self.count_disk_losses(location, end_time=listing["time"])
            for key in listing["keys"]:
                if match := KEY_PATTERN.fullmatch(key):
                    appearance = Appearance(
                        location,
                        disk_index,
                        key,
                        match[1],
                        match[2],
                        int(match[3]),
                        parse_transfer_name(key),
                        listing["time"],
                    )
                    appearances.setdefault((location, disk_index, key), appearance)
                else:
                    self.malformed_keys.add(f"{location}: {key}")
        return list(appearances.values())

    def select_retained_statuses(self, transfer: Record) -> list[Record]:
        """Omits each status that its observer replaced or stopped listing after it lost its disk."""
        statuses = self.statuses[transfer["id"]]
        changes = sorted(statuses + self.omissions[transfer["id"]], key=itemgetter("time"))
        last_change_times = {change["observer"]: change["time"] for change in changes}
        return [
            status
            for status in statuses
            if not self.count_disk_losses(
                status["observer"], status["time"], last_change_times[status["observer"]]
            )
        ]

    def get_last_state(self, transfer: Record) -> str:
        """Returns the last state at the transfer's orbital node, or at any node if it lost its disk."""
        is_lost = self.count_disk_losses(transfer["node"], transfer["time"])
        statuses = [
            status
            for status in self.select_retained_statuses(transfer)
            if is_lost or status["observer"] == transfer["node"]
        ]
        return str(statuses[-1]["state"]) if statuses else "unknown"

    def find_report_time(self, transfer: Record, state: str) -> float:
        """Returns when any node first reported `state`, or infinity."""
        times = (status["time"] for status in self.statuses[transfer["id"]] if status["state"] == state)
        return float(next(times, "inf"))
