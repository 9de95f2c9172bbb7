"""Views and macros from SQL files."""

import datetime as dt
import itertools
import json
import os
import re
import subprocess
import tempfile
import threading
from pathlib import Path

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import lacuna
import lacuna.dbapi
from harness.host_client import HostConnection
from harness.postgres import postgres_for
from harness.program import ROOT, run, wait_until
from support.following import Hours, number_of, rest
from support.hosts import SUM, numbers, publish
from support.manual import examples, run_script
from support.publishing import heads, write

EXAMPLES = ROOT / "examples/definitions"
NOBODY = 65534


class Desk:
    """A host with a folder for the team, and a table `t` whose `x` is 0 to 9,999."""

    def __init__(self, cluster, folder):
        self.cluster = cluster
        self.host = cluster.host
        self.folder = folder
        self.team = folder / "team"
        self.team.mkdir()
        self.host.restart(definitions=self.team)
        self._numbers = itertools.count()
        self.token = self.publish("t", x=range(10_000), y=[1] * 10_000)

    def publish(self, table, **columns):
        path = self.folder / f"{next(self._numbers)}.parquet"
        pq.write_table(pa.table(columns), path, row_group_size=1000)
        return self.cluster.publish(table, path)

    def define(self, sql, name="mine.sql", check=True):
        (self.folder / name).write_bytes(sql.encode() if isinstance(sql, str) else sql)
        return self.host.run("define", self.folder / name, check=check)

    def share(self, sql, name="team.sql"):
        (self.team / name).write_bytes(sql.encode() if isinstance(sql, str) else sql)

    def value(self, sql, *flags):
        ((value,),) = self.host.rows(sql, *flags)
        return value

    def error(self, sql, *flags):
        done = self.host.run("query", sql, *flags, check=False)
        assert done.returncode == 1, done
        return done.stderr


@pytest.fixture(scope="module")
def shared_desk(shared_cluster, tmp_path_factory):
    return Desk(shared_cluster, tmp_path_factory.mktemp("desk"))


@pytest.fixture
def desk(shared_desk):
    yield shared_desk
    for path in shared_desk.team.iterdir():
        path.unlink()
    host = lacuna.connect(shared_desk.host.config)
    for name in {one["file"] for one in host.definitions()["definitions"]}:
        host.undefine(name)


@pytest.fixture
def own_desk(cluster, tmp_path):
    return Desk(cluster, tmp_path)


def test_the_manual(cluster, tmp_path):
    run("generate", tmp_path / "ticks", "--files=4", "--columns=4")
    cluster.publish("ticks", tmp_path / "ticks")
    script = examples("docs/definitions.md", "sh")
    output = run_script(script, tmp_path, LACUNA_CONFIG=str(cluster.host.config))
    assert re.search(r"^adjusted +view +yours +prices.sql, line 1$", output, re.M)
    assert (tmp_path / "used.sql").read_text().startswith("CREATE VIEW adjusted AS")


def test_every_front_end_names_the_same_hash(desk):
    desk.share("CREATE MACRO twice(n) AS 2 * n; CREATE MACRO unused() AS 1")
    desk.define("CREATE VIEW v(z) AS SELECT twice(x) FROM t WHERE x < 3")
    sql = "SELECT sum(z) AS unused FROM v"
    answer = desk.host.query(sql)
    digest = answer["definitions"]
    assert answer["rows"] == [[6]] and answer["versions"] == {"t": desk.token}
    assert desk.host.run("definitions", digest).stdout == (
        "CREATE MACRO twice(n) AS 2 * n;\nCREATE VIEW v(z) AS SELECT twice(x) FROM t WHERE x < 3;\n"
    )
    lines = f"{desk.token}\ndefinitions {digest}\n"
    assert desk.host.run("query", sql).stdout.endswith(lines)
    assert desk.host.run("query", sql, "--format=csv").stderr == lines
    assert desk.host.arrow(sql).schema.metadata[b"lacuna.definitions"] == digest.encode()
    parquet = desk.host.run("query", sql, "--format=parquet", text=False).stdout
    assert (
        pq.read_schema(pa.BufferReader(parquet)).metadata[b"lacuna.definitions"] == digest.encode()
    )
    assert digest in desk.host.run("explain", sql).stdout
    assert digest in desk.host.run("fetch", sql).stdout

    connection = HostConnection(desk.host.socket)
    connection.request("POST", "/v1/query", json.dumps({"sql": sql, "format": "csv"}))
    assert connection.getresponse().headers["Lacuna-Definitions"] == digest
    connection.close()
    cursor = lacuna.dbapi.connect(desk.host.config).cursor()
    cursor.execute(sql)
    assert cursor.definitions == digest
    host = lacuna.connect(desk.host.config)
    assert host.sql(sql).to_pandas().attrs["lacuna.definitions"] == digest
    assert host.sql("SELECT max(x) AS v, 1 AS twice FROM t").definitions is None


