# The transport

## Problem

An origin core should serve as many TLS bytes as nginx does, hold 4,000 idle connections, and answer
head checks in the middle of bulk transfers. A host must stay light enough to run thousands on a
machine. The figures are in [the runs](runs/origins.md).

## Choice

Asio waits and Beast parses, but OpenSSL works directly on the socket. A small BIO appends records
to one buffer for the thread, so 128 KiB goes out in one `send`; a connection keeps only what the
kernel would not take. `asio::ssl` writes one record at a time through a BIO pair. We passed it over
on that ground and never measured it; the yardstick was nginx. The first version beat nginx on
556 KB ranges and we have hardly tuned it since. With one 50 KB range a request it is only level.

Giving nginx 256 KiB buffers made it slower than its defaults (0.88 against 1.37 GB a CPU second, in
one short run on a busy machine), so the benchmark gives it 64 KiB.

A blocking client call runs its own event loop on the caller's thread. A `Tier` then needs no
threads, and its callbacks no locks. A stop request shuts the socket down, which ends every kind of
wait on it.

## What failed

**One accept a turn.** The accept loop yielded after each connection, to be fair to open ones. At
five times capacity the origin delivered 71 to 79% of its peak, while head checks on an open
connection looked fine. We guessed that handshakes took the rest. But there were too few 503s, about
150 a second where 450 were due, and the origin's descriptors were still rising after 16 s: clients
were waiting in the listen backlog. A head check on a *new* connection, added to the benchmark for
this, hit its 5 s limit. With 32 accepts a turn it took 281 ms at worst on the same busy machine.

That mended the head checks and not the throughput, which stayed at 73 to 89% of peak. We guessed
at the 32 transfers at once, where the peak runs 16. The queue mattered more. Bytes for each CPU second
under overload, as a share of those at the peak, in two rounds on a busy machine:

| Transfers, queue | Share |
|---|---|
| 32, 1,024 (the old default) | 53%, 80% |
| 16, 1,024 | 82%, 59% |
| 32, 128 | 73%, 91% |
| **16, 128** | 103%, 93% |
| 32, 32 | 85%, 90% |

The likely cause is that each waiting read ties up a connection, so its host opens another; we did
not count the handshakes. The defaults are now 16 and 128 for each thread.

**Keeping hosts out of etcd by name.** Origins' certificates first carried a special DNS name, for
`--client-cert-allowed-hostname`. With that flag, etcd 3.4.16's JSON gateway fails its connection
to itself and every call hangs. Without it, any host could write the catalog. So the authority has
two roots, and etcd trusts only the one that signs for origins and members. An intermediate
certificate would also have done, at the price of a longer chain in every handshake.

**A conditional inside `co_await`.** With GCC 15, `co_await Respond(failed ? A(*failed) : B())`
crashed when `failed` was empty. Computing the argument on the line before cured it.
