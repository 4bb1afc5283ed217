"""Generated jobs that save with Fabric, torch.save(), Lightning or Trainer resume under `prune --keep 1`."""

import pytest
from generated_jobs import SINGLE_RANK_PLACEMENTS, check_case, generate_cases
from job_support import requires_frameworks

CASES = [
    *generate_cases([("fabric", "numbered"), ("torch", "reused")], placements=SINGLE_RANK_PLACEMENTS),
    *generate_cases([("lightning", "numbered")], ["conversion"], ["restart", "one_rank"]),
    *generate_cases([("trainer", "renamed")], ["ema"], ["two_satellites", "one_rank"]),
]


@requires_frameworks
@pytest.mark.parametrize("case", CASES, ids="-".join)
def test_job_resumes_to_the_weights_of_an_uninterrupted_run(fleet, case):
    check_case(fleet, case)
