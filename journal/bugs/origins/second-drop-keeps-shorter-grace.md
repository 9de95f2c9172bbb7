# A second drop exited 0 without its longer grace

**Found.** An independent tester (a model). After `drop --grace 1d`, a `drop --grace 30d` exited 0, and the table was freed after a day.

**Cause.** A grace only ever shrinks, so that a late request or a returning origin can't bring one back. The origin could not refuse
the longer one, since it could not tell a `--grace` that was given from the default of a plain repeat.

**Fix.** The request says whether it was given. The origin then refuses it as `table_dropped` if the table's grace ends sooner and was
recorded with another length. A repeat with the same grace, or with none, still exits 0.

**What failed.** We did not let the command compare the times. Every repeat asks for a later end, and the command's clock may be wrong.

**Cost and limits.** One optional field in the request. 0.2.0 recorded no length, so a repeat of its drop is refused if it gives
`--grace`. Nothing is refused while an origin runs 0.2.0, or once the grace has ended; the command then says "for good".

**Test.** `test_a_second_drop_gets_its_grace_or_fails` in tests/e2e/origin/test_tags_and_drops.py.
