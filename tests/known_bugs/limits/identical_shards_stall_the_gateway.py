"""A data set with thousands of identical shards, such as empty label files, blocks the gateway's event loop
for the whole fleet.

Steps: 1. `obt put labels labels/ --each` stores 2,000 empty files. 2. `obt pull labels/ --to` requests them
for ten satellites. 3. Meanwhile another satellite pushes one byte at a time, and the gateway is asked for its
status.
Expected: as with distinct shards, those pushes and requests take about a second, and no critical problem is
listed. The test allows 15 s.
Control: each file has other content.
"""

import time

from harness import IS_CONTROL, Fleet, SetupError, log_message, poll_until, run_test

SHARD_COUNT, DESTINATION_COUNT, LATENCY_LIMIT_SECONDS = 2000, 10, 15


def run_scenario():
    with Fleet(DESTINATION_COUNT + 1, rates=(300, 20)) as fleet:
        fleet.publish_first_files()
        fleet.open_planned_contacts()
        *destinations, other_satellite = fleet.satellites
        (source := fleet.directory / "labels").mkdir()
        for index in range(SHARD_COUNT):
            (source / f"{index:06}.txt").write_text(f"{index} 0.5 0.5 1 1\n" if IS_CONTROL else "")
        for command in (
            ["put", source, "labels/", "--each"],
            ["pull", "labels/", "--stream", "training", "--to", ",".join(destinations)],
        ):
            if (result := fleet.run_command("gw1", *command)).returncode:
                raise SetupError(f"obt {command[0]} failed: {result.stderr}")
        deadline, push_seconds, status_seconds, problems = time.monotonic() + 60, 0, 0, set()
        while time.monotonic() < deadline and max(push_seconds, status_seconds) < LATENCY_LIMIT_SECONDS:
            start_time = time.monotonic()
            push_id = fleet.push_file(other_satellite, "telemetry", "sample", b"a")
            poll_until(lambda: fleet.is_visible(other_satellite, push_id), 45)
            push_seconds, start_time = max(push_seconds, time.monotonic() - start_time), time.monotonic()
            status = fleet.get_status("gw1", timeout=30)
            status_seconds = max(status_seconds, time.monotonic() - start_time)
            problems |= {
                problem["kind"] for problem in status.get("problems", []) if problem["severity"] == "critical"
            }
            visible_counts = [fleet.get_counts(name).get("visible", 0) - 1 for name in destinations]
            log_message(
                f"visible_counts={visible_counts} push_seconds={push_seconds:.1f} status_seconds={status_seconds:.1f} problems={problems}"
            )
            if min(visible_counts) == SHARD_COUNT:
                break
            time.sleep(2)
        if max(push_seconds, status_seconds) >= LATENCY_LIMIT_SECONDS or problems:
            return (
                f"another satellite's push of 1 byte took {push_seconds:.0f} s or more, and a status request {status_seconds:.0f} s; "
                f"critical problems: {sorted(problems)}"
            )


run_test(run_scenario)
