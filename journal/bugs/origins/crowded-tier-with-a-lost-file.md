# A crowded tier that has lost a file refuses that table's commits after a join

**Found.** An independent tester (a model), with three origins that were 93% full, a table that had lost files, and slowed repair. 0.4.0 takes the commit.

**Cause.** Since a commit's copying keeps the room for publishes, a fetch of a file that nobody has fails for room first. So the pass that excuses files which
are lost already is skipped.

**Open.** It ends once repair has made room. No fix was tried, and it has no test.
