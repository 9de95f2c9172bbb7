"""Known bugs of CSV output."""

import csv
import io
import subprocess

import pytest

from harness.program import wait_until
from support.hosts import started
from support.slow_readers import ENDLESS, waits_to_write


@pytest.mark.xfail(strict=True, reason="a reader that forgives an unclosed quote takes the mark")
def test_a_lenient_reader_fails_on_csv_that_a_signal_cut(shared_cluster):
    arguments = ("query", ENDLESS, "--format=csv")
    with started(shared_cluster.host, *arguments, stdout=subprocess.PIPE) as query:
        wait_until(lambda: waits_to_write(query, query.stdout), "a full pipe")
        query.terminate()
        output = query.stdout.read()
    with pytest.raises(csv.Error):
        list(csv.reader(io.StringIO(output.decode())))


@pytest.mark.xfail(strict=True, reason="a null that is alone on its line is written as empty text")
def test_a_lone_null_in_csv_is_no_empty_text(shared_cluster):
    null, empty = (
        shared_cluster.host.run("query", f"SELECT {value}::TEXT AS a", "--format=csv").stdout
        for value in ("NULL", "''")
    )
    assert null != empty
