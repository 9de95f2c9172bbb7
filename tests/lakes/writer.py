"""Runs a test's statements in the environment of deltalake or pyiceberg, which neither can share.

Each line is JSON of some Python. The reply is null, or a traceback.
"""

import json
import sys
import traceback

names = {}
for line in sys.stdin:
    try:
        exec(json.loads(line), names)
        reply = None
    except Exception:
        reply = traceback.format_exc()
    print(json.dumps(reply), flush=True)
