"""A test that fails shows and keeps what its nodes logged."""

import pytest

from support import logs


@pytest.mark.parametrize("fixture", ["cluster", "shared_cluster"])
def test_each_nodes_log_is_copied_and_shown(request, fixture, tmp_path_factory, monkeypatch):
    cluster = request.node.funcargs[fixture] = request.getfixturevalue(fixture)
    monkeypatch.setattr(logs, "KEPT", tmp_path_factory.mktemp("kept"))
    with cluster.host.log.open("a") as log:
        log.write("last words\n")
    assert any("last words" in text for _, text in logs.keep_logs(request.node))
    assert len(list(logs.KEPT.rglob("log"))) == len(cluster.nodes)
