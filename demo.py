"""The main job on a local cluster. Needs only Python's own library and the `lacuna` program."""

import argparse
import tempfile
import time
from pathlib import Path
from typing import Any

from harness.cluster import Cluster
from harness.node import Node
from harness.program import run, wait_until
from harness.tokens import number_of

QUERY = """SELECT symbol, count(*) AS trades, sum(size) AS shares, max(price) AS high
FROM ticks GROUP BY symbol ORDER BY trades DESC, symbol LIMIT 3"""


def ask(host: Node, title: str, at: tuple[str, ...] = ()) -> dict[str, Any]:
    chunk_bytes, metadata_bytes = (
        host.chunk_bytes_fetched(),
        host.status()["metadata_bytes_fetched"],
    )
    start = time.perf_counter()
    reply = host.query(QUERY, at=at)
    milliseconds = (time.perf_counter() - start) * 1000
    chunk_bytes = host.chunk_bytes_fetched() - chunk_bytes
    metadata_bytes = host.status()["metadata_bytes_fetched"] - metadata_bytes
    print(f"\n{title}")
    if "refused" in reply:
        print(f"  refused as {reply['refused']} ({reply['reason']}): {reply['message']}")
    else:
        print(f"  version  {reply['versions']['ticks']}")
        print("  rows    ", *reply["rows"])
    print(
        f"  took     {milliseconds:.0f} ms, "
        f"and fetched {chunk_bytes:,} bytes of chunks and {metadata_bytes:,} of metadata"
    )
    return reply


def generate(folder: Path, first_hour: int, hours: int) -> Path:
    shape = [f"--files={hours}", f"--first-file={first_hour}", "--row-groups=4", "--rows=5000"]
    run("generate", folder, *shape)
    return folder


def has_followed(host: Node, token: str) -> bool:
    following = host.status()["following"]
    versions = [table["version"] for table in following["tables"]]
    return not following["busy"] and versions == [number_of(token)]


def show_live_table(cluster: Cluster) -> None:
    """A feed is any program that writes an Arrow stream. Here the host stands in for one."""
    host, commits = cluster.host, 40
    some_rows = "SELECT ts, symbol, price, size FROM ticks LIMIT 500"
    stream = host.run("query", some_rows, "--format=arrow", text=False).stdout
    for _ in range(commits):
        cluster.run("feed", "today", "--channel=demo", input=stream, text=False)

    def files() -> int:
        return len(cluster.run("files", "today", "--names").stdout.splitlines())

    wait_until(lambda: files() < commits / 2, "the origins to merge", 240)
    reply = host.query("SELECT count(*), sum(size) FROM today")
    assert reply["rows"][0][0] == commits * 500
    print(
        f"\n6. A live table: a feed made {commits} commits, and the origins merged them meanwhile"
    )
    print(f"  version  {reply['versions']['today']}")
    print("  rows    ", *reply["rows"])
    print(f"  files    {files()}")


def show(cluster: Cluster, scratch: Path) -> None:
    host = cluster.host
    history = generate(scratch / "history", first_hour=0, hours=6)
    size = sum(file.stat().st_size for file in history.iterdir())
    print(f"Published {size:,} bytes, 120 columns, as {cluster.publish('ticks', history)}")
    print(f"\n{QUERY}")
    cold = ask(host, "1. Cold: the host fetches three columns of 120")
    warm = ask(host, "2. Warm: it holds them now")
    assert warm["rows"] == cold["rows"]

    cluster.publish("ticks", generate(scratch / "hour", first_hour=6, hours=1))
    ask(host, "3. After an append: it fetches only the new hour")

    cluster.publish("ticks", generate(scratch / "next-hour", first_hour=7, hours=1))
    host.query(QUERY)
    token = cluster.publish("ticks", generate(scratch / "last-hour", first_hour=8, hours=1))
    wait_until(lambda: has_followed(host, token), "the host to fetch ahead")
    appended = ask(host, "4. Two appends later it knows the habit, and the query waits for nothing")
    assert appended["stats"]["bytes_fetched"] == 0

    token = cluster.run("compact", "ticks").stdout.strip()
    compacted = ask(host, "5. After a compaction: every offset moved, and no chunk is fetched")
    assert compacted["rows"] == appended["rows"] != cold["rows"]

    show_live_table(cluster)

    for origin in cluster.origins:
        origin.stop()
    named = ask(host, "7. With the origins stopped, a named version is still answered", (token,))
    assert named["rows"] == compacted["rows"]
    latest = ask(host, "8. But nobody can vouch for the latest one")
    assert latest["refused"] == "stale"


def main() -> None:
    parser = argparse.ArgumentParser("demo", description=__doc__)
    parser.add_argument("--origins", type=int, default=1)
    origins = parser.parse_args().origins
    with (
        tempfile.TemporaryDirectory(prefix="lacuna-demo-") as scratch,
        Cluster(Path(scratch, "cluster"), origins=origins) as cluster,
    ):
        show(cluster, Path(scratch))


if __name__ == "__main__":
    main()