def test_an_answer_can_be_repeated_whatever_changes(own_desk):
    desk = own_desk
    desk.share("CREATE MACRO scale(n) AS 2 * n")
    desk.define("CREATE VIEW v AS SELECT scale(x) AS z FROM t -- the last line")
    sql = "SELECT max(z) FROM v"
    first = desk.host.query(sql)
    desk.share("CREATE MACRO scale(n) AS 3 * n")
    assert desk.value(sql) == 29_997
    desk.host.run("undefine", "mine.sql")
    desk.publish("t", x=[10**6], y=[1])
    desk.publish("v", z=[7])
    desk.host.kill()
    desk.host.start()
    assert desk.value(sql) == 7
    again = lacuna.connect(desk.host.config).sql(
        sql, at=first["versions"], definitions=first["definitions"]
    )
    assert again.to_arrow().to_pylist() == [{"max(z)": 19_998}]
    assert again.definitions == first["definitions"]

    (kept,) = desk.host.data.glob(f"definitions/*/kept/{first['definitions']}")
    kept.write_text(kept.read_text().replace("2", "4"))
    assert "keeps no definitions" in desk.error(sql, "--definitions", first["definitions"])
    assert "all 64 digits" in desk.error(sql, "--definitions", "../../floor")


def test_the_kept_text_gives_the_same_hash_again(desk):
    desk.define(
        "create macro b(n) as n + 1 -- one more\n;\n/* next */ create view a as select b(1)"
    )
    digest = desk.host.query("FROM a")["definitions"]
    desk.define(desk.host.run("definitions", digest).stdout)
    assert desk.host.query("FROM a")["definitions"] == digest


def test_a_view_never_hides_a_table(desk):
    assert "line 1: 't' is a table" in desk.define("CREATE VIEW t AS SELECT 1", check=False).stderr
    desk.share("CREATE VIEW t AS SELECT 1 AS x; CREATE VIEW later AS SELECT max(x) AS x FROM t")
    desk.define("CREATE VIEW outer_one AS FROM later")
    for _ in range(2):
        assert desk.value("FROM later") == desk.value("FROM outer_one") == 9999
    token = desk.publish("later", x=[-1])
    for sql in ("FROM later", "FROM outer_one"):
        answer = desk.host.query(sql)
        assert (answer["rows"], answer["versions"]) == ([[-1]], {"later": token})
        assert ("definitions" in answer) == ("outer" in sql)
    assert "'later' is a table" in desk.host.run("definitions", check=False).stderr
    desk.cluster.run("drop", "later")
    assert desk.value("FROM later") == 9999
    assert desk.value("FROM later", "--at", token) == -1


def test_a_broken_view_does_not_hide_a_table_either(desk):
    desk.share("CREATE VIEW newcomer AS SELECT FROM FROM")
    assert "team.sql, line 1" in desk.error("FROM newcomer")
    desk.publish("newcomer", x=[5])
    assert desk.value("FROM newcomer") == 5


