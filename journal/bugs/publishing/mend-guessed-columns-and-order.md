# A mend guessed a file's columns and order

**Found by** an independent tester (a model), who read [the fix of mends](mend-was-a-fresh-publish.md). Once a file's own
version had expired, its mended entry had wrong bounds if a column was widened or a name reused, so filters missed its
rows. A file that was staged before `--sort-by` was sorted. After a page of names was lost, the original of a re-encoded or
sorted file was refused. The widened column and the refusal came with that fix.

**Cause.** The head's root stood in for one that was gone, with today's names, and a draft on it could change a type under
the same id. A file was taken to have its commit's order. A lost name was proved by a staging that neither sorts nor
re-encodes.

**Fix.** Bounds are always made for the head's ids and types, under the names that the columns had at the file's date. Each
guess of order and encoding is staged without being sent, and the origins say which of the results they have. The sizes
must always add up. A sorted file that is lost too needs the page's hash, or a whole history with only one order. Sizes
alone were the earlier proof, but small files that are sorted by `x` and by `y` are equally long. A lost name comes from the
stored footer, so only a sorted or exported file needs its original.

Looking for the same mistake showed that an original from outside its `column=value` folder got a null. Its folders' values
must now lie within the lost page's bounds.

**Cost.** One more request for each guess, and a second staging of each file that the origins have lost. If four guesses
fail, every root that is left is read for its order. A lost file that an earlier release encoded by another rule is refused.

**Test.** `tests/e2e/origin/test_mending_exactly.py`.
