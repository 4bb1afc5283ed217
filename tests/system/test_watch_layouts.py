"""obt watch with copies, exports and files that a job adds to a framework's save."""

import json
import os
import pickle
import subprocess
import time

import pytest
from lab_support import wait_until
from test_watch_commits import SECOND_SAVE_BYTES, run_shell, write_old_file
from test_watch_rules import DEEPSPEED, HUGGING_FACE, MARKER, save_deepspeed, save_hugging_face
from watch_support import SAFETENSORS_BYTES, TORCH_BYTES, create_torch_bytes, read_torch_state

DCP = ("--framework", "dcp")
TRACKER = ("--marker", "../latest")
DATA_FILE_NAMES = ["__0_0.distcp", "__1_0.distcp"]
FILE_CLOCK_EPOCH_S = 6_437_664_000  # Of std::chrono::file_clock in libstdc++.


def save_dcp(training, step, time_s):
    write_old_file(training, "current/__0_0.distcp", create_torch_bytes(step=step), time_s)
    write_old_file(training, "current/__1_0.distcp", create_torch_bytes(step=step), time_s)
    write_old_file(training, "current/.metadata", b"0", time_s)


def write_ema_file(training, step, time_s):
    write_old_file(training, "current/ema.pt", create_torch_bytes(step=step), time_s)


def list_archived_steps(training):
    return [
        tuple(read_torch_state(path / name)["step"] for name in ("__0_0.distcp", "ema.pt"))
        for path in training.list_archived_paths()
    ]


def push_save_with_ema_file(training, start_time_s):
    save_dcp(training, 1, start_time_s)
    write_ema_file(training, 1, start_time_s + 1)
    assert training.watch_once(*DCP) == ["current"]


@pytest.mark.parametrize("is_previous_save_pushed", [False, True])
def test_rewrite_of_a_stale_tensor_file_causes_one_more_push(training, is_previous_save_pushed):
    start_time_s = time.time() - 1000
    if is_previous_save_pushed:
        push_save_with_ema_file(training, start_time_s)
    else:
        write_ema_file(training, 1, start_time_s)
    save_dcp(training, 2, start_time_s + 600)
    assert training.watch_once(*DCP) == ["current"]
    assert "ema.pt, which may be from an earlier save" in training.messages
    write_ema_file(training, 2, start_time_s + 610)
    assert training.watch_once(*DCP) == ["current"]
    assert training.watch_once(*DCP) == []
    assert list_archived_steps(training)[-1] == (2, 2)


def test_stale_tensor_file_does_not_commit_an_overwrite(training):
    start_time_s = time.time() - 1000
    push_save_with_ema_file(training, start_time_s)
    save_dcp(training, 2, start_time_s + 600)
    assert training.watch_once(*DCP) == ["current"]
    write_ema_file(training, 2, start_time_s + 610)
    write_old_file(training, "current/__0_0.distcp", SECOND_SAVE_BYTES, start_time_s + 620)
    assert training.watch_once(*DCP, expected_status=5) == []


def test_tensor_file_that_begins_each_save_is_not_stale(training):
    start_time_s = time.time() - 1000
    for step in (1, 2):
        write_ema_file(training, step, start_time_s + 20 * step - 2)
        save_dcp(training, step, start_time_s + 20 * step)
        assert training.watch_once(*DCP) == ["current"]
    write_ema_file(training, 3, start_time_s + 58)
    assert training.watch_once(*DCP, expected_status=5) == []


def test_tensor_file_that_begins_each_save_from_the_second_is_not_stale(training):
    start_time_s = time.time() - 1000
    save_dcp(training, 1, start_time_s + 20)
    assert training.watch_once(*DCP) == ["current"]
    write_ema_file(training, 2, start_time_s + 37)
    training.watch_once(*DCP, expected_status=None)  # A new file looks like an addition to the first save.
    for step in (2, 3):
        save_dcp(training, step, start_time_s + 20 * step)
        assert training.watch_once(*DCP) == ["current"]
        write_ema_file(training, step + 1, start_time_s + 20 * step + 17)
        assert training.watch_once(*DCP, expected_status=5) == []


