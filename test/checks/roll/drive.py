"""Upgrades a loaded cluster of the last release, its backup and its standby, by the steps of docs/upgrading.md. Then it switches."""

import contextlib
import datetime
import json
import os
import shutil
import subprocess
import sys
import time
from pathlib import Path

import check
import lab
from machines import Machines

SECURED, FLAGS, PARTITIONS = True, [], 6
FAULTS = "crash", "freeze", "cut_off", "power_one", "power_all", "lossy"
HERE = Path(__file__).resolve().parent
judge, show = check.main, check.show


def options(parser):
    help = "the last release's tree, with its bin/ and venv/, as `.ci/released roll` leaves it"
    parser.add_argument("--last", type=Path, help=help)


def first_program(args):
    return args.last / "bin/intentledger"


class Agent:
    def __init__(self, cluster, python, env, folder, name):
        argv, pipes = [python, HERE / "agent.py", folder / "record.jsonl", name], subprocess.PIPE
        self.process = subprocess.Popen(argv, stdin=pipes, stdout=pipes, env=env)
        cluster.children.append(self.process)
        if not self.process.stdout.readline():
            raise OSError(f"the agent {name} failed")

    def end(self):
        self.process.stdin.close()
        lab.check(self.process.wait(120) == 0, "an agent failed")


def upgrade(cluster, node):
    cluster.stop(node)
    node.binary = cluster.binary
    cluster.start(node)
    lab.eventually(lambda: cluster.status(node), f"{node.name} to answer", 60)
    cluster.await_whole(90)


def read_all(cluster, folder, name):
    tasks, api = {e["task"] for e in check.events(folder) if "task" in e}, cluster.api()

    def read(task):
        claims = (effect.claim for effect in api.effects(task))
        return task, [[c.intent.kind, c.state, c.token, json.loads(c.receipt or "null")] for c in claims]

    (folder / f"{name}.json").write_text(json.dumps(dict(lab.harness.together(read, tasks, 8))))


@contextlib.contextmanager
def empty_nodes(first, args, program, folder, name):
    """Their certificates are from the first cluster's authority."""
    with Machines(first.binary, "abc", first.flags, True, False, [], args.fs) as nodes:
        nodes.certs, nodes.key = first.certs, first.key
        for node in nodes.nodes:
            node.binary = program
            node.args[node.args.index("--certs") + 1] = shutil.copytree(
                first.certs / "nodes/127.0.0.1", nodes.folder / f"shared-{node.name}"
            )
        try:
            nodes.start()
            nodes.meet()
            yield nodes
        finally:
            for node in nodes.nodes:
                shutil.copy(node.log, folder / f"{name}-{node.log.name}")


def record(first, faults, args, folder):
    old, new, backup = first_program(args), first.binary, first.folder / "backup"
    os.environ.update(INTENTLEDGER_CA=str(first.certs / "ca.crt"), INTENTLEDGER_KEY=first.key)
    os.environ["INTENTLEDGER_ADDR"] = ",".join(first.addrs)

    def run(*argv):
        lab.check(first.spawn(argv).wait(120) == 0, f"{argv[1:3]} failed")

    def replace(process, argv):
        lab.check(process.poll() is None, f"{argv[1:3]} of the last release had exited")
        process.terminate()
        process.wait(30)
        return first.spawn(argv)

    def work_and_fail():
        time.sleep(3)
        if faults.kinds:
            faults.strike(faults.dice.choice([kind for kind in FAULTS if kind in faults.kinds]))
            faults.await_whole()

    with empty_nodes(first, args, old, folder, "standby") as standby:
        both = ["--from", ",".join(first.addrs), "--addr", ",".join(standby.addrs)]
        run(old, "standby", "init", *both, "--partitions", "5")
        following = first.spawn([old, "standby", "follow", *both])
        backing = first.spawn([old, "backup", "--to", backup, "--follow"])
        load = json.loads((HERE / "../../upgrade/testdata/released.json").read_text()) | dict(duration_s=args.seconds)
        (folder / "trips.json").write_text(json.dumps(load))
        flags = ["--addr", ",".join(first.addrs), "--report", folder / "trips-report.json"]
        trips = first.spawn([args.last / "bin/wayfarer", "run", folder / "trips.json", *flags])
        agent = Agent(first, args.last / "venv/bin/python", os.environ | {"PYTHONPATH": ""}, folder, "old")
        lab.eventually(lambda: standby.status().behind_ms is not None, "the standby's first copy", 60)
        time.sleep(10)

        backing = replace(backing, [new, "backup", "--to", backup, "--follow"])
        for node in standby.nodes:
            upgrade(standby, node)
        following = replace(following, [new, "standby", "follow", *both])
        for node in first.nodes:
            work_and_fail()
            upgrade(first, node)
        lab.eventually(lambda: all(first.status(node).level == 8 for node in first.nodes), "level 8", 60)
        work_and_fail()
        agent.end()
        agent = Agent(first, sys.executable, os.environ, folder, "new")
        time.sleep(5)

        lab.check(backing.poll() is None and following.poll() is None, "the backup or the standby stopped following")
        backing.terminate()
        if trips.poll() is not None:
            raise OSError("the last release's wayfarer ended before the switch: give more --seconds")
        run(new, "standby", "switch", *both)
        time.sleep(5)
        agent.end()
        lab.check(trips.wait(args.seconds + 120) == 0, "the audit of the last release's wayfarer failed")
        standby.cut_power(*standby.nodes)
        standby.start()
        standby.await_whole(90)
        lab.check(not standby.status().held, "the standby is held")
        read_all(standby, folder, "switched")

    with empty_nodes(first, args, new, folder, "restored") as restored:
        run(new, "restore", "--from", backup, "--addr", restored.addrs[0], "--partitions", "4")
        restored.await_whole(90)
        read_all(restored, folder, "restored")
    at = datetime.datetime.fromisoformat(json.loads((backup / "backup.json").read_text())["time"])
    (folder / "backup-time").write_text(str(at.timestamp()))
