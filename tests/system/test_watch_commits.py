"""What obt watch takes as evidence that a save has finished."""

import hashlib
import os
import pickle
import shutil
import struct
import subprocess
import time

import pytest
from lab_support import wait_until
from test_watch_rules import (
    DEEPSPEED,
    HUGGING_FACE,
    MARKER,
    replace_file,
    save_deepspeed,
    save_hugging_face,
    save_marked,
)
from watch_support import (
    SAFETENSORS_BYTES,
    TIMESTAMP_RESOLUTION_S,
    TORCH_BYTES,
    create_torch_bytes,
    read_birth_time_ns,
)

SECOND_SAVE_BYTES = create_torch_bytes(label="second")


def run_shell(training, command):
    training.path.mkdir(exist_ok=True)
    time.sleep(TIMESTAMP_RESOLUTION_S)
    subprocess.run(command, shell=True, cwd=training.path, check=True)


def write_old_file(training, name, content, time_s=1000):
    training.write_files("", {name: content})
    os.utime(training.path / name, (time_s, time_s))


@pytest.mark.parametrize(
    "command",
    [
        "chmod a+r current/*",
        "chmod a+r current/DONE",
        "cp -al . ../snapshot",
        "chmod -R a+rX . && touch current/train.log",
    ],
)
@pytest.mark.parametrize("is_pushed", [False, True])
def test_ctime_does_not_finish_a_crashed_overwrite_of_a_restored_checkpoint(training, command, is_pushed):
    training.path.mkdir()
    save_marked(training, "../backup", "first")
    run_shell(training, "cp -a ../backup current")
    if is_pushed:
        assert training.watch_once(*MARKER) == ["current"]
    training.write_files("current", {"resume.log": b""})
    training.write_files("current", {"model.pt": SECOND_SAVE_BYTES})
    run_shell(training, command)
    assert training.watch_once(*MARKER, expected_status=5) == []
    assert "model.pt was written after DONE" in training.messages


def test_ctime_of_a_restored_tracker_does_not_finish_a_crashed_overwrite(training):
    training.write_files("tag", {"model.pt": TORCH_BYTES, "optimizer.pt": TORCH_BYTES})
    write_old_file(training, "latest", b"tag")
    training.write_files("tag", {"model.pt": SECOND_SAVE_BYTES})
    run_shell(training, "chmod -R a+rX .")
    assert training.watch_once("--marker", "../latest", expected_status=5) == []


def test_hard_link_snapshot_does_not_reorder_checkpoints(training):
    training.path.mkdir()
    for step in "12":
        save_hugging_face(training, f"../{step}", 2, step)
        shutil.copytree(training.path / f"../{step}", training.path / f"checkpoint-{step}")
    training.write_files("checkpoint-1", {"predictions.pt": TORCH_BYTES})
    run_shell(training, "cp -al . ../snapshot")
    assert training.watch_once(*HUGGING_FACE) == ["checkpoint-1", "checkpoint-2"]


def test_marker_that_is_copied_over_the_old_one_commits_only_a_whole_save(training, tmp_path):
    (tmp_path / "DONE").write_text("")
    os.utime(tmp_path / "DONE", (1000, 1000))
    for label in ("first", "second"):
        training.write_files(
            "current", dict.fromkeys(("model.pt", "optimizer.pt"), create_torch_bytes(label=label))
        )
        shutil.copy2(tmp_path / "DONE", training.path / "current")
        assert training.watch_once(*MARKER) == ["current"]
    replace_file(training.path / "current/model.pt", create_torch_bytes(label="third"))
    run_shell(training, "chmod a+r current/*")
    assert training.watch_once(*MARKER, expected_status=5) == []


def test_rollback_with_old_times_waits_for_its_marker(training):
    save_marked(training, ".best", "first")
    save_marked(training, "current", "second")
    assert training.watch_once(*MARKER) == ["current"]
    run_shell(training, "cp -p .best/model.pt current")
    assert training.watch_once(*MARKER, expected_status=5) == []
    run_shell(training, "cp -p .best/optimizer.pt current && touch current/DONE")
    assert training.watch_once(*MARKER) == ["current"]


@pytest.mark.xfail(strict=True, reason="its timestamps equal those of a copy that wrote model.pt last")
def test_rename_does_not_finish_an_overwrite_that_recreated_a_file(training):
    save_marked(training, "current", "first")
    (training.path / "current/model.pt").unlink()
    training.write_files("current", {"model.pt": SECOND_SAVE_BYTES})
    run_shell(training, "mv current crashed")
    assert training.watch_once(*MARKER, expected_status=5) == []


