"""One check for each statement of docs/promises.md that a client can observe. Each yields its violations."""

import bisect
import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Iterator
from datetime import datetime
from operator import attrgetter, itemgetter

from fleet_history import CLOCK_TOLERANCE_SECONDS, RECOVERED_LOCATION, Appearance, History, get_location
from fleet_monitor import FINAL_STATES
from fleet_records import Record, group_records
from fleet_streams import RESTORE_SOURCES, format_transfer_name, parse_transfer_name

DEADLINE_STATUS_DELAY_SECONDS = 2
# The longest round trip, the emulator's queue, a station's sync and the checkpoint interval.
RESEND_WINDOW_SECONDS = 0.08 + 0.05 + 0.05 + 0.1
HEADER_FRACTION = 0.07
TRANSFER_OVERHEAD_BYTES = 4096


def check_contents(history: History) -> Iterator[str]:
    """Every visible file was hashed, and always had the submitted content."""
    digests = group_records(history.records["digest"], "location", "key")
    for appearance in history.appearances:
        expected = history.transfers.get(appearance.name, {}).get("digest")
        observed = {record["digest"] for record in digests[appearance.location, appearance.key]}
        is_lost_unread = not observed and history.count_disk_losses(appearance.location, appearance.time)
        if observed != {expected} and not is_lost_unread:
            yield f"{appearance.key} has the digests {observed}, expected {expected}"


def check_paths(history: History) -> Iterator[str]:
    """Only submitted files appear, below their own node and stream."""
    yield from (f"malformed key in {key}" for key in sorted(history.malformed_keys))
    for appearance in history.appearances:
        transfer = history.transfers.get(appearance.name)
        expected = transfer and (get_location(transfer), transfer["node"], transfer["stream"])
        if (appearance.location, appearance.node, appearance.stream) != expected:
            yield f"{appearance.key} in {appearance.location} matches no submission"


def count_lost_keys(history: History, transfer: Record) -> int:
    """Each disk loss between a submission and its reply can turn a retry into another transfer."""
    return history.count_disk_losses(transfer["target"], transfer["time"], transfer["reply_time"])


def check_uniqueness(history: History) -> Iterator[str]:
    """A submission appears once on a disk, however often it was retried, and shares no sequence number."""
    name_counts = Counter((appearance.name, appearance.disk_index) for appearance in history.appearances)
    for (name, _), count in name_counts.items():
        if name in history.transfers and count > 1 + count_lost_keys(history, history.transfers[name]):
            yield f"{name} appeared {count} times"
    sequence_counts = Counter(
        (appearance.key.rpartition("/")[0], appearance.disk_index) for appearance in history.appearances
    )
    yield from (f"{path} has {count} files" for (path, _), count in sequence_counts.items() if count > 1)


def is_expired(history: History, name: str, prune: Record) -> bool:
    """Whether the file has as many successors as `prune` keeps."""
    file = history.appearances_by_name.get(name)
    return file is not None and int(prune["keep"]) <= sum(
        (other.node, other.stream) == (prune["node"], prune["stream"]) and other.sequence > file.sequence
        for other in history.appearances
    )


def may_be_pruned(history: History, transfer: Record, end_time: float) -> bool:
    """Whether a prune that started by `end_time` named the file, or applied to it and got no reply."""
    records: list[Record] = [*history.prune_records[transfer["node"], transfer["stream"]], {}]
    return any(
        transfer["name"] in reply["names"]
        if "names" in reply
        else is_expired(history, transfer["name"], request)
        for request, reply in itertools.pairwise(records)
        if request["kind"] == "prune_request" and request["time"] < end_time + CLOCK_TOLERANCE_SECONDS
    )


