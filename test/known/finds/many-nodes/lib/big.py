"""A cluster of many node processes in racks, and what the scripts share.

BLACKBOX_PORTS, BLACKBOX_BUILT and TMPDIR are as in checks/blackbox/lab.py."""

import collections
import contextlib
import hashlib
import os
import re
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

HERE = Path(__file__).resolve().parent
sys.path.insert(0, str(HERE.parents[2] / "checks" / "blackbox"))
from fleet import Api, granted, room, why  # noqa: F401
from harness import Broken, Msg, Refused, new_id, now, together  # noqa: F401

CONTROL = "--control" in sys.argv
BEGAN = now()
CLUSTERS = []


def say(*words):
    print(f"[{now() - BEGAN:6.1f}]", *words, flush=True)


def within(seconds, probe, every=0.3):
    """The probe's first true result in that time, or None."""
    deadline = now() + seconds
    while not (result := probe()) and now() < deadline:
        time.sleep(every)
    return result or None


def must(result, what):
    if not result:
        raise Broken(what)
    return result


def free_ports(count):
    low, high = map(int, os.environ.get("BLACKBOX_PORTS", "10000-29999").split("-"))
    for base in range(low, high + 2 - count, 10):
        with contextlib.suppress(OSError), contextlib.ExitStack() as held:
            for port in range(base, base + count):
                probe = held.enter_context(socket.socket())
                probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
                probe.bind(("127.0.0.1", port))
            return base
    raise Broken("no free ports")


def groups(status):
    return [status.directory, *status.partitions] if status.directory else []


def members(status):
    return {node.member.id: node.member for node in status.nodes or []}


def holders(status):
    """For each group, the names of the nodes that hold it. The directory is 0."""
    known = members(status)
    return [[known[r.node].name for r in group.replicas if r.node in known] for group in groups(status)]


def unrest(status):
    """What keeps a cluster from being whole and at rest."""
    if not status.directory:
        return ["no status"]
    known, found = members(status), []
    found += [f"{n.member.name} is {'lost' if n.up else 'down'}" for n in status.nodes if not n.up or n.member.lost]
    for number, group in enumerate(groups(status)):

        def name(id):
            return known[id].name if id in known else id

        if not group.serving:
            found.append(f"group {number} does not serve")
        if group.moving_to:
            found.append(f"group {number} moves to {[name(id) for id in group.moving_to]}")
        found += [
            f"group {number}: {name(r.node)} is {r.role} {r.waits_for or ''}"
            for r in group.replicas
            if r.role not in ("leader", "follower") or r.waits_for
        ]
    return found


