"""obt watch pushes only whole checkpoints, in the layouts that training frameworks write."""

import io
import json
import shutil
import struct
import time
import zipfile

import pytest
from command_support import write_random_file
from test_watch import write_checkpoint


def create_torch_bytes():
    output = io.BytesIO()
    with zipfile.ZipFile(output, "w") as archive:
        archive.writestr("archive/data/0", bytes(1000))
    return output.getvalue()


def create_safetensors_bytes():
    header = json.dumps({"weight": {"dtype": "F32", "shape": [25], "data_offsets": [0, 100]}}).encode()
    return struct.pack("<Q", len(header)) + header + bytes(100)


TORCH_BYTES = create_torch_bytes()
SAFETENSORS_BYTES = create_safetensors_bytes()
TIMESTAMP_RESOLUTION_S = 0.02


class TrainingDirectory:
    def __init__(self, cluster, path):
        self.cluster = cluster
        self.path = path

    def write_files(self, prefix, contents):
        for name, content in contents.items():
            write_random_file(self.path / prefix / name, 0).write_bytes(content)
        time.sleep(TIMESTAMP_RESOLUTION_S)

    def watch_once(self, *arguments, **options):
        """Returns the names that were pushed."""
        result = self.cluster.run_command(
            "sat-01", "watch", self.path, "--stream", "s", "--once", "--json", *arguments, **options
        )
        self.messages = result.stderr
        return [json.loads(line)["name"] for line in result.stdout.splitlines()]


@pytest.fixture
def training(cluster, tmp_path):
    return TrainingDirectory(cluster, tmp_path / "training")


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
