"""What obt watch leaves out of a final model or of the archive, and the exit status that reports it."""

import os

import pytest
from test_watch_layouts import DCP
from test_watch_rules import DEEPSPEED, HUGGING_FACE, save_deepspeed, save_hugging_face
from watch_support import SAFETENSORS_BYTES, TORCH_BYTES

MODEL = {"config.json": b"{}", "model.safetensors": SAFETENSORS_BYTES}
TRUNCATED_MODEL = MODEL | {"model.safetensors": SAFETENSORS_BYTES[:-1]}
FINAL_MODEL = MODEL | {"training_args.bin": TORCH_BYTES}


def list_latest_files(training):
    root = training.list_archived_paths()[-1]
    return {str(path.relative_to(root)) for path in root.rglob("*") if path.is_file()}


def test_crashed_export_does_not_block_the_final_model(training):
    training.write_files("merged", TRUNCATED_MODEL)
    training.write_files("", FINAL_MODEL)
    assert training.watch_once(*HUGGING_FACE, expected_status=5) == ["final-model"]
    assert "without merged (incomplete)" in training.messages
    assert list_latest_files(training) == set(FINAL_MODEL)


@pytest.mark.parametrize(
    ("directory", "create_entry"),
    [("merged", lambda path: path.symlink_to("deleted")), ("2027_01_09", os.mkfifo)],
    ids=["dangling_link", "fifo"],
)
def test_subdirectory_with_a_special_entry_does_not_block_the_final_model(training, directory, create_entry):
    training.write_files(directory, {"config.json": b"{}"})
    create_entry(training.path / directory / "entry")
    training.write_files("", FINAL_MODEL)
    assert training.watch_once(*HUGGING_FACE) == ["final-model"]
    assert f"without {directory} (incomplete)" in training.messages


def test_sharded_export_is_pushed_only_with_its_index(training):
    training.write_files("", FINAL_MODEL)
    assert training.watch_once(*HUGGING_FACE) == ["final-model"]
    training.write_files("merged", {"config.json": b"{}", "model-1-of-2.safetensors": SAFETENSORS_BYTES})
    assert training.watch_once(*HUGGING_FACE, expected_status=5) == []
    assert "merged is not pushed" in training.messages
    index = b'{"weight_map": {"a": "model-1-of-2.safetensors", "b": "model-2-of-2.safetensors"}}'
    training.write_files("merged", {"model-2-of-2.safetensors": SAFETENSORS_BYTES})
    training.write_files("merged", {"model.safetensors.index.json": index})
    assert training.watch_once(*HUGGING_FACE) == ["final-model"]
    assert len(list_latest_files(training)) == len(FINAL_MODEL) + 4


@pytest.mark.parametrize(
    "names",
    [
        ["ggml-model-f16-00001-of-00002.gguf", "ggml-model-f16-00002-of-00002.gguf"],
        ["model.ckpt.index", "model.ckpt.data-00000-of-00001"],
        ["model.safetensors", "model_outputs-00000-of-00001.parquet"],
        ["model-00001-of-00001.safetensors"],
        [
            "model-1-of-2.fp16.safetensors",
            "model-2-of-2.fp16.safetensors",
            "model.safetensors.index.fp16.json",
        ],
    ],
    ids=["gguf", "tensorflow", "data", "single_shard", "variant"],
)
def test_final_model_has_a_whole_sharded_export(training, names):
    files = {name: SAFETENSORS_BYTES if name.endswith(".safetensors") else b"{}" for name in names}
    training.write_files("export", {"config.json": b"{}"} | files)
    training.write_files("", FINAL_MODEL)
    assert training.watch_once(*HUGGING_FACE) == ["final-model"]
    assert list_latest_files(training) == {
        *FINAL_MODEL,
        *(f"export/{name}" for name in ["config.json", *names]),
    }


@pytest.mark.parametrize(
    "names",
    [
        ["ggml-model-f16-00001-of-00002.gguf"],
        ["diffusion_pytorch_model-00001-of-00002.safetensors"],
        ["model-1-of-2.safetensors", "model-2-of-2.safetensors"],
        pytest.param(
            ["llama-00001-of-00002.gguf"],
            marks=pytest.mark.xfail(
                strict=True, reason="only shards with `model` in their names are counted"
            ),
        ),
        pytest.param(
            [f"ggml-model-{name}.gguf" for name in ("Q4_0-1-of-2", "Q4_0-2-of-2", "Q8_0-1-of-3")],
            marks=pytest.mark.xfail(strict=True, reason="names that differ only in digits count as one set"),
        ),
    ],
    ids=["gguf", "diffusers", "no_index", "other_name", "two_variants"],
)
def test_incomplete_sharded_export_gives_status_5(training, names):
    training.write_files("export", {"config.json": b"{}"} | dict.fromkeys(names, SAFETENSORS_BYTES))
    training.write_files("", FINAL_MODEL)
    assert training.watch_once(*HUGGING_FACE, expected_status=5) == ["final-model"]
    assert list_latest_files(training) == set(FINAL_MODEL)


@pytest.mark.xfail(strict=True, reason="its files equal those of a whole model beside a crashed export")
def test_final_model_waits_for_a_subdirectory_that_follows_its_marker(training):
    training.write_files("", FINAL_MODEL)
    training.write_files("encoder", {"config.json": b"{}", "model-1-of-2.safetensors": SAFETENSORS_BYTES})
    assert training.watch_once(*HUGGING_FACE, expected_status=5) == []


