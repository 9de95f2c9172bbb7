"""Makes a backup's index what an earlier release wrote."""

import hashlib
import json


def edit_tags(folder, edit):
    index = folder / "backup.index"
    _, tags, versions = index.read_bytes().split(b"\n", 2)
    line = json.loads(tags)
    edit(line)
    body = json.dumps(line).encode() + b"\n" + versions
    index.write_bytes(f"lacuna-backup-1 {hashlib.sha256(body).hexdigest()}\n".encode() + body)
