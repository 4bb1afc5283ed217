"""The daily planning loop against a mock provider of rented antennas."""

import csv
import datetime
import io
import json
import random

from lab_support import run_obt

NODES = [f"sat-0{number}" for number in range(1, 7)]
LEAD_TIMES = {"gs-01": datetime.timedelta(minutes=20), "gs-02": datetime.timedelta(hours=6)}
DOWNLINKS = {"gs-01": 1200, "gs-02": 300}
HOUR = datetime.timedelta(hours=1)
parse_time = datetime.datetime.fromisoformat


class MockProvider:
    """Offers whole passes in the format of AWS Ground Station, and rejects a fifth of the bookings."""

    def __init__(self):
        self.start = datetime.datetime.now(datetime.UTC).replace(microsecond=0)
        self.random = random.Random(1)
        self.contacts = {}

    def offer_day(self, day, nodes):
        for node in nodes:
            for index in range(8):
                start = (
                    self.start
                    + (24 * day + 3 * index) * HOUR
                    + datetime.timedelta(minutes=self.random.randrange(5, 60))
                )
                contact_id = f"contact-{len(self.contacts)}"
                self.contacts[contact_id] = {
                    "contactId": contact_id,
                    "contactStatus": "AVAILABLE",
                    "satelliteArn": f"arn:aws:groundstation::1:satellite/{node}",
                    "groundStation": f"gs-0{1 + index % 2}",
                    "startTime": start.isoformat(),
                    "endTime": (start + datetime.timedelta(minutes=8)).isoformat(),
                }

    def apply_change(self, change):
        contact = self.contacts[change["contact_id"]]
        assert (
            parse_time(change["start"])
            == parse_time(contact["startTime"])
            >= self.start + LEAD_TIMES[change["station"]]
        )
        assert contact["contactStatus"] == {"book": "AVAILABLE", "cancel": "SCHEDULED"}[change["action"]]
        booking_status = "FAILED_TO_SCHEDULE" if self.random.random() < 0.2 else "SCHEDULED"
        contact["contactStatus"] = booking_status if change["action"] == "book" else "CANCELLED"

    def list_contacts(self, status):
        return {
            (
                contact["satelliteArn"].split("/")[1],
                contact["groundStation"],
                parse_time(contact["startTime"]),
            )
            for contact in self.contacts.values()
            if contact["contactStatus"] == status
        }


def test_three_days_of_offers_rejections_and_an_outage(start_cluster, tmp_path, monkeypatch):
    cluster = start_cluster(
        nodes=(*NODES, *LEAD_TIMES, "archive-1"), contacts=["sat-01,gs-01,0,100,1200,20,0,10,1"]
    )
    monkeypatch.chdir(tmp_path)
    (tmp_path / "stations.csv").write_text(
        "station,antenna_count,setup_s,whole_passes,lead_time_s,downlink_mbps\n"
        + "".join(f"{name},1,60,yes,{LEAD_TIMES[name].seconds},{DOWNLINKS[name]}\n" for name in LEAD_TIMES)
    )
    (tmp_path / "demand.csv").write_text(
        "node,first_push,push_interval,push_bytes,pull_per_day\n"
        + "".join(f"{node},0,3h,40GB,200GB\n" for node in NODES)
    )
    provider = MockProvider()
    tables = ("--stations", "stations.csv", "--unavailable", "unavailable.csv")

    def schedule_offers():
        (tmp_path / "contacts.json").write_text(json.dumps({"contactList": list(provider.contacts.values())}))
        for selection in ("offers", "rejections"):
            rates = ("--downlink-mbps", 600, "--uplink-mbps", 20)
            result = run_obt("plan", "import", "contacts.json", "--format", "aws", f"--{selection}", *rates)
            (tmp_path / f"{selection}.csv").write_text(result.stdout)
        files = ("--demand", "demand.csv", "--rejected", "rejections.csv", "--changes", "changes.csv")
        result = cluster.run_command(
            "archive-1", "plan", "schedule", "offers.csv", *tables, *files, "--effort", 0.1
        )
        return result, list(csv.DictReader(io.StringIO((tmp_path / "changes.csv").read_text())))

    for day in range(3):
        provider.offer_day(day, NODES[:-1] if day == 2 else NODES)
        outage = f"gs-02,{provider.start + 12 * HOUR},{provider.start + 36 * HOUR}\n" if day > 0 else ""
        (tmp_path / "unavailable.csv").write_text("station,start,end\n" + outage)
        for _ in range(10):
            result, changes = schedule_offers()
            if not changes:
                break
            for change in changes:
                provider.apply_change(change)
        assert not changes
        (tmp_path / "plan.csv").write_text(result.stdout)
        cluster.run_command("archive-1", "plan", "check", "plan.csv", *tables)
        cluster.run_command("archive-1", "plan", "load", "plan.csv")

        rows = list(csv.DictReader(io.StringIO(result.stdout)))[1:]  # The first is the cluster's own contact.
        contacts = {(row["node"], row["station"], parse_time(row["start"])) for row in rows}
        assert contacts == provider.list_contacts("SCHEDULED")
        assert all(float(row["downlink_mbps"]) == DOWNLINKS[row["station"]] for row in rows)
        served_nodes = {node for node, _, start in contacts if start >= provider.start + 24 * day * HOUR}
        assert served_nodes == set(NODES[:-1] if day == 2 else NODES)
    assert "sat-06 has no contact from" in result.stderr
    assert len(provider.list_contacts("FAILED_TO_SCHEDULE")) > 5
    assert provider.list_contacts("CANCELLED")
    cluster.run_command("archive-1", "plan", "load", "offers.csv", expected_status=1)


def test_replan_cancels_the_remainder_of_a_running_contact(start_cluster, tmp_path, monkeypatch):
    cluster = start_cluster(contacts=["sat-01,gs-01,0,900,300,20,0,10,1"])
    monkeypatch.chdir(tmp_path)
    now = datetime.datetime.now(datetime.UTC).replace(microsecond=0)
    outage_start, outage_end, pass_end = (now + minutes * HOUR / 60 for minutes in (5, 600, 609))
    (tmp_path / "stations.csv").write_text("station,antenna_count,setup_s\ngs-01,1,0\n")
    (tmp_path / "unavailable.csv").write_text(f"station,start,end\ngs-01,{outage_start},{outage_end}\n")
    (tmp_path / "passes.csv").write_text(
        f"node,station,start,end,downlink_mbps,uplink_mbps\nsat-01,gs-01,{outage_end},{pass_end},300,20\n"
    )
    tables = ("--stations", "stations.csv", "--unavailable", "unavailable.csv")
    changes = cluster.run_json("archive-1", "plan", "schedule", "passes.csv", *tables)["changes"]
    assert [parse_time(row["start"]) for row in changes if row["action"] == "cancel"] == [outage_start]
