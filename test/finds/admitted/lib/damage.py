"""Earlier releases, and damage to stopped nodes' folders."""

import fcntl
import os
import subprocess
import tempfile
from pathlib import Path

from .rig import Api, Refused, check, fleet, harness

FIRST = "001f5b8"  # The first release.
CACHE = Path(os.environ.get("FINDS_CACHE") or tempfile.gettempdir())
SAVE_SECONDS = 4  # After this long, a stop puts a write into a table of the state.


def release(commit: str) -> Path:
    """Its source, from the repository's history, with its program in bin/."""
    folder = CACHE / f"admitted-{commit}"
    folder.mkdir(parents=True, exist_ok=True)
    with open(f"{folder}.lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not (folder / "bin/intentledger").exists():
            source = subprocess.run(["git", "archive", commit], check=True, capture_output=True).stdout
            subprocess.run(["tar", "-x", "-C", folder], input=source, check=True)
            subprocess.run(
                ["go", "build", "-buildvcs=false", "-o", "bin/", "./cmd/intentledger"], cwd=folder, check=True
            )
    return folder


def readable(api: Api, task: str) -> bool:
    try:
        return bool(api.once("ListEffects", task=task, timeout=2).effects)
    except Refused:
        return False


def state_files(node: harness.Msg, pattern: str) -> list[Path]:
    return sorted(Path(node.data, "state").glob(pattern))


def lose_record(node: harness.Msg, request: bytes) -> None:
    """Spoils a stopped node's stored copy of a large request, and the parity that could mend it."""
    piece = request[len(request) // 2 :][:16]
    holders = [path for path in state_files(node, "*.blob") if piece in path.read_bytes()]
    check(holders, f"no file of {node.name} holds the request")
    for path in holders:
        fleet.flip(path, path.read_bytes().index(piece))
        for parity in state_files(node, f"{path.stem}*.parity"):
            parity.unlink()


def flip_in_keys(node: harness.Msg, within_keys: bytes, place: float) -> None:
    """Flips one bit in the table that has those bytes most often: at the first of them for 0, and the last for 1."""
    table = max(state_files(node, "*.sst"), key=lambda path: path.read_bytes().count(within_keys))
    parts = table.read_bytes().split(within_keys)
    check(len(parts) > 100, f"no table of {node.name} holds many of the keys")
    fleet.flip(table, len(within_keys.join(parts[: int(place * (len(parts) - 2)) + 1])))
