"""Generates jobs from frameworks, layouts, extra saves, ranks and kill points, and checks that they resume.

OBT_ALL_GENERATED_JOBS=1 runs the whole product, instead of each layout once with the other options in turn.
"""

import itertools
import json
import os
import re
from typing import NamedTuple

from job_support import FRAMEWORK_PYTHON, JOBS
from lab_support import find_free_port, wait_until

# The satellite of each rank, before and after the kill.
PLACEMENTS = {
    "one_rank": (["sat-01"], ["sat-03"]),
    "restart": (["sat-01"], ["sat-01"]),
    "two_ranks": (["sat-01", "sat-01"], ["sat-03", "sat-03"]),
    "two_satellites": (["sat-01", "sat-02"], ["sat-03", "sat-03"]),
}
SINGLE_RANK_PLACEMENTS = ("one_rank", "restart")
EXTRAS = ("best", "ema", "conversion", "periodic_export")


class Case(NamedTuple):
    framework: str
    layout: str
    extra: str
    placement: str
    kill_point: str


def generate_cases(layouts, extras=EXTRAS, placements=tuple(PLACEMENTS)):
    """`layouts` has pairs of a framework and a layout."""
    options = extras, placements, ("during_save", "after_save")
    if os.environ.get("OBT_ALL_GENERATED_JOBS"):
        cases = [Case(*layout, *values) for layout in layouts for values in itertools.product(*options)]
    else:
        rows = zip(layouts, *map(itertools.cycle, options), strict=False)
        cases = [Case(*layout, *values) for layout, *values in rows]
    return cases


def start_case(fleet, case, nodes, **variables):
    command = [FRAMEWORK_PYTHON, "-m", "obt", "--stream=run", JOBS / "generated_job.py"]
    variables |= {"CASE": json.dumps(case._asdict()), "MASTER_PORT": find_free_port()}
    variables["ACCELERATE_TORCH_DEVICE"] = "cpu"
    jobs = []
    for rank, node in enumerate(nodes):
        if len(nodes) > 1:
            variables |= {"RANK": rank, "WORLD_SIZE": len(nodes), "LOCAL_RANK": nodes[:rank].count(node)}
            variables["LOCAL_WORLD_SIZE"] = nodes.count(node)
        jobs.append(fleet.start_program(*command, node=node, **variables))
    return jobs


def keep_one_step(fleet, nodes):
    """Returns the number of the only complete step that is left."""
    for node in set(nodes):
        outbox = fleet.get_job_directory(node) / ".obt" / node / "run"
        fleet.drain_outbox(node)
        # A commit logs its status after it has left the outbox.
        wait_until(lambda outbox=outbox: has_all_statuses(outbox))
        fleet.list_archive(node)
    fleet.run_command("archive-1", "prune", "--keep", 1)
    steps = fleet.run_json("archive-1", "ls", "groups/run")["steps"]
    (step,) = [step["step"] for step in steps if not step["awaited_ranks"]]
    return step


def has_all_statuses(outbox):
    lines = (outbox / ".job" / "commits.log").read_text().splitlines()
    return not any(
        status.startswith("started") for status in dict(line.split(" ", 1) for line in lines).values()
    )


def check_case(fleet, case):
    """The job is killed at step 6. It compares its final weights with those of an uninterrupted run."""
    first_nodes, second_nodes = PLACEMENTS[case.placement]
    for job in start_case(fleet, case, first_nodes, SHOULD_KILL=1):
        assert "ObtError" not in job.wait(expected_status=None)
    is_saved = case.kill_point == "after_save" or case.framework in ("lightning", "trainer")
    # A file that follows a DCP save is captured at the next optimizer step or save.
    is_captured = case.layout != "background" and not ("late" in case.layout and case.extra == "conversion")
    expected_step = 6 if is_saved and is_captured else 4
    keep_one_step(fleet, first_nodes)

    for job in start_case(fleet, case, second_nodes):
        assert re.search(r"RESULT first_step=(\d+)", job.wait())[1] == str(expected_step)

    step = keep_one_step(fleet, second_nodes)
    names = [name for name in fleet.list_archived_names(second_nodes[0]) if "weights-only-" not in name]
    assert names == ["last"] if "reused" in case.layout else step == 8
