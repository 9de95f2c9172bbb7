# On the PostgreSQL port, NaN had no quotes in JSON

**Found.** An independent tester (a model). `to_json('NaN'::float8)` gave `NaN`, which is not JSON, for PostgreSQL's `"NaN"`.

**Cause.** The engine's writer puts `NaN` and the infinities bare.

**Fix.** What the port's JSON functions build goes through one more pass, which quotes those words outside strings.

**Cost.** That pass.

**Test.** `WHOLE` in tests/e2e/support/postgres_statements.py.
