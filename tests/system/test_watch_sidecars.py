"""obt watch beside the other files that a job writes."""

import os
import sqlite3
import subprocess
import time
from contextlib import closing

import pytest
from lab_support import wait_until
from test_watch_rules import HUGGING_FACE, MARKER, run_without_capabilities, save_marked
from watch_support import SAFETENSORS_BYTES, TORCH_BYTES, read_birth_time_ns


@pytest.mark.parametrize("journal_mode", ["delete", "wal"])
def test_open_database_stops_no_push(training, journal_mode):
    (training.path / "current").mkdir(parents=True)
    with closing(sqlite3.connect(training.path / "current/metrics.db", isolation_level=None)) as database:
        database.executescript(f"pragma journal_mode={journal_mode}; create table metrics (loss)")
        for label in ("first", "second"):
            save_marked(training, "current", label)
            database.execute("insert into metrics values (1)")
            assert training.watch_once(*MARKER) == ["current"]


def test_open_file_of_an_unknown_type_gives_status_5(training):
    training.write_files("current", {"data.mdb": b"1"})
    save_marked(training, "current")
    with (training.path / "current/data.mdb").open("a"):
        assert training.watch_once(*MARKER, expected_status=5) == []


def test_file_that_grows_during_the_upload_stops_no_push(training):
    training.write_files("current", {"history.csv": b"", "weights.bin": os.urandom(4_000_000)})
    save_marked(training, "current")
    path = training.path / "current/history.csv"
    command = ["sh", "-c", "while :; do echo 1; sleep 0.001; done"]
    with path.open("a") as file, subprocess.Popen(command, stdout=file) as job:
        try:
            wait_until(path.read_text)
            assert training.watch_once(*MARKER) == ["current"]
        finally:
            job.kill()
    archived_text = (training.list_archived_paths()[0] / "history.csv").read_text()
    assert archived_text
    assert path.read_text().startswith(archived_text)


@pytest.mark.parametrize("name", ["current/loader.json", "step-1/loader.yaml"])
def test_sidecar_that_was_begun_before_the_marker_is_awaited(training, name):
    path = training.path / name
    training.write_files("", {name: b'{"text": "}", "position":'})
    with path.open("a") as file:
        save_marked(training, path.parent.name)
        assert training.watch_once(*MARKER, expected_status=5) == []
        file.write("1}")
    assert training.watch_once(*MARKER) == [path.parent.name]


def test_table_that_is_created_in_the_clock_tick_of_the_marker_is_awaited(training):
    save_marked(training, "step-1")
    training.write_files("step-1", {"sampler.jsonl": b"0\n"})
    path = training.path / "step-1/sampler.jsonl"
    os.utime(path.with_name("DONE"), ns=(read_birth_time_ns(path),) * 2)
    with path.open("a"):
        assert training.watch_once(*MARKER, expected_status=5) == []


def test_push_with_an_unfinished_sidecar_is_followed_by_the_whole_one(training):
    training.write_files("step-1", {"loader.json": b'{"position":'})
    save_marked(training, "step-1")
    for path in (training.path / "step-1").iterdir():
        os.utime(path, (1000, 1000))  # The wait for a sidecar has expired.
    with (training.path / "step-1/loader.json").open("a") as file:
        assert training.watch_once(*MARKER) == ["step-1"]
        assert "loader.json is still being written" in training.messages
        print("1", end="", file=file, flush=True)
        assert training.watch_once(*MARKER) == []
        file.write("}")
    assert training.watch_once(*MARKER) == ["step-1"]
    assert training.watch_once(*MARKER) == []
    assert (training.list_archived_paths()[-1] / "loader.json").read_text() == '{"position":1}'


def test_unreadable_entries_of_a_run_do_not_stop_its_final_model(training):
    training.write_files("", {"model.safetensors": SAFETENSORS_BYTES, "training_args.bin": TORCH_BYTES})
    (training.path / "cache").mkdir(0)
    (training.path / "code").symlink_to(".")
    result = run_without_capabilities(training, *HUGGING_FACE)
    (training.path / "cache").chmod(0o755)
    assert "is pushed without cache (unreadable), code" in result.stderr
    assert [path.name for path in training.list_archived_paths()] == ["final-model"]


@pytest.mark.parametrize(
    ("name", "content"),
    [
        ("current/metrics.json", b""),
        ("current/metrics.json", b'{"loss": 1}\n{"lo'),
        ("resnet50/train.stderr", b""),
    ],
)
def test_open_log_with_any_name_delays_no_push(training, name, content):
    path = training.path / name
    training.write_files("", {name: content})
    with path.open("a"):
        save_marked(training, path.parent.name)
        assert training.watch_once(*MARKER) == [path.parent.name]


def test_save_does_not_restart_the_timeout_of_an_open_sidecar(training):
    training.write_files("current", {"trace.json": b"[{},"})
    with (training.path / "current/trace.json").open("a"):
        time.sleep(30)  # A birth time cannot be set.
        save_marked(training, "current")
        assert training.watch_once(*MARKER) == ["current"]


def test_images_that_appear_during_the_upload_stop_no_push(training):
    training.write_files("current", {"samples/0.png": b"", "weights.bin": os.urandom(8_000_000), "DONE": b""})
    for path in (training.path / "current").iterdir():
        os.utime(path, (1000, 1000))  # The wait for a sidecar has expired.
    command = ["sh", "-c", "while :; do index=$((index + 1)); echo > $index.png; sleep 0.002; done"]
    with subprocess.Popen(command, cwd=training.path / "current/samples") as job:
        try:
            assert training.watch_once(*MARKER) == ["current"]
        finally:
            job.kill()


def save_and_overwrite_database(training):
    training.write_files("current", {"replay.db": b"first"})
    save_marked(training, "current")
    training.write_files("current", {"replay.db": b"second"})


def test_database_that_is_newer_than_the_marker_is_reported(training):
    save_and_overwrite_database(training)
    training.watch_once(*MARKER)
    assert "replay.db, which was written after DONE" in training.messages


@pytest.mark.xfail(strict=True, reason="nothing distinguishes a database of state from one of metrics")
def test_overwrite_that_crashed_after_its_database_is_not_pushed(training):
    save_and_overwrite_database(training)
    assert training.watch_once(*MARKER, expected_status=None) == []


@pytest.mark.xfail(strict=True, reason="a sidecar that changes after its snapshot causes no second push")
def test_sidecar_of_the_previous_save_is_replaced_once_it_is_rewritten(training):
    training.write_files("current", {"progress.json": b"1"})
    save_marked(training, "current")
    training.watch_once(*MARKER)
    training.write_files("current", {"progress.json": b"2"})
    training.watch_once(*MARKER)
    assert (training.list_archived_paths()[-1] / "progress.json").read_text() == "2"
