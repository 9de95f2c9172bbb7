# A join that spilled lost short keys

An ASOF join on a symbol gave none of its 900,000 rows, with no error, on a host with 200 MB. Symbols of over 12 bytes and integer
keys were right. An independent test found it, and 0.3.0 has it.

Our own patch `range-join-with-nul` was the cause. It made the engine's older sort compare short texts whole. When that sort spills,
it turns a text's offset into a pointer before it compares. A short text has its bytes in that place, and the engine had relied on
rarely getting there with one. So two equal keys in different blocks differed.

The patch now leaves short texts alone. Its own cases never spilled, so a patch to a sort needs a test that does.

Test: `test_an_asof_join_that_spills_matches_short_keys`, in tests/e2e/host/test_engine_limits.py.
