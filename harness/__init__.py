"""Drives real Lacuna processes, for the tests, the demo and the benchmarks."""
