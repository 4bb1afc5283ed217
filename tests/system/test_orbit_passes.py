"""`obt plan passes`, against Skyfield and across the formats of orbits."""

import csv
import datetime
import json

import numpy
import pytest
from lab_support import run_obt
from sgp4.io import fix_checksum
from skyfield.api import EarthSatellite, load, wgs84

START = datetime.datetime(2027, 1, 8, tzinfo=datetime.UTC)
DAY_S = 86400
# Latitude, longitude, altitude and minimum elevation.
SITES = {
    "north": (78.2, 15.4, 450, 5),
    "middle": (48, 11, 0, 10),
    "south": (-33.2, -70.7, 2500, 0),
    "steep": (60, 0, 0, 45),
}
OMM = {
    "OBJECT_NAME": "n1",
    "NORAD_CAT_ID": 100123456,
    "EPOCH": "2027-008T12:00:00",
    "MEAN_MOTION": 15.1,
    "ECCENTRICITY": 0.001,
    "INCLINATION": 97.5,
    "RA_OF_ASC_NODE": 120,
    "ARG_OF_PERICENTER": 90,
    "MEAN_ANOMALY": 270,
    "BSTAR": 5e-5,
}


def format_tle(number="40123", day=8.5, inclination=97.5, eccentricity="0010000", anomaly=270, motion=15.1):
    return "".join(
        fix_checksum(line) + "\n"
        for line in (
            f"1 {number}U 26200A   27{day:012.8f}  .00001000  00000-0  50000-4 0  999",
            f"2 {number} {inclination:8.4f} 120.0000 {eccentricity}  90.0000 "
            f"{anomaly:8.4f} {motion:11.8f}  100",
        )
    )


@pytest.fixture
def run_passes(tmp_path):
    rows = [",".join(map(str, (name, *site))) for name, site in SITES.items()]
    (tmp_path / "stations.csv").write_text(
        "\n".join(["station,latitude,longitude,altitude_m,minimum_elevation", *rows])
    )

    def run_command(orbits, *options, **settings):
        (tmp_path / "orbits").write_text(orbits)
        arguments = f"plan passes orbits --stations stations.csv --start {START.date()} --duration 1d"
        return run_obt(*arguments.split(), *options, cwd=tmp_path, **settings)

    return run_command


def parse_rows(result):
    return list(csv.DictReader(result.stdout.splitlines()))


def parse_offset(text):
    return (datetime.datetime.fromisoformat(text) - START).total_seconds()


def observe_satellite(tle, station, offsets):
    """Returns the degrees above the station's mask, and the ranges in kilometres."""
    latitude, longitude, altitude, mask = SITES[station]
    times = load.timescale(builtin=True).utc(START.year, START.month, START.day, 0, 0, numpy.array(offsets))
    elevation, _, distance = (
        (EarthSatellite(*tle.splitlines()) - wgs84.latlon(latitude, longitude, altitude)).at(times).altaz()
    )
    return elevation.degrees - mask, distance.km


@pytest.mark.parametrize(
    "tle",
    [format_tle(), format_tle(inclination=70, eccentricity="0970000", motion=12.1)],
    ids=["circular", "eccentric"],
)
def test_rises_and_sets_match_skyfield_within_half_a_second(run_passes, tle):
    rows = parse_rows(run_passes(tle, "--downlink-mbps", 600))
    for station in SITES:
        edges = [
            (parse_offset(row[column]), sign)
            for row in rows
            for column, sign in (("start", 1), ("end", -1))
            if row["station"] == station and 0 < parse_offset(row[column]) < DAY_S
        ]
        is_visible = observe_satellite(tle, station, range(0, DAY_S + 1, 10))[0] > 0
        assert len(edges) == numpy.count_nonzero(numpy.diff(is_visible)) > 0
        assert all(observe_satellite(tle, station, [time + sign / 2 for time, sign in edges])[0] > 0)
        assert all(observe_satellite(tle, station, [time - sign / 2 for time, sign in edges])[0] < 0)


def test_rates_follow_the_range(run_passes):
    rows = [row for row in parse_rows(run_passes(format_tle())) if row["station"] == "north"]
    middles = [(parse_offset(row["start"]) + parse_offset(row["end"])) / 2 for row in rows]
    ranges = observe_satellite(format_tle(), "north", middles)[1]
    expected_rates = [
        "1200" if distance < 1100 else "600" if distance < 1560 else "300" for distance in ranges
    ]
    assert [row["downlink_mbps"] for row in rows] == expected_rates
    assert len(set(expected_rates)) == 3


def test_every_format_gives_the_same_passes(run_passes):
    expected = run_passes("n1\n" + format_tle()).stdout
    elements = "".join(f"<{key}>{value}</{key}>" for key, value in OMM.items())
    for text in (
        json.dumps([OMM]),
        json.dumps({key: str(value) for key, value in OMM.items()} | {"DECAY_DATE": None}),
        "".join(f"{key} = {value}\n" for key, value in (OMM | {"INCLINATION": "97.5 [deg]"}).items()),
        f"<ndm><omm><body><segment>{elements}</segment></body></omm></ndm>",
        ",".join(OMM) + "\r\n" + ",".join(map(str, OMM.values())),
    ):
        assert run_passes(text).stdout == expected
    for written_number, mapped_number in [("Z9999", "339999"), ("Z9999", "Z9999"), ("07530", "07530")]:
        assert run_passes(format_tle(written_number), "--map", f"{mapped_number}=n1").stdout == expected
    assert run_passes(json.dumps(OMM | {"OBJECT_NAME": "X"}), "--map", "100123456=n1").stdout == expected


