"""Hosts serve each other, and nothing that a peer does can cause a wrong answer or a refusal."""

import contextlib
import hashlib
import shutil
import socket
from concurrent.futures import ThreadPoolExecutor

import numpy
import pyarrow
import pyarrow.parquet
import pytest

from harness.lying_peer import LyingPeer
from harness.peer_protocol import Downloader, Message, dial, encode, peer_address, take, want_chunks
from harness.program import run, wait_until
from harness.tier import metric

ROWS = 4000
ROW_GROUPS = 40
COLUMNS = "abcd"


class Ticks:
    """Two files of random numbers, published as `ticks`."""

    def __init__(self, cluster, folder):
        numbers = numpy.random.default_rng(6)
        self.columns = {name: numbers.integers(0, 2**40, ROWS * ROW_GROUPS) for name in COLUMNS}
        rows = pyarrow.table(self.columns)
        self.files = [folder / "0.parquet", folder / "1.parquet"]
        half = len(rows) // 2
        for file, part in zip(self.files, (rows[:half], rows[half:]), strict=True):
            pyarrow.parquet.write_table(part, file, ROWS, use_dictionary=False, compression="none")
        self.token = cluster.publish("ticks", *self.files, "--keep-encoding")

    def ask(self, host, columns=COLUMNS, at=()):
        sums = ", ".join(f"sum({name})::VARCHAR" for name in columns)
        expected = [str(self.columns[name].sum()) for name in columns]
        assert host.rows(f"SELECT {sums} FROM ticks", at=at) == [expected]
        return host.status()

    def ask_all(self, hosts):
        with ThreadPoolExecutor(len(hosts)) as pool:
            return list(pool.map(self.ask, hosts))

    def first_chunk(self):
        chunk = pyarrow.parquet.read_metadata(self.files[0]).row_group(0).column(0)
        return self.files[0].read_bytes()[chunk.data_page_offset :][: chunk.total_compressed_size]


@pytest.fixture
def start(make_cluster, tmp_path):
    """Hosts turn to each other only while an origin keeps them waiting, so this one is slow."""

    def start(send_rate="2M", **options):
        cluster = make_cluster(origin_settings={"send_rate": send_rate}, **options)
        return cluster, Ticks(cluster, tmp_path)

    return start


def all_from(status, source):
    other = {"peers": "origins", "origins": "peers"}[source]
    return (
        status[f"chunk_bytes_from_{source}"] >= status["held_bytes"] > 0
        and status[f"chunk_bytes_from_{other}"] == 0
    )


def mostly_from_peers(status):
    """An origin is never left idle, so it brings what it can meanwhile."""
    return status["chunk_bytes_from_peers"] > status["held_bytes"] // 2


def test_a_herd_takes_from_peers_what_the_origin_is_too_slow_to_send(start):
    cluster, ticks = start(hosts=12)
    statuses = ticks.ask_all(cluster.hosts)
    needed = statuses[0]["held_bytes"]
    assert needed <= sum(s["chunk_bytes_from_origins"] for s in statuses) <= 3 * needed
    assert max(s["bytes_served_to_peers"] for s in statuses) <= 2 * needed


def test_late_arrivals_take_from_hosts_that_have_finished(start):
    cluster, ticks = start(hosts=4, send_rate="1M")
    assert all_from(ticks.ask(cluster.host), "origins")
    for host in cluster.hosts[1:]:
        assert mostly_from_peers(ticks.ask(host))


def test_hosts_with_different_queries_share_the_columns_they_have_in_common(start):
    cluster, ticks = start(hosts=3, send_rate="1M")
    ticks.ask(cluster.hosts[0], "ab")
    second = ticks.ask(cluster.hosts[1], "bc")
    assert second["held_bytes"] // 4 < second["chunk_bytes_from_peers"] <= second["held_bytes"] // 2
    assert mostly_from_peers(ticks.ask(cluster.hosts[2], "ac"))


def test_a_peer_serves_a_chunk_that_it_holds_in_an_older_layout(start):
    cluster, ticks = start(hosts=2, send_rate="1M")
    ticks.ask(cluster.hosts[0])
    assert cluster.run("compact", "ticks").stdout.strip() != ticks.token
    assert mostly_from_peers(ticks.ask(cluster.hosts[1]))


