"""examples/travel, through its own crash run."""

import shutil
import subprocess
import sys

import pytest
from conftest import ROOT


def has_postgres():
    if not shutil.which("pg_config"):
        return False
    return shutil.which("initdb", path=subprocess.check_output(["pg_config", "--bindir"], text=True).strip())


@pytest.mark.skipif(not has_postgres(), reason="needs PostgreSQL")
@pytest.mark.timeout(540)
def test_no_trip_is_wrong_after_kills_and_freezes():
    command = [sys.executable, "-m", "examples.travel.crash_run", "30"]
    ran = subprocess.run(command, cwd=ROOT, capture_output=True, text=True)
    assert (ran.returncode, ran.stdout.splitlines()[-1:]) == (0, ["0 wrong"]), ran.stdout + ran.stderr
