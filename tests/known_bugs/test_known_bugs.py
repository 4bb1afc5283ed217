"""Expected failures: each script in a subdirectory shows one open bug of docs/known-issues.md on real processes.

A script exits with 1 if it shows its bug, with 0 if it does not, and with 2 if it never reached the state that it
tests. The argument `control` leaves the trigger out. A fix replaces the script by a test that forces the order of
events.
"""

import contextlib
import os
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import pytest

REPOSITORY = Path(__file__).resolve().parents[2]
TOOLS = REPOSITORY / os.environ.get("OBT_CACHE_DIRECTORY", ".cache") / "tools"
ENVIRONMENT = {
    "OBT_BINARY": str(REPOSITORY / "build/obt"),
    "OBT_SOURCE_DIRECTORY": str(REPOSITORY),
    "OBT_7E0630B3_BINARY": str(TOOLS.parent / "old-release/7e0630b3"),
    "OBT_MINIO_BINARY": str(TOOLS / "minio-server/bin/minio"),
    "OBT_FRAMEWORKS_PYTHON": str(TOOLS / "frameworks/bin/python"),
}
TIMEOUT_S = 240
# The scripts of the other directories depend on timing, and do not always show their bug.
DETERMINISTIC_DIRECTORIES = ("commands",)
SCRIPTS = [
    pytest.param(
        path,
        id=f"{path.parent.name}/{path.stem}",
        marks=pytest.mark.xfail(reason="an open bug", strict=path.parent.name in DETERMINISTIC_DIRECTORIES),
    )
    for path in sorted(Path(__file__).parent.glob("*/*.py"))
    if not path.stem.endswith(("harness", "checkpoints"))
]


@pytest.mark.skipif(os.geteuid() != 0, reason="a network namespace needs root")
@pytest.mark.parametrize("script", SCRIPTS)
def test_bug_is_fixed(script, tmp_path_factory):
    directory = tmp_path_factory.mktemp("bug")
    command = [
        "unshare",
        "--net",
        "sh",
        "-c",
        'ip link set lo up && exec "$@"',
        "sh",
        sys.executable,
        "-B",
        script,
    ]
    environment = ENVIRONMENT | os.environ | {"TMPDIR": str(directory)}
    with subprocess.Popen(
        command, cwd=directory, env=environment, stdin=subprocess.DEVNULL, start_new_session=True
    ) as process:
        try:
            assert process.wait(TIMEOUT_S) == 0
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
            shutil.rmtree(directory, ignore_errors=True)
