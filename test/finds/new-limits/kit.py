"""The core finds' rig, with a card, the first half of a replacement, and a restore."""

import contextlib
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "core" / "lib"))
from plain import CONTROL, Api, encoded, gist, intent, lab, main

__all__ = ["CONTROL", "REPLACE", "card", "encoded", "gist", "intent", "main", "restored", "run", "vacate"]

REPLACE = {"request": encoded("savoy"), "if_differs": "IF_DIFFERS_REPLACE"}


def card(api, limit, name="card"):
    """Opens a limit, and returns the fields that name it in a claim."""
    api.must("Review/SetAccount", name=name, limit=limit, currency="usd")
    return {"accounts": [name]}


def vacate(api, task, slot, amount, **fields):
    """Books a slot, and has a second step cancel it for a replacement. It returns that step's attempt."""
    book = api.begin(task, "book")
    api.make(book, slot, amount, **fields)
    api.must("Finish", attempt=book)
    change = api.begin(task, "change")
    api.claim(change, slot, amount, **fields, **REPLACE)
    api.settle(api.chore(), "CANCELLED")
    return change


def run(cluster, *args):
    code, output = cluster.cli(*map(str, args), "--addr", cluster.addrs[0], seconds=300)
    assert code == 0, f"{args[0]} exited with {code}: {output[-400:]}"


@contextlib.contextmanager
def restored(api):
    """A client of a new cluster that has been restored from this one's backup, and is held."""
    folder = api.cluster.folder / "backup"
    run(api.cluster, "backup", "--to", folder)
    api.cluster.kill(*api.cluster.nodes)
    with lab.Lab(api.cluster.binary) as cluster:
        cluster.start()
        cluster.meet()
        run(cluster, "restore", "--from", folder, "--partitions", 4)
        cluster.await_whole()
        yield Api(cluster)
