# When to vouch for the catalog

## Problem

Promise 6 says that the tier never offers an old head, or discards a confirmed commit that some disk still has. The first rule
([the catalog](catalog.md#three-records-or-a-majority)) let an origin vouch once it had heard enough ledgers to meet every set of
witnesses. Two scripts broke it at 9f30f78.

- Of three origins, one failed and was replaced. The catalog was lost, and the failed one came back first. By its old roster every
  commit was on all three origins, so it vouched alone, and a host answered from `t@1` although `t@3` was confirmed.
- Of five, three stored a commit. The catalog was lost, and one of the three came back on an old disk beside the two that had
  missed it. They gave its number to a new commit, and the real witnesses then overwrote their records.

Both come from counting a ledger because it *looks* whole. Take the second case with etcd's folders copied back rather than
emptied. What three origins and etcd then hold is exactly what they held before the commit. No rule that reads only disks can tell
it from a power cut with two origins still down.

## The rule

What can't go back in time is a running process. So there are three ways to vouch (`origin/catalog/rule.cc`):

1. Every member has answered. This is the only way once the catalog is seen to lack anything.
2. A majority has answered whose processes have each vouched before, for this very roster. Each has all that it ever witnessed.
3. The member of etcd that answers has been running since an origin vouched, and the first rule's count is met. Origins keep
   the members' start times in the catalog, so a restore brings back times that no process has.

The second covers a restart of etcd, the third a restart of the origins, and either an election. What is left is the case above,
where the tier stops, names the origins and takes `recover --without`. **That is a cost:** after a power cut from which one origin
does not return, 9f30f78 went on by itself, and now an operator must type one command.

The start time comes from `/metrics`. Nothing in etcd's API would do: a restore keeps the cluster id, leases are in the snapshot, and a
copy of the folders keeps the raft index too.

An ordinary election must stay as quick as before. `python -m bench.election --rounds 30` gave these medians, from the fault to the
next answer, with the two builds in turn at load averages of 20 to 60.

| Event | 9f30f78 | This rule, at eab54e1 |
|---|---|---|
| etcd's leader dies | 1.27 s | 1.23 s |
| All of etcd restarts | 0.38 s | 0.48 s |
| All five origins restart | 0.17 s | 0.22 s |

An earlier run of 12 rounds gave 1.16 against 1.31, 0.43 against 0.56, and 0.19 against 0.20. So an election costs the same, and a
restart of etcd about a tenth of a second more. The tests of the catalog, of recovery and of etcd's limits pass on etcd 3.5.16 too.

Since then a majority has become one of [voters](voters.md), and the third way needs [most of etcd's members](stalls.md#a-site-that-returns-on-old-disks).

## The model

`rule_model_testing.cc` searches breadth first over one commit and up to two changes of the roster, with old and empty disks, a catalog
that restarts, goes back or is emptied, and checks that hear any subset of origins, each any number of times. It calls the real
`Awaited()`. We chose it over spin for that, and because sorting interchangeable origins is one line. The steps around the rule are
written again in the model, and a check is one atomic step there, so races within a check are left to the history checker.

| Rule | Shortest fault found |
|---|---|
| 9f30f78's | Both of the above, in 8 steps each. The first needs no lost disk, and the second exactly one. |
| Everyone once a loss shows, otherwise any majority | 8 steps: a restored snapshot and one old disk agree, so no loss shows. This was the obvious fix. |
| A majority that has vouched before | 9 steps: two origins join while two are paused, and the old and new majorities don't meet |
| That, and a majority must store a roster before it changes | The catalog is emptied, the operator forgets two of five, and two of the other three are now a majority. They lack the commit. |
| That, and they must have vouched for this roster | 11 steps: a join is lost with the catalog, another origin joins, and the first join is put back. The roster has jumped by two. |
| **That, and whoever restores a roster first tells it to everyone** | None |

We had reasoned our way to the fourth row, believed it, and shipped it for a quarter of an hour. The model refuted it at its first run.
Writing the model also showed that witnesses' answers mean nothing if the catalog was lost while they were gathered, so a commit is
now confirmed within one session.

| Origins | Disks lost at a time | Changes of the roster | States |
|---|---|---|---|
| 3 | any | 2 | 546,581 |
| 4 | any | 2 | 2,978,270 |
| 5 | 2 | 2 | 5,213,605 |
| 6 | 2 | 2 | 10,101,430 |
| 7 | 2 | 2 | 16,811,174 |
| 7 | any | 1 | 762,785 |

`make model` runs these in about 12 minutes on one busy core, and `make test` runs smaller ones in 5 seconds.

The model needed one assumption, which the manual states. With three origins it found a fault when the operator forgot two that were
still running: they are a majority of the roster that they know. So an origin that is forgotten in doubt, or as the second of two, must
have stopped. It may come back later.

## In the history checker

Two new disasters stop two origins, wait for commits, and then lose the catalog and start those two first. In `old_witness` a witness comes
back with them on an old disk, and in `old_roster` they have been forgotten meanwhile. A build with the first rule's count put back broke
"a number names one version for good" 5 times in 50 seconds of `--faults old_witness`.

With the real rule, `--hosts 8 --seconds 400 --seed 3 --think 0.04` made 577 faults, three of them these disasters, and 30,687 answers. No
rule of safety was broken. Two rules of progress were, and both times the checker was wrong. It excused a tier that waits for an origin
only for latest queries, although `TABLE@NUMBER` needs the catalog too. And it missed that an etcd had died of a full disk, since it saw
the end three seconds late. The same records pass with both mended.

## Conflicts

Going on without an origin can leave two commits under one number. Each ledger then keeps its own, and both tips go into the table's
state, which stops it on every origin. Filing that waits for nobody, since stopping is always safe. A verdict raises a counter in the
state, and only a higher counter lets a ledger set records aside.

We thought of settling by ourselves where one side was provably never confirmed. But the proof rests on the assumptions that have just
failed, and a host may have answered from an unconfirmed head. That is also why a loss that shows waits for everyone, although the
second way would be safe for confirmed commits: an origin that is down may hold an unconfirmed one, and going on without it would turn an
ordinary loss into a conflict.

## One direction

The old recovery elected records among ledgers and wrote them to the catalog, and a separate path copied the catalog over the ledger.
Now the catalog and the other ledgers are all merged into this origin's ledger by one function, which never overwrites. Whatever the
catalog then lacks is pushed from there. A verdict and a restore from a backup are the same two steps with another source.

## Details as of 0.2.0

A catalog that has gone back in time looks sound, which is why every restart or election is followed by a comparison.
Where that needs every origin, it means those that are members or in `origins`, and are not forgotten.
