"""The figures of each load, from the records of all machines."""

import math
import statistics
from collections import Counter, defaultdict
from collections.abc import Mapping, Sequence
from pathlib import Path

from bench.figures import percentile, print_table
from bench.fleet.check import History, Record, read_records
from bench.fleet.phases import PARTS, phase_rows, spending_rows
from bench.fleet.targets import targets
from bench.fleet.waits import Groups, group, wait_at

Row = dict[str, object]

FETCHED = ("chunk_bytes_from_origins", "chunk_bytes_from_peers", "metadata_bytes_fetched")


def _print(title: str, rows: Sequence[Mapping[str, object]]) -> None:
    if rows:
        print(f"\n{title}\n")
        print_table(rows)


def _waits(groups: Groups) -> list[Row]:
    rows: list[Row] = []
    for (load, kind), replies in groups.items():
        failures = Counter(r.get("reason", r.get("error")) for r in replies if "versions" not in r)
        needed, fetched = (
            sum(reply["stats"].get(key, 0) for reply in replies)
            for key in ("bytes_needed", "bytes_fetched")
        )
        rows.append(
            {"load": load, "kind": kind, "replies": len(replies)}
            | {f"p{share} s": wait_at(replies, share) for share in (50, 99)}
            | {"max s": wait_at(replies, 100), "share fetched": fetched / needed if needed else 0}
            | {"refused or failed": dict(failures) or 0}
        )
    return rows


def _herds(history: History, groups: Groups) -> list[Row]:
    """Where each herd's time went. One that came before its commit had nothing to fetch."""
    rows: list[Row] = []
    for (load, kind), replies in groups.items():
        answers = [reply for reply in replies if "rows" in reply]
        if kind == "herd" and answers:
            times = [answer["stats"]["time"] for answer in answers]
            early = sum(answer["rows"][0][0] == 0 for answer in answers)
            sent = [answer["sent"] for answer in answers]
            hours, table = range(*answers[0]["hours"]), answers[0]["tables"][0]
            size = sum(history.files[table, hour]["herd_bytes"] for hour in hours)
            rows.append(
                {"load": load, "MB": size / 1e6, "came over s": max(sent) - min(sent)}
                | {"before the commit": early}
                | {f"{p} s": statistics.fmean(each.get(p, 0) for each in times) for p in PARTS}
            )
    return rows


def _spent(samples: list[Record], load: str) -> dict[str, list[float]]:
    """Counts the nodes that ran from the load's start to its end."""
    before = {s["machine"]: s for s in samples if (s["load"], s["moment"]) == (load, "before")}
    spent: dict[str, list[float]] = defaultdict(list)
    for after in (s for s in samples if (s["load"], s["moment"]) == (load, "after")):
        first = before.get(after["machine"], after)
        for name, node in after["nodes"].items():
            role, old = name.split("-")[0], first["nodes"].get(name)
            if first is not after and old and old["pid"] == node["pid"]:
                for key in node:
                    spent[f"{role} {key}"].append(node[key] - old[key])
                spent[f"{role} memory"].append(node["peak_memory_bytes"] / 1e6)
                if "disk_budget" in old:  # A host of Lacuna, and not of libtorrent.
                    spent["fullness"].append(old["disk_bytes"] / old["disk_budget"])
        ticks = {
            key: count - first["processors"][key] for key, count in after["processors"].items()
        }
        for role in {name.split("-")[0] for name in after["nodes"]}:
            spent[f"{role} tx"].append(after["tx"] - first["tx"])
            if whole := sum(ticks.values()):
                spent[f"{role} busy"].append(1 - (ticks["idle"] + ticks["iowait"]) / whole)
                spent[f"{role} stolen"].append(ticks["stolen"] / whole)
        for link, count in after["local"].items():
            spent["local"].append(max(0, count - first["local"].get(link, 0)))
    return spent


def _median(values: list[float]) -> float:
    return percentile(values or [math.nan], 50)


def _traffic(load: str, spent: dict[str, list[float]]) -> Row:
    return {
        "load": load,
        "origins": len(spent["origin requests"]),
        "their requests": int(sum(spent["origin requests"])),
        "announcements": int(sum(spent["origin announcements"])),
        "forwarded": int(sum(spent["origin announcements_forwarded"])),
        "origins sent MB": sum(spent["origin sent_bytes"]) / 1e6,
        "the busiest": max(spent["origin sent_bytes"], default=0) / 1e6,
        # With handshakes, headers and the origins' traffic among themselves.
        "at their interfaces": sum(spent["origin tx"]) / 1e6,
        "hosts": len(spent["fullness"]),
        "hosts got MB": sum(sum(spent[f"host {counter}"]) for counter in FETCHED) / 1e6,
        "ahead": sum(spent["host bytes_fetched_ahead"]) / 1e6,
        "within machines": sum(spent["local"]) / 1e6,
        "evicted": sum(spent["host chunk_bytes_evicted"]) / 1e6,
        "budget used before, p50": _median(spent["fullness"]),
        "workers lost": int(sum(spent["host queries_restarted"])),
    }


