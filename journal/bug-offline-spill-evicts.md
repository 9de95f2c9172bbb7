# The manual said that an offline host evicts nothing

**Found.** An independent tester (a model). A query that spilled on a full host evicted another table's chunks, which
could not be fetched again.

**Cause.** The sentence came with [the fix for refused fills](bug-refusal-evicts.md), and claimed more than that did.

**Fix.** We corrected the sentence, which no release had. A fill that can't be fetched is known to be useless before it
evicts, but a spill is not. Refusing it offline would refuse large queries of a pin on a full host, which 0.2.0 answers
and which pins promise. Promise 8 lets the budget take what is not pinned.
