"""Counting what a host reads."""

from harness.tier import metric


def bytes_read_from(origins):
    """Previews are not among them."""
    return sum(metric(origin, "sent_bytes_total", role="host") for origin in origins)
