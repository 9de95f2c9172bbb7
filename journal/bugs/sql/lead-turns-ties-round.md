# `lead` took ties backwards when memory was short

**Found.** An independent tester (a model). With 12 million rows in 500 MB, nearly every row got the wrong next one.

**Cause.** To save memory, `lead` runs as `lag` in the opposite order. The key for ties was passed on without its
direction.

**Fix.** It keeps its direction, at no cost.

**Test.** tests/e2e/host/test_streamed_order.py.
