# A merger decoded publishers' files with the origin's key

**Found by** an independent tester (a model), from what the manual admitted. By default `lacuna merge` ran the engine
and Arrow over any publisher's bytes, unconfined, with a key that can declare any version the latest.

**Cause.** One process fetched, decoded, uploaded and committed.

**Fix.** The merger only moves bytes and parses sealed footers, as an origin does for every upload. For each merge it
starts the program afresh as a decoder, with one unnamed file as its input and output, an empty folder and a bare
environment. The decoder calls the workers' `Confine` before it reads a byte, and also makes the Bloom filters.

| Option | Verdict |
|---|---|
| Confine the merger itself | It needs sockets and the key |
| A certificate for one table | The authority's key is on no node |
| Fork without exec | The key is in memory by then, and a bucket's keys are in the environment |
| A decoder that serves many merges | One bad file would reach the others |

Our first decoder confined only its main thread. The test looks at every thread, and found one more, which shared its
memory. So it now forks first, as a worker does.

**Cost.** One start of the program for each merge, and one more copy of the output within the temporary folder.

**Left.** A decoder that is taken over can forge its own merge's rows, as its publisher could anyway. Without Landlock
its files are not confined.

**Test.** `tests/e2e/publish/test_merge_decoder.py`.
