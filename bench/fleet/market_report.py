"""Checks and sums up rounds of a market's day. Exits with 1 if a promise was broken."""

import argparse
import sys
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path

from bench.figures import percentile, print_table
from bench.fleet import market_day as day
from bench.fleet.check import History, Record, read_records
from bench.fleet.script import TICKS
from bench.fleet.waits import wait_at, wait_s

Row = dict[str, object]


@dataclass(frozen=True)
class Sites:
    market: day.Market
    link_mbit: float
    uplink_mbit: float

    def split(self, records: Iterable[Record]) -> dict[str, list[Record]]:
        by_site: dict[str, list[Record]] = {site: [] for site in self.market.sites.values()}
        for record in records:
            by_site[self.market.sites[record["machine"]]].append(record)
        return {site: own for site, own in by_site.items() if own}

    def floors(self, records: list[Record], sizes: dict[str, int]) -> list[float]:
        """For each of one site's hosts. Footers count as they were before sealing."""
        wanted = [{"ts", *day.columns_of(record["host"])} for record in records]

        def seconds(columns: set[str], mbit: float) -> float:
            return (self.market.open_bytes[""] + sum(map(sizes.__getitem__, columns))) * 8e-6 / mbit

        shared = seconds(set().union(*wanted), self.uplink_mbit)
        return [max(shared, seconds(columns, self.link_mbit)) for columns in wanted]


def _of_kind(history: History, kind: str) -> list[Record]:
    return [reply for reply in history.replies if reply["kind"] == kind]


def _healthy(history: History, replies: list[Record]) -> list[Record]:
    return [r for r in replies if not history.fault_of(r["machine"], r["sent"], r["time"])]


def _over(waits: list[float], floors: list[float]) -> float:
    return percentile([wait / floor for wait, floor in zip(waits, floors, strict=True)], 99)


def _opens(name: str, history: History, sites: Sites) -> Iterator[Row]:
    commit = [commit for commit in history.commits if commit["table"] == TICKS][-1]
    rolling, panels = (sites.split(_of_kind(history, kind)) for kind in ("rolling", "dashboard"))
    for site, herd in sites.split(_of_kind(history, "herd")).items():
        answers, healthy = [r for r in herd if "rows" in r], _healthy(history, herd)
        needed, fetched = (
            sum(answer["stats"][key] for answer in answers)
            for key in ("bytes_needed", "bytes_fetched")
        )
        yield {
            "round": name,
            "site": site,
            "publish s": commit["time"] - commit["sent"],
            "p50 s": wait_at(healthy, 50),
            "p99 s": wait_at(healthy, 99),
            "from the start, p99 s": percentile([r["time"] - commit["sent"] for r in answers], 99),
            "share fetched": fetched / needed if needed else 0,
            "quiet hours, p99 s": wait_at(rolling.get(site, []), 99),
            "panels, p50 s": wait_at(panels.get(site, []), 50),
        }


def _colds(name: str, history: History, sites: Sites, stored: dict[str, int]) -> Iterator[Row]:
    everyday = sites.split(_healthy(history, _of_kind(history, "everyday")))
    for site, whole in sites.split(_of_kind(history, "herd")).items():
        herd = _healthy(history, whole) or whole
        waits, own = [wait_s(reply) for reply in herd], {reply["host"]: reply for reply in herd}
        moments = defaultdict(list)
        for reply in everyday.get(site, []):
            if reply["host"] in own:
                moments[reply["sent"] > own[reply["host"]]["sent"]].append(reply)
        yield {
            "round": name,
            "site": site,
            "hosts": len(herd),
            "p50 s": percentile(waits, 50),
            "p99 s": percentile(waits, 99),
            "over the stored floor": _over(waits, sites.floors(herd, stored)),
            "over the user's": _over(waits, sites.floors(herd, sites.market.open_bytes)),
            "from origins MB": sum(
                r["stats"].get("bytes_fetched", 0) - r["stats"].get("bytes_from_peers", 0)
                for r in herd
            )
            / 1e6,
        } | {
            f"everyday p{share} {moment}": wait_at(moments[during], share)
            for share in (50, 99)
            for during, moment in ((False, "before"), (True, "during"))
        }


def _torrents(name: str, records: list[Record], sites: Sites) -> Iterator[Row]:
    for site, own in sites.split(records).items():
        waits = [record["seconds"] for record in own]
        yield {"round": name, "site": site, "p50 s": percentile(waits, 50)} | {
            "p99 s": percentile(waits, 99),
            "over the user's floor": _over(waits, sites.floors(own, sites.market.open_bytes)),
        }


def report(rounds: list[Path], sites: Sites) -> bool:
    tables: dict[str, list[Row]] = {"At the open": [], "Cold": [], "libtorrent": []}
    answers, violations = 0, []
    for folder in rounds:
        tables["libtorrent"] += _torrents(folder.name, read_records([folder], "torrents"), sites)
        played, cold = (History([folder / "tier", folder / part]) for part in ("day", "cold"))
        if played.replies:
            tables["At the open"] += _opens(folder.name, played, sites)
        for stored in read_records([folder], "sizes")[:1]:
            tables["Cold"] += _colds(folder.name, cold, sites, stored["sizes"])
        for history in (played, cold):
            answers += len(history.answers)
            violations += [f"{folder.name}: {each}" for each in history.violations()]
    for title, rows in tables.items():
        if rows:
            print(f"\n{title}\n")
            print_table(rows)
    print(f"\n{answers} answers, {len(violations)} violations", *violations[:10], sep="\n")
    return not violations


def main() -> None:
    parser = argparse.ArgumentParser("bench.fleet.market_report", description=__doc__)
    parser.add_argument("rounds", nargs="+", type=Path, help="each with all machines' records")
    parser.add_argument("--market", type=Path, required=True)
    parser.add_argument("--link", type=float, default=1000, help="of a host, in Mbit/s")
    parser.add_argument("--uplink", type=float, default=2000, help="of a site")
    options = parser.parse_args()
    sites = Sites(day.Market(options.market), options.link, options.uplink)
    sys.exit(0 if report(options.rounds, sites) else 1)


if __name__ == "__main__":
    main()
