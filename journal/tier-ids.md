# A tier's id

## The problem

An address can pass from one tier to another of the same authority. Clients told tiers apart by comparing their configured addresses
with those that a tier had ever had. With one address there is nothing to compare, so a publisher wrote into the stranger, and a host
answered from it. The guess had also grown a rule for each case in which a running client might change its mind.

## Where the id lives

| Option | Verdict |
|---|---|
| In each config | Every existing config lacks it, so the default would stay unsafe |
| In the certificates | One authority serves several tiers, which is the very case |
| etcd's own cluster id | A new etcd would make a new tier, and a lone origin has none |
| **In the roster** | Chosen. The roster already survives a lost etcd, lost ledgers, and a lone origin's growth into a tier. |

It is a set that only grows. Two tiers that merge, or a tier that replaces another, then answer to both ids, and ledgers need no rule for
which one wins. Ids decide no quorum, so adding one does not wait for the last change of the roster. 0.5.0 would drop the field, so a
tier gets an id only after the switch to rules 3. The name travels in the header in which 0.5.0 expects addresses, so a stranger of that
release refuses it as an address that it does not know.

We first drew the id when a tier began. But an origin that was started alone by mistake would then bring an id into the tier that it
joins, which looks like a change that the catalog has lost, and makes the tier wait for every member. And a host would be tied to an empty tier
that is thrown away during set-up. So the id comes with the first table.

A tier that an earlier release began derives its id from a table's UUID, that table's time of restore and the members' addresses. We first drew that
one at random too. The test that opens one kept store twice then showed that a tier whose disks go back to images from before the upgrade would lose its clients.

## After the loss of a whole tier

| Option | Verdict |
|---|---|
| A backup carries the id | A test cluster that is restored from it would pass for the original. Older backups have none. |
| Always refuse until the operator says otherwise | Every restore by 0.5.0's manual would stop, as would a job whose lone origin is made anew |
| A host adopts an empty tier at the same addresses | Every stranger is empty at first, and a running host would see that |
| **An empty tier on exactly the same members takes the id of the first publisher that fills it** | Chosen. In any other case the operator runs `cluster accept-history --of-tier`. |

So one case is left. If a stranger stands on exactly the addresses of the client's tier and has no tables yet, the client's publish makes it that
tier. It is then the same, bit for bit, as the client's own tier started again on empty disks, and it has no rows that could pass for that
one's. Once anybody else has committed to it, it is refused.

## What addresses still decide

A client that remembers nothing can't use an id, and publishers in containers never remember. So the comparison of addresses stays for the first use of
a list. Its rules for later changes of mind are gone: which members a process had seen, whether it had been served, and which
remembered origins may speak.

## Origins of two tiers

At first only clients checked the id. But a dead member's address may go to another tier before it is forgotten. Its old tier then stored copies on
the stranger and refused to forget it. At the next restart it merged the stranger's ledger, so that both tiers listed all origins, copied
each other's files, and stopped. Ignoring a stranger's roster in each place that reads one would still count its copies and its votes.

So every call between origins names the caller and its ids, and the origin that is called refuses if it has none of them. The caller then counts it
as down. An origin of a tier without an id goes by whether it knows the caller's address. Origins that read one etcd share its ids before they call
each other, so a lone origin can still join a tier with its tables. A tier that has no id yet sends none, and is not protected.

## A forgotten origin with an old etcd

In a tier of three, every commit is on all three origins, so one may vouch alone after a restart if its etcd has run on. An origin that was
stopped and given up, while the others moved to a new etcd, did so if it started while they were down. It never asked again, and with all origins up, 13 of
30 new hosts gave a replaced version as the latest.

| Option | Verdict |
|---|---|
| Never vouch without a majority | Two of three origins may be down without stopping queries, and a forgotten majority would still vouch |
| Check all ledgers again now and then | It lists every table, and leaves a window as long as its interval |
| **A ping's reply carries the roster if the asker is forgotten in it** | Chosen. Members that were down are pinged at least once a second, and no other ping grows. |

The origin merges that roster into its ledger, as any check of the catalog would, and checks again. A seat's revision decides against a later
readmission, and the ledger keeps the word across a restart. We first sent the roster only to an origin that
was forgotten in it. But one that is readmitted while it is still down is no longer so, and went on with its old etcd for good. So a ping also
carries the sum of the seats' returns, and gets the roster if that differs. A first check also no longer ends at the first refused connection, if another origin may yet answer.
What is left is in [the limits of a tier](limits-of-a-tier.md).
