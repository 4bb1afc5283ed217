"""Drains the outbox while the job runs, and before it exits."""

import atexit
import ctypes
import os
import shlex
import threading
import time
from pathlib import Path

from .client import print_message
from .commit_hold import CANCELED_STATUS
from .committer import report_late_files
from .history import read_commit_statuses, read_newest_checkpoint
from .processes import is_process_running, spawn_program, wait_for_process
from .ranks import get_global_rank, has_job_crashed
from .saves import wait_for_previous_save
from .settings import get_settings

_RESTART_DELAY_S = 5
_STATUS_TIMEOUT_S = 90


class Drainer:
    """Keeps `obt watch --outbox --until-eof` running. If the job is killed, that program finishes alone."""

    def __init__(self) -> None:
        self._is_rank_zero = get_global_rank() == 0
        self._earlier_commit_ids = read_commit_statuses().keys()
        self._earlier_damaged_paths = _list_damaged_paths()
        self._read_end, write_end = os.pipe()
        self._pipe = os.fdopen(write_end, "wb")
        self._is_job_finished = threading.Event()
        self._status = 1
        self._thread = threading.Thread(target=self._run_program, name="obt-drainer", daemon=True)

    def start(self) -> None:
        # A forked worker must not keep the pipe open, or the program would never see its end.
        os.register_at_fork(after_in_child=self._pipe.close)
        # Exit handlers run in reverse order and after all threads are joined, so this follows every save.
        atexit.register(self._finish_job)
        self._thread.start()
        report_late_files(read_newest_checkpoint())  # A kill may have preceded the last launch's check.

    def _run_program(self) -> None:
        settings = get_settings()
        command = settings.build_drain_command(until_eof=True, timeout=settings.timeout)
        while True:
            self._status = wait_for_process(spawn_program(command, self._read_end, 2))
            # A signal to all of the job's processes may have ended it just before the job.
            if self._is_job_finished.is_set() and self._status >= 0:
                return
            print_message(f"obt watch has exited with status {self._status}; restarting it")
            self._is_job_finished.wait(_RESTART_DELAY_S)

    def _finish_job(self) -> None:
        if self._pipe.closed:  # This is a forked worker.
            return
        settings = get_settings()
        wait_for_previous_save()
        self._is_job_finished.set()
        self._pipe.close()
        self._thread.join()
        statuses = self._wait_for_statuses()
        if not statuses and self._is_rank_zero and not has_job_crashed():
            print_message(
                "the job has committed no checkpoint; "
                "if it saves without Trainer, Lightning or DCP, add `with obt.checkpoint(path):`"
            )
        # A canceled commit is replaced by another, or has a logged failure.
        if failure_count := len(statuses) - statuses.count("0") - statuses.count(CANCELED_STATUS):
            print_message(f"{failure_count} of the job's {len(statuses)} commits have failed")
        if damaged_paths := sorted(map(str, _list_damaged_paths() - self._earlier_damaged_paths)):
            print_message(f"overwritten checkpoints are not archived: {', '.join(damaged_paths)}")
        elif self._status != 0:
            command = shlex.join(settings.build_drain_command(once=True))
            print_message(f"{settings.outbox} is not drained; the next launch continues, or run: {command}")
        if failure_count or damaged_paths or self._status != 0:
            set_exit_status(max(self._status, 1))

    def _wait_for_statuses(self) -> list[str]:
        """A commit that another process has started logs its status just after it has left the outbox."""
        end_time = time.monotonic() + _STATUS_TIMEOUT_S
        while time.monotonic() < end_time and any(
            status.startswith("started ") and is_process_running(int(status.split()[1]))
            for status in self._read_statuses()
        ):
            time.sleep(0.01)
        return self._read_statuses()

    def _read_statuses(self) -> list[str]:
        statuses = read_commit_statuses()
        return [status for commit_id, status in statuses.items() if commit_id not in self._earlier_commit_ids]


def _list_damaged_paths() -> set[Path]:
    return set(Path(get_settings().outbox).glob("damaged/*"))


def set_exit_status(status: int) -> None:
    """Python ignores SystemExit in an exit handler, and os._exit() would not flush the job's open files."""
    libc = ctypes.CDLL(None)
    libc["__cxa_atexit"](libc["_exit"], ctypes.c_void_p(status), None)
