# Long texts among short ones took gigabytes

The project's own records admitted it, and an independent tester (a model) wrote the case: 2,500 texts of 400 KB after
three million tiny ones. A sorted publish of that 3 MB file failed at 4.8 GB.

Batches went by a chunk's mean. They now go by its densest page when reading, and by its densest run of values when
writing. That alone changed nothing, because most of the memory had another cause. The writer let a dictionary grow to
1 GiB whenever texts were long, and so made one page of them all. It now does so only if rows share those texts.

The case takes 1.2 GB, of which 1 GB is the one chunk that a sort rewrites whole, as `docs/limits.md` allows.

Test: `test_long_texts_among_many_short_ones_are_read_in_small_batches`, which covers the reading. Cost: a walk over the
page headers of each chunk of over 32 MiB.
