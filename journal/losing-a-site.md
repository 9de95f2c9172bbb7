# An independent record of losing a site

A tester (a model) that wrote none of the code recorded clients with a recorder and a checker of its own, at `75ea9915`. Three sites
had three origins, a member of etcd, two hosts and a publisher each, in network namespaces 20 ms apart. One site was lost for 30 s in the
middle of an upload and a herd. Other work shared the 32 cores, so the times are upper bounds. With no fault, a publish took about 3 s.

| The site | Had etcd's leader | Refusals at the others | Slowest latest answer | Longest gap between commits | Load |
|---|---|---|---|---|---|
| Is killed | Yes | 0 of 895 | 0.9 s | 3.3 s | 108 |
| Is killed | No | 0 of 1,152 | 0.6 s | 2.7 s | 38 |
| Is cut off | Yes | 0 of 966 | 1.0 s | 3.4 s | 38 |
| Is cut off | No | 0 of 1,248 | 0.2 s | 3.1 s | 108 |
| Loses half its packets, twice | Yes | 0 of 1,906 | 1.0 s | 5.0 s | 26 to 38 |
| Loses half its packets | No | 0 of 1,235 | 0.9 s | 2.6 s | 26 |
| Returns on old disks | Yes | 0 of 952 | 1.0 s | 2.9 s | 26 |
| Returns on empty disks | Yes | 0 of 942 | 1.0 s | 3.9 s | 26 |
| Is cut off, 80 ms away | Yes | 0 of 388 | 1.4 s | 8.0 s | 34 |
| Loses half its packets, in 39 rounds of 16 s at 10 ms | Yes | 0 | 1.3 s | **13.6 s** | 38 to 109 |

No answer was wrong, old or lost, and a site that was cut off refused every latest query. The goals are 3 s for answers and 10 s for
commits, so the last row misses one, in three rounds.

## Finds

| Find | Outcome |
|---|---|
| `cluster forget` of a silent second site failed after 20 s, though it took effect | Fixed, and seen so by the tester |
| Losing the site with most origins made each publish take 14 to 33 s | [Fixed](wellness.md#what-failed): 0.5 to 1.2 s, apart from a wait of 5 s at some commands' start |
| After lost pages were mended, the status denied any protection until old versions expired | Fixed, and seen so |
| A leader that stalled all reads was never asked to hand over | [Changed](stalls.md). The rounds have not been repeated. |
| Repair took no notice of `capacity`, and the status none of a site's full disks | Fixed, with tests |
| One commit can wait 16 s inside a sound origin while a site is lossy | Open, and not traced |

The record has no loss of power, no tier of over 20 origins and no separate machines.
