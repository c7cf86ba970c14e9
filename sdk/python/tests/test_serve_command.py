"""`python -m intentledger serve`."""

import subprocess
import sys

import pytest

import intentledger as il

COMMAND = [sys.executable, "-m", "intentledger", "serve"]
MODULE = """
import intentledger as il

async def find(claim):
    return "found"

hotel = il.Provider({name!r}, check=il.checks.lookup(find))
text = "no provider"
"""


@pytest.fixture
def folder(tmp_path, task):
    (tmp_path / "shops.py").write_text(MODULE.format(name=task))
    return tmp_path


@pytest.mark.parametrize("name", ["shops", "shops:hotel"])
def test_it_checks_a_call_while_no_worker_is_up(ledger, task, folder, name):
    def time_out(grant):
        raise TimeoutError(grant.token)

    with subprocess.Popen([*COMMAND, "--set", name], cwd=folder, stdout=subprocess.PIPE, text=True) as command:
        try:
            assert command.stdout.readline() == f"serving {task}\n"
            assert (
                ledger.begin(task, "book")
                .perform(il.Intent("lodging"), time_out, provider=task, request="a room")
                .receipt
                == "found"
            )
        finally:
            command.terminate()
    assert command.returncode == 0


@pytest.mark.parametrize(("name", "cause"), [("shop", "cannot import"), ("shops:text", "is no Provider")])
def test_it_names_what_is_wrong(folder, name, cause):
    ran = subprocess.run([*COMMAND, name], cwd=folder, capture_output=True, text=True)
    assert ran.returncode == 1 and cause in ran.stderr and "Traceback" not in ran.stderr
