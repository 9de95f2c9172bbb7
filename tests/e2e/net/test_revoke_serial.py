"""One certificate of a node can be revoked, and its others go on working."""

import re
import shutil

import pytest

from harness.program import run, wait_until
from harness.tier import OriginConnection, tls_context
from support.hosts import SUM, numbers, publish, sum_of


def serial_of(bundle):
    return re.search(r"serial=(\w+)", run("cert", "show", bundle).stdout)[1]


def test_the_old_key_is_revoked_alone_after_a_renewal(cluster):
    authority, bundle, data = (
        cluster.directory / "authority",
        cluster.host.config.parent,
        numbers(1),
    )
    publish(cluster, data)
    assert cluster.host.rows(SUM) == sum_of(data)
    old_key, old_serial = tls_context(cluster.host.config), serial_of(bundle)

    def old_key_works():
        try:
            link = OriginConnection(cluster.origin, old_key)
            return link.call("GET", "/v1/membership")[0].status == 200
        except OSError:
            return False

    assert old_serial in run("cert", "renew", bundle, "--authority", authority).stderr
    assert old_key_works()
    done = run("cert", "revoke", old_serial, "--authority", authority)
    assert f"Revoked 1 certificate of {cluster.host.name}." in done.stdout
    shutil.copy(authority / "revoked.pem", cluster.origin.config.parent)
    wait_until(lambda: not old_key_works(), "the revocation")
    wait_until(lambda: cluster.host.run("query", SUM, check=False).returncode == 0, "the new key")
    assert cluster.host.rows(SUM) == sum_of(data)


@pytest.mark.parametrize(
    "spell", [str.upper, "serial={}".format, lambda serial: ":".join(re.findall("..", serial))]
)
def test_a_serial_is_taken_as_tools_print_it_but_only_whole(tmp_path, spell):
    def cert(*arguments, **options):
        return run("cert", *arguments, "--authority=ca", cwd=tmp_path, **options)

    cert("issue", "desk", "--role=host")
    serial = serial_of(tmp_path / "desk")
    cert("renew", "desk")
    for wrong in (serial[:-2], "0", ""):
        assert cert("revoke", wrong, check=False).returncode != 0
    assert " revoked" not in cert("list").stdout
    cert("revoke", spell(serial))
    assert re.findall(r"serial=(\w+) revoked", cert("list").stdout) == [serial]
