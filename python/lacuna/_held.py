"""Which snapshots hold for the code that is running.

A block holds for the thread or asyncio task that opened it, and for the work that is handed out
inside it, which `_handover` follows. Code that is in no block borrows from those that other threads
have open, if it shares their `Host`.
"""

import itertools
import os
import threading
from collections.abc import Iterable, Iterator, Mapping
from contextlib import contextmanager
from contextvars import ContextVar
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any

from lacuna import _environment
from lacuna._environment import EVERY_HOST, BySocket, Tokens

_POOLS = ("concurrent.futures.thread", "multiprocessing.pool")

_serials = itertools.count()


@dataclass(eq=False)
class Block:
    """One use of `with snapshot`."""

    versions: Mapping[str, str | None]
    scope: "Scope | None"  # None if the snapshot has left its `Host` behind.
    inside: "Held"
    serial: int = field(default_factory=lambda: next(_serials))
    # It was closed from elsewhere, and so is still in the context that opened it.
    void: bool = False

    @property
    def socket(self) -> str:
        return EVERY_HOST if self.scope is None else self.scope.socket


@dataclass(frozen=True)
class Held:
    """The blocks that some code is in, outermost first."""

    handed: tuple[Block, ...] = ()
    own: tuple[Block, ...] = ()
    # A thread outlives the block that started it, and may go on to serve another.
    by_thread: bool = False

    @property
    def blocks(self) -> tuple[Block, ...]:
        return (*self.handed, *(block for block in self.own if not block.void))


@dataclass
class _Process:
    inherited: BySocket
    # Replaced and never changed, so that reading needs no lock.
    open: tuple[Block, ...] = ()
    # False in a pool's task whose `Host` can only have been pickled in a later block.
    trusts_hosts: bool = True


class _Running(threading.local):
    """Of the thread and not of the context, which `asyncio.to_thread` replaces inside a task."""

    # For a pool's task, the blocks that were open when it was given. It borrows from no later one.
    lenders: tuple[Block, ...] | None = None
    # For a task, whether a library's own thread gave it.
    works_for_foreign = False
    # Between the two halves of a fork, after which no thread is a library's any more.
    for_child: BySocket


running = _Running()
_NONE = Held()
held: ContextVar[Held] = ContextVar("lacuna_snapshots", default=_NONE)
_process = _Process(_environment.read(os.environ))
# Held to change the process's environment, and to start a program, which reads it.
changing = threading.RLock()


def over(inherited: BySocket, blocks: Iterable[Block]) -> BySocket:
    snapshots = {socket: dict(tokens) for socket, tokens in inherited.items()}
    for block in blocks:
        snapshots.setdefault(block.socket, {})
        for socket, tokens in snapshots.items():
            if block.socket in (socket, EVERY_HOST):
                tokens.update(block.versions)
    return snapshots


def _agreed(blocks: list[Block]) -> Tokens:
    """Of nested blocks the inner one counts. Others must have the same token."""
    tokens: Tokens = {}
    for block in blocks:
        inner = [other.versions for other in blocks if block in other.inside.own]
        _join(tokens, {t: v for t, v in block.versions.items() if not any(t in i for i in inner)})
    return tokens


def _join(tokens: Tokens, more: Mapping[str, str | None]) -> None:
    for table, token in more.items():
        tokens[table] = token if tokens.get(table, token) == token else None


def lenders() -> tuple[Block, ...]:
    """The blocks from which the running code may borrow."""
    if (given := running.lenders) is not None:
        return given
    # A pool's task that says nothing was given before any block was opened.
    target = getattr(threading.current_thread(), "_target", None)
    return () if getattr(target, "__module__", "") in _POOLS else _process.open


def is_foreign() -> bool:
    """A library's own thread, such as Polars', can't say whose work it does."""
    thread = threading.current_thread()
    return running.works_for_foreign or isinstance(thread, threading._DummyThread)


def _as_one(blocks: tuple[Block, ...]) -> Iterator[Block]:
    """For each socket, one block with what those agree on. The one for every host comes first."""
    scopes = {block.socket: block.scope for block in blocks}
    for socket in sorted(scopes, key=lambda socket: socket != EVERY_HOST):
        rivals = [block for block in blocks if block.socket in (socket, EVERY_HOST)]
        yield Block(_agreed(rivals), scopes[socket], _NONE)


