# A dead origin kept its vote

**Found** by an independent tester (a model). Of six origins at three sites, one had been down for 75 s when another
site was lost. Three of six voters were no majority.

**Cause.** A vote left a dead origin only for a spare one.

**Fix.** Votes are dealt among the origins that work, and each domain's cap follows from those. The dead keep theirs
only among the last five, since a commit needs three origins anyway. Votes still change one seat at a time, so the rule
of recovery and its model are as they were.

An origin gains a vote only while the mover has seen it at work. Otherwise a mover that had just restarted, and knew of
no long absence, would hand votes back to the dead and could lose the majority.

**Cost.** An origin that returns votes only some seconds later.

**Test.** `OriginsThatHaveLongBeenDownCostNoMoreThanIfTheyWereForgotten` kills up to six origins in each of 320 shapes,
and checks every step and the loss of every site.
