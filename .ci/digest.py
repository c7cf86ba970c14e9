"""Prints a short digest of failed parts' logs: their first failed tests, and the first lines of each.

Usage: digest.py PART.log...

The examples below are its tests, which `python3 -m doctest` runs.
"""

import re
import sys
from dataclasses import dataclass
from pathlib import Path

# Viewers of a failed run may keep only its last 2,000 characters.
MOST_CHARS = 1800
MOST_FAILURES_OF_A_PART = 4

GO_TEST_SPEAKS = re.compile(r"=== (?:RUN|CONT|NAME) +(\S+)")
GO_TEST_FAILS = re.compile(r"\s*--- FAIL: (\S+)")
GO_PACKAGE_FAILS = re.compile(r"FAIL\t(?:intentledger/)?(\S+)\s*(\[.*\])?")
GO_CRASHES = re.compile(r"panic: |fatal error: ")
GO_TEST_FRAME = re.compile(r"\.(Test\w+)|^\t\t(Test\S+) \(")
NODE_ERROR = re.compile(r"\s+\w*Error\b")
# Go's compiler and linter, pytest, Node, the simulator, the planted bugs, and the parts of .ci/released.
OTHER_FAILS = re.compile(
    r"\S+\.go:\d+:\d+: |(FAILED|ERROR) \S+\.py|\s*✖ (?!failing tests)|seed \d+ fails|MISSED |BROKEN |== \S+ FAILED"
)


@dataclass
class Failure:
    name: str
    detail: str = ""


def failures(log: str) -> list[Failure]:
    r"""Finds what failed in a log. One with nothing that is known gives its last lines.

    >>> def show(log):
    ...     for failure in failures(log):
    ...         print(f"{failure.name}|{failure.detail}")
    >>> show("--- FAIL: TestA (9s)\n    --- FAIL: TestA/b (3s)\n        a_test.go:4: late\nFAIL\tintentledger/x\t9s")
    TestA/b|a_test.go:4: late
    in x|
    >>> show("=== RUN   TestA\n    a_test.go:4: wrong\n=== RUN   TestB\n    b_test.go:1: fine\n--- FAIL: TestA (0s)")
    TestA|a_test.go:4: wrong
    >>> show("panic: test timed out\n\trunning tests:\n\t\tTestA/b (9m)\n\ngoroutine 1:\nx.TestA()\nFAIL\tx\t9s")
    TestA/b TestA|panic: test timed out
    in x|
    >>> show("FAILED tests/test_a.py::test_b - assert 1 == 2\n✖ books once (3ms)\n✖ failing tests:\n✖ books once (3ms)")
    FAILED tests/test_a.py::test_b|assert 1 == 2
    ✖ books once (3ms)|
    >>> show("✖ books once (3ms)\n✖ failing tests:\n✖ books once (3ms)\n  Error: the disk is full")
    ✖ books once (3ms)|Error: the disk is full
    >>> show("one\ntwo\nthree\nfour")
    it ends|two three four
    """
    lines = log.splitlines()
    said = lines_by_go_test(lines)
    failed = [match[1] for line in lines if (match := GO_TEST_FAILS.match(line))]
    found: list[Failure] = []
    for at, line in enumerate(lines):
        if match := GO_TEST_FAILS.match(line):
            test = match[1]
            if not any(other.startswith(test + "/") for other in failed):
                found.append(Failure(test, " ".join(said.get(test, [])[:3])))
        elif match := GO_PACKAGE_FAILS.match(line):
            found.append(Failure("in " + match[1], match[2] or ""))
        elif GO_CRASHES.match(line):
            found.append(Failure(crashed_tests(lines[at : at + 40]), line))
        elif OTHER_FAILS.match(line):
            name, *detail = re.split(r" - |: ", line.strip(), maxsplit=1)
            found.append(Failure(name, "".join(detail)))
        elif NODE_ERROR.match(line) and at > 0 and "✖" in lines[at - 1]:
            found = [failure for failure in found[:-1] if failure != found[-1]] + [
                Failure(found[-1].name, line.strip())
            ]
    once = [failure for at, failure in enumerate(found) if failure not in found[:at]]
    return once or [Failure("it ends", " ".join(lines[-3:]))]


def lines_by_go_test(lines: list[str]) -> dict[str, list[str]]:
    """A test's lines follow its verdict, or with -v its name."""
    said: dict[str, list[str]] = {}
    speaker = ""
    for line in lines:
        if match := GO_TEST_FAILS.match(line) or GO_TEST_SPEAKS.match(line):
            speaker = match[1]
        elif line.startswith(" "):
            said.setdefault(speaker, []).append(line.strip())
        else:
            speaker = ""
    return said


def crashed_tests(trace: list[str]) -> str:
    names = [match[1] or match[2] for line in trace if (match := GO_TEST_FRAME.search(line))]
    return " ".join(dict.fromkeys(names)) or "a crash"


def first_few(found: list[Failure]) -> list[Failure]:
    """Many failures mostly have one cause, and their names would leave no room for it.

    >>> [failure.name for failure in first_few([Failure(name) for name in "abcdef"])]
    ['a', 'b', 'c', 'd', 'and 2 more']
    """
    left_out = len(found) - MOST_FAILURES_OF_A_PART
    return found[:MOST_FAILURES_OF_A_PART] + ([Failure(f"and {left_out} more")] if left_out > 0 else [])


def digest(parts: dict[str, list[Failure]], most_chars: int) -> str:
    """Names are never cut. The details share the room that is left.

    >>> print(digest({"tests": [Failure("TestA", "a" * 99), Failure("TestB", "b" * 99), Failure("in x")]}, 50))
    == tests
    TestA: aaaaaaaaaa
    TestB: bbbbbbbbbb
    in x
    """
    rows = [row for part, found in parts.items() for row in [Failure(f"== {part}"), *first_few(found)]]
    room = most_chars - sum(len(row.name) + len("\n") for row in rows)
    share = room // max(sum(1 for row in rows if row.detail), 1) - len(": ")
    return "\n".join(f"{row.name}: {row.detail[:share]}" if row.detail and share > 0 else row.name for row in rows)


if __name__ == "__main__":
    logs = [Path(path) for path in sys.argv[1:]]
    print(digest({log.stem: failures(log.read_text(errors="replace")) for log in logs}, MOST_CHARS))