def test_identical_sidecar_does_not_hide_the_rewrite_of_a_stale_tensor_file(training):
    start_time_s = time.time() - 1000
    write_old_file(training, "current/config.json", b"{}", start_time_s + 1)
    push_save_with_ema_file(training, start_time_s)
    save_dcp(training, 2, start_time_s + 600)
    assert training.watch_once(*DCP) == ["current"]
    write_old_file(training, "current/config.json", b"{}", start_time_s + 617)
    assert training.watch_once(*DCP) == []
    write_ema_file(training, 2, start_time_s + 621)
    assert training.watch_once(*DCP) == ["current"]
    assert list_archived_steps(training)[-1] == (2, 2)


def test_tensor_file_of_a_save_without_a_record_is_stale(training):
    start_time_s = time.time() - 1000
    push_save_with_ema_file(training, start_time_s)
    write_ema_file(training, 2, start_time_s + 303)
    save_dcp(training, 3, start_time_s + 600)
    assert training.watch_once(*DCP) == ["current"]
    write_ema_file(training, 3, start_time_s + 603)
    assert training.watch_once(*DCP) == ["current"]
    assert list_archived_steps(training)[-1] == (3, 3)


def test_late_rewrite_of_a_stale_tensor_file_gives_status_5(training):
    start_time_s = time.time() - 1000
    push_save_with_ema_file(training, start_time_s)
    save_dcp(training, 2, start_time_s + 100)
    assert training.watch_once(*DCP) == ["current"]
    write_ema_file(training, 2, start_time_s + 190)
    assert training.watch_once(*DCP, expected_status=5) == []
    assert "touch .metadata" in training.messages


@pytest.mark.parametrize(
    "is_converted_before_next_save",
    [True, pytest.param(False, marks=pytest.mark.xfail(strict=True, reason="version 2 records no layout"))],
)
def test_tensor_file_follows_each_marker_after_an_upgrade(training, is_converted_before_next_save):
    start_time_s = int(time.time()) - 1000
    save_dcp(training, 1, start_time_s)
    write_ema_file(training, 1, start_time_s + 3)
    write_time_ns = (start_time_s + 3 - FILE_CLOCK_EPOCH_S) * 10**9
    state_text = f"obt-watch-state 2\nwatch-0\nwritten {write_time_ns} current\n"
    training.write_files("", {".obt-watch-s": state_text.encode()})
    if is_converted_before_next_save:
        assert training.watch_once(*DCP) == []
    training.write_files("current", dict.fromkeys(DATA_FILE_NAMES, SECOND_SAVE_BYTES))
    training.write_files("current", {".metadata": b"0"})
    time.sleep(2.1)  # An earlier rewrite counts as an addition.
    training.write_files("current", {"ema.pt": SECOND_SAVE_BYTES})
    assert training.watch_once(*DCP, expected_status=None) == ["current"]


def test_running_watcher_awaits_the_rewrite_of_a_stale_tensor_file(training):
    start_time_s = time.time() - 1000
    push_save_with_ema_file(training, start_time_s)
    save_dcp(training, 2, start_time_s + 500)
    assert training.watch_once(*DCP) == ["current"]
    write_ema_file(training, 2, start_time_s + 503)
    assert training.watch_once(*DCP) == ["current"]
    with training.run_watcher(*DCP):
        start_time_s = time.time()
        training.write_files("current", dict.fromkeys(DATA_FILE_NAMES, create_torch_bytes(step=3)))
        training.write_files("current", {".metadata": b"0"})
        time.sleep(3)  # Longer than the settle time.
        training.write_files("current", {"ema.pt": create_torch_bytes(step=3)})
        is_timeout_expired = time.time() - start_time_s >= 15
        wait_until(lambda: list_archived_steps(training)[-1] == (3, 3))
    assert list_archived_steps(training)[2:] == [(2, 2), (3, 3)] or is_timeout_expired


