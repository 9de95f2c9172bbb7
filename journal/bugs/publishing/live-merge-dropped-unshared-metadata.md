# A live merge dropped the footer entries in which its inputs differed

**Found by** us, and the manual admitted it.

**Showed as** entries such as a batch's number that were gone once the earlier versions expired. Nobody sees an origin's
notes.

**Cause.** A footer has one value for a key, and the plan of a merge reads no footer.

**Fix.** The output keeps them as JSON under `metadata_by_file`, and later merges, re-sorts and exports pass that on.
Keeping such files apart, as `compact` does, would stop all merges of a feed that stamps its batches. The cost is a
larger footer, which hosts fetch whole only for `_file`. Past 4 MiB the entry is left out.

**Test.** tests/e2e/publish/test_closing_a_live_day.py.
