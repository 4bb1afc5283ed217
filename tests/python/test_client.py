"""The client, and the package's installation."""

import importlib.util
import shutil
import subprocess
import sys

import obt
import pytest
from lab_support import OBT, REPOSITORY


@pytest.fixture
def connect(fleet, monkeypatch, tmp_path):
    monkeypatch.setenv("OBT_BINARY", str(OBT))
    monkeypatch.chdir(tmp_path)
    return lambda node: obt.Client(node, fleet.cluster_file)


@pytest.mark.parametrize("name", ["model.pt", "-", "--wait", "status", "é $(a) b"])
def test_file_is_pushed_fetched_and_pulled(connect, tmp_path, name):
    (tmp_path / name).write_text("weights")
    push = connect("sat-01").push(name, "-run", priority=-1, deadline="20min", idempotency_key="key")
    assert (push["stream"], push["priority"]) == ("-run", -1)
    assert connect("sat-01").wait(push["id"], timeout=60)["state"] == "visible"

    (tmp_path / name).write_text("replaced")
    connect("archive-1").get("sat-01/-run/latest", name, force=True)
    assert (tmp_path / name).read_text() == "weights"
    pull = connect("sat-02").pull("objects/sat-01/-run/latest", "restore", wait=True)
    assert (tmp_path / pull["path"]).read_text() == "weights"


def test_run_command_runs_subcommands_and_returns_all_events(connect, tmp_path):
    archive = connect("archive-1")
    (tmp_path / "ls").write_text("weights")
    for event_count in range(3):
        assert len(archive.run_command("events")) == event_count
        archive.wait(connect("sat-01").push("ls", "run", wait=True)["id"])
    assert archive.run_command("put", "ls", "get")["object"] == "get"
    archive.run_command("retention", "set", "sat-01/run", keep=3)
    assert "sat-01" in str(archive.run_command("retention", "list"))


def test_events_resume_after_a_cursor_and_follow(connect, tmp_path):
    (tmp_path / "file").write_text("weights")
    satellite, archive = connect("sat-01"), connect("archive-1")
    satellite.push("file", "run", name="first", wait=True)
    (first_event,) = archive.events()
    events = archive.events(after=first_event["cursor"], follow=True)
    satellite.push("file", "run", name="second")
    assert next(events)["name"] == "second"
    events.close()
    with pytest.raises(obt.CommandError, match="cursor"):
        list(archive.events(after=10**12))


def test_error_has_the_status_and_the_transfer(connect, fleet, tmp_path):
    client = connect("sat-01")
    with pytest.raises(obt.CommandError, match="missing-file") as missing:
        client.push("missing-file", "run")
    assert (missing.value.status, missing.value.transfer) == (1, None)
    with pytest.raises(obt.CommandError, match="names no push") as refusal:
        client.pull("objects/sat-02/run/latest", "restore", wait=True)
    assert (refusal.value.status, refusal.value.transfer["state"]) == (3, "refused")

    client.run_command("inhibit")
    (tmp_path / "file").write_text("weights")
    with pytest.raises(obt.CommandError) as timeout:
        client.push("file", "run", timeout=0.1)
    assert (timeout.value.status, timeout.value.transfer["name"]) == (4, "file")


@pytest.mark.parametrize("call", [obt.restore, lambda: obt.commit("a"), lambda: obt.checkpoint("a")])
def test_job_functions_name_the_launcher(call):
    with pytest.raises(obt.ObtError, match="python -m obt --stream"):
        call()


def test_pip_installs_a_working_package(fleet, tmp_path):
    if not all(map(importlib.util.find_spec, ("pip", "setuptools", "wheel"))):
        pytest.skip("needs pip, setuptools and wheel")
    source = shutil.copytree(REPOSITORY / "python", tmp_path / "source")
    install = [sys.executable, "-m", "pip", "install", "--no-index", "--no-build-isolation"]
    subprocess.run([*install, "--target", tmp_path / "installed", source], check=True)
    assert (tmp_path / "installed" / "obt" / "py.typed").exists()

    job_source = "print(obt.__file__); pathlib.Path('step-1').write_text('1'); obt.commit('step-1')"
    output = fleet.start_script(job_source, PYTHONPATH=tmp_path / "installed").wait()

    assert str(tmp_path / "installed") in output
    assert fleet.list_archived_names() == ["step-1"]


def test_methods_take_the_options_of_groups_and_ground_requests(connect, tmp_path):
    (tmp_path / "shard").write_text("samples")
    labels = {"run_id": "a1", "history_id": "h1", "lineage": "a1"}
    push = connect("sat-01").push(tmp_path / "shard", "run", group="run", step=1, **labels)
    assert labels.items() <= push["group"].items()
    connect("archive-1").run_command("put", str(tmp_path / "shard"), "corpus/0")
    assert connect("sat-01").pull("corpus/", "data", wait=True)["state"] == "visible"
    assert connect("archive-1").pull("corpus/0", "other", to="sat-02")["node"] == "sat-02"
