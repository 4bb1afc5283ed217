"""Finds the checkpoint from which a job resumes."""

import contextlib
import fcntl
import os
import subprocess
from pathlib import Path

from .client import EXIT_TIMEOUT, Client, CommandError, ObtError, Transfer, print_message
from .committer import WEIGHTS_ONLY_PREFIX, wait_for_commit
from .files import list_files
from .history import (
    NewestCheckpoint,
    delete_newest_checkpoint,
    read_newest_checkpoint,
    write_newest_checkpoint,
)
from .settings import get_settings

# The value of --restore-from that starts a new job.
NO_SOURCE = "none"

# The last result of restore() as text, which the ranks compare before each save. None if it was not called.
restored_path: str | None = None


def restore() -> str | None:
    """Returns the path of the job's newest checkpoint, or None if it has none.

    If that checkpoint is not intact on this disk, the call pulls it, and waits for as many contacts as that
    takes. The ranks agree through the outbox, so they need no process group.
    """
    global restored_path
    wait_for_commit()
    with get_settings().get_state_path("restore.lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        newest = _select_checkpoint()
    path = str(newest.path) if newest else None
    restored_path = str(path)
    print_message(f"resuming from {path}" if path else "there is no checkpoint to resume from")
    return path


def _select_checkpoint() -> NewestCheckpoint | None:
    settings = get_settings()
    origin_path = settings.get_state_path("origin")
    origin = origin_path.read_text() if origin_path.exists() else None
    # --restore-from applies once, so that a restart with the same command line keeps the job's progress.
    if settings.restore_from in (None, origin):
        newest = read_newest_checkpoint()
        if newest is None and _is_empty_result_held():
            return None
        if newest and newest.is_intact():
            return newest
        if newest:
            _drain_outbox()
            if newest.is_intact():  # The commit of a killed job has finished meanwhile.
                return newest
            if transfer := _pull_newest_checkpoint([newest.node]):
                return _record_pull(transfer)

    source = settings.restore_from
    if source == NO_SOURCE:
        transfer = None
    else:
        _drain_outbox()
        transfer = _pull_newest_checkpoint([source] if source else settings.list_orbital_nodes())
        if source and not transfer:
            raise ObtError(
                f"--restore-from {source}: the archive has no checkpoint in {source}/{settings.stream}"
            )
    if transfer:
        newest = _record_pull(transfer)
        origin_path.write_text(newest.node)
        return newest
    delete_newest_checkpoint()
    origin_path.write_text(NO_SOURCE)
    _hold_empty_result()
    return None


def _hold_empty_result() -> None:
    """While this process lives, the other ranks also get None. A later launch asks the archive again."""
    path = get_settings().get_state_path("empty.lock")
    fcntl.flock(os.open(path, os.O_RDWR | os.O_CREAT, 0o666), fcntl.LOCK_SH)


def _is_empty_result_held() -> bool:
    with get_settings().get_state_path("empty.lock").open("w") as lock:
        try:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            return True
    return False


def _record_pull(transfer: Transfer) -> NewestCheckpoint:
    path = Path(transfer["path"])
    if not path.exists():
        raise ObtError(f"the node has restored the checkpoint to {path}, which this process cannot access")
    newest = NewestCheckpoint(path, list_files(path), _parse_object_name(transfer)[0], None)
    write_newest_checkpoint(newest)
    return newest


def _drain_outbox() -> None:
    settings = get_settings()
    command = settings.build_drain_command(once=True, timeout=settings.timeout)
    if status := subprocess.call(command, stdin=subprocess.DEVNULL, stdout=2):
        raise ObtError(f"cannot restore: draining {settings.outbox} has failed with status {status}")


def _pull_newest_checkpoint(source_nodes: list[str]) -> Transfer | None:
    """Returns the visible pull, or None if the archive has no checkpoint of these nodes."""
    settings = get_settings()
    client = settings.create_client()
    print_message(f"requesting the newest checkpoint of stream {settings.stream}, which needs a contact")
    if settings.node in source_nodes:
        _wait_for_pushes(client, settings.stream)
    # A launch that was killed while it waited has left its pulls, whose progress this launch keeps.
    restore_stream = f"{settings.stream}-restore"
    earlier_pulls = _list_transfers(client, restore_stream, "pull", "queued,active,failed,visible")

    def request_checkpoint(node: str, sequence: object) -> Transfer:
        return client.pull(f"objects/{node}/{settings.stream}/{sequence}", restore_stream, priority=1)

    requests = [request_checkpoint(node, "latest") for node in source_nodes]
    candidates = []
    for request in requests:
        answer = _wait_for_answer(client, request)
        sequence = _parse_object_name(answer)[1] if answer else 0
        node = request["name"].split("/")[1]
        while sequence > 0:
            if answer and not _parse_object_name(answer)[2].startswith(WEIGHTS_ONLY_PREFIX):
                candidates.append(answer)
                break
            if answer:
                _abandon_pull(client, answer)
            sequence -= 1
            answer = _wait_for_answer(client, request_checkpoint(node, sequence)) if sequence else None

    selected = _prefer_earlier_pull(candidates[0], earlier_pulls) if len(candidates) == 1 else None
    for pull in earlier_pulls + candidates:
        if pull is not selected:
            _abandon_pull(client, pull)
    if len(candidates) > 1:
        raise ObtError(
            f"several satellites have checkpoints of stream {settings.stream}: "
            f"{', '.join(candidate['name'] for candidate in candidates)}; "
            "name the one that ran the job last with --restore-from NODE"
        )
    if selected is None:
        return None
    print_message(f"pulling {selected['name']}; `obt status {selected['id']}` shows its progress")
    transfer = client.wait(selected["id"])
    for pull in _list_transfers(client, restore_stream, "pull", "visible"):
        if pull["id"] != transfer["id"] and not pull["is_deleted"]:
            with contextlib.suppress(CommandError):  # An earlier restore that stays only costs space.
                client.run_command("rm", pull["id"])
    return transfer


def _list_transfers(client: Client, stream: str, direction: str, states: str) -> list[Transfer]:
    page = client.run_command("status", stream=stream, direction=direction, state=states, limit=0)
    return list(page["transfers"])


def _wait_for_pushes(client: Client, stream: str) -> None:
    """Until this node's pushes are final, the archive's `latest` is an older checkpoint."""
    for push in _list_transfers(client, stream, "push", "queued,active,failed"):
        try:
            client.wait(push["id"])
        except CommandError as error:
            if error.transfer is None or error.transfer["state"] != "abandoned":
                raise


def _wait_for_answer(client: Client, pull: Transfer) -> Transfer | None:
    """Returns the pull once the archive has named its file, or None if there is no such file."""
    while pull["sha256"] is None:
        try:
            pull = client.wait(pull["id"], timeout=1)
        except CommandError as error:
            pull = error.transfer or pull
            # A pull of a deleted file is `failed`, and blocks its stream. A lost `latest` is an error.
            is_missing = pull["state"] == "refused" or not pull["name"].endswith("/latest")
            if pull["reason_code"] == "object_missing" and is_missing:
                _abandon_pull(client, pull)
                return None
            if error.status != EXIT_TIMEOUT:
                raise
    return pull


def _parse_object_name(pull: Transfer) -> tuple[str, int, str]:
    """Returns NODE, SEQUENCE and NAME from an answered pull's objects/NODE/STREAM/SEQUENCE/NAME."""
    _, node, _, sequence, name = pull["name"].split("/")
    return node, int(sequence), name


def _prefer_earlier_pull(pull: Transfer, earlier_pulls: list[Transfer]) -> Transfer:
    for earlier in earlier_pulls:
        is_same_file = (earlier["name"], earlier["sha256"]) == (pull["name"], pull["sha256"])
        if is_same_file and earlier["state"] in ("queued", "active"):
            return earlier
    return pull


def _abandon_pull(client: Client, pull: Transfer) -> None:
    # The pull may have become visible. If it stays pending for another reason, it only costs time.
    with contextlib.suppress(CommandError):
        if pull["state"] in ("queued", "active", "failed"):
            client.run_command("abandon", pull["id"])
