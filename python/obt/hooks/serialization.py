"""torch.save(), which opens its file in native code."""

from typing import Any

from .. import training
from ..overwrite_guard import detach_committed_file
from .patching import Arguments, Original, wrap_function


def patch_serialization(module: Any) -> None:
    wrap_function(module, "_open_zipfile_writer", ["name_or_buffer"], _open_torch_file)
    wrap_function(module, "_save", ["obj"], _save_state)


def _save_state(original: Original, arguments: Arguments) -> Any:
    training.record_saved_state(arguments["obj"])
    return original()


def _open_torch_file(original: Original, arguments: Arguments) -> Any:
    detach_committed_file(arguments["name_or_buffer"])
    return original()
