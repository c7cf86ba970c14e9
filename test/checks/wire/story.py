"""Prints one task of a record."""

import re
import zlib

import check


def tell(folder, name):
    ops = check.read(f"{folder}/{zlib.crc32(name.encode()) % 16:02}.jsonl")[name]
    snap = [op for op in ops if op["m"] == "Snap"][-1]
    lines = [
        (
            e["at_ms"],
            f"#{e['id']} {e.get('step', '')}/{e.get('epoch', '')} {e['text'].split(', in trace')[0]} "
            + " ".join(
                f"{k}={e['claim'][k]}"
                for k in ("amount", "loose_ends", "accounts", "exclusive")
                if k in e.get("claim", ())
            )
            + " "
            + e.get("claim", {}).get("intent", {}).get("subject", "")
            + " "
            + e.get("claim", {}).get("part", {}).get("sale", ""),
        )
        for e in check.joined(snap, "history", "events")
    ]
    lines += [
        (
            op["s"] // 1000,
            "    PROVIDER "
            + " ".join(str(op[k]) for k in ("m", "token", "sale", "purpose", "amount", "fee", "ended") if k in op),
        )
        for op in ops
        if op["m"] in ("Made", "Undone", "Failed")
    ]
    lines += [
        (
            check.HIGH,
            f"open: {c['token']} {c['state']} {c.get('loose_ends')} {c['intent']} {c.get('accounts')} {c.get('amount')}",
        )
        for c in snap["task"][0].get("open", ())
    ]
    for at, line in sorted(lines, key=lambda line: line[0]):
        print(at % 1000000, re.sub(r"\b([A-Z2-7]{5})[A-Z2-7]{15}\b", r"\1", line))
