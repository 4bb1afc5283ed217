"""Scores a contact plan in a fluid model. It shares no code with the planner, and reads only its files."""

import bisect
import collections
import dataclasses
import datetime
import heapq
import itertools
import math
import random
import statistics
from pathlib import Path

from scenario_files import read_rows

GOODPUT_BYTES_PER_MEGABIT = 1e6 / 8 * 0.95 * 0.967
FAILURE_PROBABILITY = 0.1
PUSH_BYTES = 40e9
PUSH_JITTER_S = 120
PUBLICATION_S = 40
SLEW_S = 30
MINIMUM_CONTACT_S = 60
UPLINK_MBPS = 20
DAY_S = 86400
TOLERANCE_S = 1e-4


@dataclasses.dataclass(slots=True)
class Contact:
    node: str
    station: str
    start: float
    end: float
    rows: list[tuple[float, float, float]]  # Start, end and Mbit/s.
    pass_index: int


@dataclasses.dataclass
class Score:
    mean_minutes: float
    p99_minutes: float
    safe_age_minutes: float
    daily_antenna_minutes: float
    daily_uplink_gb: float
    lowest_uplink_fraction: float


def parse_offset(text: str, origin: datetime.datetime) -> float:
    return (datetime.datetime.fromisoformat(text) - origin).total_seconds()


def read_contacts(path: Path, origin: datetime.datetime) -> list[Contact]:
    """Joins the adjacent rows of each pair."""
    contacts: list[Contact] = []
    latest: dict[tuple[str, str], Contact] = {}
    for row in read_rows(path):
        start, end = parse_offset(row["start"], origin), parse_offset(row["end"], origin)
        pair = row["node"], row["station"]
        if pair not in latest or latest[pair].end != start:
            latest[pair] = Contact(*pair, start, end, [], len(contacts))
            contacts.append(latest[pair])
        latest[pair].end = end
        latest[pair].rows.append((start, end, float(row["downlink_mbps"])))
    return sorted(contacts, key=lambda contact: contact.start)


def match_passes(plan: list[Contact], passes: list[Contact]) -> None:
    """Sets each contact's pass_index, and fails unless the contact is a part of that pass."""
    by_pair = collections.defaultdict(list)
    for visible in passes:
        by_pair[visible.node, visible.station].append(visible)
    for contact in plan:
        (visible,) = (
            item for item in by_pair[contact.node, contact.station] if item.start <= contact.start < item.end
        )
        clipped = [
            (max(start, contact.start), min(end, contact.end), rate) for start, end, rate in visible.rows
        ]
        assert contact.rows == [row for row in clipped if row[0] < row[1]], contact
        contact.pass_index = visible.pass_index


def book_first_come(contacts: list[Contact], stations: list[dict[str, str]]) -> list[Contact]:
    """Returns all of `contacts` exactly if they respect the antennas, set-up times and slew times."""
    antennas = {row["station"]: [0.0] * int(row["antenna_count"]) for row in stations}
    setups = {row["station"]: float(row["setup_s"]) for row in stations}
    node_times: dict[str, float] = collections.defaultdict(float)
    booked = []
    for contact in contacts:
        ready_time = max(antennas[contact.station][0], node_times[contact.node])
        if min(contact.start - ready_time, contact.end - contact.start - MINIMUM_CONTACT_S) > -TOLERANCE_S:
            heapq.heapreplace(antennas[contact.station], contact.end + setups[contact.station])
            node_times[contact.node] = contact.end + SLEW_S
            booked.append(contact)
    return booked


def list_fastest_segments(contacts: list[Contact]) -> list[tuple[float, float, float, int]]:
    """One node's (start, end, bytes a second, pass index). Where contacts overlap, the fastest applies."""
    rows = sorted(((*row, contact.pass_index) for contact in contacts for row in contact.rows), reverse=True)
    times = sorted({time for row in rows for time in row[:2]})
    open_rows: list[tuple[float, int, float]] = []
    segments = []
    for start, end in itertools.pairwise(times):
        while rows and rows[-1][0] <= start:
            _, row_end, rate, pass_index = rows.pop()
            heapq.heappush(open_rows, (-rate, pass_index, row_end))
        while open_rows and open_rows[0][2] <= start:
            heapq.heappop(open_rows)
        if open_rows:
            segments.append((start, end, -open_rows[0][0] * GOODPUT_BYTES_PER_MEGABIT, open_rows[0][1]))
    return segments


def simulate_pushes(
    segments: list[tuple[float, float, float, int]],
    push_times: list[float],
    end_s: float,
    generator: random.Random,
) -> list[float]:
    """Returns the time at which each push is visible, or end_s."""
    failures: dict[int, bool] = collections.defaultdict(lambda: generator.random() < FAILURE_PROBABILITY)
    time, visible_times = 0.0, []
    for push_time in push_times:
        time, remaining_bytes = max(time, push_time), PUSH_BYTES
        for index in range(
            bisect.bisect_right(segments, time, key=lambda segment: segment[1]), len(segments)
        ):
            start, end, rate, pass_index = segments[index]
            if not failures[pass_index]:
                remaining_bytes -= (end - max(start, time)) * rate
            if remaining_bytes <= 0:
                time = end + remaining_bytes / rate
                break
        else:
            time = end_s
        visible_times.append(min(time + PUBLICATION_S, end_s))
    return visible_times


def compute_safe_age(histories: list[list[tuple[float, float]]]) -> float:
    """The mean age of the newest visible push. A history has one node's (push time, visible time) pairs."""
    age_integral = total_seconds = 0.0
    for history in histories:
        for (time, visible), (_, replaced) in itertools.pairwise(history):
            age_integral += (replaced - visible) * ((replaced + visible) / 2 - time)
            total_seconds += replaced - visible
    return age_integral / total_seconds if total_seconds else math.nan


def score_plan(
    plan: list[Contact], push_times: dict[str, list[float]], end_s: float, trial_count: int
) -> Score:
    generator = random.Random(0)
    by_node = collections.defaultdict(list)
    for contact in plan:
        by_node[contact.node].append(contact)
    histories = []
    for node, nominal_times in push_times.items():
        segments = list_fastest_segments(by_node[node])
        for _ in range(trial_count):
            times = sorted(max(0, generator.gauss(time, PUSH_JITTER_S)) for time in nominal_times)
            histories.append(
                list(zip(times, simulate_pushes(segments, times, end_s, generator), strict=True))
            )
    waits = [visible - time for history in histories for time, visible in history]
    daily_seconds = [
        sum(max(0, min(contact.end, DAY_S) - contact.start) for contact in by_node[node])
        for node in push_times
    ]
    return Score(
        mean_minutes=statistics.fmean(waits) / 60,
        p99_minutes=statistics.quantiles(waits, n=100)[-1] / 60,
        safe_age_minutes=compute_safe_age(histories) / 60,
        daily_antenna_minutes=sum(daily_seconds) / 60,
        daily_uplink_gb=statistics.fmean(daily_seconds)
        * UPLINK_MBPS
        * GOODPUT_BYTES_PER_MEGABIT
        * (1 - FAILURE_PROBABILITY)
        / 1e9,
        lowest_uplink_fraction=min(daily_seconds) / statistics.fmean(daily_seconds),
    )
