"""Simulates placement by file, by group and by copysets, for journal/copysets.md.

Every scheme puts a file's three copies in three domains. `python -m bench.copysets` prints a table
for each shape of tier.
"""

import math
from collections.abc import Callable
from functools import partial

import numpy as np
from numpy.typing import NDArray

FILES = 400_000
Origins = NDArray[np.int64]
# From the number of origins and of domains to each file's three origins. Origin i is in domain
# i % domains.
Scheme = Callable[[int, int], Origins]


def draws(keys: int, origins: int) -> NDArray[np.float64]:
    """An origin's draws do not depend on which others there are."""
    return np.stack([np.random.default_rng(i).random(keys) for i in range(origins)], axis=1)


def rendezvous(groups: int, origins: int, domains: int) -> Origins:
    """Files are hashed to groups, and each group goes to its best origins in three domains."""
    scores = draws(groups, origins)
    best = np.stack([d + domains * scores[:, d::domains].argmax(1) for d in range(domains)], axis=1)
    order = np.take_along_axis(scores, best, 1).argsort(1)
    return np.take_along_axis(best, order[:, -3:], 1)[np.arange(FILES) % groups]


def copysets(rounds: int, origins: int, domains: int) -> Origins:
    """Each round shuffles each domain, deals the origins in turn, and takes them in threes."""
    sets = []
    for scores in draws(rounds, origins):
        shuffled = [d + domains * scores[d::domains].argsort() for d in range(domains)]
        dealt = [shuffled[i % domains][i // domains] for i in range(origins)]
        sets += [[dealt[(i + k) % origins] for k in range(3)] for i in range(0, origins, 3)]
    return np.array(sets)[np.arange(FILES) % len(sets)]


def row(name: str, scheme: Scheme, origins: int, domains: int) -> str:
    placed = np.sort(scheme(origins, domains))
    sets = np.unique(placed, axis=0)
    held = np.bincount(placed.ravel())
    grown = scheme(origins + domains, domains)
    moved = (grown[:, :, None] != placed[:, None, :]).all(2).mean()
    # Origin 0 is lost, and each of its files is read in equal parts from its other two holders.
    partners = np.bincount(placed[(placed == 0).any(1)].ravel())[1:]
    busiest_source = partners.max() / partners.sum()
    fatal = len(sets) / math.comb(origins, 3)
    return (
        f"| {name} | {fatal:.1%} | {1 / len(sets):.3%} | {held.max() / held.mean():.2f} | "
        f"{np.count_nonzero(partners)} | {busiest_source:.1%} | {moved:.0%} |"
    )


def main() -> None:
    schemes: dict[str, Scheme] = {"By file": partial(rendezvous, FILES)}
    schemes |= {f"{n:,} groups": partial(rendezvous, n) for n in (1024, 256)}
    schemes |= {f"Copysets, rounds: {n}": partial(copysets, n) for n in (16, 4, 1)}
    for origins, domains in ((48, 3), (21, 7)):
        least = domains / (origins + domains)
        print(f"\n{origins} origins in {domains} domains. Growing must move {least:.0%}.\n")
        print(
            "| Scheme | Threes that lose data | Files lost then | Fullest over the mean | Sources "
            "of a repair | Busiest one's share | Moved by one more origin in each domain |"
        )
        print("|---" * 7 + "|")
        for name, scheme in schemes.items():
            print(row(name, scheme, origins, domains))


if __name__ == "__main__":
    main()
