"""The daemon itself: its socket, limits, exit codes, metrics and status."""

import json
import signal
import stat
import urllib.request
from xml.etree import ElementTree

import pyarrow as pa
import pytest

from harness.host_client import HostConnection
from harness.program import wait_until
from support.hosts import SUM, numbers, publish, refusal, relay_for, started, sum_of

ENDLESS = "SELECT sum(hash(range)) FROM range(1_000_000_000_000)"


def test_only_the_owner_can_open_the_socket(shared_cluster):
    assert stat.S_IMODE(shared_cluster.host.socket.stat().st_mode) == 0o600


def test_a_second_daemon_is_refused_and_harms_nothing(cluster, tmp_path):
    data = numbers()
    publish(cluster, data)
    same_folder = cluster.host.run("host", check=False)
    assert same_folder.returncode == 1
    assert str(cluster.host.data) in same_folder.stderr
    same_socket = cluster.host.run("host", f"--data={tmp_path / 'other'}", check=False)
    assert same_socket.returncode == 1
    assert "another host is listening" in same_socket.stderr
    assert cluster.host.rows(SUM) == sum_of(data)


@pytest.mark.parametrize(
    ("arguments", "code"),
    [
        (["query", "SELECT 1"], 0),
        (["query", "SELEC 1"], 1),
        (["query", ""], 1),
        (["query", "SELECT 1", "--socket=absent.sock"], 1),
        (["query", "SELECT ?", "--params=oops"], 1),
        (["unpin", "absent"], 1),
        (["evict", "absent"], 1),
        (["accept-history"], 1),
        (["query"], 2),
        (["evict"], 2),
        (["query", "SELECT 1", "--format=xml"], 2),
        (["query", "SELECT 1", "--fetch-limit=lots"], 2),
    ],
)
def test_exit_codes(shared_cluster, arguments, code, tmp_path):
    done = shared_cluster.host.run(*arguments, check=False, cwd=tmp_path)
    assert done.returncode == code
    assert bool(done.stderr) == (code != 0)


def test_sql_from_standard_input_with_parameters(shared_cluster):
    done = shared_cluster.host.run(
        "query",
        "-",
        "--format=json",
        '--params={"text": "\'; --", "list": [1, 2]}',
        input="SELECT $text, 2 IN $list",
    )
    assert json.loads(done.stdout)["rows"] == [["'; --", True]]


@pytest.mark.parametrize(
    ("path", "body", "status", "named"),
    [
        ("/v1/query", b"{", 400, "not JSON"),
        ("/v1/query", b"[]", 400, "object"),
        ("/v1/query", b'{"sql": "SELECT 1", "fromat": "csv"}', 400, "did you mean 'format'"),
        ("/v1/query", b'{"sql": 1}', 400, "'sql' must be a string"),
        ("/v1/query", b'{"sql": "SELECT 1", "time_zone": "Mars/Base"}', 400, "Mars/Base"),
        ("/v1/query", b'{"sql": "SELECT 1%s"}' % (b" " * 5_000_000), 400, "SQL"),
        ("/v1/query", b'{"sql": "FROM absent"}', 404, "absent"),
        ("/v1/status", b"{}", 400, "takes GET"),
        ("/v2/query", b"{}", 404, "/v2/query"),
    ],
    ids=range(9),
)
def test_bad_requests_are_named_and_the_connection_goes_on(
    shared_cluster, path, body, status, named
):
    connection = HostConnection(shared_cluster.host.socket)
    connection.request("POST", path, body)
    response = connection.getresponse()
    assert response.status == status
    assert named in json.load(response)["message"]
    assert connection.query("SELECT 1")["rows"] == [[1]]


def test_an_oversized_request_is_refused_unread(shared_cluster):
    connection = HostConnection(shared_cluster.host.socket)
    connection.request("POST", "/v1/query", headers={"Content-Length": str(1 << 40)})
    assert connection.getresponse().status == 413


def test_an_interrupt_stops_the_engine_and_others_are_answered_meanwhile(make_cluster):
    host = make_cluster(threads=2).host
    with started(host, "query", ENDLESS) as query:
        wait_until(lambda: host.status()["queries"]["running"] == 1, "the query")
        assert host.rows("SELECT 1") == [[1]]
        query.send_signal(signal.SIGINT)
        wait_until(lambda: host.status()["queries"]["cancelled"] == 1, "the cancel")


def test_sigterm_ends_running_queries_with_an_error(make_cluster):
    host = make_cluster(threads=2).host
    with started(host, "query", ENDLESS) as query:
        wait_until(lambda: host.status()["queries"]["running"] == 1, "the query")
        host.stop()
        assert query.wait() == 1


