# A writer on a synced table

## Problem

A writer was let into a table that `lacuna sync` followed. The next sync found rows that its source lacked, and stopped. Its only way
on, `--take-over`, deleted the writer's confirmed rows. The mistake was the writer's, and the sync paid for it.

## Options

| Option | Result |
|---|---|
| Let the two share a table | Once the lake gets today's rows too, they are there twice. Nothing says which live rows a new file stands for. |
| Always refuse the writer | Loading history by one sync and then going on live is sound, and worked. |
| **Refuse a synced table's first channel, unless the writer says `--take-over`** | Chosen |

A table with a channel is the writers', so tables that have had both go on as before, and the flag is needed only once. The test reads
only the root. It is made on the version that each commit builds on, so it also stops a writer that was opened before the first sync.

A sync that makes a version ends all channels. Their offsets would stand for rows that are gone, and a running writer would otherwise
stop the sync again at once.
