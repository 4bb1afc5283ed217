"""obt watch commits only what a job's files prove, and names the rest."""

import json
import os
import pickle
import shutil
import struct
import subprocess

import pytest
from command_support import list_transfers, read_tree
from lab_support import run_obt, wait_until
from watch_support import SAFETENSORS_BYTES, TORCH_BYTES, create_dcp_metadata, create_torch_bytes

MARKER = ("--marker", "DONE")
HUGGING_FACE = ("--framework", "huggingface")
DCP = ("--framework", "dcp")
DEEPSPEED = ("--framework", "deepspeed")


def save_marked(training, name, **state):
    training.write_files(name, {"model.pt": create_torch_bytes(name=name, **state), "DONE": b""})


def list_pushed_names(training):
    return [transfer["name"] for transfer in list_transfers(training.cluster, "sat-01")]


def test_pushes_each_step_once_in_order_whatever_its_times_and_without_its_state_file(training):
    for name, time_s in (("step-9", 3000), ("step-10", 2000), ("step-11", 4e9)):
        save_marked(training, name)
        for path in (training.path / name).iterdir():
            os.utime(path, (time_s, time_s))
    training.write_files("step-12", {"model.pt": TORCH_BYTES})
    (training.path / "latest").symlink_to("step-11")
    assert training.watch_once(*MARKER) == ["step-9", "step-10", "step-11"]
    assert "step-12 is not finished" in training.messages
    (training.path / ".obt-watch-s").unlink()
    training.watch_once(*MARKER)
    for path in training.path.glob("step-*/*"):
        path.touch()
    assert training.watch_once(*MARKER) == []
    assert list_pushed_names(training) == ["step-9", "step-10", "step-11"]


def test_running_watcher_protects_checkpoints_from_rotation_while_the_node_is_down(training):
    training.cluster.kill_node("sat-01")
    state_path = training.path / ".obt-watch-s"
    expected_trees = []
    with training.run_watcher(*MARKER) as read_output:
        wait_until(lambda: "waiting for" in read_output())
        for step in range(3):
            save_marked(training, f"step-{step}")
            expected_trees.append(read_tree(training.path / f"step-{step}"))
            wait_until(lambda step=step: state_path.exists() and f"step-{step}" in state_path.read_text())
            shutil.rmtree(training.path / f"step-{step}")
        training.cluster.restart_node("sat-01")
        wait_until(lambda: len(list_pushed_names(training)) == 3)
        wait_until(lambda: not list(training.path.glob("*.outbox/entries/*/data")))
        shutil.rmtree(training.path)
        save_marked(training, "step-0", job=2)
        expected_trees.append(read_tree(training.path / "step-0"))
        wait_until(lambda: len(list_pushed_names(training)) == 4)
    assert [read_tree(path) for path in training.list_archived_paths()] == expected_trees


def test_running_watcher_neither_repeats_nor_recreates_anything_while_its_directory_is_cleared(training):
    training.write_files("step-1", {"a.pt": TORCH_BYTES, "b.pt": TORCH_BYTES, "DONE": b""})
    outbox = training.path / ".obt-watch-s.outbox"
    with training.run_watcher(*MARKER) as read_output:
        wait_until(lambda: list_pushed_names(training) and not list(outbox.glob("entries/*/data")))
        (outbox / "lock").unlink()
        (training.path / ".obt-watch-s").unlink()
        (training.path / "step-1/a.pt").unlink()
        for name in ("best", "last"):  # The second message follows a whole scan.
            save_marked(training, name)
            wait_until(lambda name=name: f"{name} is not pushed" in read_output())
        assert not (outbox / "lock").exists()
    assert list_pushed_names(training) == ["step-1"]


def test_full_outbox_delays_or_supersedes(training):
    for step in range(3):
        save_marked(training, f"step-{step}")
    assert training.watch_once(*MARKER, "--limit", 1) == ["step-0", "step-1", "step-2"]
    for step in range(3, 6):
        save_marked(training, f"step-{step}")
    assert training.watch_once(*MARKER, "--limit", 1, "--keep-latest", 1) == ["step-5"]
    assert training.messages.count("superseded") == 2