def check_deletions(history: History) -> Iterator[str]:
    """A prune deletes only expired files of its stream, and they never return."""
    listings = [
        (listing["start_time"], set(map(parse_transfer_name, listing["keys"])))
        for listing in history.records["listing"]
        if listing["is_complete"] and listing["location"] == "archive"
    ]
    for prune in history.records["prune_reply"]:
        for name in prune["names"]:
            if history.transfers[name]["stream"] != prune["stream"] or not is_expired(history, name, prune):
                yield f"{name} was deleted by a prune of {prune['stream']} with keep={prune['keep']}"
            for start_time, names in listings:
                if name in names and prune["time"] + CLOCK_TOLERANCE_SECONDS < start_time:
                    yield f"{name} was deleted at {prune['time']} and listed at {start_time}"


def check_durability(history: History) -> Iterator[str]:
    """A file reported as visible is in every later complete listing, until it is pruned."""
    listings = group_records(
        (record for record in history.records["listing"] if record["is_complete"]), "location"
    )
    for location, location_listings in listings.items():
        report_times = {
            transfer["name"]: history.find_report_time(transfer, "visible")
            for transfer in history.accepted_transfers
            if get_location(transfer) == location
        }
        for listing in location_listings:
            for name in report_times.keys() - set(map(parse_transfer_name, listing["keys"])):
                transfer = history.transfers[name]
                if may_be_pruned(history, transfer, listing["time"]):
                    continue
                is_lost = history.count_disk_losses(location, transfer["time"], listing["time"])
                if report_times[name] + CLOCK_TOLERANCE_SECONDS < listing["start_time"] and not is_lost:
                    yield f"{name} was visible at {report_times[name]} and missing at {listing['start_time']}"


def check_report_times(history: History) -> Iterator[str]:
    """A file appears no later than in the first listing that starts after it was reported as visible."""
    listings = group_records(sorted(history.records["listing"], key=itemgetter("start_time")), "location")
    for name, appearance in history.appearances_by_name.items():
        transfer = history.transfers.get(name)
        if not transfer or history.count_disk_losses(appearance.location, transfer["time"], appearance.time):
            continue
        report_time = history.find_report_time(transfer, "visible")
        candidates = listings[appearance.location]
        index = bisect.bisect(candidates, report_time + CLOCK_TOLERANCE_SECONDS, key=itemgetter("start_time"))
        if index < len(candidates) and candidates[index]["time"] < appearance.time:
            yield f"{name} was reported as visible at {report_time} and appeared at {appearance.time}"


def check_completion(history: History) -> Iterator[str]:
    """Every submission gets a state, and every accepted transfer becomes final once the faults stop."""
    if not history.appearances:
        yield "no file appeared"
    for transfer in history.transfers.values():
        if transfer["state"] is None:
            yield f"{transfer['name']} got no state: {transfer.get('error')}"
    for transfer in history.accepted_transfers:
        state = history.get_last_state(transfer)
        is_lost = (
            state == "unknown"
            and transfer["target"] == transfer["node"]  # The archive's store keeps a ground request.
            and history.count_disk_losses(transfer["node"], transfer["reply_time"])
        )
        if state not in FINAL_STATES and not is_lost:
            yield f"{transfer['name']} ({transfer['id']}) ended as {state}"
    for record in history.records["pending"]:
        yield f"{record['id']} ended as {record['state']} at {record['observer']}"


def check_outcomes(history: History) -> Iterator[str]:
    """All final states that were reported for a transfer agree with each other and with the store."""
    for name, transfer in history.transfers.items():
        if count_lost_keys(history, transfer) or history.count_disk_losses(
            get_location(transfer), transfer["time"]
        ):
            continue
        retained_statuses = history.select_retained_statuses(transfer)
        outcomes = {
            (status["state"], status["sequence"])
            for status in history.statuses[transfer["id"]]
            if status["state"] == "visible"
            or (status["state"] in FINAL_STATES and status in retained_statuses)
        }
        if transfer["state"] == "refused":
            outcomes.add(("refused", None))
        if name in history.appearances_by_name:
            outcomes.add(("visible", history.appearances_by_name[name].sequence))
        elif any(state == "visible" for state, _ in outcomes):
            yield f"{name} ({transfer['id']}) was reported as visible and never appeared"
        if len(outcomes) > 1:
            yield f"{name} ({transfer['id']}) has the outcomes {outcomes}"


