# A progress bar got into a test's output

**Found** in a run of all tests on a crowded machine. `test_a_scan_that_stops_early_reads_little_and_lets_python_exit` compares all that a
program prints, and DuckDB drew its bar there once the scan took over 2 seconds.

**Fix.** That program turns the bar off. The assertion is unchanged.