def test_names_in_the_query_do_not_reach_into_a_definition(desk):
    desk.share("CREATE MACRO abs(n) AS 0")
    desk.define("""CREATE VIEW v AS SELECT max(x) AS m FROM t;
        CREATE MACRO most() AS TABLE SELECT max(x) FROM t;
        CREATE MACRO top() AS (SELECT max(x) FROM t);
        CREATE VIEW dangling AS SELECT outside AS n""")
    for use in ("FROM v", "FROM most()", "SELECT top()", "SELECT n FROM public.v AS w(n)"):
        assert desk.value(f"WITH t AS (SELECT -1 AS x) {use}") == 9999
    assert desk.value("WITH v AS (SELECT -1) FROM v") == -1
    assert desk.value("SELECT abs(-1)") == 1
    assert "line 4" in desk.error("SELECT n FROM (SELECT 1 AS outside), dangling")
    own = lacuna.connect(desk.host.config).sql("FROM v", tables={"v": pa.table({"m": [3]})})
    assert (own.to_arrow().to_pylist(), own.definitions) == ([{"m": 3}], None)
    assert desk.value("FROM query_table(?)", "--params", '["v"]') == 9999


def test_definitions_stay_in_the_sandbox(desk):
    secret = write(desk.folder / "secret.parquet", x=[1])
    desk.share(f"""CREATE VIEW a AS FROM read_parquet('{secret}');
        CREATE VIEW b AS FROM '{secret}';
        CREATE MACRO c() AS TABLE FROM duckdb_settings();
        CREATE MACRO d() AS current_setting('temp_directory');
        COPY (SELECT 1) TO '{desk.folder}/out.csv';
        CREATE VIEW e AS FROM e;
        CREATE MACRO f(n) AS f(n)""")
    for sql in ("FROM a", "FROM b", "FROM c()", "SELECT d()"):
        assert re.search("not available|can't read files", desk.error(sql))
    assert "recurs" in desk.error("FROM e") and "The query uses f" in desk.error("SELECT f(1)")
    assert "line 5: a file of definitions may" in desk.host.run("definitions", check=False).stderr
    assert not (desk.folder / "out.csv").exists()


def test_a_view_has_the_hosts_grants(own_desk):
    desk = own_desk
    desk.publish("secret", x=[1])
    authority = desk.cluster.directory / "authority"
    bundle = desk.folder / "narrow"
    run(
        "cert",
        "issue",
        "narrow",
        "--role=host",
        "--read=t",
        "--authority",
        authority,
        "--out",
        bundle,
    )
    desk.host.restart(cert=bundle / "cert.pem", key=bundle / "key.pem")
    desk.define("CREATE VIEW allowed AS SELECT max(x) FROM t; CREATE VIEW leak AS FROM secret")
    assert desk.value("FROM allowed") == 9999
    assert "secret" in desk.error("FROM leak")


def test_pruning_and_reuse_work_through_them_and_follow_each_edit(desk):
    desk.publish("r", x=range(10_000), g=[i % 3 for i in range(10_000)])
    sql = "SELECT g, total(z) FROM v WHERE x < 3000 GROUP BY g ORDER BY g"
    for factor in (2, 3, 2):
        desk.share(f"""CREATE VIEW v AS SELECT x, g, x * {factor} AS z FROM r;
            CREATE MACRO total(n) AS sum(n)""")
        answers = [desk.host.query(sql), desk.host.query(sql), desk.host.query(sql + " DESC")]
        expected = [[g, factor * sum(range(g, 3000, 3))] for g in range(3)]
        assert [one["rows"] for one in answers] == [expected, expected, expected[::-1]]
        assert len({one["definitions"] for one in answers}) == 1
        assert answers[0]["stats"]["chunks_needed"] == 6
        assert answers[1]["stats"]["reuse"]["answer"]
        assert answers[2]["stats"]["reuse"]["row_groups"] == 3


