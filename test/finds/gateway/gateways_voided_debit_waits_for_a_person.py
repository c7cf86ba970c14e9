"""A pending debit is voided through the gateway's `cancel`. Its check then finds it "canceled" (ended), or with --gone finds nothing.
Right: no money moved, nothing is listed, and the checks stop. With --control the debit is final before it is cancelled."""
# ruff: noqa: F403, F405, E731

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))

import time
from kit import *

debits, checks = {}, []


def bank(q):
    if q.method == "GET":
        checks.append(time.time())
        return (200, debits["d1"]) if "d1" in debits else (404, {})
    if q.method == "DELETE":
        debits.pop("d1", None) if "--gone" in sys.argv else debits["d1"].update(status="canceled")
        return 204, None
    debits["d1"] = {"id": "d1", "status": "succeeded" if CONTROL else "processing"}
    return (201 if CONTROL else 202), debits["d1"]


def scenario(lab):
    status = lambda s: [{"path": "status", "equals": s}]
    check = {
        "request": "GET /debits/by-key/{token}",
        "exists": [{"status": 200}],
        "absent": [{"status": 404}],
        "pending": status("processing"),
        "confirmed": status("succeeded"),
        "ended": status("canceled"),
    }
    route = {
        "purpose": "charge",
        "subject": "total",
        "amount": "{body.amount}",
        "decimals": 0,
        "currency": "eur",
        "token": "header.Idempotency-Key",
        "pending": [{"status": 202}],
        "check": check,
        "cancel": {"request": "DELETE /debits/{result.id}", "cancelled": [{"status": 204}]},
    }
    apis = {
        "bank": {
            "url": f"http://127.0.0.1:{api(bank)}",
            "late_call_bound": "2m",
            "pending_check": "1s",
            "routes": {"POST /debits": route},
        }
    }
    need(gateway := lab.gateway({"task": "trip", "apis": apis}), "the file was refused")
    print(ask(gateway.port, "POST", "/bank/debits", {"amount": 300}))
    print(ask(gateway.port, "DELETE", "/bank/debits/d1"))
    cancelled = time.time()
    time.sleep(10)
    shown = lab.command("task", "show", "trip")
    print(shown, "checks since:", sum(at > cancelled for at in checks))
    return "listed" * ("unproven" in str(shown).lower()) or "still checked" * (sum(at > cancelled for at in checks) > 1)


main(scenario)
