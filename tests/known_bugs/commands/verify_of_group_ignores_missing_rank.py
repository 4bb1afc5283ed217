"""`obt verify groups/G` and `obt verify groups/G/STEP` exit with 0 although the store lacks a rank's file.

Steps: push a step of two ranks. Remove the file of rank 1 from the store without `obt rm`. Verify the group,
and the step.
Expected: both commands exit with 1, as `obt verify NODE/STREAM` does.
Control: no file is removed, and both commands exit with 0.
"""

import shutil
from pathlib import Path

from harness import GATEWAY, IS_CONTROL, Fleet, print_result, run_test


def test_verify():
    with Fleet(orbital_count=2) as fleet:
        pushes = [
            fleet.push_rank(
                f"sat-0{rank + 1}", fleet.write_file("model.pt", f"rank {rank}"), "run7", 500, rank, 2
            )
            for rank in range(2)
        ]
        if not IS_CONTROL:
            shutil.rmtree(Path(pushes[1]["path"]).parent)
        expected_status = 0 if IS_CONTROL else 1
        wrong_selectors = []
        for selector in "sat-02/run7", "groups/run7", "groups/run7/500", "groups/run7/500@a":
            result = fleet.run_command(GATEWAY, "verify", selector)
            print_result(f"verify {selector}", result)
            if result.returncode != expected_status:
                wrong_selectors.append(selector)
        if wrong_selectors:
            return f"verify did not exit with {expected_status} for {wrong_selectors}"


run_test(test_verify)
