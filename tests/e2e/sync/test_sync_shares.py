"""Several machines copy a source's files between them, and one sync then commits them all."""

import os

import pytest

from support.delta_log import Log, field
from support.publishing import heads, refusal, start, write

FILES = 12


@pytest.mark.parametrize("kind", ["delta", "folder"])
def test_the_last_sync_copies_only_what_no_share_has(shared_cluster, tmp_path, kind):
    table, root, state = f"shared_{kind}", tmp_path / "lake", tmp_path / "state"
    log = Log(root, field("x")) if kind == "delta" else None

    def add(x):
        write(root / f"{x}.parquet", x=[x])
        if log:
            log.commit(log.add(f"{x}.parquet"))

    for x in range(FILES):
        add(x)
    command = ["sync", table, root, f"--state-dir={state}"]
    for share in [start(shared_cluster, *command, f"--share={k}/3") for k in (1, 2, 3)]:
        output, notes = share.communicate()
        assert (share.returncode, output) == (0, "") and "without --share" in notes, notes
    assert table not in heads(shared_cluster)
    again = shared_cluster.run(*command, "--share=1/1")
    assert f"resuming: {FILES} of {FILES} files" in again.stderr

    add(FILES)
    assert f"resuming: {FILES} of {FILES + 1} files" in shared_cluster.run(*command).stderr
    assert shared_cluster.host.rows(f"FROM {table}") == [[x] for x in range(FILES + 1)]
    assert not list(state.rglob("*.staged"))


def test_a_share_that_would_be_of_no_use_is_refused(shared_cluster, tmp_path):
    command = ["sync", "unshared", write(tmp_path / "lake/a.parquet", x=[1]).parent]
    for share in ("0/2", "3/2", "2", "1/2/3", "-1/2", "1/99999999999"):
        assert "2/8" in refusal(shared_cluster, *command, f"--share={share}", code=2)
    state = f"--state-dir={os.devnull}/state"
    assert os.devnull in refusal(shared_cluster, *command, "--share=1/1", state)
