"""obt watch beside the other files that a job writes."""

import os
import sqlite3
import subprocess
import time
from contextlib import closing

import pytest
from lab_support import wait_until
from test_watch_rules import HUGGING_FACE, MARKER, replace_file, run_without_capabilities, save_marked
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


def set_write_times(training, names, time_s):
    for name in names:
        os.utime(training.path / "current" / name, (time_s, time_s))


def save_at_time(training, label, time_s):
    save_marked(training, "current", label)
    set_write_times(training, ("model.pt", "optimizer.pt", "DONE"), time_s)


def write_sidecar_at_time(training, name, content, time_s):
    training.write_files("current", {name: content})
    set_write_times(training, [name], time_s)


def list_archived_texts(training, name="progress.json"):
    return [(path / name).read_text() for path in training.list_archived_paths()]


@pytest.mark.parametrize("name", ["progress.json", "step.txt"])
@pytest.mark.parametrize("is_previous_save_pushed", [False, True])
def test_rewrite_of_a_stale_sidecar_causes_one_more_push(training, name, is_previous_save_pushed):
    start_time_s = time.time() - 1000
    save_at_time(training, "first", start_time_s)
    write_sidecar_at_time(training, name, b"1", start_time_s + 3)
    if is_previous_save_pushed:
        assert training.watch_once(*MARKER) == ["current"]
    save_at_time(training, "second", start_time_s + 600)
    assert training.watch_once(*MARKER) == ["current"]
    write_sidecar_at_time(training, name, b"2", start_time_s + 603)
    assert training.watch_once(*MARKER) == ["current"]
    write_sidecar_at_time(training, name, b"3", start_time_s + 606)
    assert training.watch_once(*MARKER) == []
    assert list_archived_texts(training, name)[-2:] == ["1", "2"]


@pytest.mark.parametrize(
    ("write_offset_s", "rewrite_offset_s", "content"),
    [
        pytest.param(599, 603, b"2", id="first file of each save, or a status file"),
        pytest.param(300, 603, b"2", id="written between the saves"),
        pytest.param(3, 900, b"2", id="rewritten long after the save"),
        pytest.param(3, 603, b"1", id="same content"),
    ],
)
def test_other_rewrites_of_a_sidecar_cause_no_push(training, write_offset_s, rewrite_offset_s, content):
    start_time_s = time.time() - 1000
    save_at_time(training, "first", start_time_s)
    assert training.watch_once(*MARKER) == ["current"]
    write_sidecar_at_time(training, "progress.json", b"1", start_time_s + write_offset_s)
    save_at_time(training, "second", start_time_s + 600)
    assert training.watch_once(*MARKER) == ["current"]
    write_sidecar_at_time(training, "progress.json", content, start_time_s + rewrite_offset_s)
    assert training.watch_once(*MARKER) == []


def push_save_with_late_sidecar(training):
    start_time_s = time.time() - 1000
    save_at_time(training, "first", start_time_s)
    write_sidecar_at_time(training, "progress.json", b"1", start_time_s + 3)
    assert training.watch_once(*MARKER) == ["current"]


def push_two_saves_with_late_sidecar(training):
    push_save_with_late_sidecar(training)
    save_time_s = time.time() - 500
    save_at_time(training, "other", save_time_s)
    assert training.watch_once(*MARKER) == ["current"]
    write_sidecar_at_time(training, "progress.json", b"1", save_time_s + 3)
    assert training.watch_once(*MARKER) == []


def test_running_watcher_awaits_the_rewrite_of_a_stale_sidecar(training):
    push_two_saves_with_late_sidecar(training)
    with training.run_watcher(*MARKER):
        start_time_s = time.time()
        save_marked(training, "current", "second")
        time.sleep(3)  # Longer than the settle time.
        replace_file(training.path / "current/progress.json", b"2")
        is_timeout_expired = time.time() - start_time_s >= 15
        wait_until(lambda: list_archived_texts(training)[-1] == "2")
    assert list_archived_texts(training) == ["1", "1", "2"] or is_timeout_expired


def test_wait_for_a_stale_sidecar_has_a_timeout(training):
    push_two_saves_with_late_sidecar(training)
    with training.run_watcher(*MARKER) as read_output:
        save_marked(training, "current", "second")
        wait_until(lambda: "is pushed with progress.json" in read_output())
    assert list_archived_texts(training) == ["1", "1", "1"]


