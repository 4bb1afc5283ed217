"""Cases of the four rules of docs/watch.md, each with a forced order of events."""

import json
import os
import shutil
import subprocess
import time

import pytest
from command_support import read_tree
from lab_support import OBT, OLD_OBT
from mixed_cluster import requires_old_release
from watch_support import SAFETENSORS_BYTES, TORCH_BYTES, create_torch_bytes, read_torch_state

DEEPSPEED = ("--framework", "deepspeed")
HUGGING_FACE = ("--framework", "huggingface")
MEGATRON = ("--framework", "megatron")
MARKER = ("--marker", "DONE")
MEGATRON_TRACKER = "latest_checkpointed_iteration.txt"


def save_deepspeed_rank(training, tag, rank, **state):
    training.write_files(
        tag, {f"zero_pp_rank_{rank}_mp_rank_00_optim_states.pt": create_torch_bytes(tag=tag, **state)}
    )


def save_deepspeed(training, tag, ranks=(0,), **state):
    training.write_files(tag, {"mp_rank_00_model_states.pt": create_torch_bytes(tag=tag, **state)})
    for rank in ranks:
        save_deepspeed_rank(training, tag, rank, **state)
    training.write_files("", {"latest": tag.encode()})


def save_marked(training, name, label=None):
    content = create_torch_bytes(label=label or name)
    training.write_files(name, {"model.pt": content, "optimizer.pt": content})
    training.write_files(name, {"DONE": b""})


def save_hugging_face(training, name, rank_count, label):
    contents = {"training_args.bin": create_torch_bytes(num_processes=rank_count)}
    training.write_files(name, contents | {"optimizer.pt": create_torch_bytes(label=label)})
    training.write_files(name, {f"rng_state_{rank}.pth": TORCH_BYTES for rank in range(rank_count)})
    training.write_files(name, {"trainer_state.json": b"{}"})


def replace_file(path, content):
    path.with_suffix(".tmp").write_bytes(content)
    path.with_suffix(".tmp").replace(path)


@pytest.mark.parametrize("directory", ["final", ""])
def test_final_model_has_its_subdirectories(training, directory):
    model = {"config.json": b"{}", "model.safetensors": SAFETENSORS_BYTES, "1_Pooling/config.json": b"{}"}
    model |= {"second/adapter_model.safetensors": SAFETENSORS_BYTES, "training_args.bin": TORCH_BYTES}
    training.write_files("", {"data/train.arrow": b"0", "runs/events.tfevents": b"0"})
    training.write_files(directory, model)
    assert training.watch_once(*HUGGING_FACE) == [directory or "final-model"]
    archived_files = read_tree(training.list_archived_paths()[0])
    assert {str(path): content for path, content in archived_files.items() if content} == model
    assert ("without data" in training.messages) == (directory == "")


def test_sidecar_after_the_tracker_neither_delays_nor_repeats_a_push(training):
    for tag in ("global_step1", "global_step2"):
        save_deepspeed(training, tag, dp_world_size=1, mp_world_size=1)
        training.write_files(tag, {"config.json": b"{}"})
        assert training.watch_once(*DEEPSPEED) == [tag]
    training.write_files("global_step1", {"eval.json": b"{}", "predictions.pt": TORCH_BYTES})
    save_deepspeed(training, "global_step3", dp_world_size=1, mp_world_size=1)
    assert training.watch_once(*DEEPSPEED) == ["global_step3"]
    assert "global_step1 was pushed before eval.json" in training.messages


def test_earlier_tag_of_any_name_and_size_is_pushed(training):
    save_deepspeed(training, "best", dp_world_size=1, mp_world_size=1)
    save_deepspeed(training, "global_step200", (0, 1), dp_world_size=2, mp_world_size=1)
    assert training.watch_once(*DEEPSPEED) == ["best", "global_step200"]


@pytest.mark.parametrize("file_format", ["__{}_0.distcp", "rank_{}.pt"])
def test_crashed_save_is_skipped_although_the_job_resumes_with_fewer_ranks(training, file_format):
    training.write_files("iter_0000200", {file_format.format(rank): TORCH_BYTES for rank in range(5)})
    training.write_files("iter_0000250", {file_format.format(rank): TORCH_BYTES for rank in range(4)})
    training.write_files("", {"iter_0000250/.metadata": b"0", MEGATRON_TRACKER: b"250"})
    assert training.watch_once(*MEGATRON, expected_status=5) == ["iter_0000250"]
    assert "skipped iter_0000200" in training.messages


