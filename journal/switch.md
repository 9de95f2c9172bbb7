# The switch to a release's rules

## The problem

During a rolling upgrade, origins of two releases share one catalog. An origin of 0.3.0 ranks by address alone. It would
fetch back the copies that a new placement had moved, and the origins would then drop the wrong ones. It also confirms by
another rule, and compares the catalog's entries as text, so a field that it does not know makes its every change fail.

## Options

| Option | Verdict |
|---|---|
| Each origin uses the new rules while its pings find no old one | This is what 0.3.0 did for 0.2.0. Origins disagree, and an old one that was down comes back. |
| An operator's command | Easy to forget, and the tier has all the facts |
| A new key in etcd | 0.3.0 ignores keys that it does not know, and goes on. Ledgers would need a new thing to merge. |
| **A number in the roster** | Chosen. The roster is already confirmed, merged, restored and sent to every client. |

Each origin asks the members for their status while the number is 0. If all say that they can follow the new rules, it
writes the number and everyone's labels in one change. A member that is down holds the switch back until it returns or
is forgotten. A new tier's first roster is made the same way, so it begins switched. Afterwards each origin writes only
its own seat.

## Shutting out 0.3.0

It can't be taught to look at the number, so the switch uses what it already does.

- From the switch on, the roster's `seats` are named `origins`. An old origin can then read neither the catalog nor
  another's ledger. It can't vouch, witness or commit, and it surveys its disk only after a read of the catalog.
- Renaming the key in etcd alone would not do. After a loss of etcd, the old origin would read an empty catalog, take the
  others' rosters without the number, and restore that.
- It would take its own unreadable ledger for a damaged one, and set it aside. So the transaction that first stores a
  switched roster also raises the database's format number, and 0.3.0 refuses to start on the folder. Until then an origin
  can go back.
- The roster that commands fetch keeps the old form, so `cluster forget` of 0.3.0 still works.

## Result

Nine origins of 0.3.0 were upgraded and labelled one at a time, beside a publisher and a host of 0.3.0. The host emptied its
disk before each query. All 41 publishes and 25 queries were right. The switch came 0.2 s after the last restart, and every
file ended with one copy at each site. The old program then refused its folder. With its ledger deleted it ran, reported
that it could not read the catalog, and dropped no copy.

## Dropping the releases before 0.5.0

Each older set of rules left branches behind: 14 on whether the tier had switched, two calls that only 0.3.0 made, and a second
reading of every roster in the model. They had to be kept in mind in every change to repair or commits, and one was a known fault.
Beside an origin of 0.4.0, a changed label could not be recorded as a return, so a commit could be confirmed too soon.

| Option | Verdict |
|---|---|
| Take every roster for switched | An origin of 0.3.0 that still runs would place copies and count votes otherwise |
| The first new origin writes the new number at once | It shuts out all the others, so upgrading one origin would stop the tier for good |
| **A new origin vouches only once every member says that it can follow 0.5.0's rules** | Chosen. It then raises the number, and no code has to know the older rules. |

The check is made only while the roster's number is below 2, so a tier of 0.5.0 never pays for it. It needs every member, as the switch
always did. Labels no longer enter with the switch: each origin records its own afterwards.

Hosts and publishers have never stated their release in a request. We had expected to refuse all before 0.5.0, but 0.4.0's send
the same headers and calls as 0.5.0's, so no origin can tell them apart, and no code serves only them. Those of 0.3.0 are refused at the
two calls that are gone, and at a rollback that would shorten a live table's retention. Earlier ones are known by their missing headers.
