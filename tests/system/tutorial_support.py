"""Runs the shell blocks of docs/tutorial.md. A comment in a block is a line of the expected output."""

import contextlib
import os
import re
import signal
import subprocess

from lab_support import OBT, REPOSITORY, WORKER_INDEX, find_free_port

TUTORIAL = (REPOSITORY / "docs/tutorial.md").read_text()


def extract_script(text):
    script = "".join(re.findall(r"```sh\n(.*?)```", text, re.DOTALL))
    script = script.replace("MASTER_PORT=29500", f"MASTER_PORT={find_free_port()}")
    return script.replace("--base-port 4100", f"--base-port {24_000 + 10 * WORKER_INDEX}")


def check_script_output(script, directory, search_directories=(), **variables):
    search_path = os.pathsep.join(map(str, [OBT.parent, *search_directories, os.environ["PATH"]]))
    output_path = directory / "stdout"
    process = subprocess.Popen(
        ["bash", "-euo", "pipefail", "-c", script],
        cwd=directory,
        env=os.environ | {"PATH": search_path} | {name: str(value) for name, value in variables.items()},
        stdout=output_path.open("w"),
        start_new_session=True,
    )
    try:
        assert process.wait(timeout=240) == 0, output_path.read_text()
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
    expected_lines = re.findall(r"^# (.*)", script, re.MULTILINE)
    assert [line for line in output_path.read_text().splitlines() if line in expected_lines] == expected_lines
