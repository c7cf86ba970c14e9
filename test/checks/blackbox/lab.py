"""Clusters of any shape for the scripts that need more than fleet.py's three plain nodes: more racks, keys, links that
can be cut one way, and small disks.

    BLACKBOX_PORTS=27000-28399   the loopback ports to use, in place of harness.PORTS
    BLACKBOX_BUILT=DIR           take `intentledger` and `promises` from DIR, and build nothing
    TMPDIR                       where the data folders go"""

import asyncio
import contextlib
import http.client
import json
import multiprocessing
import os
import re
import shutil
import signal
import socket
import ssl
import subprocess
import tempfile
from pathlib import Path

import fleet
import harness
from fleet import Api, Fleet, why
from harness import Cluster, Msg, Refused, check, eventually

MOST_NODES = 16
OPEN, DROP, HOLD = range(3)
NEVER_LANDED = re.compile(
    '"outcome":"unknown".*(connection refused|has been removed from|belongs to no cluster|not yet a member)'
)


@contextlib.contextmanager
def product():
    """As harness.product()."""
    if not (built := os.environ.get("BLACKBOX_BUILT")):
        with harness.product() as binary:
            yield binary
        return
    with tempfile.TemporaryDirectory(prefix="blackbox-", ignore_cleanup_errors=True) as folder:
        for program in Path(built).iterdir():
            Path(folder, program.name).symlink_to(program.resolve())
        yield Path(folder, "intentledger")


def built(binary, name, *sources):
    """The program of that name beside the product. It is built unless it is there."""
    if not (program := binary.with_name(name)).exists():
        subprocess.run(["go", "build", "-o", program, *sources], check=True)
    return program


class Keyed(Api):
    """A client of a secured cluster."""

    def __init__(self, addrs, ca, key, timeout=10):
        super().__init__(addrs, timeout)
        self.tls, self.key = ssl.create_default_context(cafile=ca), key

    def raw(self, addr, verb, path, body=None, timeout=10):
        pool = vars(self.local)
        conn = pool.pop(addr, None) or http.client.HTTPSConnection(addr, timeout=timeout, context=self.tls)
        try:
            if conn.sock:
                conn.sock.settimeout(timeout)
            conn.request(verb, path, body, {"Content-Type": "application/json", "Authorization": f"Bearer {self.key}"})
            response = conn.getresponse()
            text = response.read()
        except (OSError, http.client.HTTPException) as error:
            conn.close()
            self.shunned[addr] = harness.now() + 1
            raise Refused("no_answer", f"{path} at {addr}: {error!r}") from None
        pool[addr] = conn
        return response.status, text

    def post(self, addr, method, body, timeout):
        body = body.replace(b'"OUTCOME_REPORT_', b'"REPORT_')  # harness.encode() knows only a finding's outcomes.
        status, text = self.raw(
            addr, "POST", f"/intentledger.v1.{method if '/' in method else 'Ledger/' + method}", body, timeout
        )
        answer = json.loads(text)
        if status != 200:
            raise Refused(answer.get("code"), answer.get("message", ""), answer.get("details", ()))
        return harness.decode(answer)


class Links:
    """A proxy before each node's peer port. A keyless connection begins with its sender's address, and carries one
    direction."""

    def __init__(self, base):
        fork = multiprocessing.get_context("fork")
        self.base, self.modes = base, fork.RawArray("b", MOST_NODES**2)
        self.targets = fork.RawArray("b", list(range(MOST_NODES)) * MOST_NODES)
        self.sharers = fork.RawArray("i", MOST_NODES)
        self.process = fork.Process(target=lambda: asyncio.run(self.serve()), daemon=True)
        self.process.start()

    def set(self, sender, receiver, mode=OPEN, reaches=None):
        """`reaches`: the process that this sender finds at the receiver's address."""
        self.modes[sender.index * MOST_NODES + receiver.index] = mode
        self.targets[sender.index * MOST_NODES + receiver.index] = (reaches or receiver).slot

    def share_ip(self, *twins):
        """From now on a peer hears only the twin that it reaches, as when two machines have one IP address."""
        for twin in twins:
            self.sharers[twin.slot] = twin.pid

    def sharer(self, port, proxy):
        """The slot of the twin that has dialled the proxy from that port, if one has."""
        ends = f"0100007F:{port:04X} 0100007F:{proxy:04X}"
        sockets = {
            f"socket:[{line.split()[9]}]" for line in Path("/proc/net/tcp").read_text().splitlines() if ends in line
        }
        for slot, pid in enumerate(self.sharers):
            for file in Path(f"/proc/{pid}/fd").glob("*") if pid else ():
                with contextlib.suppress(OSError):
                    if os.readlink(file) in sockets:
                        return slot

    def heal(self):
        self.modes[:] = [OPEN] * len(self.modes)

    async def serve(self):
        signal.signal(signal.SIGTERM, signal.SIG_DFL)
        for i in range(MOST_NODES):
            await asyncio.start_server(lambda r, w, i=i: self.carry(i, r, w), "127.0.0.1", self.base + 3 * i + 3)
        await asyncio.Event().wait()

    async def carry(self, receiver, reader, writer):
        onward = None
        with contextlib.suppress(OSError, ValueError, IndexError):
            data = await reader.readline()
            sender = (int(data.rsplit(b":", 1)[1]) - self.base - 3) // 3
            link, back = sender * MOST_NODES + receiver, receiver * MOST_NODES + sender
            target, dropped, twin, looked = self.targets[link], False, None, False
            while data and target == self.targets[link]:
                if self.sharers[sender] and not looked:
                    twin, looked = (
                        self.sharer(*(writer.get_extra_info(end)[1] for end in ("peername", "sockname"))),
                        True,
                    )
                while self.modes[link] == HOLD:
                    await asyncio.sleep(0.005)
                if self.modes[link] == DROP or twin not in (None, self.targets[back]):
                    dropped = True
                elif dropped:
                    break
                else:
                    onward = onward or (await asyncio.open_connection("127.0.0.1", self.base + 3 * target + 2))[1]
                    onward.write(data)
                    await onward.drain()
                data = await reader.read(1 << 18)
        for end in filter(None, (writer, onward)):
            end.close()


