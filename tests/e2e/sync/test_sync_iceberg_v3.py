"""Iceberg's format version 3. PyIceberg reads most of it, and has the schemas to write it with."""

import pytest

from support.lakes import both, on_disk, writer_fixture

pytest_plugins = ["support.lakes"]

PRELUDE = """
import json, struct, uuid, zlib
from pyiceberg import manifest as m, types
from pyiceberg.avro.file import AvroOutputFile
from pyiceberg.io.pyarrow import schema_to_pyarrow
from pyiceberg.schema import Schema
from pyiceberg.table import StaticTable
from pyiceberg.typedef import Record
from pyroaring import BitMap

io = catalog._load_file_io()

def put(name, data):
    with io.new_output(f"{url}/{name}").create(overwrite=True) as out:
        out.write(data)
    return {"file_path": f"{url}/{name}", "file_size_in_bytes": len(data)}

def field(id, name, type, **more):
    return {"id": id, "name": name, "type": type, "required": False, **more}

def data(*fields, **columns):
    sink = pa.BufferOutputStream()
    schema = schema_to_pyarrow(Schema.model_validate({"fields": fields}))
    pq.write_table(rows := pa.table(columns, schema), sink, store_schema=False)
    stored = put(f"data/{uuid.uuid4()}.parquet", sink.getvalue().to_pybytes())
    return stored | {"content": 0, "file_format": "PARQUET", "record_count": len(rows)}

def positions(file, *rows):
    fields = field(2147483546, "file_path", "string"), field(2147483545, "pos", "long")
    return data(*fields, file_path=[file["file_path"]] * len(rows), pos=rows) | {"content": 1}

def vectors(*deletes, damage=0):
    '''One Puffin file, for pairs of a data file and its rows.'''
    body, blobs, files = b"PFA1", [], []
    for file, rows in deletes:
        bits = BitMap(rows)
        bits.run_optimize()
        vector = bytes.fromhex("d1d33964") + struct.pack("<QI", 1, 0) + bits.serialize()
        blob = struct.pack(">I", len(vector)) + vector + struct.pack(">I", zlib.crc32(vector) ^ damage)
        blobs.append({"type": "deletion-vector-v1", "fields": [], "snapshot-id": -1,
                      "sequence-number": -1, "offset": len(body), "length": len(blob),
                      "properties": {"referenced-data-file": file["file_path"]}})
        files.append({"content": 1, "file_format": "PUFFIN", "record_count": len(bits),
                      "referenced_data_file": file["file_path"], "content_offset": len(body),
                      "content_size_in_bytes": len(blob)})
        body += blob
    footer = json.dumps({"blobs": blobs}).encode()
    body += b"PFA1" + footer + struct.pack("<II", len(footer), 0) + b"PFA1"
    stored = put(f"data/{uuid.uuid4()}.puffin", body)
    return [file | stored for file in files]

def avro(schema, records):
    output = io.new_output(f"{url}/metadata/{uuid.uuid4()}.avro")
    with AvroOutputFile(output_file=output, file_schema=schema, schema_name="r") as out:
        out.write_block(records)
    return output

def commit(fields, files, spec=None):
    '''`spec` is the field that partitions the table, as each file's `partition` says.
    A file may have a `spec` of its own, with that field as it was when the file was written.'''
    global version
    version += 1
    manifests = []
    for file in files:
        file.setdefault("added", version)
        own = file.get("spec", spec)
        parts = [types.NestedField.model_validate(own | {"id": 1000})] if own else []
        entry = m.manifest_entry_schema_with_data_file(3, m.data_file_with_partition(types.StructType(*parts), 3))
        record = m.DataFile.from_args(3, **{"partition": Record(), **file})
        path = avro(entry, [m.ManifestEntry.from_args(3, status=1, snapshot_id=file["added"], data_file=record)])
        counts = {f"{a}_{b}_count": 1 for a in ("added", "existing", "deleted") for b in ("files", "rows")}
        manifests.append(m.ManifestFile.from_args(
            3, manifest_path=path.location, manifest_length=len(path), partition_spec_id=0,
            content=file["content"], sequence_number=file["added"], min_sequence_number=0,
            added_snapshot_id=file["added"], **counts))
    snapshot = {"snapshot-id": version, "sequence-number": version, "timestamp-ms": version,
                "manifest-list": avro(m.MANIFEST_LIST_FILE_SCHEMAS[3], manifests).location}
    identity = spec and {"source-ids": [spec["id"]], "field-id": 1000, "name": "p", "transform": "identity"}
    put(f"metadata/v{version}.metadata.json", json.dumps({
        "format-version": 3, "table-uuid": str(uuid.uuid5(uuid.NAMESPACE_URL, url)), "location": url,
        "last-updated-ms": version, "last-column-id": 99, "next-row-id": 0,
        "schemas": [{"type": "struct", "schema-id": 0, "fields": fields}], "current-schema-id": 0,
        "partition-specs": [{"spec-id": 0, "fields": [identity] if spec else []}],
        "snapshots": [snapshot], "current-snapshot-id": version}).encode())
    put("metadata/version-hint.text", str(version).encode())

def scan():
    path = f"{url}/metadata/v{version}.metadata.json"
    return StaticTable.from_metadata(path, catalog.properties).scan().to_arrow()

X = field(1, "x", "long")
"""


