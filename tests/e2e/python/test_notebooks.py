"""A notebook shows a result with only the libraries that the package requires."""

import subprocess
import sys

from harness.program import ROOT

WITHOUT_PANDAS = """
import sys

class NoPandas:
    def find_spec(self, name, *_):
        if name.partition(".")[0] == "pandas":
            raise ModuleNotFoundError(name)

sys.meta_path.insert(0, NoPandas())
import lacuna
print(lacuna.connect(sys.argv[1]).sql(sys.argv[2])._repr_html_())
"""


def test_nanoseconds_are_shown_without_pandas(shared_cluster):
    sql = "SELECT TIMESTAMP_NS '2027-01-05 14:30:00.000000007' AS ts, [ts] AS several"
    line = [sys.executable, "-c", WITHOUT_PANDAS, shared_cluster.host.config, sql]
    done = subprocess.run(line, cwd=ROOT / "python", capture_output=True, text=True)
    assert done.stdout.count("2027-01-05 14:30:00.000000007") == 2, done.stderr
