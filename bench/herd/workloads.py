"""Who asks what and when, and what goes wrong meanwhile. Each run makes new data."""

import itertools
import random
import statistics
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path

import pyarrow.parquet

from bench.ticks import Question, footer, generate, numeric_columns
from harness.draws import zipf

FILES = 10
COLUMNS_ASKED = 7  # and the time
LARGE_COLUMNS = [f"signal_{number}" for number in (16, 17, 18, 19, 24, 25, 26, 27, 32)]
TICK_COLUMNS = ["price", "size", "bid", "ask", "bid_size", "ask_size", "order_id_22"]


@dataclass(frozen=True)
class Shape:
    hosts: int
    origins: int
    link_mbit_s: float
    origin_share: float  # of the hosts' total link speed
    row_groups: int
    rows: int  # in a row group
    # Only the columns in LARGE_COLUMNS vary, so that a table with large chunks fits in memory.
    narrow: bool = False
    ticks: bool = False  # The columns are TICK_COLUMNS instead, whose chunks differ in size.
    host_cores: int = 0  # Zero leaves each host all of the machine's.
    # The first so many hosts are at a far site, whose uplink is so many times a host's link.
    far_hosts: int = 0
    far_ms: int = 80
    uplink_links: float = 1

    @property
    def origin_mbit_s(self) -> float:
        return self.hosts * self.link_mbit_s * self.origin_share / self.origins

    def floor_s(self, question: Question) -> float:
        return question.needed_bytes * 8 / (self.link_mbit_s * 1e6)


@dataclass(frozen=True)
class Ask:
    host: int
    at_s: float
    question: Question


@dataclass
class Plan:
    files: list[Path]  # The table when the first timed query is sent.
    asks: list[Ask]
    # The table before that, and what every host asked of it.
    replaced_files: list[Path] = field(default_factory=list)
    earlier_question: Question | None = None
    # These happen at event_at_s.
    event_at_s: float = 0
    appended_files: list[Path] = field(default_factory=list)
    killed_hosts: list[int] = field(default_factory=list)
    paused_hosts: list[int] = field(default_factory=list)
    kill_origin: bool = False
    # These have a tenth of the link speed throughout.
    slow_hosts: list[int] = field(default_factory=list)


def sort_by_symbol(source: Path, folder: Path, group_rows: int) -> Path:
    target = folder / f"sorted-{source.name}"
    rows = pyarrow.parquet.read_table(source).sort_by("symbol")
    codec = footer(source).row_group(0).column(0).compression.replace("UNCOMPRESSED", "NONE")
    pyarrow.parquet.write_table(
        rows, target, group_rows, compression=codec, use_dictionary=["symbol"]
    )
    return target


class Planner:
    def __init__(self, shape: Shape, folder: Path, seed: int) -> None:
        self._shape = shape
        self._folder = folder
        self._seed = seed
        self._columns = TICK_COLUMNS if shape.ticks else LARGE_COLUMNS
        self._random = random.Random(seed)

    def generate(self, files: int = FILES, first_file: int = 0) -> list[Path]:
        return generate(
            self._folder / f"from-{first_file}",
            *(["--large-columns", ",".join(["ts", *self._columns])] if self._shape.narrow else []),
            files=files,
            first_file=first_file,
            row_groups=max(1, self._shape.row_groups // FILES),
            rows=self._shape.rows,
            seed=self._seed,
        )

    def large_columns(self, file: Path) -> list[str]:
        """The larger half of the numeric columns, in a random order."""
        if self._shape.narrow:
            return self._random.sample(self._columns, len(self._columns))
        sizes = numeric_columns(file)
        middle = statistics.median(sizes.values())
        names = [name for name, size in sizes.items() if size >= middle]
        return self._random.sample(names, len(names))

    def together(self) -> Plan:
        files = self.generate()
        question = Question(tuple(files), tuple(self.large_columns(files[0])[:COLUMNS_ASKED]))
        plan = Plan(files, [Ask(host, 0, question) for host in range(self._shape.hosts)])
        plan.event_at_s = 0.4 * self._shape.floor_s(question)
        return plan

    def spread(self) -> Plan:
        plan = self.together()
        span_s = 3 * self._shape.floor_s(plan.asks[0].question)
        plan.asks = [Ask(a.host, self._random.uniform(0, span_s), a.question) for a in plan.asks]
        return plan

    def uneven(self) -> Plan:
        files = self.generate()
        columns = self.large_columns(files[0])
        asks = []
        for host in range(self._shape.hosts):
            chosen: set[str] = set()
            while len(chosen) < COLUMNS_ASKED:
                chosen.add(zipf(self._random, columns))
            end = FILES - zipf(self._random, range(FILES // 2))
            start = zipf(self._random, range(end))
            asks.append(Ask(host, 0, Question(tuple(files[start:end]), tuple(sorted(chosen)))))
        return Plan(files, asks)

    def resorted(self) -> Plan:
        before = self.together()
        earlier = before.asks[0].question
        files = [sort_by_symbol(file, self._folder, self._shape.rows) for file in before.files]
        question = Question(tuple(files), earlier.columns)
        asks = [Ask(ask.host, 0, question) for ask in before.asks]
        return Plan(files, asks, replaced_files=before.files, earlier_question=earlier)

    def second_publish(self) -> Plan:
        """Half of the hosts come a floor later, while the first half are ending, and want both."""
        plan = self.together()
        first = plan.asks[0].question
        plan.appended_files = self.generate(FILES // 2, first_file=FILES)
        plan.event_at_s = 0
        both = Question((*first.files, *plan.appended_files), first.columns)
        at_s = 0.9 * self._shape.floor_s(first)
        plan.asks = [Ask(a.host, at_s, both) if a.host % 2 else a for a in plan.asks]
        return plan

    def private(self) -> Plan:
        """A few hosts, which the origins can serve at link speed, each ask for their own hours."""
        askers = max(1, min(4, int(self._shape.hosts * self._shape.origin_share / 1.5)))
        files = self.generate(askers * 3)
        columns = tuple(self.large_columns(files[0])[:COLUMNS_ASKED])
        hosts = self._random.sample(range(self._shape.hosts), askers)
        questions = (Question(own, columns) for own in itertools.batched(files, 3))
        return Plan(files, [Ask(h, 0, q) for h, q in zip(hosts, questions, strict=True)])

    def faults(self) -> Plan:
        plan = self.together()
        count = max(2, round(self._shape.hosts * 0.05))
        victims = self._random.sample(range(self._shape.hosts), 2 * count)
        plan.killed_hosts = victims[: count // 2]
        plan.paused_hosts = victims[count // 2 : count]
        plan.slow_hosts = victims[count:]
        plan.kill_origin = self._shape.origins > 1
        return plan

    def two_faults(self) -> Plan:
        """An origin is killed and a host is paused."""
        plan = self.together()
        plan.paused_hosts = [self._random.randrange(self._shape.hosts)]
        plan.kill_origin = self._shape.origins > 1
        return plan


WORKLOADS: dict[str, Callable[[Planner], Plan]] = {
    "together": Planner.together,
    "spread": Planner.spread,
    "uneven": Planner.uneven,
    "resorted": Planner.resorted,
    "second-publish": Planner.second_publish,
    "private": Planner.private,
    "faults": Planner.faults,
    "two-faults": Planner.two_faults,
}
