"""Steps that name versions, or decide how long they live: tags, keeping, expiry and drops."""

from harness.tokens import number_of
from support.publishing import heads
from support.sequences import audit
from support.sequences.model import Drop, Tag
from support.sequences.world import only_if, step


@step("tag", 5)
def tag(world, name, tables, back):
    tier = world.tier
    only_if(all(map(tier.head, tables)) and not (world.split and world.split.has_tag(name)))
    versions = {table: world.version(table, back).token for table in tables}
    earlier, expectation = tier.tags.get(name), {}
    if earlier and earlier.versions != versions:
        expectation = {"works": False, "rule": "a tag's name is never given to other versions"}
    elif not all(map(tier.is_readable, versions.values())):
        unsure = tier.tagged(name) or any(tier.find(v).may_have_lasted for v in versions.values())
        works = None if unsure else False
        expectation = {"works": works, "rule": "an expired or dropped version takes no tag"}
    if world.run("tag", name, *versions.values(), **expectation) is not None:
        tier.tags[name] = Tag(versions)


@step("tag", 2)
def untag(world, name):
    only_if(world.tier.tagged(name) and not world.split)
    if world.run("tag", name, "--remove") is not None:
        world.tier.tags[name].removed = True


@step("expire", 2)
def keep(world, table, back):
    """Releases a version that is kept."""
    version = world.version(table, back)
    only_if(world.tier.head(table) and version.readable and not (world.split and version.kept))
    if world.run("keep", table, version.token, *["--release"] * version.kept) is not None:
        version.kept = not version.kept


@step("expire", 4, last=(1, 1, 2))
def expire(world, table, last):
    only_if(world.tier.head(table))
    history = world.tier.history(table)
    reply = world.run("expire", table, "--older-than=0", f"--keep-last={last}")
    for number in reply["expired"] if reply else ():
        version = history[number - 1]
        safe = number > len(history) - last or world.tier.is_marked(version)
        safe = version.drop.in_grace if version.drop else safe
        world.insist("`expire` spares the newest, the marked and those in grace", not safe, number)
        version.expired = True


@step("drop", 4, grace=("7d", "7d", "0s"))
def drop(world, table, grace, flag):
    only_if(world.tier.head(table) and not world.split)
    versions = [version for version in world.tier.history(table) if not version.drop]
    expectation = {}
    if not flag and any(map(world.tier.is_marked, versions)):
        expectation = {"works": False, "rule": "a drop of marked versions needs `--force`"}
    flags = [f"--grace={grace}", *["--force"] * flag]
    if world.run("drop", table, *flags, **expectation) is not None:
        for version in versions:
            version.drop = Drop(world.now, grace != "0s")


def drops_in_grace(world, table):
    drops = {v.drop for v in world.tier.history(table) if v.drop and v.drop.in_grace}
    return sorted(drops, key=lambda drop: drop.step)


@step("drop", 3)
def undo(world, table):
    """It brings back the table that was dropped last, of those in their grace."""
    history = world.tier.history(table)
    only_if(history and not world.split)
    drops = drops_in_grace(world, table)
    rule = "`drop --undo` works just when a table of that name is in its grace"
    reply = world.run("drop", table, "--undo", works=bool(drops), rule=rule)
    if reply is not None and drops:
        back = [version for version in history if version.drop == drops[-1]]
        rule = "`drop --undo` names the last version of the table that it brings back"
        world.insist(rule, number_of(reply["token"]) == number_of(back[-1].token), reply["token"])
        for version in back:
            version.drop = None
        if history[-1].drop:  # A later table was freed, so the contents return as a new version.
            token = heads(world.cluster).get(table)
            world.insist("`drop --undo` gives a free name its table back", token)
            world.adopt(token, {table: back[-1].contents}, "rollback")
        audit.check_everything(world)
