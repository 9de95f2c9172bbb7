# A refused fill had already evicted

**Found by** an independent tester (a model). The network went as a fill of 32 MB began. Four fifths of what the host held were gone,
nothing had come, and both queries were refused offline.

**Cause.** A fill evicted for all its bytes as it was admitted.

**Fix.** A query's fill that needs more than a step only proves that enough can be evicted, and then evicts a step before it writes
into it. A step is a sixteenth of the budget, from 1 to 256 MiB. The debt belongs to the budget and not to a fill, since fills share
chunks and any may write them. If other queries have claimed the victims meanwhile, the fill gives up its room, waits its turn, and
then evicts at once. Waiting in the write would have stalled transfers that other queries share.

Our first version counted a fill's allowance for block ends as free room, and passed a budget of 4 MB by 3%. Our second let a
new fill wipe out what waiting writers had claimed, and a second tester (a model) saw 10% too much with six clients. Mending that
left 6%, since two fills that ended together wrote off the same debt. So no credit is kept now: while there is a debt, each write
takes the budget's turn, and compares the debt with what is still unwritten. The fills of a series,
each a twelfth of the budget at most, still evict at once.

**Cost.** One more plan of eviction for such a fill, and a transaction for each step in place of one for all.

**Test.** `test_a_fill_evicts_only_for_what_has_come`.
