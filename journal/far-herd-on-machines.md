# Why a far herd is slower on separate machines

## The question

A far herd took 1.3 floors on one machine, and [1.8 to 2.5 on separate ones](market-day.md). Why, and has
[the site's index](site-cache.md) cured it? One machine can't say, since the difference is what is in question.

The two runs also differed in their work. On one machine all hosts wanted the same large list. On separate ones each wanted its own nine
columns, and the floor was half as long. So there are three suspects: the machines' links, the work, and a fixed delay that a short floor magnifies.

One site of 16 hosts should do, since eight had shown most of it. Plain TCP through the same uplink tells what the links allow.