def test_expert_files_do_not_hide_a_slow_rank(training):
    training.write_files("tag", {"layer_0_expert_0_mp_rank_00_model_states.pt": TORCH_BYTES})
    save_deepspeed(training, "tag", dp_world_size=2, mp_world_size=1, num_experts=[2])
    assert training.watch_once(*DEEPSPEED) == []
    assert "only 1 of 2 ranks have written zero_pp_rank" in training.messages
    save_deepspeed_rank(training, "tag", 1)
    assert training.watch_once(*DEEPSPEED) == []
    training.write_files("tag", {"layer_0_expert_1_mp_rank_00_model_states.pt": TORCH_BYTES})
    assert training.watch_once(*DEEPSPEED) == ["tag"]


def test_experts_need_not_be_split_among_tensor_parallel_ranks(training):
    content = create_torch_bytes(dp_world_size=1, mp_world_size=2, num_experts=[2])
    formats = (
        "layer_0_expert_{0}_mp_rank_0{0}_model",
        "expp_rank_{0}_mp_rank_0{0}_optim",
        "mp_rank_0{}_model",
    )
    for rank in (0, 1):
        training.write_files("tag", {text.format(rank) + "_states.pt": content for text in formats})
    training.write_files("", {"latest": b"tag"})
    assert training.watch_once(*DEEPSPEED) == ["tag"]


def test_slow_stage_is_awaited_although_the_recorded_size_omits_it(training):
    def save_second_stage(tag):
        files = ("mp_rank_01_model_states.pt", "zero_pp_rank_0_mp_rank_01_optim_states.pt")
        training.write_files(tag, dict.fromkeys(files, TORCH_BYTES))

    save_deepspeed(training, "global_step1", dp_world_size=1, mp_world_size=1)
    save_second_stage("global_step1")
    save_deepspeed(training, "global_step2", dp_world_size=1, mp_world_size=1)
    assert training.watch_once(*DEEPSPEED, expected_status=5) == ["global_step1"]
    save_second_stage("global_step2")
    assert training.watch_once(*DEEPSPEED) == ["global_step2"]


def test_unknown_rank_count_waits_for_a_gap_and_pushes_a_gained_rank(training):
    save_deepspeed(training, "tag", (0, 2))
    assert training.watch_once(*DEEPSPEED) == []
    save_deepspeed_rank(training, "tag", 1)
    assert training.watch_once(*DEEPSPEED) == ["tag"]
    assert "do not show that every rank has written" in training.messages
    save_deepspeed_rank(training, "tag", 3)
    assert training.watch_once(*DEEPSPEED) == ["tag"]
    assert len(read_tree(training.list_archived_paths()[-1])) == 5


def test_overwritten_tag_waits_for_a_slow_rank_without_an_earlier_push(training):
    save_deepspeed(training, "tag", (0, 1), dp_world_size=2, mp_world_size=1, step=1)
    time.sleep(2)
    save_deepspeed(training, "tag", (0,), dp_world_size=2, mp_world_size=1, step=2)
    assert training.watch_once(*DEEPSPEED) == []
    assert "is from the previous save" in training.messages
    save_deepspeed_rank(training, "tag", 1, step=2)
    assert training.watch_once(*DEEPSPEED) == ["tag"]


def test_job_with_fewer_ranks_saves_over_a_pushed_checkpoint(training):
    for rank_count in (4, 2):
        save_hugging_face(training, "checkpoint-500", rank_count, f"{rank_count} ranks")
        assert training.watch_once(*HUGGING_FACE) == ["checkpoint-500"]


