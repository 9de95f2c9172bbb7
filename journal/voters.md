# Confirming a change across racks and sites

## Problem

A commit was confirmed by any majority of the origins. That has two faults once origins stand in domains of unequal size.
With 10, 2 and 2 origins at three sites, eight of the first site confirm a commit that burns with it. And when that site
is lost, the four survivors are no majority, and can neither commit nor vouch for the catalog after an election.

We wanted one rule under which

1. a confirmed change outlasts any one domain, any two origins, or the catalog;
2. the survivors of any one of three or more domains go on, with no operator;
3. a tier that survives two origins being down today still does once it is labelled;
4. origins of 0.3.0 can share a tier with new ones, and a running tier can be labelled; and
5. a bounded set of ledgers can later confirm for all ([below](#commits-in-batches)).

## Options

| Rule | What is wrong with it |
|---|---|
| A majority that spans two domains | Meets 1 and not 2. The four survivors above are still no majority. |
| A majority of the origins in each of a majority of the domains | Breaks 3. Of 2, 2 and 1, one origin down at each of the larger sites stops commits, with three of five up. Its quorums also miss 0.3.0's: three origins of the small sites, against eight of the large one. So labelling needs a joint phase. |
| Weights, capped so that no domain has half | Meets 1 to 3. But weights follow from the roster, so one label or one forgotten origin changes many at once, and two rosters in a row then have majorities that don't meet. |
| A fixed number of voters from each domain, derived from the roster | The same: the last label turns 14 voters into 7 in one step. |
| **A recorded vote in each seat, changed one seat at a time** | Chosen |

[The rule of recovery](recovery.md) rests on one fact: the majorities of two rosters in a row meet, because a roster
changes by one seat, and only once a majority has stored it. We kept that fact and added no other. Losing a vote is to
the proof what retiring is, and labels change no majority at all. They only add a condition, that the witnesses span two
domains, which can't make any set confirm that did not before.

So without labels the rule is exactly that of 0.3.0, and a test says so for each size. With like sites it is that too,
since no site has half. Only a lopsided tier ever moves a vote.

`WithNextVote()` gives a domain at most one vote fewer than all the others together. Our first version did so whenever
there were three domains. But with 3, 1 and 1 that leaves three voters, of which two down stop the tier, and buys
nothing: the two survivors of the large site can't hold three copies. So votes are capped only where the others have
three origins. A voter that has been down for a minute hands its vote to an origin of its domain that has none.

### Two domains

No rule lets both sides commit, so neither does. But both can answer. When most of etcd has run on, an origin vouches
once the origins that it has not heard could not have confirmed a commit. That was a count, and is now the same
function that confirms. With two sites every commit is at both, so all of either site is enough, however small.

A query of a recent time waits too, because it must first record that no commit will get that time.

## The model

`rule_model_testing.cc` now takes a site for each origin, and three more changes of the roster: the labels take effect,
which is also the switch from 0.3.0, and a vote is lost or gained. It calls the real `Quorum`. Since a check may hear
any subset of origins and any disk may go back, the loss, the cut and the return of a site were already among its
orders. It also reports a commit that is confirmed within one domain.

| Rule | Shortest fault found |
|---|---|
| 0.3.0's majority, on sites of 3, 1 and 1 | The first site confirms alone |
| Two votes taken away in one change, of seven | Three voters confirm, the catalog is restored, and the other four vouch for it |
| **The rule** | None |

| Origins at each site | Disks lost at a time | Changes of the roster | States |
|---|---|---|---|
| 4, 2, 1 | 4 | 0 | 24,124 |
| 4, 2, 1 | 1 | 1 | 930,762 |
| 3, 2, 1 | 3 | 1 | 3,641,652 |
| 3, 2, 1 | 0 | 2 | 12,567,010 |
| 3, 2 | 1 | 2 | 12,821,846 |
| 3, 1, 1 | 1 | 2 | 12,821,590 |

These took 9 minutes on one core of a busy machine. The model holds safety only. That the survivors go on is a plain
test over 320 shapes of three and four sites. The model takes etcd as one thing, so its members have
[a model of their own](stalls.md#the-model).

## Commits in batches

[Batches](batches.md) needed no new rule, only fewer votes: at most nine, dealt round the domains and reached one seat at a
time. `Quorum::Confirms()` and `Awaited()` stayed as they were.

We first planned three votes a domain, or five without domains. But sixteen racks would then have 48, and five voters stop
at three deaths where twenty origins used to take ten. With nine, any four may die at once, and no tier of up to nine
origins changes at all. The price is still real: five of the nine lost within a minute stop commits, however many others run.

Origins of 0.3.0 take every origin for a voter, so votes move only after the switch. The model now has that step. Before it,
any check and any confirmation may go by either release's reading of the roster.

| Order | Shortest fault found |
|---|---|
| Two of seven lose their votes before the switch | Three voters confirm, the catalog is restored, and an origin of 0.3.0 vouches with the other four |
| **The switch, and then votes** | None |

A batch is one transaction, which a ledger takes whole, so it is the model's one commit.

Head checks already have [a connection of their own](stalls.md#reads-and-writes).

## Five voters at once

Five of nine voters that are lost within a minute stop commits until one returns or an operator forgets them. We tried to
let the other origins move those votes. The model has this at a smaller size: seven origins, of which three vote.

| Rule | Outcome |
|---|---|
| Most origins may confirm a roster in place of most voters | A fault in 10 steps, with no disk lost. Two voters are only cut off. The others take their votes and confirm a commit. The catalog is restored, and the two vouch for it. |
| That, and vouching needs most origins as well as most voters | No fault, in the one search that we made |

The first fault is general. Voters that are cut off learn nothing, and the others can't tell them from dead ones. So any
set that may move votes must meet every set that may vouch. If the six left of eleven may move votes, the five must not be
able to vouch.

The second rule is safe, but only moves the outage:

- With 10, 2 and 2 origins at three sites, the four of the small sites could no longer vouch once the large one is lost.
  The promises say that they go on. So no rule can let that tier's ten go on without those four.
- Without domains, a tier of 48 would refuse latest queries after an election once any 24 were down, where today five
  voters are enough. Each election would also wait for 25 ledgers.

So we did not build it. For a tier without domains it remains a choice between two losses that no promise covers, and the
one that we have stops only commits. Votes that lapse with time would avoid the choice, but a right answer would then rest on
the clock of a machine that may have been paused. Both searches are in rule_test.cc.
