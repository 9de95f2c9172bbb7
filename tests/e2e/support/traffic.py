"""Counting what a host reads."""

from harness.tier import metric

# A host asks for the same chunks again only after so long a silence.
PATIENCE_S = 0.2


def reading_only_chunks(cluster, ask, spare_bytes):
    """Returns the reply of `ask`, for which the host must have read no metadata but previews.

    Each read of chunks begins with a few bytes that say which are there.
    """

    def counts():
        names = ("metadata_reads_total", "sent_bytes_total")
        return [sum(metric(each, name, role="host") for each in cluster.origins) for name in names]

    before, reply = counts(), ask()
    metadata_reads, sent = (now - then for now, then in zip(counts(), before, strict=True))
    stats = reply["stats"]
    assert metadata_reads == 0, stats
    assert sent - stats["bytes_fetched"] < spare_bytes or stats["seconds"] > PATIENCE_S, (
        sent,
        stats,
    )
    return reply
