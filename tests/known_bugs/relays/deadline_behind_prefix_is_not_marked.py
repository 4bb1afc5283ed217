"""Deadlines of a prefix pulled in orbit, and of pulls behind it, are neither refused nor marked `infeasible`.

Steps: the plan's next pass is in 50 minutes. On the satellite, pull the prefix corpus/ with `--deadline
10min`, a single shard on the same stream with `--deadline 10min`, and the prefix on another stream with
`--deadline 10min --if-infeasible refuse`.
Expected: the first two are `infeasible`, and the third is refused.
Control: three single shards instead.
"""

import time

from harness import IS_CONTROL, Fleet, run_test


def test_deadline_status():
    with Fleet(["sat-01", "gs-01", "archive-1"], ["sat-01,gs-01,3000,3600,200,20,1,5,1"]) as fleet:
        fleet.run_command("archive-1", "put", fleet.write_file("shard", b"shard"), "corpus/shard")
        name = "corpus/shard" if IS_CONTROL else "corpus/"
        transfer_ids = []
        for arguments in (
            (name, "--stream", "queued"),
            ("corpus/shard", "--stream", "queued"),
            (name, "--stream", "refused", "--if-infeasible", "refuse"),
        ):
            result = fleet.run_json("sat-01", "pull", *arguments, "--deadline", "10min", check=False)
            transfer_ids.append(result.get("transfers", [result])[-1]["id"])
        time.sleep(10)
        statuses = [fleet.get_status("sat-01", transfer_id) for transfer_id in transfer_ids]
        message = str([(status["name"], status["state"], status["deadline_status"]) for status in statuses])
        is_marked = all(status["deadline_status"] == "infeasible" for status in statuses[:2])
        return ("KEPT" if is_marked and statuses[2]["state"] == "refused" else "BROKEN"), message


run_test(test_deadline_status)
