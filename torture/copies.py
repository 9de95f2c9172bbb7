"""Counts a version's copies on the origins' disks, at the moment that it is confirmed.

Repair soon makes any missing copy, so losing origins afterwards would seldom show an early
confirmation. The paths are those of docs/node-formats.md.
"""

from harness.node import Node
from harness.tier import holders
from torture.publishers import Publisher
from torture.records import Record
from torture.sources import Source, file_name


def record_copies(origins: list[Node], publisher: Publisher, intent: Record, token: str) -> None:
    table = token.split("@")[0]
    # Twice, since a copy that moves between origins can slip through one listing.
    listings = [holders(origins, table=table) for _ in range(2)]

    def holding(blob: str) -> set[str]:
        return set().union(*(each.get(f"{table}/{blob}", ()) for each in listings))

    if version := publisher.command("files", table, f"--at={token}")[0]:
        sources = map(Source.parse, intent["add"])
        added = {file_name(source.hour) for source in sources if source.table == table}
        blobs = [f"{file['id']}.file" for file in version["files"] if file["name"] in added]
        held = {
            blob: sorted(holding(blob) | holding(blob.replace(".file", ".stub")))
            for blob in [*blobs, f"{token.split('-')[1]}.page"]
        }
        copies = {blob: len(names) for blob, names in held.items()}
        publisher.notebook.recorder.write("copies", id=intent["id"], copies=copies, holders=held)
