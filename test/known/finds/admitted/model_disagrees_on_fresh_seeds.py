"""The brute-force model and the ledger answer some seeded trips differently. journal/model.md lists the differences.

Right: they agree. Each difference may be the model's mistake or the ledger's."""

import subprocess
import sys

SEEDS = [7021513, 7016330, 7031063, 7035946, 7053222, 7064766, 7080422, 7087278]


def disagrees(seed: int) -> bool:
    run = subprocess.run(
        ["go", "test", "./test/model", "-first", str(seed), "-seeds", "1"], capture_output=True, text=True
    )
    return str(seed) in run.stdout and run.returncode != 0


differing = [seed for seed in SEEDS if disagrees(seed)]
print(f"BUG: they disagree on the seeds {differing}" if differing else "OK")
sys.exit(1 if differing else 0)
