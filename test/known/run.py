#!/usr/bin/env python3
"""Runs the tests of the open bugs, which are expected to fail, and reports those that pass.

It ends within 20 minutes, and exits with 0 whatever the tests find. Run it from the root of the checkout."""

import argparse
import contextlib
import os
import queue
import shlex
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

HERE = Path(__file__).resolve().parent
SECONDS_IN_ALL = 1160
SECONDS_TO_CLEAN_UP = 20
CORES_FOR_A_TEST = 2
OUTCOMES = {0: "PASSES", 1: "fails as expected"}


def expected_failures() -> dict[str, list[str]]:
    """Each test's command, by its bug's id."""
    rows = (shlex.split(line, comments=True) for line in (HERE / "expected-failures.txt").read_text().splitlines())
    return {row[0]: command(*row) for row in rows if row}


def command(name: str, path: str, *flags: str) -> list[str]:
    if path.endswith(".py"):
        return [sys.executable, str(HERE.parent / path), *flags]
    return ["go", "test", "-tags", "known", "-count=1", "-run", f"^TestKnown{name}", path]


def port_ranges() -> list[str]:
    """One range for each test that may run at a time."""
    low, high = map(int, os.environ.get("BLACKBOX_PORTS", "10000-29999").split("-"))
    count = max(1, len(os.sched_getaffinity(0)) // CORES_FOR_A_TEST)
    width = (high + 1 - low) // count
    return [f"{low + n * width}-{low + (n + 1) * width - 1}" for n in range(count)]


def run(argv: list[str], env: dict[str, str], log: Path, seconds: float) -> str:
    if seconds <= 0:
        return "had no time"
    with log.open("w") as out:
        test = subprocess.Popen(argv, env=env, stdin=subprocess.DEVNULL, stdout=out, stderr=out, start_new_session=True)
    try:
        return OUTCOMES.get(test.wait(seconds), "could not judge")
    except subprocess.TimeoutExpired:
        test.terminate()
        with contextlib.suppress(subprocess.TimeoutExpired):
            test.wait(SECONDS_TO_CLEAN_UP)
        return "had no time"
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(test.pid, signal.SIGKILL)


def main() -> None:
    tests, end = expected_failures(), time.monotonic() + SECONDS_IN_ALL
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("ids", nargs="*", metavar="ID", help="as in the README's known issues; default: all")
    parser.add_argument("--logs", type=Path, help="keep each test's output in this folder")
    args = parser.parse_args()
    if unknown := [name for name in args.ids if name not in tests]:
        parser.error(f"expected-failures.txt has no {', '.join(unknown)}")

    with tempfile.TemporaryDirectory(prefix="known-", ignore_cleanup_errors=True) as scratch:
        logs = args.logs or Path(scratch)
        logs.mkdir(parents=True, exist_ok=True)
        subprocess.run(["go", "build", "-o", f"{scratch}/built/", "./cmd/..."], check=True)
        env = os.environ | {"TMPDIR": scratch, "FINDS_CACHE": scratch, "BLACKBOX_BUILT": f"{scratch}/built"}
        env |= {"FINDS_BIN": f"{scratch}/built", "PYTHONDONTWRITEBYTECODE": "1"}
        free: queue.Queue[str] = queue.Queue()
        for ports in port_ranges():
            free.put(ports)

        def run_and_report(name: str) -> str:
            ports, log, began = free.get(), logs / f"{name}.log", time.monotonic()
            argv = [f"{scratch}/built" if word == "BIN" else word for word in tests[name]]
            outcome = run(argv, env | {"BLACKBOX_PORTS": ports, "CASES_PORTS": ports}, log, end - began)
            free.put(ports)
            said = log.read_text(errors="replace").strip().rpartition("\n")[2] if log.exists() else ""
            print(f"{name} {outcome} ({time.monotonic() - began:.0f} s): {said[:160]}", flush=True)
            return outcome

        with ThreadPoolExecutor(free.qsize()) as pool:
            names = args.ids or list(tests)
            outcomes = dict(zip(names, pool.map(run_and_report, names), strict=True))

    print("Known issues:", "; ".join(f"{outcome}: {n}" for outcome, n in Counter(outcomes.values()).most_common()))
    if passing := [name for name, outcome in outcomes.items() if outcome == OUTCOMES[0]]:
        print("These passed. Some bugs show only by chance; take the others off the list:", *passing)


if __name__ == "__main__":
    main()