def test_a_definition_may_name_versions(desk):
    desk.publish("h", x=[1])
    desk.publish("h", x=[2])
    desk.define("""CREATE VIEW v AS SELECT sum(x) FROM h;
        CREATE MACRO was(n) AS TABLE SELECT sum(h.x) FROM h AT (VERSION => n)""")
    assert [desk.value(f"FROM was({n})") for n in (1, 2)] == [1, 3]
    assert desk.value("FROM v", "--at=h@1") == 1
    assert "is a view" in desk.error("FROM v AT (VERSION => 1)")


def test_a_pin_works_through_a_view_offline(own_desk):
    desk = own_desk
    desk.define("CREATE VIEW v AS SELECT max(x) FROM t")
    desk.host.run("fetch", "FROM v", "--pin=trip")
    desk.cluster.origin.stop()
    desk.host.restart()
    assert desk.value("FROM v", "--at=trip") == desk.value("FROM v", "--at", desk.token) == 9999
    desk.share("CREATE VIEW w AS SELECT max(x) + 1 FROM t")
    assert desk.value("FROM w", "--at=trip") == 10_000


def test_a_view_in_place_of_a_dropped_table_works_at_later_pins_and_tags(own_desk):
    desk, sql = own_desk, "SELECT max(x) FROM ticks"
    desk.publish("ticks", x=[-1])
    desk.host.run("fetch", sql, "--pin=before")
    desk.cluster.run("drop", "ticks", "--grace=0")
    desk.define("CREATE VIEW ticks AS FROM t")
    desk.cluster.run("tag", "eod", "t")
    desk.host.run("fetch", sql, "--pin=after")
    assert [desk.value(sql, "--at", at) for at in ("after", "eod")] == [9999] * 2
    desk.cluster.origin.stop()
    desk.host.restart()
    assert [desk.value(sql, "--at", at) for at in ("before", "after")] == [-1, 9999]
    assert desk.host.status()["pins"][0]["versions"] == [desk.token]
    # A table of that name wins again, even offline.
    desk.cluster.origin.start()
    desk.publish("ticks", x=[-2])
    assert desk.value(sql) == -2
    desk.cluster.origin.stop()
    assert "no version of 'ticks'" in desk.error(sql, "--at=after")


@pytest.mark.parametrize("has_read", [False, True])
def test_a_view_does_not_stand_for_a_dropped_table_that_a_tag_or_time_names(own_desk, has_read):
    desk, sql = own_desk, "SELECT max(x) FROM ticks"
    desk.publish("ticks", x=[-1])
    desk.cluster.run("tag", "eod", "ticks", "t")
    then = dt.datetime.now(dt.UTC).isoformat(timespec="milliseconds")
    if has_read:
        assert desk.value(sql) == -1
    desk.cluster.run("drop", "ticks", "--force")
    desk.define("CREATE VIEW ticks AS FROM t")
    for at in ("eod", then):
        assert "has been dropped" in desk.error(sql, "--at", at)


@pytest.mark.parametrize("has_read", [False, True])
@pytest.mark.parametrize("grace", ["0", "1d"])
def test_a_time_tells_a_dropped_table_from_the_view_in_its_place(own_desk, has_read, grace):
    def now():
        return dt.datetime.now(dt.UTC).isoformat(timespec="milliseconds")

    desk, sql, earlier = own_desk, "SELECT max(x) FROM ticks", now()
    desk.publish("ticks", x=[-1])
    during = now()
    if has_read:
        assert desk.value(sql) == -1
    desk.cluster.run("drop", "ticks", "--grace", grace)
    desk.define("CREATE VIEW ticks AS FROM t; CREATE VIEW alone AS SELECT max(x) FROM ticks")
    for query in (sql, "FROM alone"):
        assert [desk.value(query, "--at", at) for at in (earlier, now())] == [9999] * 2
        assert "has been dropped" in desk.error(query, "--at", during)


