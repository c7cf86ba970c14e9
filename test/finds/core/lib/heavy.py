"""Runs run.py with payloads of 20 kB in its trips, and with the wide ones past 4 MiB, so that the rules read facts without their payloads.

The padding is taken off each answer before it is recorded. A payload that has lost any of it fails the run."""

import base64
import json
import re
import sys
import uuid

import load
import run

PADDING = b"~" * 20_000
plain_ask, plain_widen, plain_run = load.Client.ask, load.Client.widen, load.Trip.run


def mapped(message, change):
    def payload(found):
        return f'"{found[1]}": "{base64.b64encode(change(base64.b64decode(found[2]))).decode()}"'

    return json.loads(re.sub('"(request|receipt)": "([^"]+)"', payload, json.dumps(message)))


def unpadded(payload):
    assert payload.endswith(PADDING) or payload == b"seat", payload[:100]
    return payload.removesuffix(PADDING)


def ask(client, method, fields):
    if not vars(client).get("pads"):
        return plain_ask(client, method, fields)
    answer, copies = plain_ask(client, method, mapped(fields, lambda text: text + PADDING * (text != b"seat")))
    return mapped(answer, unpadded), copies


def widen(client, task, provider, seats):
    attempt = client.ask("Begin", dict(task=task, step="notes", attempt_id="1", lease_ms=3_600_000))[0]["attempt"]
    decisions = [dict(key=uuid.uuid4().hex, value="eHh4" * 300_000) for _ in range(5)]
    client.ask("Finish", dict(attempt=attempt, decisions=decisions))
    plain_widen(client, task, provider, seats)


def play(trip, seats):
    trip.client.pads = True
    return plain_run(trip, seats)


if __name__ == "__main__":
    load.Client.ask, load.Client.widen, load.Trip.run = ask, widen, play
    sys.exit(run.main())
