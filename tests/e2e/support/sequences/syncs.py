"""Steps of `sync`, from a plain folder and from a Delta table."""

import json
from dataclasses import dataclass, field, replace

from support.sequences.model import Contents, Part
from support.sequences.world import only_if, step
from support.step_relay import held_at_step

SOURCES = ("folder", "delta")
TAKE_OVER = "--take-over"
COLUMNS = [
    {"name": n, "type": "long", "nullable": True, "metadata": {}} for n in ("id", "revision")
]
DELTA_START = [
    {"protocol": {"minReaderVersion": 1, "minWriterVersion": 2}},
    {
        "metaData": {
            "id": "00000000-0000-0000-0000-000000000001",
            "format": {"provider": "parquet", "options": {}},
            "schemaString": json.dumps({"type": "struct", "fields": COLUMNS}),
            "partitionColumns": [],
            "configuration": {},
        }
    },
]


@dataclass
class Source:
    name: str
    files: dict = field(default_factory=dict)  # The parts in each.
    commits: int = 0

    def exchange(self, world, gone, parts, new_rows=True):
        """Takes out the files `gone`, and adds one with `parts`."""
        folder = world.folder / self.name
        for name in gone:
            del self.files[name]
            if self.name == "folder":
                (folder / name).unlink()
        actions = [{"remove": {"path": name, "dataChange": new_rows}} for name in gone]
        if parts:
            name = parts[0].name if self.name == "folder" else f"part-{self.commits}.parquet"
            path = world.file(folder / name, [row for part in parts for row in part.rows])
            self.files[name] = parts
            facts = {"size": path.stat().st_size, "modificationTime": 0, "dataChange": new_rows}
            actions.append({"add": {"path": name, "partitionValues": {}, **facts}})
        if self.name == "delta":
            operation = {"commitInfo": {"operation": "WRITE" if new_rows else "OPTIMIZE"}}
            actions = [operation, *([] if self.commits else DELTA_START), *actions]
            log = folder / f"_delta_log/{self.commits:020}.json"
            log.parent.mkdir(exist_ok=True)
            log.write_text("".join(json.dumps(action) + "\n" for action in actions))
        self.commits += 1

    def synced_over(self, contents, now):
        def arrived(part):
            old = contents.part(part.hour)
            return old if old and old.at_source == part.at_source else replace(part, born=now)

        parts = (arrived(part) for parts in self.files.values() for part in parts)
        return Contents(tuple(parts), self.name)


@step("sync", 5, source=SOURCES, edit=("put", "put", "put", "take"))
def edit_source(world, source, edit, hour, revision):
    """A file that has other hours too is written again with them."""
    lake = world.sources.setdefault(source, Source(source))
    gone = [name for name, parts in lake.files.items() if any(p.hour == hour for p in parts)]
    parts = [part for name in gone for part in lake.files[name] if part.hour != hour]
    only_if(edit == "put" or (gone and (parts or len(lake.files) > 1)))
    parts += [Part(hour, revision, 0)] * (edit == "put")
    lake.exchange(world, gone, [replace(part, at_source=world.now) for part in parts])


@step("sync", 2)
def compact_source(world):
    lake = world.sources.get("delta")
    only_if(lake and len(lake.files) > 1)
    parts = [part for parts in lake.files.values() for part in parts]
    lake.exchange(world, list(lake.files), parts, new_rows=False)


def _is_only_from(world, table, source):
    contents = world.tier.contents(table)
    return contents.source == source and all(part.at_source for part in contents.parts)


@step("sync", 8, source=SOURCES)
def sync(world, table, source, flag):
    """With `flag`, it takes over a table that it has rightly been refused."""
    lake, before = world.sources.get(source), world.tier.contents(table)
    only_if(lake and lake.files)
    wanted = {table: lake.synced_over(before, world.now)}
    expectation = {"works": None}
    if not world.tier.head(table) or _is_only_from(world, table, source):
        expectation = {"works": True}
    elif before.parts and before.source != source:
        expectation = {"works": False, "rule": "`sync` refuses a table that was filled otherwise"}
    arguments = ("sync", table, world.folder / source)
    if not world.commit(wanted, *arguments, **expectation) and flag:
        world.commit(wanted, *arguments, TAKE_OVER)


@step("interrupt", 3, source=SOURCES)
def overtake_sync(world, table, source, moment):
    """A second machine syncs the same source while the first is held."""
    lake = world.sources.get(source)
    only_if(lake and not world.cluster.catalogs and not world.interrupt_at)
    only_if(_is_only_from(world, table, source))
    wanted = {table: lake.synced_over(world.tier.contents(table), world.now)}
    arguments = ("sync", table, world.folder / source)
    with held_at_step(world.cluster, moment, *arguments) as process:
        world.commit(wanted, *arguments, f"--state-dir={world.folder / 'elsewhere'}")
    if world.require("an overtaken `sync` starts again", process.returncode == 0, process.errors):
        world.adopt(process.output.strip(), wanted, "sync")
