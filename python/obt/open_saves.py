"""Tells a save that is nested in another from one of its own."""

import contextlib
import inspect
import threading
from collections.abc import Iterator
from pathlib import Path
from types import FrameType
from typing import NamedTuple


class _OpenSave(NamedTuple):
    path: Path
    thread_id: int
    signal_depth: int
    outside_paths: set[Path] | None


_open_saves: list[_OpenSave] = []


def get_signal_depth() -> int:
    """Counts the running signal handlers. Python passes each one the frame that it has interrupted."""
    depth = 0
    frame: FrameType | None = inspect.currentframe()
    while frame and frame.f_back:
        if frame.f_code.co_argcount >= 2 or frame.f_code.co_flags & inspect.CO_VARARGS:
            names, rest_name, _, variables = inspect.getargvalues(frame)
            rest = variables.get(rest_name or "")
            values = [*map(variables.get, names), *(rest if isinstance(rest, tuple) else ())]
            depth += any(value is frame.f_back for value in values)
        frame = frame.f_back
    return depth


def join_open_save(path: Path) -> bool:
    """Returns whether the calling thread writes `path` during an enclosing save, which then commits it."""
    saves = [save for save in list(_open_saves) if save.thread_id == threading.get_ident()]
    if any(path.is_relative_to(save.path) for save in saves):
        return True
    for save in saves:
        # A signal handler's save is a checkpoint of its own, because the interrupted one may never end.
        if save.outside_paths is not None and save.signal_depth == get_signal_depth():
            save.outside_paths.add(path)
            return True
    return False


@contextlib.contextmanager
def enclose_saves(path: Path, outside_paths: set[Path] | None = None) -> Iterator[None]:
    """Keeps the calling thread's saves below `path` from committing, and adds its others to outside_paths."""
    signal_depth = 0 if outside_paths is None else get_signal_depth()
    entry = _OpenSave(path, threading.get_ident(), signal_depth, outside_paths)
    _open_saves.append(entry)
    try:
        yield
    finally:
        _open_saves.remove(entry)
