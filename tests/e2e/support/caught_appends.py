"""Catches a publisher's request to append, and sends it to the origin later."""

import json
from concurrent.futures import ThreadPoolExecutor

from harness.program import wait_until
from harness.tier import OriginConnection, metric, tls_context
from support.step_relay import StepRelay

APPEND = "/v1/append/commit"


class Catcher(StepRelay):
    """Keeps a publisher's append, and never passes it on."""

    request = None

    def wants(self, append):
        return True

    def _ask(self, call, request, handler):
        if handler.path != APPEND or not self.wants(json.loads(request)):
            return super()._ask(call, request, handler)
        self.request = json.loads(request)
        handler.close_connection = True
        return None


def send(cluster, request, config=None):
    link = OriginConnection(cluster.origin, tls_context(config or cluster.publisher_config))
    return link.post(APPEND, **request)


def send_together(cluster, table, requests):
    """They wait behind a turn, and so mostly share a batch."""
    link = OriginConnection(cluster.origin, tls_context(cluster.publisher_config))

    def turn(end):
        body = json.dumps({"table": table, "ticket": "t", "end": end, "needs_ms": 60000}).encode()
        assert link.call("POST", "/v1/commit-turn", body)[0].status == 200

    def count():
        return metric(cluster.origin, "requests_total", role="publisher")

    turn(end=False)
    before = count()
    with ThreadPoolExecutor(len(requests)) as pool:
        replies = [pool.submit(send, cluster, request) for request in requests]
        wait_until(lambda: count() >= before + len(requests), "the requests")
        turn(end=True)
    return [reply.result() for reply in replies]


def outcomes(replies):
    return sorted(reply.get("reason", "committed") for reply in replies)
