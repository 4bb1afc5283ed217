"""A retry of a keyed push answers `visible` with `is_deleted: false`, although that node's status shows the
file as deleted.

Steps: a keyed push becomes visible, and `rm` deletes it in the archive. Once the satellite's status has
`is_deleted: true`, the client pushes the file again with the same key. No fault is involved.
Expected: the reply has `is_deleted: true`, so that the client does not take the file for archived.
Control: the file is not deleted.
"""

from harness import IS_CONTROL, Cluster, run_test, wait_until


def run_scenario():
    with Cluster() as cluster:
        cluster.set_link("sat1", "gs1", True)
        push = lambda: cluster.require_api(
            "sat1",
            "POST",
            "/v1/pushes",
            b"weights",
            stream="checkpoints",
            name="step-1",
            idempotency_key="step-1",
        )
        transfer_id = push()["id"]
        cluster.wait_for_state("sat1", transfer_id, "visible")
        if not IS_CONTROL:
            cluster.require_api("gw1", "POST", f"/v1/transfers/{transfer_id}/delete", b"")
            wait_until(
                lambda: cluster.get_transfer("sat1", transfer_id)["is_deleted"],
                "the satellite shows the deletion",
                90,
            )
        reply = push()
        if reply["id"] == transfer_id and reply["is_deleted"] != (not IS_CONTROL):
            return f"the retry answered state={reply['state']} is_deleted={reply['is_deleted']}, and the store has {cluster.list_store('objects')}"


run_test(run_scenario)
