# Text of a NUMERIC or of JSON differed from PostgreSQL's

The manual admitted another spelling. Beside a real PostgreSQL we saw that it gives other values too: `'x' || coalesce(price, 0)` was `x0.00` for `x0`,
`json_build_object('a', 2::float8) ->> 'a'` was `2.0` for `2`, and so lengths, hashes and filters on such text differed.

A column of the engine has one scale, so values that meet in a `CASE`, a union or an array are padded. Its JSON has no blanks, and prints numbers in
its own way. The port now follows both kinds of value up the plan, with the tracer that it had for estimates, and refuses a cast of one to text. A
written cast, a rounding or a sum with an unpadded value settles the scale. `->>` of built JSON fails only at a part that is no string, boolean or
integer.

To print them as PostgreSQL does would need a scale for each value, and a second writer of JSON.

**Cost.** Some right answers are refused, such as `coalesce(price, 0)::text` where no price is null, or `row_to_json(t)::text` where no float is whole.

**Left.** A `NUMERIC` or JSON that is sent as such is an equal value with another spelling. A quotient that never ends has 20 decimals, where
PostgreSQL has 16 or more, and to refuse that would refuse `avg`. A control character's escape in JSON has capital letters.

Test: `test_text_that_postgresql_would_spell_otherwise_is_refused` and the next, in tests/e2e/postgres/test_postgres_dialect.py.
