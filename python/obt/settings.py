"""The launcher's options, which every process of the job inherits through the environment."""

import dataclasses
import functools
import json
import os
import tomllib
from pathlib import Path

from .client import Client, ObtError

SETTINGS_VARIABLE = "OBT_JOB_SETTINGS"


@dataclasses.dataclass(frozen=True)
class Settings:
    stream: str
    node: str
    cluster: str
    outbox: str
    restore_from: str | None
    keep_latest: str | None
    limit: str | None
    priority: str | None
    deadline: str | None
    timeout: str
    # Of this launch. All ranks use that of rank 0.
    run_id: str
    launch_time_ns: int
    # The process that drains the outbox, or None if that is another rank's task.
    drainer_process_id: int | None

    def export_to_environment(self) -> None:
        os.environ[SETTINGS_VARIABLE] = json.dumps(dataclasses.asdict(self))

    def create_client(self) -> Client:
        return Client(self.node, self.cluster)

    def list_orbital_nodes(self) -> list[str]:
        cluster = tomllib.loads(Path(self.cluster).read_text(encoding="utf-8-sig"))
        return [node["name"] for node in cluster["nodes"] if node["role"] == "orbital"]

    def get_state_path(self, name: str) -> Path:
        """Returns the path of one of this package's files, which are in a subdirectory of the outbox."""
        return Path(self.outbox, ".job", name)

    def build_drain_command(self, **options: object) -> list[str]:
        return self.create_client().build_command(
            "watch",
            self.outbox,
            outbox=True,
            stream=self.stream,
            keep_latest=self.keep_latest,
            priority=self.priority,
            deadline=self.deadline,
            **options,
        )


@functools.cache
def get_settings() -> Settings:
    if SETTINGS_VARIABLE not in os.environ:
        raise ObtError("this call needs the launcher: python -m obt --stream STREAM SCRIPT ARGUMENTS")
    return Settings(**json.loads(os.environ[SETTINGS_VARIABLE]))
