"""Commands that are killed after the origin took their request."""

import contextlib
import re

from harness.program import wait_until
from support.publishing import heads, refusal, start
from support.step_relay import StepRelay


class CommitRelay(StepRelay):
    def wait_if_held(self, call, midway):
        if call == "commit" and midway:
            self.holding.set()
            self.go_on.wait()


def kill_once_committed(cluster, *arguments):
    with contextlib.closing(CommitRelay(cluster)) as relay:
        process = start(cluster, *arguments, "--origins", relay.address)
        wait_until(relay.holding.is_set, "the commit's reply")
        process.kill()
        assert process.communicate()[0] == ""
        relay.go_on.set()


class HoldingRelay(StepRelay):
    def __init__(self, cluster, call):
        super().__init__(cluster)
        self.awaited = call

    def wait_if_held(self, call, midway):
        if call == self.awaited and midway:
            self.holding.set()
            self.go_on.wait()


def kill_before_reply(cluster, call, *words):
    with contextlib.closing(HoldingRelay(cluster, call)) as relay:
        process = start(cluster, *words, "--origins", relay.address)
        wait_until(relay.holding.is_set, "the reply")
        process.kill()
        assert process.communicate()[0] == ""
        relay.go_on.set()


def advised_flags(cluster, *command):
    """For a command that is refused as in doubt: the flags that make it again, and a retry."""
    message = refusal(cluster, *command)
    assert "[retry_undone]" in message
    again, retry = re.findall(r"`--id ([\w-]+)`", message)
    return f"--id={again}", f"--id={retry}"


def repeated(cluster, *command):
    """Runs a command that must succeed and change no table. Returns what it prints."""
    before = heads(cluster)
    printed = cluster.run(*command).stdout.strip()
    assert heads(cluster) == before
    return printed
