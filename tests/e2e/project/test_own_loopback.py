"""Tests that run side by side can't take each other's ports."""

import socket
import subprocess
import sys

import pytest

from harness.program import ROOT
from torture.rig import may_isolate

OTHER_TEST = """
import socket, conftest
conftest.pytest_configure()
with socket.create_server(("127.0.0.1", {port})), socket.create_connection(("127.0.0.1", {port})):
    pass
"""


@pytest.mark.skipif(not may_isolate(), reason="needs the right to make network namespaces")
def test_another_process_of_tests_has_its_own_ports():
    with socket.create_server(("127.0.0.1", 0)) as taken:
        script = f"import sys; sys.path = {sys.path}" + OTHER_TEST
        line = [sys.executable, "-c", script.format(port=taken.getsockname()[1])]
        assert subprocess.run(line, cwd=ROOT).returncode == 0
