"""The tier's status tells a certificate nothing of the tables that it may not read."""

import shutil

from harness.program import run, wait_until


def test_status_names_no_table_to_a_certificate_without_its_grant(cluster, append, tmp_path):
    origin = cluster.origin
    for value in (1, 2):
        append(cluster, "merger", value)
    cluster.run("expire", "merger", "--keep-last=1", "--older-than=0s")
    origin.stop()
    earlier = {path: path.read_bytes() for path in origin.data.glob("*.db*")}
    origin.start()
    for value in (3, 4):
        append(cluster, "merger", value)
    origin.stop()
    for path in origin.data.glob("*.db*"):
        path.unlink()
    for path, stored in earlier.items():
        path.write_bytes(stored)
    origin.restart(staging_grace="1s")

    def status(config):
        return run("cluster", "status", "--json", config=config, check=False).stdout

    wait_until(lambda: "merger" in status(cluster.publisher_config), "the problem to show")
    desk = shutil.copytree(cluster.publisher_config.parent, tmp_path / "desk")
    flags = ["--role=host", "--read=trades", "--authority", cluster.directory / "authority"]
    run("cert", "issue", "desk", *flags, "--out", tmp_path / "issued")
    for name in ("cert.pem", "key.pem"):
        shutil.copy(tmp_path / "issued" / name, desk)
    told = status(desk / cluster.publisher_config.name)
    assert "it has a problem" in told and "merger" not in told
