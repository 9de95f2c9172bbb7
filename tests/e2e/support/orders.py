"""A table of orders with scattered ids and a rare flag, large enough to be worth sifting."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

FILE_ROWS = 100_000
GROUP_ROWS = 10_000
HALTED = (123_456, 123_460, 371_000)  # the rows, in two row groups, whose flag is H


def order_rows(hour):
    random = np.random.default_rng(hour)
    n = np.arange(FILE_ROWS) + hour * FILE_ROWS
    flags = random.choice(["A", "O", "Z"], FILE_ROWS)
    flags[np.isin(n, HALTED)] = "H"
    ids = random.integers(-(2**62), 2**62, FILE_ROWS)
    columns = {"n": n, "id": pa.array(ids, mask=n % 1000 == 7), "flag": flags}
    columns["venue"] = random.integers(0, 9, FILE_ROWS)
    columns["side"] = pa.StructArray.from_arrays([flags, n % 2], ["flag", "buy"])
    return pa.table(columns | {name: random.random(FILE_ROWS) for name in "abcd"})


def write_orders(folder, hours=4):
    """Returns all the rows."""
    folder.mkdir(exist_ok=True)
    tables = [order_rows(hour) for hour in range(hours)]
    for hour, table in enumerate(tables):
        pq.write_table(table, folder / f"{hour}.parquet", GROUP_ROWS)
    return pa.concat_tables(tables)


def cold(host, sql, *flags, **options):
    """The rows, and the bytes that an empty host fetches for them."""
    host.run("evict", "--all")
    reply = host.query(sql, *flags, **options)
    assert "rows" in reply, reply
    return reply["rows"], reply["stats"]["bytes_fetched"]