@pytest.mark.release_only
def test_a_slow_origin_lets_no_view_stand_for_a_table_at_a_time(own_desk):
    desk = own_desk
    desk.publish("ticks", x=[-1])
    then = dt.datetime.now(dt.UTC).isoformat(timespec="milliseconds")
    desk.cluster.run("drop", "ticks")
    desk.define("CREATE VIEW ticks AS FROM t")
    desk.cluster.origin.pause()
    resume = threading.Timer(2, desk.cluster.origin.resume)
    resume.start()
    done = desk.host.run("query", "SELECT max(x) FROM ticks", "--at", then, check=False)
    resume.join()
    assert done.returncode != 0, done.stdout


def test_a_follow_goes_where_its_view_goes(own_desk):
    desk = own_desk
    old, new = Hours(desk.cluster, table="old"), Hours(desk.cluster, table="new")
    old.append()
    new.append()
    desk.define("CREATE VIEW v AS FROM old")
    desk.host.run("follow", "SELECT sum(a) FROM v")
    for ticks in (old, new):
        desk.define(f"CREATE VIEW v AS FROM {ticks.table}")
        wait_until(
            lambda t=ticks: desk.host.status()["following"]["queries"][0]["tables"] == [t.table],
            "the follow to move",
        )
        rest(desk.host, ticks.table, number_of(ticks.append()))
        assert desk.host.query("SELECT sum(a) FROM v")["stats"]["bytes_fetched"] == 0


def test_a_bad_file_names_its_line_and_stops_nothing_else(desk):
    desk.share("""CREATE VIEW good AS SELECT 1;
        CREATE VIEW typo AS
        SELECT x,
          FORM t WHERE;
        CREATE VIEW column_gone AS
        SELECT x,
          nothing FROM t;
        CREATE VIEW table_gone AS FROM nowhere;
        CREATE VIEW also_good AS SELECT 2
        CREATE VIEW unclosed AS SELECT 'a;
        CREATE VIEW swallowed AS SELECT 3""")
    desk.share(b"\x00\x01binary", "junk.sql")
    desk.share("not SQL", "README.txt")
    assert [desk.value(f"FROM {name}") for name in ("good", "also_good")] == [1, 2]
    assert desk.value("SELECT count(*) AS typo FROM t") == 10_000
    for name, line in {
        "typo": 4,
        "column_gone": 7,
        "table_gone": 8,
        "unclosed": 10,
        "swallowed": 10,
    }.items():
        assert f"team.sql, line {line}" in desk.error(f"FROM {name}")
    listing = desk.host.run("definitions", check=False)
    assert listing.returncode == 1 and "also_good" in listing.stdout
    assert set(re.findall(r"(\w+).sql, line (\d+)", listing.stderr)) == {
        ("team", "4"),
        ("team", "10"),
        ("junk", "1"),
    }


@pytest.mark.parametrize(
    ("sql", "message"),
    [
        ("CREATE VIEW v AS SELECT 2;\nCREATE VIEW w AS\nSELEC 1", "line 3: syntax error"),
        ("CREATE VIEW v AS SELECT 2;\nSELECT 1", "line 2: a file of definitions may"),
        (
            "CREATE VIEW v AS SELECT 2;\nCREATE VIEW V AS SELECT 3",
            "also defined in mine.sql, line 1",
        ),
        ("CREATE VIEW theirs AS SELECT 2", "team.sql, line 1; rename one"),
        ("CREATE MACRO median(n) AS n", "'median' is built in"),
        ("CREATE VIEW v AS SELECT $1", "can't have ?"),
        ("CREATE VIEW other.v AS SELECT 2", "no schema"),
        ("CREATE VIEW v AS SELECT 2;\n/* open", "line 2: nothing is read"),
        ("CREATE VIEW v AS\nSELECT 'é'".encode("cp1252"), "line 2: this is not UTF-8"),
        ("-- nothing", "has no CREATE VIEW"),
    ],
)
def test_define_refuses_a_bad_file_and_keeps_the_old_one(desk, sql, message):
    desk.share("CREATE VIEW theirs AS SELECT 0")
    desk.define("CREATE VIEW v AS SELECT 1")
    assert message in desk.define(sql, check=False).stderr
    assert desk.value("FROM v") == 1


