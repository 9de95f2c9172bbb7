# Seeing the fleet

## The problem

The only view of hosts was each host's own `/metrics`. Prometheus would have had to dial 4,000 desks and laptops, and
nobody could see the project's main number, the wait after a publish, outside a benchmark. A host already keeps one
request waiting at one origin ([the heartbeat](heartbeat.md)), and moves to the next origin each minute.

## Where the summaries go

The options were weighed on paper, for 40,000 hosts that report every 20 s to 20 origins. Only the last was built.

| Option | Why not |
|---|---|
| Into the catalog | 2,000 writes a second on the path of every head check |
| Each origin keeps what it hears, and the command asks all 20 | Hosts move, so after 20 minutes every origin has every host, and the command merges 800,000 rows. A percentile can't be summed from each origin's metrics. |
| Origins forward to one keeper | It needs an election and a handover, and loses all when the keeper restarts |
| **Every origin asks every other, each 2 s, for what it heard first-hand** | Chosen. Each takes in about 1 MB a second at 40,000 hosts, by arithmetic. |

So any origin answers for the whole fleet, and a rolling restart loses nothing, since an origin with a new cursor is also
given what was heard second-hand. Times travel as ages, so no clocks need agree.

Summaries are binary. We guessed, and did not measure, that the JSON library would take over a second to write and read
40,000 of them.

| 40,000 hosts with 8 tables each, on a machine with a load of 50 on 32 cores | Five runs | Five more, at a load of 57 |
|---|---|---|
| `cluster hosts` | 0.44 to 0.60 s | 0.52 to 0.98 s |
| `cluster hosts --json`, 25 MB | 0.37 to 0.49 s | 0.50 to 0.81 s |
| `cluster hosts --only slow` | 0.21 to 0.28 s | 0.20 to 0.30 s |

A scrape took 30 to 38 ms, and the list takes 33 MB of each origin's memory. The hosts were given to real origins by a
mock member, as in `tests/e2e/origin/test_fleet_view.py`, so the cost of 2,000 real summaries a second was not measured. A
restarted origin first took 10.3 s to get the list back, at one page a round. It now asks until there is no more: 2.3 s.

## What a publish's wait is

A host's first query at a new version may be a `count(*)`, with the real one behind it. So a host counts with its longest
query among those that began within a minute of its first. Time that the client took to read is left out. A refusal as
missing is an endless wait, except `fetch_limit`, which is the user's own safeguard and would have raised the alert. A
stale refusal has no version, and counts only for its host.

Only the publisher knows when its command began. It says so in a header of the commit, which costs no round trip and which
older origins ignore. A remark in the root would have been durable, but would change the format of every root.

Metrics have no label for the version: a table that commits every 3 s would make millions of series a day. They show the
newest publish that has at least half as many reports as the best reported, since the very newest may have one.

## What is not trusted

A host's name comes from its certificate, so no host can speak for another or grow the list. Hosts that share a
certificate are therefore one row. A summary is at most 4 KB, its text must be printable, and tables outside the host's
grants are dropped. One that is malformed counts as none and does not fail the heartbeat, which also carries revocations.
Only the 32 largest sites get a label. A host can still lie about its own site and waits.

An origin's metrics port takes any certificate of the cluster, and the new metrics name tables. So they go only to those
who may run the cluster, and to a certificate whose only grant is the table `none`, which is how the manual issues a
monitor. We first tested for a certificate with no grants, and `--read none` turned out not to make one.

## Beside c472ea5

Its hosts send no summary, and they are the very ones that an operator wants to find. They ask for revocations every few
seconds, so that call lists them as `outdated`. Its origins ignore the summary, so a host that is at one is not heard for
that minute or two. While most origins are old, hosts may therefore be absent or `silent`. Its publishers' commits have no
duration. We ran each mix against the released program, upgrading one node at a time.
