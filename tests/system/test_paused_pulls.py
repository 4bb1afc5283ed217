"""The deadline of a pull that waits for the decoding space of another."""

import datetime

import pytest
from lab_support import PLAN_HEADER, wait_until, write_table
from test_full_disks import (  # noqa: F401
    MEBIBYTE,
    fleet,
    limit_space_link,
    mount_disk,
    put_compressible_shard,
)

# ruff: noqa: F811


@pytest.mark.parametrize("deadline", ["3h", "50m"])
def test_pull_that_fits_the_next_pass_is_on_track(mount_disk, fleet, deadline):
    mount_disk(fleet.get_data_directory("sat-01"), 220)
    limit_space_link(fleet, rate_mbps=1)  # Each pull takes five to eight minutes.
    now = datetime.datetime.now(datetime.UTC)
    times = [(now + datetime.timedelta(minutes=count)).isoformat() for count in (0, 4, 30, 60)]
    rows = [f"sat-01,gs-01,{start},{end},1,1" for start, end in (times[:2], times[2:])]
    write_table(fleet.directory / "plan.csv", PLAN_HEADER, rows)
    fleet.start_nodes(*fleet.nodes)
    put_compressible_shard(fleet, "bulk", 70 * MEBIBYTE)
    put_compressible_shard(fleet, "urgent", 50 * MEBIBYTE)
    bulk = fleet.run_json("sat-01", "pull", "bulk", "--stream", "bulk")
    wait_until(lambda: fleet.get_status(bulk, "sat-01")["custody_bytes"])
    urgent = fleet.run_json("sat-01", "pull", "urgent", "--stream", "urgent", "--deadline", deadline)
    wait_until(lambda: fleet.get_status(urgent, "sat-01")["sha256"])
    custody_bytes = fleet.get_status(bulk, "sat-01")["custody_bytes"]
    wait_until(lambda: fleet.get_status(bulk, "sat-01")["custody_bytes"] > custody_bytes + MEBIBYTE // 2)
    assert fleet.get_status(urgent, "sat-01")["deadline_status"] == "on_track"
