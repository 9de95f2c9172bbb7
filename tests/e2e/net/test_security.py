"""Certificates and bundles, made and handed out as an operator would."""

import contextlib
import http.client
import random
import shutil
import socket
import ssl

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.config import read_config
from harness.deployment import node_of_bundle
from harness.program import LACUNA, run, wait_until

MACHINES = """\
# The tier
origin-1 origin 10.0.0.1

* host disk_budget="1.5 TiB"  # for the hosts below
desk-1\thost\tdesk-1.example.com:7801  read=Trades,quotes
desk-2.example.com disk_budget=20G
loader publisher publish=trades socket=/run/lacuna.sock
"""


def plan(tmp_path, machines, *flags, **options):
    listing = tmp_path / "machines.txt"
    listing.write_bytes(machines if isinstance(machines, bytes) else machines.encode())
    return run("cluster", "plan", listing, "--out", tmp_path / "fleet", *flags, **options)


def show(bundle):
    return run("cert", "show", bundle).stdout


@pytest.mark.parametrize(
    "saved",
    [
        MACHINES.encode(),
        MACHINES.replace("\n", "\r\n").encode("utf-8-sig"),
        MACHINES.replace("\n", "\r\n").encode("utf-16"),
        MACHINES.replace("\n", "\r").replace("1 origin", "1\N{NO-BREAK SPACE}origin").encode(),
        MACHINES.rstrip().encode(),
    ],
    ids=["plain", "notepad", "powershell", "pasted", "no-final-newline"],
)
def test_plan_reads_a_list_however_it_was_saved(tmp_path, saved):
    plan(tmp_path, saved)
    fleet = tmp_path / "fleet"
    desk = read_config(fleet / "desk-1/config.toml")
    assert desk["origins"] == ["10.0.0.1:7700"]
    assert desk["peer_advertise"] == "desk-1.example.com:7801"
    assert desk["disk_budget"] == "1.5 TiB"
    assert read_config(fleet / "desk-2.example.com/config.toml")["disk_budget"] == "20G"
    assert read_config(fleet / "loader/config.toml")["socket"] == "/run/lacuna.sock"
    assert show(fleet / "desk-1").startswith("desk-1 host read=trades,quotes ")
    assert show(fleet / "loader").startswith("loader publisher publish=trades ")
    assert {file.name for file in (fleet / "desk-1").iterdir()} == {
        "config.toml",
        "ca.pem",
        "cert.pem",
        "key.pem",
        "revoked.pem",
    }


def test_plan_names_every_bad_line_and_writes_nothing(tmp_path):
    bad = {
        "a hots 10.0.0.2": "'hots' is not a role",
        "b host 10.0.0.256": "10.0.0.256",
        "c host 10.0.0.3 disk_bugdet=1G": "did you mean 'disk_budget'",
        "../d host 10.0.0.4": "../d",
        "e host 10.0.0.5 publish=trades": "no setting 'publish'",
        "Origin-1 host 10.0.0.6": "already used on line 1",
        "f host 10.0.0.1:7700": "already used on line 1",
        "g host 10.0.0.7 disk_budget=1 TiB": "double quotes",
    }
    done = plan(tmp_path, "\n".join(["origin-1 origin 10.0.0.1", *bad]), check=False)
    assert done.returncode == 1
    for number, complaint in enumerate(bad.values(), start=2):
        assert complaint in done.stderr.split(f"  line {number}: ")[1].splitlines()[0]
    assert not (tmp_path / "fleet").exists()


def test_plan_can_be_run_again_but_undoes_no_revocation_or_edit(tmp_path):
    fleet = tmp_path / "fleet"
    plan(tmp_path, MACHINES)
    before = show(fleet / "desk-1")
    assert "2 of them" in plan(tmp_path, MACHINES.replace("=trades", "=*") + "desk-3\n").stdout
    assert show(fleet / "desk-1") == before
    plan(tmp_path, MACHINES, "--renew")
    assert show(fleet / "desk-1") != before

    (fleet / "loader/config.toml").write_text("# mine")
    assert "not written by this command" in plan(tmp_path, MACHINES, check=False).stderr
    assert (fleet / "loader/config.toml").read_text() == "# mine"

    authority = f"--authority={fleet / 'authority'}"
    assert "did you mean" in run("cert", "revoke", "dsk-1", authority, check=False).stderr
    assert "Revoked 2 " in run("cert", "revoke", "desk-1", authority).stdout
    assert "shut out" in plan(tmp_path, MACHINES, "--renew", check=False).stderr
    assert "is revoked" in run("cert", "renew", fleet / "desk-1", authority, check=False).stderr
    revoked = [
        line for line in run("cert", "list", authority).stdout.split("\n") if "revoked" in line
    ]
    # The loader's is the one that could publish every table.
    assert [line.split()[0] for line in revoked] == ["desk-1", "desk-1", "loader"]


