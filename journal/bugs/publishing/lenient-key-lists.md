# A list of keys in CSV was read too leniently

**Found.** An independent tester (a model). `12.000` from a German spreadsheet erased row 12. A key lost its byte order
mark and erased the good rows, an open quote hid three keys, 9007199254740993 took the row of ...992, and a date was cut
off a time.

**Cause.** The list was cleaned like a file of settings, Arrow accepts a quote that never closes, and casts of text to
floats and times were not checked.

**Fix.** Only a leading mark is dropped. A float's text must be that value printed to as many digits, and a time may
have no date or offset. `12.000` is refused for an integer, and for other numbers beside semicolons or decimal commas,
unless another key shows that points mark fractions.

**Test.** `test_a_key_that_may_be_another_is_refused` and the next two, in tests/e2e/publish/test_exact_keys.py.