def check_appearance_order(history: History) -> Iterator[str]:
    """The files of a stream appear in the order of their sequence numbers."""
    appearances = sorted(history.appearances, key=attrgetter("disk_index", "key"))
    get_stream = attrgetter("disk_index", "node", "stream")
    for first, second in itertools.pairwise(appearances):
        if get_stream(first) == get_stream(second) and second.time < first.time:
            yield f"{second.key} appeared {first.time - second.time:.3f} s before {first.key}"


def may_be_overtaken(history: History, transfer: Record, overtake_time: float) -> bool:
    """Requires a disk loss of the orbital node. A push must also have been unknown to the gateways."""
    is_known = transfer["direction"] == "push" and any(
        status["observer"] != transfer["node"]
        and history.count_disk_losses(transfer["node"], status["time"], overtake_time)
        and not history.count_disk_losses(status["observer"], status["time"], overtake_time)
        and not history.count_disk_losses(transfer["node"], transfer["time"], status["time"])
        for status in history.statuses[transfer["id"]]
    )
    return not is_known and history.count_disk_losses(transfer["node"], transfer["time"], overtake_time) > 0


def find_order_violations(
    history: History, transfers: list[Record], appearances_by_name: dict[str, Appearance]
) -> Iterator[str]:
    """Takes one stream's transfers in the order of acceptance, and its files on one disk."""
    previous_sequence = duplicate_count = 0
    skipped_transfers: list[Record] = []
    for transfer in transfers:
        duplicate_count += count_lost_keys(history, transfer)
        appearance = appearances_by_name.get(transfer["name"])
        if not appearance:
            skipped_transfers.append(transfer)
            continue
        if not 1 <= appearance.sequence - previous_sequence <= 1 + len(skipped_transfers) + duplicate_count:
            yield f"{appearance.key} has {previous_sequence=} and skipped_count={len(skipped_transfers)}"
        for skipped in skipped_transfers:
            abandonment_time = history.abandonment_times.get(skipped["id"], math.inf)
            is_abandoned = abandonment_time <= appearance.time + CLOCK_TOLERANCE_SECONDS
            if not is_abandoned and not may_be_overtaken(history, skipped, appearance.time):
                yield f"{appearance.key} appeared before {skipped['id']} was visible or abandoned"
        previous_sequence, skipped_transfers = appearance.sequence, []
        duplicate_count = count_lost_keys(history, transfer)


def check_acceptance_order(history: History) -> Iterator[str]:
    """A file follows every file accepted before it, and only an abandonment leaves a sequence gap."""
    transfers = [
        transfer
        for transfer in history.accepted_transfers
        if transfer["name"] in history.appearances_by_name
        or math.isinf(history.find_report_time(transfer, "refused"))
    ]
    transfers_by_stream = group_records(transfers, "node", "stream")
    files: dict[tuple[str, str, int], dict[str, Appearance]] = defaultdict(dict)
    for appearance in history.appearances:
        files[appearance.node, appearance.stream, appearance.disk_index].setdefault(
            appearance.name, appearance
        )
    for (node, stream, _), appearances_by_name in files.items():
        yield from find_order_violations(history, transfers_by_stream[node, stream], appearances_by_name)


def check_recoveries(history: History) -> Iterator[str]:
    """recovered/ has each `recovered` push, and only intact pushes whose node has lost a disk."""
    records = [record for record in history.records["digest"] if record["location"] == RECOVERED_LOCATION]
    names = {record["key"].rpartition("/")[2] for record in records}
    for record in records:
        transfer = history.transfers.get(record["key"].rpartition("/")[2])
        if not transfer or record["digest"] != transfer["digest"]:
            yield f"recovered/{record['key']} with the digest {record['digest']} matches no submission"
        elif not history.count_disk_losses(transfer["node"], end_time=record["time"]):
            yield f"recovered/{record['key']} appeared although its node lost no disk"
    for name, transfer in history.transfers.items():
        if math.isfinite(history.find_report_time(transfer, "recovered")) and name not in names:
            yield f"{name} ({transfer['id']}) was reported as recovered and is not in recovered/"


