"""Importing this restarts the script under a Python that has the SDK's packages."""

import fcntl
import hashlib
import os
import subprocess
import sys
import tempfile
from pathlib import Path

LIB = Path(__file__).resolve().parent
ROOT = LIB.parents[3]
CACHE = Path(os.environ.get("FINDS_CACHE", tempfile.gettempdir()))


def _python() -> str:
    wanted = ROOT / "sdk/python/requirements-dev.txt"
    venv = CACHE / f"clients-{hashlib.sha256(wanted.read_bytes()).hexdigest()[:12]}"
    with open(f"{venv}.lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not (venv / "ready").exists():
            subprocess.run([sys.executable, "-m", "venv", "--clear", venv], check=True)
            subprocess.run([venv / "bin/pip", "-q", "install", "-r", wanted], check=True)
            (venv / "ready").touch()
    return str(venv / "bin/python")


if "CLIENTS_READY" not in os.environ:
    env = {name: value for name, value in os.environ.items() if not name.startswith("INTENTLEDGER_")}
    paths = os.pathsep.join(str(ROOT / folder) for folder in ("sdk/python/src", "test/checks/blackbox", "."))
    env |= {"CLIENTS_READY": "1", "PYTHONPATH": paths, "PYTHONDONTWRITEBYTECODE": "1", "no_proxy": "127.0.0.1"}
    env |= {"OPENAI_AGENTS_DISABLE_TRACING": "1", "LANGSMITH_TRACING": "false", "PYDANTIC_AI_NO_BANNER": "1"}
    try:
        python, script = os.environ.get("FINDS_PYTHON") or _python(), os.path.abspath(sys.argv[0])
        os.chdir(ROOT)
        os.execve(python, [python, "-u", script, *sys.argv[1:]], env)
    except (OSError, subprocess.CalledProcessError) as error:
        print(f"RIG BROKE: {error!r}")
        sys.exit(2)
