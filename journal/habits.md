# Keeping habits over a restart

## The problem

A host [follows](following.md) a column once it has read it at three publishes, and it forgot that at each restart. With 300 crashes a day
among 4,000 hosts, and hourly publishes, up to 1% of hosts were learning again at any time. That is enough to set a p99.

## Options

| Option | Trouble |
|---|---|
| Infer habits from the heat of held chunks | Heat says neither when a chunk was read nor, after a restart, whether it was only fetched ahead. One scan of last week would look like a habit. |
| Log what queries read, and replay it | It needs the pages of every version since, and grows with the queries |
| Save the forecast alone | It has a table's values in it, and could not go on learning |
| **Save the predictor: which publishes and row groups were read** | The files' bounds must be found again in the version's pages, so files that a compaction has removed no longer teach a filter |

Only the last was built. The file names files and columns, and holds no values. It took 13 KB in [the soak](growth.md), with 200 publishes
and eight columns remembered. It is written 5 s after a change, so that its sync does not compete with that of the query which taught it.
It has a checksum, and a damaged one costs only the learning.

A host that starts again goes on from the saved version, so it also fetches ahead what was published while it was down. We did not
measure the effect on a fleet's p99.
