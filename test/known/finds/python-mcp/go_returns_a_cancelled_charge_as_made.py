"""Go: a charge has cancel-on-loss, and its room ends during its call.

Right, as in Python: the call fails. In the control the room stays."""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "lib"))
import rig


def scenario():
    with rig.Cluster():
        argv = ["go", "run", Path(__file__).parent / "lib/agent/main.go", "loss", *sys.argv[1:]]
        done = subprocess.run(argv, capture_output=True, text=True, check=False)
        rig.need(done.returncode == 0, done.stderr)
        return done.stdout[:300]


rig.main(scenario)
