"""Each Spin model holds, and has a counterexample without any one of its guards."""

import re
import subprocess

import pytest
from lab_support import REPOSITORY

MODEL_DIRECTORY = REPOSITORY / "models"
MODELS = (
    "stream_order.pml",
    "tickets.pml",
    "publication.pml",
    "restore.pml",
    "two_copies.pml",
    "delta_bases.pml",
    "custody_scope.pml",
)
GUARDS = [
    (model, guard)
    for model in MODELS
    for guard in re.findall(r"GUARD\((\w+),", (MODEL_DIRECTORY / model).read_text())
]


def check_model(model, output_directory, *definitions):
    commands = (
        ["spin", *definitions, "-a", MODEL_DIRECTORY / model],
        ["gcc", "-O1", "-w", "-DSAFETY", "-o", "pan", "pan.c"],
        ["./pan", "-m1000000", "-n"],
    )
    for command in commands:
        result = subprocess.run(command, cwd=output_directory, capture_output=True, text=True)
        assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


@pytest.mark.parametrize("model", MODELS)
def test_model_holds_in_every_state(model, tmp_path):
    output = check_model(model, tmp_path)
    print(output)
    assert "errors: 0" in output
    assert "not completed" not in output and "too small" not in output


@pytest.mark.parametrize(("model", "guard"), GUARDS)
def test_model_fails_without_guard(model, guard, tmp_path):
    assert "assertion violated" in check_model(model, tmp_path, f"-DREMOVED_GUARD={guard}")