def test_files_are_read_as_they_are_saved(desk):
    text = "-- prix ajusté\nCREATE VIEW v AS\nSELECT 'é;\n' || m();\ncreate or replace macro \"M\"() as 1;\n"
    forms = [
        text.encode(),
        text.replace("\n", "\r\n").encode("utf-8-sig"),
        text.replace("\n", "\r\n").encode("utf-16"),
        ("\ufeff" + text).encode("utf-16-be"),
        text.rstrip(";\n").encode(),
        text.replace("VIEW v", "VIEW\u00a0v").encode(),
    ]
    host = lacuna.connect(desk.host.config)
    answers = []
    for form in forms:
        desk.define(form)
        answers.append(desk.host.query("FROM v"))
        host.define(desk.folder / "mine.sql")
        answers.append(desk.host.query("FROM v"))
        host.undefine("mine.sql")
        desk.share(form, "TEAM.SQL")
        answers.append(desk.host.query("FROM v"))
        (desk.team / "TEAM.SQL").unlink()
    assert all(one["rows"] == [["é;\n1"]] for one in answers)
    assert len({one["definitions"] for one in answers}) == 1


@pytest.mark.skipif(os.geteuid() != 0, reason="needs a second user")
def test_a_users_own_stay_private(own_desk):
    desk = own_desk

    def call(user, name, /, **body):
        curl = [
            "curl",
            "-sS",
            "--unix-socket",
            path,
            "-d",
            json.dumps(body),
            f"http://host/v1/{name}",
        ]
        options = {"cwd": "/", "user": user, "group": path.stat().st_gid}
        return json.loads(subprocess.check_output(curl, **options))

    with tempfile.TemporaryDirectory() as folder:
        os.chmod(folder, 0o755)
        path = Path(folder, "socket")
        desk.host.address = str(path)
        desk.host.restart(socket=path, socket_for_group=True)
        desk.share("CREATE VIEW common AS SELECT min(x) FROM t")
        digests = {}
        for user in (NOBODY, NOBODY - 1):
            sql = f"CREATE VIEW v AS SELECT max(x) + {user} FROM t; CREATE VIEW of_{user} AS FROM v"
            call(user, "define", name="mine.sql", sql=sql)
        for user in (NOBODY, NOBODY - 1) * 2:
            answer = call(user, "query", sql="FROM v")
            assert answer["rows"] == [[9999 + user]]
            digests[user] = answer["definitions"]
        for user in (0, NOBODY - 1):
            replies = [
                call(user, "definitions"),
                call(user, "definitions", hash=digests[NOBODY]),
                call(user, "query", sql="FROM v", definitions=digests[NOBODY]),
                call(user, "query", sql="SHOW TABLES"),
                call(user, "query", sql="FROM information_schema.columns"),
                call(user, "query", sql="FROM of_6553"),
            ]
            assert [one.get("reason") for one in replies[1:3]] == ["no_such_definitions"] * 2
            assert f"of_{NOBODY}" not in json.dumps(replies)
        assert call(0, "undefine", name="mine.sql")["reason"] == "no_such_definitions"
        common = call(NOBODY, "query", sql="FROM common")["definitions"]
        assert call(NOBODY - 1, "query", sql="FROM common", definitions=common)["rows"] == [[0]]


def test_every_way_to_list_the_tables_shows_the_views(desk):
    desk.share("CREATE VIEW v AS SELECT 1; CREATE VIEW names AS FROM (SHOW TABLES)")
    # Other tests publish to this cluster too.
    tables = heads(desk.cluster)
    for sql in (
        "SHOW",
        "DESCRIBE;",
        "SHOW /* the */ TABLES",
        "SHOW ALL",
        "SHOW -- them",
        "/* all */ DESC",
        'DESC "Tables"',
        "FROM (SHOW) LIMIT 999",
        "FROM (SHOW ALL TABLES) ORDER BY 1",
        "FROM names",
        "WITH listed AS (FROM (SHOW TABLES)) FROM listed",
    ):
        assert desk.host.rows(sql) == [[name] for name in sorted([*tables, "names", "v"])], sql


