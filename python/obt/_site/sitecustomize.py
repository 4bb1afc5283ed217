"""The launcher puts this directory on PYTHONPATH, so each Python process of the job runs this file first."""

import importlib
import importlib.machinery
import importlib.util
import os
import sys

_DIRECTORY = os.path.dirname(__file__)


def _run_module(name: str, search_paths: list) -> None:  # type: ignore[type-arg]
    specification = importlib.machinery.PathFinder.find_spec(name, search_paths)
    if specification and specification.loader:
        sys.modules[name] = importlib.util.module_from_spec(specification)
        specification.loader.exec_module(sys.modules[name])


# The job may also start tools that use an older Python, or one in which this package is not installed.
if sys.hexversion >= 0x030B0000 and "OBT_JOB_SETTINGS" in os.environ:
    _run_module("obt", [os.path.dirname(os.path.dirname(_DIRECTORY))])
    importlib.import_module("obt.launcher").initialize_job_process()
# This file hides the installation's own sitecustomize.
_run_module("sitecustomize", [path for path in sys.path if path != _DIRECTORY])
