"""One agent books under a task whose name has a NUL in it. examples/feed/books.py then dies at that page on every start.

It needs PostgreSQL's initdb and postgres. The control's name has no NUL.
"""

import glob
import os
import shutil
import subprocess
import sys
import time

from lib import rig


def start_database(cluster):
    programs = os.path.dirname(max(glob.glob("/usr/lib/postgresql/*/bin/initdb"), default=shutil.which("initdb")))
    data, port, user = cluster.folder / "pg", cluster.base + 18, "nobody" if os.getuid() == 0 else None
    data.mkdir()
    if user:  # PostgreSQL runs only as an ordinary user.
        cluster.folder.chmod(0o711)
        shutil.chown(data, user)
    quietly = {"user": user, "cwd": data, "stdout": subprocess.DEVNULL}
    subprocess.run(
        [f"{programs}/initdb", "-D", data, "-U", "finance", "-A", "trust", "-E", "UTF8", "--no-sync"],
        check=True,
        **quietly,
    )
    argv = [f"{programs}/postgres", "-D", data, "-h", "127.0.0.1", "-p", str(port), "-k", ""]
    return subprocess.Popen(
        argv, stderr=subprocess.DEVNULL, **quietly
    ), f"host=127.0.0.1 port={port} user=finance dbname=postgres"


def keep_books(cluster, python, database):
    operator = cluster.key("deploy", "operator", "travel")
    hotel = cluster.key("hotel-agent", "agent", "travel", "--allow", "claim:hotels")
    for name in ("bank", "hotels"):
        operator.call("SetProvider", name=name)
    cluster.command("feed", "--keep", "3d", key=operator.secret)

    def run_books():
        env = cluster.env | {"INTENTLEDGER_KEY": operator.secret}
        try:
            done = subprocess.run(
                [python, "-m", "examples.feed.books", database], env=env, capture_output=True, text=True, timeout=10
            )
            print("books.py exits:", done.stderr.splitlines()[-1])
        except subprocess.TimeoutExpired:
            pass
        query = "SELECT coalesce(sum(paid), 0) FROM entries WHERE provider = 'bank'"
        ask = "import psycopg, sys; print(psycopg.connect(sys.argv[1]).execute(sys.argv[2]).fetchone()[0])"
        return int(subprocess.check_output([python, "-c", ask, database, query]))

    operator.make("trip-0", "pay", "bank", "payment", amount=100)
    if run_books() != 100:
        raise RuntimeError("books.py did not copy the first charge")
    try:
        hotel.make("trip-7" if rig.CONTROL else "trip-7\0", "hotel", "hotels", "lodging", amount=50)
    except rig.Refused as refusal:
        if refusal.code != "invalid_argument":
            raise
    time.sleep(1)
    for n in range(1, 10):
        operator.make(f"trip-{n}", "pay", "bank", "payment", amount=100)
    paid = [run_books() for _ in range(2)][-1]
    return paid != 1000, f"after two more starts the books have {paid} of the 1000 paid at the bank"


def trial(cluster):
    python = cluster.folder / "venv/bin/python"
    subprocess.run([sys.executable, "-m", "venv", cluster.folder / "venv"], check=True)
    subprocess.run(
        [
            python,
            "-m",
            "pip",
            "install",
            "-q",
            shutil.copytree("sdk/python", cluster.folder / "sdk"),
            "psycopg[binary]",
        ],
        check=True,
    )
    server, database = start_database(cluster.start())
    try:
        return keep_books(cluster, python, database)
    finally:
        server.terminate()
        server.wait()


rig.main(trial)
