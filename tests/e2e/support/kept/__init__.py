"""The scripts that made the archives in stores/, and what those hold."""

from harness.program import ROOT

STORES = ROOT / "tests/e2e/stores"