@pytest.mark.parametrize(
    ("arguments", "commit_command", "chmod_command"),
    [
        (TRACKER, "mv .save current && echo current > latest", "chmod a+rX *"),
        (MARKER, "touch .save/DONE && sleep 0.1 && cp -a .save current", "chmod -R a+rX ."),
        (MARKER, "mv .save current && touch current/DONE", "chmod a+r current/DONE"),
    ],
)
def test_chmod_does_not_make_the_recorded_marker_a_copy(training, arguments, commit_command, chmod_command):
    training.write_files(".save", {"model.pt": TORCH_BYTES, "progress.json": b"1"})
    run_shell(training, commit_command)
    if arguments == TRACKER:  # The tracker is nearer to this save than to the overwrite.
        os.utime(training.path / "latest", ns=((training.path / "current/model.pt").stat().st_mtime_ns,) * 2)
    assert training.watch_once(*arguments) == ["current"]
    training.write_files("current", {"model.pt": SECOND_SAVE_BYTES})
    run_shell(training, chmod_command)
    assert training.watch_once(*arguments, expected_status=5) == []


def test_rollback_of_a_final_model_is_no_step_of_the_clock(training):
    weights = {f"model-{index}-of-2.safetensors": SAFETENSORS_BYTES for index in (1, 2)}
    for name, content in weights.items():
        training.write_files("final", {name: content})
    training.write_files("final", {"model.safetensors.index.json": b"{}", "training_args.bin": TORCH_BYTES})
    run_shell(training, "cp -a final ../backup")
    for name, content in weights.items():
        training.write_files("final", {name: content[:-1] + b"2"})
    training.write_files("final", {"model.safetensors.index.json": b"{}"})
    assert training.watch_once(*HUGGING_FACE) == ["final"]
    run_shell(training, "cp -p ../backup/model-2-of-2.safetensors final")
    assert training.watch_once(*HUGGING_FACE, expected_status=5) == []


def test_temporary_file_of_rsync_delays_the_push_until_its_target_arrives(training):
    for name in ("DONE", "ema.pt"):
        write_old_file(training, f"step-1/{name}", TORCH_BYTES)
    training.write_files("step-1", {".model.pt.Ab12Cd": TORCH_BYTES[:10]})
    assert training.watch_once(*MARKER, expected_status=5) == []
    assert "the copy of model.pt has not ended" in training.messages
    write_old_file(training, "step-1/model.pt", TORCH_BYTES)
    assert training.watch_once(*MARKER) == ["step-1"]


@pytest.mark.xfail(strict=True, reason="its files equal those of a whole copy of a smaller checkpoint")
def test_interrupted_rsync_that_sent_the_marker_first_is_not_pushed(training):
    for name in ("DONE", "ema.pt"):
        write_old_file(training, f"step-1/{name}", TORCH_BYTES)
    training.write_files("step-1", {".model.pt.Ab12Cd": TORCH_BYTES[:10]})
    (training.path / "step-1/.model.pt.Ab12Cd").unlink()  # As rsync does on SIGINT.
    assert training.watch_once(*MARKER, expected_status=None) == []


@pytest.mark.parametrize("file_name", ["metadata", "_ROOT_METADATA"])
def test_root_metadata_of_orbax_is_no_checkpoint(training, file_name):
    marker = {"_CHECKPOINT_METADATA": b'{"commit_timestamp_nsecs": 5}'}
    training.write_files("metadata", {file_name: b"{}", **marker})
    training.write_files("1", {"metadata/metadata": b"{}", "state/array": b"0", **marker})
    training.write_files("run/metadata", {"state/array": b"1", **marker})
    assert training.watch_once("--framework", "orbax") == ["1", "run--metadata"]


def test_hidden_checksum_and_status_files_delay_no_push(training):
    training.write_files("step-1", {"model.pt": TORCH_BYTES, "DONE": b""})
    training.write_files("step-1", {".model.pt.sha256": b"0"})
    command = ["sh", "-c", "while :; do echo 1 >> .run.status; sleep 0.1; done"]
    with subprocess.Popen(command, cwd=training.path / "step-1") as job:
        try:
            assert training.watch_once(*MARKER) == ["step-1"]
        finally:
            job.kill()