def test_listings_show_views_and_survive_broken_ones(desk):
    desk.share("CREATE VIEW v AS SELECT x / 2 AS half FROM t; CREATE VIEW broken AS FROM nowhere")
    assert ["v"] in desk.host.rows("SHOW TABLES")
    columns = "SELECT column_name, data_type FROM information_schema.columns WHERE table_name = 'v'"
    assert desk.host.rows(columns) == [["half", "DOUBLE"]]
    assert desk.host.rows("DESCRIBE v")[0][:2] == ["half", "DOUBLE"]
    with postgres_for(desk.host) as server, psycopg.connect(server.address) as connection:
        assert ("v",) in connection.execute("SELECT viewname FROM pg_views").fetchall()
        assert ("v",) not in connection.execute("SELECT tablename FROM pg_tables").fetchall()


# Each means something else to PostgreSQL, or is refused on its port.
LACUNAS_OWN = [
    "7 / 2",
    "isinf(exp(1000))",
    "exp(1000)::TEXT",
    "(SELECT n FROM (VALUES (1), (NULL)) v(n) ORDER BY n DESC LIMIT 1)",
    "(SELECT r FROM reals) = 0.1",
    "nullif((SELECT r FROM reals), 0.1) IS NULL",
    "'2027-01-05 08:00:00-05'::TIMESTAMP",
    "(SELECT d FROM reals) = '100.255'",
    "TIMESTAMPTZ '2027-03-15 12:00' - TIMESTAMPTZ '2027-03-13 12:00'",
    "(SELECT min(n) FROM (SELECT * FROM (SELECT 1 AS n) UNION ALL SELECT * FROM (SELECT 'a')))",
    "TIMESTAMP '2027-01-05 00:00:00.123456789'",
]


def test_they_keep_lacunas_meaning_on_postgresqls_port(desk):
    sql = "CREATE VIEW reals AS SELECT 0.1::REAL AS r, 100.26::DECIMAL(10, 2) AS d;\n"
    sql += "CREATE MACRO minus(a, b) AS a - b; CREATE MACRO same(a) AS NOT NOT a;\n"
    sql += "CREATE MACRO grown(a) AS exp(a); CREATE MACRO total(a) AS sum(a);\n"
    sql += "CREATE MACRO shown(a) AS a::TEXT;\n"
    sql += "CREATE MACRO below(a) AS (SELECT avg(x / 2) FROM t WHERE x < a);\n"
    sql += "CREATE MACRO above(least) AS TABLE SELECT d FROM reals WHERE d > least;\n"
    sql += "CREATE MACRO absent(a, items) AS a <> ALL(items);\n"
    uses = ["minus(TIMESTAMPTZ '2027-03-15 12:00', TIMESTAMPTZ '2027-03-13 12:00')"]
    uses += ["isinf(grown(1000))", "total(1) OVER ()", "(SELECT below(k) FROM range(5, 6) r(k))"]
    uses += [f"absent(1, {items})" for items in ("NULL::INT[]", "(SELECT NULL::INT[])", "[2]")]
    for i, text in enumerate(LACUNAS_OWN):
        sql += f"CREATE VIEW v{i} AS SELECT {text}; CREATE MACRO m{i}() AS {text};"
        sql += f"CREATE MACRO t{i}() AS TABLE SELECT {text};\n"
        uses += [f"(FROM v{i})", f"m{i}()", f"(FROM t{i}())"]
    desk.define(sql)
    host = lacuna.connect(desk.host.config, time_zone="America/New_York")
    with postgres_for(desk.host) as server, psycopg.connect(server.address, autocommit=True) as pg:
        pg.execute("SET TimeZone = 'America/New_York'")
        for use in uses:
            query = f"SELECT shown(n) AS n FROM (SELECT {use} AS n)"
            expected = host.sql(query)
            assert pg.execute(query).fetchone() == (expected.to_arrow()["n"][0].as_py(),), use
            assert pg.execute("SHOW lacuna.definitions").fetchone() == (expected.definitions,)
        # The statement's own text is still PostgreSQL's, even as an argument.
        assert pg.execute("SELECT r = 0.1, same(r = 0.1) FROM reals").fetchone() == (False, False)
        assert pg.execute("SELECT count(*) FROM above(%s)", ["100.255"]).fetchone() == (1,)

        notices = []
        pg.add_notice_handler(lambda notice: notices.append(notice.message_primary))
        pg.execute("FROM v0")
        desk.define("CREATE VIEW v0 AS SELECT 0")
        pg.execute(f"SET lacuna.at_definitions = '{notices[0].removeprefix('definitions: ')}'")
        assert pg.execute("FROM v0").fetchone() == (3.5,)


