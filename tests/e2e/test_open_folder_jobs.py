"""Known bugs of jobs that give a folder beside a removal. Each test asks for what should happen."""

import re

import pytest
from kept_faults import cluster_of, unpack
from publishing import values, write


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="its least and greatest numbers are in the merged file",
)
def test_new_ratings_are_taken_beside_a_merged_file_that_lost_its_parts(cluster, tmp_path):
    merged = tmp_path / "compacted-0123456789abcdef.parquet"
    cluster.publish("t", write(merged, stars=[1, 5, 5], who=["a", "m", "z"]))
    new = write(tmp_path / "new.parquet", stars=[1, 5], who=["b", "c"])
    assert cluster.run("publish", "t", new, check=False).returncode == 0


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="an output passes for an input that has only partly come",
)
def test_the_export_of_a_rewrite_that_repeated_an_output_is_taken(cluster, tmp_path):
    def rewrite(night, evens, basis):
        folder = write(tmp_path / f"w{night}/{night}a.parquet", x=evens).parent
        write(folder / f"{night}b.parquet", x=[11])
        removals = [f"--remove={n}" for n in cluster.run("files", "t", "--names").stdout.split()]
        cluster.publish("t", folder, *removals, "--based-on", basis)

    rewrite(1, [10], cluster.publish("t", write(tmp_path / "a.parquet", x=[10, 11])))
    cluster.publish("t", write(tmp_path / "b.parquet", x=[20]))
    rewrite(2, [10, 20], cluster.run("compact", "t", "--sort-by=x").stdout.strip())
    cluster.run("export", "t", tmp_path / "out")
    assert cluster.run("publish", "copy", tmp_path / "out", check=False).returncode == 0


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="the rows of a re-sorted file's parts can't be counted",
)
def test_the_remedy_for_resorted_doubles_keeps_a_deletion(tmp_path):
    with cluster_of(unpack("4b03eac-remedies", tmp_path)) as cluster:
        cluster.run("compact", "doubled", "--sort-by=x")
        advice = cluster.run("check", "doubled", check=False).stdout
        (command,) = re.findall("take it out: `lacuna (.*?)`", advice)
        cluster.run(*command.split())
        assert "--delete-where" in advice or values(cluster, "doubled") == [10, 12]
