"""What befalls the nodes. Each fault leaves every node running."""

import contextlib
import itertools
import os
import random
import shutil
import time
from pathlib import Path

from plain import lab


def leave_room(node, room):
    """Fills the node's disk but for that many bytes, and returns the file that fills it."""
    filler = Path(node.data).with_name("filler")
    with filler.open("wb") as file, contextlib.suppress(OSError):
        disk = os.statvfs(filler)
        os.posix_fallocate(file.fileno(), 0, disk.f_bfree * disk.f_frsize)
    os.truncate(filler, filler.stat().st_size - room)
    return filler


class Faults:
    def __init__(self, cluster, seed, record):
        self.cluster, self.dice, self.record = cluster, random.Random(seed), record

    def linger(self, most=6):
        time.sleep(self.dice.uniform(0.5, most))

    def without_a_majority(self, seconds):
        self.record(k="no_majority")
        time.sleep(seconds)
        self.record(k="majority")

    def crash(self, node, *_):
        self.cluster.kill(node)
        self.linger()
        self.cluster.start(node)

    def freeze(self, node, *_):
        self.cluster.pause(node)
        time.sleep(10)
        self.cluster.resume(node)

    def old_disk(self, node, *_):
        copy = self.cluster.snapshot(node)
        self.linger(4)
        self.cluster.kill(node)
        self.cluster.roll_back(node, copy)
        shutil.rmtree(copy)
        self.cluster.start(node)

    def full_rebuild(self, node, *_):
        """A wiped node's disk fills. It may stop, but only with an error that names the cause."""
        self.cluster.kill(node)
        shutil.rmtree(node.data)
        filler = leave_room(node, self.dice.randrange(2 << 20))
        self.cluster.start(node)
        time.sleep(4)
        code, said = self.cluster.exit_code(node), "\n".join(self.cluster.said(node))
        named = "no space left" in said or "input/output error" in said
        lab.check(
            code is None or (code == 1 and named), f"on a full disk, {node.name} exited with {code}: {said[-400:]}"
        )
        self.cluster.kill(node)
        filler.unlink()
        self.cluster.start(node)

    def false_majority(self, empty, frozen, stale):
        """The two nodes that run, one wiped and one stale, lack the last writes."""
        self.cluster.kill(stale)
        self.linger(3)
        self.cluster.pause(frozen)
        self.cluster.kill(empty)
        shutil.rmtree(empty.data)
        self.cluster.start(empty, stale)
        self.without_a_majority(5)
        self.cluster.resume(frozen)

    def all_reboot(self, *nodes):
        self.cluster.kill()
        for node in nodes:
            self.cluster.reboot(node)
        self.cluster.start()

    def power_cut(self, *_):
        self.cluster.cut_power()
        self.linger()
        self.cluster.start()

    @contextlib.contextmanager
    def cut(self, links):
        mode = self.dice.choice([lab.DROP, lab.HOLD])
        for link in links:
            self.cluster.links.set(*link, mode)
        yield
        self.cluster.links.heal()

    def cut_off(self, node, *others):
        with self.cut((node, other)[::way] for other in others for way in (1, -1)):
            self.linger(12)

    def cut_link(self, one, other, _):
        with self.cut([(one, other), (other, one)][: self.dice.choice([1, 2])]):
            self.linger(12)

    def cut_all(self, *nodes):
        with self.cut(itertools.permutations(nodes, 2)):
            self.without_a_majority(5)

    KINDS = crash, freeze, old_disk, full_rebuild, false_majority, all_reboot, power_cut, cut_off, cut_link, cut_all

    def strike(self, fault):
        nodes = self.dice.sample(self.cluster.nodes, 3)
        self.record(k="fault", name=fault.__name__, nodes=[node.name for node in nodes])
        fault(self, *nodes)
        self.cluster.await_whole(90)
        self.record(k="whole")

    def play(self, seconds):
        """Strikes with every kind, and goes on until the time is up."""
        until = time.monotonic() + seconds
        for lap in itertools.count():
            for fault in self.dice.sample(self.KINDS, len(self.KINDS)):
                if lap and time.monotonic() > until:
                    return
                self.linger()
                self.strike(fault)
