"""Runs the examples, and the code in the docs."""

import os
import re
import subprocess
import sys
import venv

import pytest
from conftest import ROOT


def run(*command, cwd=ROOT):
    ran = subprocess.run(command, cwd=cwd, capture_output=True, text=True, timeout=110)
    assert ran.returncode == 0, ran.stdout + ran.stderr
    return ran.stdout


def check_page(page, python, folder):
    """A page's Python blocks are one program, and its text blocks are what that prints."""
    blocks = re.findall(r"^```(\w+)\n(.*?)^```$", (ROOT / page).read_text(), re.S | re.M)
    code, output = ("".join(text for kind, text in blocks if kind == wanted) for wanted in ("python", "text"))
    assert code and output
    (folder / "page.py").write_text(code)
    assert run(python, "page.py", cwd=folder) == output


@pytest.mark.parametrize(
    "page",
    [
        "README.md",
        "sdk/python/README.md",
        "docs/sdk.md",
        "docs/frameworks.md",
        "docs/trips.md",
        "docs/first-agent.md",
        "docs/plain-effects.md",
    ],
)
def test_page(page, tmp_path):
    check_page(page, sys.executable, tmp_path)


def test_the_stripe_guide_defines_its_tool(monkeypatch):
    monkeypatch.setenv("STRIPE_KEY", "sk_test_unused")  # Nothing is sent.
    (code,) = re.findall(r"^```python\n(.*?)^```$", (ROOT / "docs/stripe.md").read_text(), re.S | re.M)
    assert (
        run(sys.executable, "-c", code + "import inspect; print(inspect.signature(authorize))") == "(customer, card)\n"
    )


def test_the_guide_shows_all_of_its_example():
    shown = "".join(re.findall(r"^```python\n(.*?)^```$", (ROOT / "docs/trips.md").read_text(), re.S | re.M))
    _docstring, *code = filter(None, (ROOT / "examples/python/trip.py").read_text().splitlines())
    assert list(filter(None, shown.splitlines())) == code


@pytest.mark.parametrize("framework", ["langgraph", "temporal"])
def test_a_killed_worker_books_twice_without_the_ledger_and_once_with_it(framework):
    assert run(sys.executable, "-m", f"examples.{framework}.demo").splitlines()[-2:] == [
        "without the ledger: 2 booked (Harbour, Station)",
        "with the ledger: 1 booked (Harbour)",
    ]


@pytest.mark.parametrize("demo", ["openai_agents.demo", "pydantic_ai.demo", "langgraph.approval", "temporal.approval"])
def test_a_killed_worker_s_retry_pauses_and_pays_for_the_one_booking(demo):
    assert re.findall(r"^.*: booked .*$", run(sys.executable, "-m", f"examples.{demo}"), re.M) == [
        "killed after its booking: booked ['Harbour'], charged []",
        "the retry chose the Station, and paused: booked ['Harbour'], charged []",
        "approved: booked ['Harbour'], charged [36000]",
    ]


@pytest.mark.skipif(not os.environ.get("TEST_INSTALLS"), reason="downloads packages; set TEST_INSTALLS=1")
@pytest.mark.parametrize("source", ["wheel", "git"])
def test_a_fresh_install_runs_the_readme(source, tmp_path):
    package = f"git+{ROOT.as_uri()}#subdirectory=sdk/python"
    if source == "wheel":
        run(sys.executable, "-m", "build", "--no-isolation", "--outdir", tmp_path, "sdk/python")
        (package,) = tmp_path.glob("*.whl")
    venv.create(tmp_path / "env")
    python, pins = tmp_path / "env/bin/python", ROOT / "sdk/python/requirements-dev.txt"
    run(sys.executable, "-m", "pip", "--python", python, "install", "-q", "-c", pins, package, cwd=tmp_path)
    check_page("sdk/python/README.md", python, tmp_path)
