# lead wrote past the end of a vector

**Found.** AddressSanitizer, in the new test of [short batches](../hosts/uneven-batches.md).

**Cause.** `lead(x, n) OVER ()` holds rows back, and evaluated `x` on all of them at once. After short batches they can be
more than the 2,048 that an expression's vectors hold.

**Fix.** It evaluates only the rows that the batch needs (engine/patches/window-wide-lead.patch).

**Test.** `window-wide-lead` in tests/e2e/query/test_engine_patches.py. The overflow shows only under the sanitizer.
