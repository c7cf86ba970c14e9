"""Runs load.go over JSON, gRPC and the stream, beside erasure, the scrub, the index and a backup, while nodes come and go."""

import os
import subprocess
from pathlib import Path

import check
import doctor
import lab
import story

SECURED, PARTITIONS = False, 8
FLAGS = ["--repair-after", "6s", "--erase-within", "20s", "--scrub-every", "1m"]
FOLLOWS_MEMBERS = True
HERE = Path(__file__).resolve().parent


def options(parser):
    parser.add_argument("--shape", default="", help="flags for load.go")
    parser.add_argument("--rereads", type=int, default=1, help="how many nodes restart for a reading of every task")


def record(cluster, faults, args, folder):
    program = lab.built(cluster.binary, "wire-load", HERE / "load.go", HERE / "wire.go")

    def publish(**_):
        (folder / "addrs.new").write_text(" ".join(cluster.addrs))
        os.replace(folder / "addrs.new", folder / "addrs")

    publish()
    faults.note = publish
    flags = ["--addrs", folder / "addrs", "--out", folder, "--seconds", str(args.seconds), "--seed", str(args.seed)]
    pipes = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    cluster.children.append(load := subprocess.Popen([program, *flags, *args.shape.split()], **pipes))

    def order(line):
        print(line, file=load.stdin, flush=True)
        answer = load.stdout.readline().strip()
        lab.check(not answer.startswith("no answer"), answer)
        if not answer:
            raise OSError("the load failed")
        return answer

    load.stdout.readline()
    backup = cluster.spawn(
        [cluster.binary, "backup", "--addr", ",".join(cluster.addrs), "--to", cluster.folder / "backup", "--follow"]
    )
    faults.play(args.seconds - 3)
    print(order("calm"), flush=True)
    backup.terminate()
    order("first")  # From the leaders' memory, then from other replicas, and last from the disks.
    for node in faults.dice.sample(cluster.nodes, args.rereads):
        cluster.stop(node)
        cluster.start(node)
        faults.await_whole()
        order("after-" + node.name)
    faults.finish()
    order("restarted")


def judge(folder):
    return check.main(folder) or doctor.main(folder)


show = story.tell
