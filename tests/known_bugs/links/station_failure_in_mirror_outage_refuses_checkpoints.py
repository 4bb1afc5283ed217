"""While the mirror is down, a satellite never learns of the copies that the ground rebuilds for a failed
station, and refuses checkpoints.

Steps: the mirror is unmounted, so releases wait. The satellite has 25 MB, and pushes 4 MB before each pass,
evicting as designed. Then gs1, which took those pushes, stops; with the argument `wipe`, it restarts with an
empty disk. The store, the archive node and two other stations are healthy and have unlimited space. `control`
restarts gs1 with its disk.
Expected: once the ground has rebuilt the lost copies, the satellite evicts again, and accepts checkpoints.
"""

import shutil
import sys

from harness import IS_CONTROL, push_during_mirror_outage, run_test


def fail_station(fleet):
    fleet.kill_node("gs1")
    if "wipe" in sys.argv:
        shutil.rmtree(fleet.directory / "data/gs1")
    if IS_CONTROL or "wipe" in sys.argv:
        fleet.start_node("gs1")


run_test(lambda: push_during_mirror_outage(1, fail_station))