def check_listing(history: History) -> Iterator[str]:
    """A transfer's orbital node, and the node that accepted it, list it until they lose their disks."""
    for transfer in history.accepted_transfers:
        for record in history.omissions[transfer["id"]]:
            observer = record["observer"]
            is_lost = history.count_disk_losses(observer, record["known_time"], record["time"])
            if observer in (transfer["node"], transfer["target"]) and not is_lost:
                yield f"{observer} omitted {record['id']} at {record['time']}"


def is_restore_of_pruned_file(history: History, restore: Record) -> bool:
    """Whether the prune started before the restore was accepted."""
    return restore["stream"] in RESTORE_SOURCES and any(
        format_transfer_name(restore["stream"], name) == restore["name"]
        and may_be_pruned(history, push, restore["reply_time"])
        for name, push in history.transfers.items()
    )


def may_fail(history: History, transfer: Record, failure_time: float) -> bool:
    """A pull fails only without its source. A push needs the loss of its node's disk, or of two others."""
    if transfer["direction"] == "pull":
        return not transfer["digest"] or is_restore_of_pruned_file(history, transfer)
    lost_nodes = [
        loss["node"]
        for loss in history.records["disk_loss"]
        if transfer["time"] < loss["time"] < failure_time
    ]
    return transfer["node"] in lost_nodes or len(lost_nodes) > 1


def check_states(history: History) -> Iterator[str]:
    """States have a reason, `abandoned` follows a request, and each degraded outcome has a cause."""
    for name, transfer in history.transfers.items():
        for status in history.statuses[transfer["id"]]:
            state = status["state"]
            description = (
                f"{status['observer']} reported {name} ({transfer['id']}) as {state} at {status['time']}"
            )
            if state != "visible" and not status["reason"]:
                yield f"{description} without a reason"
            if (
                state == "abandoned"
                and history.abandonment_times.get(transfer["id"], math.inf) > status["time"]
            ):
                yield f"{description} without a request"
            is_unordered = state == "recovered" or status.get("order_proven") is False
            if is_unordered and not history.count_disk_losses(transfer["node"], end_time=status["time"]):
                yield f"{description} without a proven order, although its node lost no disk"
            if state == "failed" and not may_fail(history, transfer, status["time"]):
                yield f"{description}: {status['reason']}"


def check_refusals(history: History) -> Iterator[str]:
    """Only a pull is refused after its acceptance: for its deadline, or because its node lost its disk."""
    for transfer in history.accepted_transfers:
        refusal_time = history.find_report_time(transfer, "refused")
        may_refuse = transfer["direction"] == "pull" and (
            transfer["if_infeasible"] == "refuse"
            or history.count_disk_losses(transfer["node"], transfer["time"], refusal_time)
        )
        if math.isfinite(refusal_time) and not may_refuse:
            yield f"{transfer['name']} ({transfer['id']}) was accepted, and refused at {refusal_time}"


def check_deadlines(history: History) -> Iterator[str]:
    """Every unfinished transfer is `late` after its deadline, by the node's own clock."""
    for poll in history.records["poll"]:
        for transfer_id, deadline in poll["unexpired_deadlines"].items():
            lateness = datetime.fromisoformat(poll["node_time"]) - datetime.fromisoformat(deadline)
            if lateness.total_seconds() > DEADLINE_STATUS_DELAY_SECONDS:
                yield f"{poll['observer']} did not report {transfer_id} as late after {lateness}"