def test_queries_past_the_limit_are_refused_while_status_still_answers(cluster):
    # On a busy machine they take long to start, so none may wait for a head or a silent origin.
    request = json.dumps({"sql": SUM, "at": [publish(cluster, numbers(1))]}).encode()
    with relay_for(cluster) as relay:
        relay.drip("ranges")
        connections = [HostConnection(cluster.host.socket) for _ in range(256)]
        for connection in connections:
            connection.request("POST", "/v1/query", request)
        wait_until(lambda: cluster.host.status()["queries"]["running"] == 256, "the queries")
        assert refusal(cluster.host.query("SELECT 1")) == ("missing", "host_busy")
        relay.resume()
        for connection in connections:
            assert json.load(connection.getresponse())["rows"] == sum_of(numbers(1))


def test_as_many_latest_queries_as_the_limit_allows_are_all_answered(cluster):
    publish(cluster, numbers(1))
    connections = [HostConnection(cluster.host.socket) for _ in range(256)]
    for connection in connections:
        connection.request("POST", "/v1/query", json.dumps({"sql": SUM}).encode())
    for connection in connections:
        assert json.load(connection.getresponse()).get("rows") == sum_of(numbers(1))


def test_a_sort_beyond_the_memory_limit_spills_and_cleans_up(make_cluster):
    host = make_cluster(memory_limit="256M", threads=2).host
    ranked = "SELECT row_number() OVER (ORDER BY hash(range)) AS n FROM range(30_000_000)"
    assert host.rows(f"SELECT max(n) FROM ({ranked})") == [[30_000_000]]
    assert (host.data / "spill").is_dir()
    wait_until(lambda: host.status()["disk_bytes"] < 5_000_000, "the spill's reservation to end")


def test_metrics_and_health_on_the_socket_and_the_port(cluster):
    publish(cluster, numbers())
    cluster.host.rows(SUM)
    cluster.host.query("SELECT sum(b) FROM t", "--fetch-limit=0")
    base = f"http://{cluster.host.settings['metrics_listen']}"
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    assert opener.open(f"{base}/health").status == 200
    connection = HostConnection(cluster.host.socket)
    connection.request("GET", "/metrics")
    for page in (opener.open(f"{base}/metrics").read(), connection.getresponse().read()):
        lines = page.decode().splitlines()
        assert 'lacuna_host_queries_total{outcome="answered"} 1' in lines
        assert 'lacuna_host_refusals_total{reason="fetch_limit",refused="missing"} 1' in lines
        assert "lacuna_host_held_chunks 8" in lines


def test_status_draws_what_is_held_even_offline(cluster):
    publish(cluster, numbers(4))
    publish(cluster, numbers(4, start=40_000))
    cluster.host.rows("SELECT sum(a) FROM t WHERE id BETWEEN 35000 AND 55000")
    cluster.origin.stop()
    cluster.host.restart()
    lines = [" ".join(line.split()) for line in cluster.host.run("status").stdout.splitlines()]
    assert "a ···███·· 37%" in lines
    assert "1 other column ········ 0%" in lines
    assert any(line.startswith("t@2: 8 row groups x 3 columns") for line in lines)
    assert "did you mean 't'" in cluster.host.run("status", "tt", check=False).stderr


def test_the_picture_of_a_large_table_fits_and_keeps_names_as_text(cluster, tmp_path):
    hostile = "<script>&\x1b[2J"
    names = [hostile, *(f"c{index}" for index in range(99))]
    source = tmp_path / "wide.parquet"
    table = pa.table(dict.fromkeys(names, range(300)))
    pa.parquet.write_table(table, source, row_group_size=1)
    cluster.publish("t", source)
    cluster.host.rows("FROM t WHERE c0 = 299")

    shown = cluster.host.run("status", "t").stdout
    picture = shown[shown.index("t@1:") :].splitlines()
    assert len(picture) <= 27
    assert max(map(len, picture)) <= 100
    assert "·░ " in picture[1]
    assert "\x1b" not in shown

    cluster.host.run("status", f"--svg={tmp_path / 'mirror.svg'}")
    svg = ElementTree.parse(tmp_path / "mirror.svg")
    assert r"<script>&\x1b[2J" in [node.text for node in svg.findall("{*}text")]
    assert len(svg.findall("{*}rect")) == 2 + 100


def test_the_picture_follows_each_files_own_order_of_columns(cluster, tmp_path):
    (tmp_path / "many").mkdir()
    for index in range(600):
        names = "ab" if index % 2 else "ba"
        table = pa.table({name: [index, index + 1] for name in names})
        pa.parquet.write_table(table, tmp_path / f"many/{index}.parquet")
    cluster.publish("t", tmp_path / "many")
    cluster.host.rows("SELECT sum(a) FROM t")

    picture = HostConnection(cluster.host.socket).call("/v1/picture", {"table": "t"})
    held = {column["name"]: column["row_groups_held"] for column in picture["columns"]}
    assert held == {"a": 600, "b": 0}
