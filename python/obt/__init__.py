"""Archives a training job's checkpoints, and calls a node. Run the job with `python -m obt`."""

from typing import TYPE_CHECKING, Any

from .client import Client, CommandError, ObtError, Transfer
from .resume import restore
from .saves import checkpoint, commit

if TYPE_CHECKING:
    from .dataset import ShardDataset as ShardDataset

__all__ = ["Client", "CommandError", "ObtError", "Transfer", "checkpoint", "commit", "restore"]


def __getattr__(name: str) -> Any:
    """Imports PyTorch only for a program that uses ShardDataset."""
    if name != "ShardDataset":
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
    from .dataset import ShardDataset

    return ShardDataset
