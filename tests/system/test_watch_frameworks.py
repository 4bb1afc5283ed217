"""obt watch pushes only whole checkpoints, in the layouts that training frameworks write."""

import json
import os
import pickle
import shutil
import struct
import subprocess
from pathlib import Path

import pytest
from command_support import FUTURE_CONTACT, list_transfers, write_random_file
from test_watch import write_checkpoint
from watch_support import SAFETENSORS_BYTES, TORCH_BYTES, TrainingDirectory, create_torch_bytes


def test_temporary_names_wait_for_their_rename(training):
    for name in ("tmp-checkpoint-500", "7.orbax-checkpoint-tmp", "8.orbax-checkpoint-tmp-17"):
        write_checkpoint(training.path / name, 1000)
    (training.path / "latest").symlink_to("7.orbax-checkpoint-tmp")
    assert training.watch_once("--marker", "DONE") == []
    (training.path / "tmp-checkpoint-500").rename(training.path / "checkpoint-500")
    assert training.watch_once("--marker", "DONE") == ["checkpoint-500"]


def test_equal_marker_times_are_ordered_by_step(training):
    for name in ("step-10000", "step-9900"):
        write_checkpoint(training.path / name, 1000)
    assert training.watch_once("--marker", "DONE") == ["step-9900", "step-10000"]


def test_half_deleted_checkpoint_is_skipped_but_a_removed_lock_is_not(training):
    training.write_files("step-1", {"shards/0.pt": b"0", "shards/1.pt": b"1", "DONE": b""})
    training.write_files("step-2", {"lock": b"", "shards/0.pt": b"0", "DONE": b""})
    (training.path / "step-2/lock").unlink()
    (training.path / "step-1/shards/0.pt").unlink()
    assert training.watch_once("--marker", "DONE", expected_status=5) == ["step-2"]
    assert "skipped step-1: files were deleted" in training.messages


def test_removed_foreign_file_leaves_a_checkpoint_whole(training):
    for name in ("step-1", "step-2"):
        training.write_files(name, {"0.pt": b"0", "DONE": b""})
    write_random_file(training.path / "step-1/.config.swp").unlink()
    assert training.watch_once("--marker", "DONE") == ["step-1", "step-2"]


def test_checkpoint_that_is_rotated_away_during_a_retry_is_recorded(training):
    write_checkpoint(training.path / "step-1", 1000)
    write_checkpoint(training.path / "step-2", 2000)
    training.cluster.kill_node("sat-01")
    training.cluster.run_command(
        "sat-01", "watch", training.path, "--stream", "s", "--marker", "DONE", "--once", expected_status=1
    )
    shutil.rmtree(training.path / "step-1")
    training.cluster.restart_node("sat-01")
    assert training.watch_once("--marker", "DONE", expected_status=5) == ["step-2"]
    assert "skipped step-1: it was removed" in training.messages
    assert "skipped step-1" in (training.path / ".obt-watch-s").read_text()


def test_version_1_state_is_read(training):
    write_checkpoint(training.path / "step-1", 1000)
    (training.path / ".obt-watch-s").write_text(
        "obt-watch-state 1\nwatch-88a639773a5aae672d77534a9f66e7c337540eb092f69e2ab88d22bc4c58635d\n"
    )
    assert training.watch_once("--marker", "DONE") == []


def test_hugging_face_checkpoint_in_a_nested_run(training):
    index = json.dumps({"weight_map": {"a": "1.safetensors", "b": "2.safetensors"}}).encode()
    steps = (
        {"1.safetensors": SAFETENSORS_BYTES, "trainer_state.json": b'{"log_history": [{"loss": NaN}'},
        {"model.safetensors.index.json": index, "trainer_state.json": b'{"log_history": [{"loss": NaN}]}'},
        {"2.safetensors": SAFETENSORS_BYTES[:-1]},
        {"2.safetensors": SAFETENSORS_BYTES, "scheduler.pt": TORCH_BYTES},
        {"rng_state.pth": TORCH_BYTES},
    )
    for contents in steps:
        training.write_files("run-1/checkpoint-500", contents)
        expected_names = ["run-1--checkpoint-500"] if contents is steps[-1] else []
        assert training.watch_once("--framework", "huggingface") == expected_names


