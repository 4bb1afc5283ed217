"""Asks the archive for a checkpoint and pulls its ranks, continuing the pulls of an earlier launch."""

import contextlib
import time
from collections.abc import Collection, Sequence
from pathlib import Path
from typing import Any, NamedTuple

from .client import EXIT_TIMEOUT, Client, CommandError, ObtError, Transfer, print_message
from .committer import WEIGHTS_ONLY_PREFIX
from .connection import RESTART_TIMEOUT_S
from .history import StepLabel
from .settings import get_settings

_PENDING_STATES = ("queued", "active", "failed")
_UNREACHABLE_MESSAGE = "no complete response from node"
_ANSWER_POLL_INTERVAL_S = 1
_FAILURE_TIMEOUT_S = 5  # `obt wait` gives the archive most of that time to look a failed pull up again.


class ArchivedStep(NamedTuple):
    # groups/GROUP/STEP@RUN_ID, or the path below objects/ of a push that is no member of a group.
    path: str
    label: StepLabel
    rank_count: int

    def format_rank_path(self, rank: int) -> str:
        return _format_rank_path(self.path, rank)


def _format_rank_path(path: str, rank: int) -> str:
    return f"{path}/{rank}" if path.startswith("groups/") else path


def _describe_step(pull: Transfer) -> ArchivedStep:
    if not (member := pull.get("group")):
        return ArchivedStep(pull["name"], StepLabel(0, 0, "", ""), 1)
    label = StepLabel(*(member[name] for name in StepLabel._fields))
    return ArchivedStep(label.format_path(member["name"]), label, member["rank_count"])


def _get_rank_path(pull: Transfer) -> str | None:
    """None until the archive has answered the pull."""
    rank = pull["group"]["rank"] if "group" in pull else 0
    return _describe_step(pull).format_rank_path(rank) if pull["sha256"] else None


class _RetryingClient(Client):
    """Repeats a command while the node starts. A repeated pull is released like any unused one."""

    def run_command(self, verb: str, *arguments: str, **options: object) -> Any:
        end_time = None
        while True:
            try:
                return super().run_command(verb, *arguments, **options)
            except CommandError as error:
                if _UNREACHABLE_MESSAGE not in str(error) or (end_time and time.monotonic() > end_time):
                    raise
            if end_time is None:
                print_message(f"waiting up to {RESTART_TIMEOUT_S} s for node {self.node}")
                end_time = time.monotonic() + RESTART_TIMEOUT_S
            time.sleep(_ANSWER_POLL_INTERVAL_S)


