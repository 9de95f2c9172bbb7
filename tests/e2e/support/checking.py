"""Reading the findings of `check`, and following its advice."""

import json
import re
import shlex


def findings(cluster, table, *flags):
    done = cluster.run("check", table, "--json", *flags, check=False)
    found = json.loads(done.stdout)["findings"]
    assert done.returncode == (1 if found else 0)
    return found


def mend(cluster, table, *expected):
    """Runs the first command that each finding gives."""
    found = findings(cluster, table)
    assert [(finding["reason"], finding["file"]) for finding in found] == list(expected)
    for finding in found:
        cluster.run(*shlex.split(re.search("`lacuna (.*?)`", finding["mend"])[1]))
    assert findings(cluster, table) == []
