"""Lightning. Callbacks, signal handlers and the job itself all save through Trainer.save_checkpoint()."""

import contextlib
import os
from concurrent.futures import Executor
from pathlib import Path
from typing import Any

from ..files import to_local_path
from ..open_saves import enclose_saves
from ..ranks import Ranks, get_distributed
from ..saves import Save, commit_on_success, create_intent
from ..training import StateSummary, summarize_state
from .patching import Arguments, Original, find_function, wrap_function

# The tuner saves these, and deletes them after its search.
_TEMPORARY_PREFIXES = (".lr_find_", ".scale_batch_size_")

_current_save: Save | None = None
_is_repeating_step = False


def patch_trainer(module: Any) -> None:
    wrap_function(module, "Trainer.save_checkpoint", ["self", "filepath", "weights_only"], _save_checkpoint)


def patch_model_checkpoint(module: Any) -> None:
    wrap_function(module, "ModelCheckpoint._save_last_checkpoint", ["self", "trainer"], _save_last_checkpoint)


def patch_async_writer(module: Any) -> None:
    find_function(module, "AsyncCheckpointIO._ensure_setup")
    wrap_function(module, "AsyncCheckpointIO.save_checkpoint", ["self"], _write_asynchronously)


def patch_fabric(module: Any) -> None:
    wrap_function(module, "Fabric.save", ["self", "path", "state"], _save_fabric_state)


def patch_file_writer(module: Any) -> None:
    wrap_function(module, "TorchCheckpointIO.save_checkpoint", ["path"], _write_file)


def _write_file(original: Original, arguments: Arguments) -> Any:
    """Lightning moves a file from the temporary directory, which across file systems overwrites in place."""
    path = Path(os.fspath(arguments["path"]).removeprefix("file://")).resolve()
    if not path.is_file() or path.stat().st_nlink == 1:
        return original()
    temporary_path = path.with_name(f".{path.name}.tmp")
    result = original(path=str(temporary_path))
    temporary_path.replace(path)
    return result


class _FileSave(Save):
    """A save that _write_file() writes."""

    def is_replaced_by_writer(self, name: str) -> bool:
        return name == "."


def _uses_file_writer(strategy: Any) -> bool:
    if strategy.save_checkpoint.__qualname__ != "Strategy.save_checkpoint":
        return False
    writer = strategy.checkpoint_io
    if type(writer).__name__ == "AsyncCheckpointIO":
        writer = writer.checkpoint_io
    return type(writer).__name__ == "TorchCheckpointIO"


def _save_last_checkpoint(original: Original, arguments: Arguments) -> Any:
    """save_last writes a step again that the callback may just have saved under its own name."""
    global _is_repeating_step
    callback, step = arguments["self"], arguments["trainer"].global_step
    is_step_saved = callback._last_global_step_saved == step
    _is_repeating_step = is_step_saved and callback._last_checkpoint_saved not in (
        "",
        callback.last_model_path,
    )
    try:
        return original()
    finally:
        _is_repeating_step = False


def _create_save(
    owner: Any, path: Any, state: StateSummary | None, is_weights_only: bool | None = None
) -> Save | None:
    """`owner` is a Trainer, or a Fabric with `state`. None: this rank can neither write nor synchronize."""
    if get_distributed() is None and owner.global_rank != 0:
        return None
    ranks = Ranks(is_distributed=owner.world_size > 1)
    path = to_local_path(ranks.gather_values(path)[0])  # Each strategy uses the path of rank 0.
    should_commit = not _is_repeating_step and not path.name.startswith(_TEMPORARY_PREFIXES)
    job_step = getattr(owner, "global_step", None)
    save_class = _FileSave if _uses_file_writer(owner.strategy) else Save
    intent = create_intent(path, state, job_step, is_weights_only, is_framework_state=state is None)
    return save_class(path, ranks, intent, should_commit)


def _save_checkpoint(original: Original, arguments: Arguments) -> Any:
    save = _create_save(arguments["self"], arguments["filepath"], None, arguments["weights_only"] or None)
    return _run_save(original, save)


def _save_fabric_state(original: Original, arguments: Arguments) -> Any:
    state = summarize_state(arguments["state"])
    return _run_save(original, _create_save(arguments["self"], arguments["path"], state), state)


def _run_save(original: Original, save: Save | None, state: StateSummary | None = None) -> Any:
    global _current_save
    if save is None:
        return original()
    with commit_on_success(save, state):
        _current_save = save
        try:
            return original()
        finally:
            _current_save = None


def _write_asynchronously(original: Original, arguments: Arguments) -> Any:
    """AsyncCheckpointIO returns before the file exists. Its executor runs tasks one at a time, in order."""
    writer, save = arguments["self"], _current_save
    if save is None:
        return original()
    writer._ensure_setup()
    executor: Executor = writer._executor
    # Lightning itself raises the error of a failed write.
    save.scheduler = lambda commit_files: executor.submit(lambda: None if writer._error else commit_files())
    scope = contextlib.ExitStack()
    enclosure = enclose_saves(save.path)
    executor.submit(lambda: scope.enter_context(enclosure))
    try:
        return original()
    finally:
        executor.submit(scope.close)
