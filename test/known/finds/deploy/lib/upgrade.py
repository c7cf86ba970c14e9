"""A roll from the second release, and a worker's poll."""

import signal
import subprocess

from .rig import CACHE, until


def source(commit):
    home = CACHE / commit
    if not (home / "ready").exists():
        home.mkdir(parents=True, exist_ok=True)
        archive = subprocess.run(["git", "archive", commit], capture_output=True, check=True).stdout
        subprocess.run(["tar", "-x", "-C", home], input=archive, check=True)
        (home / "ready").touch()
    return home


def release(commit="d979f05"):
    binary = source(commit) / "intentledger"
    if not binary.exists():
        subprocess.run(["go", "build", "-o", binary, "./cmd/intentledger"], cwd=binary.parent, check=True)
    return binary


def swap(c, node, binary, by=signal.SIGTERM):
    """One turn of the rolling restart."""
    c.stop(node, by=by)
    node.binary = binary
    c.start(node)
    c.whole(at=node)


def await_level(c, level=2):
    for n in c.nodes:
        until(lambda: c.call("Admin/Status", at=n).get("level", 0) >= level, f"level {level}")


def roll(c, binary):
    for n in c.nodes:
        swap(c, n, binary)
    await_level(c)
    c.binary = binary


def chore(c, provider, kind):
    def poll():
        return next(
            (
                job
                for job in c.call("PollChores", provider=provider, waitMs=1000).get("chores", [])
                if job["kind"] == f"CHORE_KIND_{kind}"
            ),
            None,
        )

    return until(poll, f"a chore at {provider}", 20, 0)
