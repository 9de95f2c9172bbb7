"""Hourly files, and their exports."""

from datetime import datetime

from support.publishing import write


def hour(path, number, x=None):
    times = [datetime(2027, 1, 5, number, minute) for minute in (50, 10)]
    return write(path, ts=times, x=[x or 10 * number + 1, 10 * number])


def rows_of(*numbers):
    return sorted(10 * number + odd for number in numbers for odd in (0, 1))


def exported(cluster, table, folder, *flags):
    cluster.run("export", table, folder, *flags)
    return folder


def rewritten_by_symbol(cluster, table, tmp_path, symbols):
    """Returns the folder of the 20 hourly files that the table had before."""
    times = [datetime(2027, 1, 5, number) for number in range(20)]
    for number, time in enumerate(times):
        ids = [100 * number + symbol for symbol in range(symbols)]
        write(tmp_path / f"lake/{number}.parquet", ts=[time] * symbols, x=ids, sym=range(symbols))
    basis = cluster.publish(table, tmp_path / "lake")
    for symbol in range(symbols):
        ids = [100 * number + symbol for number in range(20)]
        write(tmp_path / f"by/{symbol}s.parquet", ts=times, x=ids, sym=[symbol] * 20)
    cluster.publish(table, tmp_path / "by", "--replace-all", "--based-on", basis)
    return tmp_path / "lake"
