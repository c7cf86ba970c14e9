"""Load with closes and erasure, under faults of the store. Every answer is compared with a model of its task.

    python3 storm.py SEED SECONDS NODES PARTITIONS FAULT,FAULT,...

At the end each node leads in turn, and every task is read back. Then the files are searched for erased payloads.
The environment may give MEMORY, REPLICAS, FROM (an older program to begin with), and POWERFS (a FUSE program that drops unsynced writes, for the fault "trap")."""

import base64
import collections
import contextlib
import os
import random
import re
import shutil
import signal
import sys
import threading
import time
import zlib
from rig import Cluster, Refused, RigBroke, each, json, main, need, new_id, now, subprocess, within

seed, seconds, size, partitions = map(int, sys.argv[1:5])
rand, counts, problems, stop = random.Random(seed), collections.Counter(), [], threading.Event()
began, tasks = now(), []


def say(*words):
    print(time.strftime("%H:%M:%S"), *words, flush=True)


def problem(text):
    problems.append(text)
    if len(problems) < 30:
        say("PROBLEM", text)


class Task:
    def __init__(self, name):
        self.name, self.effects, self.due, self.gone = name, [], None, False


def payload(r, task):
    length = r.choices([20, 300, 3000, 20000, 200000], [50, 30, 15, 4, 0.5])[0]
    return r.randbytes(8) + f"MARK{task.name}.".encode() + r.randbytes(r.randrange(length))


def sums(claim):
    return claim["token"], *(zlib.crc32(base64.b64decode(claim.get(part, ""))) for part in ("request", "receipt"))


def verify(api, task):
    found = api.effects(task.name, 150)
    counts["reads"] += 1
    if found is None:
        if task.due is None or now() < task.due - 4:
            problem(f"{task.name} is a tombstone too early")
        task.gone = True
    elif task.gone:
        problem(f"{task.name} was a tombstone, and has {len(found)} effects again")
    elif [sums(claim) for claim in found] != task.effects:
        problem(f"{task.name} has {len(found)} effects that are not the {len(task.effects)} confirmed")


