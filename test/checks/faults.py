"""What befalls the nodes. Each fault is given all of them in a random order, and leaves them running.

All but `lying_drives` stay within docs/promises.md: one disk at a time is lost or goes back in time."""

import contextlib
import itertools
import random
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path

import lab
import packets
from harness import Msg as Node
from machines import Machines

Link = Sequence[Node]
MIB = 1 << 20


class Faults:
    KINDS = """
        crash term crash_most crash_all reboot all_reboot
        freeze freeze_all stutter starve
        cut_off cut_link cut_all mute deaf split flap slow_links
        lossy lossy_all unreachable
        slow_drives hang hang_all failing_drives
        power_one power_most power_all outrun_power power_beside_a_dead_node
        wipe old_folder false_majority hidden_write outrun_old_disk
        full_one full_all full_rebuild
    """.split()  # noqa: SIM905 - A row for each family
    OF_MEMBERS = ["add", "drain", "remove"]  # noqa: RUF012
    ON_REQUEST = ["hold", "long_outage", "lying_drives"]  # noqa: RUF012

    def __init__(self, cluster: Machines, seed: int, kinds: list[str], replicas: int) -> None:
        self.cluster, self.dice, self.kinds, self.replicas = cluster, random.Random(seed), kinds, replicas
        self.founders, self.drained = len(cluster.nodes), None
        self.note: Callable[..., object] = lambda **_: None  # The load's recorder
        self.struck: list[dict] = []
        self.outages: list[tuple[float, float]] = []  # When no majority could serve

    def play(self, seconds: float) -> None:
        """Strikes with each kind once before any comes again, and ends with a whole cluster."""
        until, due = time.monotonic() + seconds, []
        while self.kinds and time.monotonic() < until:
            due = due or self.dice.sample(self.kinds, len(self.kinds))
            self.linger(0.1, 3)
            self.strike(due.pop())
            if self.dice.random() < 0.6:
                self.await_whole()
        time.sleep(max(0, until - time.monotonic()))
        self.await_whole()

    def finish(self) -> None:
        """Makes the last reads come from the disks."""
        self.strike("power_all")
        self.await_whole()

    def strike(self, name: str) -> None:
        nodes = self.dice.sample(self.cluster.nodes, len(self.cluster.nodes))
        self.cluster.expect_alive()
        self.struck.append(dict(name=name, nodes=" ".join(n.name for n in nodes), at=time.strftime("%T")))
        self.note(k="fault", name=name, nodes=[node.name for node in nodes])
        getattr(self, name)(*nodes)

    def await_whole(self) -> None:
        self.cluster.await_whole(90)
        lab.eventually(
            lambda: all(self.cluster.status(n).serving for n in self.cluster.nodes), "each node to serve", 60
        )
        lab.check(not self.cluster.status().held, "the cluster is held")
        self.note(k="whole")

    def linger(self, least: float = 0.5, most: float = 6) -> None:
        time.sleep(self.dice.uniform(least, most))

    def minority(self, nodes: Sequence[Node]) -> Sequence[Node]:
        return nodes[: self.dice.randint(1, max(1, self.replicas // 2))]

    def outage(self, seconds: float | None = None) -> None:
        """Waits while no request may be answered."""
        self.note(k="no_majority")
        began = time.time()
        time.sleep(seconds or self.dice.uniform(0.3, self.dice.choice([3, 3, 12])))
        self.outages.append((began, time.time()))
        self.note(k="majority")

    def outage_of_three(self) -> None:
        """Waits while two of three nodes must not serve."""
        self.outage(5) if len(self.cluster.nodes) == 3 else time.sleep(5)

    def meanwhile(self) -> None:
        """Strikes while a node may still be catching up."""
        if self.dice.random() < 0.5:
            self.strike(self.dice.choice(["cut_off", "freeze", "crash", "split"]))

    # Processes

    def restart(self, *nodes: Node, by: int = signal.SIGKILL, harm: Callable[[], object] = lambda: None) -> None:
        self.cluster.expect_alive(*nodes)
        self.cluster.stop(*nodes, by=by)
        harm()
        if len(nodes) == len(self.cluster.nodes):
            self.outage()
        else:
            self.linger(0, self.dice.choice([0.1, 2.5, 6]))
        self.cluster.start(*nodes)

    def crash(self, *nodes: Node) -> None:
        self.restart(*self.minority(nodes))

    def term(self, *nodes: Node) -> None:
        self.restart(*self.dice.choice([self.minority(nodes), self.minority(nodes), nodes]), by=signal.SIGTERM)

    def crash_most(self, *nodes: Node) -> None:
        self.restart(*nodes[: len(nodes) // 2 + 1])

    def crash_all(self, *nodes: Node) -> None:
        self.restart(*nodes)

    def reboot(self, node: Node, *_: Node) -> None:
        self.await_whole()
        self.restart(node, harm=lambda: self.forget_witnesses(node))
        self.meanwhile()
        self.await_whole()

    def all_reboot(self, *nodes: Node) -> None:
        self.restart(*nodes, harm=lambda: [self.cluster.reboot(node) for node in nodes])

    def forget_witnesses(self, node: Node) -> None:
        self.cluster.reboot(node)
        for drive in node.drives[1:]:
            for file in filter(Path.is_file, drive.folder.iterdir()):
                file.unlink()

    @contextlib.contextmanager
    def frozen(self, *nodes: Node) -> Iterator[None]:
        processes = [self.cluster.processes[node.name] for node in nodes]
        for process in processes:
            process.send_signal(signal.SIGSTOP)
        yield
        for process in processes:
            process.send_signal(signal.SIGCONT)

    def freeze(self, *nodes: Node) -> None:
        with self.frozen(*self.minority(nodes)):
            time.sleep(self.dice.choice([self.dice.uniform(0.4, 4), 10]))

    def freeze_all(self, *nodes: Node) -> None:
        with self.frozen(*nodes):
            time.sleep(0.1)  # The signal takes a moment to reach every thread.
            self.outage()

    def long_outage(self, *nodes: Node) -> None:
        """Outlasts every client's patience. The rest go on taking requests, which may land afterwards."""
        with self.frozen(*nodes[: len(nodes) // 2 + 1]):
            time.sleep(0.1)
            self.outage(45) if len(nodes) == self.replicas else time.sleep(45)

    def stutter(self, *nodes: Node) -> None:
        for _ in range(8):
            with self.frozen(self.dice.choice(nodes)):
                self.linger(0.05, 0.7)

    def starve(self, node: Node, *_: Node) -> None:
        """As under a quota of 30% of a core."""
        for _ in range(70):
            with self.frozen(node):
                time.sleep(0.07)
            time.sleep(0.03)

    # Links

    @contextlib.contextmanager
    def severed(self, links: Iterable[Link], mode: int | None = None) -> Iterator[None]:
        mode = mode or self.dice.choice([lab.DROP, lab.HOLD])
        for link in links:
            self.cluster.links.set(*link, mode)
        yield
        self.cluster.links.heal()

    def cut(self, links: Iterable[Link], least: float = 0.5, most: float = 0) -> None:
        with self.severed(links):
            self.linger(least, most or self.dice.choice([4, 12]))
            if self.dice.random() < 0.2:
                self.restart(self.dice.choice(self.cluster.nodes))

    def out_of(self, side: Sequence[Node]) -> list[Link]:
        return [(a, b) for a in side for b in self.cluster.nodes if b not in side]

    def around(self, side: Sequence[Node]) -> list[Link]:
        return [link[::way] for link in self.out_of(side) for way in (1, -1)]

    def some_links(self) -> list[Link]:
        return [link for link in itertools.permutations(self.cluster.nodes, 2) if self.dice.random() < 0.35]

    def cut_off(self, *nodes: Node) -> None:
        self.cut(self.around(self.minority(nodes)))

    def mute(self, *nodes: Node) -> None:
        self.cut(self.out_of(self.minority(nodes)))

    def deaf(self, *nodes: Node) -> None:
        self.cut(link[::-1] for link in self.out_of(self.minority(nodes)))

    def cut_link(self, one: Node, other: Node, *_: Node) -> None:
        self.cut([(one, other), (other, one)][: self.dice.choice([1, 2])])

    def cut_all(self, *nodes: Node) -> None:
        with self.severed(itertools.permutations(nodes, 2)):
            self.outage(5)

    def split(self, *_: Node) -> None:
        self.cut(self.some_links(), most=4)

    def flap(self, *_: Node) -> None:
        for _ in range(6):
            self.cut(self.some_links(), 0.1, 0.8)

    def slow_links(self, node: Node, *_: Node) -> None:
        for _ in range(120):
            with self.severed(self.around([node]), lab.HOLD):
                self.linger(0.02, 0.08)
            time.sleep(0.008)

    # Packets

    def lose_packets(self, nodes: Sequence[Node]) -> None:
        """Those of clients and peers alike."""
        addrs = [addr for node in nodes for addr in (node.addr, node.peer)]
        with packets.dropping(packets.to_and_from(*addrs), self.dice.choice([1, 2, 10, 30])):
            self.linger(3, 8)
            self.meanwhile()

    def lossy(self, *nodes: Node) -> None:
        self.lose_packets(self.minority(nodes))

    def lossy_all(self, *nodes: Node) -> None:
        self.lose_packets(nodes)

    def unreachable(self, *nodes: Node) -> None:
        """Clients lose their requests or their answers, while the nodes hear each other. Both may arrive late."""
        ways = packets.to_and_from(*(node.addr for node in self.dice.choice([nodes[:1], nodes[:1], nodes])))
        with packets.dropping(self.dice.sample(ways, self.dice.randint(1, 2))):
            self.linger(0.5, self.dice.choice([3, 8]))

    # Drives

    @contextlib.contextmanager
    def strained(self, nodes: Sequence[Node]) -> Iterator[None]:
        """Slows flushes unevenly, so that much is unsynced at any moment, and the replicas differ."""
        drives = [drive for node in nodes for drive in node.drives]
        for drive in drives:
            drive.order(f"delay {self.dice.choice([0, 2, 10, 40, 250])}")
        self.linger(0.3, 2)
        yield
        for drive in drives:
            drive.order("delay 0")

    def slow_drives(self, *nodes: Node) -> None:
        with self.strained(nodes):
            self.linger(2, 8)

    def hang(self, node: Node, *_: Node) -> None:
        drive = self.dice.choice(node.drives)
        if self.dice.random() < 0.5:
            with drive.frozen():
                self.linger()
        else:
            drive.order("hang")
            self.linger()
            drive.order("wake")

    def hang_all(self, *nodes: Node) -> None:
        """Reads may still be answered."""
        with contextlib.ExitStack() as stack:
            for node in nodes:
                stack.enter_context(node.drive.frozen())
            began = time.time()
            self.linger(0.3, self.dice.choice([3, 12]))
            self.outages.append((began, time.time()))

    def failing_drives(self, *nodes: Node) -> None:
        """Some writes or flushes end with an error, and are lost. A node may stop. Then the power fails."""
        self.await_whole()
        failing, percent = self.dice.choice([nodes[:1], nodes, nodes]), self.dice.choice([2, 20, 100, 100])
        for node in failing:
            node.drive.order(f"fail {percent}")
        self.linger(1, 3)
        self.cluster.cut_power_dead_or_alive(*failing)
        self.cluster.start(*failing)
        self.await_whole()

    # Power

    def lose_power(self, *nodes: Node) -> None:
        with self.strained(self.cluster.nodes):
            self.cluster.cut_power(*nodes)

    def power_one(self, node: Node, *_: Node) -> None:
        self.lose_power(node)
        self.linger(0, 3)
        self.cluster.start(node)

    def power_most(self, *nodes: Node) -> None:
        self.lose_power(*(most := nodes[: len(nodes) // 2 + 1]))
        self.linger(0, 3)
        self.cluster.start(*most)

    def power_all(self, *nodes: Node) -> None:
        self.lose_power(*nodes)
        self.outage()
        self.cluster.start()

    def serve_without(self, absent: Node) -> None:
        """With lasting witnesses the others must serve. Without, they may wait."""
        if self.cluster.witness:
            others = [node for node in self.cluster.nodes if node is not absent]
            lab.eventually(lambda: all(self.cluster.status(n).serving for n in others), "a majority to serve", 30)
        self.linger(1, 4)
        self.cluster.start(absent)

    def outrun_power(self, stalled: Node, absent: Node, *others: Node) -> None:
        """A leader answers writes that its drive never gets. Then all lose power, and a node that has them stays away."""
        self.await_whole()
        stalled.drive.order("hang")
        self.linger(0, 0.5)
        with self.severed([(stalled, other) for other in others], lab.HOLD):  # From here on, one drive gets its writes.
            self.linger(0, 0.4)
            self.cluster.cut_power(stalled, absent, *others)
        self.cluster.start(stalled, *others)
        self.serve_without(absent)

    def power_beside_a_dead_node(self, dead: Node, node: Node, *_: Node) -> None:
        self.await_whole()
        self.cluster.kill(dead)
        self.linger(0.5, 2)
        self.lose_power(node)
        self.cluster.start(node)
        self.serve_without(dead)

    # Old and empty disks

    def wipe(self, node: Node, *_: Node) -> None:
        self.await_whole()
        self.restart(node, harm=lambda: shutil.rmtree(node.data))
        self.meanwhile()
        self.await_whole()

    def old_folder(self, node: Node, *_: Node) -> None:
        self.await_whole()
        copy = self.cluster.snapshot(node)
        self.linger(0.5, 4)
        self.meanwhile()
        self.await_whole()
        self.cluster.kill(node)
        self.cluster.roll_back(node, copy)
        shutil.rmtree(copy)
        if self.dice.random() < 0.5:
            self.cluster.reboot(node)
        self.cluster.start(node)
        self.meanwhile()
        self.await_whole()

    def false_majority(self, empty: Node, frozen: Node, stale: Node, *_: Node) -> None:
        """The two nodes that run, one wiped and one stale, lack the last writes."""
        self.await_whole()
        self.cluster.kill(stale)
        self.linger(0.5, 3)
        with self.frozen(frozen):
            self.cluster.kill(empty)
            shutil.rmtree(empty.data)
            self.cluster.start(empty, stale)
            self.outage_of_three()
        self.await_whole()

    def hidden_write(self, old: Node, absent: Node, stale: Node, *_: Node) -> None:
        """Writes land on two nodes alone. Both lose power, and the one that returns first has an image of its drive."""
        self.await_whole()
        with self.severed(self.around([stale]), lab.DROP):
            self.linger(0, 2)
            old.drive.order("snapshot")
            self.linger(0.5, self.dice.choice([0.6, 3]))
            self.cluster.cut_power(old, absent, roll_back=old)
        if self.dice.random() < 0.3:
            self.forget_witnesses(old)
        self.cluster.start(old)
        self.outage_of_three()
        self.cluster.start(absent)
        self.await_whole()

    def outrun_old_disk(self, stalled: Node, old: Node, late: Node, *_: Node) -> None:
        """Writes land on the followers alone. One of them goes back in time, and the leader dies before its sync."""
        self.await_whole()
        old.drive.order("snapshot")
        self.linger(0, 1)
        stalled.drive.order("hang")
        with self.severed([(stalled, late)] * self.dice.randint(0, 1), lab.HOLD):
            self.linger(0.02, 0.2)
            self.cluster.cut_power(old, roll_back=old)
            self.cluster.start(old)
            self.linger(0, 0.4)
        self.linger(0, 0.2)
        if self.dice.random() < 0.5:
            self.cluster.cut_power(stalled)
        else:
            self.cluster.processes[stalled.name].kill()
            stalled.drive.order("wake")
            self.cluster.kill(stalled)
        with self.frozen(late):
            self.cluster.start(stalled)
            self.linger(1, 3)
        self.await_whole()

    def lying_drives(self, *nodes: Node) -> None:
        """Loses acknowledged writes, which the judge must notice."""
        for node in nodes:
            for drive in node.drives:
                drive.order("lie")
        time.sleep(2)
        self.cluster.cut_power(*nodes)
        self.cluster.start()

    # Full disks

    @contextlib.contextmanager
    def full(self, nodes: Sequence[Node]) -> Iterator[None]:
        """Leaves less than the reserve, less than half of it, or nothing. Another program may go on taking what comes free."""
        room, over = self.dice.choice([0, 0, 0, 100 * MIB, 250 * MIB]), threading.Event()

        def keep_filling() -> None:
            while not over.wait(0.2):
                with self.filling:
                    for node in nodes:
                        node.drive.fill(room)

        for node in nodes:
            node.drive.fill(room)
        greedy = threading.Thread(target=keep_filling if self.dice.random() < 0.6 else None, daemon=True)
        greedy.start()
        try:
            yield
        finally:
            over.set()
            greedy.join()
        for node in nodes:
            node.drive.filler.unlink(missing_ok=True)

    filling = threading.Lock()  # A drive cannot be unmounted while it is being filled.

    def restart_when_full(self, *nodes: Node) -> None:
        """No node may exit by itself."""
        with self.full(nodes):
            for _ in range(2):
                self.linger(1, 4)
                if self.dice.random() < 0.5:
                    self.restart(*nodes)
                else:
                    with self.filling:
                        self.cluster.cut_power(*nodes)
                    self.cluster.start(*nodes)
            self.linger(1, 4)
            self.cluster.expect_alive()

    def full_one(self, node: Node, *_: Node) -> None:
        self.restart_when_full(node)

    def full_all(self, *nodes: Node) -> None:
        self.restart_when_full(*nodes)

    def full_rebuild(self, node: Node, *_: Node) -> None:
        """A wiped node's disk fills. It may stop, but only with an error that names the cause."""
        self.await_whole()
        self.cluster.kill(node)
        shutil.rmtree(node.data)
        node.drive.fill(self.dice.randrange(2 * MIB))
        self.cluster.start(node)
        time.sleep(4)
        code, said = self.cluster.exit_code(node), "\n".join(self.cluster.said(node))
        named = "no space left" in said or "input/output error" in said
        lab.check(
            code is None or (code == 1 and named), f"on a full disk, {node.name} exited with {code}: {said[-400:]}"
        )
        self.cluster.kill(node)
        node.drive.filler.unlink()
        self.cluster.start(node)
        self.await_whole()

    # Members

    def command(self, *words: str) -> subprocess.Popen:
        secrets = ["--ca", self.cluster.certs / "ca.crt", "--key", self.cluster.key] if self.cluster.certs else []
        return self.cluster.spawn(
            [self.cluster.binary, *words, "--addr", self.dice.choice(self.cluster.addrs), *secrets]
        )

    def add(self, *nodes: Node) -> None:
        if self.cluster.made < 12 and len(nodes) < self.founders + 2:
            self.cluster.start(self.cluster.add(nodes[0].rack))
            self.linger(0.3, 1.5)

    def drain(self, *nodes: Node) -> None:
        if self.drained:
            self.command("drain", self.drained.name, "--undo")
            self.drained = None
        elif len(nodes) > self.replicas:
            self.drained = nodes[0]
            self.command("drain", self.drained.name)

    def remove(self, *nodes: Node) -> None:
        node = next((n for n in nodes if n.index >= 3), None)  # The first three are every node's --join.
        if not node or len(nodes) <= self.replicas + bool(self.drained):
            return
        self.await_whole()
        command = self.command("remove", node.name)
        self.strike(self.dice.choice(["cut_off", "freeze", "slow_drives"]))
        for _ in range(40):
            if command.poll() == 0:
                self.cluster.stop(node)
                self.cluster.nodes.remove(node)
                self.drained = None if self.drained is node else self.drained
                return
            if command.poll() is not None:
                command = self.command("remove", node.name)
            time.sleep(0.5)
        raise lab.harness.Broken(f"{node.name} was not removed in 20 s")

    def hold(self, node: Node, *_: Node) -> None:
        """Nothing is lost, but the node's partitions are held as if something might be."""
        self.await_whole()
        node.args.append("--restored")
        self.restart(node)
        node.args.pop()
        self.cluster.await_whole(90)
        self.meanwhile()
        self.cluster.await_whole(90)
        lab.eventually(
            lambda: self.command("release-hold", "--accept-data-loss").wait() == 0 and not self.cluster.status().held,
            "the release",
            40,
        )
