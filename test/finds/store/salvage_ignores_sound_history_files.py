"""`salvage` drops tasks whose histories lie whole, with their names and checksums, in every folder that it is given.

On each of three nodes, the middle half of the largest Pebble table is zeroed. No history file is touched.
The partition cannot serve, so the folders are salvaged and restored.
With --single there is one replica, so one damaged file is enough. --control damages nothing."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "lib"))
from rig import CONTROL, Cluster, Node, Refused, RigBroke, contextlib, each, main, need, subprocess, time, within

TASKS = [f"trip-{n}" for n in range(200)]
NODES = 1 if "--single" in sys.argv else 3


def receipt(task):
    return f"room of {task};".encode()


def granted_again(api, task):
    with contextlib.suppress(Refused, RigBroke):
        return bool(api.book(task, "again", subject="s", request=b"another hotel"))
    return False


def run():
    with Cluster(NODES, ["--erase-within", "20s"]) as first, Cluster() as second:
        subprocess.run(
            ["go", "build", "-o", first.folder / "fill", Path(__file__).parent / "lib" / "fill.go"], check=True
        )
        api = first.create(partitions=1, replicas=NODES)
        each(lambda task: api.book(task, receipt=receipt(task)), TASKS)
        for turn in range(9):  # Each stop flushes a table, and Pebble then compacts them.
            subprocess.run(
                [first.folder / "fill", ",".join(api.addrs), f"other-{turn}", "2500", "4"], check=True, timeout=60
            )
            time.sleep(2)
            each(Node.stop, first.nodes)
            each(Node.start, first.nodes)
        # A round of erasure empties the log, as 512 MiB of later writes would.
        api.call("Review/CloseTask", {"task": "other-0-1", "retention_ms": 1})

        def in_logs():
            return [
                name for node in first.nodes for name in node.files_with(receipt(TASKS[0])) if name.startswith("log")
            ]

        need(within(60, lambda: not in_logs(), 1), "the logs were not emptied")
        time.sleep(3)
        each(Node.stop, first.nodes)
        for node in [] if CONTROL else first.nodes:
            table = max((node.data / "state").glob("*.sst"), key=lambda path: path.stat().st_size)
            size = table.stat().st_size
            print(
                f"{node.name}: {table.name} has {size} bytes, and its parity {Path(f'{table}.parity').stat().st_size}"
            )
            with table.open("r+b") as file:
                file.seek(size // 4)
                file.write(bytes(size // 2))
        on_disk = [b"".join(path.read_bytes() for path in node.histories()) for node in first.nodes]
        need(all(receipt(task) in files for task in TASKS for files in on_disk), "a history file lacks a receipt")

        code, said = first.cli(
            "salvage", "--to", first.folder / "salvaged", *(node.data for node in first.nodes), addr=False
        )
        print(f"salvage exited with {code}:", said[-900:])
        second.meet()
        second.must("restore", "--from", first.folder / "salvaged", "--unsigned")
        second.must("release-hold", "--accept-data-loss")
        lost = [task for task, effects in zip(TASKS, each(second.api.effects, TASKS), strict=False) if not effects]
        again = sum(each(lambda task: granted_again(second.api, task), lost))
        return (
            lost,
            f"{len(lost)} of {len(TASKS)} bookings that every folder's history files hold are gone, and {again} slots were granted again",
        )


main(run)
