"""What the checks found, and how much each had to judge."""

from collections import Counter, defaultdict
from dataclasses import dataclass, field

from torture.records import Record

SHOWN_PER_RULE = 5


@dataclass
class Verdict:
    judged: Counter[str] = field(default_factory=Counter)  # By rule.
    violations: dict[str, list[str]] = field(default_factory=lambda: defaultdict(list))
    tallies: dict[str, Counter[str]] = field(default_factory=lambda: defaultdict(Counter))

    def require(self, rule: str, holds: object, record: Record, detail: object = "") -> bool:
        self.judged[rule] += 1
        if not holds:
            self.violations[rule].append(f"{record.get('where', record)}: {detail}"[:700])
        return bool(holds)

    def report(self) -> str:
        lines = []
        for title, counts in self.tallies.items():
            listed = ", ".join(f"{name} {count:,}" for name, count in sorted(counts.items()))
            lines.append(f"{title}: {listed}")
        lines.append(f"\n{'judged':>9} {'broken':>7}  promise and rule")
        for rule, count in sorted(self.judged.items()):
            lines.append(f"{count:9,} {len(self.violations.get(rule, ())):7,}  {rule}")
        for rule, found in sorted(self.violations.items()):
            lines += [f"\nBROKEN: {rule}", *(f"  {each}" for each in found[:SHOWN_PER_RULE])]
        return "\n".join([*lines, "\nFAILED" if self.violations else "\nPASSED"])
