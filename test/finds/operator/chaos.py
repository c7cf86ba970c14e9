"""chaos.py SEED SECONDS: books rooms while nodes are cut off, killed, paused, wiped, drained, removed and added, and
while a backup and a standby follow and are killed. The cluster is then lost under load. The promoted standby, the
restored backup and a salvage must each have every commit that was acknowledged before the time that they state."""

import contextlib
import datetime
import itertools
import json
import random
import re
import sys
import threading
import time

from lib.rig import Refused, Site, check, main, new_id, room, terms, together

SEED, SECONDS = int(sys.argv[1]), int(sys.argv[2])
dice = random.Random(SEED)


def work(first, acked, stop):
    client = first.api(timeout=2)
    while not stop.is_set():
        client.addrs, task = first.addrs, new_id()
        if acked and random.random() < 0.5:
            task = random.choice(acked)[1]
        with contextlib.suppress(Refused):
            attempt = client.once("Begin", task=task, step=new_id(), attempt_id=new_id(), lease_ms=3_600_000).attempt
            call = {"intent": room(new_id()), "amount": 100, "terms": terms("book"), "request": random.randbytes(8000)}
            token = client.once("Claim", attempt=attempt, claim_id=new_id(), provider="inn", **call).claim.token
            client.once("Commit", attempt=attempt, token=token, receipt=b'"H1"', finish=True)
            acked.append((time.time(), task, token))
        time.sleep(0.02)


def disturb(first, standby, services):
    node = dice.choice(first.nodes)
    fault = dice.choice(["cut", "cut", "kill", "pause", "wipe", "drain", "replace", "standby", "service", "service"])
    print(time.strftime("%T"), fault, node.name, flush=True)
    if fault == "cut":
        for other in first.nodes:
            first.links.set(node, other, 1)
            first.links.set(other, node, dice.choice([0, 1, 1]))
        time.sleep(dice.uniform(1, 4))
        first.links.heal()
    elif fault in ("kill", "wipe", "standby"):
        site, node = (standby, dice.choice(standby.nodes)) if fault == "standby" else (first, node)
        site.kill(node)
        if fault == "wipe":
            site.wipe(node)
        time.sleep(dice.uniform(0, 3))
        site.start(node)
    elif fault == "pause":
        first.pause(node)
        time.sleep(dice.uniform(1, 4))
        first.resume(node)
    elif fault == "drain":
        first.tool("drain", node.name, "--timeout", "40s", show=False)
        time.sleep(1)
        first.must("drain", node.name, "--undo")
    elif fault == "replace" and first.made < 12:
        node = first.nodes[-1]
        first.must("remove", node.name, "--timeout", "60s")
        first.kill(node)
        first.nodes.remove(node)
        first.start(first.add(node.rack))
        time.sleep(2)
    elif fault == "service":
        argv = dice.choice(list(services))
        if services[argv] is None:
            services[argv] = standby.spawn(argv)
        else:
            check(services[argv].poll() is None, f"{argv[1]} ended: {(standby.folder / 'log').read_text()[-600:]}")
            services[argv].kill()
            services[argv].wait()
            services[argv] = None
    first.await_whole(90)


def lacking(site, acked, before):
    tasks = {task for at, task, _ in acked if at < before}
    effects = together(site.client.effects, list(tasks), 4)
    has = {effect.claim.token for effect in itertools.chain(*effects)}
    due = [(at, token) for at, _, token in acked if at < before]
    print(f"{len(due)} of {len(acked)} commits are due", flush=True)
    return [token for _, token in due if token not in has]


def scenario(binary):
    first, standby = Site(binary, "abcd", links=True).open(6), Site(binary).empty()
    folder, salvaged, source = binary.parent / "backup", binary.parent / "salvaged", ",".join(first.addrs[:3])
    standby.must("standby", "init", "--from", source, "--partitions", 7)
    commands = [
        (binary, "backup", "--follow", "--to", folder, "--addr", source),
        (binary, "standby", "follow", "--from", source, "--addr", ",".join(standby.addrs), "--spool", binary.parent),
    ]
    services = {argv: standby.spawn(argv) for argv in commands}
    acked, stop = [], threading.Event()
    for _ in range(4):
        threading.Thread(target=work, args=(first, acked, stop), daemon=True).start()
    time.sleep(4)
    end = time.time() + SECONDS
    while time.time() < end:
        disturb(first, standby, services)
    services = {argv: process or standby.spawn(argv) for argv, process in services.items()}
    time.sleep(12)
    for other in first.nodes:
        first.links.set(first.nodes[0], other, 1)
        first.links.set(other, first.nodes[0], 1)
    time.sleep(dice.uniform(0.2, 3))
    first.kill()
    stop.set()
    for argv, process in services.items():
        check(process.poll() is None, f"{argv[1]} ended: {(standby.folder / 'log').read_text()[-600:]}")
        process.kill()
        process.wait()

    def moment(text):
        return datetime.datetime.fromisoformat(text).timestamp()

    said = standby.must("standby", "promote", "--accept-data-loss")
    lost = {"standby": lacking(standby, acked, moment(re.search(r"time is (\S+Z)", said)[1]))}
    standby.__exit__()
    print(first.cli("salvage", "--to", salvaged, *(node.data for node in first.nodes), seconds=120))
    first.__exit__()
    backup_time = moment(json.loads((folder / "backup.json").read_text())["time"])
    for path, before in (folder, backup_time), (salvaged, time.time()):
        new = Site(binary).empty()
        new.must("restore", "--from", path, "--partitions", 5)
        lost[path.name] = lacking(new, acked, before)
        new.__exit__()
    return {name: tokens[:5] for name, tokens in lost.items() if tokens}


main(scenario, SECONDS + 400)
