"""Runs a load against a cluster whose nodes fail, and judges the record. It exits with 1 if a promise was broken, and with 2 if the rig broke."""

import argparse
import collections
import importlib
import json
import re
import shutil
import signal
import sys
import tempfile
import traceback
from pathlib import Path
from types import ModuleType

HERE = Path(__file__).resolve().parent
sys.path.append(str(HERE / "blackbox"))
import lab
import packets
from faults import Faults
from machines import FILE_SYSTEMS, Machines

LOADS = sorted(path.parent.name for path in HERE.glob("*/drive.py"))


def arguments() -> tuple[ModuleType, argparse.Namespace]:
    """A load is a folder whose drive.py has SECURED, FLAGS, PARTITIONS, options(), record(), judge() and show()."""
    if len(sys.argv) < 2 or sys.argv[1] not in LOADS:
        print(f"usage: test/checks/run {'|'.join(LOADS)} [--help]", file=sys.stderr)
        sys.exit(2)
    sys.path.insert(0, str(HERE / sys.argv[1]))
    load = importlib.import_module("drive")
    parser = argparse.ArgumentParser(f"test/checks/run {sys.argv[1]}", description=load.__doc__)
    add = parser.add_argument
    add("--seed", type=int, default=1, help="picks the faults and the tasks, but not the timing")
    add("--seconds", type=int, default=300, help="of faults")
    add("--faults", help=f"none, or some of {', '.join(Faults.KINDS + Faults.OF_MEMBERS + Faults.ON_REQUEST)}")
    add("--witness", action="store_true", help="gives each node a lasting witness on a second drive")
    add("--fs", choices=FILE_SYSTEMS, default="ext4", help="of the data folders")
    add("--racks", default="abc", help="a letter for each node")
    add("--replicas", type=int, default=3)
    add("--partitions", type=int, default=load.PARTITIONS)
    add("--secured", action=argparse.BooleanOptionalAction, default=load.SECURED, help="with TLS and keys")
    add("--shards", default="1", help="of each node; with one, and no witness, the kernel makes the log's writes")
    add("--flags", default="", help="for each node")
    add("--wrapper", default="", help="goes before each node's command, and must keep its process id")
    add("--keep", type=Path, metavar="DIR", help="for the record and the logs")
    add("--judge", type=Path, metavar="DIR", help="judges a record that was kept, with no cluster")
    add("--show", metavar="TASK", help="with --judge, prints one task")
    load.options(parser)
    return load, parser.parse_args(sys.argv[2:])


def kinds_of(load: ModuleType, chosen: str | None) -> list[str]:
    if chosen:
        return [] if chosen == "none" else chosen.split(",")
    return Faults.KINDS + Faults.OF_MEMBERS * hasattr(load, "FOLLOWS_MEMBERS")


def record(load: ModuleType, args: argparse.Namespace, binary: Path, folder: Path) -> list[str]:
    """Returns what the nodes were seen to do wrong."""
    lab.built(binary, "disk", "./test/checks/disk")
    flags, wrong = ["--shards", args.shards, *load.FLAGS, *args.flags.split()], []
    with Machines(binary, args.racks, flags, args.secured, args.witness, args.wrapper.split(), args.fs) as cluster:
        faults = Faults(cluster, args.seed, kinds_of(load, args.faults), args.replicas)
        for node in cluster.nodes if hasattr(load, "first_program") else ():
            node.binary = load.first_program(args)
        try:
            cluster.found(args.partitions, args.replicas)
            load.record(cluster, faults, args, folder)
            cluster.expect_alive()
        except lab.harness.Broken as error:
            wrong.append(f"{error}, after {faults.struck[-1:]}")
            (folder / "status.txt").write_text(cluster.cli("status", "--addr", ",".join(cluster.addrs))[1])
        finally:
            (folder / "faults.json").write_text(json.dumps(faults.struck, indent=0))
            for log in cluster.folder.glob("*log"):
                shutil.copy(log, folder)
        for node in cluster.everyone:
            said = cluster.said(node, ever=True)
            wrong += [f"{node.name}: {line[:300]}" for line in said if re.match("panic|fatal error", line)]
        others = (cluster.folder / "log").read_text(errors="replace").splitlines()
        wrong += [f"a client or relay: {line[:300]}" for line in others if re.match("panic|fatal error", line)]
        print("faults:", dict(collections.Counter(fault["name"] for fault in faults.struck)))
        print("power cuts dropped", cluster.lost_sectors, "sectors, and the network", packets.dropped, "packets")
    return wrong


def main() -> int:
    load, args = arguments()
    if args.judge:
        return load.show(args.judge, args.show) or 0 if args.show else load.judge(args.judge)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    folder = args.keep or Path(tempfile.mkdtemp(prefix="record-"))
    folder.mkdir(parents=True, exist_ok=True)
    print("The record and the logs go to", folder)
    with lab.product() as binary:
        wrong = record(load, args, binary, folder)
    signal.signal(signal.SIGTERM, signal.SIG_DFL)  # A judge's pool ends its processes with it.
    for line in wrong:
        print("BROKEN:", line)
    return 1 if wrong else load.judge(folder)


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception:
        traceback.print_exc()
        sys.exit(2)
