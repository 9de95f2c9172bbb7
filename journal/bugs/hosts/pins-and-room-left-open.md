# Open bugs of pins and of room in the budget

**Found by** independent testers (models). None has had a fix built yet.

| Bug | What a fix needs |
|---|---|
| A lost `presence.db` ends a pin whose version has expired | Its roots, pages and excerpts in a second place that the budget counts, and sparse files that are adopted again. Roots and pages alone would not help a live table, whose merged files are freed. |
| A refused fill has already evicted for all of its bytes | Eviction as bytes arrive, while admission still promises the whole room |
| An answer that is held back keeps the room that the rerun needs, and both wait 5 s | The answer yielding its fills while it waits |
| A host with no floor for a table keeps the rows of a failed spread after a restart | Followers resumed from the list of spreads. `--at :start` now raises a floor, which covers the case that was found. |
