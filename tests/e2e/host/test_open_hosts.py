"""What hosts still get wrong. journal/bugs/hosts/host-limits-left-open.md says why."""

import contextlib
import time

import pytest

from harness import memory
from harness.program import wait_until
from support.workers import LIMIT_BYTES, running, start, worker_of


@pytest.mark.release_only
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a begun answer can't be run again")
def test_no_answer_is_cut_for_the_memory_of_another(make_cluster):
    host = make_cluster(memory_limit=LIMIT_BYTES, threads=1).host
    # After its first rows, it holds over half of the limit for good.
    text = "repeat('a', 12_000_000 + range)"
    sql = f"FROM range(2_000_000) UNION ALL SELECT levenshtein({text}, 'b' || {text}) FROM range(1)"
    with contextlib.closing(start(host, sql, format="csv")) as first:
        first.getresponse().read(10**7)
        worker = worker_of(host)
        wait_until(lambda: memory.private_bytes(worker) > LIMIT_BYTES / 2, "the first to grow")
        with contextlib.closing(start(host, sql, format="csv")) as second:
            second.getresponse().read(10**7)
            deadline = time.monotonic() + 60
            while time.monotonic() < deadline:
                assert [bool(each["worker"]) for each in running(host)] == [True, True]
                time.sleep(0.1)
