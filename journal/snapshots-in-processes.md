# Snapshots in other processes

## The problem

A snapshot lived in one `Host` object. A study that spread its work over processes read the snapshot if they were
forked, and the latest version if they were spawned, which is the default from Python 3.14 on Linux through the fork
server. A DB-API connection has its own `Host`, and read the latest too. Nothing said so.

## Options

These were reasoned through, and `tests/e2e/python/test_python_snapshots.py` stages the orders that rule each out.

| Option | Fails when |
|---|---|
| The environment alone | A fork server was started earlier, and hands every child the environment of that time |
| Each process keeps what it started with | A pool is reused, as joblib's always is: the second day's block reads the first day's snapshot |
| Each process follows its parent | A loop starts one process in each block and joins them afterwards |
| One snapshot for the whole process | A server's threads each have their own `Host` and snapshot, and one would resolve "the latest" inside another's |

At first a pool's workers followed whatever their owner had open, which they read from a file of its own. That gave the
latest version to work that ran after its block, so [each piece of work now carries its snapshots](bugs/clients/python-snapshot-scope.md).
Schedulers with workers of their
own, such as Dask's and Ray's, must be passed the snapshot.
