"""A fault of the bucket excuses only the refusals that name it."""

from torture.check.history import History
from torture.records import Record

# An origin finds out by a probe that the bucket is back, and one of those may still be hanging.
GRACE_S = 10
EXCUSED_BY = {
    "bucket_unreachable": {"bucket_down", "bucket_hung"},
    "bad_object": {"bucket_garbling", "archived_objects", "changed_objects", "missing_objects"},
}


def _struck(fault: Record, message: str) -> bool:
    """A fault that lists no objects strikes all."""
    return fault["objects"] is None or any(name in message for name in fault["objects"])


def excuses(history: History, query: Record) -> bool:
    kinds = EXCUSED_BY.get(query["reply"].get("reason"), ())
    return any(
        fault["began"] <= query["time"] and query["sent"] <= fault["time"] + GRACE_S
        for fault in history["bucket_fault"]
        if fault["fault"] in kinds and _struck(fault, query["reply"].get("message", ""))
    )
