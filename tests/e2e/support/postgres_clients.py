"""What PostgreSQL's clients need."""

import subprocess
from pathlib import Path

from harness.program import ROOT

DRIVERS_PYTHON = ROOT / ".conda-drivers/bin/python"
SQLALCHEMY_PYTHON = ROOT / ".conda-sqlalchemy/bin/python"
JDBC_DRIVER = Path("/usr/share/java/postgresql.jar")


def certificate(folder, name, *signer):
    argv = [ROOT / ".conda/bin/openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-noenc"]  # fmt: skip
    argv += ["-subj", f"/CN={name}", "-addext", "subjectAltName=IP:127.0.0.1", *signer]
    subprocess.run([*argv, "-keyout", f"{name}.key", "-out", f"{name}.pem"], cwd=folder, check=True, capture_output=True)  # fmt: skip
