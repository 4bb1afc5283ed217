"""`promote` accepts a detached mirror on the word of stations that have not heard the gateway since before
the detachment.

Steps: the site of the gateway and the primary loses its network, so it reaches neither the mirror nor the
station (in the control only the mirror). The operator there runs `archive detach`, and a put is confirmed.
The site is then lost. Run `archive promote` without --force.
Expected: it refuses, as in the control.
"""

import subprocess
import time

from harness import require_condition, run_scenario, wait_until

RULES = """table inet partition { chain input { type filter hook input priority 0;
  tcp dport {17101, 17111} drop; tcp sport {17101, 17111} drop; udp dport 17101 drop; udp sport 17101 drop; }; }"""


def check_promotion(fleet, has_trigger):
    fleet.start_fleet(mirror="mirror")
    fleet.put_shard("corpus/first", b"first")
    time.sleep(4)
    if has_trigger:
        subprocess.run(["nft", "-f", "-"], input=RULES, text=True, check=True)
    (fleet.directory / "mirror").rename(fleet.directory / "unreachable")
    require_condition(wait_until(fleet.list_mirror_problems, 30), "no outage was listed")
    require_condition(fleet.run_logged("archive", "detach").returncode == 0, "detach failed")
    time.sleep(4)
    fleet.put_shard("corpus/second", b"second")
    time.sleep(15)
    fleet.stop_nodes("archive-1")
    (fleet.directory / "primary").rename(fleet.directory / "lost")
    (fleet.directory / "unreachable").rename(fleet.directory / "mirror")
    fleet.store, fleet.mirror = "mirror", None
    fleet.write_configuration()
    if fleet.run_logged("archive", "promote").returncode != 0:
        return None
    subprocess.run(["nft", "flush", "ruleset"], check=True)
    fleet.start_nodes("archive-1")
    time.sleep(5)
    return f"promote exited with 0 without --force; shards={fleet.list_shard_names()}, problems={fleet.list_problems()}"


run_scenario(check_promotion)