@pytest.mark.parametrize("is_pushed", [False, True])
def test_file_that_is_replaced_by_a_rename_waits_for_its_marker(training, is_pushed):
    save_marked(training, "current", "first")
    if is_pushed:
        assert training.watch_once(*MARKER) == ["current"]
    replace_file(training.path / "current/model.pt", content := create_torch_bytes(label="second"))
    assert training.watch_once(*MARKER, expected_status=5) == []
    assert "model.pt was written after DONE" in training.messages
    replace_file(training.path / "current/optimizer.pt", content)
    training.write_files("current", {"DONE": b""})
    assert training.watch_once(*MARKER) == ["current"]


def test_save_with_a_copied_marker_is_a_new_checkpoint(training, tmp_path):
    (tmp_path / "DONE").write_text("")
    for label in ("first", "second"):
        shutil.rmtree(training.path / "current", ignore_errors=True)
        training.write_files("current", {"model.pt": create_torch_bytes(label=label)})
        shutil.copy2(tmp_path / "DONE", training.path / "current")
        assert training.watch_once(*MARKER) == ["current"]


def test_linked_run_is_searched_and_cycles_end(training, tmp_path):
    save_marked(training, "run-1/step-1")
    save_marked(training, "../scratch/step-2")
    (training.path / "run-2").symlink_to(tmp_path / "scratch")
    (tmp_path / "scratch/itself").symlink_to(".")
    (training.path / "run-1/parent").symlink_to(tmp_path)
    (training.path / "run-3").symlink_to(tmp_path / "unmounted")
    assert training.watch_once(*MARKER, "--recursive") == ["run-1--step-1", "run-2--step-2"]
    assert "run-3 is not pushed" in training.messages


def test_new_subdirectory_is_no_deletion(training):
    save_marked(training, "step-1")
    time.sleep(2.2)
    (training.path / "step-1/eval").mkdir()
    time.sleep(0.02)
    os.utime(training.path / "step-1")  # The clock can advance between the two timestamps of one mkdir().
    assert training.watch_once(*MARKER) == ["step-1"]


@pytest.mark.parametrize("copy_options", ["-a", "-r"])
@pytest.mark.parametrize("arguments", [MARKER, ("--pattern", "*.ckpt")])
def test_copy_of_an_older_checkpoint_does_not_become_latest(training, arguments, copy_options):
    for name in ("1.ckpt", "2.ckpt"):
        save_marked(training, name) if arguments == MARKER else training.write_files(
            "", {name: create_torch_bytes(name=name)}
        )
    assert training.watch_once(*arguments) == ["1.ckpt", "2.ckpt"]
    subprocess.run(["cp", copy_options, "1.ckpt", "best.ckpt"], cwd=training.path, check=True)
    assert training.watch_once(*arguments) == ([] if copy_options == "-a" else ["best.ckpt"])
    assert "best.ckpt equals 1.ckpt" in training.messages
    assert [path.name for path in training.list_archived_paths()] == ["1.ckpt", "2.ckpt"]


def test_copy_whose_marker_came_first_is_recognized(training):
    for name in ("step-1", "step-2"):
        save_marked(training, name)
    training.watch_once(*MARKER)
    for name in ("DONE", "model.pt", "optimizer.pt"):
        training.write_files("best", {name: (training.path / "step-1" / name).read_bytes()})
    assert training.watch_once(*MARKER) == ["best"]
    assert [path.name for path in training.list_archived_paths("s.late")] == ["best"]


def test_copy_of_a_superseded_push_is_archived(training):
    training.cluster.run_command("sat-01", "inhibit")
    arguments = ("--pattern", "*.pt", "--keep-latest", 1)
    training.write_files("", {name: create_torch_bytes(name=name) for name in ("1.pt", "2.pt")})
    assert training.watch_once(*arguments) == ["1.pt", "2.pt"]
    shutil.copy2(training.path / "1.pt", training.path / "final.pt")
    assert training.watch_once(*arguments) == ["final.pt"]


def test_restored_content_and_an_export_are_new_checkpoints(training):
    for label in ("best", "diverged", "best", "last"):
        save_marked(training, "current", label)
        assert training.watch_once(*MARKER) == ["current"]
    training.write_files("export", {"config.json": b"{}"})
    save_marked(training, "export", "best")
    assert training.watch_once(*MARKER) == ["export"]
    assert len(training.list_archived_paths()) == 5