def work(api, number):
    r, own = random.Random(seed * 1000 + number), []
    while not stop.is_set():
        try:
            dice = r.random()
            if dice < 0.3 or not own:
                own.append(task := Task(f"t{number}x{len(own)}"))
                tasks.append(task)
            else:
                task = r.choice([r.choice(own), r.choice(own[-5:]), own[len(own) // 150 * 150]])
            if dice < 0.7 and task.due is None:
                request, receipt = payload(r, task), payload(r, task)
                claim = api.book(
                    task.name, f"s{len(task.effects)}", request=request, receipt=receipt, patience=150, amount=7
                )
                task.effects.append((claim["token"], zlib.crc32(request), zlib.crc32(receipt)))
                counts["commits"] += 1
                if int(claim["commitSeq"]) != len(task.effects):
                    problem(f"{task.name}: commit {len(task.effects)} has the number {claim['commitSeq']}")
            elif dice < 0.85 and task.due is None and task is not own[(len(own) - 1) // 150 * 150]:
                period = r.choice([1, 500, 5000, 15000])
                task.due = now() + period / 1000
                api.call("Review/CloseTask", {"task": task.name, "retention_ms": period}, 150)
                counts["closes"] += 1
            else:
                verify(api, task)
        except IndexError:
            pass
        except (Refused, RigBroke) as error:
            problem(f"{task.name}: {error}")
            own.remove(task), tasks.remove(task), own.append(Task(new_id()))


def spoil(node, pattern):
    paths = [path for path in node.data.glob(pattern) if path.is_file()]
    for path in rand.sample(paths, min(len(paths), rand.choice([1, 1, 3]))):
        with contextlib.suppress(OSError, ValueError):
            how, length = rand.choice(["remove", "cut", "flip", "run", "run"]), path.stat().st_size
            say(" ", how, node.name, path.name, length)
            if how == "remove":
                path.unlink()
            elif how == "cut":
                os.truncate(path, rand.randrange(length))
            else:
                with path.open("r+b") as file:
                    file.seek(at := rand.randrange(length))
                    file.write(rand.randbytes(1 if how == "flip" else min(300_000, length - at)))


def tell(c, command, *nodes, **fields):
    print(json.dumps(dict(cmd=command, disks=[node.name for node in nodes], **fields)), file=c.disks.stdin, flush=True)
    return json.loads(c.disks.stdout.readline())


@contextlib.contextmanager
def disks_that_lose_power(c):
    (mount := c.folder / "disks").mkdir()
    c.disks = subprocess.Popen(
        [os.environ["POWERFS"], mount, str(seed), *(n.name for n in c.nodes)], stdin=-1, stdout=-1, text=True
    )
    need(c.disks.stdout.readline(), "powerfs cannot mount")
    for node in c.nodes:
        node.data = mount / node.name / "data"
    try:
        yield
    finally:
        [node.kill() for node in c.nodes], c.disks.stdin.close(), c.disks.wait(20)


def trap(c, node):
    """At some call of the store's, the power goes, the process is killed, or the call fails."""
    match = rand.choice(
        [
            r"history.*blob$",
            r"history.*-[1-9]\d*\.blob",
            r"history.*parity",
            "MANIFEST",
            r"\.sst",
            "^(remove|unlink)",
            "^rename",
            "sync.*state",
            "state",
        ]
    )
    do, others = rand.choice(["cut", "cut", "cut", "kill", "eio", "enospc"]), [n for n in c.nodes if n is not node]
    others = others if do == "cut" and rand.random() < 0.4 else []
    if rand.random() < 0.25 and not others:
        node.kill(), shutil.rmtree(node.data), node.start(), time.sleep(0.3)
    [tell(c, "pid", n, pid=n.process.pid) for n in c.nodes]
    tell(
        c,
        "trap",
        node,
        trap=dict(match=match, do=do, n=rand.randint(1, 12), after=rand.random() < 0.5, also=[n.name for n in others]),
    )
    within(7, lambda: tell(c, "traps"))
    say(" ", do, len(others), fired := tell(c, "untrap"))
    tell(c, "pid", *c.nodes, pid=0)
    if fired:
        within(3, lambda: not node.alive())
        for n in [node, *others]:
            n.kill()
            if do == "cut":
                n.witness.unlink(missing_ok=True)
                tell(
                    c,
                    "boot",
                    n,
                    unit=4096,
                    keep=rand.choice([0, 0.5]),
                    names=rand.choice([0, 0.5, 1]),
                    sizes=rand.random() < 0.5,
                )
            n.start()


def fault(c, kind):
    node = rand.choice(c.nodes)
    say(kind, node.name, dict(counts))
    if kind == "kill":
        node.kill(), time.sleep(rand.random() * 3), node.start()
    elif kind == "trap":
        trap(c, node)
    elif kind == "term":
        node.stop(), node.start()
    elif kind == "all":
        [n.process.kill() for n in c.nodes], [n.kill() for n in c.nodes], [n.start() for n in c.nodes]
    elif kind == "pause":
        (
            node.process.send_signal(signal.SIGSTOP),
            time.sleep(rand.random() * 3),
            node.process.send_signal(signal.SIGCONT),
        )
    elif kind == "lead":
        c.cli("lead", rand.choice([node.name, node.name, "--anywhere"]), seconds=10)
    elif kind == "wipe":
        node.kill(), shutil.rmtree(node.data), node.start()
        for _ in range(rand.randrange(3)):
            time.sleep(rand.random() * 2)
            other = rand.choice(c.nodes)
            other.kill(), other.start()
    elif kind == "old":
        copy = node.data.with_suffix(".copy")
        node.kill()
        if copy.exists():
            shutil.rmtree(node.data), copy.rename(node.data)
        else:
            shutil.copytree(node.data, copy)
        node.start()
    elif kind == "away":  # For longer than --repair-after.
        how = rand.choice([signal.SIGSTOP, signal.SIGKILL])
        node.process.send_signal(how), time.sleep(4 + rand.random() * 3)
        node.process.send_signal(signal.SIGCONT) if how == signal.SIGSTOP else (node.kill(), node.start())
    elif kind == "remove":
        c.cli("remove", node.name, seconds=rand.random() * 2)
        other = rand.choice(c.nodes)
        other.kill(), other.start()
        at = rand.choice([n for n in c.nodes if n is not node])

        def listed():
            return [n["member"]["name"] for n in c.status(at).get("nodes", []) if not n["member"].get("removed")] or [
                node.name
            ]

        if not within(
            60, lambda: c.cli("remove", node.name, "--addr", at.addr, addr=False)[0] == 0 or node.name not in listed()
        ):
            problem(f"{node.name} cannot be removed: {c.cli('status')[1]}")
            return stop.set()
        node.kill(), shutil.rmtree(node.data), node.start()
    elif kind == "drain":
        c.cli("drain", node.name, seconds=rand.random() * 6)
        other = rand.choice(c.nodes)
        other.kill(), other.start()
        need(within(60, lambda: c.cli("drain", node.name, "--undo")[0] == 0), "no undo")
    elif kind in ("history", "table", "any", "log"):  # Only n0 is damaged, so that a sound copy always remains.
        node, stopped = c.nodes[0], rand.random() < 0.5
        stopped and node.kill()
        spoil(node, {"history": "state/history-*.blob", "table": "state/*.sst", "any": "state/*", "log": "log/*"}[kind])
        stopped and node.start()
        if rand.random() < 0.5:
            time.sleep(rand.random() * 2), node.kill(), node.start()
    time.sleep(rand.random() * 2)

    def settled():
        for n in c.nodes:
            if not n.alive():
                problem(
                    f"{n.name} exited with {n.process.returncode}: {[line[:300] for line in n.complaints() if not line.startswith('time=')][-60:][:3]}"
                )
                n.start(), time.sleep(2)
        return c.whole()

    if not within(90, settled):
        problem(f"not whole 90 s after {kind}: {[n.get('/readyz?whole') for n in c.nodes]}")
        print(c.cli("status")[1])
        stop.set()
    counts[kind] += 1


def run():
    with (
        Cluster(
            size,
            [
                "--erase-within",
                "20s",
                "--scrub-every",
                "20s",
                "--repair-after",
                "4s",
                "--memory",
                os.environ.get("MEMORY", "400MiB"),
            ],
        ) as c,
        contextlib.ExitStack() as more,
    ):
        say(c.folder, c.nodes[0].addr)
        if os.environ.get("POWERFS"):
            more.enter_context(disks_that_lose_power(c))
        for node in c.nodes if os.environ.get("FROM") else ():
            node.binary, node.later_flags, node.flags = os.environ["FROM"], node.flags, node.flags[:2] + node.flags[4:]
        api = c.create(partitions, int(os.environ.get("REPLICAS", 3)))
        workers = [threading.Thread(target=work, args=(api, n), daemon=True) for n in range(8)]
        [worker.start() for worker in workers]
        for node in c.nodes if os.environ.get("FROM") else ():
            time.sleep(15), node.stop()
            node.binary, node.flags = c.binary, node.later_flags
            node.start(), within(30, c.whole)
        within(20, lambda: c.cli("index", "on")[0] == 0), c.must("feed", "--keep", "1d")
        while now() < began + seconds and not stop.is_set():
            fault(c, rand.choice(sys.argv[5].split(",")))
        stop.set()
        [worker.join() for worker in workers]
        ended = now()
        for node in c.nodes:
            say("read back at", node.name, c.lead(node, 10))
            each(lambda task: verify(api, task), tasks, 6)
        time.sleep(max(0, ended + 50 - now()))
        gone = {task.name.encode() for task in tasks if task.due}
        for node in c.nodes:
            for path in node.data.rglob("*"):
                with contextlib.suppress(OSError):
                    if left := gone & set(re.findall(rb"MARK(t\d+x\d+)\.", path.read_bytes())):
                        problem(
                            f"{path} holds {len(left)} erased tasks, such as {min(left)}; owed {node.metric('erasure_owed_seconds')}"
                        )
        return problems, f"{len(problems)} problems; {dict(counts)}"


main(run)