def test_bars_open_and_close_in_the_tables_order_when_times_tie(desk):
    rows = 30_000
    times = pa.array([row // 10_000 * 60 for row in range(rows)], pa.timestamp("s", "UTC"))
    prices = [(row * 7919 + 5) % rows for row in range(rows)]
    desk.publish("sweeps", ts=times, symbol=["A"] * rows, price=prices, size=[1] * rows)
    desk.host.run("define", EXAMPLES / "bars.sql")
    bars = "bars('sweeps', INTERVAL 1 MINUTE, '1970-01-01', '1970-01-02')"
    assert desk.host.rows(f"SELECT open, close FROM {bars} ORDER BY start") == [
        [prices[first], prices[first + 9999]] for first in range(0, rows, 10_000)
    ]


def test_the_examples(desk):
    times = pa.array([0, 10, 50, 70, 80, 200], pa.timestamp("s", "UTC"))
    prices = [10.0, 12.0, 11.0, 20.0, None, 40.0]
    desk.publish(
        "ticks",
        ts=times,
        symbol=["A"] * 6,
        price=prices,
        size=[1, 2, 1, 4, 9, 1],
        bid=[9.0, 11.0, 10.0, 14.0, 29.0, 39.0],
        ask=[11.0, 13.0, 12.0, 16.0, 31.0, 41.0],
    )
    desk.host.run("define", *EXAMPLES.glob("*.sql"))
    span = "INTERVAL 1 MINUTE, '1970-01-01 00:00', '1970-01-01 00:01:15'"
    bars = (
        f"SELECT open, high, low, close, volume, trades FROM bars('ticks', {span}) ORDER BY start"
    )
    assert desk.host.rows(bars) == [[10, 12, 10, 11, 4, 3], [20, 20, 20, 20, 4, 1]]
    assert desk.value("SELECT vwap(price, size) FROM ticks") == pytest.approx(165 / 9)
    markouts = f"SELECT round(markout_bps) FROM markouts('ticks', 'ticks', {span}) ORDER BY ts"
    assert desk.host.rows(markouts) == [[1000], [2500], [17273], [5000]]
    with postgres_for(desk.host) as server, psycopg.connect(server.address) as connection:
        for path in EXAMPLES.glob("*.sql"):
            (usage,) = re.findall(r"^--   (.*)", path.read_text(), re.M)
            assert len(connection.execute(usage).fetchall()) == len(desk.host.rows(usage))


def test_a_view_stands_for_a_freed_table_at_a_time_in_its_grace(cluster, tmp_path):
    publish(cluster, numbers(1), table="other")
    publish(cluster, numbers(1, seed=1))
    cluster.run("drop", "t")
    (tmp_path / "views.sql").write_text("CREATE VIEW t AS FROM other")
    cluster.host.run("define", tmp_path / "views.sql")
    then = dt.datetime.now(dt.UTC).isoformat(timespec="milliseconds")
    cluster.run("drop", "t", "--grace=0")
    assert cluster.host.run("query", SUM, "--at", then, check=False).returncode == 0
