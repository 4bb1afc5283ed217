"""Hugging Face Trainer. Its on_save callback follows no barrier, and misses the checkpoint of a SIGTERM."""

import contextlib
import os
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from ..client import ObtError
from ..committer import Commit, start_commit
from ..files import (
    detach_files,
    find_written_files,
    get_top_name,
    list_files,
    list_open_output_files,
    to_local_path,
)
from ..open_saves import enclose_saves, join_open_save
from ..ranks import Ranks, get_distributed
from ..saves import Save, commit_on_success, create_intent, wait_for_previous_save
from ..settings import get_settings
from .patching import Arguments, Original, find_function, wrap_function

# For each running _maybe_log_save_evaluate(), the saves that end with it.
_step_scopes: list[contextlib.ExitStack] = []
_is_sigterm_save_requested = False


def patch_trainer(module: Any) -> None:
    find_function(module, "Trainer._get_output_dir", "trial")
    wrap_function(module, "Trainer._save_checkpoint", ["self", "trial"], _save_checkpoint)
    wrap_function(module, "Trainer._maybe_log_save_evaluate", [], _finish_step)
    wrap_function(module, "Trainer.save_model", ["self", "output_dir", "_internal_call"], _save_model)

    def patch_subclass(subclass: Any, **options: Any) -> None:
        """An override need not call Trainer._save_checkpoint(), and may write files before it does."""
        super(module.Trainer, subclass).__init_subclass__(**options)
        if subclass._save_checkpoint is not module.Trainer._save_checkpoint:
            wrap_function(subclass, "_save_checkpoint", [], _save_checkpoint)

    module.Trainer.__init_subclass__ = classmethod(patch_subclass)


def patch_sigterm_checkpoint(module: Any) -> None:
    wrap_function(module, "CheckpointManager.execute_jit_checkpoint", ["self"], _save_on_sigterm)
    wrap_function(module, "CheckpointManager._enable_checkpoint", [], _request_sigterm_save)
    wrap_function(module, "JITCheckpointCallback.on_step_end", ["self"], _agree_on_sigterm_save)


def _get_ranks(trainer: Any) -> Ranks:
    if trainer.args.world_size > 1 and get_distributed() is None:
        raise ObtError(
            f"cannot wait for world_size={trainer.args.world_size} ranks without torch.distributed"
        )
    return Ranks(is_distributed=trainer.args.world_size > 1)


def _create_save(trainer: Any, trial: object) -> Save:
    path = to_local_path(
        Path(trainer._get_output_dir(trial=trial), f"checkpoint-{trainer.state.global_step}")
    )
    return Save(path, _get_ranks(trainer), create_intent(path, is_weights_only=False))


@contextlib.contextmanager
def _follow_rename(save: Save) -> Iterator[None]:
    """An on_save callback may rename the checkpoint. The barriers keep it from doing so during a write."""
    with contextlib.ExitStack() as stack:
        if descriptor := os.open(save.path, os.O_PATH) if save.path.exists() else None:
            stack.callback(os.close, descriptor)
        save.ranks.gather_values(None)
        yield
        save.ranks.gather_values(None)
        if descriptor and not list_files(save.path):
            path = Path(os.readlink(f"/proc/self/fd/{descriptor}"))
            save.path = path if path.exists() else save.path


def _finish_step(original: Original, arguments: Arguments) -> Any:
    """Delays the commit until the on_save callbacks have run, because they may add files."""
    with contextlib.ExitStack() as scope:
        _step_scopes.append(scope)
        scope.callback(_step_scopes.remove, scope)
        return original()


def _save_checkpoint(original: Original, arguments: Arguments) -> Any:
    with contextlib.ExitStack() as own_scope:
        scope = _step_scopes[-1] if _step_scopes else own_scope
        save = _create_save(arguments["self"], arguments.get("trial"))
        if join_open_save(save.path):
            return original()
        scope.enter_context(commit_on_success(save))
        result = original()
        scope.enter_context(_follow_rename(save))
        return result


def _save_on_sigterm(original: Original, arguments: Arguments) -> Any:
    """The commit must follow the removal of checkpoint-is-incomplete.txt."""
    with commit_on_success(_create_save(arguments["self"].trainer, None)):
        return original()


def _request_sigterm_save(original: Original, arguments: Arguments) -> None:
    global _is_sigterm_save_requested
    _is_sigterm_save_requested = True


def _agree_on_sigterm_save(original: Original, arguments: Arguments) -> Any:
    """Makes all ranks save at the end of one step.

    Each rank has its own timer. Otherwise one could wait in the save while another waits for its gradients.
    """
    global _is_sigterm_save_requested
    manager = arguments["self"].jit_manager
    if manager and any(_get_ranks(manager.trainer).gather_values(_is_sigterm_save_requested)):
        _is_sigterm_save_requested = False
        manager.is_checkpoint_requested = True
    return original()


def _save_model(original: Original, arguments: Arguments) -> Any:
    """Uses no collective, because jobs also call save_model() on rank 0 alone."""
    trainer = arguments["self"]
    if arguments["_internal_call"] or trainer.args.process_index != 0:
        return original()
    path = to_local_path(arguments["output_dir"] or trainer.args.output_dir)
    if join_open_save(path):
        return original()
    with _commit_written_children(path):
        return original()


@contextlib.contextmanager
def _commit_written_children(path: Path) -> Iterator[None]:
    """A final model shares its directory with the checkpoints and logs, which are not part of it."""
    wait_for_previous_save()
    files_before = list_files(path, follows_links=False)
    detach_files(path, [name for name in files_before if "/" not in name])
    # The save opens its own files later, so these are logs.
    log_paths = list_open_output_files()
    with enclose_saves(path):
        yield
    files = list_files(path, follows_links=False)
    outbox = Path(get_settings().outbox)
    children = {
        get_top_name(name)
        for name in find_written_files(files_before, files)
        if (path / name).resolve() not in log_paths
    }
    # TensorBoard, `obt watch` and the drainer also write in the background.
    members = sorted(
        child
        for child in children
        if child != "runs" and not child.startswith(".") and not outbox.is_relative_to(path / child)
    )
    if members:
        # Jobs often overwrite some of these files next, with tokenizer.save_pretrained().
        start_commit(Commit(path, files, is_weights_only=True, members=members, method="copy"))