@pytest.mark.parametrize(
    ("name", "reason"),
    [
        ("last", "its name has no step"),
        ("step-1", "a higher step is already pushed"),
        ("step-2", "its files have changed"),
    ],
)
def test_reused_or_late_name_is_named_with_the_remedy(training, name, reason):
    save_marked(training, "step-2")
    assert training.watch_once(*MARKER) == ["step-2"]
    save_marked(training, name, version=2)
    save_marked(training, "step-3")
    assert training.watch_once(*MARKER, expected_status=5) == ["step-3"]
    assert f"{name} is not pushed: {reason}" in training.messages
    assert "obt commit" in training.messages


@pytest.mark.parametrize("name", ["best-step-2", "backup/step-2"])
def test_copy_is_named(training, name):
    save_marked(training, "step-2")
    shutil.copytree(training.path / "step-2", training.path / name, copy_function=shutil.copyfile)
    assert training.watch_once(*MARKER, "--recursive", expected_status=5) == ["step-2"]
    assert "it is a copy of step-2" in training.messages


def test_rotation_of_a_pushed_checkpoint_is_no_change(training):
    training.write_files("step-1", {"a.pt": TORCH_BYTES, "b.pt": TORCH_BYTES, "DONE": b""})
    assert training.watch_once(*MARKER) == ["step-1"]
    for name in ("a.pt", "DONE"):
        (training.path / "step-1" / name).unlink()
        assert training.watch_once(*MARKER) == []
        assert training.messages == ""


def test_half_deleted_or_half_copied_checkpoint_waits_until_a_sibling_confirms_its_files(training):
    whole = {"model.pt": TORCH_BYTES, "optimizer.pt": TORCH_BYTES, "DONE": b""}
    part = {"model.pt": TORCH_BYTES, "DONE": b""}
    training.write_files("step-1", part)
    training.write_files("step-2", whole)
    assert training.watch_once(*MARKER, expected_status=5) == ["step-2"]
    shutil.rmtree(training.path / "step-1")
    training.write_files("step-3", part)
    assert training.watch_once(*MARKER, expected_status=5) == []
    assert "it lacks optimizer.pt, which step-2 has" in training.messages
    training.write_files("step-4", part)
    assert training.watch_once(*MARKER) == ["step-3", "step-4"]


def test_later_checkpoints_wait_for_an_unreadable_one(training):
    for name in ("step-1", "step-2"):
        save_marked(training, name)
    os.mkfifo(training.path / "step-1/pipe")
    assert training.watch_once(*MARKER, expected_status=1) == []
    assert "pipe" in training.messages
    (training.path / "step-1/pipe").unlink()
    assert training.watch_once(*MARKER) == ["step-1", "step-2"]


def test_temporary_names_open_files_and_partial_copies_wait(training):
    for name in ("tmp-step-5", "7.orbax-checkpoint-tmp", ".step-8", "tmpab12cd34"):
        save_marked(training, name)
    (training.path / "step-7").symlink_to("7.orbax-checkpoint-tmp")
    assert training.watch_once(*MARKER) == []
    path = (training.path / "tmp-step-5").rename(training.path / "step-5")
    with (path / "tokenizer.json").open("w"):
        assert training.watch_once(*MARKER) == []
    (path / ".optimizer.pt.Ab12Cd").touch()
    assert training.watch_once(*MARKER) == []
    (path / ".optimizer.pt.Ab12Cd").unlink()
    training.write_files("step-5", {"DONE": b""})
    assert training.watch_once(*MARKER) == ["step-5"]


