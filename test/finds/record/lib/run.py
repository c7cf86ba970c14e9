"""Runs load.go against a cluster while its nodes fail, and has check.py judge the record. From the root of a checkout:

    python3 PATH/lib/run.py [--racks abc] [--replicas 3] [--seconds 60] [--seed 1] [--faults all|none|kill,pause,...]

`--load` passes flags to load.go. It exits 1 if a promise was broken or a node died, 0 if not, and 2 if the rig broke. $BLACKBOX_PORTS, $BLACKBOX_BUILT and $TMPDIR are
as in checks/blackbox/lab.py. The faults stay within the promises: one disk at a time is wiped, rolled back or loses its witness.
`--wrapper` goes before each node's command, and must keep its process id: `nice`, `taskset`, or `strace -D` with a delay of each sync."""

import argparse
import collections
import functools
import json
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

HERE = Path(__file__).resolve().parent
sys.path.insert(0, str(HERE.parents[2] / "checks" / "blackbox"))
import harness
import lab

FAULTS = [
    "kill",
    "term",
    "pause",
    "stutter",
    "isolate",
    "oneway",
    "deaf",
    "mute",
    "split",
    "flap",
    "killall",
    "majority",
    "wipe",
    "rollback",
    "reboot",
    "add",
    "drain",
    "remove",
]


