"""Go: a retry starts its room's replacement, a balance 5 ms later, and its repeated deposit after 20 ms.

Right: all three are made. In the control the balance starts after a second."""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "lib"))
import rig


def scenario():
    with rig.Cluster():
        argv = ["go", "run", Path(__file__).parent / "lib/agent/main.go", "balance", *sys.argv[1:]]
        done = subprocess.run(argv, capture_output=True, text=True, check=False)
        rig.need(done.returncode == 0, done.stderr)
        return done.stdout[:300]


rig.main(scenario)