def test_hugging_face_checkpoint_needs_every_shard_and_rank_and_a_final_model_is_named(training):
    index = json.dumps({"weight_map": {"a": "1.safetensors", "b": "2.safetensors"}}).encode()
    whole = {
        "1.safetensors": SAFETENSORS_BYTES,
        "2.safetensors": SAFETENSORS_BYTES,
        "model.safetensors.index.json": index,
        "optimizer.pt": TORCH_BYTES,
        "scheduler.pt": TORCH_BYTES,
        "rng_state_0.pth": TORCH_BYTES,
        "rng_state_1.pth": TORCH_BYTES,
        "trainer_state.json": b'{"log_history": [{"loss": NaN}, {"loss": -Infinity}]}',
        "training_args.bin": create_torch_bytes(num_processes=2),
    }
    training.write_files("run-1/checkpoint-500", whole)
    for name, content in whole.items():
        path = training.path / "run-1/checkpoint-500" / name
        training.write_files("run-1/checkpoint-500", whole | {name: content[:-1]})
        assert training.watch_once(*HUGGING_FACE) == []
        path.unlink()
        if not name.endswith("index.json"):
            assert training.watch_once(*HUGGING_FACE, expected_status=None) == []
        training.write_files("run-1/checkpoint-500", whole)
    assert training.watch_once(*HUGGING_FACE) == ["run-1--checkpoint-500"]
    for prefix in ("", "run-1"):
        training.write_files(prefix, {"model.safetensors": SAFETENSORS_BYTES})
        assert training.watch_once(*HUGGING_FACE, expected_status=5) == []
        assert "model.safetensors" in training.messages
        (training.path / prefix / "model.safetensors").unlink()


@pytest.mark.parametrize("is_model_only", [False, True])
def test_hugging_face_copy_that_began_with_its_marker_needs_what_its_arguments_promise(
    training, is_model_only
):
    training.write_files(
        "checkpoint-5", {"trainer_state.json": b"{}", "model.safetensors": SAFETENSORS_BYTES}
    )
    os.utime(training.path / "checkpoint-5/trainer_state.json", (4e9, 4e9))  # The copy preserves the times.
    files = {"training_args.bin": create_torch_bytes(save_only_model=is_model_only)}
    if not is_model_only:
        files |= dict.fromkeys(("rng_state.pth", "scheduler.pt", "optimizer.pt"), TORCH_BYTES)
    for name, content in files.items():
        assert training.watch_once(*HUGGING_FACE) == []
        training.write_files("checkpoint-5", {name: content})
    assert training.watch_once(*HUGGING_FACE) == ["checkpoint-5"]


def test_overwritten_name_with_a_number_blocks_no_later_checkpoint(training):
    training.cluster.kill_node("sat-01")
    training.write_files("", {"resnet50.pt": TORCH_BYTES})
    training.watch_once("--pattern", "*.pt", expected_status=1)
    training.write_files("", {"resnet50.pt": create_torch_bytes(epoch=2), "resnet101.pt": TORCH_BYTES})
    training.cluster.restart_node("sat-01")
    assert training.watch_once("--pattern", "*.pt", expected_status=5) == ["resnet50.pt", "resnet101.pt"]


def test_save_that_is_deleted_before_it_is_seen_whole_is_named(training):
    training.write_files("step-1", {"model.pt": TORCH_BYTES})
    save_marked(training, "last")  # Its message follows the check of step-1.
    with training.run_watcher(*MARKER) as read_output:
        wait_until(lambda: "last is not pushed" in read_output())
        shutil.rmtree(training.path / "step-1")
        wait_until(lambda: "step-1" in read_output())


def test_numbered_shards_need_no_index(training):
    training.write_files("step-1", {"model-00002-of-00002.safetensors": SAFETENSORS_BYTES, "DONE": b""})
    assert training.watch_once(*MARKER) == []
    training.write_files("step-1", {"model-00001-of-00002.safetensors": SAFETENSORS_BYTES, "DONE": b""})
    assert training.watch_once(*MARKER) == ["step-1"]


