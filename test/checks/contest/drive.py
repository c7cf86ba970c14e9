"""Runs test/promises, which searches for an order of each task's requests that explains every answer."""

import os
import re
import signal
import subprocess

import lab

SECURED, FLAGS, PARTITIONS = True, [], 12


def options(parser):
    parser.add_argument("--tasks", default="8", help="under way at once")


def record(cluster, faults, args, folder):
    program = lab.built(cluster.binary, "promises", "./test/promises")
    secrets = dict(INTENTLEDGER_CA=str(cluster.certs / "ca.crt"), INTENTLEDGER_KEY=cluster.key) if cluster.certs else {}
    flags = ["--addr", ",".join(cluster.addrs), "--seed", str(args.seed), "--tasks", args.tasks, "--duration", "45m"]
    with open(folder / "promises.out", "w") as out:
        load = subprocess.Popen(
            [program, *flags, "--history", folder / "record.jsonl"], stdout=out, env=os.environ | secrets
        )
    cluster.children.append(load)
    faults.play(args.seconds)
    faults.finish()
    load.send_signal(signal.SIGINT)
    load.wait(400)


def judge(folder):
    """It leaves out the requests that cannot have landed, which is stricter, and quicker."""
    with open(folder / "record.jsonl") as every, open(folder / "fewer.jsonl", "w") as kept:
        kept.writelines(line for line in every if not lab.NEVER_LANDED.search(line))
    return subprocess.run(["go", "run", "./test/promises", "--check", folder / "fewer.jsonl"]).returncode


def show(folder, task):
    with open(folder / "record.jsonl") as lines:
        print(*(line for line in lines if re.search(re.escape(task) + r"\b", line)), sep="")
