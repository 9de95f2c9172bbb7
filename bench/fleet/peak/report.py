"""The figures of each scene, and the check of every answer."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import numpy.typing as npt

from bench.figures import print_table
from bench.fleet.check import EXCUSES, History, Record, read_records
from bench.fleet.peak.live_check import LiveHistory
from bench.fleet.peak.script import Place, Script
from bench.fleet.waits import wait_s

Row = dict[str, object]
IN_TIME_S = 1


def _summary(waits: npt.ArrayLike) -> Row:
    values = np.asarray(waits, np.float64)
    p50, p99, most = np.quantile(values, [0.5, 0.99, 1], method="inverted_cdf").tolist()
    return {"count": len(values), "p50 s": p50, "p99 s": p99, "max s": most}


def _groups(places: dict[str, Place]) -> dict[str, set[str]]:
    """The machines beside origins, and those at sites with only hosts."""
    centres = {place.site for place in places.values() if place.role == "origin"}
    near = {address for address, place in places.items() if place.site in centres}
    return {"all": set(places), "near": near, "far": set(places) - near}


def _new_rows(
    live: LiveHistory, script: Script, start: float, groups: dict[str, set[str]]
) -> Iterator[Row]:
    each = [(one.machine, np.array(live.waits(one))) for one in live.subscriptions]
    waits = {
        name: np.hstack([np.empty((2, 0)), *(of for machine, of in each if machine in machines)])
        for name, machines in groups.items()
    }
    waits["the feed"] = np.array([(w["due"], w["time"] - w["due"]) for w in live.writes]).T
    for scene in script.scenes:
        at = start + scene.start_s
        for name, (due, seconds) in waits.items():
            if len(own := seconds[(at <= due) & (due < at + scene.seconds)]):
                late = {f"% over {IN_TIME_S} s": float((own > IN_TIME_S).mean() * 100)}
                yield {"scene": scene.name, "seen by": name, **_summary(own), **late}


def _first_answers(live: LiveHistory, places: dict[str, Place], start: float) -> Iterator[Row]:
    waits = defaultdict(list)
    for each in live.subscriptions:
        place = places[each.machine]
        key = int(each.began - start) // 10 * 10, "the wave" if place.wave else place.site
        waits[key].append(each.first_answer_s())
    for (second, hosts), seconds in sorted(waits.items()):
        yield {"from second": second, "hosts": hosts, **_summary(seconds)}


def _queries(history: History, script: Script, groups: dict[str, set[str]]) -> Iterator[Row]:
    replies = defaultdict(list)
    for reply in history.replies:
        if history.fault_of(reply["machine"], reply["sent"], reply["time"]) not in EXCUSES:
            replies[reply["kind"], reply["load"]].append(reply)
    for kind in ("herd", "steady"):
        for scene in script.scenes:
            for name, machines in groups.items():
                if own := [r for r in replies[kind, scene.name] if r["machine"] in machines]:
                    parts: Counter[str] = Counter()
                    for reply in own:
                        parts.update(reply["stats"]["time"])
                    most = ", ".join(f"{k} {s / len(own):.2f}" for k, s in parts.most_common(3))
                    what = {"kind": kind, "scene": scene.name, "hosts": name}
                    yield {**what, **_summary([wait_s(r) for r in own]), "mean s in": most}


def _costs(meters: list[Record], script: Script, places: dict[str, Place]) -> Iterator[Row]:
    """Of the machines that were metered at both ends of a scene."""
    before: dict[tuple[str, str], Record] = {}
    spent = defaultdict(list)
    for meter in meters:
        key = meter["scene"], meter["machine"]
        if meter["moment"] == "before":
            before[key] = meter
        elif meter["nodes"] or places[meter["machine"]].role == "publisher":
            seconds, first = meter["time"] - before[key]["time"], before[key]["counts"]
            rates = {k: (n - first.get(k, 0)) / seconds for k, n in meter["counts"].items()}
            spent[meter["scene"], places[meter["machine"]].role].append(meter | rates)
    for role in ("host", "origin", "catalog", "publisher"):
        for scene in script.scenes:
            if own := spent[scene.name, role]:
                nodes = sum(each["nodes"] for each in own)
                busy = [each["busy_s"] / each["cores"] for each in own]
                yield {
                    "role": role,
                    "scene": scene.name,
                    "nodes": nodes,
                    "cores each": sum(each["cpu_s"] for each in own) / max(nodes, 1),
                    "most": max(each["cpu_s"] / max(each["nodes"], 1) for each in own),
                    "machines busy": float(np.mean(busy)),
                    "busiest": max(busy),
                    "least free GB": min(each["free_bytes"] for each in own) / 1e9,
                    "hosts' requests/s": sum(each.get("requests", 0.0) for each in own),
                    "MB/s to hosts": sum(each.get("sent_bytes", 0.0) for each in own) / 1e6,
                }


def report(folders: list[Path], script: Script, places: dict[str, Place]) -> bool:
    """Prints the figures, and returns whether every promise held."""
    history = History(folders)
    live = LiveHistory(folders, script.feeds.channels, script.seconds)
    start, groups = read_records(folders, "days")[-1]["start"], _groups(places)
    tables = {
        "From a write to its confirmation and answers": _new_rows(live, script, start, groups),
        "Until a subscriber's first answer": _first_answers(live, places, start),
        "Herds, and queries of history": _queries(history, script, groups),
        "Costs": _costs(read_records(folders, "meters"), script, places),
    }
    for title, rows in tables.items():
        print(f"\n{title}\n")
        print_table(list(rows))
    violations = [*live.violations(), *history.violations()]
    violations += [
        f"a healthy host refused a subscriber: {refusal}"
        for refusal in read_records(folders, "refusals")
        if history.fault_of(refusal["machine"], refusal["sent"], refusal["time"]) not in EXCUSES
    ]
    updates = sum(len(each.times) for each in live.subscriptions)
    print(f"\n{len(live.writes)} writes, {len(live.corrections)} corrections, {updates} updates")
    print(f"{len(history.answers)} other answers, {len(violations)} violations")
    for kind, count in Counter(each.split(":")[0][:60] for each in violations).most_common(10):
        print(count, "like", next(each for each in violations if each.startswith(kind)))
    return not violations
