"""What upgrade.py, rot.py, restore.py, cold.py and names.py add to the harness: nodes started one by one."""

import argparse
import contextlib
import hashlib
import http.client
import multiprocessing
import os
import re
import shutil
import signal
import socket
import subprocess
import threading
import time
from pathlib import Path

import harness
from harness import Client, Cluster, Msg, Refused, check, eventually, new_id, now

ENDS_BY = now() + 225  # With the cleanup, within 4 minutes.
HOUR_MS = 3_600_000
FLEETS = []


class AnyService(http.client.HTTPConnection):
    def request(self, verb, url, *rest):
        super().request(verb, re.sub(r"Ledger/(\w+/)", r"\1", url), *rest)


class Api(Client):
    """A Client that also takes methods such as "Review/GetHistory"."""

    def post(self, addr, method, body, timeout):
        vars(self.local).setdefault(addr, AnyService(addr, timeout=timeout))
        return super().post(addr, method, body, timeout)

    def answer(self, method, **fields):
        """The definite answer, be it a Msg or a Refused."""
        try:
            return self.call(method, **fields)
        except Refused as refusal:
            if refusal.transient:
                raise
            return refusal

    def begin(self, task, step=None, **fields):
        return self.call("Begin", task=task, step=step or new_id(), attempt_id=new_id(), lease_ms=HOUR_MS, **fields)

    def claim(self, attempt, intent, provider="inn", **fields):
        return self.answer("Claim", attempt=attempt, claim_id=new_id(), intent=intent, provider=provider, **fields)

    def grant(self, attempt, intent, **fields):
        answer = self.claim(attempt, intent, **fields)
        check(granted(answer), f"{attempt.task!a}: the free slot {intent!a} was not granted: {brief(answer)}")
        return answer.claim.token

    def book(self, attempt, intent, receipt=b"ok", finish=False, **fields):
        token = self.grant(attempt, intent, **fields)
        self.call("Commit", attempt=attempt, token=token, receipt=receipt, finish=finish)
        return token

    def settle(self, task, token, outcome, **fields):
        finding = dict(task=task, token=token, outcome=outcome, manual=True, note="by hand, \u00e0 la main", **fields)
        return self.call("Settle", findings=[finding]).claims[0]

    def history(self, task):
        events, cursor = [], None
        while True:
            page = self.call("Review/GetHistory", task=task, cursor=cursor, limit=1000)
            events += page.events or []
            if not (cursor := page.next_cursor):
                return events


def room(subject, kind="lodging", **span):
    return dict(kind=kind, subject=subject, span={"from": span["first"], "to": span["end"]} if span else None)


def granted(answer):
    return isinstance(answer, Msg) and bool(answer.granted)


def why(answer):
    return answer.why if isinstance(answer, Refused) else None


def brief(value):
    return (str(value) if isinstance(value, Exception) else ascii(value).replace("  ", r" \x20"))[:160]


