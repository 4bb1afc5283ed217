"""The rights that the packaged services have."""

import shlex
import subprocess
from pathlib import Path

PACKAGING_DIRECTORY = Path(__file__).parents[2] / "packaging"


def read_unit_settings(name):
    lines = (PACKAGING_DIRECTORY / name).read_text().splitlines()
    return dict(line.split("=", 1) for line in lines if "=" in line and not line.startswith("#"))


def test_watch_service_has_no_rights_of_the_node():
    settings = read_unit_settings("obt-watch@.service")
    assert settings.keys().isdisjoint({"User", "Group", "SupplementaryGroups"})
    assert settings["DynamicUser"] == "yes"
    assert settings["AmbientCapabilities"] == settings["CapabilityBoundingSet"] == "CAP_LEASE"


def test_each_watch_service_has_its_own_state_directory():
    settings = read_unit_settings("obt-watch@.service")
    assert "%i" in settings["StateDirectory"]
    assert f"--state /var/lib/{settings['StateDirectory']}/" in settings["ExecStart"]


def test_watch_service_takes_over_the_state_file_of_0_3_0(tmp_path):
    command = read_unit_settings("obt-watch@.service")["ExecStartPre"].removeprefix("+")
    arguments = shlex.split(command.replace("$$", "$").replace("%i", "s").replace("/var/lib", str(tmp_path)))
    for name in ("obt-watch", "obt-watch-s"):
        (tmp_path / name).mkdir()
    (tmp_path / "obt-watch/s").write_text("state")
    for _ in range(2):
        subprocess.run(arguments, check=True)
        assert (tmp_path / "obt-watch-s/state").read_text() == "state"