def test_copied_dcp_checkpoint_waits_for_the_files_that_its_metadata_names(training):
    write_old_file(training, "step-1/.metadata", pickle.dumps(DATA_FILE_NAMES))
    for name in DATA_FILE_NAMES:
        assert training.watch_once(*DCP) == []
        write_old_file(training, f"step-1/{name}", TORCH_BYTES)
    assert training.watch_once(*DCP) == ["step-1"]


@pytest.mark.parametrize("name_format", ["global_step_{}", "step-{:05}", "iter_{}", "{}.ckpt"])
def test_tracker_with_a_step_finds_any_series(training, name_format):
    for step in (10, 20):
        training.write_files(f"samples-{step}", {"1.png": bytes(10_000), "logits.pt": b"1"})
        training.write_files(name_format.format(step), {"actor/model.pt": create_torch_bytes(step=step)})
        training.write_files("", {"latest": f"{step}\n".encode()})
    training.write_files(name_format.format(120), {"actor/model.pt": TORCH_BYTES})
    assert training.watch_once(*TRACKER) == [name_format.format(step) for step in (10, 20)]


@pytest.mark.parametrize("directory", ["", "final"])
@pytest.mark.parametrize("arguments", [HUGGING_FACE, DEEPSPEED])
def test_model_without_a_marker_is_named_and_gives_status_5(training, arguments, directory):
    if arguments == HUGGING_FACE:
        save_hugging_face(training, "checkpoint-1", 2, "first")
    else:
        save_deepspeed(training, "checkpoint-1", dp_world_size=1, mp_world_size=1)
    training.write_files(directory, {"config.json": b"{}", "model.safetensors": SAFETENSORS_BYTES})
    assert training.watch_once(*arguments, expected_status=5) == ["checkpoint-1"]
    assert "model.safetensors is not pushed" in training.messages


def test_members_of_a_final_model_and_a_download_cache_give_status_0(training):
    training.write_files("cache/blobs", {"0a": SAFETENSORS_BYTES})
    run_shell(training, "mkdir cache/snapshot && ln -s ../blobs/0a cache/snapshot/model.safetensors")
    for name in ("model.safetensors", "second/adapter_model.safetensors", "training_args.bin"):
        training.write_files("final", {name: TORCH_BYTES if name.endswith(".bin") else SAFETENSORS_BYTES})
    assert training.watch_once(*HUGGING_FACE) == ["final"]
    assert "second" not in training.messages


def test_checkpoints_below_temporary_names_are_pushed_or_named(training):
    for name in ("tmp_trainer", "tmp-run"):
        save_hugging_face(training, f"{name}/checkpoint-1", 2, name)
    assert training.watch_once(*HUGGING_FACE) == ["tmp_trainer--checkpoint-1"]
    assert "tmp-run is not pushed" in training.messages


def test_index_that_an_unsharded_save_has_left_is_ignored(training):
    index = json.dumps({"weight_map": {"weight": "model-1-of-2.safetensors"}}).encode()
    training.write_files("final", {"model.safetensors.index.json": index})
    training.write_files("final", {"model.safetensors": SAFETENSORS_BYTES, "training_args.bin": TORCH_BYTES})
    assert training.watch_once(*HUGGING_FACE) == ["final"]


def test_small_binary_file_is_no_truncated_pickle(training):
    training.write_files("step-1", {"step.bin": (640).to_bytes(8, "little"), "DONE": b""})
    assert training.watch_once(*MARKER) == ["step-1"]


def test_edit_of_an_older_marker_does_not_reorder_checkpoints(training):
    names = ["checkpoint-1", "checkpoint-2", "checkpoint-10"]
    for name in names:
        save_hugging_face(training, name, 2, name)
    for name in sorted(names):
        training.write_files(name, {"trainer_state.json": b'{"save_steps": 2}'})
    assert training.watch_once(*HUGGING_FACE) == names


def test_copy_whose_marker_precedes_a_framework_file_gives_status_5(training):
    for name in ("optimizer.pt", "trainer_state.json", "training_args.bin"):
        training.write_files("checkpoint-1", {name: b"{}" if name.endswith(".json") else TORCH_BYTES})
    assert training.watch_once(*HUGGING_FACE, expected_status=5) == []
    assert "touch trainer_state.json" in training.messages


