"""What each version should hold, worked out from what the publishers asked for.

Only the order of commits is taken from the product. A compaction must change nothing.
"""

from collections.abc import Mapping
from dataclasses import dataclass, field

from torture.records import Record
from torture.sources import Source, extra_column


@dataclass(frozen=True)
class Contents:
    sources: Mapping[int, Source] = field(default_factory=dict)  # By hour.
    # The columns beyond those that every file has, in order: each one's name, and that in files.
    extras: tuple[tuple[str, str], ...] = ()


def next_contents(
    earlier: Mapping[int, Contents], entry: Record, intent: Record | None
) -> Contents:
    """`entry` is a line of `lacuna log`, and `earlier` has the versions before it, by number."""
    parent = earlier[entry["number"] - 1]
    if intent is None:
        return parent
    if intent["command"] == "rollback":
        return earlier[intent["target"]]
    added = [s for s in map(Source.parse, intent["add"]) if s.table == entry["table"]]
    kept = {hour: source for hour, source in parent.sources.items() if hour not in intent["remove"]}
    renamed = intent.get("rename", {})
    extras = [(renamed.get(n, n), stored) for n, stored in parent.extras if n != intent.get("drop")]
    extras += [(extra_column(source.hour),) * 2 for source in added if source.wide]
    return Contents(kept | {source.hour: source for source in added}, tuple(extras))
