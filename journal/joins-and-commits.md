# Commits while a dead origin is replaced

## The problem

A commit counts only the copies of what it adds, and relies on its parent for the rest. That is unsound if the tier has come to
promise more since, so each record stores the tier's shape, and a commit under a larger shape first counts the whole table and fetches
what it lacks, one file after another. In 0.5.0 every join changed the shape. The manual replaces a dead origin by a join, so each
table's next commit did the dead origin's whole repair. On 15,000 files and 60 ms between sites, an append took 135 s in place of 4.

Joins were counted because comparing the copies and the domains of two records is not enough. A tier of three can shrink to one and
grow to three between two commits. Both records then say three copies, and the older files have one.

## Options

| Option | Verdict |
|---|---|
| Compare only copies and domains | It misses the tier that shrinks and grows back |
| Count in the background, and let the commit go | A version would be confirmed with one copy after a lone origin became a tier |
| Make the count fast | It is still the dead origin's whole share: hours at any speed |
| Sum only the seats' `returns`, and raise those at a join that matters | Every stored record has the old sum. Each table would be counted once after the upgrade, and a new sum could equal an old one by chance. |
| **Mark the seat of a join that raises nothing, and leave it out of the sum** | Chosen. Stored rosters keep their sum, so the upgrade costs no count. |

Whether a change raises the promise is decided when the roster changes, from the rosters before and after it. That is the only moment at
which the dip is known.

We first applied this to joins alone. But a departure can raise the domains too. If the second site is forgotten, an origin without a
label joins, a new one of the second site joins, and the first is forgotten, then no join has raised anything and the domains end as
they began. 0.5.0 caught that only because it counted every join. So every change of standing is judged by the same function.

We also missed that an origin can move with its data: it joins under a new address, and the old one is forgotten. If it has changed its
site on the way, no disk is lost and yet some files have all their copies at one site. The roster can't tell whose data a new seat has, so in a tier with
domains, the join of an origin that started with a whole ledger always counts.

0.5.0 would drop the mark, so it is written only after the switch to rules 3. Until then a join counts as before.

With 1,500 files on nine origins at three sites 60 ms apart, in one run on a busy machine, an append took 4.2 s with all well, and 4.0 s just after
the replacement, with 344 copies still missing.

## What stays as it was

A file that has lost a copy has two until repair reaches it, with or without a join, and the status says so. In a tier of three, forgetting
the dead origin first lowers the copies to two, so the join that follows raises them and is counted. The manual has the join first.

## `cluster forget` needed a second try

A command sends the revision of the seat that it saw, so that a request that arrives late can't reverse a later decision. After a
join the tier moves its votes, which raised the dead voter's revision between the command's two calls. The command now also sends the seat's
standing and `returns`. Standings only advance unless `returns` rises, so that pair changes with every operator's decision, and with no
move of a vote. A retry in the command would have had to make the same distinction, and could still lose the race each time.
