"""Replaces a lost catalog member, as an operator would."""

import json
import subprocess
from pathlib import Path

from harness.node import Node
from harness.program import LACUNA, wait_until

JOIN_FLAG = "--initial-cluster-state=existing"


def _flag(member: Node, name: str) -> str:
    return next(flag for flag in member.argv if flag.startswith(f"--{name}=")).split("=", 1)[1]


def rejoin(member: Node, others: list[str], prefix: list[str]) -> None:
    """Readies `member`, which is down and empty, for its next start. `others` are addresses."""
    bundle: Path = member.config.parent
    etcdctl = [
        *prefix,
        str(LACUNA.resolve().with_name("etcd").resolve().with_name("etcdctl")),
        "-w",
        "json",
    ]
    etcdctl += [f"--endpoints={','.join(f'https://{address}' for address in others)}"]
    etcdctl += [f"--cacert={bundle}/ca.pem", f"--cert={bundle}/cert.pem", f"--key={bundle}/key.pem"]
    url = _flag(member, "initial-advertise-peer-urls")

    def call(*arguments: str) -> str:
        return subprocess.run(
            [*etcdctl, "member", *arguments], capture_output=True, text=True
        ).stdout

    def added() -> bool:
        """etcd refuses a change of members until its links have been up for five seconds."""
        if not (listing := call("list")):
            return False
        entry = next((m for m in json.loads(listing)["members"] if url in m["peerURLs"]), None)
        if entry is None:
            call("add", member.name, f"--peer-urls={url}")
        elif entry.get("name"):
            call("remove", f"{entry['ID']:x}")
        return entry is not None and not entry.get("name")

    wait_until(added, f"etcd to take {member.name} back", 120)
    if JOIN_FLAG not in member.argv:
        member.argv.append(JOIN_FLAG)
