"""Steps on the user's host: the latest, numbers, times, tags, pins, `watch` and changes."""

import time
from collections import Counter
from datetime import UTC, datetime, timedelta

from harness.tokens import number_of
from support.sequences import audit, disasters
from support.sequences.world import DOMAINS, TABLES, join_of, only_if, step, summary

GONE_BACK = ("head_behind", "history_diverged", "table_replaced")
REST_S = 2


def _read(world, tables, *at):
    reply = world.read(world.user, tables, *at)
    if "rows" in reply:
        tokens = set(reply["versions"].values())
        if tokens <= world.host.held and all(map(world.tier.is_readable, tokens)):
            fetched = reply["stats"]["bytes_fetched"]
            world.require("what was answered stays held", not fetched, summary(reply))
        world.host.held |= set(filter(world.tier.is_readable, tokens))
    return reply


def _has_diverged(world, table):
    return table in world.host.shown and not world.tier.find(world.host.shown[table])


def _note_latest(world, table, token, giver):
    rule = f"{giver} never gives a latest that does not follow from one given before"
    world.require(rule, not _has_diverged(world, table), f"{token} after {world.host.shown}")
    world.host.shown[table] = token


def _judge_latest(world, tables, reply):
    heads = {table: world.tier.heads().get(table) for table in tables}
    if "versions" not in reply:
        doubted = reply["reason"] in GONE_BACK and world.host.in_doubt & set(tables)
        rule = "a healthy host answers for the latest"
        world.require(rule, doubted or None in heads.values(), summary(reply))
        return
    world.require("the latest is the tier's", reply["versions"] == heads, summary(reply))
    for table, token in reply["versions"].items():
        _note_latest(world, table, token, "a query")


@step("read", 6)
def latest(world, tables):
    only_if(all(map(world.tier.history, tables)))
    _judge_latest(world, tables, _read(world, tables))


@step("watch", 5)
def watch(world, table):
    """It goes on from the token that the host gave last."""
    head, after = world.tier.head(table), world.host.shown.get(table, "")
    only_if(head)
    in_doubt = table in world.host.in_doubt
    wait_s = 0 if in_doubt or after == head.token else 30
    reply = world.call(world.user, "watch", table=table, after=after, wait_seconds=wait_s)
    token = reply.get("version") or after
    if token != after:
        _note_latest(world, table, token, "`watch`")
    world.require("`watch` gives the latest", in_doubt or token == head.token, summary(reply))


def _judge_named(world, what, version, reply):
    table = version.token.split("@")[0]
    if "rows" in reply:
        rule = f"{what} names one version of the present history"
        right = reply["versions"][table] == version.token or _has_diverged(world, table)
        world.require(rule, right, f"{summary(reply)}, not {version.token}")
    elif version.readable and not (reply["reason"] in GONE_BACK and table in world.host.in_doubt):
        world.require(f"a live version is answered by {what}", False, summary(reply))


@step("read", 4)
def numbers(world, table):
    only_if(world.tier.history(table))
    for version in world.tier.history(table):
        _judge_named(world, "a number", version, _read(world, table, version.token.split("-")[0]))


@step("read", 1)
def times(world, table):
    only_if(world.tier.head(table))
    for entry in audit.log_of(world, table):
        moment = datetime.fromtimestamp(0, UTC) + timedelta(milliseconds=entry["time_ms"])
        reply = _read(world, table, f"{table}@{moment.isoformat()}")
        if reply.get("reason") != "time_not_settled":
            _judge_named(world, "a time", world.tier.find(entry["token"]), reply)


