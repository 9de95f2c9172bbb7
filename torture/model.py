"""What each version should hold, worked out from what the publishers asked for.

Only the order of commits is taken from the product. A compaction must change nothing.
"""

from collections.abc import Mapping

from torture.records import Record
from torture.sources import Source

Contents = Mapping[int, Source]  # By hour.


def next_contents(
    earlier: Mapping[int, Contents], entry: Record, intent: Record | None
) -> Contents:
    """`entry` is a line of `lacuna log`, and `earlier` has the versions before it, by number."""
    parent = earlier[entry["number"] - 1]
    if intent is None:
        return parent
    if intent["command"] == "rollback":
        return earlier[intent["target"]]
    kept = {hour: source for hour, source in parent.items() if hour not in intent["remove"]}
    return kept | {source.hour: source for source in map(Source.parse, intent["add"])}
