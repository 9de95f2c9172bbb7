"""Prints tests/long-tests.txt from the times of a run.

Usage: python -m scripts.long_tests build/test-times/*.tsv >tests/long-tests.txt
"""

import sys
from collections import Counter
from pathlib import Path

LONG_S = 45


def main() -> None:
    longest: Counter[str] = Counter()
    for path in sys.argv[1:]:
        for line in Path(path).read_text().splitlines():
            # Without fixtures, since a test that is moved away from its file sets them up again.
            _, _, seconds, test = line.split("\t", 3)
            function = test.partition("[")[0]
            longest[function] = max(longest[function], round(float(seconds)))
    print("# The tests that start first, with their seconds. scripts/long_tests.py writes this.")
    for function, most in sorted(longest.items()):
        if most >= LONG_S:
            print(most, function)


if __name__ == "__main__":
    main()
