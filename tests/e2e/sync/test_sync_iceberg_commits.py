"""Only what an Iceberg table has committed is synced: by its catalog, a hint or a named file."""

import gzip
import json
import re
import shutil
import ssl
import subprocess
import sys
from pathlib import Path

import pytest

from harness.program import command_line
from support.iceberg_catalog import PREFIX, RestCatalog
from support.iceberg_commits import PRELUDE
from support.lakes import both, on_disk, writer_fixture
from support.publishing import values

pytest_plugins = ["support.lakes"]


writer = writer_fixture("iceberg", PRELUDE)


@pytest.fixture
def catalog(writer, lake):
    writer.run(f"url = '{lake.url}'; t = create(); t.append(of(1))")
    with RestCatalog(writer) as server:
        yield server


def synced(lake, *source):
    lake.source = source
    lake.sync()
    return values(lake.cluster, lake.name)


def refused(lake, *source):
    lake.source = source
    return lake.refusal()


def metadata_files(lake):
    return sorted(Path(lake.url, "metadata").glob("*.metadata.json"))


@both
def test_a_file_that_was_never_committed_is_taken_only_on_a_guess(lake, writer, catalog):
    writer.run("die_before_the_commit(2)")
    message = refused(lake, lake.url)
    for words in ("00002-", "--iceberg-catalog", "--guess-metadata"):
        assert words in message
    assert synced(lake, *catalog.source()) == [1]
    first = lake.sync()
    assert synced(lake, catalog.value("t.metadata_location")) == [1] and lake.sync() == first
    writer.run("hint(t.metadata_location.rpartition('/')[2] + '\\r\\n')")
    # The folder looks just the same if the commit was made and the hint is stale.
    assert "leads to 00001-" in refused(lake, lake.url) and lake.rows()["x"].to_pylist() == [1]
    writer.run("t.io.delete(f'{url}/metadata/version-hint.text')")
    assert synced(lake, lake.url, "--guess-metadata") == [1, 2]
    writer.run("t.append(of(3))")
    assert "as its last" in refused(lake, lake.url, "--guess-metadata")
    assert synced(lake, *catalog.source()) == [1, 3]


@on_disk
def test_pyiceberg_takes_the_mock_for_a_catalog(lake, writer, catalog, tmp_path):
    code = (
        "from pyiceberg.catalog.rest import RestCatalog; import sys\n"
        "print(RestCatalog('r', uri=sys.argv[3]).load_table(sys.argv[1]).scan().to_arrow()['x'][0])"
    )
    line = [catalog.value("__import__('sys').executable"), "-Ic", code, *catalog.source()]
    assert subprocess.check_output(line, env=lake.env, text=True) == "1\n"


@on_disk
@pytest.mark.parametrize("folder", ["elsewhere/metadata", "elsewhere", "source/log"])
def test_metadata_that_has_gone_elsewhere(lake, writer, catalog, tmp_path, folder):
    writer.run(f"""
        t.transaction().set_properties({{"write.metadata.path": "{tmp_path / folder}"}}).commit_transaction()
        t.overwrite(of(2))
    """)
    assert "catalog knows" in refused(lake, lake.url)
    assert synced(lake, *catalog.source()) == [2]
    first = lake.sync()
    assert synced(lake, catalog.value("t.metadata_location")) == [2] and lake.sync() == first
    shutil.rmtree(Path(lake.url, "metadata"))
    assert "Iceberg" in refused(lake, lake.url) and "Iceberg" in lake.refusal("publish")


@on_disk
def test_a_guess_is_not_made_between_two_tables(lake, writer, catalog):
    shutil.rmtree(lake.url)
    writer.run("t = create(**TIDY)\nfor x in range(5): t.append(of(x))")
    writer.run("catalog.drop_table(t.name()); t = create(t.name(), **TIDY); t.append(of(100))")
    assert "two tables" in refused(lake, lake.url, "--guess-metadata")
    assert synced(lake, *catalog.source()) == [100]