class Lab(Fleet):
    """One node for each letter of `racks`. `disk_mb` gives each a tmpfs of its own, which needs root."""

    links_of = Links

    def __init__(self, binary, racks="abc", flags=(), links=False, certs=False, disk_mb=0):
        Cluster.__init__(self, binary)
        self.processes, self.ports, self.mounts = {}, socket.socket(), []
        self.groups = []  # Those of spawn()'s processes that have children of their own.
        while not self.ports.getsockname()[1]:
            self.base = harness.free_ports()
            with contextlib.suppress(OSError):
                self.ports.bind(("127.0.0.1", self.base))
        self.links = self.links_of(self.base) if links else None
        self.flags, self.disk_mb, self.certs, self.made, self.everyone = list(flags), disk_mb, None, 0, []
        if certs:
            self.certs = self.folder / "certs"
            subprocess.run([binary, "certs", "--dir", self.certs, "127.0.0.1"], check=True, capture_output=True)
            self.key = (self.certs / "first.key").read_text().strip()
        for rack in racks:
            self.add(rack)
        fleet.FLEETS.append(self)

    addrs = property(lambda self: [node.addr for node in self.nodes])

    def addr(self, slot, offset=0):
        return f"127.0.0.1:{self.base + 3 * slot + 1 + offset}"

    def add(self, rack):
        """A new node, not yet started. It joins through the first three."""
        i, self.made = self.made, self.made + 1
        data = self.folder / f"n{i}"
        if self.disk_mb:
            self.mount(data, self.disk_mb)
            data /= "data"
        node = Msg(
            name=f"n{i}",
            index=i,
            slot=i,
            rack=rack,
            addr=self.addr(i),
            peer=self.addr(i, 2 if self.links else 1),
            data=str(data),
            log=self.folder / f"n{i}.log",
        )
        node.args = [
            "node",
            "--data",
            node.data,
            "--listen",
            node.addr,
            "--name",
            node.name,
            "--rack",
            rack,
            *self.flags,
        ]
        if self.links:
            node.args += ["--advertise-peer", node.peer, "--join-peer", ",".join(self.addr(k, 2) for k in range(3))]
        else:
            node.args += ["--join", ",".join(self.addr(k) for k in range(3))]
        if self.certs:
            node.args += ["--certs", shutil.copytree(self.certs / "nodes" / "127.0.0.1", self.folder / f"certs{i}")]
        self.nodes.append(node)
        self.everyone.append(node)
        return node

    def mount(self, folder, mb):
        folder.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={mb}m", "tmpfs", folder], check=True)
        self.mounts.append(folder)
        return folder

    def start(self, *nodes, binary=None, wrapper=()):
        for node in nodes or self.nodes:
            with self.lock, open(node.log, "ab") as log:
                check(not self.closed, "the cluster is closed")
                node.binary, node.log_from = binary or node.binary or self.binary, log.tell()
                process = subprocess.Popen(
                    [*wrapper, node.binary, *node.args],
                    stdin=subprocess.DEVNULL,
                    stdout=log,
                    stderr=log,
                    start_new_session=True,
                )
                self.children.append(process)
                self.processes[node.name], node.pid = process, process.pid

    def kill(self, *nodes):
        self.stop(*nodes, by=signal.SIGKILL)

    def said(self, node, ever=False):
        with contextlib.suppress(OSError):
            return node.log.read_bytes()[0 if ever else node.log_from or 0 :].decode(errors="replace").splitlines()
        return []

    def complaints(self, node):
        return [line for line in self.said(node) if line.strip() and not re.search("level=(INFO|DEBUG)", line)]

    def reboot(self, node):
        """Forgets a stopped node's witness."""
        with contextlib.suppress(OSError):
            os.remove(
                f"/dev/shm/intentledger-{os.geteuid()}-{fleet.hashlib.sha256(node.peer.encode()).hexdigest()[:32]}"
            )

    def api(self, key=None, nodes=None, timeout=10):
        addrs = [node.addr for node in nodes or self.nodes]
        return Keyed(addrs, self.certs / "ca.crt", key or self.key, timeout) if self.certs else Api(addrs, timeout)

    def cli(self, *args, **how):
        return super().cli(*args, *(["--ca", self.certs / "ca.crt", "--key", self.key] if self.certs else []), **how)

    def status(self, node=None):
        try:
            return self.api().once("Admin/Status", at=node and node.addr, timeout=5)
        except Refused:
            return Msg()

    def meet(self):
        eventually(
            lambda: self.expect_alive() or all(len(self.status(n).nodes or []) == len(self.nodes) for n in self.nodes),
            "the nodes to meet",
            30,
        )

    def found(self, partitions=12, replicas=3, seconds=45, **how):
        self.start(**how)
        self.meet()
        api = self.api(timeout=30)
        answer = api.answer("Admin/Init", at=self.addrs[0], partitions=partitions, replicas=replicas)
        check(why(answer) in (None, "already_exists"), f"init: {answer}")
        self.await_whole(seconds)
        api.set_provider(name="inn")
        return self.api()

    def new_key(self, name, namespace, role="AGENT"):
        return self.api().call("Admin/CreateKey", name=name, namespace=namespace, role=f"ROLE_{role}").secret

    @contextlib.contextmanager
    def judged(self, addrs=None, seed=1, tasks=8):
        """Runs the product's test/promises meanwhile: contending agents, providers, and a search for a linear order."""
        program, out = self.binary.parent / "promises", self.folder / f"promises-{harness.new_id()}.out"
        if not program.exists():
            subprocess.run(["go", "build", "-p", "2", "-o", program, "./test/promises"], check=True)
        secrets = dict(INTENTLEDGER_CA=str(self.certs / "ca.crt"), INTENTLEDGER_KEY=self.key) if self.certs else {}
        with open(out, "wb") as log:
            process = subprocess.Popen(
                [
                    program,
                    "--addr",
                    ",".join(addrs or self.addrs),
                    "--seed",
                    str(seed),
                    "--tasks",
                    str(tasks),
                    "--duration",
                    "20m",
                    "--history",
                    out.with_suffix(".jsonl"),
                ],
                stdout=log,
                stderr=log,
                env={**os.environ, **secrets},
                start_new_session=True,
            )
        self.children.append(process)
        yield
        process.send_signal(signal.SIGINT)
        code = process.wait(400)
        if (
            "undecided" in out.read_text()
        ):  # The same record, without the requests that cannot have landed: stricter, and quicker.
            record, fewer = out.with_suffix(".jsonl"), out.with_suffix(".fewer")
            with open(record) as every, open(fewer, "w") as kept:
                kept.writelines(line for line in every if not NEVER_LANDED.search(line))
            with open(out, "wb") as log:
                code = subprocess.run([program, "--check", fewer], stdout=log, stderr=log).returncode
        lines = [
            line[:400]
            for line in out.read_text().strip().splitlines()
            if not re.match(r" +\d+ ", line) or re.match(r" +\d+ (tour: )?Commit ok", line)
        ]
        print("promises:", " | ".join(map(str.strip, lines[-12:])), flush=True)
        check(code == 0, f"test/promises exited with {code}: {lines[-2:]}")

    def __exit__(self, failure=None, *_):
        if self.closed:
            return
        for leader in self.groups:
            os.killpg(leader.pid, signal.SIGKILL)
        for child in self.children:
            child.kill()
            child.wait()
        if self.links:
            self.links.process.kill()
        if keep := os.environ.get("BLACKBOX_KEEP"):  # The logs, and after a failure the record.
            Path(keep).mkdir(parents=True, exist_ok=True)
            for path in self.folder.iterdir():
                if path.suffix in (".log", ".out") or (failure and path.suffix == ".jsonl"):
                    shutil.copy(path, keep)
        for folder in self.mounts:
            subprocess.run(["umount", folder])
        self.nodes = self.everyone
        super().__exit__(failure)


def main(doc, scenarios, seconds=600):
    """Runs the scenarios one after another, each with the product's path."""

    def run():
        chosen = fleet.choose(doc, scenarios)
        with product() as binary:
            results = {}
            for name, scenario in chosen.items():
                fleet.ENDS_BY = harness.now() + seconds
                results[name] = fleet.attempt(scenario, binary)
            return harness.tally(results)

    harness.main(run)
