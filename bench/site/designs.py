"""Counts what three designs of a site's cache would move and store, on one trace of history.

It is a model with no time in it: each query ends before the next begins, and no mirror is full.
Half way through, half of the hosts are replaced by empty ones. journal/site-cache.md has results.
"""

import argparse
import random
from collections import defaultdict

from bench.figures import print_table
from harness.draws import zipf

HOURS, COLUMNS = 2000, 40
SPANS_HOURS = (4, 8, 1, 24, 2, 48)
QUERIES_A_HOST = 8
NEIGHBOURS = 64
DESIGNS = ("ask neighbours", "home host", "index")


def play(design: str, hosts: int, seed: int) -> dict[str, object]:
    draw = random.Random(seed)
    links = [set(draw.sample(range(hosts), min(hosts, NEIGHBOURS))) for _ in range(hosts)]
    holders, needers = defaultdict[int, set[int]](set), defaultdict[int, set[int]](set)
    crossed = passed = needed = 0
    for turn in range(hosts * QUERIES_A_HOST):
        if turn == hosts * QUERIES_A_HOST // 2:
            for some in (*holders.values(), *needers.values()):
                some -= {host for host in some if host % 2}
        host, span = draw.randrange(hosts), zipf(draw, SPANS_HOURS)
        first = zipf(draw, range(HOURS - span))
        columns = {zipf(draw, range(COLUMNS)) for _ in range(3)}
        for piece in (hour * COLUMNS + c for hour in range(first, first + span) for c in columns):
            needed += host not in needers[piece]
            needers[piece].add(host)
            have = holders[piece]
            if host in have:
                continue
            if design == "home host":
                home = random.Random(piece).randrange(hosts)
                crossed += home not in have
                passed += home != host
                have.add(home)
            else:
                found = bool(have) if design == "index" else not have.isdisjoint(links[host])
                crossed += not found
                passed += found
            have.add(host)
    return {
        "hosts": hosts,
        "design": design,
        "copies crossing": crossed / len(needers),
        "local over needed": passed / needed,
        "stored over needed": sum(map(len, holders.values())) / sum(map(len, needers.values())),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hosts", nargs="+", type=int, default=[8, 300, 3000])
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    print_table([play(design, n, options.seed) for n in options.hosts for design in DESIGNS])


if __name__ == "__main__":
    main()
