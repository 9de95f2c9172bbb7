"""An answer that names a newer version has that version's digits and samples too."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa

from harness.program import wait_until
from support.feeding import open_writer
from support.hosts import publish, relay_for

OLD = "(FROM {} WHERE id < 100_000)"
RUNS = {
    f"SELECT id % 9, sum(f) FROM {OLD} GROUP BY 1 ORDER BY 1": 1,
    f"SELECT max(s) FROM (SELECT sum(f) OVER (ORDER BY id ROWS 9 PRECEDING) AS s FROM {OLD})": 2,
    f"SELECT id % 9, var_pop(id * id % 1001) FROM {OLD} GROUP BY 1 ORDER BY 1": 1,
    f"SELECT sum(id) FROM {OLD} USING SAMPLE 50% (system, 7)": 2,
    f"SELECT sum(id), avg(id), max(f), median(f) FROM {OLD}": 1,
}


def runs_when_overtaken(cluster, relay, sql, table, commit):
    with ThreadPoolExecutor() as pool:
        relay.calls.clear()
        relay.drip("ranges")
        slow = pool.submit(cluster.host.query, sql)
        try:
            wait_until(lambda: "ranges" in relay.calls, "its fill")
            commit()
            token = cluster.host.query(f"SELECT count(*) FROM {table}")["versions"][table]
        finally:
            relay.resume()
        reply = slow.result()
    assert reply["versions"][table] == token, sql
    assert reply["rows"] == cluster.host.rows(sql, at=token), sql
    return reply["stats"]["attempts"]


def test_a_merge_of_its_rows_makes_a_query_run_again_only_if_it_rounds_or_samples(make_cluster):
    cluster = make_cluster(follow=False, origin_settings={"merge": False})
    random = np.random.default_rng(1)
    with relay_for(cluster) as relay:
        for number, (sql, runs) in enumerate(RUNS.items()):
            table = f"t{number}"
            with open_writer(cluster, table) as writer:
                for ids in np.arange(32_000).reshape(32, -1):
                    writer.write({"id": ids + number, "f": random.normal(size=len(ids))})
                    writer.flush()

            def merge(table=table):
                cluster.run("merge", table)

            assert runs_when_overtaken(cluster, relay, sql.format(table), table, merge) == runs, sql


def test_an_append_changes_no_digits_of_old_rows_even_through_a_join(make_cluster):
    cluster = make_cluster(follow=False)
    random = np.random.default_rng(1)

    def add(table, ids):
        publish(
            cluster, pa.table({"id": ids, table * 2: random.normal(size=len(ids))}), table=table
        )

    for ids in np.arange(3000).reshape(3, -1):
        add("a", ids)
        add("c", ids)
    for ids in random.permutation(6000).reshape(2, -1):
        add("b", ids)
    later = np.arange(100_000, 200_000)
    plain = "SELECT sum(cc) FROM c WHERE id < 100_000"
    # Once `a` is the larger table, the join swaps its sides.
    joined = (
        "SELECT id % 9, sum(aa * bb) FROM a JOIN b USING (id) WHERE id < 2999 GROUP BY 1 ORDER BY 1"
    )
    with relay_for(cluster) as relay:
        assert runs_when_overtaken(cluster, relay, plain, "c", lambda: add("c", later)) == 1
        assert runs_when_overtaken(cluster, relay, joined, "a", lambda: add("a", later)) == 1
