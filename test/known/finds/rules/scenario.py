"""Plays NAME.txt on the ledger's rules, in the language of their scenario tests.

Right: the last answer matches the pattern in the file's `# Right:` line."""

import re
import subprocess
import sys
import tempfile
from pathlib import Path

scenario = Path(__file__).with_name(f"{sys.argv[1]}.txt").read_text()
(right,) = re.findall(r"^# Right: (.*)", scenario, re.MULTILINE)
with tempfile.TemporaryDirectory() as folder:
    player, played = f"{folder}/player", Path(folder, "testdata/scenarios/played.txt")
    played.parent.mkdir(parents=True)
    played.write_text(scenario + "----\n")
    if subprocess.call(["go", "test", "-c", "-o", player, "./internal/server/ledger"]):
        sys.exit(2)
    if subprocess.call([player, "-test.run", "^TestScenarios$", "-rewrite"], cwd=folder):
        sys.exit(2)
    answers = played.read_text().partition("----\n")[2].strip()
print(answers)
sys.exit(0 if re.match(right, answers.splitlines()[-1]) else 1)
