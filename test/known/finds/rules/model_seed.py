"""Runs one seed of test/model. Right: the ledger and the model agree."""

import subprocess
import sys

command = ["go", "test", "./test/model", "-first", sys.argv[1], "-seeds", "1"]
run = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=False)
print(run.stdout)
sys.exit(1 if "shrinks to" in run.stdout else 2 if run.returncode else 0)