@step("since", 5)
def since(world, table):
    head, history = world.tier.head(table), world.tier.history(table)
    only_if(head)
    for base in filter(lambda version: version.readable, history):
        _judge_changes(world, table, base, head)
        sql = f"SELECT id, revision FROM rows_since('{table}', '{base.token}') ORDER BY id"
        reply = world.call(world.user, "query", sql=sql, at=[head.token])
        if "rows" not in reply:
            excused = _may_refuse_since(history, base, reply["reason"])
            world.require("`rows_since` is answered", excused, summary(reply))
            continue
        found, detail = list(map(tuple, reply["rows"])), f"since {base.token}: {reply['rows']}"
        new = set(head.contents.rows) - set(base.contents.rows)
        world.require("`rows_since` has every row that is new", new <= set(found), detail)
        old = {(part.hour, part.born) for part in base.contents.parts}
        # A file counts in full, also if a rollback brought back only some of its rows.
        parts = (p for p in head.contents.parts if (p.hour, p.born) not in old or new & {*p.rows})
        later = {row for part in parts for row in part.rows}
        rule = "`rows_since` has only rows that were published since, once each"
        world.require(rule, sorted(later & set(found)) == found, detail)


def _judge_changes(world, table, base, head):
    sql = f"SELECT _change, id, revision FROM changes_since('{table}', '{base.token}') ORDER BY ALL"
    reply = world.call(world.user, "query", sql=sql, at=[head.token])
    if "rows" not in reply:
        world.require("`changes_since` is answered", "dropped" in reply["message"], summary(reply))
        return
    old, new = Counter(base.contents.rows), Counter(head.contents.rows)
    sides = ("delete", old - new), ("insert", new - old)
    changes = sorted([kind, *row] for kind, rows in sides for row in rows.elements())
    detail = f"since {base.token}: {reply['rows']}"
    world.require("`changes_since` has just the changes", reply["rows"] == changes, detail)


def _may_refuse_since(history, base, reason):
    later = history[number_of(base.token) :]
    if reason == "rows_mixed":
        merged = any(version.command in ("compact", "sync") for version in history)
        trimmed = any(p.deleted or p.at_source for v in history for p in v.contents.parts)
        old = {(part.hour, part.born): set(part.rows) for part in base.contents.parts}
        parts = (p for v in later if v.command == "rollback" for p in v.contents.parts)
        restored = any(not old.get((p.hour, p.born), {*p.rows}) >= {*p.rows} for p in parts)
        return (merged and trimmed) or restored
    return reason in ("version_expired", "table_dropped") and not all(v.readable for v in later)


def _pinned(world, name, table):
    return {fetch[table] for fetch in world.host.pins.get(name, ()) if table in fetch}


def _tags_of(tier):
    return {(name, *each) for name, tag in tier.tags.items() for each in tag.versions.items()}


def _judge_name(world, name, tables, reply, offline=False):
    tier, tagged = world.tier, world.tier.tagged(name)
    fetches = world.host.pins.get(name, [])
    if "rows" not in reply:
        once = tier.tags[name].versions if name in tier.tags else {}
        clash = any(once.get(t, f[t]) != f[t] for f in fetches for t in tables if t in f)
        clash = clash or any(lost[0] == name for lost in world.host.lost_tags - _tags_of(tier))
        by_pin = any(fetch.keys() >= set(tables) for fetch in fetches) and not clash
        by_tag = all(tier.is_readable(tagged.get(table, "")) for table in tables)
        by_tag = by_tag and not (fetches or offline or world.host.in_doubt)
        world.require("a pin or a tag is answered", not by_pin and not by_tag, summary(reply))
        return
    for table, token in reply["versions"].items():
        once = tier.tags[name].versions.get(table) if name in tier.tags else None
        if table in tagged and not (offline and fetches) and not _has_diverged(world, table):
            rule = "a tag's name means no other version, pin or not"
            world.require(rule, token == once, f"{name} gave {token}, not {once}")
        else:
            meant = token == once or token in _pinned(world, name, table) or not tier.find(token)
            meant = meant or (name, table, token) in world.host.lost_tags
            world.require("a pin gives a version that was fetched under it", meant, token)
    if any(tagged.get(table) != token for table, token in reply["versions"].items()):
        torn = tier.splits_a_commit(reply["versions"].values()) and not world.host.pins_by_tag(name)
        world.require("a pin gives all of a commit or none", not torn, summary(reply))


