# Footers by column

**Problem.** [Excerpts](footer-excerpts.md) made warm queries follow the columns read, but a host still fetched, hashed
and stored each footer whole: 1.3 MB, or 0.5 MB in transit, for 120 columns and 64 row groups. That was also over the
bound of a preview, so the layout that the manual recommends took three round trips. Nothing on the chain of hashes
vouched for a part of a footer. All figures are from a machine with a load of 50 to 80 on 32 cores.

## What vouches for a part

| Option | Verdict |
|---|---|
| A new seal, whose id is the hash of a directory of parts | Every id changes. Old files would not be recognised when published again, and old hosts could read nothing. |
| Trusting the origin that cuts the part | Peers could not pass it on, and a host would trust more than its token |
| A flat directory of the parts' hashes, fetched by hash | A round trip more, and 3.8 KB of hashes a file. By arithmetic, that misses a fifteenth below 16 row groups. |
| Parts as pieces of their own | Hosts with different columns could trade, but it needs the directory first |
| **A Merkle tree over the parts, with its top in the file's entry** | Chosen. One request brings a proof of any columns, with about 20 hashes for 4 of 120. |

We call that hash the *outline*. It is a function of the footer alone, so ids and files don't change, origins store nothing
new, and `lacuna index` converts a table by committing new entries. It lies in the entry's bounds set, under an id that
0.1.2 passes over. The price is that the encoding of a part is now fixed for good, which a test pins. A footer under
16 KiB gets no outline, since it fits in TCP's first window.

The request is the old one with a header. An origin of 0.1.2 ignores that and sends the footer, which the host checks
against the id. So the fallback costs no round trip and no detection. Between peers a proof goes as a footer, under a hash
of the file's id and the names. Only hosts that want the same columns can trade it, and only from memory. For the herd's
8 files, all 4,000 hosts going to the origins would be 0.5 GB.

## On the host

A proof becomes the same excerpt that the host used to cut, so there is one mechanism. The mirror's rule was that a file has
a row exactly when its footer is held. We kept the rule, and let a mark of 36 bytes take the footer's place. A file never
changes from one kind to the other, since a crash in the middle of writing a footer over its mark would cost its chunks.
A fill with only an excerpt can now make its file, so the code that fetched lost footers again is gone.

Five things wanted a whole footer, and none does now.

| Who | Now |
|---|---|
| Finding the row group that a compaction moved | Comparing only the held columns would take a constant column for a move. So the head has a *sketch* of each row group: 4 bytes from each of the chunks at 1/6, 1/2 and 5/6 of its bytes. Two of three must agree. |
| Judging what is dead | It compares the excerpt's columns, and fetches only those of the successors |
| Finding hot rows again | It needs the times of each row group, so every proof has the file's first column of times. That is a quarter more for a query of four other columns. |
| Learning a habit's filter | It tries only the columns in the excerpts. A query that filtered on another would have put it there. |
| `status`, and telling a peer what is held | The excerpt covers every held chunk, and a flag says whether the footer is there |

An excerpt used to list the names that its file was known to lack. A follower's excerpt would then not have served a query
that names a partition column, so the head has all the names, which is about 1 KB.

Excerpts are in the database, whose free pages count against the budget until it shrinks. Eviction planned by files' blocks
alone, so it could have refused a fill for which evicting excerpts makes room. It now counts them as a last resort.

What is lost: offline, a host can't `explain` a column that it has never read of such a file. If a stored excerpt is damaged,
[the whole footer is fetched](bugs/hosts/damaged-excerpt-costs-chunks.md).

## Previews

The head check goes out before the query is bound. Remembering the last queries' columns would fail after a restart, and grow
past the bound on a busy host. So the host sends those of the table's columns that the SQL or its views name. With no version
of the table, it sends up to 64 words, and never a string or a number. `SELECT *` names none, and takes three round trips.
Proofs share the old bound of a preview, so a crowd gets no more bytes than before. The simulator does not model them.

## Figures

| `bench.footers` and `bench.round_trips` | c472ea5 | Now | Target |
|---|---|---|---|
| Metadata for 4 of 120 columns, a file: fetched | 546 KB | 17 KB | A fifteenth |
| The same, stored | 1,253 KB | 22 KB | A fifteenth |
| One symbol in 313 files, cold, in the host's processor seconds | 1.96 for 100 files | 0.53 to 0.64 | |
| The same, warm | 1.14 for 100 files | 0.03 to 0.05 | 0.1 |
| Small and cold after an append, 120 columns, in round trips | Not run | 2.1 | 2 |
| Nothing pruned, 8,000 files of 2 row groups, excerpts in memory | | 0.27 | |
| The same on a host with 320 MB | 8.7 to 9.0, earlier | 1.7 | A tenth |
| The same, 37,500 files, on a host with 1 GB | 42 to 60, earlier | 9.3 | A tenth |

**Many files miss the target once their excerpts outgrow the cache.** A file costs 35 microseconds while it is in memory,
which would be 1.3 s for 37,500, and 210 to 250 when it is not. The cache is an eighth of the memory, up to 1 GB, so by
arithmetic it holds about 100,000 such files at most. Beyond it the cost is in proportion from 8,000 files to 37,500, and we
did not run 375,000. The profile there: 21% loads each file's row twice, once to size the scan and once to run it, 12% unloads it
and saves its use, 21% scans, and 5% cuts the time column out of the excerpt for the worker. The three attempts are
[in the earlier entry](footer-excerpts.md#what-is-missed). This work did not make it cheaper, and the names and the time column
may have made it dearer: it was 160 then, on a machine that was busy in another way.

Cutting all of 20,000 columns was quadratic. Our first cure took only the first column of each name, and the fuzzers found in
seconds that a footer with two of one name then aborts.

We ran 0.1.2 by hand as host, origin and publisher beside this release, on one table. Every answer was right, and neither
its compaction nor `index` cost a chunk.
