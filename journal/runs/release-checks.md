# The checks of release 0.3.0

Each check ran once on each commit that is named, and none failed. They shared 32 virtual cores with builds and tests, at a load
average of up to 180. The checker's probe counted no stall, so it excused nothing for that.

## The history checker

Each run had 10 hosts and 240 s of faults, as in `make torture ARGS="--seed 94001 --hosts 10 --far-hosts 5 --seconds 240"`.
An answer counts if its version was judged.

| Seed | Setting | Commit | Faults | Answers |
|---|---|---|---|---|
| 94001 | Five far hosts | 3c4d17b8 | 258 | 14,292 |
| 95001 | Five far hosts | 3c4d17b8 | 227 | 14,101 |
| 95002 | `LACUNA_SCALE=8` | 3c4d17b8 | 244 | 16,193 |
| 94001 | Five far hosts | e4900331 | 253 | 14,029 |
| 95001 | Five far hosts | e4900331 | 236 | 12,692 |
| 95002 | `LACUNA_SCALE=8` | e4900331 | 227 | 14,398 |
| 94001 | Five far hosts | a72b0f06 | 294 | 18,699 |

Seed 94001 had failed before 0.2.0, when etcd's leader probably had a lossy link. A seed does not fix the timing, so these runs
need not have met that case.

## The others, at e4900331

| Command | Result |
|---|---|
| `python -m torture.upgrade OLD`, with the program of 0.2.0 (4b03eac) | 14 restarts and 14,018 answers. It also passed at a41d96d3. |
| `make power-cuts` | 400 seeds of each of four parts, in 25 minutes. 340,794 cuts of the mirror, 262,543 of its records, 403,751 of an origin and 652,722 of a chain. |
| `make model` | All 31 tests, in 29 minutes |
| `make demo` | Ran to its end |

Fixes of publishing, drops, pins, commit times and the engine landed after e4900331. Seed 94001 with five far hosts, the upgrade
and the demo passed again at 2e6a77bf, which has the last change of code. The other seeds, the power cuts and the model did not run on it.