def test_orbax_and_dcp_checkpoints_need_their_commit(training):
    committed = b'{"commit_timestamp_nsecs": 5}'
    training.write_files(
        "7",
        {
            "_CHECKPOINT_METADATA": b'{"commit_timestamp_nsecs": null}',
            "state/_CHECKPOINT_METADATA": committed,
        },
    )
    training.write_files("6", {"state/array": b"0", "_CHECKPOINT_METADATA": committed})
    training.write_files("step-1", {"__0_0.distcp": b"0", ".metadata": b"0"})
    training.write_files("step-2", {"__0_0.distcp": b"0", ".metadata.tmp": b"0"})
    assert training.watch_once("--framework", "orbax") == ["6"]
    assert training.watch_once("--framework", "dcp") == ["step-1"]


@pytest.mark.parametrize(
    ("arguments", "tracker_name", "name_format", "tracker_format"),
    [
        (("--marker", "../latest"), "latest", "step{}", "step{}\n"),
        (("--framework", "deepspeed"), "latest", "global_step{}", "global_step{}"),
        (("--framework", "megatron"), "latest_checkpointed_iteration.txt", "iter_{:07}", "{}"),
    ],
)
def test_tracker_releases_each_checkpoint_once(
    training, arguments, tracker_name, name_format, tracker_format
):
    def save_step(step):
        training.write_files(name_format.format(step), {"rank_0.pt": TORCH_BYTES, "rank_1.pt": TORCH_BYTES})
        training.write_files("", {tracker_name: tracker_format.format(step).encode()})

    save_step(90)
    save_step(100)
    training.write_files(name_format.format(110), {"rank_0.pt": TORCH_BYTES})  # The job crashes here.
    assert training.watch_once(*arguments) == [name_format.format(90), name_format.format(100)]
    save_step(120)
    assert training.watch_once(*arguments, expected_status=5) == [name_format.format(120)]
    assert "only 1 of the 2 files" in training.messages


def test_single_files_are_pushed_when_whole_and_closed(training):
    training.write_files(
        "logs/version_0", {"epoch=0.ckpt": TORCH_BYTES, "epoch=1.ckpt": TORCH_BYTES[:-1], "epoch=2.ckpt": b""}
    )
    assert training.watch_once("--framework", "lightning") == ["logs--version_0--epoch=0.ckpt"]
    with (training.path / "model.safetensors").open("wb", buffering=0) as output:
        output.write(SAFETENSORS_BYTES)
        assert training.watch_once("--pattern", "*.safetensors") == []
    assert training.watch_once("--pattern", "*.safetensors") == ["model.safetensors"]


def test_last_checkpoint_of_lightning_is_pushed_only_if_it_differs(start_cluster, tmp_path):
    cluster = start_cluster(contacts=FUTURE_CONTACT)
    training = TrainingDirectory(cluster, tmp_path / "training")

    def save_and_watch(name, element):
        training.write_files("", {name: TORCH_BYTES.replace(bytes(1000), 1000 * element)})
        return training.watch_once("--framework", "lightning")

    assert save_and_watch("epoch=0.ckpt", b"a") == ["epoch=0.ckpt"]
    assert save_and_watch("last.ckpt", b"a") == []
    assert "last.ckpt equals epoch=0.ckpt" in training.messages
    assert save_and_watch("last.ckpt", b"b") == ["last.ckpt"]
    assert save_and_watch("epoch=1.ckpt", b"c") == ["epoch=1.ckpt"]
    transfer_ids = {push["name"]: push["id"] for push in cluster.run_json("sat-01", "status")["transfers"]}
    cluster.run_command("sat-01", "abandon", transfer_ids["epoch=1.ckpt"])
    assert save_and_watch("last.ckpt", b"c") == ["last.ckpt"]


