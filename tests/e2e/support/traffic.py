"""Counting what a host reads."""

import pytest

from harness.tier import metric

# A host asks for the same chunks again only after so long a silence.
PATIENCE_S = 0.2
# A slower query's bytes can't be judged, and under a sanitizer there may be no quicker one.
QUICK_QUERIES = [0, pytest.param(1, marks=pytest.mark.release_only)]


def rounds_until_quick(one_round, quick_queries):
    """Calls one_round(0), one_round(1) and so on, at least three times, and returns the last reply."""
    for number in range(100):
        reply = one_round(number)
        quick_queries -= reply["stats"]["seconds"] <= PATIENCE_S
        if number >= 2 and quick_queries <= 0:
            return reply
    raise AssertionError("too few queries were quick enough to judge")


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
