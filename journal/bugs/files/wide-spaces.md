# Wide spaces changed a query's text and operators

**Found.** An independent tester (a model). After `/* it's */`, a no-break space in a later literal became a plain one. And after
such a space in a comment, PostgreSQL's port took `~` for `SIMILAR TO`.

**Cause.** The engine replaces wide spaces outside quotes before it parses. It knew no block comments, escapes, or underscores in
a dollar quote's tag, so it lost track of the quotes. And it put one byte for two or three, while the port reads the original text
at the parser's locations.

**Fix.** It follows the lexer's rules for comments, names and each kind of quotes, and puts a blank for each byte.

**What failed.** A definition with such a space then had another hash than its plain twin, as a test showed. It keeps one blank for each.

**Cost.** None.

**Test.** The cases of `wide-spaces` in tests/e2e/query/test_engine_patches.py, and a statement in tests/e2e/support/postgres_statements.py.