def test_chmod_does_not_finish_a_crashed_overwrite(training):
    save_marked(training, "current", "first")
    training.write_files("current", {"model.pt": create_torch_bytes(label="second")})
    subprocess.run(["chmod", "-R", "a+rX", training.path], check=True)
    assert training.watch_once(*MARKER, expected_status=5) == []
    assert "touch DONE" in training.messages


@pytest.mark.parametrize("is_marker_copied", [False, True])
def test_chmod_does_not_finish_an_overwrite_that_crashed_in_its_last_file(training, is_marker_copied):
    training.write_files("current", {"model.msgpack": b"first save", "DONE": b""})
    if is_marker_copied:
        os.utime(training.path / "current/DONE", (1000, 1000))
    assert training.watch_once(*MARKER) == ["current"]
    training.write_files("current", {"model.msgpack": b"second"})
    subprocess.run(["chmod", "-R", "a+rX", training.path], check=True)
    assert training.watch_once(*MARKER, expected_status=5) == []
    assert "touch DONE" in training.messages


@pytest.mark.parametrize("is_appended_after_marker", [False, True])
def test_file_that_stays_open_across_saves_delays_no_push(training, is_appended_after_marker):
    training.write_files("current", {"history.csv": b"loss\n"})
    with (training.path / "current/history.csv").open("a") as history:
        for label in ("first", "second"):
            save_marked(training, "current", label)
            if is_appended_after_marker:
                print(label, file=history, flush=True)
            assert training.watch_once(*MARKER) == ["current"]


def test_final_model_is_pushed_beside_an_open_output_file(training):
    training.write_files("", {"stdout.txt": b"training\n", "progress": b"1"})
    with (training.path / "stdout.txt").open("a"), (training.path / "progress").open("a"):
        training.write_files("", {"model.safetensors": SAFETENSORS_BYTES, "training_args.bin": TORCH_BYTES})
        assert training.watch_once(*HUGGING_FACE) == ["final-model"]


def test_rename_of_the_marker_commits_earlier_files(training):
    for name in ("model.pt", "DONE.tmp", "optimizer.pt"):
        training.write_files("current", {name: TORCH_BYTES})
    (training.path / "current/DONE.tmp").rename(training.path / "current/DONE")
    assert training.watch_once(*MARKER) == ["current"]


def test_rename_of_the_directory_commits_a_copy_in_name_order(training):
    save_hugging_face(training, "../scratch", 1, "first")
    for path in sorted((training.path / "../scratch").iterdir()):
        training.write_files("tmp-checkpoint", {path.name: path.read_bytes()})
    (training.path / "tmp-checkpoint").rename(training.path / "checkpoint-1")
    assert training.watch_once(*HUGGING_FACE) == ["checkpoint-1"]


def test_rename_of_the_directory_does_not_finish_a_crashed_overwrite(training):
    save_marked(training, "current", "first")
    training.write_files("current", {"model.pt": create_torch_bytes(label="second")})
    (training.path / "current").rename(training.path / "crashed")
    assert training.watch_once(*MARKER, expected_status=5) == []
    assert "touch DONE" in training.messages


@pytest.mark.xfail(strict=True, reason="its timestamps equal those of a crashed overwrite that was renamed")
def test_rename_of_the_directory_commits_a_parallel_copy(training):
    for contents in ({"model.pt": b""}, {"DONE": b""}, {"model.pt": TORCH_BYTES}):
        training.write_files("tmp-step", contents)
    (training.path / "tmp-step").rename(training.path / "step-1")
    assert training.watch_once(*MARKER) == ["step-1"]


def test_stream_name_of_maximum_length_has_a_late_stream(training):
    stream = "s" * 250 + ".late"
    for name, step in (("1.pt", 1), ("2.pt", 2), ("best.pt", 1), ("3.pt", 3)):
        content = (
            (training.path / "1.pt").read_bytes() if name == "best.pt" else create_torch_bytes(step=step)
        )
        training.write_files("", {name: content})
    arguments = ("--stream", stream, "--pattern", "*.pt", "--state", training.path / ".state")
    result = training.cluster.run_command("sat-01", "watch", training.path, *arguments, "--once", "--json")
    streams = [json.loads(line)["stream"] for line in result.stdout.splitlines()]
    assert [name == stream for name in streams] == [True, True, False, True]


