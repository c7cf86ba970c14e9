#!/usr/bin/env python3
"""A Python tool books at a lookup provider, and never reads its token. The provider acts, and then its gateway answers
504, or its reply is cut short, or the worker's SIGTERM handler exits while it waits.

Right: a search's miss frees nothing, so the retry does not book again. In the control the connection just closes."""

import os
import signal
import sys
import time
import urllib.request
import uuid
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from threading import Thread

from lib.rig import CONTROL, main
from lib.worker import connect

import intentledger as il

FAULTS = "504", "cut", "sigterm"


class Gateway(BaseHTTPRequestHandler):
    def do_POST(self):
        shop, trip = self.server.shop, self.path[1:]
        shop.act({"trip": trip, "purpose": "book", "amount": 200, "token": uuid.uuid4().hex})
        fault = trip if len(shop.made(trip, "book")) == 1 else None
        if fault and CONTROL:
            return
        if fault == "sigterm":
            os.kill(os.getpid(), signal.SIGTERM)
            time.sleep(1)
            return
        self.send_response(504 if fault == "504" else 200)
        self.send_header("Content-Length", "6")
        self.end_headers()
        self.wfile.write(b"boo" if fault == "cut" else b"booked")

    def log_message(self, *_):
        pass


def scenario(rig):
    ledger, gateway = connect(), ThreadingHTTPServer(("127.0.0.1", rig.spare_port), Gateway)
    gateway.shop = rig.shop
    Thread(target=gateway.serve_forever, daemon=True).start()

    def run(trip, patience):
        def fly(_):
            return urllib.request.urlopen(f"http://127.0.0.1:{rig.spare_port}/{trip}", b"", 20).read().decode()

        def work(attempt):
            attempt.perform(
                il.Intent("flight"), fly, provider="air", request="seat", purpose="book", amount=200, currency="usd"
            )

        try:
            ledger.run(trip, "fly", work, patience=patience)
        except (il.LedgerError, SystemExit) as error:
            print(f"  {trip}: {error!r:.200}")

    usual = signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))
    for trip in FAULTS:
        run(trip, 1)
    signal.signal(signal.SIGTERM, usual)
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda trip: run(trip, 20), FAULTS))
    twice = [trip for trip in FAULTS if len(rig.shop.standing(trip, "book")) > 1]
    return "; ".join(f"{trip}: two seats stand, and {len(rig.listed(trip))} are listed" for trip in twice)


main(scenario)
