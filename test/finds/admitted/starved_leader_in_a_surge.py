"""100,000 callers with leases of 2 s load three nodes. One node runs a tenth of the time, and is stopped after 5 s.

Right: nobody is fenced, and another namespace waits under 500 ms. This is the case `stop-starved` of bench/stalls."""

import subprocess
import sys

done = subprocess.run(
    ["go", "run", "./bench/stalls", "-pin=false", "stop-starved"],
    capture_output=True,
    text=True,
    timeout=170,
)
print(done.stdout + done.stderr)
shows = "the worst wait is over" in done.stdout or "healthy attempts" in done.stdout
sys.exit(0 if done.returncode == 0 else 1 if shows else 2)
