# `nullif` left an untyped parameter as text

An independent tester (a model) found that `nullif($1, x) < '10'` was false for 9. The port gave the first argument the comparison's type only if
it was a number already. Untyped text now gets the other's type too, at no cost.

Test: `test_nullif_gives_untyped_text_the_type_of_its_other_argument` in tests/e2e/postgres/test_postgres_dialect.py.
