"""Prints the reports in a folder of ThreadSanitizer logs that are ours, and fails if there is one.

DuckDB, Arrow and the AWS SDK are not instrumented, so the sanitizer does not see the atomics that
order their work. A suppression would match a library anywhere on a stack, and so hide the races of
all our code that DuckDB calls. This goes by who made each of the two accesses instead.
"""

import itertools
import re
import sys
from pathlib import Path

ACCESS = re.compile(
    r"^  (?:Previous )?(?:atomic )?(?:read|write) of size.*\n((?:    #.*\n)*)", re.I | re.M
)
LOCKING = re.compile(r"^  Mutex .*acquired.*\n((?:    #.*\n)*)", re.M)
FREE = re.compile(r"#0 (operator delete|free)")
# These frames act for their caller.
PLUMBING = re.compile(r"libtsan\.so|libstdc\+\+\.so|libc\.so|/include/c\+\+/")
LIBRARY = re.compile(
    r"lib(duckdb|arrow|parquet|aws-[\w-]+)\.so|/opt/duckdb/|/include/(arrow|parquet)/"
)
# Whichever thread drops DuckDB's last reference to an object also destroys our parts of it.
DESTRUCTOR = re.compile(r"(::| )~\w+")


def made_by_library(stack: str) -> bool:
    frames = [f for f in stack.splitlines() if LIBRARY.search(f) or not PLUMBING.search(f)]
    own = list(itertools.takewhile(lambda frame: not LIBRARY.search(frame), frames))
    return len(own) < len(frames) and (not own or bool(DESTRUCTOR.search(own[-1])))


def is_ours(report: str) -> bool:
    if report.startswith("WARNING: ThreadSanitizer: lock-order-inversion"):
        return not all(made_by_library(stack) for stack in LOCKING.findall(report) or [""])
    if not report.startswith("WARNING: ThreadSanitizer: data race"):
        return True
    accesses = ACCESS.findall(report)
    # Memory that the sanitizer can't place is from DuckDB's allocator, whose reuse it does not see.
    if "\n  Location is " not in report and not any(FREE.search(stack) for stack in accesses):
        return False
    return not any(made_by_library(stack) for stack in accesses)


def split_reports(log: str) -> list[str]:
    parts = re.split(r"^={18}$|^ThreadSanitizer: reported \d+ warnings$", log, flags=re.M)
    return [part.strip() for part in parts if part.strip()]


def main() -> None:
    logs = (path.read_text(errors="replace") for path in Path(sys.argv[1]).iterdir())
    reports = [report for log in logs for report in split_reports(log)]
    ours = [report for report in reports if is_ours(report)]
    print(*ours[:20], sep="\n\n")
    print(f"{len(ours)} reports are ours, and {len(reports) - len(ours)} lie in the libraries.")
    sys.exit(1 if ours else 0)


if __name__ == "__main__":
    main()