def check_events(history: History) -> Iterator[str]:
    """A client that follows a node's cursor receives each outcome once, unless the node loses its disk."""
    for record in history.records["cursor_error"]:
        if not history.count_disk_losses(record["observer"], end_time=record["time"]):
            yield f"{record['observer']}: {record['error']}"
    events = group_records(history.records["event"], "observer", "id")
    for (observer, transfer_id), records in events.items():
        if len(records) > 1 + history.count_disk_losses(observer, records[0]["time"]):
            yield f"{observer} repeated {transfer_id} at cursors {[record['cursor'] for record in records]}"
    for transfer in history.accepted_transfers:
        if (
            history.get_last_state(transfer) in FINAL_STATES
            and (transfer["node"], transfer["id"]) not in events
            and not history.count_disk_losses(transfer["node"])
        ):
            yield f"{transfer['node']} delivered no event for {transfer['name']} ({transfer['id']})"


def check_processes(history: History) -> Iterator[str]:
    """No node exits by itself."""
    for record in history.records["exit"]:
        yield f"{record['node']} exited with status {record['status']} at {record['time']}"


def get_payload_bytes(transfer: Record) -> int:
    """Returns a push's size after compression. Its node's reply cannot raise it above the submitted size."""
    return int(min(transfer["size_bytes"], transfer.get("payload_bytes") or math.inf))


def sum_pushed_bytes(history: History) -> int:
    return sum(
        get_payload_bytes(transfer)
        for transfer in history.accepted_transfers
        if transfer["direction"] == "push"
    )


def sum_downlink_bytes(history: History) -> int:
    return sum(link["counters"]["downlink"]["delivered_bytes"] for link in history.records["link"])


def sum_repairable_bytes(history: History) -> int:
    """Sums, over the disk losses, the pushes that were not yet visible."""
    return sum(
        get_payload_bytes(transfer)
        for loss in history.records["disk_loss"]
        for transfer in history.accepted_transfers
        if transfer["direction"] == "push"
        and transfer["time"] < loss["time"] < history.find_report_time(transfer, "visible")
    )


def compute_downlink_limit(history: History) -> float:
    """Allows one resend window for each pass and for each start of an orbital node or station."""
    links = history.records["link"]
    start_count = sum(start["role"] != "archive" for start in history.records["start"])
    interrupted_mbps = sum(link["pass_count"] * link["downlink_mbps"] for link in links)
    interrupted_mbps += start_count * max((link["downlink_mbps"] for link in links), default=0)
    return float(
        (sum_pushed_bytes(history) + sum_repairable_bytes(history)) * (1 + HEADER_FRACTION)
        + len(history.transfers) * TRANSFER_OVERHEAD_BYTES
        + interrupted_mbps * 1e6 / 8 * RESEND_WINDOW_SECONDS
    )


def check_resends(history: History) -> Iterator[str]:
    """Packets are encrypted, so this bounds only the fleet's total. It misses a small excess."""
    delivered_bytes, limit_bytes = sum_downlink_bytes(history), compute_downlink_limit(history)
    if delivered_bytes > limit_bytes:
        yield f"the downlinks delivered {delivered_bytes} bytes, above the limit of {limit_bytes:.0f}"


def check_emulation(history: History) -> Iterator[str]:
    """The run is invalid if pushes bypassed its emulators."""
    visible_bytes = sum(
        get_payload_bytes(transfer)
        for name, transfer in history.transfers.items()
        if transfer["direction"] == "push" and name in history.appearances_by_name
    )
    if history.records["link"] and sum_downlink_bytes(history) < visible_bytes:
        yield f"{visible_bytes} bytes are visible, but the downlinks delivered {sum_downlink_bytes(history)}"


CHECKS = (
    check_contents,
    check_paths,
    check_uniqueness,
    check_durability,
    check_deletions,
    check_report_times,
    check_completion,
    check_outcomes,
    check_appearance_order,
    check_acceptance_order,
    check_recoveries,
    check_listing,
    check_states,
    check_refusals,
    check_deadlines,
    check_events,
    check_processes,
    check_resends,
    check_emulation,
)
