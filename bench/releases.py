"""Builds other commits of this repository, to time them beside the working tree."""

import os
import subprocess
from pathlib import Path

from harness.program import ROOT


def build_commit(name: str) -> Path:
    """Returns the commit's `lacuna`, built with this checkout's tool environment."""
    commit = subprocess.check_output(
        ["git", "rev-parse", "--short", "--verify", f"{name}^{{commit}}"], cwd=ROOT, text=True
    ).strip()
    source = ROOT / f"build-{commit}"
    program = source / "build/bin/lacuna"
    if not program.exists():
        source.mkdir(exist_ok=True)
        archive = subprocess.check_output(["git", "archive", commit], cwd=ROOT)
        subprocess.run(["tar", "-x"], input=archive, cwd=source, check=True)
        tools = (ROOT / ".conda").resolve()
        environment = os.environ | {"PATH": f"{tools}/bin:{os.environ['PATH']}"}
        for step in (
            ["cmake", "--preset", "release", f"-DLACUNA_ENV={tools}"],
            ["cmake", "--build", "build", "--target", "lacuna"],
        ):
            subprocess.run(step, cwd=source, env=environment, check=True)
    return program
