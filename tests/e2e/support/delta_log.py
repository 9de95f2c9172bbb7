"""Delta logs that are written by hand, for what deltalake does not write."""

import json
import struct
import uuid
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq


class Log:
    def __init__(self, root, *fields, features=(), **settings):
        self.root, self.version = Path(root), 0
        (self.root / "_delta_log").mkdir(parents=True)
        self.settings, self.id = settings, str(uuid.uuid4())
        versions = {"minReaderVersion": 3, "minWriterVersion": 7}
        self.protocol = {
            "protocol": versions | {"readerFeatures": features, "writerFeatures": features}
        }
        self.commit(self.protocol, self.schema(*fields))

    def schema(self, *fields, partition=()):
        return {
            "metaData": {
                "id": self.id,
                "format": {"provider": "parquet", "options": {}},
                "schemaString": json.dumps({"type": "struct", "fields": fields}),
                "partitionColumns": partition,
                "configuration": self.settings,
                "createdTime": 0,
            }
        }

    def add(self, name, rows=None, **more):
        if rows is not None:
            pq.write_table(pa.table(rows), self.root / name, row_group_size=50_000)
        count = pq.read_metadata(self.root / name).num_rows
        action = {"path": name, "size": (self.root / name).stat().st_size, "partitionValues": {}}
        action |= {
            "modificationTime": 0,
            "dataChange": True,
            "stats": json.dumps({"numRecords": count}),
        }
        return {"add": action | more}

    def write(self, name, *actions):
        (self.root / "_delta_log" / name).write_text(
            "".join(json.dumps(action) + "\n" for action in actions)
        )

    def commit(self, *actions):
        self.write(f"{self.version:020}.json", *actions)
        self.version += 1


def field(name, kind="long", id=None):
    mapping = {"delta.columnMapping.id": id, "delta.columnMapping.physicalName": f"col-{id}"}
    return {"name": name, "type": kind, "nullable": True, "metadata": mapping if id else {}}


def z85(data):
    letters = (
        "0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ.-:+=^!/*?&<>()[]{}@%$#"
    )
    words = struct.iter_unpack(">I", data + bytes(-len(data) % 4))
    return "".join(letters[word // 85**i % 85] for (word,) in words for i in (4, 3, 2, 1, 0))


def roaring(*containers):
    """Each container is a range, which is stored as a run, or a list."""
    runs = sum(isinstance(rows, range) << i for i, rows in enumerate(containers))
    data = struct.pack("<IQIHHB", 1681511377, 1, 0, 12347, len(containers) - 1, runs)
    data += b"".join(struct.pack("<HH", rows[0] >> 16, len(rows) - 1) for rows in containers)
    for rows in containers:
        if isinstance(rows, range):
            data += struct.pack("<HHH", 1, rows[0] & 0xFFFF, len(rows) - 1)
        elif len(rows) > 4096:
            data += sum(1 << (row & 0xFFFF) for row in rows).to_bytes(8192, "little")
        else:
            data += struct.pack(f"<{len(rows)}H", *(row & 0xFFFF for row in rows))
    return data, sum(map(len, containers))


class Thinning:
    """Gives a log's files inline deletion vectors, of rows below 65,536."""

    def __init__(self, log):
        self.log, self.vectors = log, {}

    def set(self, name, rows):
        old, new = self.vectors.get(name, {}), {}
        if rows:
            data, count = roaring(sorted(rows))
            vector = {"storageType": "i", "pathOrInlineDv": z85(data)}
            new = {"deletionVector": vector | {"sizeInBytes": len(data), "cardinality": count}}
        removal = {"remove": {"path": name, "dataChange": True} | old}
        self.log.commit(removal, self.log.add(name, **new))
        self.vectors[name] = new
