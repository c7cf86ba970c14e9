"""With one replica, the directory's newest copy is from the middle of its move to a node that is removed and gone.

That moment is too short to catch on real nodes, so this runs the simulator's scenario.

Right: the directory elects after --restored, and every partition is held. Wrong: it has no leader for 40 s."""

import subprocess
import sys

TEST = "TestADirectoryThatWasMovingToANodeThatIsGoneElects"

command = ["go", "test", "-count=1", "-v", "./internal/rigs/sim", "-run", f"^{TEST}$", "-open-bugs"]
done = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, check=False)
if f"--- PASS: {TEST}" in done.stdout:
    print("RIGHT")
    sys.exit(0)
if "it is not so that every group serves" in done.stdout:
    print("BUG: the directory had no leader for 40 s")
    sys.exit(1)
print(done.stdout, "BROKEN RIG")
sys.exit(2)
