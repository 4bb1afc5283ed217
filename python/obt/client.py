"""Calls a node through the `obt` program, which owns authentication, retries and verification."""

import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
from collections.abc import Generator
from dataclasses import dataclass
from typing import Any, Literal, NotRequired, TypedDict, cast

StrPath = str | os.PathLike[str]
# Seconds, or text with a unit, such as "20min".
Duration = float | str

EXIT_USAGE = 2
EXIT_TIMEOUT = 4
EXIT_FAILED = 5


class Transfer(TypedDict):
    """The main fields of a transfer. docs/openapi.yaml defines all of them."""

    id: str
    node: str
    direction: Literal["push", "pull"]
    stream: str
    name: str
    size_bytes: int | None
    sha256: str | None
    state: Literal["queued", "active", "failed", "visible", "refused", "abandoned", "recovered"]
    reason: str
    reason_code: str | None
    payload_bytes: int | None
    custody_bytes: int
    eta: str | None
    deadline_status: Literal["none", "on_track", "infeasible", "late"]
    sequence: NotRequired[int]
    path: NotRequired[str]
    is_deleted: NotRequired[bool]
    blocked_by: NotRequired[str | None]
    prefetch_bytes: NotRequired[int]
    group: NotRequired[dict[str, Any]]
    neighbor_bytes: NotRequired[dict[str, int]]
    cursor: NotRequired[int]
    destination: NotRequired[str]


class ObtError(Exception):
    """The base class of this package's errors."""


class CommandError(ObtError):
    """`obt` exited with `status`. `transfer` is set if the node has a record of the request."""

    def __init__(self, message: str, status: int = 1, transfer: Transfer | None = None) -> None:
        super().__init__(message)
        self.status = status
        self.transfer = transfer


def print_message(message: str) -> None:
    print(f"obt: {message}\n", end="", file=sys.stderr, flush=True)


def format_options(**options: object) -> list[str]:
    """Converts keep_latest=2 to --keep-latest=2 and wait=True to --wait. Omits None and False."""
    return [
        "--" + name.replace("_", "-") + ("" if value is True else f"={value}")
        for name, value in options.items()
        if value is not None and value is not False
    ]


def find_program() -> str:
    name = os.environ.get("OBT_BINARY") or "obt"
    if (path := shutil.which(name)) is None:
        raise ObtError(f"cannot find the program {name!r}: put obt on PATH, or set OBT_BINARY to its path")
    return os.path.abspath(path)


def _format_path(path: StrPath) -> str:
    """Keeps a file that is named "-" from meaning standard input or output."""
    return "./-" if os.fspath(path) == "-" else os.fspath(path)