class RestorePulls:
    """Owns the pull stream STREAM-restore of this rank's node."""

    def __init__(self) -> None:
        self._client = _RetryingClient(get_settings().node, get_settings().cluster)
        self._stream = f"{get_settings().stream}-restore"

    def is_step_pending(self, label: StepLabel) -> bool:
        """Whether the outbox or the node has yet to deliver this disk's commit of that step."""
        settings = get_settings()
        # The node has a push before the outbox removes its entry.
        entries = Client().run_command("outbox list", settings.outbox)["entries"]
        entries += self._list_transfers(settings.stream, "push", _PENDING_STATES)
        members = [entry["group"] for entry in entries if entry.get("group")]
        return any(StepLabel(*(member[name] for name in StepLabel._fields)) == label for member in members)

    def wait_for_pushes(self) -> None:
        for push in self._list_transfers(get_settings().stream, "push", _PENDING_STATES):
            if push["name"].startswith(WEIGHTS_ONLY_PREFIX):
                continue
            print_message(f"waiting for the push of {push['name']}, which needs a contact")
            try:
                self._client.wait(push["id"])
            except CommandError as error:
                if error.transfer is None or error.transfer["state"] != "abandoned":
                    raise

    def request_step(self, path: str, may_repeat: bool = True) -> ArchivedStep | None:
        """Returns what `path` selects, or None if the archive has no such checkpoint. It leaves a pull."""
        print_message(f"asking the archive for {path}, which needs a contact")
        pull = self._request_file(_format_rank_path(path, 0))
        while pull["sha256"] is None:
            timeout_s = _FAILURE_TIMEOUT_S if pull["state"] == "failed" else _ANSWER_POLL_INTERVAL_S
            try:
                pull = self._client.wait(pull["id"], timeout=timeout_s)
            except CommandError as error:
                pull = error.transfer or pull
                if pull["state"] == "refused" and pull["reason_code"] == "object_missing":
                    return None
                if pull["state"] == "failed" and timeout_s == _FAILURE_TIMEOUT_S:
                    self._release_pull(pull)
                    raise ObtError(
                        f"cannot restore: the archive cannot tell or deliver {path}; "
                        f"`obt ls {path}` on an archive node names the cause"
                    ) from error
                if error.status != EXIT_TIMEOUT and pull["state"] != "failed" and pull["sha256"] is None:
                    raise
        if path.startswith("groups/") and "group" not in pull:
            # A node of release 0.5.0 omits it from a pull whose delta base has failed.
            self._release_pull(pull)
            if not may_repeat:
                raise ObtError(f"cannot restore: the node does not report the step of {path}")
            return self.request_step(path, may_repeat=False)
        return _describe_step(pull)

    def pull_ranks(
        self, step: ArchivedStep, ranks: Sequence[int], used_paths: Collection[Path]
    ) -> dict[int, Path] | None:
        """Returns the path of each rank, or None if the archive has deleted the step. See release_pulls()."""
        ranks_by_path = {step.format_rank_path(rank): rank for rank in ranks}
        pulls: dict[int, Transfer] = {}
        for pull in self._list_pulls():
            rank = ranks_by_path.get(_get_rank_path(pull) or "")
            if rank is not None and rank not in pulls and self._can_continue(pull):
                pulls[rank] = pull
        self.release_pulls(used_paths, {pull["id"] for pull in pulls.values()})
        pulls |= {rank: self._request_file(path) for path, rank in ranks_by_path.items() if rank not in pulls}
        paths = {}
        for rank, pull in pulls.items():
            print_message(
                f"pulling {step.format_rank_path(rank)}; `obt status {pull['id']}` shows its progress"
            )
            try:
                paths[rank] = Path(self._client.wait(pull["id"])["path"])
            except CommandError as error:
                if error.transfer and error.transfer["reason_code"] == "object_missing":
                    return None
                raise
            if not paths[rank].exists():
                raise ObtError(f"the node has restored {paths[rank]}, which this process cannot access")
        return paths

    def release_pulls(self, used_paths: Collection[Path], kept_ids: Collection[str] = ()) -> None:
        """Frees the inbox of all other pulls than those of kept_ids, and those that used_paths lead to."""
        used_directories = {parent for path in used_paths for parent in path.resolve().parents}
        for pull in self._list_pulls():
            is_used = "path" in pull and Path(pull["path"]).parent.resolve() in used_directories
            if pull["id"] not in kept_ids and not is_used:
                self._release_pull(pull)

    def _request_file(self, path: str) -> Transfer:
        try:
            return self._client.pull(path, self._stream, priority=1)
        except CommandError as error:
            if error.transfer is None:
                raise
            return error.transfer  # A wait for it reports its state.

    def _can_continue(self, pull: Transfer) -> bool:
        if pull["state"] != "visible":
            return pull["state"] != "failed"
        try:
            self._client.run_command("verify", pull["id"])  # An earlier launch may have changed it.
        except CommandError:
            return False
        return Path(pull["path"]).exists()

    def _release_pull(self, pull: Transfer) -> None:
        # A pending pull may have become visible. One that stays for another reason only costs time and space.
        for command in ["abandon", "rm"] if pull["state"] in _PENDING_STATES else ["rm"]:
            with contextlib.suppress(CommandError):
                self._client.run_command(command, pull["id"])

    def _list_pulls(self) -> list[Transfer]:
        pulls = self._list_transfers(self._stream, "pull", (*_PENDING_STATES, "visible"))
        return [pull for pull in pulls if not pull.get("is_deleted")]

    def _list_transfers(self, stream: str, direction: str, states: Sequence[str]) -> list[Transfer]:
        """The oldest comes first."""
        options = {"stream": stream, "direction": direction, "state": ",".join(states), "limit": 0}
        return list(self._client.run_command("status", **options)["transfers"])