def test_one_command_creates_an_authority_and_issues(tmp_path):
    issue = ["cert", "issue", "--role=host", "--authority=ca"]
    assert run(*issue, "desk", "--publish=trades", cwd=tmp_path, check=False).returncode == 1
    assert not list(tmp_path.iterdir())
    assert run(*issue, "desk", cwd=tmp_path).stdout.startswith("desk host read=* ")
    for taken in ("desk", "ca"):
        assert run(*issue, "other", "--out", taken, cwd=tmp_path, check=False).returncode == 1
    assert (tmp_path / "desk/key.pem").stat().st_mode & 0o077 == 0


def connect(address, bundle):
    context = ssl.create_default_context(cafile=bundle / "ca.pem")
    context.load_cert_chain(bundle / "cert.pem", bundle / "key.pem")
    return http.client.HTTPSConnection(address, context=context, timeout=30)


def served_serial(node):
    with contextlib.closing(connect(node.address, node.config.parent)) as connection:
        connection.connect()
        return connection.sock.getpeercert()["serialNumber"].lower()


def publish_rows(tmp_path, config, table):
    pq.write_table(pa.table({"n": [1, 2, 3]}), tmp_path / "rows.parquet")
    run("publish", table, tmp_path / "rows.parquet", config=config)


def test_renewal_and_shutting_out_a_host_need_no_restart(make_cluster, tmp_path):
    cluster = make_cluster(hosts=2)
    authority = cluster.directory / "authority"
    publish_rows(tmp_path, cluster.publisher_config, "t")
    query = "SELECT sum(n)::INT FROM t"
    assert [host.rows(query) for host in cluster.hosts] == [[[6]], [[6]]]

    renewed = run("cert", "renew", cluster.origin.config.parent, "--authority", authority).stdout

    def serves_the_new_certificate():
        assert cluster.host.rows(query) == [[6]]
        return served_serial(cluster.origin) in renewed

    wait_until(serves_the_new_certificate, "the renewal")

    outcast = cluster.hosts[1]
    run("cert", "revoke", outcast.name, "--authority", authority)
    shutil.copy(authority / "revoked.pem", cluster.origin.config.parent)
    wait_until(lambda: outcast.run("query", query, check=False).returncode != 0, "the revocation")
    assert "revoked" in outcast.run("query", query, check=False).stderr
    assert cluster.host.rows(query) == [[6]]


def free_port_pairs(count):
    """Ports P for which P + 1 is free too. They lie below the range of outgoing connections."""
    ports = []
    with contextlib.ExitStack() as held:
        while len(ports) < count:
            port = random.randrange(20_000, 30_000, 2)
            with contextlib.suppress(OSError):
                for each in (port, port + 1):
                    held.enter_context(socket.create_server(("127.0.0.1", each)))
                ports.append(port)
    return ports


def test_a_planned_tier_runs_and_its_catalog_admits_only_origins(tmp_path):
    roles = {"c1": "catalog", "c2": "catalog", "c3": "catalog", "o1": "origin", "o2": "origin"}
    roles["desk"] = "host"
    ports = dict(zip(roles, free_port_pairs(len(roles)), strict=True))
    lines = [f"{name} {role} 127.0.0.1:{ports[name]}" for name, role in roles.items()]
    plan(tmp_path, "\n".join(["* host read=trades", *lines, "loader publisher"]))
    fleet = tmp_path / "fleet"
    nodes = [node_of_bundle(fleet / name, role, LACUNA, []) for name, role in roles.items()]

    def catalog_status(name):
        with contextlib.closing(connect(nodes[0].address, fleet / name)) as connection:
            connection.request("POST", "/v3/kv/range", '{"key": "YQ=="}')
            return connection.getresponse().status

    with contextlib.ExitStack() as stack:
        for node in nodes:
            node.start()
            stack.callback(node.kill)
        wait_until(lambda: catalog_status("o1") == 200, "the catalog")
        for table in ("trades", "quotes"):
            publish_rows(tmp_path, fleet / "loader/config.toml", table)
        assert nodes[-1].rows("SELECT count(n) FROM trades") == [[3]]
        assert nodes[-1].run("query", "FROM quotes", check=False).returncode == 1
        for outsider in ("desk", "loader"):
            with pytest.raises(OSError):
                catalog_status(outsider)
