"""Wraps a framework's function, or fails if this version of the framework lacks it."""

import functools
import inspect
import itertools
import sys
from collections.abc import Callable
from typing import Any

from ..client import ObtError

# Calls the original function. Keyword arguments replace those of the job's call.
Original = Callable[..., Any]
# The job's arguments by parameter name, with their defaults.
Arguments = dict[str, Any]
Wrapper = Callable[[Original, Arguments], Any]


def find_function(module: Any, qualified_name: str, *parameters: str) -> Any:
    """Returns a function such as "Trainer.save_model", after checking that it has `parameters`."""
    try:
        function = functools.reduce(getattr, qualified_name.split("."), module)
        if set(parameters) <= inspect.signature(function).parameters.keys():
            return function
    except AttributeError:
        pass
    package = module.__name__.partition(".")[0]
    version = getattr(sys.modules[package], "__version__", "of unknown version")
    raise ObtError(
        f"{package} {version} is not supported, so its checkpoints would not be archived: "
        f"{module.__name__} lacks {qualified_name}({', '.join(parameters)})"
    )


def wrap_function(module: Any, qualified_name: str, parameters: list[str], wrapper: Wrapper) -> None:
    """Replaces a function or method by `wrapper`, which may rely on `parameters`."""
    function = find_function(module, qualified_name, *parameters)
    *owner_names, name = qualified_name.split(".")
    signature = inspect.signature(function)

    @functools.wraps(function)
    def call_wrapper(*arguments: Any, **keywords: Any) -> Any:
        # Not bind(): a decorator may accept more positional arguments than the signature declares.
        values = {key: parameter.default for key, parameter in signature.parameters.items()}
        values |= dict(zip(signature.parameters, arguments, strict=False)) | keywords

        def call_original(**changes: Any) -> Any:
            positional_names = itertools.chain(signature.parameters, itertools.repeat(""))
            new_arguments = [
                changes.pop(key, value) for value, key in zip(arguments, positional_names, strict=False)
            ]
            return function(*new_arguments, **keywords | changes)

        return wrapper(call_original, values)

    setattr(functools.reduce(getattr, owner_names, module), name, call_wrapper)
