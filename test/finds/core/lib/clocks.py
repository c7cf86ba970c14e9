"""Runs this folder's run.py, or that of ../record, while one node at a time has a wrong clock. It needs `cc`.

python3 test/finds/core/lib/clocks.py core|record [the flags of that run.py]"""

import mmap
import random
import runpy
import struct
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

FINDS = Path(__file__).resolve().parents[2]
sys.path.insert(0, str(FINDS.parent / "checks" / "blackbox"))
import lab

ERRORS = 0.3, 3, 8, 90, 3600, 86400, 40 * 86400


def main(scratch):
    subprocess.run(
        ["cc", "-O2", "-shared", "-fPIC", "-o", scratch / "clock.so", FINDS / "leads/lib/clock_shim.c"], check=True
    )
    dials, jumps, plain_start = {}, [], lab.Lab.start

    def start(self, *nodes, wrapper=(), **how):
        for node in nodes or self.nodes:
            dial = scratch / node.name
            if node.name not in dials:
                dial.write_bytes(bytes(16))
                with dial.open("r+b") as file:
                    dials[node.name] = mmap.mmap(file.fileno(), 16)
            shim = "env", f"LD_PRELOAD={scratch}/clock.so", f"CLOCK_DIAL={dial}"
            plain_start(self, node, wrapper=[*wrapper, *shim], **how)

    def jump():
        time.sleep(15)
        while True:
            dial = random.choice(list(dials.values()))
            jumps.append(random.choice(ERRORS) * random.choice([1, -1]))
            dial[:8] = struct.pack("q", int(jumps[-1] * 1e9))
            time.sleep(random.uniform(1, 12))
            dial[:8] = bytes(8)
            time.sleep(random.uniform(2, 5))

    lab.Lab.start = start
    threading.Thread(target=jump, daemon=True).start()
    rig = FINDS / sys.argv.pop(1) / "lib"
    sys.path.insert(0, str(rig))
    try:
        runpy.run_path(str(rig / "run.py"), run_name="__main__")
    finally:
        print("wrong clocks:", len(jumps))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        main(Path(folder))
