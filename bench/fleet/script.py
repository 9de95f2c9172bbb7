"""A day's script: the tables, the steady load and the scenes. day.toml explains each key."""

import tomllib
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from bench.fleet import totals

TICKS, QUOTES = "ticks", "quotes"
KINDS = ("steady", "fill", "restart", "publish", "floor", "audit")


@dataclass(frozen=True)
class Files:
    count: int
    row_groups: int
    rows: int

    def shape(self, table: str, lean: bool = False) -> list[str]:
        """Options of `lacuna generate`. A lean file is large only in the herd's columns."""
        if table == QUOTES:
            return ["--row-groups=1", f"--rows={self.rows}", "--columns=41", "--seed=2"]
        large = [f"--large-columns=ts,{','.join(totals.SIGNALS)}"] if lean else []
        return [f"--row-groups={self.row_groups}", f"--rows={self.rows}", *large]


@dataclass(frozen=True)
class Scene:
    name: str
    kind: str
    seconds: float
    start_s: float  # From the start of the day.
    hours: range  # Those that it publishes. If none, this starts after the last that were.
    hosts: int | None = None
    settings: dict[str, Any] = field(default_factory=dict)
    commit_at: float = 0
    herd_at: float | None = None
    herd_over: float = 0
    spread: bool = False
    compact_at: float | None = None
    resort_at: float | None = None

    @property
    def resorted(self) -> range:
        return self.hours[: len(self.hours) // 3]

    @property
    def compacted(self) -> range:
        return self.hours[-max(2, len(self.hours) // 3) :]


@dataclass(frozen=True)
class Script:
    history: Files
    publish: Files
    steady: float
    warm: float
    warm_hosts: int
    fill_hours: int
    scenes: list[Scene]

    @property
    def old_hours(self) -> range:
        return range(self.history.count)


def read_script(path: Path) -> Script:
    written = tomllib.loads(path.read_text())
    history, publish = Files(**written.pop("history")), Files(**written.pop("publish"))
    scenes: list[Scene] = []
    start_s, hour = 0.0, written.pop("first_hour", history.count)
    for keys in written.pop("scene"):
        if keys["kind"] not in KINDS:
            raise ValueError(f"{path}: the kind {keys['kind']!r} is none of {', '.join(KINDS)}")
        hours = range(hour, hour + (publish.count if keys["kind"] == "publish" else 0))
        scenes.append(Scene(start_s=start_s, hours=hours, **keys))
        start_s, hour = start_s + keys["seconds"], hours.stop
    if len({scene.name for scene in scenes}) < len(scenes):
        raise ValueError(f"{path}: two scenes have the same name")
    return Script(history, publish, scenes=scenes, **written)