def _resources(load: str, spent: dict[str, list[float]]) -> Row:
    row: Row = {"load": load}
    for role in ("host", "origin", "catalog"):
        row[f"{role} CPU s, p50"] = _median(spent[f"{role} cpu_s"])
        row[f"{role} max"] = max(spent[f"{role} cpu_s"], default=None)
        row[f"{role} MB, max"] = max(spent[f"{role} memory"], default=None)
    for role in ("host", "origin"):
        row[f"{role} machines busy, p50"] = _median(spent[f"{role} busy"])
        row[f"{role} stolen"] = _median(spent[f"{role} stolen"])
    return row


def _events(history: History, folders: list[Path]) -> list[Row]:
    """How many of a herd's queries each rewrite and each fault met."""
    ends = {(r["host"], r["sent"]): r["time"] for r in history.replies}
    herd = [query for query in history.queries if query["kind"] == "herd"]

    def running(at: float, machines: list[str] | None = None) -> int:
        return sum(
            query["sent"] < at < ends.get((query["host"], query["sent"]), math.inf)
            for query in herd
            if machines is None or query["machine"] in machines
        )

    rows: list[Row] = [
        {"event": f"{c['command']} {c['token'].split('-')[0]}", "seconds": c["time"] - c["sent"]}
        | {"machines": None, "herd queries running": running(c["time"])}
        for c in history.commits
        if not range(*c["added"])
    ]
    for fault in read_records(folders, "faults"):
        met = running(fault["from"], None if fault["kind"] == "loss" else fault["machines"])
        rows.append(
            {"event": fault["kind"], "seconds": fault["until"] - fault["from"]}
            | {"machines": len(fault["machines"]), "herd queries running": met}
        )
    return rows


def _print_transfers(folders: list[Path]) -> None:
    transfers = defaultdict(list)
    for each in read_records(folders, "transfers"):
        transfers[each["by"], each["start"]].append(each)
    seeds = read_records(folders, "seeds")
    for (by, start), records in transfers.items():
        seconds, size = [each["seconds"] for each in records], max(r["bytes"] for r in records)
        spread = ", ".join(f"p{p} {percentile(seconds, p):.2f} s" for p in (50, 99, 100))
        if seeded := sum(seed["sent"] for seed in seeds if seed["start"] == start):
            spread += f"; the seeds sent {seeded / size:.1f} copies"
        print(f"Up to {size / 1e6:.1f} MB to each of {len(seconds)} machines by {by}: {spread}")
    for upload in read_records(folders, "uploads"):
        print(f"The upload of {upload['load']} took {upload['seconds']:.1f} s")


def _print_coverage(history: History) -> None:
    sizes: Counter[str] = Counter()
    for (table, _), file in history.files.items():
        sizes[table] += file["bytes"]
    print("Source files:", ", ".join(f"{name} {size / 1e9:.1f} GB" for name, size in sizes.items()))
    verified: Counter[str] = Counter()
    for record in history.verifications:
        verified.update({k: v for k, v in record["reply"].items() if isinstance(v, int)}, hosts=1)
    print(f"Read back from the hosts' disks: {dict(verified)}")
    print(f"Answers by shape: {dict(Counter(answer['shape'] for answer in history.answers))}")
    print(f"Queries that a crash cut short: {len(history.unanswered())}")
    print(f"Queries to hosts that were surely cut off: {len(list(history.cut_off()))}")


def report(folders: list[Path]) -> bool:
    """Prints the figures, and returns whether every promise held."""
    history = History(folders)
    groups = group(history)
    samples = read_records(folders, "samples")
    spent = {load: _spent(samples, load) for load in Counter(s["load"] for s in samples)}
    _print("Waits", _waits(groups))
    _print("Herds, and the mean parts of their waits", _herds(history, groups))
    for (load, _), replies in groups.items():
        if traced := [reply for reply in replies if "rows" in reply and reply.get("progress")]:
            _print("When hosts had ended each phase, in seconds", phase_rows(load, traced))
            _print("What they waited for", spending_rows(load, traced))
    _print("Traffic", [_traffic(*each) for each in spent.items()])
    _print("Processors and memory", [_resources(*each) for each in spent.items()])
    _print("Rewrites and faults", _events(history, folders))
    _print("Targets", targets(groups))
    print()
    _print_transfers(folders)
    _print_coverage(history)

    violations = list(history.violations())
    commits = len({tuple(commit["together"]) for commit in history.commits})
    print(f"{len(history.answers)} answers, {commits} commits, {len(violations)} violations")
    print(*violations[:10], sep="\n")
    return not violations
