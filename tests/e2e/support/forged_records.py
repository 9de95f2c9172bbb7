"""Made-up records for the history checker."""

import duckdb
import pytest

from torture import queries
from torture.check import check_records
from torture.layout import TWIN_WITH_PEERS, TWIN_WITHOUT, description, names
from torture.pair import PAIR
from torture.sources import TABLES, Source, SourceFolder

SEED = 7
QUERY = queries.totals("trades", ["v0", "v1", "v2"], 0, 0)
ORIGINAL, CORRECTED = Source("trades", 0), Source("trades", 0, revision=1)


def token(number, table="trades"):
    return f"{table}@{number}-{number:064x}"


class Story:
    """A sound history: trades@1 at time 1, its correction trades@2 at time 20, the end at 900."""

    def __init__(self, sources):
        self.sources = sources
        self.records = []
        nodes = [
            *names("host", 2),
            TWIN_WITH_PEERS,
            TWIN_WITHOUT,
            *names("origin", 5),
            *names("catalog", 3),
        ]
        self.add("run", 0, **description(SEED, dict.fromkeys(nodes, "here"), 0))[
            "ballast_files"
        ] = 0
        self.commit(1, Source("quotes", 0), 1)
        self.commit(1, ORIGINAL, 1)
        self.commit(20, CORRECTED, 2)
        self.finals = {}
        for table, count in zip(TABLES, (2, 1), strict=True):
            log = [{"token": token(n + 1, table), "expired": False} for n in range(count)]
            self.finals[table] = self.add("final_log", 900, table=table, log=log, published=True)
        self.audits = [self.answer(901, number, at=token(number), audit=True) for number in (1, 2)]
        reply = self.reply({"quotes": token(1, "quotes")}, [[2400]])
        self.ask(901, reply, query=queries.count("quotes"), at=token(1, "quotes"), audit=True)
        for audit in self.audits:
            audit["host"] = "host-1"

    def add(self, kind, time, **fields):
        self.records.append({"kind": kind, "time": time, **fields})
        return self.records[-1]

    def commit(self, time, source, number):
        name, table = f"commit {source}", source.table
        add = {str(source): self.sources.digest(source)}
        change = {"table": table, "step": "append", "command": "publish", "add": add, "remove": []}
        self.add("intent", time - 1, id=name, **change)
        self.add("outcome", time, id=name, sent=time - 1, reply={"token": token(number, table)})
        self.version(time, table, number, token(number, table), name)

    def commit_together(self, time, in_logs=TABLES):
        """Makes trades@3 and quotes@2, which no query of the story's sees but `counts`."""
        add = {str(s): self.sources.digest(s) for s in (Source(table, 1) for table in TABLES)}
        change = {"step": "together", "command": "commit", "add": add, "remove": []}
        self.add("intent", time - 1, id="both", table="trades", tables=TABLES, **change)
        for table, number in zip(in_logs, (3, 2), strict=False):
            self.version(time, table, number, token(number, table), "both")

    def counts(self, sent, release, took=0.1, **numbers):
        first = next(iter(numbers))
        query = queries.counts_of_all(False, first) if len(numbers) > 1 else queries.count(first)
        rows = [
            [
                4800 if token(n, t) in (token(3), token(2, "quotes")) else 2400
                for t, n in numbers.items()
            ]
        ]
        reply = self.reply({table: token(n, table) for table, n in numbers.items()}, rows)
        self.ask(sent, reply | {"releases": dict.fromkeys(numbers, release)}, took, query)

    def steward(self):
        """Makes orders@1 at 10 s, which is tagged, and orders@2 at 20 s. Returns the final log."""
        log = []
        for number in (1, 2):
            name = token(number, "orders")
            self.add("edit", 10 * number, step="append", token=name, sums=[[number, 0]])
            log.append({"token": name, "time_ms": 10_000 * number, "expired": False})
        self.add("tag", 11, name="old", versions={"orders": token(1, "orders")})
        return self.add("side_log", 900, table="orders", log=log)["log"]

    def ask_aside(self, sent, number, **notes):
        reply = {"versions": {"orders": token(number, "orders")}, "rows": [[number, 0]]}
        query = {"host": "host-0", "table": "orders", "symbol": 0, "at": notes and "a name"}
        return self.add("side_query", sent + 0.1, sent=sent, reply=reply, **query, **notes)

    def pair(self):
        """Commits to both tables at 10 s and at 20 s."""
        for number in (1, 2):
            batches = {token(number, table): list(range(number)) for table in PAIR}
            self.add("pair_edit", 10 * number, step="together", batches=batches)

    def call_pair(self, sent, act, since=None, **numbers):
        versions = {table: token(number, table) for table, number in numbers.items()}
        rows = [[list(range(since or 0, number)) for number in numbers.values()]]
        reply = {"pin": {"versions": versions}, "watch": {"version": versions.get("bids")}}
        call = {"host": "host-0", "act": act, "tables": list(numbers), "sent": sent}
        call |= {"at": act == "read pin" and "study", "since": since and token(since, "bids")}
        reply = reply.get(act, {"versions": versions, "rows": rows})
        return self.add("pair_call", sent + 0.1, **call, reply=reply)

    def since_lacks_a_version(self, step, dropped):
        """That step makes bids@3. Then `rows_since` @1 says that @2 has expired."""
        self.pair()
        self.add("pair_edit", 30, step=step, batches={token(3, "bids"): [0, 1]})
        if dropped:
            self.add("pair_drop", 41, began=40)
        message = "bids@2, which is needed to tell, has expired"
        reply = {"error": "invalid", "reason": "rows_mixed", "message": message}
        self.call_pair(40, "since", since=1, bids=3)["reply"] = reply

    def version(self, time, table, number, token, commit_id):
        entry = {"table": table, "number": number, "token": token, "operation": "append"}
        self.add("version", time, **entry, commit_id=commit_id)

    def ask(self, sent, reply, took=0.1, query=QUERY, at=None, **notes):
        asked = {**vars(query), "host": "host-0", "sent": sent, "at": at} | notes
        return self.add("query", sent + took, **asked, reply=reply)

    def rows(self, number):
        path = self.sources.path([ORIGINAL, CORRECTED][number - 1])
        sql = QUERY.sql.replace("FROM trades", f"FROM '{path}'")
        return [list(row) for row in duckdb.sql(sql).fetchall()]

    @staticmethod
    def reply(versions, rows, release=0, fetched=0):
        stats = {"attempts": 1, "bytes_fetched": fetched, "bytes_from_peers": 0, "bytes_carried": 0}
        return {"versions": versions, "releases": {"trades": release}, "rows": rows, **stats}

    def answer(self, sent, number, release=None, fetched=0, **options):
        reply = self.reply({"trades": token(number)}, self.rows(number), release or sent, fetched)
        return self.ask(sent, reply, **options)

    def refusal(self, sent, kind="stale", reason="latest_unconfirmed", took=5, **options):
        return self.ask(sent, {"refused": kind, "reason": reason}, took, **options)

    def fault(self, kind, began, ended, *targets):
        times = {"began": began, "applied": began, "lifting": ended}
        self.add("fault", ended, fault=kind, targets=list(targets or ["host-0"]), **times)

    def probe(self, held_before, held_after, host="host-0"):
        for at, stage, held in ((29, "before", held_before), (39, "after", held_after)):
            counts = {"chunks_needed": 16, "chunks_held": held, "bytes_to_fetch": 16 - held}
            self.add("explain", at, host=host, sent=at, probe="p", stage=stage, **counts)

    def probe_on_small_budget(self, held_after, evicted=0, fetched_ahead=0):
        """That host also follows."""
        self.probe(4, held_after, "host-1")
        for at, stage, done in ((28, "status before", 0), (40, "status after", 1)):
            following = {
                "busy": False,
                "tables": [{"name": "t", "bytes_fetched": done * fetched_ahead}],
            }
            reply = {"chunk_bytes_evicted": done * evicted, "following": following}
            self.add("status", at, host="host-1", sent=at, probe="p", stage=stage, reply=reply)

    def twins(self, wait_with_peers):
        """Without peers, the waits are spread evenly from 0.1 to 0.2 s."""
        query, reply = queries.count("trades"), self.reply({"trades": token(2)}, [[2400]])
        for pair in range(600):
            without = 0.1 + pair % 100 / 1000
            waits = {TWIN_WITH_PEERS: wait_with_peers(pair, without), TWIN_WITHOUT: without}
            for host, took in waits.items():
                self.ask(100 + pair, reply, took, query, token(2), pair=pair, host=host)

    def broken_rules(self):
        records = sorted(self.records, key=lambda record: record["time"])
        return list(check_records(records).violations)


@pytest.fixture
def story(tmp_path):
    return Story(SourceFolder(tmp_path, SEED))
