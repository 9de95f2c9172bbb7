"""Random choices that the workloads share."""

import random
from collections.abc import Sequence
from typing import TypeVar

Item = TypeVar("Item")


def zipf(draw: random.Random, items: Sequence[Item]) -> Item:
    """The nth item is drawn 1/n times as often as the first."""
    return draw.choices(items, [1 / rank for rank in range(1, len(items) + 1)])[0]
