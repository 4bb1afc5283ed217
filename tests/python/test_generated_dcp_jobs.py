"""Generated jobs that save with DCP resume under `prune --keep 1`."""

import pytest
from generated_jobs import Case, check_case, generate_cases
from job_support import requires_frameworks

LAYOUTS = [
    ("dcp", "reused_late"),
    ("async_dcp", "numbered"),
    ("dcp", "parts"),
    ("dcp", "late"),
    ("dcp", "background"),
    ("dcp", "atomic"),
]
# The restart finds the late file of the killed save in the reused directory.
CASES = sorted({*generate_cases(LAYOUTS), Case("dcp", "reused_late", "conversion", "restart", "after_save")})


@requires_frameworks
@pytest.mark.parametrize("case", CASES, ids="-".join)
def test_job_resumes_to_the_weights_of_an_uninterrupted_run(fleet, case):
    check_case(fleet, case)
