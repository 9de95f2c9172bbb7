# A retired origin that still ran was not forgotten

**Found** in a run under TSan. `test_an_origin_retires_while_another_is_down` saw `retired` in the status, and `cluster forget` then
refused that origin as one that may have copies that others lack.

**Cause,** by reading. An origin's count of its copies lapses when the tier's circumstances change, as when the killed origin passes
`repair_after`. Until its next survey it is not retired. We have not forced that moment.

**Open.** The refusal is needless, and has no test. The manual says to stop the origin before it is forgotten, which this test did not do. It
now destroys the origin as soon as the status allows, and then forgets it. Other tests still forget one that runs.