def test_index_does_not_apply_to_shards_of_another_directory(training):
    shard = {"config.json": b"{}", "model-1-of-2.safetensors": SAFETENSORS_BYTES}
    index = b'{"weight_map": {"a": "model-1-of-2.safetensors", "b": "model-2-of-2.safetensors"}}'
    training.write_files("exports/fp16", shard | {"model-2-of-2.safetensors": SAFETENSORS_BYTES})
    training.write_files("exports/fp16", {"model.safetensors.index.json": index})
    training.write_files("", FINAL_MODEL)
    assert training.watch_once(*HUGGING_FACE) == ["final-model"]
    training.write_files("exports/int8", shard)
    assert training.watch_once(*HUGGING_FACE, expected_status=5) == []


def test_final_model_keeps_files_with_a_long_epoch_number(training):
    files = dict.fromkeys(("model.e10000.onnx_data", "tokenizer.e48213f9.model"), b"a") | FINAL_MODEL
    training.write_files("", files)
    assert training.watch_once(*HUGGING_FACE) == ["final-model"]
    assert list_latest_files(training) == set(files)


@pytest.mark.xfail(strict=True, reason="its name resembles that of a file with an epoch number")
@pytest.mark.parametrize("name", ["train.o12345.pbsserver", "train.e12345.pbsserver", "train.e123.pbsserver"])
def test_final_model_omits_job_output_with_a_server_name(training, name):
    files = {"ema.e10000.onnx": b"a", "ema.e10000.json": b"{}"} | FINAL_MODEL
    training.write_files("", {name: b"a"} | files)
    assert training.watch_once(*HUGGING_FACE) == ["final-model"]
    assert list_latest_files(training) == set(files)


def test_export_below_an_older_final_model_gives_status_5(training):
    training.write_files("", FINAL_MODEL)
    save_hugging_face(training, "checkpoint-2", 2, "resumed")
    assert training.watch_once(*HUGGING_FACE) == ["final-model", "checkpoint-2"]
    training.write_files("merged", MODEL)
    for _ in range(2):
        assert training.watch_once(*HUGGING_FACE, expected_status=5) == []
        assert "without the weights in merged/model.safetensors" in training.messages


def test_final_model_waits_for_a_truncated_module(training):
    training.write_files("2_Dense", TRUNCATED_MODEL)
    training.write_files("", FINAL_MODEL)
    assert training.watch_once(*HUGGING_FACE) == []
    assert "2_Dense/model.safetensors is truncated" in training.messages


def test_final_model_waits_for_a_subdirectory_of_a_save_in_progress(training):
    training.write_files("encoder", MODEL)
    training.write_files("", FINAL_MODEL)
    assert training.watch_once(*HUGGING_FACE) == ["final-model"]
    training.write_files("", MODEL)
    training.write_files("encoder", TRUNCATED_MODEL)
    assert training.watch_once(*HUGGING_FACE) == []
    assert "encoder/model.safetensors is truncated" in training.messages


@pytest.mark.xfail(strict=True, reason="its files equal those of a save that stopped in a subdirectory")
def test_crashed_export_does_not_block_rewritten_weights(training):
    training.write_files("", FINAL_MODEL)
    training.write_files("", MODEL)
    training.write_files("merged", TRUNCATED_MODEL)
    assert training.watch_once(*HUGGING_FACE, expected_status=5) == ["final-model"]


@pytest.mark.parametrize("directory", ["", "final"])
def test_final_model_has_files_whose_names_resemble_logs(training, directory):
    files = {
        "ema.e10.safetensors": SAFETENSORS_BYTES,
        "vocab.o200k_base.tiktoken": b"a",
        "ontology.txt": b"a",
    }
    logs = dict.fromkeys(["train.o123", "train.e12", "train.o123.4", "log.txt", "train_log.txt"], b"a")
    training.write_files(directory, logs | files | FINAL_MODEL)
    assert training.watch_once(*HUGGING_FACE) == [directory or "final-model"]
    assert list_latest_files(training) == set(files | FINAL_MODEL)
    assert "without log.txt, train_log.txt," in training.messages


@pytest.mark.parametrize(
    ("arguments", "file_names"),
    [
        (DCP, ["step-1/__0_0.distcp", "step-1/__0.metadata"]),
        (DCP, ["__0_0.distcp", ".metadata"]),
        (DEEPSPEED, ["global_step1/mp_rank_00_model_states.pt"]),
    ],
)
def test_save_without_a_known_marker_gives_status_5(training, arguments, file_names):
    training.write_files("", dict.fromkeys(file_names, TORCH_BYTES))
    assert training.watch_once(*arguments, expected_status=5) == []
    assert file_names[0].replace("/", "--") + " is not pushed" in training.messages


@pytest.mark.parametrize(("name", "expected_status"), [("model_final.pt", 5), ("tokens.bin", 0)])
def test_tensor_file_beside_a_checkpoint_is_named(training, name, expected_status):
    training.write_files("step-1", {"__0_0.distcp": TORCH_BYTES, ".metadata": b"0"})
    training.write_files("", {name: TORCH_BYTES})
    assert training.watch_once(*DCP, expected_status=expected_status) == ["step-1"]
    assert f"{name} is not pushed" in training.messages


@pytest.mark.xfail(strict=True, reason="its name does not distinguish it from a data file")
def test_weights_with_any_name_give_status_5(training):
    training.write_files("step-1", {"__0_0.distcp": TORCH_BYTES, ".metadata": b"0"})
    training.write_files("", {"final.pt": TORCH_BYTES})
    training.watch_once(*DCP, expected_status=5)


@pytest.mark.xfail(strict=True, reason="it resembles a save that has not reached its tracker")
def test_later_save_that_leaves_the_tracker_unchanged_gives_status_5(training):
    save_deepspeed(training, "global_step1", dp_world_size=1, mp_world_size=1)
    tracked_files = {path.name: path.read_bytes() for path in (training.path / "global_step1").iterdir()}
    training.write_files("global_step2", tracked_files)
    training.watch_once(*DEEPSPEED, expected_status=5)
