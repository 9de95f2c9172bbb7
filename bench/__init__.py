"""Benchmarks. Each checks every answer that it times."""
