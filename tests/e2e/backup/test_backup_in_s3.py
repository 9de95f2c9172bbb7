"""Backups in a bucket, against a real S3 server."""

import contextlib
import http.client
import re
import signal
import subprocess
import threading

import numpy as np
import pytest

from harness.program import command_line
from support.loopback_server import LoopbackServer
from support.publishing import heads, listing, values, write
from support.step_relay import StepRelay
from support.tiers import lose_tier
from support.vault import Vault

pytest_plugins = ["support.lakes"]

EXPIRE_ALL = ("--older-than=0", "--keep-last=1")


@pytest.fixture
def vault(cluster, minio):
    return Vault(cluster, minio)


@pytest.fixture
def append(cluster, tmp_path):
    def append(table, value, *flags):
        return cluster.publish(table, write(tmp_path / f"{value}.parquet", x=[value]), *flags)

    return append


def test_a_bucket_gets_only_what_is_new_and_restores_the_same_tokens(
    cluster, vault, append, tmp_path
):
    noise = np.random.default_rng(1).integers(0, 2**62, 2_300_000)  # Two parts of an upload.
    cluster.publish("big", write(tmp_path / "big.parquet", x=noise))
    append("t", 1)
    cluster.run("tag", "eod", "t")
    assert vault.copied("backup") == {"big": 2, "t": 1}  # with its filter file
    append("t", 2, "--replace-all")
    append("t", 3, "--replace-all")
    assert vault.copied("backup") == {"big": 0, "t": 2}
    cluster.run("expire", "t", *EXPIRE_ALL)
    assert vault.copied("backup") == {"big": 0, "t": 0} and len(vault.names(".file")) == 5
    vault.run("backup", "--prune")
    assert len(vault.names(".file")) == 4

    cluster.run("backup", tmp_path / "on disk")
    assert vault.read("backup.doomed") == b""
    for name in set(vault.names()) - {"backup.doomed"}:
        assert undated(vault.read(name)) == undated((tmp_path / "on disk" / name).read_bytes()), (
            name
        )
    before = heads(cluster), listing(cluster, "log", "t", "--all"), listing(cluster, "tags")
    lose_tier(cluster)
    assert vault.copied("restore") == {"big": 2, "t": 2}
    assert before == (
        heads(cluster),
        listing(cluster, "log", "t", "--all"),
        listing(cluster, "tags"),
    )
    assert (values(cluster, "t"), values(cluster, "t", at="eod")) == ([3], [1])
    assert cluster.host.rows("SELECT bit_xor(x) FROM big") == [[int(np.bitwise_xor.reduce(noise))]]


def undated(data):
    """An index without the time of its backup, and its hash. Other objects stay as they are."""
    return re.sub(rb"(?<=^lacuna-backup-1 )\w+|backed_up_ms\W+\d+", b"", data)


def test_damage_in_a_bucket_is_named_and_mended(cluster, vault, append):
    token = append("t", 1)
    vault.run("backup")
    sound = {name: vault.read(name) for name in vault.names() if name != "backup.lock"}
    spoilt = {name: data[:20] + bytes([data[20] ^ 1]) + data[21:] for name, data in sound.items()}
    for name in vault.names(".file") + vault.names(".page"):
        vault.put(name, spoilt[name])
    assert vault.copied("backup", "--verify") == {"t": 1}
    vault.server.delete(f"{vault.url}/{vault.names('.file')[0]}")
    assert vault.copied("backup") == {"t": 1}
    assert [undated(vault.read(name)) for name in sound] == list(map(undated, sound.values()))
    for name in sound:
        lose_tier(cluster)
        vault.put(name, spoilt[name])
        assert name in vault.refusal("restore") and heads(cluster) == {}
        vault.put(name, sound[name])
    assert vault.run("restore").stdout.strip() == token


def test_a_bucket_that_cannot_be_used_is_refused(vault, append, tmp_path):
    append("t", 1)
    assert "no finished backup" in vault.refusal("restore")
    assert "does not exist" in vault.refusal("backup", url="s3://absent/folder")
    assert "credentials" in vault.refusal("backup", AWS_SECRET_ACCESS_KEY="wrong")
    for url in ("s3://", "s3://user:password@bucket/folder"):
        assert "s3://BUCKET/FOLDER" in vault.refusal("backup", url=url)
    vault.put("deep/notes.txt", b"mine")
    assert "other things" in vault.refusal("backup")
    assert vault.names() == ["deep/notes.txt"]


def test_one_backup_writes_at_a_time_and_one_that_stalls_gives_way(cluster, vault, append):
    append("t", 1)
    with contextlib.closing(StepRelay(cluster)) as relay:
        begun, ended = threading.Lock(), threading.Event()

        def meanwhile(reply):
            if begun.acquire(blocking=False):  # A slow call is repeated, and that must wait too.
                assert "another backup" in vault.refusal("backup")
                first.send_signal(signal.SIGSTOP)
                append("t", 2, "--replace-all")
                cluster.run("expire", "t", *EXPIRE_ALL)
                vault.run("backup", "--prune")
                first.send_signal(signal.SIGCONT)
                ended.set()
            assert ended.wait(120)
            return reply

        relay.spoil["tags"] = meanwhile
        line = command_line(
            "backup", vault.url, "--origins", relay.address, config=cluster.publisher_config
        )
        first = subprocess.Popen(
            line, env=vault.server.environment(), stderr=subprocess.PIPE, text=True
        )
        assert "another backup" in first.communicate()[1] and first.returncode == 1
    lose_tier(cluster)
    vault.run("restore")
    assert values(cluster, "t") == [2]


