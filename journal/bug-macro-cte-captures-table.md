# A macro's CTE took the place of a table in its argument

**Found.** An independent tester (a model) suspected it. A macro with `WITH orders AS ...` that was given
`(SELECT count(*) FROM orders)`, or `'orders'` for `query_table`, read its own CTE.

**Cause.** Arguments are pasted into the macro, and only their columns were kept apart from the macro's names.

**Fix.** With the patch `shadowing-ctes-of-macros`, a CTE gets another name in a call whose arguments mention its own. It keeps
its name if the macro passes that on itself, as text. An argument that reads such a table is then refused, with what to write.

**What failed.** At first only text for a table function counted as passed on. A second independent tester (a model) lost the
CTE through a scalar macro, `query` and `SUMMARIZE`.

**Test.** tests/e2e/test_macro_arguments.py.