def test_dcp_save_on_separate_disks_is_named_on_each(training):
    rank_files = [
        {"__0_0.distcp": TORCH_BYTES, ".metadata": create_dcp_metadata(2)},
        {"__1_0.distcp": TORCH_BYTES},
    ]
    for files in rank_files:
        shutil.rmtree(training.path / "step-1", ignore_errors=True)
        training.write_files("step-1", files)
        assert training.watch_once(*DCP, expected_status=5) == []
        assert "another rank's disk" in training.messages
    training.write_files(
        "step-1", rank_files[0] | {".metadata": create_dcp_metadata(2).partition(b"distcp")[0]}
    )
    assert training.watch_once(*DCP) == []
    training.write_files("step-1", rank_files[0])
    assert training.watch_once(*DCP) == ["step-1"]


def test_orbax_checkpoint_needs_its_commit(training):
    committed = b'{"commit_timestamp_nsecs": 5}'
    training.write_files("metadata", {"_CHECKPOINT_METADATA": committed})
    training.write_files("6", {"state/array": b"\x80\x03", "_CHECKPOINT_METADATA": committed})
    training.write_files(
        "7",
        {
            "_CHECKPOINT_METADATA": b'{"commit_timestamp_nsecs": null}',
            "state/_CHECKPOINT_METADATA": committed,
        },
    )
    assert training.watch_once("--framework", "orbax") == ["6"]


@pytest.mark.parametrize(
    ("arguments", "tracker_name", "name_format", "tracker_format"),
    [
        (("--marker", "../latest"), "latest", "step{}", "step{}\n"),
        (DEEPSPEED, "latest", "global_step{}", "global_step{}"),
        (("--framework", "megatron"), "latest_checkpointed_iteration.txt", "iter_{:07}", "{}"),
    ],
)
def test_tracker_does_not_vouch_for_a_crashed_save(
    training, arguments, tracker_name, name_format, tracker_format
):
    def save_step(step):
        training.write_files(name_format.format(step), {"rank_0.pt": TORCH_BYTES, "rank_1.pt": TORCH_BYTES})
        training.write_files("", {tracker_name: tracker_format.format(step).encode()})

    save_step(90)
    save_step(100)
    training.write_files("samples-100", {"image.png": b"0"})
    training.write_files(name_format.format(110), {"rank_0.pt": TORCH_BYTES})  # The job crashes here.
    assert training.watch_once(*arguments) == [name_format.format(90), name_format.format(100)]
    save_step(120)
    assert training.watch_once(*arguments, expected_status=5) == [name_format.format(120)]
    assert "do not show that it ended" in training.messages


def test_deepspeed_checkpoint_needs_every_rank_and_the_tracker(training):
    first_rank = {
        "mp_rank_00_model_states.pt": create_torch_bytes(dp_world_size=2, mp_world_size=1),
        "bf16_zero_pp_rank_0_mp_rank_00_optim_states.pt": TORCH_BYTES,
    }
    second_rank = {"bf16_zero_pp_rank_1_mp_rank_00_optim_states.pt": TORCH_BYTES}
    training.write_files("global_step1", first_rank)
    training.write_files("", {"latest": b"global_step1"})
    assert training.watch_once(*DEEPSPEED) == []
    assert "for 2 ranks" in training.messages
    training.write_files("global_step1", second_rank)
    training.write_files("global_step2", first_rank | second_rank)  # With save_latest=False.
    assert training.watch_once(*DEEPSPEED, expected_status=5) == ["global_step1"]
    assert "global_step2 is not pushed: latest does not name it" in training.messages


def test_lightning_steps_are_ordered_by_their_labels_and_last_is_named(training):
    names = ["loss=0.9-epoch=0-step=5.ckpt", "loss=0.2-epoch=1-step=10.ckpt", "last.ckpt", "last-v1.ckpt"]
    training.write_files("version_0", dict.fromkeys(names, TORCH_BYTES))
    training.write_files("version_0/epoch=2-step=15.ckpt", {"checkpoint/rank.pt": TORCH_BYTES})
    pushed_names = training.watch_once("--framework", "lightning", expected_status=5)
    assert pushed_names == [f"version_0--{name}" for name in names[:2]]
    assert training.messages.count("its name has no step") == 2
    assert "it lacks meta.pt or latest" in training.messages


