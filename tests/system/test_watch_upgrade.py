"""The state files of earlier releases cause no repeated or skipped push."""

import hashlib
import shutil
import time

import pytest
from lab_support import OBT, OBT_0_4_0
from mixed_cluster import requires_old_release
from test_watch import DCP, MARKER, list_pushed_names, save_marked
from watch_support import create_dcp_metadata, create_torch_bytes

FILE_CLOCK_EPOCH_NS = 6_437_664_000 * 10**9  # Of libstdc++.


def read_file_time(path):
    return path.stat().st_mtime_ns - FILE_CLOCK_EPOCH_NS


def compute_old_key(training, name):
    text = f"s/{name}/{read_file_time(training.path / name / 'DONE')}"
    return "watch-" + hashlib.sha256(text.encode()).hexdigest()


@pytest.mark.parametrize("version", [1, 2])
def test_keys_of_versions_1_and_2_identify_the_pushes(training, version):
    for step in range(1, 5):
        save_marked(training, f"step-{step}")
    lines = [f"obt-watch-state {version}", *(compute_old_key(training, f"step-{step}") for step in (1, 2))]
    if version == 2:
        lines.append(f"written {read_file_time(training.path / 'step-2/model.pt')} step-2")
        lines.append(f"pending {compute_old_key(training, 'step-3')} watch-0 step-3")
    training.write_files("", {".obt-watch-s": "\n".join([*lines, ""]).encode()})
    # The earlier release ended between this push and its record.
    training.cluster.run_command("sat-01", "push", training.path / "step-3", "--stream", "s")
    assert training.watch_once(*MARKER) == ["step-4"]
    assert training.watch_once(*MARKER) == []


@requires_old_release
@pytest.mark.parametrize(
    ("options", "marker_name", "marker_content"),
    [(("--marker", ".done"), ".done", b""), (DCP, ".metadata", create_dcp_metadata(1))],
    ids=["marker", "dcp"],
)
def test_marker_that_is_newer_than_the_other_files_is_no_change(
    training, options, marker_name, marker_content
):
    for step in (1, 2):
        tensor_name = "__0_0.distcp" if options == DCP else "model.pt"
        training.write_files(f"step-{step}", {tensor_name: create_torch_bytes(step=step)})
        time.sleep(0.05)  # Longer than a tick of the clock that sets file times.
        training.write_files(f"step-{step}", {marker_name: marker_content})
        assert training.watch_once(*options, binary=OBT_0_4_0 if step == 1 else OBT) == [f"step-{step}"]


@requires_old_release
@pytest.mark.parametrize("version", [3, 4])
def test_records_of_versions_3_and_4_identify_the_pushes(training, version):
    state_path = training.path.with_name("state")
    options = (*MARKER, "--recursive", "--state", state_path)
    names = ["old/step-900", "é/step-1", "step-900", "step-2", "step-3"]  # A second job began at step 2.
    for name in names:
        save_marked(training, name)
        training.watch_once(*options, binary=OBT_0_4_0)
    if version == 3:
        records = [line.split() for line in state_path.read_text().splitlines() if line.startswith("pushed")]
        lines = [" ".join(fields[:-2] + fields[-1:]) for fields in records]
        state_path.write_text("\n".join(["obt-watch-state 3", *lines, ""]))
    # The node cannot tell the new release about these pushes.
    training.stream = "t"
    (training.path / "old").rename(training.path / "renamed")
    shutil.rmtree(training.path / "step-3")
    save_marked(training, "step-4")
    assert training.watch_once(*options) == ["step-4"]
    save_marked(training, "step-2", version=2)
    assert training.watch_once(*options, expected_status=5) == []
    assert "step-2 is not pushed: its files have changed" in training.messages
    assert len(list_pushed_names(training)) == len(names) + 1
