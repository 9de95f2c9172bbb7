"""A revocation outlasts an older authority, and a certificate grants what it prints."""

import shutil

import pytest

from harness.program import run
from support.publishing import write

MACHINES = "origin-1 origin 127.0.0.1\netcd-1 catalog 127.0.0.1\n"


@pytest.mark.parametrize("command", ["plan", "renew", "revoke"])
def test_an_authority_from_a_backup_learns_the_bundles_revocations(tmp_path, command):
    machines, fleet = tmp_path / "machines.txt", tmp_path / "fleet"
    authority = f"--authority={fleet / 'authority'}"
    plan = ["cluster", "plan", machines, "--out", fleet]
    machines.write_text(MACHINES + "spare origin 127.0.0.2\nloader publisher\n")
    run(*plan)
    shutil.copytree(fleet / "authority", tmp_path / "backup")
    run("cert", "revoke", "spare", authority)
    machines.write_text(MACHINES)
    run(*plan)
    shutil.rmtree(fleet / "authority")
    shutil.copytree(tmp_path / "backup", fleet / "authority")

    subject = {"renew": fleet / "etcd-1", "revoke": "loader"}
    run(*(plan if command == "plan" else ["cert", command, subject[command], authority]))
    if command != "revoke":
        shutil.copy(fleet / "etcd-1/revoked.pem", fleet / "authority")
    lines = run("cert", "list", authority).stdout.splitlines()
    assert [line.endswith(" revoked") for line in lines if line.startswith("spare ")] == [True]


@pytest.mark.parametrize("role", ["origin", "catalog"])
def test_a_grant_that_would_not_hold_is_refused(tmp_path, role):
    line = ["cert", "issue", "node", f"--role={role}", "--authority", tmp_path / "ca"]
    done = run(*line, "--read=t", "--out", tmp_path / "node", check=False)
    assert done.returncode != 0 and "no grant changes" in done.stderr
    assert "read=" not in run(*line, "--out", tmp_path / "node").stdout


def test_a_monitor_reads_no_table_named_none(cluster, tmp_path):
    cluster.publish("none", write(tmp_path / "1.parquet", x=[1]))
    authority = cluster.publisher_config.parent.parent / "authority"
    bundle = tmp_path / "monitor"
    flags = ["--role=host", "--read=none", "--authority", authority, "--out", bundle]
    run("cert", "issue", "monitor", *flags)
    files = [f"--{name}={bundle}/{name}.pem" for name in ("ca", "cert", "key")]
    done = cluster.run("export", "none", tmp_path / "out", *files, check=False)
    assert "does not allow reading" in done.stderr
