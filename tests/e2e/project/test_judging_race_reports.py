"""The judge of ThreadSanitizer's reports must let none of our races pass."""

import pytest

from scripts.races import is_ours, split_reports

DELETE = "operator delete(void*) tsan_new_delete.cpp:150 (libtsan.so.2+0xa35b8)"
OURS = "lacuna::query::RowGroupFeed::Next() src/query/scan/scan_plan.cc:10 (lacuna-core+0x1)"
OUR_DESTRUCTOR = "~RunningScan src/query/scan/table_scan.cc:68 (lacuna-core+0x2)"
DUCKDB = "duckdb::Executor::Work() <null> (libduckdb.so+0x3)"


@pytest.mark.parametrize(
    ("first", "second", "ours"),
    [
        ([OURS], [OURS], True),
        ([OURS, DUCKDB], [DELETE, OURS, DUCKDB], True),
        ([DELETE, OUR_DESTRUCTOR, OURS, DUCKDB], [OURS], True),
        ([OURS], [], True),
        ([OURS], [DELETE, DUCKDB, OURS], False),
        ([OURS, OUR_DESTRUCTOR, DUCKDB], [OURS], False),
    ],
)
def test_a_race_is_ours_unless_a_library_made_an_access(first, second, ours):
    first, second = (
        "".join(f"    #{depth} {frame}\n" for depth, frame in enumerate(stack))
        for stack in (first, second)
    )
    (report,) = split_reports(
        f"{'=' * 18}\nWARNING: ThreadSanitizer: data race (pid=1)\n"
        f"  Write of size 8 at 0x1 by thread T1:\n{first}\n"
        f"  Previous read of size 8 at 0x1 by main thread:\n{second}\n"
        "  Location is heap block of size 8 at 0x1 allocated by main thread:\n\n"
        f"  Thread T1 created by main thread at:\n    #0 {DUCKDB}\n\nSUMMARY: data race\n"
        f"{'=' * 18}\nThreadSanitizer: reported 1 warnings\n"
    )
    assert is_ours(report) == ours


def test_any_other_report_is_ours():
    assert is_ours(f"ThreadSanitizer: SEGV on unknown address\n    #0 {DUCKDB}")
