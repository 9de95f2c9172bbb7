# A spill counted twice against the disk

**Found.** An independent tester (a model). With a budget of 77% of its disk, a full host refused a query that spilled a
third of the budget, while a quarter of the disk was free. 0.2.0 answered it.

**Cause.** The disk's room was its free space less all reservations, and a spill keeps its reservation after it has
written. That did no harm until [a spill had to keep to the budget](spill-passes-budget.md).

**Fix.** A step of spill counts against the disk while it is asked for. From then on only the free space shows it.

**Test.** `ASpillThatHasBeenWrittenCountsOnceAgainstTheDisk` in src/sim/sim_test.cc.

**Cost.** Room that a spill was granted and has not written can be promised again, on a disk that can't hold the budget.
A write then fails, as it does when another program fills the disk.
