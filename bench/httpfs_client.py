"""Runs in the httpfs environment. A request with "fresh" gets a database with nothing cached."""

import json
import sys

import duckdb


def connect() -> duckdb.DuckDBPyConnection:
    # conda-forge's build of the extension is unsigned.
    folder = f"{sys.prefix}/duckdb/extensions"
    connection = duckdb.connect(
        config={"allow_unsigned_extensions": True, "extension_directory": folder}
    )
    connection.execute("LOAD httpfs; SET TimeZone = 'UTC'; SET http_timeout = 1200")
    return connection


if __name__ == "__main__":
    database = connect()
    for line in sys.stdin:
        request = json.loads(line)
        if request.get("fresh"):
            database = connect()
        print(json.dumps(database.execute(request["sql"]).fetchall(), default=str), flush=True)
