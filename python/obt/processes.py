"""Starts and awaits programs while the job forks workers and runs signal handlers.

subprocess.Popen() does not return while a worker that was forked during it lives, and its wait() is not
reentrant.
"""

import contextlib
import os
import signal
from collections.abc import Collection


def spawn_program(
    command: list[str],
    input_descriptor: int,
    output_descriptor: int,
    blocked_signals: Collection[int] = (),
) -> int:
    """Returns the process id. Its own process group keeps a signal to the job's from ending it."""
    actions: list[tuple[int, ...]] = [
        (os.POSIX_SPAWN_DUP2, input_descriptor, 0),
        (os.POSIX_SPAWN_DUP2, output_descriptor, 1),
    ]
    # A socket of the process group that stayed open would hide this rank's death from the others.
    actions += [(os.POSIX_SPAWN_CLOSE, int(name)) for name in os.listdir("/proc/self/fd") if int(name) > 2]
    return os.posix_spawn(
        command[0],
        command,
        dict(os.environ),
        file_actions=actions,
        setpgroup=0,
        setsigmask=blocked_signals,
        setsigdef=[signal.SIGCHLD],
    )


def wait_for_process(process_id: int) -> int:
    """Returns the exit status, or 0 if the job or an interrupting call has already collected it."""
    with contextlib.suppress(ChildProcessError):
        return os.waitstatus_to_exitcode(os.waitpid(process_id, 0)[1])
    return 0


def is_process_running(process_id: int) -> bool:
    try:
        with open(f"/proc/{process_id}/stat", "rb") as file:
            return not file.read().rpartition(b") ")[2].startswith(b"Z")
    except OSError:
        return False
