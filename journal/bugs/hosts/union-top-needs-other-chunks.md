# The top rows of a union could need other chunks when repeated

**Found.** The project's own list of limits. So an answered query could be refused offline.

**Cause.** There were two. A joined branch stops fetching at the last key that earlier branches have left, and a grouped
branch feeds several threads, each with its own last key. With that mended, the new test still failed in 3 of 20 runs.
The optimizer also gives every scan that key as a filter, so a scan that happened to start late pruned more.

**Fix.** Scans no longer see that filter. And no branch stops early unless every part of the union is a scan that can be
held to one thread. Beside any other part, a joined branch now fetches all the row groups that its filters leave.

**Test.** tests/e2e/query/test_doing_without_filters.py.
