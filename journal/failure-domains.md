# Placing copies by site, rack and size of disk

## The problem

Copies went to the three origins with the highest hash of blob and address. With 20 origins in four racks, 0.88% of the
blobs had all three copies in any one rack, and with three sites 3.07%. A page that is lost hides 16 files or more, so in
a run with nine origins, 11 lost files and 2 lost pages made 27 of 600 files unreadable, and refused every query of the
whole table.

The promise needs only that no domain has all three copies. Two more wishes pull against each other. Hosts should find
every file at their own site, and disks should fill evenly.

## Options

| Option | Verdict |
|---|---|
| Always three different domains | Sites of 10, 10 and 1 origins put every file on that one, which is 7 times its share |
| At most two in a domain, and otherwise by hash | Among three equal sites, about three files in four would have no copy at one of them |
| Each domain gets its exact share, by systematic sampling | Not built. It gives no ranking for stand-ins and searches, and one change moves the bounds of every domain. |
| A map of groups in the catalog, balanced by a solver | Not built. It is a second kind of state to keep safe, and to send to 10,000 hosts. See [copysets](copysets.md). |
| **Rendezvous, with a quota for each domain** | Chosen |

A domain's quota is one copy, or two if its capacity is worth more than 1.15 copies or there are only two domains. A file
goes to the first three origins in the ranking whose domains have room. A page goes on to the emptiest domains until it
has five copies, or one more than there are sites. Without labels and with equal disks the ranking is exactly the old one.
With labels alone, in equal domains, the first owner is the old one, so an old host's first guess holds a copy. It walks
the rest of the ranking anyway.

Each origin draws `-ln(u) / weight`. Taking the capacity as the weight is not enough, since three draws without replacement
favour the small. `shares.cc` computes each disk's exact chance of being among the three, and corrects the weights for up
to 24 rounds. That takes 0.1 ms for 54 origins, once for each roster. A ranking takes 1.3 µs for 20 origins and 4 for 48.

With the shipped code and 200,000 blobs:

| Origins in each domain | Fullest over the mean, with plain weights and three domains | As shipped | Files in three domains | Moved by one more origin in the first; the least possible |
|---|---|---|---|---|
| 12 in none, of sizes 1, 2 and 4 | 1.10 | 1.01 | | 3.5%; 3.4% |
| 16, 16, 16 | 1.02 | 1.02 | 100% | 2.0%; 2.0% |
| 18, 18, 18, of sizes 1, 2 and 4 | 1.03 | 1.03 | 100% | 0.8%; 0.8% |
| 4, 4, 4, 4, 4 | 1.01 | 1.01 | 100% | 5.9%; 4.7% |
| 8, 4, 4, 2, 2 | 1.33 | 1.01 | 65% | 5.4%; 4.8% |
| 7, 7, 6 | 1.12 | 1.12 | 100% | 4.2%; 4.2% |
| 7, 7, 5 | 1.27 | 1.27 | 100% | 11.1%; 5.2% |
| 7, 7, 4 | 1.51 | 1.01 | 34% | 19.0%; 5.6% |
| 10, 10, 1 | 7.00 | 1.01 | 7% | 5.4%; 4.6% |
| 18, 2 | | 3.36, which the promise forces | | 3.5%; 3.5% |

The step at 1.15 is the weak point. A site that crosses it moves two or three times the least, and a third of the files
in three domains is less than sampling would give. It was accepted since tiers are mostly planned with like sites.

## Labels that are only half given

A running tier gets its labels one restart at a time. Had the unlabelled origins been one more domain, the first labelled
origin would have had to take a copy of everything. Had they been in no domain, the first two would. So labels count only
when every active origin has one. That makes one unlabelled newcomer enough to end the protection, so it is refused, and
an origin that restarts without its label keeps the recorded one.

## One question for confirming, standing in and dropping

`Rank(blob, usable)` ranks as if the other members were absent.

- A commit ranks the origins that are well and not known to lack the blob, and asks the fewest that would suffice.
- Repair ranks those that are neither lost nor full. The stand-in for an owner is then at that owner's site.
- An origin drops a copy if it is not among the best of those that do hold it, and those suffice. Counting down one fixed
  ranking, as before, would never have reached a stand-in that ranks low and was chosen for its site.

A commit waits for three copies of a page too, and repair adds any that the publisher could not place. Five would make
commits stop in tiers that can bear the loss. A tier without domains keeps three, as it always has.

## Room

After one of three sites is lost, repair would add half again to each survivor. A stand-in now stops at nine tenths of its
room, unless the file is down to one copy, and tells the others that it is full. Owners are not held back, or a tier that
is nearly full could not replace a damaged copy. The room is what the origin stores plus what is free. By the disk's own
percentage, an origin that shares a large disk with other data would never repair.

## Which loss it would survive

Each survey notes the fewest copies of any blob, and how many blobs are in only one domain. It asks nothing more for that.
It presumes that the origins which should hold a blob do if they are up, since one that does not takes a census and
reports less. An origin that has gone down since, or has yet to survey, is subtracted.

## Result

With 20 origins and 2,000 files, after one of four racks or one of three sites was destroyed, no blob was lost and no file
was unreadable. Repair ended 5.5 s after its wait, and the busiest origin copied 2.0 MB of 28.0 and of 22.7.

## Wrong guesses

- The first `DutyOf` for domains let an origin rule itself out for being full. An origin learns that it has room again only
  by trying, and a unit test of the earlier rule caught it.
- A test took an origin's complaint about its missing label for granted. The catalog logs only a change from good health
  to bad, and a newcomer has never been well, so it waited in silence.
