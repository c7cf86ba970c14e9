"""Clusters of six nodes in three racks, so that no node holds every partition."""

import contextlib
import hashlib
import os
import random
import shutil
import struct
from pathlib import Path

from pair import Cluster, Refused, new_id, wait_for

MASK = (1 << 64) - 1
P1, P2, P3, P4, P5 = (
    11400714785074694791,
    14029467366897019727,
    1609587929392839161,
    9650029242287828579,
    2870177450012600261,
)


def xxh64(name):
    """For names below 32 bytes."""
    data, rotl = name.encode(), lambda x, r: (x << r | x >> 64 - r) & MASK
    assert len(data) < 32
    h = P5 + len(data)
    while len(data) >= 8:
        h = (rotl(h ^ rotl(struct.unpack("<Q", data[:8])[0] * P2 & MASK, 31) * P1 & MASK, 27) * P1 + P4) & MASK
        data = data[8:]
    if len(data) >= 4:
        h = (rotl(h ^ struct.unpack("<I", data[:4])[0] * P1 & MASK, 23) * P2 + P3) & MASK
        data = data[4:]
    for byte in data:
        h = rotl(h ^ byte * P5 & MASK, 11) * P1 & MASK
    h = (h ^ h >> 33) * P2 & MASK
    h = (h ^ h >> 29) * P3 & MASK
    return h ^ h >> 32


class Six(Cluster):
    def __init__(self, lab, name, nodes=6, flags=(), program=None):
        self.program, self.programs = program or lab.program, {}
        super().__init__(lab, name, nodes, flags=flags)

    def start(self, *which, flags=()):
        for i in which or range(len(self.addrs)):
            certs = ["--certs", self.lab.dir / "certs/nodes/127.0.0.1"] if self.lab.tls else []
            argv = [
                "node",
                "--data",
                self.folder(i),
                "--listen",
                self.addrs[i],
                "--join",
                self.addr,
                "--rack",
                f"r{i % 3}",
                "--name",
                f"{self.name}{i}",
            ]
            self.procs[i] = self.lab.spawn(
                [self.programs.get(i, self.program), *argv, "--memory", "768MiB", *certs, *self.flags, *flags],
                f"{self.name}{i}",
            )

    def up(self):
        return [i for i, process in self.procs.items() if process.poll() is None]

    def once(self, method, body=None, at=None, **more):
        return super().once(method, body, at=at or self.addrs[random.choice(self.up() or [0])], **more)

    def cli(self, *args, **more):
        return self.lab.run(*args, "--addr", ",".join(self.addrs[i] for i in self.up()), **more)

    def meet(self):
        wait_for(
            lambda: len(self.call("Admin/Status", at=self.addrs[0]).get("nodes", [])) == len(self.addrs),
            "the nodes to meet",
        )
        return self

    def init(self, partitions=12):
        self.meet()
        super().init(partitions)
        self.await_whole()
        self.cli("provider", "set", "hotel")
        return self

    def status(self):
        return self.call("Admin/Status")

    def await_whole(self, seconds=90):
        def whole():
            s = self.status()
            groups = [s.get("directory", {}), *s.get("partitions", [])]
            return s.get("serving") and all(
                not g.get("movingTo")
                and all(r.get("role") in ("leader", "follower") and not r.get("waitsFor") for r in g["replicas"])
                for g in groups
            )

        wait_for(whole, "a whole cluster", seconds)

    def homes(self):
        """The nodes of each partition. The directory is number 0."""
        s = self.status()
        index = {n["member"]["id"]: self.addrs.index(n["member"]["addr"]) for n in s["nodes"]}
        return {
            g.get("partition", 0): {index[r["node"]] for r in g["replicas"]} for g in [s["directory"], *s["partitions"]]
        }

    def held(self):
        return {p["partition"] for p in self.status()["partitions"] if p.get("hold") == "HOLD_STATE_HELD"}

    def serving(self):
        return {p["partition"] for p in self.status()["partitions"] if p.get("serving")}

    def partition(self, name):
        if not hasattr(self, "routes"):
            self.routes = self.call("Stream/GetRoutes")["routes"]
        return [r["partition"] for r in self.routes if int(r.get("firstHash", 0)) <= xxh64(name)][-1]

    def names(self, prefix, partitions, count):
        return [name for n in range(count * 200) if self.partition(name := f"{prefix}{n}") in partitions][:count]

    def pair_to_lose(self):
        """Two nodes whose loss stops some partitions and not the directory, and those partitions."""
        homes = self.homes()
        pairs = [{a, b} for a in self.procs for b in self.procs if a < b and not {a, b} <= homes[0]]
        pair = max(pairs, key=lambda pair: sum(pair <= home for home in homes.values()))
        return sorted(pair), {p for p, home in homes.items() if pair <= home}

    def reboot(self, *which):
        """Forgets stopped nodes' witnesses, as a reboot does."""
        for i in which or self.procs:
            host, port = self.addrs[i].split(":")
            digest = hashlib.sha256(f"{host}:{int(port) + 1}".encode()).hexdigest()[:32]
            with contextlib.suppress(FileNotFoundError):
                os.remove(f"/dev/shm/intentledger-{os.geteuid()}-{digest}")

    def snapshot(self):
        """Of stopped nodes."""
        for i in self.procs:
            shutil.copytree(self.folder(i), f"{self.folder(i)}.snapshot")

    def roll_back(self, *which):
        """Writes into the same files, so that they keep their birth times, as on a disk that is put back."""
        for i in which or self.procs:
            old, now = Path(f"{self.folder(i)}.snapshot"), self.folder(i)
            for path in list(now.rglob("*")):
                if path.is_file() and not (old / path.relative_to(now)).exists():
                    path.unlink()
            shutil.copytree(old, now, dirs_exist_ok=True)
            self.reboot(i)

    def ask(self, method, body, patience=40):
        """The answer, or the refusal."""
        try:
            return self.call(method, body, patience, timeout=40)
        except Refused as refusal:
            return {"code": refusal.code, "message": refusal.message}

    def books_again(self, task, step="stay"):
        begun = self.ask(
            "Ledger/Begin",
            {"task": task, "step": step, "attemptId": new_id(), "leaseMs": 60000},
            0 if self.partition(task) in self.held() else 10,
        )
        body = {
            "attempt": begun.get("attempt"),
            "claimId": new_id(),
            "provider": "hotel",
            "intent": {"kind": "lodging"},
            "amount": 300,
        }
        return "attempt" in begun and not begun.get("done") and bool(self.ask("Ledger/Claim", body).get("granted"))


def said(done):
    return f"exit {done.returncode}: {(done.stdout + done.stderr).strip()}"
