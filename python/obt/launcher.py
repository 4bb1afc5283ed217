"""`python -m obt`: checks the options, and replaces itself with the job, whose signals stay its own."""

import argparse
import atexit
import dataclasses
import fcntl
import json
import os
import subprocess
import sys
import time
import uuid
from pathlib import Path

from .client import EXIT_FAILED, EXIT_USAGE, ObtError, find_program, format_options, print_message
from .drainer import Drainer, set_exit_status
from .held_commits import Event, end_checkpoint
from .hooks import install_hooks
from .ranks import get_global_rank, wait_for_gloo_threads
from .resume import NEW_JOB, OUTBOX
from .saves import wait_for_background_save
from .settings import Settings, get_settings


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="python -m obt",
        usage="%(prog)s --stream STREAM [OPTIONS] (SCRIPT | -m MODULE) [ARGUMENTS]",
        description="Runs a training job, and archives each checkpoint of Trainer, Lightning or DCP.",
        allow_abbrev=False,
    )
    parser.add_argument("--stream", required=True, help="the stream and the group of the job's checkpoints")
    for name, metavar, text in (
        ("cluster", "FILE", "the fleet's cluster.toml"),
        ("node", "NAME", "this satellite"),
    ):
        variable = f"OBT_{name.upper()}"
        default = os.environ.get(variable)
        parser.add_argument(
            f"--{name}",
            metavar=metavar,
            default=default,
            required=not default,
            help=f"{text} (or {variable})",
        )
    parser.add_argument(
        "--outbox", metavar="DIR", help="best on the checkpoints' file system (default: .obt/NODE/STREAM)"
    )
    parser.add_argument(
        "--restore-from",
        metavar="SOURCE",
        help="for obt.restore(): `none` starts a new job without a contact; `outbox` also restarts it "
        "without one, if it has run nowhere else since; groups/GROUP/STEP or objects/NODE/STREAM/SEQUENCE "
        "is used until the job has a checkpoint of its own",
    )
    parser.add_argument(
        "--keep-latest", metavar="N", help="supersede waiting checkpoints, except the newest N"
    )
    parser.add_argument("--limit", metavar="SIZE", help="the job waits while the outbox exceeds this size")
    parser.add_argument("--priority", metavar="P", help="as for obt push")
    parser.add_argument("--deadline", metavar="DURATION", help="as for obt push")
    parser.add_argument(
        "--timeout",
        metavar="DURATION",
        default="90s",
        help="how long the job's exit waits for a node that is down or full (default: %(default)s)",
    )
    parser.add_argument("-m", dest="is_module", action="store_true", help="run a module, as python -m does")
    parser.add_argument("command", nargs=argparse.REMAINDER, help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if arguments.command[:1] == ["--"]:
        del arguments.command[0]
    if not arguments.command:
        parser.error("SCRIPT is required")
    source = arguments.restore_from
    if source not in (None, NEW_JOB, OUTBOX) and not source.startswith(("groups/", "objects/")):
        parser.error(f"--restore-from {source}: expected none, outbox, or a path below groups/ or objects/")
    if sys.flags.ignore_environment or sys.flags.no_site:
        parser.error("Python's options -E, -I and -S would disable the hooks")
    return arguments


def check_settings(settings: Settings) -> None:
    """Lets `obt` validate the options, and push what an earlier launch has left. The node may be down."""
    # No file has this path, so the command only parses its options.
    options = format_options(outbox=settings.outbox, limit=settings.limit, timeout=settings.timeout)
    probe = subprocess.run([find_program(), "commit", "/dev/null/none", *options], capture_output=True)
    if probe.returncode == EXIT_USAGE:
        sys.stderr.buffer.write(probe.stderr)
        sys.exit(EXIT_USAGE)

    status = subprocess.call(settings.build_drain_command(once=True), stdin=subprocess.DEVNULL, stdout=2)
    if status not in (0, EXIT_FAILED):  # A damaged entry of an earlier launch has been reported.
        # Draining an empty outbox calls no node, so only a wrong option can fail it.
        command = [find_program(), "outbox", "list", settings.outbox, "--json"]
        listing = subprocess.run(command, capture_output=True)
        if status == EXIT_USAGE or listing.returncode != 0 or not json.loads(listing.stdout)["entries"]:
            sys.exit(status)

    if settings.node not in settings.list_orbital_nodes():
        raise ObtError(f"--node {settings.node} is no orbital node of {settings.cluster}")


def try_lock_outbox(settings: Settings) -> bool:
    """One rank of each outbox succeeds, also if one torchrun gives its ranks different outboxes."""
    descriptor = os.open(settings.get_state_path("drainer.lock"), os.O_RDWR | os.O_CREAT, 0o666)
    os.set_inheritable(descriptor, True)  # The lock lasts across exec, and no child inherits it.
    try:
        fcntl.lockf(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except OSError:
        os.close(descriptor)
        return False
    return True


def launch_job() -> None:
    arguments = parse_arguments()
    settings = Settings(
        stream=arguments.stream,
        node=arguments.node,
        cluster=os.path.abspath(arguments.cluster),
        outbox=os.path.abspath(arguments.outbox or Path(".obt", arguments.node, arguments.stream)),
        restore_from=arguments.restore_from,
        keep_latest=arguments.keep_latest,
        limit=arguments.limit,
        priority=arguments.priority,
        deadline=arguments.deadline,
        timeout=arguments.timeout,
        run_id=uuid.uuid4().hex[:12],
        launch_time_ns=time.time_ns(),
        drainer_process_id=None,
    )
    try:
        os.environ["OBT_BINARY"] = find_program()
        is_first_local_rank = get_global_rank() == 0 or os.environ.get("LOCAL_RANK", "0") == "0"
        if is_first_local_rank:
            check_settings(settings)
        os.makedirs(settings.outbox, mode=0o700, exist_ok=True)
        settings.get_state_path("").mkdir(exist_ok=True)
        if try_lock_outbox(settings) or is_first_local_rank:
            settings = dataclasses.replace(settings, drainer_process_id=os.getpid())
    except (ObtError, OSError) as error:
        print_message(str(error))
        sys.exit(1)
    settings.export_to_environment()
    os.environ.update(OBT_NODE=settings.node, OBT_CLUSTER=settings.cluster)
    # Python imports sitecustomize at start-up, so the hooks also reach the workers that a framework starts.
    search_paths = [str(Path(__file__).with_name("_site")), os.environ.get("PYTHONPATH")]
    os.environ["PYTHONPATH"] = os.pathsep.join(filter(None, search_paths))
    # sys.orig_argv is the interpreter, its options, "-m", "obt", and sys.argv[1:].
    interpreter_options = sys.orig_argv[1 : -len(sys.argv)]
    if interpreter_options[-1:] == ["-m"]:
        interpreter_options.pop()
    job_command = ["-m"] * arguments.is_module + arguments.command
    os.execv(sys.executable, [sys.executable, *interpreter_options, *job_command])


def initialize_job_process() -> None:
    """Runs at the start of each Python process of the job."""
    install_hooks()
    atexit.register(wait_for_gloo_threads)
    if get_settings().drainer_process_id == os.getpid():
        Drainer().start()
    atexit.register(_check_commits_at_exit)


def _check_commits_at_exit() -> None:
    wait_for_background_save()
    try:
        end_checkpoint(Event.EXIT)
    except (ObtError, OSError) as error:
        print_message(str(error))
        set_exit_status(1)