class Swallowing(LoopbackServer):
    """Relays to the server, but answers the requests that `swallows` picks with a bare `status`."""

    def __init__(self, target, swallows, status=200):
        super().__init__()
        self.target, self.swallows, self.status = target, swallows, status

    def answer(self, request):
        if self.swallows(request):
            return self.status, b'<?xml version="1.0" encoding="UTF-8"?>\n   ', {}
        return self.pass_on(request)

    def pass_on(self, request):
        headers = {k: v for k, v in request.headers.items() if k.lower() != "expect"}
        with contextlib.closing(http.client.HTTPConnection(self.target)) as server:
            server.request(request.command, request.path, request.body, headers)
            reply = server.getresponse()
            kept = {k: v for k, v in reply.getheaders() if k.lower() != "transfer-encoding"}
            return reply.status, reply.read(), kept


@pytest.mark.parametrize("rows", [10, 2_400_000], ids=["whole", "in parts"])
def test_a_file_that_the_server_did_not_confirm_fails_the_backup(
    cluster, vault, append, tmp_path, rows
):
    append("t", 1)
    vault.run("backup")
    new = write(tmp_path / "new.parquet", x=np.random.default_rng(1).integers(2**62, size=rows))
    cluster.publish("t", new)

    def ends_an_upload(request):
        if request.command == "POST":
            return "uploadId=" in request.path
        return (
            request.command == "PUT"
            and request.body.startswith(b"PAR1")
            and "uploadId=" not in request.path
        )

    with Swallowing(vault.server.address, ends_an_upload) as proxy:
        assert "does not confirm" in vault.refusal("backup", AWS_ENDPOINT_URL=proxy.url)
    lose_tier(cluster)
    vault.run("restore")
    assert values(cluster, "t") == [1]


@pytest.mark.parametrize("status", [403, 503], ids=["the prune fails", "it asks again"])
def test_a_delete_that_arrives_late_harms_no_later_backup(cluster, vault, append, tmp_path, status):
    append("t", 1)
    append("t", 2, "--replace-all")
    vault.run("backup")
    cluster.run("expire", "t", *EXPIRE_ALL)
    late = []

    def is_held(request):
        if request.command == "DELETE" and request.path.endswith(".file") and not late:
            late.append(request)
        return request in late

    with Swallowing(vault.server.address, is_held, status) as proxy:
        vault.run("backup", "--prune", check=False, AWS_ENDPOINT_URL=proxy.url)
        append("t", 1)
        vault.run("backup")
        assert proxy.pass_on(*late)[0] == 204
    assert vault.copied("backup", "--prune", "--verify") == {"t": 0}
    for name in vault.names():
        (tmp_path / "copy" / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / "copy" / name).write_bytes(vault.read(name))
    for place in (vault.url, tmp_path / "copy"):
        lose_tier(cluster)
        vault.run("restore", url=place)
        assert values(cluster, "t") == [1, 2]


def test_the_leftover_of_a_prune_that_was_cut_short_is_not_read(cluster, vault, append):
    append("t", 1)
    vault.run("backup")
    (leftover,) = vault.names(".file")
    vault.put("backup.doomed", f"{leftover}\n".encode())
    vault.put(leftover, bytes(len(vault.read(leftover))))
    assert [vault.copied("backup", "--verify") for _ in range(2)] == [{"t": 1}, {"t": 0}]
    lose_tier(cluster)
    vault.run("restore")
    assert values(cluster, "t") == [1]


def test_an_index_that_arrives_late_replaces_no_later_one(cluster, vault, append):
    append("t", 1)
    late = []

    def is_held(request):
        if request.command == "PUT" and request.path.endswith("backup.index"):
            late.append(request)
        return request in late

    with Swallowing(vault.server.address, is_held, 403) as proxy:
        vault.refusal("backup", AWS_ENDPOINT_URL=proxy.url)
        append("t", 2)
        vault.run("backup")
        with contextlib.suppress(ConnectionError):  # A server may hang up on what it refuses.
            proxy.pass_on(late[0])
    lose_tier(cluster)
    vault.run("restore")
    assert values(cluster, "t") == [1, 2]


class Forgetful(Swallowing):
    """The server gets each request that `swallows` picks, but its first reply is lost."""

    lost = 0

    def answer(self, request):
        reply = self.pass_on(request)
        if not self.swallows(request) or self.lost:
            return reply
        self.lost += 1
        return 502, b"", {}


def test_a_lost_reply_to_the_end_of_an_upload_fails_no_backup(cluster, vault, tmp_path):
    noise = np.random.default_rng(1).integers(2**62, size=2_200_000)
    token = cluster.publish("t", write(tmp_path / "a.parquet", x=noise))

    def ends_an_upload(request):
        return request.command == "POST" and "uploadId=" in request.path

    with Forgetful(vault.server.address, ends_an_upload) as proxy:
        vault.run("backup", AWS_ENDPOINT_URL=proxy.url)
    assert proxy.lost == 1
    lose_tier(cluster)
    assert vault.run("restore").stdout.strip() == token


def test_a_lost_reply_to_the_index_fails_no_backup(cluster, vault, tmp_path):
    cluster.publish("t", write(tmp_path / "a.parquet", x=[1]))

    def puts_the_index(request):
        return request.command == "PUT" and request.path.endswith("backup.index")

    with Forgetful(vault.server.address, puts_the_index) as proxy:
        vault.run("backup", AWS_ENDPOINT_URL=proxy.url)
    assert proxy.lost == 1