@pytest.mark.xfail(strict=True, reason="its timestamps equal those of a copy that wrote model.pt last")
def test_rename_to_a_numbered_name_does_not_finish_an_immediate_overwrite(training):
    save_marked(training, "current", "first")
    (training.path / "current/model.pt").unlink()
    training.write_files("current", {"model.pt": SECOND_SAVE_BYTES})
    run_shell(training, "mv current step-1")
    assert training.watch_once(*MARKER, expected_status=None) == []


def test_log_does_not_connect_an_overwrite_to_the_marker(training):
    save_marked(training, "current", "first")
    run_shell(training, "(echo; sleep 5.2; rm current/model.pt) > current/train.log")
    training.write_files("current", {"model.pt": SECOND_SAVE_BYTES, "train.log": b"crashed"})
    run_shell(training, "mv current step-1")
    assert training.watch_once(*MARKER, expected_status=5) == []


def test_rename_that_the_watcher_sees_commits_a_parallel_copy(training):
    for contents in ({"model.pt": b""}, {"DONE": b""}, {"model.pt": TORCH_BYTES}):
        training.write_files("tmp-step", contents)
    with training.run_watcher(*MARKER) as read_log:
        wait_until(lambda: "tmp-step is not pushed" in read_log())
        run_shell(training, "mv tmp-step best && chmod -R a+rX best")
        wait_until(training.list_archived_paths)
    assert [path.name for path in training.list_archived_paths()] == ["best"]


def test_parallel_copy_whose_rename_no_watcher_saw_is_reported_until_its_marker_is_touched(training):
    for contents in ({"model.pt": b""}, {"DONE": b""}, {"model.pt": TORCH_BYTES}):
        training.write_files("tmp-step", contents)
    run_shell(training, "mv tmp-step step-1")
    assert training.watch_once(*MARKER, expected_status=5) == []
    assert "touch DONE" in training.messages
    run_shell(training, "touch step-1/DONE")
    assert training.watch_once(*MARKER) == ["step-1"]


@pytest.mark.parametrize("arguments", [HUGGING_FACE, ("--marker", "trainer_state.json")])
def test_file_that_is_created_in_the_clock_tick_of_the_marker_is_an_addition(training, arguments):
    save_hugging_face(training, "checkpoint-1", 2, "first")
    training.write_files("checkpoint-1", {"ema.pt": b""})
    training.write_files("checkpoint-1", {"ema.pt": TORCH_BYTES})
    birth_time_ns = read_birth_time_ns(training.path / "checkpoint-1/ema.pt")
    os.utime(training.path / "checkpoint-1/trainer_state.json", ns=(birth_time_ns, birth_time_ns))
    assert training.watch_once(*arguments) == ["checkpoint-1"]


@pytest.mark.parametrize(("arguments", "name"), [(DEEPSPEED, "train_state.pt"), (MARKER, "sample.exr")])
def test_file_that_is_rewritten_after_each_marker_stops_no_push(training, arguments, name):
    for label in ("first", "second"):
        if arguments == MARKER:
            save_marked(training, "current", label)
        else:
            save_deepspeed(training, "current", dp_world_size=1, mp_world_size=1, label=label)
        training.write_files("current", {name: create_torch_bytes(label=label)})
        assert training.watch_once(*arguments) == ["current"]


@pytest.mark.parametrize("name", ["pytorch_model.bin", "optimizer.pt"])
def test_file_of_the_trainer_is_no_addition_without_an_older_birth_time(training, name):
    training.write_files("checkpoint-1", {"pytorch_model.bin": TORCH_BYTES})
    save_hugging_face(training, "checkpoint-1", 2, "first")
    replace_file(training.path / "checkpoint-1" / name, SECOND_SAVE_BYTES)
    assert training.watch_once(*HUGGING_FACE, expected_status=5) == []


def test_final_model_whose_weights_are_saved_again_is_pushed(training):
    for contents in (
        {"model.safetensors": b""},
        {"training_args.bin": TORCH_BYTES},
        {"model.safetensors": SAFETENSORS_BYTES},
    ):
        training.write_files("", contents)
    assert training.watch_once(*HUGGING_FACE) == ["final-model"]


def test_shards_that_are_saved_again_wait_for_their_index(training):
    shards = [{f"model-{index}-of-2.safetensors": SAFETENSORS_BYTES} for index in (1, 2)]
    index_file = {"model.safetensors.index.json": b"{}"}
    for contents in (*shards, index_file, {"training_args.bin": TORCH_BYTES}, shards[0]):
        training.write_files("final", contents)
    assert training.watch_once(*HUGGING_FACE) == []
    training.write_files("final", shards[1] | index_file)
    assert training.watch_once(*HUGGING_FACE) == ["final"]


