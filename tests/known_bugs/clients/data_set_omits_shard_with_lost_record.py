#!/usr/bin/env python3
"""A data set silently lacks a shard after the store has lost one small record of it.

1. `obt put --each` stores four shards. 2. Delete the `index/` key of one; with the argument `put`, its `.put`
record, whose `.intent` stays. The control deletes nothing. 3. Run `obt get shards/corpus/` and `obt pull
corpus/ --wait`.
Expected: each delivers four shards, or fails. With a lost index key, `obt get shards/corpus/NAME` still
works.
"""

import os
import sys

from harness import require_condition, run_scenario


def check_data_set(fleet, has_trigger):
    fleet.start_fleet()
    fleet.put_data_set("corpus", 4, 10)
    shards = fleet.directory / "archive/shards"
    records = sorted(
        (shards / "versions").rglob("*.put") if "put" in sys.argv else (shards / "index").rglob("*-*")
    )
    require_condition(len(records) == 4, records)
    if has_trigger:
        records[1].unlink()
    violations = []
    if fleet.run_command("archive-1", "get", "shards/corpus/", "copy").returncode == 0:
        if (shard_count := len(os.listdir(fleet.directory / "copy"))) != 4:
            violations.append(f"get exited with 0 and fetched {shard_count} of 4 shards")
    if fleet.run_command("sat-01", "pull", "corpus/", "--stream", "data", "--timeout", 30).returncode == 0:
        if (shard_count := len(fleet.run_json("sat-01", "ls", "data")["files"])) != 4:
            violations.append(f"pull exited with 0 and delivered {shard_count} of 4 shards")
    if violations:
        return f"{'; '.join(violations)}; problems: {sorted(fleet.list_problem_kinds('archive-1'))}"


run_scenario(check_data_set)