writer = writer_fixture("iceberg", PRELUDE)


@pytest.fixture
def step(writer, lake):
    """Runs the statements and a sync. Gives the answer to `select`, or compares with PyIceberg."""
    writer.run(f"url, version = '{lake.url}', 0")

    def run(code, select=None):
        writer.run(code)
        lake.sync()
        if select:
            return lake.cluster.host.rows(f"SELECT {select} FROM {lake.name} ORDER BY x")
        return lake.assert_equals(writer.table("scan()"))

    return run


@both
def test_deletion_vectors(lake, step, writer):
    step("a, b = data(X, x=range(70_000)), data(X, x=range(-5, 0)); commit([X], [a, b])")
    step("old = positions(a, 1, 2); commit([X], [a, b, old])")
    step(
        "both = vectors((a, [*range(1, 66_000), 69_999]), (b, [0])); commit([X], [a, b, old, *both])"
    )
    assert lake.rows().num_rows == 4004
    step("commit([X], [a, b, both[0], *vectors((b, range(5)))])")
    # A vector takes the place of the position deletes, and is not for a newer file.
    code = "commit([X], [b, positions(b, 0), *vectors((b, [1]))])"
    assert step(code, "x") == [[-5], [-3], [-2], [-1]]
    assert len(step("commit([X], [b | {'added': version + 1}, both[1]])", "x")) == 5
    for files, words in [
        ("*vectors((b, [1]), damage=1)", "checksum"),
        ("*vectors((b, [1]), (b, [2]))", "two deletion vectors"),
        ("*vectors((b, [5]))", "it has only 5"),
        ("vectors((b, [1]))[0] | {'record_count': 2}", "lacks some of its rows"),
        ("vectors((b, [1]))[0] | {'content_offset': 10**6}", "damaged"),
        ("a | {'key_metadata': b'k'}", "encrypted"),
        ("dict(b)", "twice"),
    ]:
        writer.run(f"commit([X], [b, {files}])")
        assert words in lake.refusal()


@on_disk
def test_nanoseconds_and_columns_of_no_type(lake, step):
    step("""
        fields = [X, field(2, "local", "timestamp_ns"), field(3, "zoned", "timestamptz_ns")]
        a = data(*fields, x=[1, 2], local=[1, None], zoned=[-1, 10**18 + 1])
        commit(fields, [a])
    """, "x")  # fmt: skip
    select = "typeof(local), typeof(zoned), epoch_ns(local), epoch_ns(zoned)::VARCHAR"
    assert step("", select) == [
        ["TIMESTAMP_NS", "TIMESTAMPTZ_NS", 1, "-1"],
        ["TIMESTAMP_NS", "TIMESTAMPTZ_NS", None, str(10**18 + 1)],
    ]
    assert step("commit([X, field(4, 'u', 'unknown')], [a])", "u") == [[None], [None]]
    code = "u = field(4, 'u', 'string'); commit([X, u], [a, data(X, u, x=[3], u=['a'])])"
    assert step(code, "u") == [[None], [None], ["a"]]