class Fleet(Cluster):
    """Three `intentledger node` processes, each of which may run any build. Nothing runs until start()."""

    def __init__(self, binary):
        super().__init__(binary)
        self.processes, self.ports = {}, socket.socket()
        while not self.ports.getsockname()[1]:
            base = harness.free_ports()
            with contextlib.suppress(OSError):  # Another scenario was quicker.
                self.ports.bind(("127.0.0.1", base))  # Keeps the block ours while the nodes are down.
        self.addrs = [f"127.0.0.1:{base + 2 * i + 2}" for i in range(3)]
        for i, addr in enumerate(self.addrs):
            data = str(self.folder / f"n{i}")
            self.nodes.append(
                Msg(
                    name=f"n{i}",
                    addr=addr,
                    peer=f"127.0.0.1:{base + 2 * i + 3}",
                    data=data,
                    args=[
                        "node",
                        "--data",
                        data,
                        "--listen",
                        addr,
                        "--name",
                        f"n{i}",
                        "--rack",
                        f"r{i}",
                        "--join",
                        ",".join(self.addrs),
                    ],
                )
            )
        FLEETS.append(self)

    def __enter__(self):
        return self

    def __exit__(self, failure=None, *_):
        with self.lock:
            if self.closed:
                return
            self.closed = True
            for child in self.children:
                child.kill()
                child.wait()
            for node in self.nodes:
                for line in self.complaints(node)[:2] if failure else []:
                    print(f"{node.name}: {line[:260]}\n", end="", flush=True)
                with contextlib.suppress(OSError):  # Its witness (docs/storage.md), if it is still kept there.
                    os.remove(
                        f"/dev/shm/intentledger-{os.geteuid()}-{hashlib.sha256(node.peer.encode()).hexdigest()[:32]}"
                    )
            self.log.close()
            self.ports.close()
            shutil.rmtree(self.folder, ignore_errors=True)

    def start(self, *nodes, binary=None, wrapper=()):
        """Starts these nodes, or all. Their logs begin afresh."""
        for node in nodes or self.nodes:
            with self.lock, open(node.data + ".log", "wb") as log:
                check(not self.closed, "the cluster is closed")
                node.binary = binary or node.binary or self.binary
                process = subprocess.Popen(
                    [*wrapper, node.binary, *node.args],
                    stdin=subprocess.DEVNULL,
                    stdout=log,
                    stderr=log,
                    start_new_session=True,
                )
                self.children.append(process)
                self.processes[node.name], node.pid = process, process.pid

    def stop(self, *nodes, by=signal.SIGTERM):
        """Stops these nodes, or all, at once."""
        processes = [self.processes[node.name] for node in nodes or self.nodes]
        for process in processes:
            process.send_signal(by)
        eventually(lambda: all(process.poll() is not None for process in processes), "the nodes to stop", 20)

    def exit_code(self, node):
        return self.processes[node.name].poll()

    def complaints(self, node):
        """What the node has written since its start, other than routine log lines."""
        with contextlib.suppress(OSError):
            lines = Path(node.data + ".log").read_text(errors="replace").splitlines()
            return [line for line in lines if line.strip() and not re.search("level=(INFO|DEBUG)", line)]
        return []

    def expect_alive(self, *nodes):
        for node in nodes or self.nodes:
            if (code := self.exit_code(node)) is not None:
                lines = self.complaints(node) or [""]
                last = next((line for line in lines if re.match("panic|fatal", line)), lines[-1])
                check(False, f"{node.name} exited with {code}: {last[:200]}")

    def cli(self, *args, seconds=30):
        """(exit code, all the output) of a command of the build under test."""
        try:
            done = subprocess.run(
                [self.binary, *args],
                stdin=subprocess.DEVNULL,
                stdout=subprocess.PIPE,
                stderr=subprocess.STDOUT,
                text=True,
                errors="replace",
                timeout=seconds,
            )
        except subprocess.TimeoutExpired:
            raise harness.Broken(f"{args[0]} did not end within {seconds} s") from None
        return done.returncode, done.stdout.strip()

    def status(self, node=None):
        try:
            return Api(self.addrs).once("Admin/Status", at=node and node.addr, timeout=3)
        except Refused:
            return Msg()

    def meet(self):
        """Waits until started, empty nodes have met."""
        eventually(
            lambda: self.expect_alive() or all(len(self.status(node).nodes or []) == 3 for node in self.nodes),
            "the nodes to meet",
        )

    def found(self, partitions=12, **how):
        """Starts the nodes, creates the cluster with the provider "inn", and returns a client."""
        self.start(**how)
        self.meet()
        api = Api(self.addrs)
        answer = api.answer("Admin/Init", at=self.addrs[0], partitions=partitions)
        check(why(answer) in (None, "already_exists"), f"init: {answer}")
        self.await_whole()
        api.set_provider(name="inn")
        return api

    def whole(self):
        """docs/operations.md's test that every replica takes full part."""
        status = self.status()
        return status.serving and all(
            replica.role in ("leader", "follower") and not replica.waits_for
            for group in [status.directory, *status.partitions]
            for replica in group.replicas
        )

    def await_whole(self, seconds=45):
        eventually(lambda: self.expect_alive() or self.whole(), "every replica to take part", seconds)

    def reigns(self):
        """{partition: (its leader's name, its term)}, with the directory as 0. Empty unless all serve."""
        status = self.status()
        names = {node.member.id: node.member.name for node in status.nodes or []}
        return (
            {
                group.partition or 0: (names.get(group.leader), max(int(r.term or 0) for r in group.replicas))
                for group in [status.directory, *status.partitions]
            }
            if status.serving
            else {}
        )

    def await_calm(self, quiet=3, seconds=30):
        """Waits until no leadership has moved for a while, and returns reigns()."""

        def calm():
            before = self.reigns()
            time.sleep(quiet if before else 0)
            return before == self.reigns() and before

        return eventually(calm, "the leaders to stay put", seconds)


def files(folder):
    return sorted(path for path in Path(folder).rglob("*") if path.is_file() and not path.is_symlink())


def flip(path, offset):
    with open(path, "r+b") as file:
        (byte,) = os.pread(file.fileno(), 1, offset)
        os.pwrite(file.fileno(), bytes([byte ^ 1]), offset)


def choose(doc, scenarios, optional=()):
    """The scenarios that the command line asks for."""
    parser = argparse.ArgumentParser(description=doc, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--only", choices=scenarios)
    only = parser.parse_args().only
    return {name: run for name, run in scenarios.items() if name == only or (not only and name not in optional)}


def play(scenarios, *args):
    """Runs the scenarios side by side until ENDS_BY at most. Returns what harness.tally() takes.

    Each has a process, since Python's threads would slow each other down."""
    if len(scenarios) == 1:
        return {name: attempt(scenario, *args) for name, scenario in scenarios.items()}
    fork, runs = multiprocessing.get_context("fork"), {}

    def child(scenario, pipe):
        with contextlib.suppress(KeyboardInterrupt):
            pipe.send(attempt(scenario, *args))
        os._exit(0)

    try:
        for name, scenario in scenarios.items():
            ours, theirs = fork.Pipe(duplex=False)
            process = fork.Process(target=child, args=[scenario, theirs])
            process.start()
            runs[name] = process, ours
            theirs.close()
        return {name: pipe.recv() for name, (_, pipe) in runs.items()}
    finally:
        for process, _ in runs.values():
            process.terminate()  # harness.main() has made that an exception, so the child cleans up.
        for process, _ in runs.values():
            process.join(5)


def attempt(scenario, *args):
    """What went wrong, or None."""
    problem = ["did not end in time"]

    def run():
        try:
            scenario(*args)
            problem[0] = None
        except Exception as error:
            problem[0] = harness.describe(error)

    thread = threading.Thread(target=run, daemon=True)
    try:
        thread.start()
        thread.join(max(0, ENDS_BY - now()))
        return problem[0]
    finally:
        while FLEETS:
            FLEETS.pop().__exit__()
