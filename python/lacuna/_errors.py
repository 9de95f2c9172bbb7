"""The exceptions of this package."""

from collections.abc import Mapping
from dataclasses import dataclass, field
from datetime import timedelta
from typing import Any


class Error(Exception):
    """Base of all errors. `reason` is a short, stable code; `message` says what to do."""

    def __init__(self, message: str, reason: str = "") -> None:
        super().__init__(message)
        self.message = message
        self.reason = reason


class QueryError(Error):
    """The request is wrong: bad SQL, an unknown table, no permission."""


class BadValue(QueryError, TypeError, ValueError):
    """A value can't pass between Python and the host unchanged."""


class Cancelled(Error):
    """The query ran out of time (reason "timed_out"), or somebody cancelled it."""


class ConnectionLost(Error):
    """The host could not be reached, or its reply was cut short."""


class BadBatch(Error, ValueError):
    """A table has none of the rows of the batch with this `offset`. Write it again to go on."""

    def __init__(self, message: str, reason: str = "", offset: int | None = None) -> None:
        super().__init__(message, reason)
        self.offset = offset


class ShutOut(Error):
    """A writer has lost its channel, and can commit no more."""


class Refused(Error):
    """The host could not give an answer that is certain to be right."""


class Missing(Refused):
    """The version is acceptable, but its data cannot be had or kept."""


@dataclass(frozen=True)
class Confirmed:
    """The last version that an origin confirmed as a table's latest, and how long ago."""

    token: str
    age: timedelta
    # By the name of each pin that has the table, its version. Those are what work offline.
    pins: Mapping[str, str] = field(default_factory=dict, compare=False)


class Stale(Refused):
    """The version cannot be vouched for.

    `last_confirmed` maps table names to what was last known. Pass those tokens as `at` to be
    answered from them all the same.
    """

    def __init__(
        self,
        message: str,
        reason: str = "",
        last_confirmed: Mapping[str, Confirmed] | None = None,
    ) -> None:
        super().__init__(message, reason)
        self.last_confirmed = dict(last_confirmed or {})


def error_from_reply(reply: Mapping[str, Any]) -> Error:
    """Turns the host's JSON description of a failure into its exception."""
    message, reason = reply["message"], reply["reason"]
    match reply.get("refused"):
        case "missing":
            return Missing(message, reason)
        case "stale":
            confirmed = {
                table: Confirmed(
                    entry["token"], timedelta(seconds=entry["age_seconds"]), entry.get("pins", {})
                )
                for table, entry in reply["last_confirmed"].items()
            }
            return Stale(message, reason, confirmed)
        case _ if reply.get("error") == "cancelled":
            return Cancelled(message, reason)
        case _:
            return QueryError(message, reason)
