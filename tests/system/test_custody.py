"""Lost, restarted and impaired custodians, on real processes."""

import itertools
import os
import re
import shutil

import pytest
from lab_support import start_obt, wait_until
from s3_support import FaultyProxy, format_archive_settings


def push_bytes(cluster, path, size_bytes, *options):
    path.write_bytes(os.urandom(size_bytes))
    return cluster.run_json("sat-01", "push", path, "--stream", "checkpoints", *options)


def get_custodian_bytes(cluster, transfer, custodian):
    """As archive-1 knows them."""
    result = cluster.run_json("archive-1", "status")["transfers"]
    if not any(status["id"] == transfer["id"] for status in result):
        return 0
    custodians = cluster.run_json("archive-1", "status", transfer["id"])["custodians"]
    return sum(entry["bytes"] for entry in custodians if entry["node"] == custodian)


def test_gateway_rebuilds_the_copy_of_a_wiped_station(start_cluster, tmp_path):
    cluster = start_cluster(
        nodes=["sat-01", "gs-01", "gs-02", "archive-1"], contacts=["sat-01,gs-01,0,3600,2,2,0,10,1"]
    )
    transfer = push_bytes(cluster, tmp_path / "file", 50_000_000)
    wait_until(lambda: get_custodian_bytes(cluster, transfer, "archive-1") > 200_000)
    cluster.kill_node("sat-01")

    cluster.kill_node("gs-01")
    shutil.rmtree(cluster.cluster_file.parent / cluster.nodes["gs-01"]["data_directory"])

    wait_until(
        lambda: (
            get_custodian_bytes(cluster, transfer, "gs-02")
            == get_custodian_bytes(cluster, transfer, "archive-1")
        )
    )


def test_gateway_restart_causes_no_repair_from_orbit(run_lab):
    report = run_lab(
        nodes=["sat-01", "gs-01", "archive-1", "archive-2"],
        node_settings={"gs-01": "storage_bytes = 3000000"},
        contacts=["sat-01,gs-01,0,480,16,4,2,10,1"],
        transfers=["0,sat-01,push,checkpoints,24000000"],
        events=["3,kill,archive-1,4", "8,kill,archive-2,4"],
        duration_s=13,
    )

    assert report["transfers"]["visible"] == 1
    assert report["duplicate_fraction"] < 0.02


@pytest.mark.parametrize("action", ["decommission", "remove"])
def test_operator_ends_the_wait_for_a_silent_station(start_cluster, tmp_path, action):
    cluster = start_cluster(
        nodes=["sat-01", "gs-01", "gs-02", "archive-1"],
        contacts=["sat-01,gs-01,0,3600,50,10,0,10,1", "sat-01,gs-02,0,3600,50,10,0,10,1"],
    )
    for node in ("archive-1", "gs-02"):
        cluster.kill_node(node)
    transfer = push_bytes(cluster, tmp_path / "file", 100_000)
    wait_until(lambda: cluster.run_json("sat-01", "status", transfer["id"])["custody_bytes"] >= 100_000)
    cluster.kill_node("gs-01")
    if action == "remove":
        tables = re.split(r"(?m)^(?=\[)", cluster.cluster_file.read_text())
        cluster.cluster_file.write_text("".join(table for table in tables if "gs-01" not in table))
        plan_file = cluster.cluster_file.with_name("plan.csv")
        plan_file.write_text(re.sub(r".*gs-01.*\n", "", plan_file.read_text()))
    for node in ("archive-1", "gs-02"):
        cluster.restart_node(node)
    if action == "decommission":
        wait_until(
            lambda: not cluster.run_command("archive-1", action, "gs-01", expected_status=None).returncode
        )

    # The repair timeout for this plan is 120 s.
    cluster.run_command("sat-01", "wait", transfer["id"], "--timeout", "60s")


def test_healthy_gateway_takes_over_from_one_that_is_cut_off_from_s3(minio, start_cluster, tmp_path):
    gateways = ["archive-1", "archive-2"]
    cluster = start_cluster(
        nodes=["sat-01", "gs-01", *gateways], settings=format_archive_settings(minio.port)
    )
    with FaultyProxy(minio.port, [None]) as first_proxy, FaultyProxy(minio.port, [None]) as second_proxy:
        proxies = [first_proxy, second_proxy]
        for gateway, proxy in zip(gateways, proxies, strict=True):
            cluster_file = cluster.cluster_file.with_name(f"{gateway}.toml")
            cluster_file.write_text(
                cluster.cluster_file.read_text().replace(
                    f"//127.0.0.1:{minio.port}", f"//127.0.0.1:{proxy.server_port}"
                )
            )
            cluster.kill_node(gateway)
            cluster.restarted_processes[gateway] = start_obt(
                "serve", "--cluster", cluster_file, "--node", gateway, stdout=None
            )

        for proxy in proxies:
            assert push_bytes(cluster, tmp_path / "file", 1000, "--wait")["state"] == "visible"
            proxy.faults = itertools.repeat("throttle")
            assert push_bytes(cluster, tmp_path / "file", 1000, "--wait")["state"] == "visible"
            proxy.faults = itertools.repeat(None)
