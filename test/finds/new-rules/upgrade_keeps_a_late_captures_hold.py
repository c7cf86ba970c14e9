"""On 0.7.0 a capture of 300 turns up late, beside one of 50 from a hold of 500.
The cluster is upgraded, a person keeps that capture, and a step releases the rest.

Right: the entries have 350 paid and nothing held. In the control all of it happens after the upgrade.
EARLIER_BUILT may name a folder that has the program of 0.7.0."""

import os
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "core" / "lib"))
import plain
from story import PAY, Client, Story

ROOT = Path(__file__).resolve().parents[3]


def earlier(folder):
    if not (built := os.environ.get("EARLIER_BUILT")):
        (built := folder / "earlier").mkdir()
        source = subprocess.run(["git", "archive", "b9761348"], cwd=ROOT, check=True, capture_output=True).stdout
        subprocess.run(["tar", "-x"], input=source, cwd=built, check=True)
        subprocess.run(["go", "build", "./cmd/intentledger"], cwd=built, check=True)
    return Path(built, "intentledger")


def scenario(api):
    cluster = api.cluster

    def upgrade():
        cluster.stop(*cluster.nodes)
        cluster.start(binary=cluster.binary)
        cluster.await_whole()
        time.sleep(8)

    program = earlier(cluster.folder)
    for node in cluster.nodes:
        node.binary = program
    cluster.found(4)
    t = Story(Client(cluster.addrs), "trip", "inn")
    if plain.CONTROL:
        upgrade()
    t.begin("pay")
    t.make(PAY, 500, "HOLD")
    room = t.grant(PAY, 300, "CAPTURE", key="room")
    t.act("Fail", token=room)
    t.due(t.say(room, "BARRED"), "ok")
    t.make(PAY, 50, "CAPTURE", key="bar")
    t.finish()
    t.due(t.report(room, "CONFIRMED"), "ok")
    if not plain.CONTROL:
        upgrade()
    t.due(t.say(room, "KEPT"), "ok")
    t.step("release", PAY, 0, "RELEASE")
    return t.money() != [350, 0] and not t.listed(), f"paid and held: {t.money()}; listed: {t.listed()}"


plain.main(scenario, found=False)
