# A macro's argument bound to a column inside the macro

**Found.** An independent tester (a model) called a lookup macro in `WHERE`, and every row matched. `gap(#1, #2)` also
swapped its arguments.

**Cause.** Arguments are pasted in as names. Only the select list qualified them first, and an inner table with the
caller's alias captured even those. `#1` got an alias, which reads as a named argument.

**Fix.** With the patch `macro-arguments`, a column that the caller has is marked, and nothing inside the macro can bind
it. A table macro may be given the name of its own column on purpose, so a bare name that both sides have is refused.
While reading that code we found that a macro over a window lost `FILTER`, `DISTINCT` and its own `ORDER BY`, and mended
those too.

**Test.** tests/e2e/query/test_macro_arguments.py.

**What failed.** The mark alone missed a subquery in an argument, whose names are not known until it is bound. Such a
subquery is now bound with the macro's tables hidden. A macro's lambda also renames a parameter that its caller's has.
