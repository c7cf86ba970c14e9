"""Runs workers of all three SDKs, which fail too, against the hub's providers."""

import contextlib
import json
import os
import subprocess
import time

import check
import lab
from crew import Crew
from plain import OPENER
from relays import Relays

SECURED, FLAGS, PARTITIONS = True, [], 12


def options(parser):
    parser.add_argument("--rate", default="8", help="contested tasks a second")
    parser.add_argument("--relays", type=int, default=0, help="up to 4, which carry most workers, and fail too")


def record(cluster, faults, args, folder):
    hub_program = lab.built(cluster.binary, "hub", "./test/checks/sdks/hub")
    go_worker = lab.built(cluster.binary, "go-worker", "./test/checks/sdks/workers/go")
    listen = f"127.0.0.1:{cluster.base + 49}"
    os.environ["INTENTLEDGER_ADDR"] = ",".join(cluster.addrs)
    os.environ.update(INTENTLEDGER_CA=str(cluster.certs / "ca.crt"), INTENTLEDGER_KEY=cluster.key)
    flags = ["--listen", listen, "--seed", str(args.seed), "--rate", args.rate, "--out", folder / "record.jsonl"]
    hub = subprocess.Popen([hub_program, *flags], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    cluster.children.append(hub)

    def note(**event):
        return OPENER.open(f"http://{listen}/ev", json.dumps(event).encode(), 30).read()

    def listens():
        with contextlib.suppress(OSError):
            return note(k="whole")

    lab.eventually(listens, "the hub")
    faults.note = note
    relays = Relays(cluster, args.relays)
    with Crew(cluster, relays, go_worker, listen, note):
        time.sleep(8)
        faults.play(args.seconds)
        relays.calm()
        hub.stdin.close()
        hub.stdout.readline()  # The steps have ended, and the last reads are to come from the disks.
        faults.finish()
        lab.check(hub.wait(400) == 0, "the hub failed")


def judge(folder):
    return check.main(folder / "record.jsonl")


def show(folder, task):
    check.show(folder / "record.jsonl", task)
