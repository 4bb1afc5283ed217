"""Runs the shell blocks of docs/tutorial.md. A comment in a block is a line of the expected output."""

import contextlib
import os
import re
import signal
import subprocess

from lab_support import OBT, REPOSITORY, WORKER_INDEX


def test_tutorial_prints_what_it_shows(archive_settings, tmp_path):
    script = "".join(re.findall(r"```sh\n(.*?)```", (REPOSITORY / "docs/tutorial.md").read_text(), re.DOTALL))
    script = script.replace("--base-port 4100", f"--base-port {24_000 + 10 * WORKER_INDEX}")
    if archive_settings:
        (tmp_path / "archive.toml").write_text(archive_settings)
        replace_store = (
            r"""sed -i -e '/^store =/d' -e '/^\[archive]/{r archive.toml' -e 'd}' "$OBT_CLUSTER" """
        )
        script = script.replace("obt keygen", f"{replace_store}; obt keygen; obt archive format")
        script += "test ! -e fleet/archive"
    process = subprocess.Popen(
        ["bash", "-euo", "pipefail", "-c", script],
        cwd=tmp_path,
        env=os.environ | {"PATH": f"{OBT.parent}:{os.environ['PATH']}"},
        stdout=(tmp_path / "stdout").open("w"),
        start_new_session=True,
    )
    try:
        assert process.wait(timeout=180) == 0, (tmp_path / "stdout").read_text()
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
    expected_lines = re.findall(r"^# (.*)", script, re.MULTILINE)
    assert [
        line for line in (tmp_path / "stdout").read_text().splitlines() if line in expected_lines
    ] == expected_lines
