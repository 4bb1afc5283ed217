"""While 1,024 streams wait at their prefetch limit, no pull of another stream is ever received.

Steps: 1. sat1 pulls two shards of 1,000 bytes into each of 1,100 streams, with prefetch=1500, so each second
pull waits at the limit. 2. With an open and idle uplink, it pulls one more shard of 1,000 bytes into a new
stream, without a limit.
Expected: that pull becomes visible.
Control: 1,000 streams.
"""

import os
import time

from harness import IS_CONTROL, Fleet, poll_until, run_test, wait_until

STREAM_COUNT = 1000 if IS_CONTROL else 1100


def run_scenario():
    with Fleet() as fleet:
        fleet.open_planned_contacts()
        for name in "corpus/0", "corpus/1", "other":
            fleet.put_shard("gw1", name, os.urandom(1000))
        for index in range(2):
            fleet.submit_batch(
                "sat1",
                [
                    dict(direction="pull", stream=f"stream-{number}", name=f"corpus/{index}", prefetch="1500")
                    for number in range(STREAM_COUNT)
                ],
            )
            wait_until(
                lambda: fleet.get_counts("sat1").get("visible") == STREAM_COUNT,
                "each stream has its first shard",
                100,
            )
        time.sleep(5)
        pull_id = fleet.request_pull("sat1", "new", "other")
        if not poll_until(lambda: fleet.is_visible("sat1", pull_id), 40):
            return (
                f"a pull of 1,000 bytes is not visible after 40 s of an idle contact: {fleet.get_transfer('sat1', pull_id).get('reason')!r}; "
                f"problems: {list(fleet.get_problems('sat1'))}"
            )


run_test(run_scenario)
