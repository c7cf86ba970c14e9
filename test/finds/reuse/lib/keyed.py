"""A cluster with TLS and keys, and plain HTTP clients for it."""

import contextlib
import http.client
import json
import os
import shutil
import ssl
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[3] / "checks" / "blackbox"))
import harness

CONTROL = "--control" in sys.argv


def run(*argv, **options):
    return subprocess.run(argv, check=True, stdout=subprocess.PIPE, text=True, timeout=250, **options).stdout.strip()


class Cluster:
    def __init__(self, folder):
        self.folder, self.nodes, self.binary = folder, [], folder / "intentledger"
        if built := os.environ.get("BLACKBOX_BUILT"):
            shutil.copy(Path(built, "intentledger"), folder)
        else:
            run("go", "build", "-o", self.binary, "./cmd/intentledger")

    def start(self, count=3, *flags):
        self.flags = flags
        base, certs = harness.free_ports(10), self.folder / "certs"
        self.addrs = [f"127.0.0.1:{base + 2 * n}" for n in range(count)]
        run(self.binary, "certs", "--dir", certs, "127.0.0.1", stderr=subprocess.DEVNULL)
        self.nodes = [self.spawn(n) for n in range(count)]
        self.env = os.environ | {
            "INTENTLEDGER_ADDR": self.addrs[0],
            "INTENTLEDGER_CA": str(certs / "ca.crt"),
            "INTENTLEDGER_KEY": (certs / "first.key").read_text().strip(),
        }
        self.tls = ssl.create_default_context(cafile=certs / "ca.crt")

        def have_met():
            done = subprocess.run([self.binary, "status"], env=self.env, capture_output=True, text=True)
            return all(addr in done.stdout + done.stderr for addr in self.addrs) and "refused" not in done.stderr

        harness.eventually(have_met, "the nodes to meet", 60)
        self.command("init", "--replicas", str(count))

    def spawn(self, n):
        argv = [
            self.binary,
            "node",
            "--data",
            self.folder / f"n{n}",
            "--name",
            f"n{n}",
            "--rack",
            f"r{n}",
            "--listen",
            self.addrs[n],
        ]
        argv += ["--join", ",".join(self.addrs), "--certs", self.folder / "certs/nodes/127.0.0.1"]
        return subprocess.Popen([*argv, *self.flags], stderr=(self.folder / f"n{n}.log").open("a"))

    def command(self, *words):
        return run(self.binary, *words, env=self.env, stderr=subprocess.DEVNULL)

    def key(self, name, role, namespace, *more):
        return self.command("key", "create", name, "--role", role, "--namespace", namespace, *more)

    def dead(self):
        return [n for n, node in enumerate(self.nodes) if node.poll() is not None]

    def last_words(self, n):
        lines = (self.folder / f"n{n}.log").read_text(errors="replace").splitlines()
        return next((line[:200] for line in lines if "panic" in line or "fatal" in line), lines[-1][:200])

    def stop(self):
        for node in self.nodes:
            node.kill()
            node.wait()


class Caller:
    """One connection, for one thread."""

    def __init__(self, cluster, key, node=0):
        self.key, self.conn = key, http.client.HTTPSConnection(cluster.addrs[node], context=cluster.tls, timeout=15)

    def raw(self, method, body, kind="json", service="Ledger"):
        try:
            headers = {"Content-Type": "application/" + kind, "Authorization": "Bearer " + self.key}
            self.conn.request("POST", f"/intentledger.v1.{service}/{method}", body, headers)
            answer = self.conn.getresponse()
            data = answer.read()
        except (OSError, http.client.HTTPException) as error:
            self.conn.close()
            raise harness.Refused("no_answer", repr(error)) from None
        if answer.status != 200:
            error = json.loads(data)
            raise harness.Refused(error.get("code"), error.get("message", ""))
        return data

    def once(self, method, service="Ledger", **fields):
        return harness.decode(
            json.loads(self.raw(method, json.dumps(harness.encode(fields)).encode(), service=service))
        )

    def call(self, method, **fields):
        deadline = time.monotonic() + 20
        while True:
            try:
                return self.once(method, **fields)
            except harness.Refused as refusal:
                if not (refusal.transient or refusal.why == "unauthenticated") or time.monotonic() > deadline:
                    raise
                time.sleep(0.1)

    def book(self, task, step, provider, payload):
        attempt = self.call("Begin", task=task, step=step, attempt_id=harness.new_id(), lease_ms=60000).attempt
        intent = {"kind": "seat", "subject": step}
        grant = self.call(
            "Claim", attempt=attempt, claim_id=harness.new_id(), intent=intent, provider=provider, request=payload
        )
        self.call("Commit", attempt=attempt, token=grant.claim.token, receipt=payload, finish=True)


def repeat(jobs, seconds, enough):
    """Runs each job again and again, on a thread of its own."""
    end = time.monotonic() + seconds

    def loop(job):
        while time.monotonic() < end and not enough():
            try:
                job()
            except harness.Refused:
                time.sleep(0.02)

    harness.together(loop, jobs)


def main(trial):
    """trial(cluster) returns (whether the bug showed, a line)."""
    with tempfile.TemporaryDirectory() as folder, contextlib.ExitStack() as cleanup:
        try:
            cluster = Cluster(Path(folder))
            cleanup.callback(cluster.stop)
            showed, line = trial(cluster)
            print("BUG:" if showed else "right:", line)
            status = int(bool(showed))
        except Exception:
            traceback.print_exc()
            print("the rig broke")
            status = 2
    sys.exit(status)