def to_hand_out() -> Held:
    """The blocks of the work that the running code hands out."""
    work = held.get()
    return Held(tuple(_as_one(lenders()))) if is_foreign() and not work.blocks else work


def for_process(work: Held) -> BySocket:
    """What another process must read to do that work."""
    return over(_process.inherited, work.blocks)


def _change(**changes: Any) -> None:
    """Keeps the environment true, for programs that are started behind `_handover`'s back."""
    with changing:
        vars(_process).update(changes)
        snapshots = over(_process.inherited, ())
        for block in _as_one(_process.open):
            snapshots[block.socket] = {**snapshots.get(block.socket, {}), **block.versions}
        _environment.write(os.environ, snapshots)


def become(inherited: BySocket) -> None:
    """In a new process."""
    held.set(_NONE)
    running.lenders, running.works_for_foreign = None, False
    _change(inherited=inherited, open=())


@contextmanager
def inheriting(snapshots: BySocket, *, trusts_hosts: bool) -> Iterator[None]:
    """For one task of a pool's process."""
    before = _process.inherited
    _change(inherited=snapshots, trusts_hosts=trusts_hosts)
    try:
        yield
    finally:
        _change(inherited=before, trusts_hosts=True)


@contextmanager
def opened(versions: Mapping[str, str], scope: "Scope | None") -> Iterator[Block]:
    around = held.get()
    block = Block({table.lower(): token for table, token in versions.items()}, scope, around)
    reset = held.set(replace(around, own=(*around.own, block)))
    with changing:
        _change(open=(*_process.open, block))
    try:
        yield block
    finally:
        with changing:
            _change(open=tuple(other for other in _process.open if other is not block))
        now = held.get()
        try:
            held.reset(reset)  # It fails in any other context.
            held.set(replace(now, own=tuple(other for other in now.own if other is not block)))
        except ValueError:
            block.void = True


def _before_fork() -> None:
    changing.acquire()
    running.for_child = for_process(to_hand_out())


def _after_fork() -> None:
    changing.release()
    become(running.for_child)


os.register_at_fork(
    before=_before_fork, after_in_parent=changing.release, after_in_child=_after_fork
)


class Scope:
    """Says which snapshots hold for one `Host`."""

    def __init__(self, socket: Path) -> None:
        self.socket = str(socket.resolve())
        # Whether those of every other `Host` on the socket do too.
        self.follows_all = False
        self._serial = next(_serials)
        self._made_in = held.get().blocks or (lenders() if is_foreign() else ())
        # Only after pickling: those that held where it came from.
        self._carried: Tokens = {}

    def versions(self, *, borrows: bool = True) -> Tokens:
        work = held.get()
        blocks = [b for b in work.blocks if self._obeys(b, is_handed=b in work.handed)]
        tokens = _environment.for_socket(over({}, blocks), self.socket)
        is_left_over = work.by_thread and not work.own and not set(blocks) & set(_process.open)
        if borrows and (is_left_over or not blocks):
            _join(tokens, self._borrowed(lenders()))
        carried = self._carried if _process.trusts_hosts else {}
        return carried | _environment.for_socket(_process.inherited, self.socket) | tokens

    def _obeys(self, block: Block, *, is_handed: bool) -> bool:
        if block.scope is None or block.scope is self:
            return True
        return block.socket == self.socket and (
            is_handed or self.follows_all or self._serial > block.serial
        )

    def _borrowed(self, blocks: tuple[Block, ...]) -> Tokens:
        return _agreed(
            [
                block
                for block in blocks
                if block.socket in (self.socket, EVERY_HOST)
                and (block.scope is self or self.follows_all or block in self._made_in)
            ]
        )

    def __getstate__(self) -> dict[str, Any]:
        # A queue pickles in a thread of its own, so that thread's blocks mean nothing.
        inherited = _environment.for_socket(_process.inherited, self.socket)
        carried = self._carried | inherited | self._borrowed((*lenders(), *held.get().own))
        return {"socket": self.socket, "follows_all": self.follows_all, "_carried": carried}

    def __setstate__(self, state: dict[str, Any]) -> None:
        vars(self).update(state, _serial=next(_serials), _made_in=())