def test_half_overwritten_checkpoint_waits_for_its_new_marker(training):
    training.write_files(
        "latest", {"__0_0.distcp": b"1", "__1_0.distcp": b"1", "__2_0.distcp": b"", ".metadata": b"1"}
    )
    training.write_files("latest", {"__0_0.distcp": b"2"})
    assert training.watch_once("--framework", "dcp") == []
    assert "__0_0.distcp was written after .metadata" in training.messages
    training.write_files("latest", {"__1_0.distcp": b"2", ".metadata": b"2"})
    training.write_files("latest", {"data_loader.pt": TORCH_BYTES})
    assert training.watch_once("--framework", "dcp") == ["latest"]


def test_deepspeed_checkpoint_waits_for_a_rank_that_writes_after_the_tracker(training):
    for expected_message in ("only 1 of 2 ranks", "is from the previous save"):
        model_states = create_torch_bytes(dp_world_size=2, mp_world_size=1)
        training.write_files(
            "tag",
            {
                "mp_rank_00_model_states.pt": model_states,
                "zero_pp_rank_0_mp_rank_00_optim_states.pt": TORCH_BYTES,
            },
        )
        training.write_files("", {"latest": b"tag"})
        assert training.watch_once("--framework", "deepspeed") == []
        assert expected_message in training.messages
        training.write_files("tag", {"zero_pp_rank_1_mp_rank_00_optim_states.pt": TORCH_BYTES})
        assert training.watch_once("--framework", "deepspeed") == ["tag"]


def test_hugging_face_waits_for_every_rank_and_pushes_the_final_model(training):
    model = {
        "config.json": b"{}",
        "model.safetensors": SAFETENSORS_BYTES,
        "training_args.bin": create_torch_bytes(num_processes=3),
    }
    training.write_files(
        "checkpoint-30", model | {"rng_state_0.pth": TORCH_BYTES, "trainer_state.json": b"{}"}
    )
    for rank in (1, 2):
        assert training.watch_once("--framework", "huggingface") == []
        training.write_files("checkpoint-30", {f"rng_state_{rank}.pth": TORCH_BYTES})
    training.write_files("", model | {"train.log": b""})
    assert training.watch_once("--framework", "huggingface") == ["checkpoint-30", "final-model"]
    assert training.watch_once("--framework", "huggingface") == []
    transfer = training.cluster.run_json(
        "sat-01", "wait", list_transfers(training.cluster, "sat-01")[-1]["id"]
    )
    assert {path.name for path in Path(transfer["path"]).iterdir()} == set(model)


def test_every_truncation_of_a_legacy_torch_file_is_noticed(training):
    storage = b"\x80\x02(X\x07\0\0\0storagectorch\nFloatStorage\nX\x01\0\0\0kX\x03\0\0\0cpuK\x02NtQ."
    header = b"".join(pickle.dumps(value, 2) for value in (0x1950A86A20F9469CFC6C, 1001, {}))
    content = header + storage + pickle.dumps(["k"], 2) + struct.pack("<Q2f", 2, 0.5, 1.5)
    training.write_files("", {f"{size}.pt": content[:size] for size in range(len(content) + 1)})
    training.write_files("", {"unwritten.pt": bytes(len(content))})
    for path in training.path.iterdir():
        os.utime(path, (1000, 1000))
    assert training.watch_once("--pattern", "*.pt") == [f"{len(content)}.pt"]


def test_unmatched_layout_is_explained(training):
    for name in (".step-2", "tmpab12cd34"):
        write_checkpoint(training.path / name, 1000)
    training.write_files("step-1", {"model.pt": b"", "DONE": b""})
    assert training.watch_once("--marker", "DONE") == []
    assert "model.pt is truncated" in training.messages
    training.watch_once("--framework", "orbax")
    assert "step-1/model.pt" in training.messages
    training.write_files("step-1", {".metadata": b"0"})
    training.watch_once("--framework", "orbax", expected_status=1)
    assert "--framework dcp finds step-1" in training.messages


def test_waits_for_the_output_directory(training):
    arguments = ("watch", training.path, "--stream", "s", "--marker", "DONE", "--json")
    with training.cluster.start_command("sat-01", *arguments, stderr=subprocess.PIPE) as watcher:
        try:
            assert "waiting for" in watcher.stderr.readline()
            write_checkpoint(training.path / "step-1", 1000)
            assert json.loads(watcher.stdout.readline())["name"] == "step-1"
        finally:
            watcher.kill()
