# The hidden column `_file` took the place of other names

**Found.** The changelog of 0.4.0 admitted it. As an alias, or as an outer query's column, `_file` silently came to mean
the hidden column, so SQL that was right on 0.3.0 gave other values. In a join, a real column of that name clashed with
the other side's hidden one.

**Cause.** The engine treats a hidden column as any other when it looks up a name.

**Fix.** With the patch `yielding-hidden-columns`, a real column wins within one `FROM`, and the other two forms are
refused with the way on.

**What we did not do.** Giving them their meaning of 0.3.0 would silently change queries that were written for 0.4.0. An
item that reads `_file` may keep that name, since 0.3.0 refused it.

**Test.** `test_it_never_takes_the_place_of_another_name` in test_file_column.py.
