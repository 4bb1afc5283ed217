"""Reports that wait on a faded downlink are taken for a wrong clock.

Steps: all nodes share one clock. A downlink that is planned at 30 Mbit/s carries 0.1 Mbit/s, and a push
waits. `control` has the planned rate.
Expected: the archive node never lists `clock_skew`.
"""

from harness import IS_CONTROL, Fleet, poll_until, run_test

PASS = ("sat1", "gs1", 3, 100)


def check_problems():
    with Fleet(1, 2, 1, plan=[PASS]) as fleet:
        fleet.start_contacts([(*PASS, 30 if IS_CONTROL else 0.1, 10)])
        fleet.push_file("sat1", "checkpoints", 20_000_000)
        list_skews = lambda: [
            problem for problem in fleet.list_problems("gw1") if problem["kind"] == "clock_skew"
        ]
        if problems := poll_until(list_skews, 90, 1):
            return f"the archive node says of {problems[0]['examples'][0]['node']}: {problems[0]['examples'][0]['message']}"


run_test(check_problems)
