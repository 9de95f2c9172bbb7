"""The day's machines, load and scenes. day.toml explains each key."""

import tomllib
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from bench.fleet.script import Files


@dataclass(frozen=True)
class Place:
    """What one machine runs, and where it stands."""

    role: str
    site: str
    rack: str | None = None
    hosts: int = 1
    wave: bool = False


@dataclass(frozen=True)
class Feeds:
    channels: int
    rows: int
    over_s: float


@dataclass(frozen=True)
class Scene:
    name: str
    start_s: int  # From the start of the day.
    seconds: int
    wave: str | None = None
    herd_at: float | None = None
    mend: tuple[int, int] | None = None
    faults: list[tuple[float, str, str]] = field(default_factory=list)


@dataclass(frozen=True)
class Script:
    name: str
    queries: float
    pause_s: float
    feeds: Feeds
    history: Files
    herd: Files
    host_settings: dict[str, Any]
    machines: list[Place]
    scenes: list[Scene]

    @property
    def seconds(self) -> int:
        return sum(scene.seconds for scene in self.scenes)

    @property
    def live_table(self) -> str:
        return f"live_{self.name}"

    def herd_table(self, scene: Scene) -> str:
        """Each herd has its own, so no host can have learnt to fetch it ahead."""
        return f"herd_{scene.start_s}_{self.name}"


def read_script(path: Path) -> Script:
    written = tomllib.loads(path.read_text())
    machines: list[Place] = []
    for group in written["machines"]:
        count = group.pop("count", 1)
        machines += [Place(**group)] * count
    scenes: list[Scene] = []
    for keys in written["scenes"]:
        scenes.append(Scene(start_s=sum(scene.seconds for scene in scenes), **keys))
    written.update(
        feeds=Feeds(**written["feeds"]),
        history=Files(**written["history"]),
        herd=Files(**written["herd"]),
        machines=machines,
        scenes=scenes,
    )
    return Script(**written)
