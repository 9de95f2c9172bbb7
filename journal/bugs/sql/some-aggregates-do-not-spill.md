# Some everyday aggregates run out of memory with room to spill

**Found.** An independent tester (a model), with 6 million rows and a `memory_limit` of 500 MB: two `count(DISTINCT ...)` at once, one in millions of groups,
and `max` of long text in as many. All pass in 3 GB, and 0.4.0 refuses them too.

**Cause.** Not traced. We suspect that the engine keeps each group's text in an arena that it can't unload, and that each `DISTINCT` has a table with a least size.

**Open.** No fix was tried. They are refused as `out_of_memory`, and give no other value.

**Test.** `test_the_greatest_long_text_of_many_groups_spills` in tests/e2e/host/test_open_hosts.py is expected to fail.
