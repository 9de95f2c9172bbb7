# A removed user still logged in

An independent tester (a model) found it. The file was read once. Each login now reads it and the certificates, and
while one is bad nobody gets in. Keeping the last good state would let a typo undo a removal.

Test: tests/e2e/postgres/test_postgres_guests.py.
