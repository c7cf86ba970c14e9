"""Kills a LangGraph worker after its booking, and has the retry choose another hotel at another provider.

make build && bin/intentledger dev --dir ledger-data &
python -m examples.langgraph.demo
"""

import subprocess

from examples.python.kill_and_retry import run_doomed_worker, trip, worker_command

WORKER = "examples.langgraph.agent"

if __name__ == "__main__":
    for mode in ("without", "with"):
        with trip(mode) as name:
            run_doomed_worker(WORKER, mode, name)
            subprocess.run(worker_command(WORKER, "Station", mode, name), check=True)
