"""The calls that a host answers."""

import codecs
import json
import os
from collections.abc import Iterable, Iterator, Mapping, Sequence
from datetime import datetime, timedelta
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Any

from lacuna._errors import QueryError
from lacuna._held import Scope
from lacuna._inputs import Params, encode_params, encode_table
from lacuna._progress import Progress, ProgressCallback, showing
from lacuna._result import Result
from lacuna._snapshot import Snapshot, read_versions
from lacuna._transport import Frame, Json, Reply, call_json
from lacuna._watch import watch_table

if TYPE_CHECKING:
    import polars

At = str | datetime | Iterable[str] | Mapping[str, str] | Snapshot | None
Tables = Mapping[str, Any] | None
Timeout = float | str | timedelta | None


class Host:
    """A host's socket. Get one from `lacuna.connect`. Threads may share it."""

    def __init__(
        self, socket: str | os.PathLike[str], time_zone: str = "UTC", timeout: Timeout = None
    ) -> None:
        self.socket = Path(socket).absolute()
        self.time_zone = time_zone
        self.timeout = timeout
        self._scope = Scope(self.socket)

    def sql(
        self,
        query: str,
        params: Params | None = None,
        *,
        at: At = None,
        definitions: str | None = None,
        tables: Tables = None,
        time_zone: str | None = None,
        fetch_limit: int | str | None = None,
        progress: Progress = None,
        timeout: Timeout = None,
    ) -> Result:
        """Answers one read-only statement, fetching what is not held. An interrupt cancels it.

        Args:
            query: DuckDB's SQL.
            params: A list for `?` and `$1`, or a dict for `$name`. Values may be lists.
            at: Tokens, or `TABLE@` and a number, tag or time; a tag, pin or `datetime` for all
                tables; a result's `versions`; or a snapshot. Other tables are read at the open
                snapshot's version, or else at their latest.
            definitions: A result's `definitions`, in place of the present views and macros.
            tables: The caller's own data, by the name that the query uses.
            time_zone: An IANA name, in place of the one given to `connect`.
            fetch_limit: The most to fetch, such as "500G", in place of the host's limit.
            progress: Whether to show a long fill, or a function of (bytes done, bytes in all).
            timeout: Seconds, or a time such as "5m", until the last row, in place of the host's.

        Raises:
            Missing, Stale: The host refused.
            QueryError: The query is wrong.
            Cancelled: Its time ran out, or somebody cancelled it.
        """
        request = self._request(
            query,
            at,
            time_zone,
            timeout,
            format="arrow",
            fetch_limit=fetch_limit,
            definitions=definitions,
        )
        with showing(progress) as callback:
            return Result(self._start("query", request, params, tables, callback))

    def scan_polars(
        self, table: str, *, at: At = None, fetch_limit: int | str | None = None
    ) -> "polars.LazyFrame":
        """A lazy frame of the version that a query would read now. It never moves to another.

        Collecting it fetches only the columns, and the row groups, that its plan can use.
        """
        from lacuna._polars_scan import scan  # noqa: PLC0415 (only those who call this need Polars)

        version = self._resolve([table], self._versions(at, [table]))
        columns = self.schema(table, at=version)["columns"]
        types = {column["name"]: column["type"] for column in columns}
        return scan(table, types, partial(self.sql, at=version, fetch_limit=fetch_limit))

    def explain(
        self,
        query: str,
        params: Params | None = None,
        *,
        at: At = None,
        definitions: str | None = None,
        tables: Tables = None,
        time_zone: str | None = None,
        timeout: Timeout = None,
    ) -> Json:
        """Says, for each table, what `sql` would need, what is held and what it would fetch."""
        request = self._request(query, at, time_zone, timeout, definitions=definitions)
        return self._start("explain", request, params, tables, None).finish()

    def fetch(
        self,
        query: str,
        params: Params | None = None,
        *,
        pin: str | None = None,
        at: At = None,
        definitions: str | None = None,
        tables: Tables = None,
        time_zone: str | None = None,
        fetch_limit: int | str | None = None,
        progress: Progress = None,
        timeout: Timeout = None,
    ) -> Json:
        """Fills what `sql` would need. `pin` names the chunks and keeps them from eviction.

        A further fetch adds to the pin. Pass its name as `at` to query it with no network.
        """
        request = self._request(
            query, at, time_zone, timeout, pin=pin, fetch_limit=fetch_limit, definitions=definitions
        )
        with showing(progress) as callback:
            return self._start("fetch", request, params, tables, callback).finish()

    def unpin(self, pin: str) -> None:
        """Lets the chunks that `fetch` pinned under this name be evicted again."""
        call_json(self.socket, "unpin", {"pin": pin})

    def watch(
        self, table: str, *, after: str | None = None, timeout: float | None = None
    ) -> Iterator[str]:
        """Yields the table's latest token, and then each new one. A slow reader skips some.

        Args:
            table: Its name.
            after: A token that has been seen already, and is not yielded.
            timeout: The iterator ends once about so many seconds pass with no new version.
        """
        return watch_table(self.socket, table, after, timeout)

    def follow(self, query: str, *, name: str | None = None, time_zone: str | None = None) -> str:
        """Has the host fetch what `query` needs of each new version. Returns its name."""
        request = {"sql": query, "name": name, "time_zone": time_zone or self.time_zone}
        return str(call_json(self.socket, "follow", request)["name"])

    def unfollow(self, name: str) -> None:
        """Ends a `follow`, given its name or its query."""
        call_json(self.socket, "unfollow", {"name": name})

    def define(self, path: str | os.PathLike[str]) -> list[Json]:
        """Gives the host a file of the user's own views and macros, and returns what it has."""
        request = {"name": Path(path).name, "sql": _read_sql(Path(path).expanduser())}
        return list(call_json(self.socket, "define", request)["definitions"])

    def undefine(self, path: str | os.PathLike[str]) -> None:
        """Removes a file that `define` gave the host."""
        call_json(self.socket, "undefine", {"name": Path(path).name})

    def definitions(self, digest: str | None = None) -> Json:
        """The "definitions" and their "problems", or the "sql" behind a result's `definitions`."""
        return call_json(self.socket, "definitions", {"hash": digest})

    def status(self) -> Json:
        """What the host holds, as `lacuna status --json` prints it."""
        return call_json(self.socket, "status")

    def ps(self, ended: int = 0) -> Json:
        """The queries that are running and the last that ended, as `lacuna ps --json` prints."""
        return call_json(self.socket, "ps", {"ended": ended})

    def cancel(self, query_id: int) -> None:
        """Ends a query that `ps` lists."""
        call_json(self.socket, "cancel", {"id": query_id})

    def tables(self) -> list[Json]:
        """Each table's latest version. Offline, what the host knows, with its age."""
        return list(call_json(self.socket, "tables", {})["tables"])

    def log(self, table: str, limit: int | None = 20) -> list[Json]:
        """The table's versions, newest first. Offline, those that the host has read."""
        request = {"table": table, "limit": limit or 0}
        return list(call_json(self.socket, "log", request)["versions"])

    def schema(self, table: str, *, at: At = None) -> Json:
        """The "columns" of the version that a query would read, and its "token"."""
        return call_json(self.socket, "schema", {"table": table, "at": self._version(table, at)})

    def files(self, table: str, *, at: At = None, prefix: str = "") -> Json:
        """The "files" of the version that a query would read, and its "token"."""
        request = {"table": table, "at": self._version(table, at), "prefix": prefix}
        return call_json(self.socket, "files", request)

    def snapshot(self, *tables: str, at: At = None) -> Snapshot:
        """Fixes the versions that a query on these tables (by default, all) would read now.

        What other threads have open on this `Host` plays no part.
        """
        return self._resolve(tables, self._versions(at, tables, borrows=False))

    def load_snapshot(self, path: str | os.PathLike[str]) -> Snapshot:
        """Reads what `Snapshot.save` wrote. Needs no network."""
        return Snapshot(read_versions(path), self._scope)

    def __repr__(self) -> str:
        return f"<lacuna.Host at {self.socket}>"

    def _request(
        self, query: str, at: At, time_zone: str | None, timeout: Timeout, **options: object
    ) -> Json:
        timeout = self.timeout if timeout is None else timeout
        options["timeout"] = timeout.total_seconds() if isinstance(timeout, timedelta) else timeout
        return {
            "sql": query,
            "at": self._versions(at),
            "time_zone": time_zone or self.time_zone,
            **{key: value for key, value in options.items() if value is not None},
        }

    def _resolve(self, tables: Sequence[str], at: list[str]) -> Snapshot:
        reply = call_json(self.socket, "resolve", {"tables": tables, "at": at})
        return Snapshot(reply["versions"], self._scope)

    def _versions(self, at: At, tables: Sequence[str] = (), *, borrows: bool = True) -> list[str]:
        """`tables` are all that will be read, if that is known."""
        named = _version_names(at)
        if not all(map(_table_of, named)):
            return named
        pinned = self._scope.versions(borrows=borrows)
        for name in named:
            pinned.pop(_table_of(name), None)
        for table, token in pinned.items():
            if token is None and (not tables or table in map(str.lower, tables)):
                raise QueryError(
                    f"two snapshots with different versions of '{table}' could apply here; open "
                    "the one that you mean in this thread, or pass it as `at`",
                    "bad_version",
                )
        return [*named, *filter(None, pinned.values())]

    def _version(self, table: str, at: At) -> str:
        names = {_table_of(name): name for name in self._versions(at, [table])}
        return names.get(table.lower()) or names.get("", "")

    def _start(
        self,
        call: str,
        request: Json,
        params: Params | None,
        tables: Tables,
        progress: ProgressCallback | None,
    ) -> Reply:
        tables = tables or {}
        request = {**request, "tables": list(tables), "progress": progress is not None}
        frames: list[Frame] = [(b"Q", json.dumps(request).encode())]
        frames += [(b"T", encode_table(name, table)) for name, table in tables.items()]
        if params is not None and len(params) > 0:
            frames.append((b"A", encode_params(params)))
        return Reply(self.socket, call, frames, progress)


def _read_sql(path: Path) -> str:
    data = path.read_bytes()
    is_utf16 = data.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE))
    try:
        return data.decode("utf-16" if is_utf16 else "utf-8")
    except UnicodeDecodeError as error:
        line = data.count(b"\n", 0, error.start) + 1
        message = f"{path}, line {line}: this is not UTF-8; save the file as UTF-8"
        raise QueryError(message, "bad_sql") from None


def _version_names(at: At) -> list[str]:
    if at is None:
        return []
    if isinstance(at, str):
        return [at]
    if isinstance(at, datetime):
        return [at.isoformat()]
    if isinstance(at, Snapshot):
        return list(at.versions.values())
    if isinstance(at, Mapping):
        # A key such as "ticks@3" is a further version, which the SQL itself names.
        return [token for table, token in at.items() if "@" not in table]
    return list(at)


def _table_of(name: str) -> str:
    """Empty for a name that holds for all tables."""
    return name.partition("@")[0].lower() if "@" in name else ""
