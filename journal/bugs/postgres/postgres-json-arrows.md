# On the port, JSON's arrows bound too loosely

**Found.** An independent tester (a model). `WHERE j->'key' IS NULL` kept no row, `j->'a' || 'x'` was null, and
`ok AND j->>'s' = 'A'` failed. 0.2.0 refused the first, by luck.

**Cause.** The engine's parser has one arrow for lambdas and for JSON, which binds more loosely than `OR`. So the key was
`'key' IS NULL`.

**Fix.** The gateway spells JSON's arrows as `*>` and `*>>`, which parse as any other operator does, and that is
PostgreSQL's rule for them. An arrow is a lambda's only if a name, or a list of names, starts an argument that may be one.
Turning the parsed tree round was the other way, but it has lost its brackets. An error's excerpt of the SQL shows `*>`.

**Test.** `WHOLE` in tests/e2e/support/postgres_statements.py, and `test_lacunas_additions_keep_working` for lambdas.
