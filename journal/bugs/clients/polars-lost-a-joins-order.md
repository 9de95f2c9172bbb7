# Polars lost the order of a frame that was joined to its head

An independent tester (a model) found it. Polars 1.44.2 drops `maintain_order` below a `head` if a lazy frame is twice joined to its own, so the
rows differed between runs. It does so for its own frames too.

Six forms of our source were tried before. Only a shared and a cached one kept the order, and both lost filters. A subclass of `LazyFrame` would not
do, since `concat`, or a join with another frame on the left, gives a plain one. So `scan_polars` turns that pass off in Polars' default flags,
which `collect`, `collect_all` and the sinks all take.

**Cost.** It holds for the whole process, whose queries now keep an order that they asked for even where nothing observes it. We did not time that.
Whoever passes `optimizations` gets the pass back.

**The count of a `concat`'s head stays wrong.** Polars moves `len` into a union that already has the slice. We turned off each of ten flags, on both
engines. Only `slice_pushdown` or `projection_pushdown` mends it. Without the first, no `head` reaches a source, and without the second every scan reads
every column, of Polars' own files too. Nor can the source refuse, since it is asked just what a lone `head` and count would ask. There is no later
release of Polars to require.

Test: `test_a_frame_that_is_joined_to_its_head_keeps_its_order` in tests/e2e/python/test_python_libraries.py.
