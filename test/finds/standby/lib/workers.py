"""One long-lived worker for each SDK of the checkout."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

from pair import new_id

HERE = Path(__file__).resolve().parent


def programs(lab):
    cache, checkout = Path(os.environ.get("FINDS_CACHE") or lab.dir) / "standby-sdks", Path.cwd()

    def run(*argv, cwd=checkout):
        subprocess.run([str(a) for a in argv], cwd=cwd, check=True, stdout=subprocess.DEVNULL)

    if not (cache / "ready").exists():
        shutil.rmtree(cache, ignore_errors=True)
        cache.mkdir(parents=True)
        run("go", "build", "-o", cache / "worker", HERE / "worker.go")
        run(sys.executable, "-m", "venv", cache / "venv")
        shutil.copytree(checkout / "sdk/python", cache / "python", ignore=shutil.ignore_patterns(".venv"))
        run(cache / "venv/bin/pip", "install", "-q", cache / "python")
        shutil.copytree(
            checkout / "sdk/typescript", cache / "ts", ignore=shutil.ignore_patterns("node_modules", "dist")
        )
        run("npm", "ci", "--ignore-scripts", "--no-audit", "--no-fund", "--loglevel=error", cwd=cache / "ts")
        run("npm", "run", "prepare", cwd=cache / "ts")
        shutil.copy(HERE / "worker.mjs", cache / "ts")
        (cache / "ready").touch()
    return {
        "Go": [cache / "worker"],
        "Python": [cache / "venv/bin/python", HERE / "worker.py"],
        "TypeScript": ["node", cache / "ts/worker.mjs"],
    }


class Workers:
    def __init__(self, lab, built, addrs):
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
        self.all = {name: lab.spawn([*argv, addrs], f"worker-{name}", **pipes) for name, argv in built.items()}

    def step(self):
        """Has each run a step, and returns the errors of those that failed."""
        for process in self.all.values():
            print(new_id(), file=process.stdin, flush=True)
        said = {name: process.stdout.readline().strip() for name, process in self.all.items()}
        if not all(said.values()):
            raise RuntimeError(f"a worker has died: {said}")
        return {name: line for name, line in said.items() if line != "ok"}

    def must_step(self):
        if failed := self.step():
            raise RuntimeError(f"workers fail too early: {failed}")