def test_first_scan_after_the_rewrite_of_a_job_file_gives_status_5(training):
    training.write_files("current", {"ema.pt": TORCH_BYTES})
    training.write_files("current", dict.fromkeys(DATA_FILE_NAMES, TORCH_BYTES))
    training.write_files("current", {".metadata": b"0"})
    time.sleep(2.1)  # An earlier rewrite counts as an addition.
    training.write_files("current", {"ema.pt": SECOND_SAVE_BYTES})
    assert training.watch_once(*DCP, expected_status=5) == []
    run_shell(training, "touch current/.metadata")
    assert training.watch_once(*DCP) == ["current"]


@pytest.mark.parametrize(
    "save_offsets_s",
    [
        pytest.param((100, 200, 207), id="one early save"),
        pytest.param(
            (100, 107, 114),
            id="two early saves",
            marks=pytest.mark.xfail(strict=True, reason="its timestamps fit a job that begins with ema.pt"),
        ),
    ],
)
def test_tensor_file_stays_stale_in_an_early_save(training, save_offsets_s):
    start_time_s = time.time() - 1000
    push_save_with_ema_file(training, start_time_s)
    for step, offset_s in enumerate(save_offsets_s, 2):
        save_dcp(training, step, start_time_s + offset_s)
        assert training.watch_once(*DCP) == ["current"]
        write_ema_file(training, step, start_time_s + offset_s + 5)
        assert training.watch_once(*DCP, expected_status=None) == ["current"]
    assert list_archived_steps(training)[-1] == (4, 4)


def test_tensor_file_that_begins_each_save_stops_being_stale_after_a_slow_save(training):
    start_time_s = time.time() - 1000
    for step, (ema_offset_s, save_offset_s) in enumerate([(0, 3), (14, 17), (28, 41), (52, 55), (66, 69)], 1):
        write_ema_file(training, step, start_time_s + ema_offset_s)
        training.watch_once(*DCP, expected_status=None)
        save_dcp(training, step, start_time_s + save_offset_s)
        assert training.watch_once(*DCP) == ["current"]
    write_ema_file(training, 6, start_time_s + 80)
    assert training.watch_once(*DCP, expected_status=5) == []


@pytest.mark.xfail(strict=True, reason="its timestamps fit a job that ends each save with ema.pt")
def test_crash_soon_after_a_slow_save_leaves_a_whole_checkpoint(training):
    start_time_s = time.time() - 1000
    for step, (ema_offset_s, save_offset_s) in enumerate([(0, 1), (7, 21), (27, 28)], 1):
        write_ema_file(training, step, start_time_s + ema_offset_s)
        training.watch_once(*DCP, expected_status=None)
        save_dcp(training, step, start_time_s + save_offset_s)
        training.watch_once(*DCP, expected_status=None)
    write_ema_file(training, 4, start_time_s + 34)
    training.watch_once(*DCP, expected_status=None)
    assert list_archived_steps(training)[-1] == (3, 3)


def test_each_rewrite_in_an_older_archived_checkpoint_gives_status_5_once(training):
    start_time_s = time.time() - 1000
    for step in (1, 2):
        for name in (*DATA_FILE_NAMES, "eval.pt", ".metadata"):
            content = b"0" if name == ".metadata" else create_torch_bytes(step=step)
            write_old_file(training, f"step-{step}/{name}", content, start_time_s + 100 * step)
    assert training.watch_once(*DCP) == ["step-1", "step-2"]
    for offset_s in (300, 400):
        write_old_file(training, "step-1/eval.pt", SECOND_SAVE_BYTES, start_time_s + offset_s)
        for status in (5, 0):
            assert training.watch_once(*DCP, expected_status=status) == []
            assert "eval.pt" in training.messages
    write_old_file(training, "step-2/eval.pt", SECOND_SAVE_BYTES, start_time_s + 500)
    for _ in range(2):
        assert training.watch_once(*DCP, expected_status=5) == []