@pytest.mark.parametrize("state", ["evicted", "paused", "killed"])
def test_an_earlier_reader_that_cannot_help_costs_no_second_read(start, state):
    cluster, ticks = start(hosts=2, send_rate="4M")
    earlier, later = cluster.hosts
    ticks.ask(earlier)
    {"paused": earlier.pause, "killed": earlier.kill}.get(
        state, lambda: earlier.run("evict", "--all")
    )()
    announced = metric(cluster.origin, "announcements_total")
    status = ticks.ask(later)
    assert metric(cluster.origin, "announcements_total") > announced
    assert status["chunk_bytes_from_origins"] == status["held_bytes"]


def test_a_lying_peer_is_avoided_and_its_bytes_are_not_passed_on(start):
    cluster, ticks = start(hosts=3)
    liar, victim, next_in_line = cluster.hosts
    with contextlib.closing(LyingPeer(liar, lying=False)) as relay:
        ticks.ask(liar)
        # The victim has its metadata already, so that the lie is in a chunk.
        before = ticks.ask(victim, "a")
        relay.lying = True
        status = ticks.ask(victim)
        assert status["bad_transfers"] > 0
        assert "avoiding peer" in victim.log.read_text()
        from_origins = status["chunk_bytes_from_origins"] - before["chunk_bytes_from_origins"]
        assert from_origins == status["held_bytes"] * 3 // 4
    status = ticks.ask(next_in_line)
    assert status["chunk_bytes_from_peers"] > 0 and status["bad_transfers"] == 0


def test_a_peer_that_lies_about_metadata_costs_a_refetch(start):
    # So slow that the neighbour is asked even for footers.
    cluster, ticks = start(hosts=2, send_rate="4K")
    with contextlib.closing(LyingPeer(cluster.hosts[0])) as relay:
        for host in cluster.hosts:
            host.run("explain", "SELECT sum(a) FROM ticks")
        assert relay.lies > 0
        assert "avoiding peer" in cluster.hosts[1].log.read_text()
        cluster.origin.restart(send_rate="1G")
        assert all_from(ticks.ask(cluster.hosts[1]), "origins")


@pytest.mark.parametrize("fault", ["pause", "kill"])
def test_the_only_holder_fails_in_the_middle_of_serving(start, fault):
    cluster, ticks = start(hosts=2, peer_upload_rate="1M")
    holder, taker = cluster.hosts
    ticks.ask(holder)
    with ThreadPoolExecutor(1) as pool:
        answer = pool.submit(ticks.ask, taker)
        wait_until(lambda: taker.status()["chunk_bytes_from_peers"], "the first chunk")
        getattr(holder, fault)()
        assert answer.result()["chunk_bytes_from_origins"] > 0


def test_a_neighbour_finishes_a_fill_whose_origin_has_died(start):
    cluster, ticks = start(hosts=2, peer_upload_rate="4M")
    holder, taker = cluster.hosts
    ticks.ask(holder)
    with ThreadPoolExecutor(1) as pool:
        answer = pool.submit(ticks.ask, taker)
        wait_until(lambda: taker.status()["chunk_bytes_from_peers"], "the first chunk")
        cluster.origin.kill()
        assert mostly_from_peers(answer.result())


def test_a_herd_gets_past_a_holder_that_was_paused_before_it_came(start):
    cluster, ticks = start(hosts=7)
    needed = ticks.ask(cluster.host)["held_bytes"]
    cluster.host.pause()
    statuses = ticks.ask_all(cluster.hosts[1:])
    assert sum(s["chunk_bytes_from_origins"] for s in statuses) <= 3 * needed


def test_a_host_that_nobody_can_dial_still_takes_from_peers_and_blocks_nobody(start):
    cluster, ticks = start(hosts=2, send_rate="1M")
    hidden, other = cluster.hosts
    with socket.socket() as never_listens:
        never_listens.bind(("127.0.0.1", 0))
        hidden.restart(peer_advertise=f"127.0.0.1:{never_listens.getsockname()[1]}")
        ticks.ask(hidden, "a")
        assert all_from(ticks.ask(other, "ab"), "origins")
        assert ticks.ask(hidden, "b")["chunk_bytes_from_peers"] > 0


def test_a_host_with_serving_off_opens_no_port_and_still_takes(start):
    cluster, ticks = start(hosts=2, send_rate="1M")
    taker, other = cluster.hosts
    taker.restart(peer_serve=False)
    with pytest.raises(ConnectionRefusedError):
        socket.create_connection(peer_address(taker))
    ticks.ask(taker, "a")
    assert all_from(ticks.ask(other, "ab"), "origins")
    status = ticks.ask(taker, "b")
    assert status["chunk_bytes_from_peers"] > 0
    assert status["bytes_served_to_peers"] == 0


def test_with_peers_off_everything_comes_from_the_origins(start):
    cluster, ticks = start(hosts=2, peers=False)
    for host in cluster.hosts:
        status = ticks.ask(host)
        assert all_from(status, "origins")
        assert status["peers_connected"] == 0


