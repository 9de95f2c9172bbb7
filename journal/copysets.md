# Copysets

## The question

With each file placed by its own hash, any three origins in three domains share some files. Copysets allow only a few
threes. Does that make the loss of three origins much less likely to lose data, and what does it cost in repair?

`python -m bench.copysets` places 400,000 files in three ways. Groups hash each file to a group, and place the group as a
file is placed now. Copysets shuffle the origins some number of times, and cut each shuffle into threes.

48 origins at three sites. One more origin at each must move 6%.

| Scheme | Threes that lose data | Files lost then | Fullest over the mean | Sources of a repair | Busiest one's share | Moved |
|---|---|---|---|---|---|---|
| **By file** | 23.7% | 0.024% | 1.01 | 32 | 3.3% | 6% |
| 1,024 groups | 5.2% | 0.11% | 1.28 | 32 | 8.3% | 5% |
| 256 groups | 1.4% | 0.41% | 1.81 | 23 | 10.0% | 5% |
| Copysets, 16 rounds | 1.4% | 0.41% | 1.00 | 19 | 12.5% | 94% |
| Copysets, 4 rounds | 0.4% | 1.6% | 1.00 | 5 | 25.0% | 95% |
| Copysets, 1 round | 0.1% | 6.3% | 1.00 | 2 | 50.0% | 94% |

21 origins in seven racks. One more in each must move 25%.

| Scheme | Threes that lose data | Files lost then | Fullest over the mean | Sources of a repair | Busiest one's share | Moved |
|---|---|---|---|---|---|---|
| **By file** | 71.1% | 0.11% | 1.01 | 18 | 5.6% | 25% |
| 1,024 groups | 47.2% | 0.16% | 1.14 | 18 | 7.4% | 25% |
| 256 groups | 16.7% | 0.45% | 1.34 | 18 | 8.2% | 25% |
| Copysets, 16 rounds | 6.5% | 1.2% | 1.00 | 11 | 12.5% | 89% |
| Copysets, 4 rounds | 2.0% | 3.7% | 1.00 | 6 | 25.0% | 88% |
| Copysets, 1 round | 0.5% | 14.3% | 1.00 | 2 | 50.0% | 89% |

## What it shows

**For three origins lost at one moment, yes.** Sixteen rounds make a loss 17 times less likely on 48 origins, and 17 times
as large. The expected number of lost files is the same under every scheme. Since one lost file refuses every query of its
whole table, rare and large is the better kind.

**For three that fail apart, no.** The second and the third must fail before the first is repaired, so the risk is the
share of fatal threes times the square of the repair's length. If the busiest source sets that length, 16 rounds take 3.8
times as long, and the risk is 0.85 of today's. Four rounds take 7.6 times as long, for a risk of about 1. This is
arithmetic from the table, not a run.

**Failures at one moment mostly share a rack or a site,** and [domains](failure-domains.md) already make those harmless.
They alone cut the fatal threes on 48 origins from 100% to 24%.

**Neither cheap form is fit to ship.** Groups that are few enough to matter fill the fullest disk 1.3 to 1.8 times the mean.
Copysets that each node computes for itself move nearly everything when an origin joins, and need equal disks. A map that
is kept in the catalog and changed bit by bit would cure both. A large publish would also come from fewer origins.

## Decision

Files are still placed one by one. A recorded map is worth building if a tier can lose several machines at once across its
domains, as through one batch of disks or a shared supply of power.

## Wrong guess

The first run had 20 origins, and showed copysets filling one disk 1.4 to 1.9 times the mean. Twenty does not divide by
three, and the last set of each round used an origin twice.
