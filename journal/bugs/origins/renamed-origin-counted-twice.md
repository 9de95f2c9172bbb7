# A renamed origin counted twice

**Found** by an independent tester (a model). An origin's `advertise` changes from its IP address to a name, and the old address
still reaches it. It has two seats, and the old one can't be forgotten. After another origin's disk is replaced, the status says
that any two may be lost, while some files stay at two copies. 0.4.0 does so too.

**Cause.** It answered pings for both seats. Commits count each process once, but repair and the status go by addresses.

**Fix.** A call between origins names the seat that it is for, and an origin refuses one for another. So the old seat is down,
as after any move, and the status says why.

**Not chosen.** Comparing the address in a ping's reply. Every other reply would have put the seat up again.

**Test.** `test_an_origin_that_is_renamed_does_not_answer_for_its_old_seat`.
