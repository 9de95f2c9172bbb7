"""A bucket for backups."""

import itertools
import json

from pyarrow import fs

from harness.minio import BUCKET

NUMBERS = itertools.count()


class Vault:
    def __init__(self, cluster, server):
        self.cluster, self.server = cluster, server
        self.key = f"{BUCKET}/vault {next(NUMBERS)}+é"
        self.url = f"s3://{self.key}"

    def run(self, command, *flags, url=None, check=True, **variables):
        env = self.server.environment() | variables
        return self.cluster.run(command, url or self.url, *flags, env=env, check=check)

    def copied(self, command, *flags):
        line = (command, self.url, *flags, "--json")
        done = self.cluster.run(*line, env=self.server.environment())
        return {each["table"]: each["files_copied"] for each in json.loads(done.stdout)}

    def refusal(self, command, *flags, **options):
        done = self.run(command, *flags, check=False, **options)
        assert done.returncode in (1, 2) and done.stdout == ""
        assert self.server.secret not in done.stderr and self.server.key not in done.stderr
        return done.stderr

    def names(self, ending=""):
        found = self.server.files.get_file_info(fs.FileSelector(self.key, recursive=True))
        paths = [each.path for each in found if each.is_file and each.path.endswith(ending)]
        return sorted(path.removeprefix(f"{self.key}/") for path in paths)

    def read(self, name):
        return self.server.files.open_input_file(f"{self.key}/{name}").read()

    def put(self, name, data):
        self.server.put(f"{self.url}/{name}", data)