def create_hdf5_bytes(version, is_closed=True):
    """The superblock as h5py writes it, and zeros up to its end address."""
    flags, size_bytes = int(not is_closed), 4096
    if version == 0:
        fields = struct.pack("<5x2Bx2HI3q", 8, 8, 4, 16, flags, 0, -1, size_bytes)
    else:
        fields = struct.pack("<4B3q", version, 8, 8, flags, 0, -1, size_bytes)
    return (b"\x89HDF\r\n\x1a\n" + fields).ljust(size_bytes, b"\0")


def test_truncated_hdf5_numpy_and_message_pack_files_are_not_pushed(training):
    numpy_header = b"{'descr': '<f4', 'fortran_order': False, 'shape': (5, 20), }".ljust(117) + b"\n"
    contents = {
        "a.h5": create_hdf5_bytes(0),
        "b.h5": create_hdf5_bytes(3),
        "c.npy": b"\x93NUMPY\1\0\x76\0" + numpy_header + bytes(400),
        "d.msgpack": b"\x82\xa6params\x81\xa1w\xc8\1\0\1" + bytes(256) + b"\xa4step\xcd\1\0",
    }
    for name, content in contents.items():
        write_old_file(training, name, content)
        for size_bytes in (200, len(content) - 1):
            write_old_file(training, f"{size_bytes}-{name}", content[:size_bytes])
    for version in (0, 3):
        write_old_file(training, f"unclosed-{version}.h5", create_hdf5_bytes(version, is_closed=False))
    assert training.watch_once("--pattern", "*") == list(contents)


def test_short_file_of_an_unknown_format_becomes_latest_only_if_its_size_repeats(training):
    for step, size_bytes in enumerate((5000, 5000, 2000, 3000, 3000, 3000)):
        write_old_file(training, f"{step}.state", str(step).encode() * size_bytes, 1000 + step)
        assert training.watch_once("--pattern", "*.state", expected_status=5 if step in (2, 3) else 0) == [
            f"{step}.state"
        ]
    assert [path.stem for path in training.list_archived_paths()] == ["0", "1", "4", "5"]
    assert [path.stem for path in training.list_archived_paths("s.late")] == ["2", "3"]


def test_version_3_state_is_read(training):
    save_marked(training, "step-1")
    assert training.watch_once(*MARKER) == ["step-1"]
    path = training.path / ".obt-watch-s"
    _, *lines, record = path.read_text().splitlines()
    *fields, _, name = record.split()
    path.write_text("\n".join(["obt-watch-state 3", *lines, " ".join([*fields, name]), ""]))
    assert training.watch_once(*MARKER) == []


def test_version_3_record_that_counts_media_as_state_is_converted(training):
    for name in ("step-1", "step-2"):
        training.write_files(name, {"sample.raw": b"audio"})
        save_marked(training, name)
    assert training.watch_once(*MARKER) == ["step-1", "step-2"]
    # Version 3 recorded sample.wav as this version records sample.raw.
    state_path = training.path / ".obt-watch-s"
    lines = ["obt-watch-state 3"]
    for line in state_path.read_text().splitlines()[-2:]:
        *fields, _, name = line.split()
        directory = training.path / name
        (directory / "sample.raw").rename(directory / "sample.wav")
        epoch_offset_ns = int(fields[8]) - (directory / "optimizer.pt").stat().st_mtime_ns
        text = "".join(
            f"{path.name}//{path.stat().st_size}/{path.stat().st_mtime_ns + epoch_offset_ns}/"
            for path in sorted(directory.glob("*.*"))
        )
        fields[2] = hashlib.sha256(text.encode()).hexdigest()[:32]
        lines.append(" ".join([*fields, name]))
    state_path.write_text("\n".join([*lines, ""]))
    run_shell(training, "cp -r step-1 best && touch best/DONE")
    assert training.watch_once(*MARKER) == ["best"]
    assert [path.name for path in training.list_archived_paths()] == ["step-1", "step-2"]


@pytest.mark.parametrize(
    "weights", [{"model.safetensors": SAFETENSORS_BYTES}, {"pytorch_model_fsdp.bin": TORCH_BYTES}]
)
def test_export_of_a_trainer_callback_is_an_addition(training, weights):
    training.write_files("checkpoint-1", weights)
    save_hugging_face(training, "checkpoint-1", 2, "first")
    training.write_files("checkpoint-1", {"pytorch_model.bin": TORCH_BYTES})
    assert training.watch_once(*HUGGING_FACE) == ["checkpoint-1"]