@step("read", 5)
def by_name(world, name, tables):
    only_if(name in world.tier.tags or name in world.host.pins)
    _judge_name(world, name, tables, _read(world, tables, name))


@step("pin", 6, at=("latest", "latest", "latest", *DOMAINS["name"]))
def pin(world, name, tables, at):
    """Of the latest versions, or of a tag's."""
    tier, host = world.tier, world.host
    wanted = tier.heads() if at == "latest" else tier.tagged(at)
    only_if(all(tier.is_readable(wanted.get(table, "")) for table in tables))
    only_if(at not in host.pins and not host.in_doubt)
    named = [] if at == "latest" else [at]
    reply = world.call(world.user, "fetch", sql=join_of(tables), at=named, pin=name)
    if "versions" not in reply:
        taken = name in host.pins or (name in tier.tags and name != at)
        world.require("a pin with a free name is made", taken, summary(reply))
        return
    versions = reply["versions"]
    once = tier.tags[name].versions if name in tier.tags else {}
    if not named and versions.items() <= once.items():
        named, at, wanted = [name], name, once  # The name is a tag's, or the host recalls it so.
    world.require("a fetch gets the versions asked for", versions.items() <= wanted.items(), reply)
    host.pins.setdefault(name, []).append(versions)
    for table, token in versions.items():
        if named:
            host.pinned_tags.add((name, at, table, token))
        else:
            _note_latest(world, table, token, "a fetch")


@step("pin", 1)
def unpin(world, name):
    only_if(name in world.host.pins)
    reply = world.call(world.user, "unpin", pin=name)
    world.insist("a pin can be removed", "reason" not in reply, reply)
    del world.host.pins[name]
    world.host.pinned_tags -= {each for each in world.host.pinned_tags if each[0] == name}


@step("pin", 1)
def evict(world):
    only_if(world.host.held)
    world.call(world.user, "evict", all=True)
    world.host.held.clear()


@step("restart", 3)
def restart_host(world):
    world.user.kill()
    world.user.start()


@step("restart", 0.7)
def rest(world):
    """Lets the nodes do what they do by themselves, such as freeing space."""
    only_if(world.host.held)
    time.sleep(REST_S)


@step("restart", 2)
def offline(world):
    """The host restarts while the origin is down."""
    only_if(world.host.pins and not world.cluster.catalogs)
    world.cluster.origin.kill()
    restart_host(world)
    for name, fetches in world.host.pins.items():
        for tables in sorted({"".join(fetch) for fetch in fetches}):
            _judge_name(world, name, tables, _read(world, tables, name), offline=True)
    for _, name, table, token in sorted(world.host.pinned_tags):
        if world.tier.tagged(name).get(table) == token and name not in world.host.pins:
            reply = _read(world, table, name)
            rule = "a tag that was pinned works offline after a restart"
            world.require(rule, reply.get("versions") == {table: token}, summary(reply))
    world.cluster.origin.start()
    disasters.wait_for_tier(world)


@step("read", 2)
def accept_history(world, table):
    only_if(table in world.host.in_doubt and world.tier.head(table))
    reply = world.call(world.user, "accept-history", table=table)
    if "reason" in reply:
        world.require("`accept-history` works", not _has_diverged(world, table), summary(reply))
    world.host.in_doubt.remove(table)
    if _has_diverged(world, table):
        del world.host.shown[table]


def sweep():
    """The steps that end every run."""
    yield from (("by_name", n, t) for n in DOMAINS["name"] for t in (*TABLES, "ab", "ac", "abc"))
    for act in ("watch", "latest", "accept_history", "latest", "numbers", "since"):
        yield from ((act, table) for table in TABLES)
