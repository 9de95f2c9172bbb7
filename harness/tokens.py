"""Takes version tokens apart."""


def number_of(version: str) -> int:
    """Of a token, or of TABLE@NUMBER."""
    return int(version.split("@")[1].split("-")[0])
