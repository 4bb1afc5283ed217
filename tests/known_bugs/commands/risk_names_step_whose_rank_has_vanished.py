"""`obt risk` keeps naming a step as the newest checkpoint on the ground although the store lacks one of its
ranks.

Steps: push steps 1 and 2 of two ranks, and rank 1 of step 3, whose rank 0 is still in orbit. Remove rank 1 of
step 2 from the store without `obt rm`. `obt get groups/run7/latest` now fails. Watch `risk` and the problems
for 45 s.
Expected: `risk` names step 1, or a problem names the group or the file.
Control: step 3 is not pushed, so the removed file is also the newest of its stream.
"""

import shutil
from pathlib import Path

from harness import GATEWAY, IS_CONTROL, Fleet, poll_until, print_result, run_test


def test_risk():
    with Fleet(orbital_count=2) as fleet:
        members = [(1, 0), (1, 1), (2, 0), (2, 1), *([] if IS_CONTROL else [(3, 1)])]
        pushes = {
            (step, rank): fleet.push_rank(
                f"sat-0{rank + 1}", fleet.write_file("model.pt", f"{step} {rank}"), "run7", step, rank, 2
            )
            for step, rank in members
        }
        shutil.rmtree(Path(pushes[2, 1]["path"]).parent)
        seen_kinds = set()

        def is_loss_shown():
            names = {
                (row["checkpoint"] or {}).get("name")
                for row in fleet.require_command(GATEWAY, "risk")["rows"]
            }
            problems = fleet.require_command(GATEWAY, "status")["problems"]
            seen_kinds.update(problem["kind"] for problem in problems)
            return "groups/run7/2@a" not in names or "run7" in str(problems)

        is_shown = poll_until(is_loss_shown, 45)
        print("problems seen:", sorted(seen_kinds))
        print_result("risk", fleet.run_command(GATEWAY, "risk"))
        print_result("get", fleet.run_command(GATEWAY, "get", "groups/run7/latest", "restored"))
        if not is_shown:
            return "after 45 s, risk names step 2, which cannot be fetched, and no problem names it"


run_test(test_risk)