def test_sidecar_that_has_followed_only_one_save_is_not_awaited(training):
    push_save_with_late_sidecar(training)
    save_marked(training, "current", "second")
    with training.run_watcher(*MARKER) as read_output:
        wait_until(lambda: "is pushed with progress.json" in read_output())
    assert "waits for a rewrite" not in read_output()


@pytest.mark.parametrize("name", ["ema.pt", "rank1.pt"])
def test_tensor_file_is_pushed_after_an_identical_rewrite_of_a_stale_sidecar(training, name):
    start_time_s = time.time() - 1000
    training.write_files("earlier", {"model.pt": TORCH_BYTES, "DONE": b""})
    for path in (training.path / "earlier").iterdir():
        os.utime(path, (start_time_s, start_time_s))
    write_sidecar_at_time(training, "config.json", b"{}", start_time_s + 500)
    write_sidecar_at_time(training, "rank0.pt", TORCH_BYTES, start_time_s + 600)
    write_sidecar_at_time(training, "DONE", b"", start_time_s + 600)
    assert training.watch_once(*MARKER) == ["earlier", "current"]
    write_sidecar_at_time(training, "config.json", b"{}", start_time_s + 602)
    assert training.watch_once(*MARKER) == []
    write_sidecar_at_time(training, name, TORCH_BYTES, start_time_s + 606)
    assert training.watch_once(*MARKER) == ["current"]
    assert (training.list_archived_paths()[-1] / name).exists()


def test_stale_sidecar_whose_replacement_precedes_a_log_is_recorded_once(training):
    push_save_with_late_sidecar(training)
    save_time_s = time.time() - 500
    save_at_time(training, "second", save_time_s)
    write_sidecar_at_time(training, "train.log", b"saved", save_time_s + 2)
    assert training.watch_once(*MARKER) == ["current"]
    write_sidecar_at_time(training, "progress.json", b"2", save_time_s + 1)
    assert training.watch_once(*MARKER) == ["current"]
    state_text = (training.path / ".obt-watch-s").read_text()
    assert training.watch_once(*MARKER) == []
    assert (training.path / ".obt-watch-s").read_text() == state_text


@pytest.mark.xfail(strict=True, reason="its timestamps equal those of an overwrite that began with that file")
def test_sidecar_of_the_previous_save_is_replaced_once_it_is_rewritten(training):
    training.write_files("current", {"progress.json": b"1"})
    save_marked(training, "current")
    training.watch_once(*MARKER)
    training.write_files("current", {"progress.json": b"2"})
    training.watch_once(*MARKER)
    assert (training.list_archived_paths()[-1] / "progress.json").read_text() == "2"


@pytest.mark.parametrize(
    "is_pushed_while_stale",
    [True, pytest.param(False, marks=pytest.mark.xfail(strict=True, reason="its mtime follows the marker"))],
)
def test_identical_rewrite_of_a_stale_sidecar_does_not_hide_the_next_rewrite(training, is_pushed_while_stale):
    push_save_with_late_sidecar(training)
    save_time_s = time.time() - 500
    save_at_time(training, "second", save_time_s)
    if is_pushed_while_stale:
        assert training.watch_once(*MARKER) == ["current"]
    write_sidecar_at_time(training, "progress.json", b"1", save_time_s + 3)
    assert training.watch_once(*MARKER) == ([] if is_pushed_while_stale else ["current"])
    write_sidecar_at_time(training, "progress.json", b"2", save_time_s + 6)
    assert training.watch_once(*MARKER) == ["current"]
    assert list_archived_texts(training) == ["1", "1", "2"]


def test_sidecar_stays_stale_in_an_early_save(training):
    start_time_s = time.time() - 1000
    for step, offset_s in enumerate((0, 100, 107), 1):
        save_at_time(training, str(step), start_time_s + offset_s)
        assert training.watch_once(*MARKER) == ["current"]
        write_sidecar_at_time(training, "progress.json", str(step).encode(), start_time_s + offset_s + 5)
        training.watch_once(*MARKER)
    assert (training.list_archived_paths()[-1] / "progress.json").read_text() == "3"
