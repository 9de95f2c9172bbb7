"""The figures of each load, from the records of all machines."""

import math
from collections import Counter, defaultdict
from pathlib import Path

from bench.figures import percentile, print_table
from bench.fleet.check import History, Record, read_records

FETCHED = ("chunk_bytes_from_origins", "chunk_bytes_from_peers", "metadata_bytes_fetched")


def _waits(history: History, sent: list[Record]) -> list[dict[str, object]]:
    """A query without a reply was on a machine that lost power. A refusal waits for ever."""
    rows = []
    for (load, kind), count in Counter((query["load"], query["kind"]) for query in sent).items():
        replies = [r for r in history.replies if (r["load"], r["kind"]) == (load, kind)]
        waits = [r["time"] - r["sent"] if "rows" in r else math.inf for r in replies] or [math.nan]
        failures = Counter(r.get("reason", r.get("error")) for r in replies if "rows" not in r)
        rows.append(
            {"load": load, "kind": kind, "sent": count, "cut by a crash": count - len(replies)}
            | {f"p{share} s": percentile(waits, share) for share in (50, 99)}
            | {"max s": max(waits), "refused or failed": dict(failures) or 0}
        )
    return rows


def _costs(history: History, samples: list[Record], load: str) -> dict[str, object]:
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
        for role in {name.split("-")[0] for name in after["nodes"]}:
            spent[f"{role} tx"].append(after["tx"] - first["tx"])
        for link, count in after["local"].items():
            spent["local"].append(max(0, count - first["local"].get(link, 0)))
    herd = next((r for r in history.replies if (r["load"], r["kind"]) == (load, "herd")), None)
    hours = range(*herd["hours"]) if herd else ()
    herd_bytes = sum(history.files[herd["table"], hour]["herd_bytes"] for hour in hours if herd)
    origin_bytes = sum(spent["origin sent_bytes"])
    row: dict[str, object] = {
        "load": load,
        "herd MB": herd_bytes / 1e6,
        "origins counted": len(spent["origin requests"]),
        "origin requests": int(sum(spent["origin requests"])),
        "forwarded": int(sum(spent["origin announcements_forwarded"])),
        "announcements": int(sum(spent["origin announcements"])),
        "origin MB": origin_bytes / 1e6,
        "origin copies": origin_bytes / herd_bytes if herd_bytes else None,
        # With handshakes, headers and the origins' traffic among themselves.
        "at their interfaces, MB": sum(spent["origin tx"]) / 1e6,
        "hosts got MB": sum(sum(spent[f"host {counter}"]) for counter in FETCHED) / 1e6,
        "their machines sent MB": sum(spent["host tx"]) / 1e6,
        "within machines MB": sum(spent["local"]) / 1e6,
    }
    for role in ("host", "origin", "catalog"):
        row[f"{role} CPU s, p50"] = percentile(spent[f"{role} cpu_s"] or [math.nan], 50)
        row[f"{role} MB, max"] = max(spent[f"{role} memory"], default=None)
    return row


def report(folders: list[Path]) -> bool:
    """Prints the figures, and returns whether every promise held."""
    history = History(folders)
    sent = read_records(folders, "queries")
    samples = read_records(folders, "samples")
    print_table(_waits(history, sent))
    print_table([_costs(history, samples, load) for load in Counter(q["load"] for q in sent)])

    transfers = defaultdict(list)
    for each in read_records(folders, "transfers"):
        transfers[each["by"], each["start"], each["bytes"]].append(each["seconds"])
    seeds = read_records(folders, "seeds")
    for (by, start, size), seconds in transfers.items():
        spread = ", ".join(f"p{p} {percentile(seconds, p):.2f} s" for p in (50, 99, 100))
        if seeded := sum(seed["sent"] for seed in seeds if seed["start"] == start):
            spread += f"; the seeds sent {seeded / size:.1f} copies"
        print(f"{size / 1e6:.1f} MB to each of {len(seconds)} machines by {by}: {spread}")
    verified: Counter[str] = Counter()
    for record in read_records(folders, "verifications"):
        verified.update({k: v for k, v in record["reply"].items() if isinstance(v, int)}, hosts=1)
    print(f"Read back from the hosts' disks: {dict(verified)}")

    violations = list(history.violations())
    answers = sum("rows" in reply for reply in history.replies)
    print(f"{answers} answers, {len(history.commits)} commits, {len(violations)} violations")
    print(*violations[:10], sep="\n")
    return not violations
