# An exported file's ancestors took its folder's values

**Found** by an independent tester (a model), twice. After one rewrite of several days, a copy took the originals of every day but the
first again. And rows that an upsert had moved to another partition went into the copy beside their old selves.

**Cause.** An export may be put under other folders, so each ancestor was given the values that the exported file has now. That also
overwrote those in which the two had always differed.

**Fix.** An ancestor keeps such a value. It is also still looked for where earlier releases recorded it.

**Cost.** A copy refuses a day that its source put in another day's place by `--replace`, as it does without partitions. A table that took
such an export with 0.4.0 or before keeps the wrong record, until a new export of the source replaces it with `--replace-all`.

**Test.** The first three of tests/e2e/publish/test_exported_ancestors.py.
