"""The ratios that a day is judged by. They go by the names of day.toml's scenes."""

from bench.fleet.waits import WARM_BESIDE, WARM_WITHIN, Groups, wait_at

# Machines differ in speed, and a larger herd has more of the slow ones.
SMALL = "herd, on the small herd's hosts"
# The measure, its scenes and kind of query, those of what it is compared with, and its limit.
TARGETS = [
    ("Cold herd over the small one", "cold", "herd", "small", "herd", 1.15),
    ("The same, on the small herd's hosts alone", "cold", SMALL, "small", "herd", None),
    ("Spread herd over the cold one", "spread", "herd", "cold", "herd", 0.4),
    ("Steady queries over peers off", "peers-on", "steady", "peers-off", "steady", 1.1),
    ("Warm queries beside a cold herd over quiet", "cold", WARM_BESIDE, "peers-on", "warm", 3.0),
    ("Warm queries within a cold herd over quiet", "cold", WARM_WITHIN, "peers-on", "warm", 3.0),
]


def targets(groups: Groups) -> list[dict[str, object]]:
    """Scenes whose names begin alike are pooled."""
    small = {
        reply["host"]
        for (load, kind), replies in groups.items()
        for reply in replies
        if load.startswith("small") and kind == "herd"
    }
    groups = groups | {
        (load, SMALL): [reply for reply in replies if reply["host"] in small]
        for (load, kind), replies in groups.items()
        if kind == "herd"
    }

    def p99(scenes: str, wanted: str) -> float:
        pooled = [
            reply
            for (load, kind), replies in groups.items()
            for reply in replies
            if load.startswith(scenes) and kind == wanted
        ]
        return wait_at(pooled, 99)

    rows: list[dict[str, object]] = []
    for measure, scenes, kind, other_scenes, other_kind, limit in TARGETS:
        found, other = p99(scenes, kind), p99(other_scenes, other_kind)
        if found > 0 and other > 0:
            figures = {"p99 s": found, "over": other, "ratio": found / other, "target": limit}
            rows.append({"measure": measure, **figures})
    return rows
