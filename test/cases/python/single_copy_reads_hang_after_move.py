"""A cluster with `init --replicas 1` moves its partitions to another node while tasks are being read.
Right: every task can still be read afterwards. (etcd raft confirms a pending ReadIndex only on a heartbeat's answer,
and a group that has just become one voter sends none.)"""

import contextlib
import http.client
import json
import subprocess
import time

import intentledger as il

from kit import BIN, DIR, child, control, outcome, play, refused, show, together, verdict
from run import free_ports

TASKS = [f"task-{i}" for i in range(32)]


def read(addr, task, times):
    link = http.client.HTTPConnection(addr, timeout=4)
    for _ in range(times):
        link.request(
            "POST", "/intentledger.v1.Ledger/GetTask", json.dumps({"task": task}), {"Content-Type": "application/json"}
        )
        reply = link.getresponse()
        if (body := reply.read()) and reply.status != 200:
            raise RuntimeError(body)


def reader(addr):
    def for_ever(task):
        while True:
            with contextlib.suppress(Exception):
                read(addr, task, 10**9)

    together(for_ever, TASKS)


def main():
    base = free_ports(4)
    a, b = (f"127.0.0.1:{base + i}" for i in (0, 2))
    for i, addr in enumerate((a, b)):
        argv = [BIN, "node", "--data", DIR / f"n{i}", "--name", f"n{i}", "--listen", addr, "--join", f"{a},{b}"]
        with open(DIR / f"n{i}.log", "w") as log:
            subprocess.Popen(argv, stderr=log)
    time.sleep(1)

    def cli(*args):
        return subprocess.run([BIN, *args, "--addr", a], capture_output=True, text=True, timeout=60)

    def unreadable():
        return {
            task: got
            for task, got in zip(TASKS, together(lambda task: read(a, task, 1), TASKS), strict=False)
            if refused(got)
        }

    control(cli("init", "--replicas", "1", "--partitions", "16").returncode == 0, "init failed")
    ledger = il.Ledger(a)
    for task in TASKS:
        ledger.run(task, "step", lambda _: "done")
    control(not unreadable(), "tasks could not be read before any move")
    readers = [child(reader, a) for _ in range(4)]
    time.sleep(2)
    for moves, node in enumerate(["n1", "n0"] * 3, 1):  # noqa: B007 (the verdict names the last move)
        control(cli("drain", node).returncode == 0, "drain failed")
        time.sleep(1)
        if unreadable():
            break
        cli("drain", node, "--undo")
    for process in readers:
        process.kill()
    time.sleep(15)
    stuck = unreadable()
    written = stuck and outcome(lambda: ledger.run(min(stuck), "next", lambda _: "written", patience=5))
    print(cli("status").stdout)
    verdict(
        not stuck,
        f"15 s after drain {moves}, {len(stuck)} of {len(TASKS)} tasks cannot be read: {set(map(show, stuck.values()))}."
        f" A write to one gave {show(written)}, and status exits with {cli('status').returncode}",
    )


play(main)
