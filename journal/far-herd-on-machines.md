# Why a far herd is slower on separate machines

## The question

A far herd took 1.3 floors on one machine, and [1.8 to 2.5 on separate ones](market-day.md). Why, and has
[the site's index](site-cache.md) cured it? One machine can't say, since the difference is what is in question.

The two runs also differed in their work. On one machine all hosts wanted the same large list. On separate ones each wanted its own nine
columns, and the floor was half as long. So there are three suspects: the machines' links, the work, and a fixed delay that a short floor magnifies.

One site of 16 hosts should do, since eight had shown most of it. Plain TCP through the same uplink tells what the links allow.

## The runs

Sixteen empty hosts, each with three cores and 1 Gbit/s, were 80 ms from four origins. Links were tunnels on the machines' own cores, with
an MTU of 60,000, and the kernels used BBR. The table had 120 columns of noise, of 16 MB each. With *own columns*, a host wants nine by Zipf's
law, and the site 50. With *the same*, all want 40. A seventeenth host ran small cold queries. 0.3.0 and 8caf80e1 ran in turn, and every answer
was right.

| Work and uplink | Program | Floor, s | Slowest host, floors | Sent by origins, copies | Small query, over quiet |
|---|---|--:|---|---|---|
| Own columns, 2 Gbit/s | Plain TCP, an equal share on each of 128 connections | 3.2 | 4.03, 2.68, 2.24 | 1.44 to 1.45 | |
| | 0.3.0 | 3.2 | 2.38, 2.80, 2.73 | 1.66 to 1.73 | 1.03, 1.03, 1.25 |
| | 8caf80e1 | 3.0 | 1.77, 1.73, 1.42 | 1.01 to 1.02 | 1.21, 1.08, 1.06 |
| Own columns, 700 Mbit/s | 8caf80e1 | 8.6 | 1.11, 1.32, 1.22 | 1.02 to 1.10 | 1.22, 1.22, 1.41 |
| The same, 700 Mbit/s | 0.3.0 | 7.3 | 1.14, 1.47, 1.33 | 1.30 to 1.38 | 1.65, 2.00, 1.24 |
| | 8caf80e1 | 6.9 | 1.35, 1.45, 1.29 | 1.03 to 1.09 | 0.98, 1.03, 1.01 |

## The answer

**It was the work, and not the machines.** Given one machine's work, 0.3.0 takes one machine's 1.3 floors here too. Given the market's, it takes the
market's 2.4 and more.

The time goes into a tail. Many connections overflow the uplink's queue together, and a few stay slow long after it has emptied. Plain TCP's median
host took 1.05 to 1.2 floors, and its slowest up to 4. Hosts took only 1.1 copies from the 1.7 that origins sent, so a third was lost or cancelled. A tail of
seconds hardly shows beside a floor of 7 s, and doubles one of 3 s.

**It is about two thirds cured.** [Narrow windows](uplink-pacing.md) came with the index, and the origins now send one copy. The goal of 1.25 is
still missed, except in two runs with a long floor. The origins' rate, in quarters of a second, shows what is left:

- The uplink is full after 0.4 s, which is the head check, the metadata and slow start.
- With own columns, the last tenth of the bytes takes 1 to 2 s, at a tenth to a third of the uplink. Nearly all hosts end together, so they seem to wait
  for one host's last claims. We did not trace that.
- With the same columns, the first burst makes every host narrow its windows at once, and the uplink is then half empty for 1.5 s.
