"""Channels keep each row once and in order through bad batches, replays, commands and cuts.

LACUNA_CHANNEL_SEEDS asks for more sequences.
"""

import contextlib
import os
import random

import pytest

from support.channel_model import Link, LiveTable


@pytest.mark.release_only
@pytest.mark.parametrize("seed", range(int(os.environ.get("LACUNA_CHANNEL_SEEDS", "3"))))
def test_a_live_table_equals_its_model(cluster, tmp_path, seed):
    with contextlib.closing(Link(cluster.origin.address, delay_s=0.003)) as link:
        table = LiveTable(cluster, tmp_path, link, random.Random(seed))
        try:
            for _ in range(40):
                table.step()
        finally:
            table.writer.abort()