class Faults:
    def __init__(self, cluster, args, addrs):
        self.c, self.args, self.addrs, self.rand = cluster, args, addrs, random.Random(args.seed)
        self.drained, self.releases = None, []

    def wait(self, least=0.2, most=3.0):
        time.sleep(self.rand.uniform(least, most))

    def some(self):
        return self.rand.sample(self.c.nodes, self.rand.randint(1, max(1, self.args.replicas // 2)))

    def publish(self):
        Path(f"{self.addrs}.new").write_text(" ".join(self.c.addrs))
        os.replace(f"{self.addrs}.new", self.addrs)

    def whole(self, seconds=25):
        until = time.time() + seconds
        while time.time() < until:
            if self.c.whole() and all(self.c.status(n).serving for n in self.c.nodes):
                return True
            time.sleep(0.2)

    def restart(self, nodes, by=signal.SIGKILL, between=lambda: None):
        self.c.expect_alive()
        self.c.stop(*nodes, by=by)
        between()
        self.wait(0, 2.5)
        self.c.start(*nodes)

    def kill(self):
        self.restart(self.some())

    def term(self):
        self.restart(self.some(), signal.SIGTERM)

    def killall(self):
        self.restart(list(self.c.nodes))

    def majority(self):
        self.restart(self.rand.sample(self.c.nodes, len(self.c.nodes) // 2 + 1))

    def freeze(self, nodes, least, most):
        for number in signal.SIGSTOP, signal.SIGCONT:
            for node in nodes:
                self.c.processes[node.name].send_signal(number)
            if number == signal.SIGSTOP:
                self.wait(least, most)

    def pause(self):
        self.freeze(self.some(), 0.4, self.rand.choice([1.5, 1.5, 4, 10]))

    def stutter(self):
        for _ in range(8):
            self.freeze([self.rand.choice(self.c.nodes)], 0.05, 0.7)

    def cut(self, pairs, least=0.5, most=4):
        mode = self.rand.choice([lab.DROP, lab.HOLD])
        for sender, receiver in pairs:
            self.c.links.set(sender, receiver, mode)
        self.wait(least, most)
        if self.rand.random() < 0.2:  # A kill while it is cut.
            self.restart([self.rand.choice(self.c.nodes)])
        self.c.links.heal()

    def across(self, side):
        return [(a, b) for a in side for b in self.c.nodes if b not in side]

    def isolate(self):
        out = self.across(self.some())
        self.cut(out + [(b, a) for a, b in out])

    def mute(self):
        self.cut(self.across(self.some()))

    def deaf(self):
        self.cut([(b, a) for a, b in self.across(self.some())])

    def oneway(self):
        self.cut([self.rand.sample(self.c.nodes, 2)])

    def split(self):
        self.cut([(a, b) for a in self.c.nodes for b in self.c.nodes if a is not b and self.rand.random() < 0.35])

    def flap(self):
        for _ in range(6):
            self.cut(
                [(a, b) for a in self.c.nodes for b in self.c.nodes if a is not b and self.rand.random() < 0.35],
                0.1,
                0.8,
            )

    def lose(self, node, harm):
        if self.whole():
            self.restart([node], between=harm)
            if self.rand.random() < 0.5:
                self.rand.choice([self.isolate, self.pause, self.kill, self.split])()
            self.whole()

    def wipe(self):
        node = self.rand.choice(self.c.nodes)
        self.lose(node, lambda: shutil.rmtree(node.data))

    def reboot(self):
        node = self.rand.choice(self.c.nodes)
        self.lose(node, lambda: self.c.reboot(node))

    def rollback(self):
        node = self.rand.choice(self.c.nodes)
        copy = f"{node.data}.copy"
        if self.whole():
            self.restart([node], between=lambda: shutil.copytree(node.data, copy))
            self.rand.choice([self.isolate, self.pause, self.wait])()
            self.lose(
                node,
                lambda: (
                    shutil.rmtree(node.data),
                    os.rename(copy, node.data),
                    self.rand.random() < 0.5 and self.c.reboot(node),
                ),
            )
            shutil.rmtree(copy, ignore_errors=True)

    def hold(self):
        """Nothing is lost, but the node's partitions are held as if something might be."""
        node = self.rand.choice(self.c.nodes)
        if self.whole():
            node.args.append("--restored")
            self.restart([node])
            node.args.pop()
            self.whole()
            self.rand.choice([self.isolate, self.kill, self.wait])()
            self.whole()
            self.releases.append(round(time.time() * 1e6))
            harness.eventually(
                lambda: (
                    self.c.cli("release-hold", "--accept-data-loss", "--addr", self.rand.choice(self.c.addrs))[0] == 0
                    and not self.c.status().held
                ),
                "the release",
                40,
            )

    def add(self):
        if self.c.made < 12 and len(self.c.nodes) < len(self.args.racks) + 2:
            self.c.start(self.c.add(self.rand.choice(self.args.racks)))
            self.wait(0.3, 1.5)
            self.publish()

    def command(self, *words):
        return self.c.spawn([self.c.binary, *words, "--addr", self.rand.choice(self.c.addrs)])

    def drain(self):
        if self.drained:
            self.command("drain", self.drained.name, "--undo")
            self.drained = None
        elif len(self.c.nodes) > self.args.replicas:
            self.drained = self.rand.choice(self.c.nodes)
            self.command("drain", self.drained.name)
        else:
            return
        self.wait(0.1, 1)

    def remove(self):
        late = [n for n in self.c.nodes if n.index >= 3]  # The first three are every node's --join.
        if late and len(self.c.nodes) > self.args.replicas + bool(self.drained) and self.whole():
            node = self.rand.choice(late)
            command = self.command("remove", node.name)
            self.rand.choice([self.isolate, self.pause, self.wait])()
            for _ in range(40):
                if command.poll() == 0:
                    self.c.stop(node)
                    self.c.nodes.remove(node)
                    self.drained = None if self.drained is node else self.drained
                    return self.publish()
                if command.poll() is not None:
                    command = self.command("remove", node.name)
                time.sleep(0.5)
            raise harness.Broken(f"{node.name} was not removed in 20 s")


def record(args, binary, folder):
    load = binary.parent / "record-load"
    if not load.exists():
        subprocess.run(["go", "build", "-o", load, HERE / "load.go", HERE / "wire.go"], check=True)
    flags = [
        "--repair-after",
        args.repair_after,
        *(["--memory", args.memory] if args.memory else []),
        "--shards",
        str(args.shards),
        "--erase-within",
        "20s",
        "--scrub-every",
        "1m",
    ]
    chosen = FAULTS if args.faults == "all" else [] if args.faults == "none" else args.faults.split(",")
    with lab.Lab(binary, args.racks, flags, links=bool(chosen)) as cluster:
        cluster.start = functools.partial(cluster.start, wrapper=args.wrapper.split())
        cluster.found(args.partitions, args.replicas)
        faults, done, died = Faults(cluster, args, folder / "addrs"), [], []
        faults.publish()
        process = subprocess.Popen(
            [
                load,
                "--addrs",
                folder / "addrs",
                "--out",
                folder,
                "--seconds",
                str(args.seconds),
                "--seed",
                str(args.seed),
                *args.load.split(),
            ],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        cluster.children.append(process)

        def order(line):
            print(line, file=process.stdin, flush=True)
            answer = process.stdout.readline().strip()
            harness.check(not answer.startswith("no answer"), answer)
            if not answer:
                raise OSError("the load failed")
            return answer

        process.stdout.readline()
        until = time.time() + args.seconds
        backup = cluster.spawn(
            [binary, "backup", "--addr", ",".join(cluster.addrs), "--to", cluster.folder / "backup", "--follow"]
        )
        try:
            while chosen and time.time() < until - 3:
                faults.wait(0.1, args.gap)
                name, began = faults.rand.choice(chosen), time.time()
                getattr(faults, name)()
                if time.time() - began > 0.01:  # Otherwise the cluster's shape ruled it out.
                    done.append((name, round(began * 1e6), round(time.time() * 1e6)))
            if chosen and not faults.whole(60):
                died.append(
                    f"C7: the cluster was not whole 60 s after the last fault: {cluster.cli('status', '--addr', cluster.addrs[0])[1][-1500:]}"
                )
            cluster.expect_alive()
            print(order("calm"), flush=True)
            backup.terminate()
            order("first")  # From the leaders' memory, then from other replicas, and last from the disks.
            for node in faults.rand.sample(cluster.nodes, args.rereads):
                cluster.stop(node)
                cluster.start(node)
                faults.whole()
                order("after-" + node.name)
            cluster.stop(*cluster.nodes, by=faults.rand.choice([signal.SIGKILL, signal.SIGTERM]))
            cluster.start(*cluster.nodes)
            faults.whole()
            order("restarted")
            cluster.expect_alive()
        except harness.Broken as error:
            died.append(f"C15: {error}")
        (folder / "faults.json").write_text(json.dumps(dict(faults=done, releases=faults.releases)))
        print("faults:", dict(collections.Counter(name for name, *_ in done)), flush=True)
        for node in cluster.everyone:
            shutil.copy(node.log, folder)
            died += [
                f"C15: {node.name}: {line[:300]}"
                for line in cluster.said(node, ever=True)
                if re.match("panic|fatal error", line)
            ]
        return died


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    for name, default in dict(
        racks="abc",
        replicas=3,
        partitions=8,
        shards=2,
        seconds=60,
        seed=1,
        faults="all",
        gap=3.0,
        memory="",
        repair_after="6s",
        load="",
        rereads=1,
        keep="",
        wrapper="",
    ).items():
        parser.add_argument("--" + name.replace("_", "-"), type=type(default), default=default)
    parser.add_argument(
        "--doctor", action="store_true", help="also show that the checker fails on doctored copies of the record"
    )
    args = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    with tempfile.TemporaryDirectory() as scratch, lab.product() as binary:
        folder = Path(args.keep or scratch)
        folder.mkdir(parents=True, exist_ok=True)
        if died := record(args, binary, folder):
            print(*died, "BROKEN", sep="\n")
            return 1
        import check

        code = check.main(folder)
        if args.doctor:
            import doctor

            code = doctor.main(folder) or code
        return code


if __name__ == "__main__":
    try:
        sys.exit(main())
    except (harness.Broken, harness.Refused, OSError, subprocess.SubprocessError) as error:
        print("the rig broke:", error)
        sys.exit(2)
