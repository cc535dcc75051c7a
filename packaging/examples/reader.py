"""Imports a peer's batches into a database exactly once, however it is killed and however many copies of it run.

    reader.py PEER DATABASE NAME [SECONDS]

It finds the gateway by $RELAYMESH_GATEWAY and $RELAYMESH_TOKEN. Each copy has its own NAME, and takes over once another
has been silent for SECONDS. docs/banks/api.md describes the steps.
"""

import http.client
import os
import sqlite3
import sys
import time
from urllib.parse import unquote

from many import Gateway


def import_for_ever(gateway: Gateway, database: sqlite3.Connection, lease: dict[str, object], seconds: int) -> None:
    if not database.execute("SELECT * FROM position").fetchone():
        start = gateway.inbox("GET", "collected")
        with database:
            database.execute("INSERT OR IGNORE INTO position VALUES (1, ?, ?)", (start["through"], start["chain"]))
    while True:
        seq, chain = database.execute("SELECT seq, chain FROM position").fetchone()
        gateway.inbox("POST", "collected", {"through": seq, "chain": chain, **lease})
        batches = gateway.read(seq + 1, chain, wait=seconds / 3)
        gateway.inbox("POST", "lease/renew", {"through": seq + len(batches), **lease})
        if not batches:
            continue
        # The position commits with the batches. It moves only from where it was read, so a copy that was paused
        # after its claim imports nothing twice.
        with database:
            if database.execute("UPDATE position SET seq = ?, chain = ? WHERE seq = ?",
                                (seq + len(batches), batches[-1][0]["Chain"], seq)).rowcount:
                database.executemany("INSERT INTO batches VALUES (?, ?)",
                                     [(unquote(headers["Batch-Id"]), body) for headers, body in batches])


def main(peer: str, path: str, name: str, seconds: str = "30") -> None:
    gateway = Gateway(os.environ["RELAYMESH_GATEWAY"], os.environ["RELAYMESH_TOKEN"], peer)
    database = sqlite3.connect(path, timeout=3600)
    database.executescript("CREATE TABLE IF NOT EXISTS position (one PRIMARY KEY, seq, chain);"
                           "CREATE TABLE IF NOT EXISTS batches (id, body);")
    while True:
        try:
            # The database says what the other copies have imported, so `others_through` is not needed.
            taken = gateway.inbox("POST", "lease", {"collector": name, "seconds": int(seconds), "through": 0})
            import_for_ever(gateway, database, {"collector": name, "lease": taken["lease"]}, int(seconds))
        except (RuntimeError, OSError, http.client.HTTPException) as error:
            print(f"waiting: {error}", file=sys.stderr)
            time.sleep(1)


if __name__ == "__main__":
    main(*sys.argv[1:])