@on_disk
def test_a_file_without_a_number(lake, writer, catalog):
    writer.run("t.overwrite(of(2))")
    *older, last = metadata_files(lake)
    for file in older:
        file.unlink()
    last.rename(last.with_name("current.metadata.json"))
    assert "current.metadata.json" in refused(lake, lake.url)
    assert "Iceberg" in lake.refusal("publish")
    assert synced(lake, lake.url, "--guess-metadata") == [2]
    writer.run("hint('current')")
    assert synced(lake, lake.url) == [2]


@on_disk
def test_a_table_that_commits_by_renaming_may_be_ahead_of_its_hint(lake, writer, catalog, tmp_path):
    writer.run("t.append(of(2)); t.append(of(3)); hint('2')")
    for number, file in enumerate(metadata_files(lake), 1):
        file.rename(file.with_name(f"v{number}.metadata.json"))
    last = metadata_files(lake)[-1]
    last.with_name("v4.gz.metadata.json").write_bytes(gzip.compress(last.read_bytes()))
    last.unlink()
    # A copy of a table still names the old place.
    lake.url = shutil.move(lake.url, tmp_path / "moved")
    assert synced(lake, lake.url) == [1, 2, 3]
    (lake.url / "metadata/v3.metadata.json").unlink()
    assert "written on until v4" in refused(lake, lake.url)
    for text in ("", "7", "v", "\0"):
        (lake.url / "metadata/version-hint.text").write_text(text)
        assert "version-hint.text that says" in refused(lake, lake.url, "--guess-metadata")


@on_disk
def test_a_hint_that_its_writers_have_left_behind_is_refused(lake, writer, catalog):
    writer.run("hint('1')")
    assert synced(lake, lake.url) == [1]
    writer.run("t.append(of(2))")
    assert "written on until 00002-" in refused(lake, lake.url)
    writer.run("t.append(of(3))")
    assert "written on until 00003-" in refused(lake, lake.url)
    writer.run("hint(t.metadata_location.rpartition('/')[2] + '\\r\\n')")
    assert synced(lake, lake.url) == [1, 2, 3]


def test_a_commit_that_reaches_the_hint_during_a_sync_is_no_fault(lake, writer, catalog):
    writer.run("hint('1'); t.append(of(2))")
    late = ["hint('2')"]

    def once_the_new_file_is_seen(key):
        if late and "/00002-" in key:
            writer.run(late.pop())

    lake.spy.before = once_the_new_file_is_seen
    assert synced(lake, lake.url) == [1, 2]


@on_disk
def test_names_and_the_warehouse_are_escaped(lake, writer, catalog):
    writer.run("catalog.create_namespace(('a b', 'é')); t = create(('a b', 'é', 'c?#%'))")
    writer.run("t.append(of(5))")
    assert synced(lake, *catalog.source(), "--iceberg-warehouse", "s3://w&x") == [5]
    assert catalog.paths == [
        "/api/v1/config?warehouse=s3%3A%2F%2Fw%26x",
        f"/api/v1/{PREFIX}/namespaces/a%20b%1F%C3%A9/tables/c%3F%23%25",
    ]


@on_disk
def test_a_catalog_that_fails_leaves_the_table_alone(lake, catalog):
    name, flag, url = catalog.source()
    catalog.faults = [(429, b"", {}), (503, b"", {})]
    assert synced(lake, name, flag, url + "/v1/") == [1]
    assert "catalog has no" in refused(lake, "n.absent", flag, url)
    assert "NAMESPACE.TABLE" in refused(lake, lake.url, flag, url)
    assert "hunter2" not in refused(lake, name, flag, url.replace("//", "//me:hunter2@"))
    config = (200, json.dumps({"overrides": {"prefix": PREFIX}}).encode(), {})
    moved = (302, b"", {"Location": f"{url}/v1/other"})
    for fault in [moved, *((200, body, {}) for body in (b"", b"<html>", b"{}", b'{"metadata":'))]:
        catalog.faults = [config, fault]
        assert url in refused(lake, name, flag, url)
    assert "/api/v1/other" not in catalog.paths


