"""`lacuna commit`: several tables change as one, once."""

import itertools

from harness.program import run
from harness.tier import OriginConnection, etcdctl, tls_context
from harness.tokens import number_of
from support.publishing import heads, listing, names, refusal, start, values, write
from support.step_relay import held_at_step
from support.tier_table import Repeating
from support.tiers import replace_catalog, start_all, wait_for_head

_numbers = itertools.count()


def stage(cluster, folder, table, value, *flags):
    """Stages one row, in a file named for its value."""
    path = folder / f"{next(_numbers)}.staged"
    files = [] if value is None else [write(folder / table / f"{value}.parquet", x=[value])]
    cluster.run("publish", table, *files, *flags, "--stage", path)
    return path


def commit(cluster, *arguments):
    return cluster.run("commit", *arguments).stdout.split()


def ask_heads(cluster, *tables, origin=None):
    link = OriginConnection(origin or cluster.origin, tls_context(cluster.publisher_config))
    return link.post("/v1/heads", tables=[{"table": table} for table in tables])


def test_lists_of_several_tables_make_one_version_of_each(shared_cluster, tmp_path):
    cluster = shared_cluster
    cluster.publish("old_a", write(tmp_path / "0.parquet", x=[0]))
    lists = [stage(cluster, tmp_path, *each) for each in (("new_a", 1), ("old_a", 2), ("new_a", 3))]
    tokens = commit(cluster, *lists)
    assert [token.split("-")[0] for token in tokens] == ["new_a@1", "old_a@2"]
    assert (values(cluster, "new_a"), values(cluster, "old_a")) == ([1, 3], [0, 2])
    first, second = ask_heads(cluster, "new_a", "old_a")["tables"]
    assert first["version"]["time_ms"] == second["version"]["time_ms"]
    assert [each["token"] for each in first["partners"] + second["partners"]] == tokens[::-1]

    again = listing(cluster, "commit", *reversed(lists))
    assert [(each["token"], each["outcome"]) for each in again] == [
        (token, "unchanged") for token in tokens
    ]
    later = stage(cluster, tmp_path, "old_a", 4)
    assert "list_used" in refusal(cluster, "commit", lists[0], later)
    assert commit(cluster, stage(cluster, tmp_path, "new_a", 1), later)[0] == tokens[0]
    assert values(cluster, "old_a") == [0, 2, 4]


def test_a_correction_to_two_tables_is_one_commit(shared_cluster, tmp_path):
    cluster = shared_cluster
    commit(cluster, *(stage(cluster, tmp_path, t, x) for t in ("fix_a", "fix_b") for x in (1, 2)))
    lists = [
        stage(cluster, tmp_path, "fix_a", 3, "--remove=1.parquet", "--append"),
        stage(cluster, tmp_path, "fix_b", None, "--remove=2.parquet"),
    ]
    assert (values(cluster, "fix_a"), values(cluster, "fix_b")) == ([1, 2], [1, 2])
    commit(cluster, *lists)
    assert (values(cluster, "fix_a"), values(cluster, "fix_b")) == ([2, 3], [1])

    replacing = stage(cluster, tmp_path, "fix_a", 4, "--replace-all", "--if-latest=2")
    cluster.publish("fix_a", write(tmp_path / "5.parquet", x=[5]))
    both = (replacing, stage(cluster, tmp_path, "fix_b", 6))
    assert "no longer the latest" in refusal(cluster, "commit", *both)
    cluster.publish("fix_a", "--staged", stage(cluster, tmp_path, "fix_a", 4, "--replace-all"))
    assert values(cluster, "fix_a") == [4]


def test_a_staged_removal_takes_only_the_file_that_it_saw(shared_cluster, tmp_path):
    cluster = shared_cluster
    cluster.publish("saw", write(tmp_path / "a.parquet", x=[1]))
    staged = stage(cluster, tmp_path, "saw", 3, "--remove=a.parquet")
    cluster.publish("saw", write(tmp_path / "a.parquet", x=[2]), "--remove=a.parquet")
    assert "a.parquet" in refusal(cluster, "commit", staged)


def test_one_table_that_cannot_take_its_change_stops_them_all(shared_cluster, tmp_path):
    cluster = shared_cluster
    cluster.publish("bad_b", write(tmp_path / "1.parquet", x=[7]))
    good, clashing = (stage(cluster, tmp_path, table, 1) for table in ("bad_a", "bad_b"))
    assert "bad_b" in refusal(cluster, "commit", good, clashing)
    (tmp_path / "cut").write_bytes(good.read_bytes()[:-3])
    for bad in (tmp_path / "cut", tmp_path / "absent", tmp_path / "1.parquet"):
        assert bad.name in refusal(cluster, "commit", good, bad)
    refusal(cluster, "commit", code=2)