@on_disk
def test_defaults_fill_only_the_files_that_lack_the_column(lake, step, writer):
    step("a = data(X, x=[1]); commit([X], [a])")
    step("""
        kinds = {"boolean": True, "int": -7, "long": 2**62, "float": 0.5, "double": 1e-7,
                 "decimal(9, 2)": "14.20", "string": "", "date": "2027-01-05",
                 "timestamp": "2027-01-05T09:30:00.123456", "timestamptz": "2027-01-05T09:30:00+00:00"}
        added = [field(i, f"c{i}", kind, **{"initial-default": value})
                 for i, (kind, value) in enumerate(kinds.items(), 2)]
        commit([X, *added], [a])
    """)
    assert None not in lake.rows().to_pylist()[0].values()
    step("""
        b = data(X, *added, x=[2], **{column["name"]: [None] for column in added})
        commit([X, *added], [a, b])
    """)
    step("added[1] |= {'name': 'renamed', 'type': 'long'}; commit([X, *added], [a, b])")
    lake.cluster.run("compact", lake.name)
    step("")
    inner = "field(21, 'f', 'int', **{'initial-default': 1})"
    for column in (
        f"field(20, 'f', {{'type': 'struct', 'fields': [{inner}]}})",
        "field(20, 'f', {'type': 'list', 'element': 'int'}, **{'initial-default': [1]})",
    ):
        writer.run(f"commit([X, {column}], [a])")
        assert "default value for the column or field 'f'" in lake.refusal()
    writer.run("commit([X, field(20, 'g', 'geometry')], [a])")
    assert "'g' of the type 'geometry'" in lake.refusal()


# Each type has a value as Avro holds it, as a default, and as SQL prints it.
UUID = "f79c3e09-677c-4bbd-a479-3f349cb785e7"
VALUES = [
    ("boolean", "False", False, "false"),
    ("float", "0.1", 0.1, "0.1"),
    ("double", "1e22", 1e22, "1e+22"),
    ("double", "float('nan')", "NaN", "nan"),
    ("float", "-float('inf')", "-Infinity", "-inf"),
    ("decimal(20, 10)", "decimal.Decimal('-1E-10')", "-1E-10", "-0.0000000001"),
    ("date", "-1", "1969-12-31", "1969-12-31"),
    ("time", "1", "00:00:00.000001", "00:00:00.000001"),
    ("timestamp_ns", "-1", "1969-12-31T23:59:59.999999999", "1969-12-31 23:59:59.999999999"),
    (
        "timestamptz_ns",
        "1",
        "1970-01-01T00:00:00.000000001+00:00",
        "1970-01-01 00:00:00.000000001+00",
    ),
    ("uuid", f"uuid.UUID('{UUID}').bytes", UUID, UUID),
    ("binary", r"b'\xff\0a'", "FF0061", r"\xFF\x00a"),
    ("binary", "b''", "", ""),
    ("fixed[2]", "b'ab'", "6162", "ab"),
]


@on_disk
@pytest.mark.parametrize(("kind", "stored", "default", "text"), VALUES, ids=range(len(VALUES)))
def test_values_that_a_file_lacks(lake, step, kind, stored, default, text):
    code = f"""
        p = field(2, "p", "{kind}")
        d = field(3, "d", "{kind}", **{{"initial-default": {default!r}}})
        files = [data(X, x=[x]) | {{"partition": Record(v)}} for x, v in enumerate([{stored}, None])]
        commit([X, p, d], files, p)
    """
    assert step(code, "p::VARCHAR, d::VARCHAR") == [[text, text], [None, text]]
    found = f"SELECT x FROM {lake.name} WHERE p = '{text}' AND d = '{text}'"
    assert lake.cluster.host.rows(found) == [[0]]


