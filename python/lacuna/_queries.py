"""The calls that read a version, which a host and a snapshot both have."""

import json
from abc import ABC, abstractmethod
from collections.abc import Iterable, Mapping, Sequence
from datetime import datetime, timedelta
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Any, Protocol, runtime_checkable

import pyarrow as pa

from lacuna._errors import QueryError
from lacuna._inputs import Params, encode_params, encode_table, freeze_params, quoted
from lacuna._kept import Kept
from lacuna._progress import Progress, ProgressCallback, showing
from lacuna._result import Result
from lacuna._transport import Frame, Json, Reply, call_json
from lacuna._zones import Zones, schema_in_zones, zones_of

if TYPE_CHECKING:
    import polars

    from lacuna._dataset import Dataset


@runtime_checkable
class Versioned(Protocol):
    """A snapshot, a dataset or a result."""

    versions: dict[str, str]


At = str | datetime | Iterable[str] | Mapping[str, str] | Versioned | None
Tables = Mapping[str, Any] | None
Timeout = float | str | timedelta | None


class Queries(ABC):
    socket: Path
    time_zone: str
    timeout: Timeout
    _was_given_zone = False  # If so, `time_zone` holds for all columns, whatever their files say.
    _kept: Kept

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
                tables; a result's `versions`; or a snapshot. Other tables are read at the
                snapshot's version, if this is one, or else at their latest.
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
        with self._kept.reopening(self.socket), showing(progress) as callback:
            return Result(self._start("query", request, params, tables, callback))

    def scan_polars(
        self, table: str, *, at: At = None, fetch_limit: int | str | None = None
    ) -> "polars.LazyFrame":
        """A lazy frame of the version that a query would read now. It never moves to another.

        Collecting it fetches only the columns, and the row groups, that its plan can use.
        A time has the zone of its column, unless `connect` was given one.
        """
        from lacuna._polars_scan import scan  # noqa: PLC0415 (only those who call this need Polars)

        version = self._resolve([table], at)
        ask = partial(self.sql, at=version, fetch_limit=fetch_limit)
        return scan(table, *self._types_and_zones(table, version), ask)

    def dataset(
        self, table: str, *, at: At = None, fetch_limit: int | str | None = None
    ) -> "Dataset":
        """The version that a query would read now, as a dataset of pyarrow, which DuckDB takes."""
        from lacuna._dataset import Dataset, Source  # noqa: PLC0415 (it would slow every import)

        version = self._resolve([table], at)
        ask = partial(self.sql, at=version, fetch_limit=fetch_limit, time_zone=self.time_zone)
        sql_types, zones = self._types_and_zones(table, version)
        schema = schema_in_zones(ask(f"FROM {quoted(table)} LIMIT 0").schema, zones)
        return Dataset(Source(table, version, schema, sql_types, zones, ask))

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
        with self._kept.reopening(self.socket):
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
        with self._kept.reopening(self.socket), showing(progress) as callback:
            return self._start("fetch", request, params, tables, callback).finish()

    def keep(
        self,
        name: str,
        query: str,
        params: Params | None = None,
        *,
        at: At = None,
        tables: Tables = None,
        time_zone: str | None = None,
        fetch_limit: int | str | None = None,
        progress: Progress = None,
        timeout: Timeout = None,
    ) -> Json:
        """Leaves what `sql` would give on the host, as a table for this client's later queries."""

        def run() -> Json:
            request = self._request(
                query, at, time_zone, timeout, name=name, fetch_limit=fetch_limit
            )
            with showing(progress) as callback:
                return self._start("keep", request, params, tables, callback).finish()

        return self._kept.keep(self.socket, run)

    def forget(self, name: str | None = None) -> None:
        """Lets a kept result go, or all of them."""
        self._kept.forget(self.socket, name)

    def schema(self, table: str, *, at: At = None) -> Json:
        """The "columns" of the version that a query would read, and its "token"."""
        return call_json(self.socket, "schema", {"table": table, "at": self._version(table, at)})

    def files(self, table: str, *, at: At = None, prefix: str = "") -> Json:
        """The "files" of the version that a query would read, and its "token"."""
        request = {"table": table, "at": self._version(table, at), "prefix": prefix}
        return call_json(self.socket, "files", request)

    @abstractmethod
    def _fixed(self) -> dict[str, str]:
        """By each table's name in lower case, the token to read unless `at` names another."""

    def _request(
        self, query: str, at: At, time_zone: str | None, timeout: Timeout, **options: object
    ) -> Json:
        timeout = self.timeout if timeout is None else timeout
        options["timeout"] = timeout.total_seconds() if isinstance(timeout, timedelta) else timeout
        options |= {"connection": self._kept.connection, "kept": self._kept.names or None}
        return {
            "sql": query,
            "at": self._versions(at),
            "time_zone": time_zone or self.time_zone,
            **{key: value for key, value in options.items() if value is not None},
        }

    def _repeatable(
        self, params: Params | None, at: At, tables: Tables
    ) -> tuple[Params, At, Tables]:
        """For a query that is sent more than once, since a stream or an iterator is used up."""
        whole = {
            name: pa.ipc.open_stream(encode_table(name, data)).read_all()
            for name, data in (tables or {}).items()
        }
        return freeze_params([] if params is None else params), _version_names(at), whole

    def _resolve(self, tables: Sequence[str], at: At) -> dict[str, str]:
        request = {"tables": tables, "at": self._versions(at)}
        try:
            return dict(call_json(self.socket, "resolve", request)["versions"])
        except QueryError as error:
            if error.reason == "no_such_table":
                self._refuse_views(tables)
            raise

    def _refuse_views(self, tables: Sequence[str]) -> None:
        for one in call_json(self.socket, "definitions", {})["definitions"]:
            if one["kind"] == "view" and one["name"] in map(str.lower, tables):
                raise QueryError(
                    f"{one['name']!r} is a view, and this call takes only tables; name the tables "
                    "that it reads, or query it with sql()",
                    "no_such_table",
                )

    def _types_and_zones(self, table: str, at: At) -> tuple[dict[str, str], Zones]:
        schema = self.schema(table, at=at)
        uses_one_zone = self._was_given_zone or self.time_zone != "UTC"
        if schema.get("zones_unread") and not uses_one_zone:
            request = {"table": table, "at": schema["token"], "read_zones": True}
            schema = call_json(self.socket, "schema", request)
        columns = schema["columns"]
        types = {column["name"]: column["type"] for column in columns}
        return types, {} if uses_one_zone else zones_of(columns)

    def _versions(self, at: At) -> list[str]:
        named = _version_names(at)
        tables = {_table_of(name) for name in named if name != ":start"}  # That is for the rest.
        if "" in tables:
            return named
        return [*named, *(token for table, token in self._fixed().items() if table not in tables)]

    def _version(self, table: str, at: At) -> str:
        names = {_table_of(name): name for name in self._versions(at)}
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


def _version_names(at: At) -> list[str]:
    if at is None:
        return []
    if isinstance(at, str):
        return [at]
    if isinstance(at, datetime):
        return [at.isoformat()]
    if isinstance(at, Versioned):
        at = at.versions
    if isinstance(at, Mapping):
        # A key such as "ticks@3" is a further version, which the SQL itself names.
        return [token for table, token in at.items() if "@" not in table]
    return list(at)


def _table_of(name: str) -> str:
    """Empty for a name that holds for all tables."""
    return name.partition("@")[0].lower() if "@" in name else ""
