# A macro's argument bound to a column inside the macro

**Found.** An independent tester (a model) called a lookup macro in `WHERE`, and every row matched. `gap(#1, #2)` also
swapped its arguments.

**Cause.** Arguments are pasted in as names. Only the select list qualified them first, and an inner table with the
caller's alias captured even those. `#1` got an alias, which reads as a named argument.

**Fix.** With the patch `macro-arguments`, a column that the caller has is marked, and nothing inside the macro can bind
it. A table macro may be given the name of its own column on purpose, so a bare name that both sides have is refused.
While reading that code we found that a macro over a window lost `FILTER`, `DISTINCT` and its own `ORDER BY`, and mended
those too.

**Test.** tests/e2e/test_macro_arguments.py.

**Cost and limits.** An unqualified outer column inside an argument that is itself a subquery can still be captured. So
can a lambda's parameter, by a lambda of the same name in the macro.
