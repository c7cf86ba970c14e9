"""Takes Stripe's webhooks. If one raises, Stripe gets an error and sends it again."""

import os
from collections.abc import Callable
from typing import Any
from wsgiref.simple_server import make_server

from .providers import cards, ledger


def app(request: dict[str, Any], respond: Callable[..., Any]) -> list[bytes]:
    body = request["wsgi.input"].read(int(request["CONTENT_LENGTH"]))
    cards.webhook(ledger, body, request["HTTP_STRIPE_SIGNATURE"], os.environ["STRIPE_WEBHOOK_SECRET"])
    respond("200 OK", [])
    return []


make_server("127.0.0.1", int(os.environ["WEBHOOK_PORT"]), app).serve_forever()
