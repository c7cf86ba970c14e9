"""The Python SDK with its Stripe provider. It takes one order on each line, and answers on one."""

import json
import os
import sys

import stripe

import intentledger as il
from intentledger.stripe import Stripe

port, name, observing = sys.argv[1], sys.argv[2], sys.argv[3] == "observe"
stripe.enable_telemetry = False
cards = Stripe(stripe.StripeClient("sk_test_mock", base_addresses={"api": f"http://127.0.0.1:{port}"}), name)
inn = il.Provider(
    name + "-inn", check=il.checks.fencing(lambda claim: "room"), cancel=lambda claim: il.Finding("cancelled")
)
ledger = il.Ledger()
for provider in cards.provider, inn:
    ledger.set_provider(provider)
    if not observing:
        ledger.serve(provider)
if observing:
    ledger = il.Ledger(observe_only=True)
ROOM, PAYMENT = il.Intent("lodging"), il.Intent("payment")


def act(attempt, purpose, for_room=False, **terms):
    if purpose == "cancel":
        return attempt.cancel(terms["token"]).state
    if purpose == "book":
        made = attempt.perform(ROOM, lambda grant: grant.token and "room", provider=inn, purpose=purpose, **terms)
    else:
        made = attempt.perform(
            PAYMENT,
            cards.send,
            provider=cards.provider,
            purpose=purpose,
            **terms,
            **({"needs": [ROOM]} if for_room else {}),
        )
    return {"token": made.token, "receipt": made.receipt}


for order in map(json.loads, sys.stdin):
    try:
        if "body" in order:
            answer = {"ok": cards.webhook(ledger, order["body"], order["signature"], "whsec_mock")}
        else:
            answer = {
                "ok": ledger.run(
                    order["task"],
                    order["step"],
                    lambda a: [act(a, **call) for call in order["calls"]],
                    patience=order["patience"],
                )
            }
    except Exception as error:
        answer = {"error": f"{type(error).__name__}: {error}"}
    print(json.dumps(answer), flush=True)
os._exit(0)
