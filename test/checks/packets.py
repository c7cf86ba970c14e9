"""Drops packets on the loopback interface of the rig's private network namespace."""

import contextlib
import itertools
import json
import subprocess
from collections.abc import Iterator

numbers = itertools.count()
dropped = 0  # By all rules so far


def nft(*words: str, script: str | None = None) -> str:
    return subprocess.run(["nft", *words], input=script, stdout=subprocess.PIPE, text=True, check=True).stdout


def ports(*addrs: str) -> str:
    return "{" + ",".join(addr.rpartition(":")[2] for addr in addrs) + "}"


def to_and_from(*addrs: str) -> list[str]:
    return [f"tcp {end} {ports(*addrs)}" for end in ("dport", "sport")]


@contextlib.contextmanager
def dropping(matches: list[str], percent: int = 100, group: int | None = None) -> Iterator[None]:
    """With `group`, only on connections that a process of that group uses. No sender is told."""
    global dropped
    table = f"inet rig{next(numbers)}"
    whose = f"ct mark {group}" if group else ""
    lines = [f"add table {table}"]
    lines += [f"add chain {table} by_{hook} {{ type filter hook {hook} priority 0; }}" for hook in ("input", "output")]
    lines += [f"add rule {table} by_output meta skgid {group} ct mark set {group}"] * bool(group)
    chance = f"numgen random mod 100 <= {percent - 1}"
    lines += [f"add rule {table} by_input {whose} {match} {chance} counter drop" for match in matches]
    nft("-f", "-", script="\n".join(lines))
    try:
        yield
    finally:
        rules = [item["rule"] for item in json.loads(nft("-j", f"list table {table}"))["nftables"] if "rule" in item]
        dropped += sum(part["counter"]["packets"] for rule in rules for part in rule["expr"] if "counter" in part)
        nft(f"delete table {table}")