def test_final_model_waits_for_its_tokenizer_and_omits_a_database(training):
    contents = {"tokenizer.model": b"1", "mlflow.db": b"1"}
    training.write_files("", contents | {"model.safetensors": SAFETENSORS_BYTES})
    training.write_files("", {"training_args.bin": TORCH_BYTES})
    training.write_files("", contents)
    with (training.path / "tokenizer.json").open("w"):
        assert training.watch_once(*HUGGING_FACE, expected_status=5) == []
    with (training.path / "mlflow.db").open("a"):
        assert training.watch_once(*HUGGING_FACE) == ["final-model"]


def test_checkpoint_that_keeps_changing_holds_later_ones_back_only_briefly(training):
    for name, time_s in (("step-1", 1000), ("step-2", 2000)):
        save_marked(training, name)
        for path in (training.path / name).iterdir():
            os.utime(path, (time_s, time_s))
    command = ["sh", "-c", "while :; do echo; sleep 0.1; done"]
    with (training.path / "step-1/growing").open("w") as file, subprocess.Popen(command, stdout=file) as job:
        try:
            assert training.watch_once(*MARKER, expected_status=5) == ["step-2"]
        finally:
            job.kill()


def test_saves_that_differ_only_in_text_are_no_copies(training, tmp_path):
    (tmp_path / "vocabulary.bin").write_bytes(b"shared")
    for step in (1, 2):
        training.write_files(f"step-{step}", {"model.json": str(step).encode()})
        shutil.copy2(tmp_path / "vocabulary.bin", training.path / f"step-{step}")
        training.write_files(f"step-{step}", {"DONE": b""})
    assert training.watch_once(*MARKER) == ["step-1", "step-2"]
    training.write_files("step-1", {"eval.json": b"{}"})
    shutil.copytree(training.path / "step-1", training.path / "best")
    assert training.watch_once(*MARKER) == []


def test_files_with_equal_sizes_and_times_are_both_pushed(training):
    for name in ("rank0.pt", "rank1.pt"):
        training.write_files("", {name: create_torch_bytes(name=name)})
        os.utime(training.path / name, (1000, 1000))
    assert training.watch_once("--pattern", "*.pt") == ["rank0.pt", "rank1.pt"]


@pytest.mark.parametrize("is_state_lost", [False, True])
def test_delayed_checkpoint_is_archived_without_becoming_latest(training, is_state_lost):
    save_marked(training, "tmp-step-1")
    save_marked(training, "step-2")
    assert training.watch_once(*MARKER) == ["step-2"]
    assert "tmp-step-1 is not pushed" in training.messages
    (training.path / "tmp-step-1").rename(training.path / "step-1")
    if is_state_lost:
        (training.path / ".obt-watch-s").unlink()
    training.watch_once(*MARKER, expected_status=5)
    assert [path.name for path in training.list_archived_paths()] == ["step-2"]
    assert [path.name for path in training.list_archived_paths("s.late")] == ["step-1"]


def test_checkpoint_from_the_future_does_not_divert_later_ones(training):
    training.write_files("", {"1.pt": create_torch_bytes(step=1)})
    os.utime(training.path / "1.pt", (time.time() + 3600,) * 2)
    assert training.watch_once("--pattern", "*.pt") == ["1.pt"]
    training.write_files("", {"2.pt": create_torch_bytes(step=2)})
    assert training.watch_once("--pattern", "*.pt") == ["2.pt"]


def test_removal_of_a_waiting_checkpoint_is_reported(training):
    save_deepspeed(training, "tag", dp_world_size=2, mp_world_size=1)
    assert training.watch_once(*DEEPSPEED) == []
    shutil.rmtree(training.path / "tag")
    assert training.watch_once(*DEEPSPEED, expected_status=5) == []
    assert "skipped tag: it was removed" in training.messages


def run_without_capabilities(training, *arguments):
    """Even root is then subject to file modes, and gets no lease on another user's file."""
    prefix = ["setpriv", "--bounding-set=-all", "--inh-caps=-all"] if os.geteuid() == 0 else []
    command = [*prefix, OBT, "watch", training.path, "--stream", "s", "--once", *arguments]
    command += ["--cluster", training.cluster.cluster_file, "--node", "sat-01"]
    return subprocess.run(command, capture_output=True, text=True, timeout=60, check=False)


