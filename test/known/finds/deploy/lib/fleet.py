"""Programs that use the Python SDK of this checkout, or of the first release, and a provider that keeps its own
books in a folder."""

import json
import os
import sys
import uuid
from pathlib import Path

from .rig import first_release, folder, need, packages, spawn, until

PRELUDE = '''
import json, os, sys, time
from pathlib import Path
import intentledger as il

BOOKS = Path(os.environ["BOOKS"])

def sell(token, **sale):
    """The provider. It takes each token once."""
    if not (BOOKS / token).exists():
        (BOOKS / (token + ".new")).write_text(json.dumps(sale))
        (BOOKS / (token + ".new")).rename(BOOKS / token)
    return find(token)

def find(token):
    return json.loads((BOOKS / token).read_text()) if (BOOKS / token).exists() else None

def undo(token):
    (BOOKS / token).unlink(missing_ok=True)

ledger = il.Ledger(os.environ["INTENTLEDGER_ADDR"].split(","))
'''
SERVING = """
print("serving", flush=True)
time.sleep(280)
"""


class Fleet:
    def __init__(self, cluster):
        self.cluster, self.books, self.logs = cluster, folder(), folder()
        self.packages = packages(
            "connectrpc~=0.14.0", "protobuf-py~=0.7.0", "pyqwest~=0.16.0", "h2>=4.3,<5", "h11", "xxhash>=3"
        )

    def start(self, code, old):
        sdk, log = (first_release() if old else Path.cwd()) / "sdk/python/src", self.logs / uuid.uuid4().hex
        process = spawn(
            [sys.executable, "-c", PRELUDE + code],
            log,
            self.cluster.env() | {"BOOKS": str(self.books), "PYTHONPATH": f"{sdk}:{self.packages}"},
        )
        process.said = log.read_text
        return process

    def serve(self, code, old=False):
        process = self.start(code + SERVING, old)
        until(lambda: "serving" in process.said() or process.poll() is not None, "a worker to start")
        need(process.poll() is None, process.said())
        return process

    def run(self, code, old=False, seconds=100):
        process = self.start(code, old)
        need(process.wait(seconds) == 0, process.said())
        return process.said().strip()

    def sales(self):
        return [json.loads(path.read_text()) for path in sorted(self.books.iterdir(), key=os.path.getmtime)]
