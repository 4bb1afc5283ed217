"""Each download from a gateway with S3 takes about 70 MB, without any bound, so a few dozen readers exceed
its documented memory.

Steps: publish a file of 200 MB to MinIO. 32 clients, such as the ranks of one job, download it at 40 Mbit/s
each.
Expected: the gateway stays near the 1 GB that docs/archive.md ("Gateway storage") tells the operator to give
it. The test allows 1.5 GB.
Control: 4 clients.
"""

import http.client
import os
import threading
import time

from harness import IS_CONTROL, MEGABYTE, Fleet, log_message, run_test

CLIENT_COUNT, LIMIT_MEBIBYTES = 4 if IS_CONTROL else 32, 1430


def run_scenario():
    with Fleet(use_s3=True) as fleet:
        fleet.open_planned_contacts()
        transfer_id = fleet.push_file("sat1", "checkpoints", "model", os.urandom(200 * MEGABYTE))
        fleet.wait_for_state("gw1", transfer_id, "visible", timeout=80)
        initial_mebibytes = peak_mebibytes = fleet.get_usage("gw1")[0]

        def download_half():
            connection = http.client.HTTPConnection("127.0.0.1", fleet.api_ports["gw1"], timeout=60)
            connection.request(
                "GET",
                f"/v1/transfers/{transfer_id}/content",
                headers={"Authorization": f"Bearer {fleet.tokens['gw1']}"},
            )
            response = connection.getresponse()
            for _ in range(100):
                response.read(MEGABYTE)
                time.sleep(0.2)
            connection.close()

        threads, deadline = (
            [threading.Thread(target=download_half, daemon=True) for _ in range(CLIENT_COUNT)],
            time.monotonic() + 70,
        )
        for thread in threads:
            thread.start()
        while any(thread.is_alive() for thread in threads) and time.monotonic() < deadline:
            peak_mebibytes = max(peak_mebibytes, fleet.get_usage("gw1")[0])
            time.sleep(0.2)
        log_message(f"initial_mebibytes={initial_mebibytes} peak_mebibytes={peak_mebibytes}")
        if peak_mebibytes > LIMIT_MEBIBYTES:
            return f"{CLIENT_COUNT} downloads took the gateway from {initial_mebibytes} to {peak_mebibytes} MiB of resident memory"


run_test(run_scenario)