@on_disk
@pytest.mark.parametrize(
    ("narrow", "wide", "value", "seen"),
    [
        ("int", "long", "2**31 - 1", ["BIGINT", "2147483647"]),
        ("float", "double", "0.1", ["DOUBLE", "0.10000000149011612"]),
        ("decimal(4, 2)", "decimal(30, 2)", "decimal.Decimal('1.50')", ["DECIMAL(30,2)", "1.50"]),
        ("date", "timestamp", "1", ["TIMESTAMP", "1970-01-02 00:00:00"]),
        ("date", "timestamp_ns", "1", ["TIMESTAMP_NS", "1970-01-02 00:00:00"]),
    ],
    ids=range(5),
)
def test_widenings_before_and_after_the_first_sync(lake, step, narrow, wide, value, seen):
    step(f"v = field(2, 'v', '{narrow}'); a = data(X, v, x=[1], v=[{value}]); commit([X, v], [a])")
    select = "typeof(v), v::VARCHAR"
    assert step(f"commit([X, field(2, 'v', '{wide}')], [a])", select) == [seen]
    lake.name += "2"
    assert step("", select) == [seen]


@on_disk
def test_variants(lake, step):
    code = r"""
        parts = pa.struct([pa.field(name, pa.binary(), False) for name in ("metadata", "value")])
        ids = [{"PARQUET:field_id": str(id)} for id in (1, 2)]
        schema = pa.schema([pa.field("x", pa.int64(), metadata=ids[0]), pa.field("v", parts, metadata=ids[1])])
        value = {"metadata": b"\1\1\0\1k", "value": b"\2\1\0\0\2\14\7"}
        sink = pa.BufferOutputStream()
        pq.write_table(pa.table({"x": [1, 2], "v": [value, None]}, schema), sink, store_schema=False)
        a = data(X, x=[1, 2]) | put("data/v.parquet", sink.getvalue().to_pybytes())
        commit([X, field(2, "v", "variant")], [a])
    """
    assert step(code, "typeof(v), v::VARCHAR") == [["JSON", '{"k":7}'], ["JSON", None]]


@on_disk
def test_an_equality_delete_counts_only_while_an_older_file_is_left(lake, step, writer):
    step("old = data(X, x=[1, 2, 3]); commit([X], [old])")
    writer.run(
        "gone = data(X, x=[2]) | {'content': 2, 'equality_ids': [1]}; commit([X], [old, gone])"
    )
    assert "rewrite_data_files" in lake.refusal()
    assert step("commit([X], [data(X, x=[1, 3]) | {'added': 2}, gone])", "x") == [[1], [3]]


@on_disk
@pytest.mark.parametrize(
    ("narrow", "wide", "value", "other"),
    [
        ("decimal(9, 2)", "decimal(18, 2)", "Decimal('97.50')", "Decimal('97.51')"),
        ("decimal(9, 2)", "decimal(38, 2)", "Decimal('-0.01')", "Decimal('2.55')"),
        ("decimal(9, 2)", "decimal(18, 2)", "Decimal('0.00')", "Decimal('-0.01')"),
        ("int", "long", "-7", "7"),
        ("float", "double", "0.5", "1.5"),
    ],
)
def test_an_equality_delete_applies_across_a_widened_partition_column(
    lake, step, writer, narrow, wide, value, other
):
    def delete_in(partition):
        return f"""
            gone = data(X, x=[2]) | {{'content': 2, 'equality_ids': [1]}}
            commit([X, wide], [old, gone | {{'partition': Record({partition})}}], wide)"""

    step(
        f"""
        from decimal import Decimal
        narrow, wide = field(2, 'k', '{narrow}'), field(2, 'k', '{wide}')
        old = data(X, narrow, x=[1, 2], k=[{value}] * 2)
        old |= {{'partition': Record({value}), 'spec': narrow}}
        commit([X, narrow], [old], narrow)""",
        "x",
    )
    assert step(delete_in(other), "x") == [[1], [2]]
    writer.run(delete_in(value))
    assert "equality delete" in lake.refusal()