def test_satellite_with_two_catalog_numbers_is_named(run_passes):
    temporary_elements = "n1\n" + format_tle("72001")
    assert "40123 and 72001" in run_passes(temporary_elements + "n1\n" + format_tle()).stderr
    assert "two nodes" not in run_passes(temporary_elements + "n1\n" + format_tle(anomaly=90)).stderr


@pytest.mark.parametrize(
    ("row", "expected_text"),
    [
        ("a,NaN,0", "'NaN' is not an angle"),
        ("a,n/a,0", "'n/a' is not an angle"),
        (",deg,deg", "row of units"),
    ],
)
def test_row_without_a_position_is_explained(run_passes, tmp_path, row, expected_text):
    (tmp_path / "stations.csv").write_text(f"station,latitude,longitude\n{row}\nb,1,2\n")
    assert expected_text in run_passes(format_tle(), expected_status=1).stderr


def test_forecast_rejects_a_demand_table_without_rows(run_passes, tmp_path):
    (tmp_path / "plan.csv").write_text(run_passes(format_tle()).stdout)
    (tmp_path / "demand.csv").write_text("node,first_push,push_interval,push_bytes,pull_per_day\n")
    result = run_obt(
        "plan", "forecast", "plan.csv", "--demand", "demand.csv", cwd=tmp_path, expected_status=1
    )
    assert "demand.csv has no row" in result.stderr


def test_each_time_uses_the_nearest_epoch(run_passes):
    early, late = format_tle(day=8), format_tle(day=9, anomaly=10)

    def list_rows(orbits, first_hour, last_hour):
        return [
            row
            for row in parse_rows(run_passes(orbits))
            if first_hour <= parse_offset(row["start"]) / 3600 < last_hour
        ]

    assert list_rows(late + early, 0, 11) == list_rows(early, 0, 11) != list_rows(late, 0, 11)
    assert list_rows(late + early, 13, 24) == list_rows(late, 13, 24) != list_rows(early, 13, 24)


def test_stale_and_deep_space_elements_get_warnings(run_passes):
    assert run_passes(format_tle()).stderr == ""
    result = run_passes(format_tle(day=30) + format_tle("40124", motion=1.0027))
    assert "40123 are stale: they are used up to 22.0 days" in result.stderr
    assert "skipped 40124: its period is 1436 minutes" in result.stderr


@pytest.mark.parametrize(
    ("text", "message"),
    [
        (format_tle().replace("97.5", "97.6"), "orbits:2: the checksum is"),
        (format_tle().splitlines()[0], "ends before line 2 of object 40123"),
        (format_tle(motion=2), "only periods below 225 minutes"),
        (json.dumps(OMM | {"REF_FRAME": "GCRF"}), "REF_FRAME: 'GCRF' is not one of teme"),
    ],
    ids=["checksum", "truncated", "deep-space", "frame"],
)
def test_unusable_orbits_are_errors(run_passes, text, message):
    assert message in run_passes(text, expected_status=1).stderr


def test_provider_station_tables_read_like_a_clean_one(run_passes, tmp_path):
    def compute_passes(table, **settings):
        (tmp_path / "stations.csv").write_text(table)
        return run_passes(format_tle(), **settings)

    expected = compute_passes(
        "station,latitude,longitude,altitude_m,minimum_elevation\ngs,-50.5,-0.25,1524,20"
    ).stdout
    for table in (
        "name,lat_deg,lon_deg,alt_km,min_elevation\ngs,-50.5,-0.25,1.524,20",
        "ID;Site Name;Latitude (°N);Longitude (°E);Elevation (m);Elevation mask\n7;gs;-50,5;-0,25;1524;20°",
        "Ground Station,Lat,Long,Height (ft),Min El (deg)\ngs,50°30'00\"S,W 0 15,5000,20",
        "code,lat,lng,altitude,mask\ngs,-50:30:00,-0:15:00,1524,20",
    ):
        assert compute_passes(table).stdout == expected
    assert (
        "'Elevation' is ambiguous"
        in compute_passes("name,lat,lon,Elevation\ngs,1,2,10", expected_status=1).stderr
    )
    assert "not an angle" in compute_passes("name,lat,lon\ngs,-1 S,2", expected_status=1).stderr
    assert "unused columns: Country" in compute_passes("name,lat,lon,Country\ngs,1,2,NO").stderr


def test_objects_that_share_a_number_stay_apart(run_passes):
    first, second = format_tle("99999"), format_tle("99999", day=8.5003, anomaly=90)
    assert {row["node"] for row in parse_rows(run_passes(f"a\n{first}b\n{second}"))} == {"a", "b"}
    assert "share the number" in run_passes(first + second, expected_status=1).stderr


def test_bulletins_and_lines_without_checksums_are_read_and_sgp4_xp_is_not(run_passes):
    expected = run_passes("a\n" + format_tle()).stdout
    assert run_passes("The eccentricity has no point.\n\na\n" + format_tle()).stdout == expected
    assert run_passes("a\n" + "\n".join(line[:-1] for line in format_tle().splitlines())).stdout == expected
    assert "SGP4-XP" in run_passes(json.dumps(OMM | {"EPHEMERIS_TYPE": 4}), expected_status=1).stderr