def test_hosts_meet_again_after_the_origin_restarts(start):
    cluster, ticks = start(hosts=3, send_rate="1M")
    ticks.ask(cluster.hosts[0], "a")
    cluster.origin.restart()
    ticks.ask(cluster.hosts[1])
    assert mostly_from_peers(ticks.ask(cluster.hosts[2]))


def test_a_peer_cannot_vouch_for_latest(start):
    cluster, ticks = start(hosts=2, send_rate="1G")
    ticks.ask_all(cluster.hosts)
    cluster.origin.kill()
    assert cluster.host.query("SELECT sum(a) FROM ticks")["refused"] == "stale"


def counted(text):
    return bytes([len(text)]) + text


def ask_as(caller, host, chunk, claimed_table=b"ticks"):
    """Asks `host` for one chunk, without waiting for an offer. Returns all that it replies."""
    chunk_kind, hashes = b"\4", b"\1" + hashlib.sha256(chunk).digest()
    list_id = hashlib.sha256(counted(b"ticks") + chunk_kind + hashes).digest()
    replies = bytearray()
    with dial(host, caller) as link, contextlib.suppress(OSError):
        link.sendall(
            encode(Message.HELLO, counted(b"LPP1") + b"\1" + counted(b""))
            + encode(Message.WANT, b"\1" + counted(claimed_table) + chunk_kind + list_id)
            + encode(Message.LIST, b"\1" + hashes)
            + encode(Message.REQUEST, b"\1\0")
        )
        unread = bytearray()
        while data := link.recv(1 << 16):
            replies += data
            unread += data
            while message := take(unread):
                if message[0] in (Message.DATA, Message.CLOSED):
                    return replies
    return replies


def test_bytes_go_only_to_hosts_that_may_read_the_table(start, tmp_path):
    cluster, ticks = start(hosts=3, send_rate="1G")
    holder, allowed, outsider = cluster.hosts
    flags = [f"--authority={cluster.directory / 'authority'}", f"--out={tmp_path / 'outsider'}"]
    run("cert", "issue", "outsider", "--role=host", "--read=other", *flags)
    outsider.configure(
        cert=str(tmp_path / "outsider/cert.pem"), key=str(tmp_path / "outsider/key.pem")
    )
    ticks.ask(holder)
    chunk = ticks.first_chunk()
    first_slice = chunk[:1000]
    assert first_slice in ask_as(allowed, holder, chunk)
    assert first_slice not in ask_as(outsider, holder, chunk)
    assert first_slice not in ask_as(outsider, holder, chunk, claimed_table=b"other")
    assert first_slice not in ask_as(cluster.origin, holder, chunk)


def serves(host, caller, chunk):
    try:
        with Downloader(host, caller, "ticks", [hashlib.sha256(chunk).digest()]) as downloader:
            return downloader.fetch_all(at_once=1)
    except OSError:
        return False


@pytest.mark.parametrize("told", [0, 1])
def test_a_host_with_no_origin_hears_of_a_revocation_from_another(start, told):
    cluster, ticks = start(hosts=3, send_rate="1M")
    *linked, outcast = cluster.hosts
    ticks.ask(linked[0], "a")
    assert ticks.ask(linked[1], "a")["peers_connected"] == 1
    cluster.origin.stop()
    authority, other = cluster.directory / "authority", linked[1 - told]
    run("cert", "revoke", outcast.name, "--authority", authority)
    shutil.copy(authority / "revoked.pem", linked[told].config.parent)
    wait_until((other.data / "revocations.pem").exists, "the other host to hear")
    assert not serves(other, outcast, ticks.first_chunk())


def test_a_host_that_hears_no_origin_for_long_serves_no_peer(start):
    cluster, ticks = start(hosts=2, send_rate="1G")
    ticks.ask(cluster.host)

    def opens_a_stream():
        with dial(*cluster.hosts) as link:
            link.sendall(want_chunks("ticks", [hashlib.sha256(ticks.first_chunk()).digest()]))
            unread = bytearray()
            while True:
                while not (message := take(unread)):
                    unread += link.recv(1 << 16) or pytest.fail("the host hung up")
                if message[0] in (Message.OFFER, Message.CLOSED):
                    return message[0] == Message.OFFER

    assert opens_a_stream()
    cluster.origin.stop()
    wait_until(lambda: not opens_a_stream(), "the host to stop serving", timeout_s=120)
    cluster.origin.start()
    wait_until(opens_a_stream, "the host to serve again")
