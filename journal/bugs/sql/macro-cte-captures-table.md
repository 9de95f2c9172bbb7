# A macro's CTE and a table of the same name were taken for each other

**Found.** Independent testers (models). A macro with `WITH orders AS ...` that was given `(SELECT count(*) FROM orders)`,
`'orders'` for `query_table` or `'FROM orders'` for `query` read its own CTE.

**Cause.** Arguments are pasted into the macro, and only their columns were kept apart from the macro's names.

**Fix.** With the patch `shadowing-ctes-of-macros`, each call of a macro is a scope. Its number goes into the top bits of the
location of every expression, table and CTE of the body and the defaults, so it survives pasting. A table means only a CTE of
its own scope, and nothing is renamed.

A text for `query` or `query_table` is computed, so its names have no location. Each takes the scope of the constant that
spells it. One that is put together, as by `'by_' || grain`, belongs to the innermost macro with a part in it. If two scopes
spell a name and mean different things by it, the call is refused. A macro's text still sees its callers' CTEs, as in 0.2.0.

**What failed.** Renaming the CTE when an argument had its name as a word, unless the body seemed to pass that name on. Testers
broke it three times: through a scalar macro, `query` and `SUMMARIZE`; through a default and a bare name, which 0.2.0 had right;
and through a caption that had the word.

**Cost.** One more walk over the body for each call. An argument can't name a CTE of the macro.

**Test.** tests/e2e/query/test_macro_arguments.py.
