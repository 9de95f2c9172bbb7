# A refused query evicted what was held

**Found.** An independent tester (a model) asked an offline host for what it lacked. It evicted 17 of 20 MB, found no
origin, and refused.

**Cause.** A fill makes its room before it asks for a byte.

**Fix.** A fill that would evict first asks whether an origin answers, and whether a named version has expired. Evicting
as bytes arrive would be exact, but transfers may not wait for the disk.

**Test.** `test_a_query_that_is_refused_offline_evicts_nothing` in tests/e2e/host/test_names_and_pins.py.

**Cost and limits.** One round trip for each fill that evicts. With no origin, a full host no longer tries its peers. A
fill that fails later has still evicted.
