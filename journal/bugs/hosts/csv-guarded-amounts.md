# CSV in a file had a `'` before `-5 bps`

An independent tester (a model) found it. The guard for spreadsheets took any text after a sign for a formula, unless it was a number.

We looked for a spelling that is safe and exact at once. There is none: CSV's only other spelling of a field is in quotes, which a spreadsheet
takes off before it looks for a formula. So the guard is narrower instead. A signed number with only words after it has no operator, call or link, and so
nothing to run. `- item` keeps its guard, since it is a formula that negates a name. We judged this by the grammar of formulas, and ran no spreadsheet.

Test: `test_only_text_that_would_run_is_guarded` in tests/e2e/host/test_csv_files.py.
