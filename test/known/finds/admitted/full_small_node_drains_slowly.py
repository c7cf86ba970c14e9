"""Attempts fill three nodes of 256 MiB, built without cgo as releases are. Each then claims 4 KB and finishes.

Right: all have finished within 15 s. Wrong: they take longer. This is the case `full` of bench/stalls."""

import os
import subprocess
import sys

done = subprocess.run(
    ["go", "run", "./bench/stalls", "-pin=false", "full"],
    env=os.environ | {"CGO_ENABLED": "0"},
    capture_output=True,
    text=True,
    timeout=170,
)
print(done.stdout + done.stderr)
sys.exit(0 if done.returncode == 0 else 1 if "the time is over" in done.stdout else 2)
