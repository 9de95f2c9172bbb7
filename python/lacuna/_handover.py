"""Makes work carry the snapshots of the place where it was handed out.

Python has no hook for that, so the methods that start a thread or a program, or give a pool a task,
are wrapped. The wrappers do nothing until the first snapshot is opened.
"""

import concurrent.futures
import functools
import inspect
import multiprocessing.pool
import multiprocessing.process
import os
import subprocess
import sys
import threading
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from typing import Any

from lacuna import _environment, _held
from lacuna._environment import BySocket

Function = Callable[..., Any]

_POOL_METHODS = (
    "apply_async", "map", "map_async", "starmap", "starmap_async", "imap", "imap_unordered"
)  # fmt: skip
_LOKY = ("loky.process_executor", "joblib.externals.loky.process_executor")

_wrapped: set[tuple[type, str]] = set()
_in_use = threading.Event()


class _Task:
    """A function that runs in the blocks where this was made, in whatever thread or process."""

    def __init__(self, function: Function, *, by_thread: bool = False) -> None:
        self._function = function
        self._lenders = None if by_thread else _held.lenders()
        self._is_foreign = _held.is_foreign() and not by_thread
        self._work = _held.Held(_held.to_hand_out().blocks, by_thread=by_thread)
        # Now, since a pool pickles later, when this process may have gone on to another task.
        self._inherited = _held.for_process(_held.Held())

    def __call__(self, /, *args: Any, **kwargs: Any) -> Any:
        reset = _held.held.set(self._work)
        running = _held.running
        before = running.lenders, running.works_for_foreign
        running.lenders, running.works_for_foreign = self._lenders, self._is_foreign
        try:
            return self._function(*args, **kwargs)
        finally:
            running.lenders, running.works_for_foreign = before
            _held.held.reset(reset)

    def __reduce__(self) -> tuple[Any, ...]:
        snapshots = _held.over(self._inherited, self._work.blocks)
        return functools.partial, (
            _run_in_worker,
            snapshots,
            bool(self._lenders),
            self._function,
        )


def _run_in_worker(
    snapshots: BySocket, had_lenders: bool, function: Function, /, *args: Any, **kwargs: Any
) -> Any:
    install()
    with _held.inheriting(snapshots, trusts_hosts=had_lenders):
        return function(*args, **kwargs)


class _ForNewProcess:
    """Lies in the settings that `multiprocessing` pickles for each process that it starts.

    A fork server's environment is that of an earlier time.
    """

    def __reduce__(self) -> tuple[Any, ...]:
        return _take_over, (_held.for_process(_held.to_hand_out()),)


def _take_over(snapshots: BySocket) -> _ForNewProcess:
    _held.become(snapshots)
    return _ForNewProcess()


def _submit(method: Function, self: Any, /, *args: Any, **kwargs: Any) -> Any:
    if not args:
        return method(self, **kwargs | ({"fn": _Task(kwargs["fn"])} if "fn" in kwargs else {}))
    return method(self, _Task(args[0]), *args[1:], **kwargs)


def _give_to_pool(method: Function, /, *args: Any, **kwargs: Any) -> Any:
    call = inspect.signature(method).bind(*args, **kwargs)
    for name in ("func", "callback", "error_callback"):
        if call.arguments.get(name) is not None:
            call.arguments[name] = _Task(call.arguments[name])
    if method.__name__.startswith("imap"):  # A thread of the pool's takes the items.
        call.arguments["iterable"] = _items(call.arguments["iterable"])
    return method(*call.args, **call.kwargs)


def _items(iterable: Iterable[Any]) -> Iterator[Any]:
    start, advance = _Task(iter), _Task(next)

    def take() -> Iterator[Any]:
        iterator = start(iterable)
        with suppress(StopIteration):
            while True:
                yield advance(iterator)

    return take()


def _start_thread(method: Function, /, self: threading.Thread) -> None:
    if _held.to_hand_out().blocks and self.ident is None:
        task = _Task(self.run, by_thread=True)

        def run() -> None:
            vars(self).pop("run")
            task()

        vars(self)["run"] = run
    method(self)


def _start_process(method: Function, /, self: Any) -> None:
    self._config["lacuna"] = _ForNewProcess()
    method(self)


def _start_program(method: Function, /, *args: Any, **kwargs: Any) -> None:
    work = _held.to_hand_out()
    wanted = _held.for_process(work)
    # Another thread must not change the environment while the new program reads it.
    with _held.changing:
        given, present = kwargs.get("env"), _environment.read(os.environ)
        if given is None and wanted != present:
            given = os.environ
        # A caller's own variables stay, unless they are a copy of what other threads have open.
        if given is not None and (work.blocks or _environment.read(given) in ({}, present)):
            kwargs["env"] = dict(given)
            _environment.write(kwargs["env"], wanted)
        method(*args, **kwargs)


def _wrap(owner: type, name: str, wrapper: Function) -> None:
    if (owner, name) in _wrapped:
        return
    _wrapped.add((owner, name))
    method = getattr(owner, name)

    @functools.wraps(method)
    def wrapped(*args: Any, **kwargs: Any) -> Any:
        return wrapper(method, *args, **kwargs) if _in_use.is_set() else method(*args, **kwargs)

    setattr(owner, name, wrapped)


def install() -> None:
    """It may be called again, and then finds the libraries that have been imported since."""
    with _held.changing:
        _wrap(subprocess.Popen, "__init__", _start_program)
        # joblib hands out its later tasks from callbacks.
        _wrap(concurrent.futures.Future, "add_done_callback", _submit)
        for module in _LOKY:
            if executor := getattr(sys.modules.get(module), "ProcessPoolExecutor", None):
                _wrap(executor, "submit", _submit)
        _in_use.set()


# Now, since a program may keep `pool.map` in a variable long before it opens a snapshot.
_wrap(threading.Thread, "start", _start_thread)
_wrap(multiprocessing.process.BaseProcess, "start", _start_process)
_wrap(concurrent.futures.ThreadPoolExecutor, "submit", _submit)
_wrap(concurrent.futures.ProcessPoolExecutor, "submit", _submit)
for _name in _POOL_METHODS:
    _wrap(multiprocessing.pool.Pool, _name, _give_to_pool)
