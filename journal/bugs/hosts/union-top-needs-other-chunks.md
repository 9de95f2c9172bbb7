# The top rows of a union could need other chunks when repeated

**Found.** The project's own list of limits. So an answered query could be refused offline.

**Cause.** A joined branch stops fetching at the last key that earlier branches have left. A grouped branch feeds
several threads, each with its own last key, so that key depended on timing.

**Fix.** No branch stops early unless every part of the union is a scan that can be held to one thread. Beside any other
part, a joined branch now fetches all the row groups that its filters leave.

**Test.** tests/e2e/query/test_doing_without_filters.py.
