"""Patches each framework's save functions when the job imports them. This package imports no framework."""

import sys
from collections.abc import Callable, Sequence
from importlib.machinery import ModuleSpec
from types import ModuleType
from typing import Any

from .. import training
from . import dcp, huggingface, lightning, serialization

_PATCHES: dict[str, Callable[[Any], None]] = {
    "torch.distributed.checkpoint.state_dict_saver": dcp.patch_saver,
    "torch.distributed.checkpoint.filesystem": dcp.patch_file_system,
    "torch.distributed.checkpoint._async_process_executor": dcp.patch_writer_process,
    "torch.distributed.checkpoint.format_utils": dcp.patch_converter,
    "torch.optim.optimizer": training.patch_optimizer,
    "torch.serialization": serialization.patch_serialization,
    "transformers.trainer": huggingface.patch_trainer,
    "transformers.trainer_jit_checkpoint": huggingface.patch_sigterm_checkpoint,
}
for _package in "lightning.fabric", "lightning_fabric":
    _PATCHES[f"{_package}.fabric"] = lightning.patch_fabric
    _PATCHES[f"{_package}.plugins.io.torch_io"] = lightning.patch_file_writer
for _package in "lightning.pytorch", "pytorch_lightning":
    _PATCHES[f"{_package}.trainer.trainer"] = lightning.patch_trainer
    _PATCHES[f"{_package}.callbacks.model_checkpoint"] = lightning.patch_model_checkpoint
    _PATCHES[f"{_package}.plugins.io.async_plugin"] = lightning.patch_async_writer


class _PatchingLoader:
    """Patches a module right after it has run, before another module can import names from it."""

    def __init__(self, loader: Any) -> None:
        self._loader = loader

    def __getattr__(self, name: str) -> Any:
        return getattr(self._loader, name)

    def exec_module(self, module: ModuleType) -> None:
        self._loader.exec_module(module)
        _PATCHES[module.__name__](module)


class _PatchingFinder:
    def find_spec(
        self, name: str, path: Sequence[str] | None, target: ModuleType | None = None
    ) -> ModuleSpec | None:
        if name not in _PATCHES:
            return None
        for finder in sys.meta_path[sys.meta_path.index(self) + 1 :]:
            if specification := finder.find_spec(name, path, target):
                loader: Any = _PatchingLoader(specification.loader)
                specification.loader = loader
                return specification
        return None


def install_hooks() -> None:
    sys.meta_path.insert(0, _PatchingFinder())
    for name in _PATCHES.keys() & sys.modules.keys():
        _PATCHES[name](sys.modules[name])