@dataclass(frozen=True)
class Client:
    """A client of one node. `node` and `cluster` default to OBT_NODE and OBT_CLUSTER.

    Each method has the options of the command with its name, and raises CommandError if that command fails.
    """

    node: str | None = None
    cluster: StrPath | None = None

    def push(
        self,
        path: StrPath,
        stream: str,
        *,
        name: str | None = None,
        priority: int | None = None,
        deadline: Duration | None = None,
        if_infeasible: Literal["queue", "refuse"] | None = None,
        idempotency_key: str | None = None,
        keep_latest: int | None = None,
        group: str | None = None,
        step: int | None = None,
        attempt: int | None = None,
        run_id: str | None = None,
        rank: int | None = None,
        rank_count: int | None = None,
        history_id: str | None = None,
        lineage: str | None = None,
        wait: bool = False,
        timeout: Duration | None = None,
    ) -> Transfer:
        """Returns once the node holds the file or directory durably, or with `wait` once it is visible."""
        return self._request_transfer(
            "push",
            _format_path(path),
            stream=stream,
            name=name,
            priority=priority,
            deadline=deadline,
            if_infeasible=if_infeasible,
            idempotency_key=idempotency_key,
            keep_latest=keep_latest,
            group=group,
            step=step,
            attempt=attempt,
            run_id=run_id,
            rank=rank,
            rank_count=rank_count,
            history_id=history_id,
            lineage=lineage,
            wait=wait,
            timeout=timeout,
        )

    def pull(
        self,
        name: str,
        stream: str,
        *,
        priority: int | None = None,
        deadline: Duration | None = None,
        if_infeasible: Literal["queue", "refuse"] | None = None,
        idempotency_key: str | None = None,
        prefetch: int | str | None = None,
        to: str | None = None,
        wait: bool = False,
        timeout: Duration | None = None,
    ) -> Transfer:
        """Requests a shard, a prefix, or objects/NODE/STREAM/SEQUENCE. A visible transfer has its `path`.

        Of several transfers it returns the last. run_command() returns all.
        """
        return self._request_transfer(
            "pull",
            name,
            stream=stream,
            priority=priority,
            deadline=deadline,
            if_infeasible=if_infeasible,
            idempotency_key=idempotency_key,
            prefetch=prefetch,
            to=to,
            wait=wait,
            timeout=timeout,
        )

    def get(
        self, selector: str, destination: StrPath, *, member: str | None = None, force: bool = False
    ) -> Transfer:
        """Fetches and verifies a visible file, such as "sat-01/checkpoints/latest", or one member of it."""
        return self._request_transfer("get", selector, _format_path(destination), member=member, force=force)

    def wait(self, transfer_id: str, *, timeout: Duration | None = None) -> Transfer:
        """Returns once the transfer is visible. Any other outcome raises CommandError."""
        return self._request_transfer("wait", transfer_id, timeout=timeout)

    def events(self, *, after: int | None = None, follow: bool = False) -> Generator[Transfer, None, None]:
        """Yields each publication, refusal and abandonment after the event whose `cursor` is `after`."""
        command = self.build_command("events", after=after, follow=follow, json=True)
        with (
            tempfile.TemporaryFile("w+", errors="replace") as error_file,
            subprocess.Popen(
                command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=error_file
            ) as process,
        ):
            assert process.stdout is not None
            try:
                yield from map(json.loads, process.stdout)
                if process.wait() != 0:
                    error_file.seek(0)
                    raise CommandError(error_file.read().strip(), process.returncode)
            finally:
                process.kill()

    def run_command(self, verb: str, *arguments: str, **options: object) -> Any:
        """Runs any command, such as run_command("ls", "sat-01", limit=5), and returns its JSON output.

        The output of `events` is a list.
        """
        command = self.build_command(verb, *arguments, json=True, **options)
        result = subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True)
        if result.returncode == 0 and verb == "events":
            return list(map(json.loads, result.stdout.splitlines()))
        try:
            output = json.loads(result.stdout)
        except ValueError:
            output = None
        if result.returncode == 0:
            return output
        transfer = cast(Transfer, output) if isinstance(output, dict) and "state" in output else None
        causes = [f"obt {verb} exited with status {result.returncode}"]
        if transfer:
            causes.append(f"transfer {transfer['id']} is {transfer['state']}: {transfer['reason']}")
        if result.stderr:
            causes.append(result.stderr.decode(errors="replace").strip())
        raise CommandError("; ".join(causes), result.returncode, transfer)

    def build_command(self, verb: str, *arguments: str, **options: object) -> list[str]:
        cluster = self.cluster and os.fspath(self.cluster)
        all_options = format_options(node=self.node, cluster=cluster, **options)
        words = verb.split()
        if arguments and re.fullmatch("[a-z][a-z-]*", arguments[0]):  # It may be a subcommand.
            words, arguments = [*words, arguments[0]], arguments[1:]
        return [find_program(), *words, *all_options, *(["--", *arguments] if arguments else [])]

    def _request_transfer(self, verb: str, *arguments: str, **options: object) -> Transfer:
        output = self.run_command(verb, *arguments, **options)
        return cast(Transfer, output["transfers"][-1] if output.get("transfers") else output)
