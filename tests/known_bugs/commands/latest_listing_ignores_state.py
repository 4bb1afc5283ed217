"""`obt ls NODE/STREAM/latest --state deleted` lists the newest visible file, and so do the states `recovered`
and `reappeared`.

Steps: push one file, delete nothing, and list `latest` with each of those states.
Expected: no file, or an error.
Control: the selector has the sequence number 1 instead of `latest`.
"""

import json

from harness import GATEWAY, IS_CONTROL, Fleet, run_test


def test_listing():
    with Fleet() as fleet:
        fleet.push_path("sat-01", fleet.write_file("model.pt", "weights"), "checkpoints")
        selector = "sat-01/checkpoints/" + ("1" if IS_CONTROL else "latest")
        results = {
            state: fleet.run_command(GATEWAY, "ls", selector, "--state", state, "--json")
            for state in ("deleted", "recovered", "reappeared")
        }
        if wrong_states := [
            state
            for state, result in results.items()
            if result.returncode == 0 and json.loads(result.stdout)["files"]
        ]:
            return f"a visible file is listed for the states {wrong_states}"


run_test(test_listing)