def test_an_id_names_one_commit(shared_cluster, tmp_path):
    cluster = shared_cluster
    lists = [stage(cluster, tmp_path, table, 1) for table in ("id_a", "id_b", "id_c")]
    tokens = commit(cluster, *lists[:2], "--id=hour")
    assert commit(cluster, *lists[:2], "--id=hour") == tokens
    assert "choose another --id" in refusal(cluster, "commit", *lists, "--id=hour")
    other = stage(cluster, tmp_path, "id_b", 2)
    assert "choose another --id" in refusal(cluster, "commit", lists[0], other, "--id=hour")
    cluster.publish("id_a", "--remove=1.parquet")
    assert commit(cluster, *lists[:2], "--id=hour") == tokens
    assert listing(cluster, "log", "id_a")[0]["operation"] == "remove"


def test_it_needs_the_right_to_publish_each_table(shared_cluster, tmp_path):
    cluster = shared_cluster
    lists = [stage(cluster, tmp_path, table, 1) for table in ("mine", "theirs")]
    tokens = commit(cluster, *lists)
    authority = f"--authority={cluster.directory / 'authority'}"
    for name, grants in (("writer", ["--read=theirs"]), ("outsider", ["--read=mine"])):
        issue = ("cert", "issue", name, "--role=publisher", "--publish=mine", *grants)
        run(*issue, authority, cwd=tmp_path)
        pems = "".join(f'{key} = "{key}.pem"\n' for key in ("ca", "cert", "key"))
        (tmp_path / name / "c.toml").write_text(f'{pems}origins = ["{cluster.origin.address}"]\n')
    lists = [stage(cluster, tmp_path, table, 2) for table in ("mine", "theirs")]
    done = run("commit", *lists, config=tmp_path / "writer/c.toml", check=False)
    assert done.returncode == 1 and "publishing to table theirs" in done.stderr

    link = OriginConnection(cluster.origin, tls_context(tmp_path / "outsider/c.toml"))
    parts = [{"token": token.replace("@1", "@2"), "stage": "a"} for token in tokens]
    assert link.post("/v1/commit", parts=parts, commit_id="x")["reason"] == "no_grant"
    cluster.run("tag", "both", "mine", "theirs")
    for reply in (
        link.post("/v1/heads", tables=[{"table": "mine"}]),
        link.post("/v1/heads", all=True, tag="both"),
        link.call("GET", "/v1/tags")[1],
    ):
        assert "mine@1" in str(reply) and "theirs" not in str(reply)
    assert link.post("/v1/tag", name="both", tables=[], id="x")["reason"] == "no_grant"
    assert [heads(cluster)[table] for table in ("mine", "theirs")] == tokens


def test_a_killed_commit_leaves_all_or_none_and_its_retry_makes_one(cluster, tmp_path):
    seen = set()
    for step in itertools.count(1, 2):  # During each reply, so after each request took effect.
        tables = [f"a{step}", f"b{step}"]
        lists = [stage(cluster, tmp_path, table, 1) for table in tables]
        with held_at_step(cluster, step, "commit", *lists) as process:
            process.kill()
        if not process.held:
            break
        made = tuple(table in heads(cluster) for table in tables)
        seen.add(made)
        if made[0]:
            cluster.publish(tables[0], write(tmp_path / "2.parquet", x=[2]))
        elsewhere = f"--state-dir={tmp_path / str(step)}"
        assert [number_of(token) for token in commit(cluster, *lists, elsewhere)][1] == 1
        assert names(cluster, tables[0]).count("1.parquet") == 1
    assert seen == {(False, False), (True, True)}


def test_readers_never_see_half_while_commits_race_and_the_catalog_is_lost(make_cluster, tmp_path):
    cluster = make_cluster(origins=3)
    rounds = [[stage(cluster, tmp_path, table, x) for table in "ab"] for x in range(7)]
    commit(cluster, *rounds.pop())
    etcdctl(cluster.catalogs[0], "snapshot", "save", tmp_path / "backup")
    numbers = set()

    def read():
        for origin in cluster.origins:
            found = ask_heads(cluster, "a", "b", origin=origin).get("tables", [])
            numbers.add(tuple(number_of(each["version"]["token"]) for each in found))

    with Repeating(read):
        racing = [start(cluster, "commit", *lists[:: (-1) ** i]) for i, lists in enumerate(rounds)]
        racing[0].wait()
        replace_catalog(cluster, tmp_path / "backup")
        for process, lists in zip(racing, rounds, strict=True):
            process.communicate()
            commit(cluster, *lists)
    assert all(len(set(pair)) <= 1 for pair in numbers) and len(numbers) > 1
    assert values(cluster, "a") == values(cluster, "b") == list(range(7))
    tokens = heads(cluster)
    assert [number_of(token) for token in tokens.values()] == [7, 7]

    for origin in cluster.origins:
        origin.kill()
    replace_catalog(cluster)
    start_all(cluster.origins)
    wait_for_head(cluster, tokens["a"])
    assert ask_heads(cluster, "a")["tables"][0]["partners"][0]["token"] == tokens["b"]
