"""What readers of the table saw, and the check of it against what was written."""

import time
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import numpy.typing as npt

import lacuna
from bench.live.feeds import TODAY, TOTALS, Load, Write
from harness.tokens import number_of

DAY_SO_FAR = f"SELECT {TOTALS} FROM ticks WHERE ts >= '{TODAY}' GROUP BY 1 ORDER BY 1"
SILENCE_MAX_S = 90


@dataclass(frozen=True)
class Answer:
    time: float
    version: int
    rows: npt.NDArray[np.int64]  # of TOTALS

    @staticmethod
    def of(result: lacuna.Result) -> "Answer":
        rows = np.column_stack([column.to_numpy() for column in result.to_arrow().columns])
        return Answer(time.monotonic(), number_of(result.versions["ticks"]), rows)

    def batches(self, channels: int) -> npt.NDArray[np.int64]:
        """How many it has of each of the first so many channels."""
        counts = np.zeros(channels, np.int64)
        rows = self.rows[self.rows[:, 0] < channels]
        counts[rows[:, 0]] = rows[:, 1]
        return counts


def follow_day(socket: Path, load: Load) -> list[Answer]:
    answers = []
    for update in lacuna.connect(socket=socket).subscribe(DAY_SO_FAR, timeout=SILENCE_MAX_S):
        answers.append(Answer.of(update))
        assert not update.correction, f"{update.token} was reported as a correction"
        if answers[-1].batches(load.channels).min() == load.seconds:
            return answers
    raise TimeoutError(f"{socket} never had all the rows")


def check(answers: Iterable[Answer], writes: dict[int, list[Write]], channels: int) -> int:
    """Each has just the first batches of every channel, and no fewer than an earlier version."""
    sums = {channel: np.cumsum([w.totals for w in of], 0) for channel, of in writes.items()}
    ordered = sorted(answers, key=lambda answer: answer.version)
    for before, answer in zip([ordered[0], *ordered], ordered, strict=False):
        for channel, batches, *totals in answer.rows.tolist():
            assert totals == sums[channel][batches - 1].tolist(), (answer.version, channel)
        gained = answer.batches(channels) - before.batches(channels)
        assert gained.min() >= 0, f"version {answer.version} lost rows"
        assert answer.version > before.version or not gained.any(), f"two of {answer.version}"
    return len(ordered)


def waits_s(answers: list[Answer], writes: dict[int, list[Write]], channels: int) -> list[float]:
    """From each write to the first of one host's answers that had it."""
    batches = np.array([answer.batches(channels) for answer in answers])
    return [
        answers[np.searchsorted(batches[:, channel], number, "right")].time - write.due
        for channel in range(channels)
        for number, write in enumerate(writes[channel])
    ]