def test_copy_that_is_renamed_to_a_name_without_a_number_is_pushed(training):
    for name in ("ema.pt", "DONE", "model.pt"):
        training.write_files("tmp-last", {name: TORCH_BYTES})
    run_shell(training, "mv tmp-last last")
    assert training.watch_once(*MARKER) == ["last"]


def test_renamed_marker_commits_although_another_file_follows_it(training):
    training.write_files("step-1", {"RUNNING": b""})
    training.write_files("step-1", {"model.pkl": pickle.dumps(1)})
    for name in ("model.pt", "RUNNING", "rng_state.pth"):
        training.write_files("current", {name: TORCH_BYTES})
    for name in ("step-1", "current"):
        run_shell(training, f"mv {name}/RUNNING {name}/DONE")
        run_shell(training, f"echo 1 > {name}/eval.json")
    assert training.watch_once(*MARKER) == ["step-1", "current"]


@pytest.mark.parametrize("suffix", ["", ".tmp"])
def test_copied_marker_commits_pickles_and_renamed_files(training, suffix):
    write_old_file(training, ".marker", b"")
    for label in ("first", "second"):
        contents = {"model.pt": create_torch_bytes(label=label), "sampler.pkl": pickle.dumps(label)}
        training.write_files("current", {name + suffix: content for name, content in contents.items()})
        for path in list(training.path.glob("current/*.tmp")):
            path.replace(path.with_suffix(""))
        run_shell(training, "cp -p .marker current/DONE")
        assert training.watch_once(*MARKER) == ["current"]


def test_tracker_that_is_copied_over_the_old_one_commits_a_new_directory(training):
    for step in "12":
        write_old_file(training, ".tracker", f"step-{step}".encode())
        training.write_files(f"step-{step}", {"model.pt": create_torch_bytes(label=step)})
        run_shell(training, "cp -p .tracker latest")
        assert training.watch_once("--marker", "../latest") == [f"step-{step}"]


def test_chmod_does_not_finish_an_overwrite_of_the_only_state_file(training):
    training.write_files("current", {"model.pt": TORCH_BYTES, "progress.json": b"1", "DONE": b""})
    assert training.watch_once(*MARKER) == ["current"]
    training.write_files("current", {"model.pt": SECOND_SAVE_BYTES})
    run_shell(training, "chmod -R a+rX .")
    assert training.watch_once(*MARKER, expected_status=5) == []
    assert "touch DONE" in training.messages


def test_preallocated_weights_do_not_commit_a_final_model(training):
    training.write_files("", {"model.safetensors": SAFETENSORS_BYTES, "training_args.bin": TORCH_BYTES})
    header = b'{"weight": {"dtype": "U8", "shape": [4000000], "data_offsets": [0, 4000000]}}'
    content = struct.pack("<Q", len(header)) + header
    training.write_files("", {"model.safetensors": content})
    os.truncate(training.path / "model.safetensors", len(content) + 4_000_000)
    assert training.watch_once(*HUGGING_FACE, expected_status=None) == []
    assert "model.safetensors was written after training_args.bin" in training.messages


def test_short_pickle_with_its_stop_opcode_is_not_late(training):
    for rank, size_bytes in enumerate((5000, 5000, 3000)):
        write_old_file(training, f"rank{rank}.pkl", pickle.dumps(os.urandom(size_bytes)), 1000 + rank)
    training.watch_once("--pattern", "*.pkl")
    assert len(training.list_archived_paths()) == 3


def test_size_close_to_any_earlier_one_of_the_series_is_not_late(training):
    for step, size_bytes in enumerate((3000, 5000, 5000, 3010)):
        write_old_file(training, f"{step}.state", str(step).encode() * size_bytes, 1000 + step)
    training.watch_once("--pattern", "*.state")
    assert len(training.list_archived_paths()) == 4


def test_save_after_a_backward_step_of_the_clock_is_pushed(training):
    save_marked(training, "current", "first")
    assert training.watch_once(*MARKER) == ["current"]
    path = training.path / ".obt-watch-s"
    *lines, record = path.read_text().splitlines()
    fields = record.split()
    fields[7:10] = [str(int(time_ns) + 600 * 10**9) for time_ns in fields[7:10]]
    path.write_text("\n".join([*lines, " ".join(fields), ""]))
    save_marked(training, "current", "second")
    assert training.watch_once(*MARKER) == ["current"]
