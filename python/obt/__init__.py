"""Archives a training job's checkpoints, and calls a node. Run the job with `python -m obt`."""

from .client import Client, CommandError, ObtError, Transfer
from .resume import restore
from .saves import checkpoint, commit

__all__ = ["Client", "CommandError", "ObtError", "Transfer", "checkpoint", "commit", "restore"]
