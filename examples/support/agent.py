"""python agent.py BASE_URL ORDER CASE SEED. The model is scripted, and each seed makes other choices."""

import json
import sys
import urllib.request
from typing import Any


def post(url: str, body: dict[str, Any]) -> Any:
    request = urllib.request.Request(url, json.dumps(body).encode(), {"Content-Type": "application/json"})
    with urllib.request.urlopen(request, timeout=60) as reply:
        return json.load(reply)


def handle(base: str, order: str, case: str, seed: int) -> None:
    about = {"order": order, "case": case}
    refund = post(f"{base}/payments/refunds", {**about, "cents": 1000 + seed % 9 * 500})
    ticket = post(f"{base}/desk/tickets", {**about, "title": f"Damaged parcel, wording {seed}"})
    post(f"{base}/desk/sandboxes", {**about, "region": ["eu-1", "us-1", "ap-1"][seed % 3]})
    text = f"Refunded {refund['cents']}; see ticket {ticket['id']} (wording {seed})"
    post(f"{base}/mail/send", {**about, "to": "customer@example.com", "text": text})
    print(text)


if __name__ == "__main__":
    handle(sys.argv[1], sys.argv[2], sys.argv[3], int(sys.argv[4]))
