"""While the mirror is down, nothing replaces a failed archive node's copies of published pushes, and the
satellite refuses checkpoints.

Steps: the mirror is unmounted, so releases wait. The satellite has 25 MB, and pushes 4 MB before each pass,
evicting as designed. Then its owner, one of two archive nodes, stops; with the argument `wipe`, it restarts
with an empty disk. The store, the other archive node and three stations are healthy and have unlimited space.
`control` restarts the owner with its disk.
Expected: the ground rebuilds the second copy, and the satellite evicts again, and accepts checkpoints.
"""

import shutil
import sys

from harness import IS_CONTROL, push_during_mirror_outage, run_test


def fail_owner(fleet):
    owner = max(fleet.gateways, key=lambda name: fleet.get_byte_count("gs1", name))
    fleet.kill_node(owner)
    if "wipe" in sys.argv:
        shutil.rmtree(fleet.directory / "data" / owner)
    if IS_CONTROL or "wipe" in sys.argv:
        fleet.start_node(owner)


run_test(lambda: push_during_mirror_outage(2, fail_owner))
