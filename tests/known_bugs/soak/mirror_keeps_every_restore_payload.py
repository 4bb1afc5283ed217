"""In an archive without shards, the mirror and the backup keep the encoded payload of every restore forever.

Steps: sat1 pushes four checkpoints, each is restored to sat2, and `obt archive copy` runs. The checkpoints
are deleted with `obt rm`, and the primary collects their payloads. The copy runs again. The gateway is
restarted twice, only so that its periodic mirror copy starts at once.
Expected: the mirror and the backup remove what the primary has collected (docs/shards.md, "Collection";
docs/backup.md: "The backup therefore needs about twice the space of what the archive keeps"). The
control first puts one unrelated shard of one byte.
"""

import signal

from harness import (
    IS_CONTROL,
    MEGABYTE,
    Fleet,
    SetupError,
    create_checkpoint,
    log_message,
    poll_until,
    run_test,
    wait_until,
)


def count_payload_bytes(store):
    return sum(path.stat().st_size for path in store.glob("shards/data/*/payload"))


def check_payload_collection():
    with Fleet(2, 1, 1, use_mirror="directory") as fleet:
        mirror, backup = fleet.store.with_name("mirror"), fleet.directory / "backup"

        def update_copies():
            fleet.kill_node("gw1", signal_number=signal.SIGTERM)
            fleet.start_node("gw1")
            if (result := fleet.run_command(None, "archive", "copy", backup)).returncode:
                raise SetupError(result.stderr)

        fleet.set_contacts(("sat1", "gs1"))
        fleet.wait_for_mirror()
        if IS_CONTROL:
            fleet.put_shard("gw1", "unrelated", b"a")
        push_ids = [
            fleet.push_file("sat1", f"job{index}", "model", create_checkpoint(16 * MEGABYTE))
            for index in range(4)
        ]
        for push_id in push_ids:
            fleet.wait_for_state("sat1", push_id, "visible")
        pull_ids = [
            fleet.request_pull("gw1", f"job{index}", f"objects/sat1/job{index}/latest", node="sat2")
            for index in range(4)
        ]
        wait_until(lambda: len(fleet.list_store("shards/checkpoints")) == 4, "the restores are encoded")
        update_copies()
        poll_until(lambda: count_payload_bytes(mirror) == count_payload_bytes(fleet.store), 10)
        fleet.open_planned_contacts()
        for pull_id, push_id in zip(pull_ids, push_ids):
            fleet.wait_for_state("gw1", pull_id, "visible")
            wait_until(
                lambda: fleet.run_command("gw1", "rm", push_id).returncode == 0, "rm succeeds", interval=1
            )
        wait_until(lambda: count_payload_bytes(fleet.store) == 0, "the primary collects the payloads", 70)
        update_copies()
        poll_until(
            lambda: count_payload_bytes(mirror) == 0, 75, interval=1
        )  # It covers a second periodic copy.
        sizes = {store.name: count_payload_bytes(store) for store in (fleet.store, mirror, backup)}
        log_message(sizes, list(fleet.get_problems("gw1")))
        if any(sizes.values()):
            return f"no push or pull remains, but the bytes below shards/data/ are {sizes}"


run_test(check_payload_collection)