class Big:
    """One node for each letter of `racks`. With `cables`, links between nodes can be cut."""

    def __init__(self, built, folder, racks, flags=(), cables=False, spare=0):
        self.built, self.folder, self.flags = Path(built), Path(folder), list(flags)
        self.most = len(racks) + spare
        self.base = free_ports(3 * self.most)
        self.nodes, self.everyone, self.children, self.cables = [], [], [], None
        CLUSTERS.append(self)
        if cables:
            self.cables = self.spawn(
                [self.tool("cables", HERE / "cables" / "main.go"), self.base, self.most],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                text=True,
            )
            must(self.cables.stdout.readline(), "the cables did not start")
        for rack in racks:
            self.add(rack)

    def tool(self, name, source):
        program = Path(os.environ.get("FINDS_CACHE", self.folder), f"many-{name}")
        if not program.exists():
            subprocess.run(["go", "build", "-o", program, source], check=True)
        return program

    def spawn(self, argv, **how):
        self.children.append(subprocess.Popen(list(map(str, argv)), **{"stdin": subprocess.DEVNULL, **how}))
        return self.children[-1]

    def port(self, index, offset=0):
        return f"127.0.0.1:{self.base + 3 * index + offset}"

    def add(self, rack):
        """A new node, not yet started. It joins through the first three of the present ones."""
        i = len(self.everyone)
        node = Msg(
            name=f"{rack}{i:02}", index=i, rack=rack, addr=self.port(i), peer=self.port(i, 2 if self.cables else 1)
        )
        node.data, node.log = self.folder / node.name, self.folder / f"{node.name}.log"
        self.nodes.append(node)
        self.everyone.append(node)
        return node

    def start(self, *nodes, flags=()):
        seeds = self.nodes[:3]
        for node in nodes:
            join = ["--join", ",".join(n.addr for n in seeds)]
            if self.cables:
                join = ["--advertise-peer", node.peer, "--join-peer", ",".join(n.peer for n in seeds)]
            with open(node.log, "ab") as log:
                node.process = self.spawn(
                    [
                        self.built / "intentledger",
                        "node",
                        "--data",
                        node.data,
                        "--listen",
                        node.addr,
                        "--name",
                        node.name,
                        "--rack",
                        node.rack,
                        *join,
                        *self.flags,
                        *flags,
                    ],
                    stdout=log,
                    stderr=log,
                    env=os.environ | {"GOMAXPROCS": "2"},
                )
            node.state = "up"

    def stop(self, *nodes, by=signal.SIGKILL):
        for node in nodes:
            node.state = "down"
            node.process.send_signal(by)
            node.process.send_signal(signal.SIGCONT)
        for node in nodes:
            node.process.wait()

    def pause(self, *nodes):
        for node in nodes:
            node.state = "paused"
            node.process.send_signal(signal.SIGSTOP)

    def resume(self, *nodes):
        for node in nodes:
            node.state = "up"
            node.process.send_signal(signal.SIGCONT)

    def reboot(self, *nodes):
        """Forgets the witness of stopped nodes."""
        for node in nodes:
            Path(f"/dev/shm/intentledger-{os.geteuid()}-{hashlib.sha256(node.peer.encode()).hexdigest()[:32]}").unlink(
                missing_ok=True
            )

    def wipe(self, *nodes):
        for node in nodes:
            shutil.rmtree(node.data, ignore_errors=True)
        self.reboot(*nodes)

    def cut(self, links):
        print(*(f"{a.index}>{b.index}" for a, b in links), file=self.cables.stdin, flush=True)

    def rack(self, letter):
        return [n for n in self.nodes if n.rack == letter]

    def named(self, name):
        return next(n for n in self.everyone if n.name == name)

    def up(self):
        return [n for n in self.nodes if n.state == "up"]

    def api(self, nodes=None, timeout=10):
        return Api([n.addr for n in nodes or self.up()], timeout)

    def status(self, node=None):
        try:
            return self.api().once("Admin/Status", at=node and node.addr, timeout=5)
        except Refused:
            return Msg()

    def command(self, *words, at):
        return self.spawn(
            [self.built / "intentledger", *words, "--addr", at.addr],
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )

    def cli(self, *words, at=None):
        process = self.command(*words, at=at or self.up()[0])
        text = process.communicate()[0]
        return process.returncode, text.strip()

    def at_rest(self, seconds, calm=1.5):
        """The status, once the cluster has been whole, with no move, for a moment."""
        deadline, since = now() + seconds, None
        while now() < deadline:
            status = self.status()
            since = None if unrest(status) or len(status.nodes) != len(self.nodes) else since or now()
            if since and now() - since >= calm:
                return status
            time.sleep(0.3)

    def found(self, partitions=0, replicas=3):
        self.start(*self.nodes)
        must(
            within(60, lambda: len(self.status(self.nodes[0]).nodes or []) == len(self.nodes)), "the nodes did not meet"
        )
        code, text = self.cli("init", "--replicas", replicas, *(["--partitions", partitions] if partitions else []))
        must(code == 0, text)
        status = must(self.at_rest(60), "the new cluster is not whole")
        self.api().call("SetProvider", name="inn")
        return status

    def crashes(self):
        """Nodes that ended unasked, and panics in any log."""
        found = [
            f"{n.name} exited with {n.process.returncode}"
            for n in self.nodes
            if n.state in ("up", "paused") and n.process.poll() is not None
        ]
        for node in self.everyone:
            if node.log.exists():
                found += [
                    f"{node.name}: {line[:300]}"
                    for line in re.findall("^(?:panic|fatal error).*", node.log.read_text(errors="replace"), re.M)[:1]
                ]
        return found

    def complaints(self):
        lines = (
            line for n in self.everyone if n.log.exists() for line in n.log.read_text(errors="replace").splitlines()
        )
        return collections.Counter(
            m[1] for line in lines if (m := re.search(r'level=(?:WARN|ERROR) msg=("[^"]*"|\S+)', line))
        )

    def close(self):
        for child in self.children:
            child.kill()
        for child in self.children:
            child.wait()
        self.reboot(*self.everyone)


def play(scenario, seconds=270):
    """scenario(built, folder) returns a list of what was wrong. An exception is the rig's."""

    def stop(*_):
        raise KeyboardInterrupt("out of time, or told to stop")

    for number in signal.SIGTERM, signal.SIGALRM:
        signal.signal(number, stop)
    signal.alarm(seconds)
    folder = Path(tempfile.mkdtemp(prefix="many-"))
    try:
        if not (built := os.environ.get("BLACKBOX_BUILT")):
            built = folder / "built"
            subprocess.run(["go", "build", "-o", f"{built}/", "./cmd/..."], check=True)
        wrong = scenario(built, folder)
        code, verdict = (1, "BUG: " + "; ".join(wrong)) if wrong else (0, "RIGHT")
    except (Exception, KeyboardInterrupt) as error:
        traceback.print_exc()
        code, verdict = 2, f"RIG BROKE: {error!r}"
    signal.alarm(0)
    signal.signal(signal.SIGTERM, signal.SIG_IGN)
    for cluster in CLUSTERS:
        cluster.close()
    if keep := os.environ.get("BLACKBOX_KEEP"):
        Path(keep).mkdir(parents=True, exist_ok=True)
        for path in folder.iterdir():
            if path.suffix in (".log", ".out", ".json", ".jsonl"):
                shutil.copy(path, keep)
    shutil.rmtree(folder, ignore_errors=True)
    sys.stderr.flush()
    print(verdict, flush=True)
    os._exit(code)
