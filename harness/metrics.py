"""Reads Prometheus text."""


def metric_sum(page: str, name: str, **labels: str) -> float:
    """The sum of the samples of `name` that have all these labels."""
    wanted = [f'{key}="{value}"' for key, value in labels.items()]
    samples = (line.rsplit(" ", 1) for line in page.splitlines() if line.startswith(name))
    return sum(
        float(value)
        for series, value in samples
        if series.split("{")[0] == name and all(label in series for label in wanted)
    )