@on_disk
def test_signing_in(lake, writer, catalog):
    catalog.token, source = "first", catalog.source()
    for variable, value in [
        ("ICEBERG_TOKEN", "hunter2"),
        ("ICEBERG_TOKEN", "hunter2\r\nA: b"),
        ("ICEBERG_CREDENTIAL", "id:hunter2"),
    ]:
        lake.env |= {"ICEBERG_TOKEN": "", variable: value}
        message = refused(lake, *source)
        assert re.search("refuses|line break", message) and "hunter2" not in message
    lake.env |= {"ICEBERG_TOKEN": "first", "ICEBERG_CREDENTIAL": ""}
    assert synced(lake, *source) == [1]

    # The token expires while a sync watches, just as the table gains a row.
    lake.env |= {"ICEBERG_TOKEN": "", "ICEBERG_CREDENTIAL": "id:se cret&"}
    watch = ["sync", lake.name, *source, "--watch", "--interval", "50ms"]
    line = command_line(*watch, config=lake.cluster.publisher_config)
    reply = catalog.reply

    def change_once(request):
        catalog.reply, catalog.token = reply, "second"
        writer.run("t.append(of(2))")
        return reply(request)

    with subprocess.Popen(line, env=lake.env, stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout.readline().startswith(f"{lake.name}@1-")
            catalog.reply = change_once
            assert process.stdout.readline().startswith(f"{lake.name}@2-")
        finally:
            process.terminate()
    assert values(lake.cluster, lake.name) == [1, 2]


@on_disk
def test_a_catalogs_certificate_is_checked(lake, writer, catalog, tmp_path):
    request = ["req", "-x509", "-newkey", "ed25519", "-noenc", "-subj", "/CN=catalog"]
    files = ["-keyout", tmp_path / "key.pem", "-out", tmp_path / "cert.pem"]
    openssl = Path(sys.executable).with_name("openssl")
    subprocess.run(
        [openssl, *request, "-addext", "subjectAltName=IP:127.0.0.1", *files], check=True
    )
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(tmp_path / "cert.pem", tmp_path / "key.pem")
    with RestCatalog(writer, tls) as secure:
        assert "certificate" in refused(lake, *secure.source()) and not secure.paths
        lake.env["SSL_CERT_FILE"] = str(tmp_path / "cert.pem")
        assert synced(lake, *secure.source()) == [1]


@on_disk
def test_rows_that_the_source_only_rewrote_are_not_new(lake, writer, catalog):
    writer.run("t.append(of(2))")
    assert synced(lake, *catalog.source()) == [1, 2]
    writer.run("""
        from pyiceberg.io.pyarrow import _dataframe_to_data_files
        with t.transaction() as change, change.update_snapshot().overwrite() as merge:
            for task in t.scan().plan_files():
                merge.delete_data_file(task.file)
            merge.append_data_file(*_dataframe_to_data_files(t.metadata, of(1, 2), t.io))
        t.append(of(3))
    """)
    # PyIceberg can't call a commit a rewrite.
    last = metadata_files(lake)[-1]
    last.write_text(last.read_text().replace('"operation":"overwrite"', '"operation":"replace"'))
    assert synced(lake, last) == [1, 2, 3]
    assert lake.cluster.host.rows(f"FROM rows_since('{lake.name}', 1)") == [[3]]


@on_disk
@pytest.mark.parametrize("is_same_server", [True, False])
def test_a_catalog_may_give_another_address_on_its_own_server(lake, catalog, is_same_server):
    with RestCatalog(catalog.writer) as other:
        overrides = {"prefix": PREFIX, "uri": f"{(catalog if is_same_server else other).url}/api/"}
        catalog.faults.append((200, json.dumps({"overrides": overrides}).encode(), {}))
        *source, address = catalog.source()
        assert synced(lake, *source, address + "/dev" * is_same_server) == [1] and not other.paths


@both
def test_a_metadata_file_cannot_be_watched(lake, writer):
    writer.run(f"url = '{lake.url}'; t = create()")
    for x in (1, 2):
        writer.run(f"t.append(of({x}))")
        file = writer.table("{'m': [t.metadata_location]}")[0][0].as_py()
        lake.source = [file, "--watch"]
        assert "sync that without --watch" in lake.refusal()
        lake.source = [file]
        lake.sync()
    assert values(lake.cluster, lake.name) == [1, 2]
