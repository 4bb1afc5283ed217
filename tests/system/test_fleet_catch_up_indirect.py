"""The cases of test_fleet_catch_up.py whose link is a crosslink, or a TCP connection in one direction."""

import socket

import pytest
from lab_support import find_free_port
from test_fleet_catch_up import STATES, add_modem, check_catch_up, cluster  # noqa: F401


@pytest.mark.parametrize("state", STATES)
def test_planned_satellite_with_only_a_crosslink(cluster, state):  # noqa: F811
    cluster.settings = {"crosslink_plan": "crosslinks.csv"}
    cluster.tables["sat-01"]["transmit"] = "planned"
    check_catch_up(cluster, "sat-01", state, add_modem(cluster, "sat-02"))


@pytest.mark.parametrize("state", STATES)
def test_station_behind_a_nat_that_passes_only_tcp(cluster, state):  # noqa: F811
    station = cluster.tables["gs-01"]
    station["ground_address"] = f"127.0.0.1:{find_free_port()}"
    cluster.tables["archive-1"]["ground_address"] = cluster.add_forwarder(
        socket.SOCK_STREAM, "archive-1"
    ).address
    antenna = cluster.add_forwarder(socket.SOCK_DGRAM, "gs-01")
    station["space_address"] = antenna.address

    def remove_antenna():
        antenna.close()
        del station["space_address"]

    check_catch_up(cluster, "gs-01", state, remove_antenna)
