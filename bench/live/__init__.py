"""The benchmark of live tables."""
