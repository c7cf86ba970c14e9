"""What the scripts of this folder share: three real nodes, a plain JSON client, and the exit codes."""

import argparse
import base64
import contextlib
import http.client
import json
import os
import random
import signal
import sys
import threading
import time
import traceback
import uuid
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[3] / "checks" / "blackbox"))
import lab

HOUR_MS = 3_600_000
TRANSIENT = ("no_answer", "unavailable", "resource_exhausted", "deadline_exceeded", "canceled")


class RigBroke(Exception):
    """A step that only sets the scene did not go as planned."""


def b64(data):
    return base64.b64encode(data).decode()


def new_id():
    return uuid.uuid4().hex[:16]


def why(answer):
    """None for a success, the reason of a refusal, and otherwise the error's code."""
    if "code" not in answer:
        return None
    return answer["message"].partition(":")[0] if answer["code"] == "failed_precondition" else answer["code"]


def state(claim):
    return claim["state"].removeprefix("CLAIM_STATE_")


class Api:
    """Answers are the JSON as it comes. An error has "code" and "message"."""

    def __init__(self, addrs):
        self.addrs, self.local = list(addrs), threading.local()

    def raw(self, method, body, at=None, timeout=20):
        addr, pool = at or random.choice(self.addrs), vars(self.local)
        conn = pool.pop(addr, None) or http.client.HTTPConnection(addr, timeout=timeout)
        try:
            if conn.sock:
                conn.sock.settimeout(timeout)
            conn.request(
                "POST",
                "/intentledger.v1." + (method if "/" in method else "Ledger/" + method),
                body,
                {"Content-Type": "application/json"},
            )
            text = conn.getresponse().read()
        except (OSError, http.client.HTTPException) as error:
            conn.close()
            return json.dumps({"code": "no_answer", "message": repr(error)}).encode()
        pool[addr] = conn
        return text

    def once(self, method, at=None, timeout=20, **fields):
        return json.loads(self.raw(method, json.dumps(fields).encode(), at, timeout + fields.get("wait_ms", 0) / 1000))

    def ask(self, method, patience=30, **fields):
        """Repeats the same request until its answer is definite, or patience has run out."""
        ends = time.monotonic() + patience
        while why(answer := self.once(method, **fields)) in TRANSIENT and time.monotonic() < ends:
            time.sleep(0.05)
        return answer

    def must(self, method, **fields):
        if why(answer := self.ask(method, **fields)):
            raise RigBroke(f"{method}: {answer['code']}: {answer['message'][:300]}")
        return answer

    def begin(self, task, step, **fields):
        return self.must("Begin", task=task, step=step, attempt_id=new_id(), **{"lease_ms": HOUR_MS, **fields})[
            "attempt"
        ]

    def claim(self, attempt, kind, subject="", provider="inn", span=None, **fields):
        intent = dict(kind=kind, subject=subject, **({"span": {"from": span[0], "to": span[1]}} if span else {}))
        return self.ask("Claim", attempt=attempt, claim_id=new_id(), intent=intent, provider=provider, **fields)

    def grant(self, attempt, kind, subject="", **fields):
        if not (answer := self.claim(attempt, kind, subject, **fields)).get("granted"):
            raise RigBroke(f"a claim was not granted: {str(answer)[:300]}")
        return answer["claim"]["token"]

    def book(self, attempt, kind, subject="", receipt=b"ok", **fields):
        token = self.grant(attempt, kind, subject, **fields)
        self.must("Commit", attempt=attempt, token=token, receipt=b64(receipt))
        return token

    def by_hand(self, task, token, outcome, **fields):
        finding = dict(task=task, token=token, outcome="OUTCOME_" + outcome, manual=True, note="by hand", **fields)
        return self.must("Settle", findings=[finding])["claims"][0]

    def standing(self, task, **how):
        """All the pages of GetStanding, as the manual says to read them."""
        effects, after = [], 0
        while True:
            page = self.must("GetStanding", task=task, after_seq=after, **how)
            effects += page.get("effects", [])
            if not (after := int(page.get("nextSeq", 0))):
                return effects


@contextlib.contextmanager
def cluster(partitions=3, flags=(), racks="abc", replicas=3, **how):
    """Yields the nodes and a client. The provider "inn" is set."""
    with lab.product() as binary, lab.Lab(binary, racks=racks, flags=flags, **how) as nodes:
        nodes.found(partitions=partitions, replicas=replicas)
        yield nodes, Api(nodes.addrs)


def main(doc, scenario):
    """`scenario(control)` returns (whether the bug showed, the verdict)."""
    parser = argparse.ArgumentParser(description=doc, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--control", action="store_true", help="leave the trigger out")
    control = parser.parse_args().control

    def stop(*_):
        raise RigBroke("out of time, or told to stop")

    signal.signal(signal.SIGTERM, stop)
    signal.signal(signal.SIGALRM, stop)
    signal.alarm(225)
    try:
        showed, verdict = scenario(control)
        code, line = int(showed), ("BUG: " if showed else "RIGHT: ") + verdict
    except (Exception, KeyboardInterrupt) as error:
        traceback.print_exc()
        code, line = 2, f"RIG BROKE: {error}"
    sys.stderr.flush()
    print(line, flush=True)
    os._exit(code)