def test_later_checkpoints_wait_for_an_unreadable_directory(training):
    for name in ("private", "step-1", "step-2"):
        save_marked(training, name)
    (training.path / "private/DONE").unlink()
    for name in ("private", "step-1"):
        (training.path / name).chmod(0)
    result = run_without_capabilities(training, *MARKER)
    assert (result.returncode, result.stdout) == (5, "")
    assert "step-2 waits for step-1" in result.stderr
    (training.path / "step-1").chmod(0o755)
    assert "private is unreadable" in run_without_capabilities(training, *MARKER).stderr
    (training.path / "private").chmod(0o755)
    assert [path.name for path in training.list_archived_paths()] == ["step-1", "step-2"]


@pytest.mark.skipif(os.geteuid() != 0, reason="giving a file to another user needs root")
def test_file_of_another_user_waits_unless_its_format_shows_its_end(training):
    training.write_files("", {"model.h5": b"half", "model.pt": TORCH_BYTES})
    for path in training.path.iterdir():
        os.utime(path, (1000, 1000))
        os.chown(path, 65534, 65534)
        path.chmod(0o644)
    result = run_without_capabilities(training, "--pattern", "model.*")
    assert result.returncode == 5
    assert "CAP_LEASE" in result.stderr
    assert [path.name for path in training.list_archived_paths()] == ["model.pt"]


def test_watcher_survives_the_recreation_of_its_directory(training):
    training.path.mkdir()
    arguments = ("watch", training.path, "--stream", "s", *MARKER, "--recursive", "--json")
    with training.cluster.start_command("sat-01", *arguments) as watcher:
        try:
            deadline = time.monotonic() + 4
            while time.monotonic() < deadline:
                shutil.rmtree(training.path, ignore_errors=True)
                training.path.mkdir(exist_ok=True)
            save_marked(training, "step-1")
            assert json.loads(watcher.stdout.readline())["name"] == "step-1"
        finally:
            watcher.kill()


@requires_old_release
def test_state_of_0_3_0_causes_no_repeated_or_missed_push(training):
    def watch_with_old_release(*arguments):
        command = [OLD_OBT, "watch", training.path, "--stream", "s", "--once", *arguments]
        subprocess.run([*command, "--cluster", training.cluster.cluster_file, "--node", "sat-01"], check=True)

    for tag in ("global_step1", "global_step2"):
        save_deepspeed(training, tag, dp_world_size=1, mp_world_size=1)
    training.write_files("", {"model.ckpt": TORCH_BYTES})
    watch_with_old_release(*DEEPSPEED)
    watch_with_old_release("--pattern", "*.ckpt")
    training.write_files("global_step1", {"eval.json": b"{}"})
    save_deepspeed(training, "global_step2", dp_world_size=1, mp_world_size=1, step="again")
    assert training.watch_once("--pattern", "*.ckpt") == []
    assert training.watch_once(*DEEPSPEED) == ["global_step2"]
    assert (
        read_torch_state(training.list_archived_paths()[-1] / "mp_rank_00_model_states.pt")["step"] == "again"
    )


@pytest.mark.xfail(strict=True, reason="nothing shows that the writer of a file in an unknown format crashed")
def test_file_in_an_unknown_format_is_not_pushed_after_its_writer_crashed(training):
    training.write_files("", {"model.state": b"the first half"})
    assert training.watch_once("--pattern", "*.state") == []


@pytest.mark.xfail(strict=True, reason="an orbital node does not know what the archive has deleted")
def test_copy_with_the_times_of_a_deleted_checkpoint_is_archived(training):
    training.write_files("", {name: create_torch_bytes(name=name) for name in ("1.pt", "2.pt")})
    training.watch_once("--pattern", "*.pt")
    training.list_archived_paths()
    training.cluster.run_command("archive-1", "rm", "sat-01/s/1")
    shutil.copy2(training.path / "1.pt", training.path / "final.pt")
    assert training.watch_once("--pattern", "*.pt") == ["final.pt"]
