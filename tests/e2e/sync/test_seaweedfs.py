"""A second S3 server, and an Iceberg catalog that is no mock. `make seaweed-check` runs it."""

import json
import socket
import subprocess

import pytest

from harness.minio import Minio
from harness.program import ROOT, wait_until
from support.iceberg_tables import PRELUDE
from support.lakes import Lake, parquet, running_writer
from support.publishing import heads, values
from support.tiers import free_addresses, lose_tier
from support.vault import Vault

WEED = ROOT / ".conda-seaweed/bin/weed"
pytestmark = pytest.mark.skipif(not WEED.exists(), reason="needs SeaweedFS: `make seaweed-check`")


class Seaweed(Minio):
    def start(self):
        names = [f"{part}.port" for part in ("master", "volume", "filer", "s3")]
        names += [f"{name}.grpc" for name in names] + ["s3.port.iceberg"]
        addresses = dict(zip(names, free_addresses(len(names)), strict=True))
        self.address, self.catalog = addresses["s3.port"], addresses["s3.port.iceberg"]
        ports = {name: address.split(":")[1] for name, address in addresses.items()}
        self.master = f"{addresses['master.port']}.{ports['master.port.grpc']}"
        keys = [{"accessKey": self.key, "secretKey": self.secret}]
        user = {"name": "admin", "credentials": keys, "actions": ["Admin"]}
        (self.directory / "s3.json").write_text(json.dumps({"identities": [user]}))
        line = [WEED, "server", "-dir=.", "-ip=127.0.0.1", "-s3", "-s3.config=s3.json"]
        line += ["-master.telemetry=false", "-master.raftHashicorp"]
        line += ["-master.volumeSizeLimitMB=64", "-volume.max=100"]
        line += [f"-{name}={port}" for name, port in ports.items()]
        with (self.directory / "log").open("a") as log:
            self.process = subprocess.Popen(
                line, env={"HOME": self.directory}, cwd=self.directory, stdout=log, stderr=log
            )
        wait_until(lambda: all(map(self.listens, (self.address, self.catalog))), "SeaweedFS")

    def listens(self, address):
        assert self.process.poll() is None, (self.directory / "log").read_text()
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", int(address.split(":")[1]))) == 0

    def make_warehouse(self, name):
        command = f"s3tables.bucket -create -name {name} -account 000000000000\n"
        line = [WEED, "shell", f"-master={self.master}"]
        subprocess.run(line, input=command, env={"HOME": self.directory}, text=True, check=True)


@pytest.fixture(scope="module")
def seaweed(tmp_path_factory):
    with Seaweed(tmp_path_factory.mktemp("seaweed")) as server:
        yield server


@pytest.fixture
def lake(cluster, seaweed):
    return Lake(cluster, seaweed, seaweed, "t", None)


def test_a_folder_with_odd_keys_and_several_pages(lake):
    names = [f"{n}.parquet" for n in range(1100)] + ["a b+c%20é.parquet", "x&<y>/z.parquet"]
    for number, name in enumerate(names):
        lake.put(name, parquet(x=[number]))
    lake.sync()
    assert values(lake.cluster, "t") == list(range(len(names)))
    lake.delete(names[0])
    lake.put(names[-1], parquet(x=[5000]))
    assert lake.sync() == lake.sync()
    assert values(lake.cluster, "t") == [*range(1, len(names) - 1), 5000]


def test_a_backup_restores_the_same_tokens(cluster, seaweed, append):
    vault = Vault(cluster, seaweed)
    for value in (1, 2):
        append(cluster, "t", value)
        assert vault.copied("backup") == {"t": 1}
    before = heads(cluster)
    lose_tier(cluster)
    vault.run("restore")
    assert heads(cluster) == before and values(cluster, "t") == [1, 2]


def test_a_table_in_its_iceberg_catalog(lake, seaweed, tmp_path):
    seaweed.make_warehouse("warehouse")
    url = f"http://{seaweed.catalog}"
    with running_writer("iceberg", seaweed, tmp_path, PRELUDE) as writer:
        writer.run(f"""
            from pyiceberg.catalog.rest import RestCatalog
            settings = catalog.properties | {{"uri": "{url}", "warehouse": "s3://warehouse/"}}
            catalog = RestCatalog("r", **settings)
            catalog.create_namespace("n")
            t = catalog.create_table("n.t", ticks(0).schema)
        """)
        lake.source = ["n.t", "--iceberg-catalog", url, "--iceberg-warehouse=s3://warehouse/"]
        for step in (
            "t.append(ticks(0)); first = t.current_snapshot().snapshot_id",
            "t.append(ticks(6)); t.delete('id = 3')",
            "t.update_schema().rename_column('price', 'px').commit()",
            "t.manage_snapshots().rollback_to_snapshot(first).commit()",
        ):
            writer.run(step)
            lake.sync()
            lake.assert_equals(writer.table("t.scan().to_arrow()"))
