"""What the tests of channels share."""

import os

import pyarrow as pa

import lacuna
from harness.program import LACUNA
from support.publishing import listing

os.environ["LACUNA_BIN"] = str(LACUNA)  # Where a writer looks for the program.


def open_writer(cluster, table, channel="a", config=None, **options):
    return lacuna.writer(table, channel, config or cluster.publisher_config, **options)


def feed(cluster, table, data, *flags):
    done = cluster.run("feed", table, "--channel=a", *flags, input=data, text=False, check=False)
    return done.returncode, done.stdout.decode().split(), done.stderr.decode()


def offsets(cluster, table, *flags):
    return listing(cluster, "channels", table, *flags)["channels"]


def in_order(cluster, table, column="x", **options):
    return [value for (value,) in cluster.host.rows(f"SELECT {column} FROM {table}", **options)]


def stream(*batches, offsets=None):
    """An Arrow stream with a batch for each list of values of x."""
    made = [pa.record_batch({"x": each}) for each in batches]
    sink = pa.BufferOutputStream()
    with pa.ipc.new_stream(sink, made[0].schema) as writer:
        for place, batch in enumerate(made):
            writer.write_batch(batch, offsets and {"lacuna.offset": str(offsets[place])})
    return sink.getvalue().to_pybytes()
