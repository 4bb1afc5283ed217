"""Records what one node reports about one orbital node's transfers."""

import threading
import time

from fleet_api import Fleet, UnavailableError
from fleet_records import Record, Recorder

FINAL_STATES = ("visible", "refused", "abandoned", "recovered")
POLL_INTERVAL_SECONDS = 0.5
STATUS_FIELDS = ("id", "state", "deadline_status", "sequence", "base_sequence", "order_proven")


class Monitor:
    def __init__(self, fleet: Fleet, observer: str, orbital_node: str, recorder: Recorder) -> None:
        self.fleet = fleet
        self.observer = observer
        self.orbital_node = orbital_node
        self.recorder = recorder
        self.known_times: dict[
            str, float
        ] = {}  # By id: the start of the last request that showed the transfer.
        self.statuses: dict[str, Record] = {}
        self.is_reachable = False
        self.cursor = 0

    def get_state(self, transfer_id: str) -> str:
        return str(self.statuses.get(transfer_id, {}).get("state", "unknown"))

    def get_pending_states(self) -> dict[str, str]:
        """Returns the state of each transfer that is not final at the observer, by id."""
        states = {transfer_id: self.get_state(transfer_id) for transfer_id in self.known_times.copy()}
        return {transfer_id: state for transfer_id, state in states.items() if state not in FINAL_STATES}

    def poll_statuses(self, is_last_poll: bool) -> bool:
        """A list with a `warning` may omit transfers, unless it is the last one. Returns whether one did."""
        expected_ids = set(self.known_times.copy())
        start_time = time.time()
        reply = self.fleet.send_request(self.observer, "GET", "/v1/status", node=self.orbital_node, limit=0)
        for transfer in reply["transfers"]:
            expected_ids.discard(transfer["id"])
            self.known_times[transfer["id"]] = start_time
            status = {field: transfer.get(field) for field in STATUS_FIELDS}
            status["has_reason"] = bool(transfer["reason"])
            if self.statuses.get(transfer["id"]) != status:
                self.statuses[transfer["id"]] = status
                self.recorder.write_record(
                    "status", observer=self.observer, reason=transfer["reason"], **status
                )
        may_omit = bool(reply.get("warning")) and not is_last_poll
        for transfer_id in () if may_omit else expected_ids:
            self.statuses.pop(transfer_id, None)
            known_time = self.known_times.pop(transfer_id)
            self.recorder.write_record(
                "unlisted", observer=self.observer, id=transfer_id, known_time=known_time
            )
        self.recorder.write_record(
            "poll",
            observer=self.observer,
            node_time=reply["time"],
            unexpired_deadlines={
                transfer["id"]: transfer["deadline"]
                for transfer in reply["transfers"]
                if transfer["deadline"]
                and transfer["deadline_status"] != "late"
                and transfer["state"] not in FINAL_STATES
            },
        )
        return may_omit and bool(expected_ids)

    def poll_events(self) -> None:
        reply = self.fleet.send_request(self.observer, "GET", "/v1/events", after=self.cursor, limit=10000)
        if "error" in reply:
            self.recorder.write_record("cursor_error", observer=self.observer, error=reply["error"])
            self.cursor = 0
            return
        self.cursor = reply["cursor"]
        for event in reply["events"]:
            if event["node"] == self.orbital_node:
                fields = {field: event[field] for field in ("id", "state", "cursor", "final_time")}
                self.recorder.write_record("event", observer=self.observer, **fields)

    def poll_until_stopped(self, stop_event: threading.Event, end_time: float) -> None:
        """After `stop_event`, it continues until `end_time` while a transfer is pending or omitted."""
        is_finished = False
        while not is_finished:
            time.sleep(POLL_INTERVAL_SECONDS)
            is_finished = stop_event.is_set()
            is_last_poll = is_finished and time.time() > end_time
            try:
                has_omission = self.poll_statuses(is_last_poll)
                self.poll_events()
                self.is_reachable = True
                is_finished &= is_last_poll or not (has_omission or self.get_pending_states())
            except UnavailableError:
                self.is_reachable = False
        if self.is_reachable:
            for transfer_id, state in self.get_pending_states().items():
                self.recorder.write_record("pending", observer=self.observer, id=transfer_id, state=state)