def create_legacy_torch_bytes():
    storage = b"\x80\x02(X\x07\0\0\0storagectorch\nFloatStorage\nX\x01\0\0\0kX\x03\0\0\0cpuK\x02NtQ."
    header = b"".join(pickle.dumps(value, 2) for value in (0x1950A86A20F9469CFC6C, 1001, {}))
    return header + storage + pickle.dumps(["k"], 2) + struct.pack("<Q2f", 2, 0.5, 1.5)


NUMPY_HEADER = b"{'descr': '<f4', 'fortran_order': False, 'shape': (2, 3), }".ljust(117) + b"\n"
WHOLE_FILES = {
    "zip.pt": TORCH_BYTES,
    "legacy.pt": create_legacy_torch_bytes(),
    "model.safetensors": SAFETENSORS_BYTES,
    "state.pkl": pickle.dumps({"weights": [1.5, "."]}, 4),
    "array.npy": b"\x93NUMPY\1\0" + struct.pack("<H", len(NUMPY_HEADER)) + NUMPY_HEADER + bytes(24),
    "model.h5": b"\x89HDF\r\n\x1a\n\3\x08\x08\0" + struct.pack("<4Q", 0, 2**64 - 1, 100, 48) + bytes(56),
    "state.msgpack": b"\x81\xa6params\xc7\x04\x01data",
}


@pytest.mark.parametrize("name", WHOLE_FILES)
def test_no_truncation_of_a_single_file_is_pushed(training, name):
    content = WHOLE_FILES[name]
    training.write_files("", {f"step-{size}-{name}": content[:size] for size in range(len(content) + 1)})
    assert training.watch_once("--pattern", "step-*", expected_status=5) == [f"step-{len(content)}-{name}"]


def test_unknown_format_and_preallocated_file_are_named(training):
    header = json.dumps({"weight": {"dtype": "U8", "shape": [2**20], "data_offsets": [0, 2**20]}}).encode()
    training.write_files(
        "", {"model-1.raw": b"weights", "model-2.safetensors": struct.pack("<Q", len(header)) + header}
    )
    os.truncate(training.path / "model-2.safetensors", 8 + len(header) + 2**20)
    assert training.watch_once("--pattern", "model-*", expected_status=5) == []
    assert "its format does not show whether it is whole" in training.messages
    assert "it is sparse" in training.messages


def test_files_of_one_step_are_all_pushed(training):
    names = ["model-1.pt", "optimizer-1.pt", "model-2.pt", "optimizer-2.pt"]
    training.write_files("", {name: create_torch_bytes(name=name) for name in names} | {"other.bin": b"0"})
    assert training.watch_once("--pattern", "*.pt") == names


def test_wrong_framework_is_no_success(training):
    training.write_files("step-1", {"__0_0.distcp": TORCH_BYTES, ".metadata": create_dcp_metadata(1)})
    assert training.watch_once(*HUGGING_FACE, expected_status=5) == []
    assert "not the marker that the options ask for" in training.messages


def test_until_eof_pushes_what_the_job_left(training):
    training.path.mkdir()
    arguments = ("watch", training.path, "--stream", "s", *MARKER, "--until-eof")
    with training.cluster.start_command("sat-01", *arguments, stdin=subprocess.PIPE) as watcher:
        save_marked(training, "step-1")
        assert "step-1" in watcher.communicate(timeout=60)[0]
    assert watcher.returncode == 0
    assert "empty" in run_obt("outbox", "list", training.path / ".obt-watch-s.outbox").stdout


def test_damaged_state_file_is_an_error(training):
    save_marked(training, "step-1")
    training.write_files("", {".obt-watch-s": b"obt-watch-state 6\n"})
    assert training.watch_once(*MARKER, expected_status=1) == []
    assert ".obt-watch-s:1" in training.messages
