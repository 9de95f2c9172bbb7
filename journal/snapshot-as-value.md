# A snapshot is a value

## Problem

In 0.3.0, `with host.snapshot():` held for all the work that the block handed out. Python has no hook for that, so
`import lacuna` replaced 11 methods of the standard library, and 431 lines decided who borrowed which block
([the first design](snapshots-in-processes.md), and [its mending](bugs/clients/python-snapshot-scope.md)). It still

- read the latest version under Python 3.14's `map(buffersize=)`, which submits tasks after the block has ended,
- failed every task of an `InterpreterPoolExecutor`,
- killed each new thread beside an error reporter that had wrapped `Thread.start` first,
- and confused green threads, which share one thread's locals.

Each is a way to hand out work that the list of wrappers lacked. The list can't be finished.

## Options

| Option | Result |
|---|---|
| More wrappers | Two more for the cases above, and the next release of Python or of any scheduler needs others. |
| A block that holds only for its own thread or task, by a `ContextVar` | No wrappers. But a backtest written for 0.3.0 would go on running, and its pool would read the latest version in silence. |
| A block that holds for the whole process | Wrong for a server whose threads each have a study, and for a pool's processes. |
| **A value with the query methods, and `with` raises** | The caller says who reads it. An old program stops at its first block, and the error shows the new spelling. |

The package lost the 431 lines, its fork hooks and its writes to `os.environ`. A test compares every callable of every
loaded module before and after a query.

A copy keeps its host's socket, time zone and timeout. On a machine without that socket it asks the host that
`lacuna.connect()` finds, which is safe since a token means the same everywhere. The environment for a child program
holds for every host, where 0.3.0 keyed it by socket: a child that reaches the same tier by another socket would have
read the latest in silence, and now one that asks another tier for a table of the same name gets an error.

## Streams that are read twice

DuckDB scans a registered `RecordBatchReader` once for each use in the query. The second scan finds the end, so
`WHERE size > (SELECT avg(size) ...)` counted 0 rows.

| Option | Result |
|---|---|
| Raise from the iterator behind `from_batches` | It is never asked again after its end. |
| Pass the batches through an IPC reader on a file of ours | We guessed that this one asks again. It keeps its end too, and two scans at once raced in it. |
| A C stream made with `ctypes` | Not built. It would be asked again, but errors would lose their classes, such as `ConnectionLost`. |
| **An object with the reader's methods, that is not of its class** | Each consumer gets a stream of its own, and only the first may read. A library that insists on the class needs `RecordBatchReader.from_stream`. |

For `host.dataset`, an object with a repeatable `__arrow_c_stream__` was the first try. DuckDB 1.4 takes one stream from
it and fails at the second scan. It does call `scanner` anew on a subclass of pyarrow's `Dataset`, and passes the
columns. Arrow's C++ doesn't call that method, and would crash on a subclass with nothing behind it, or find no rows in
an empty one. So behind ours lies a file that can't be opened, whose name says what to do.

The first `scanner` returned pyarrow's own, over a generator of batches. A tester (a model) found that its threads read
ahead without a limit, 940 MB of a table of 1.2 GB, and aborted the interpreter if they still ran at exit. Ours now
filters one batch at a time in the thread that asks.

## Forks

A result over 32 MiB is still a socket. A forked child that read it took bytes from its parent, and both got garbled
rows. Each call now records its process. Another process gets an error before it reads a byte, and its `close` only
drops its own descriptor. The owner's `close` shuts the socket down, since a child's copy would otherwise keep the query
running.
