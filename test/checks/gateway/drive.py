"""Runs agents that retry, reword and race against three gateways, which are killed and paused too."""

import http.client
import itertools
import json
import os
import random
import re
import signal
import subprocess
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import check
from relays import Relays
from shop import Shop

SECURED, FLAGS, PARTITIONS = True, [], 12
CONFIG = Path(__file__).with_name("apis.json")
# A mail in doubt holds up its task, so it comes last.
ROUTES = "/payouts", "/alerts", "/refunds", "/tickets", "/pulls", "/visits", "/rooms", "/mails"
TOOLS = "wire", "notify", "file"  # Every third job calls these over MCP instead.
judge, show = check.main, check.show


def options(parser):
    parser.add_argument("--agents", type=int, default=40)
    parser.add_argument("--relays", type=int, default=0, help="up to 3, which carry the gateways, and fail too")


def call_api(connection, verb, path, body, headers):
    connection.request(verb, "/shop" + path, body and json.dumps(body), headers)
    response = connection.getresponse()
    return response.getheader("Intentledger-Outcome"), response.status, json.loads(response.read() or "null")


def call_tool(connection, verb, name, arguments, headers):
    """Reads a tool's result as the outcome that a REST API's agent would get."""
    message = dict(jsonrpc="2.0", id=1, method="tools/call", params=dict(name=name, arguments=arguments))
    connection.request(verb, "/tools", json.dumps(message), headers | {"Accept": "application/json, text/event-stream"})
    response = connection.getresponse()
    body = response.read().decode()
    if response.status != 200 or not (result := json.loads(body.rpartition("data: ")[2] or "{}").get("result")):
        return "unknown", 504, dict(error=body)
    text = "\n".join(part["text"] for part in result["content"])
    record = (found := re.search(r'\{[^{}]*"id": ?\d+[^{}]*\}', text)) and json.loads(found[0])
    if text.startswith("Outcome unknown:"):
        return "unknown", 504, dict(error=text)
    if text.startswith("Not done:"):
        return "refused", 409 if record or "only assumed" in text else 503, dict(error="tool", stands=record, text=text)
    if result.get("isError"):
        return "declined", 402, dict(error=text)
    if "nobody knows" in text:
        return "assumed", 200, {}
    return "repeated" if "already made" in text else "done", 200, record or dict(text=text)


class Gateways:
    def __init__(self, cluster, relays, ports, note):
        self.relays = relays
        self.cluster, self.note, self.over = cluster, note, threading.Event()
        self.processes = {port: self.start(port) for port in ports}

    def start(self, port):
        flags = ["--config", CONFIG, "--listen", f"127.0.0.1:{port}"]
        return self.cluster.spawn([*self.relays.before_client(port // 3 % 3), self.cluster.binary, "gateway", *flags])

    def harass(self):
        """A pause outlasts a lease, and stays within the shop's late-call bound."""
        while not self.over.wait(random.uniform(1, 5)):
            port, process = random.choice(list(self.processes.items()))
            number = random.choice([signal.SIGKILL, signal.SIGKILL, signal.SIGTERM, signal.SIGSTOP])
            self.note(k="gateway", port=port, signal=number.name, exited=process.poll())
            process.send_signal(number)
            if number == signal.SIGSTOP:
                time.sleep(random.uniform(1, 8))
                process.send_signal(signal.SIGCONT)
            else:
                process.wait()
                self.processes[port] = self.start(port)

    def send(self, job, verb, path, body=None, last=False):
        """One request at any gateway. It returns the outcome and the answer's body."""
        attempt, outcome, status, answer = uuid.uuid4().hex, "broken", 0, None
        port = random.choice(list(self.processes))
        self.note(k="sent", attempt=attempt, port=port, job=job, verb=verb, route=path, body=body, last=last)
        connection = http.client.HTTPConnection("127.0.0.1", port)
        connection.timeout = 30 if last or random.random() < 0.95 else random.uniform(0.01, 0.3)
        try:
            headers = {"X-Job": job, "X-Try": attempt, "Content-Type": "application/json"}
            outcome, status, answer = (call_tool if path in TOOLS else call_api)(connection, verb, path, body, headers)
        except ConnectionRefusedError:
            outcome, status = "refused", 503
        except (OSError, http.client.HTTPException):
            pass
        connection.close()
        self.note(k="answer", attempt=attempt, outcome=outcome, status=status, answer=answer)
        return outcome, status, answer

    def insist(self, *request, tries=3, **how):
        for _ in range(tries):
            outcome, status, answer = self.send(*request, **how)
            if outcome not in ("broken", "unknown") and status < 500:
                break
            time.sleep(random.uniform(0, 0.5))
        return outcome, answer


def work(gateways, job, dice, last=False):
    """One delivery of a job. It may word each request anew."""
    fixed = random.Random(job)
    for route in ROUTES if int(job.split("-")[1]) % 3 else TOOLS:
        body = dict(subject="case", text=0 if last else dice.choice([0, 0, 0, 1]), branch=job + route)
        if route in TOOLS:  # No header reaches an MCP server.
            body |= dict(job=job)
        if route == "/visits":  # Neighbouring jobs want the same fitter.
            body |= dict(subject=f"fitter-{int(job.split('-')[1]) // 4}", day=f"2031-05-0{fixed.randint(1, 2)}")
        if route == "/rooms":  # And the same room, which the shop gives to one.
            body = dict(subject="case", text=body["text"], guest=job, room=str(int(job.split("-")[1]) // 2))
        if route == "/refunds":  # The text is its key, and the sale has room for only one.
            body |= dict(cents=60, paid=100)
        outcome, answer = gateways.insist(job, "POST", route, body, last=last, tries=8 if last else 3)
        if route == "/visits" and outcome in ("done", "repeated") and not last and dice.random() < 0.2:
            gateways.insist(job, "DELETE", f"/visits/{answer['id']}")


def record(cluster, faults, args, folder):
    with open(folder / "record.jsonl", "w") as out:
        lock, numbers, jobs = threading.Lock(), itertools.count(), []

        def note(**event):
            with lock:
                if not out.closed:
                    print(json.dumps(event | {"t": time.monotonic()}), file=out)

        shop = Shop(cluster.base + 49, note)
        threading.Thread(target=shop.serve_forever, daemon=True).start()
        os.environ["SHOP"] = f"http://127.0.0.1:{cluster.base + 49}"
        os.environ["INTENTLEDGER_ADDR"] = ",".join(cluster.addrs)
        if cluster.certs:
            os.environ.update(INTENTLEDGER_CA=str(cluster.certs / "ca.crt"), INTENTLEDGER_KEY=cluster.key)
        subprocess.run(
            [cluster.binary, "gateway", "--config", CONFIG, "--check"], check=True, stdout=subprocess.DEVNULL
        )
        relays = Relays(cluster, args.relays)
        gateways = Gateways(cluster, relays, [int(cluster.addr(15 - n).split(":")[1]) for n in range(3)], note)

        def agent(number):
            dice = random.Random(f"{args.seed}.{number}")
            while not gateways.over.is_set():
                if not jobs or dice.random() < 0.4:
                    jobs.append(f"job-{next(numbers)}")
                work(gateways, dice.choice(jobs[-dice.choice([1, 5, 60]) :]), dice)

        faults.note = note
        with ThreadPoolExecutor(args.agents + 1) as pool:
            running = [pool.submit(gateways.harass), *(pool.submit(agent, n) for n in range(args.agents))]
            try:
                faults.play(args.seconds)
            finally:
                gateways.over.set()
            for thread in running:
                thread.result()
        relays.calm()
        shop.fails = False
        faults.finish()
        time.sleep(20)  # The shop's late-call bound
        waiting, cursor, api = [], None, cluster.api()
        while (page := api.call("Review/ListWaiting", cursor=cursor)) is not None:
            waiting += [(one.claim.task, one.claim.provider) for one in page.claims]
            if not (cursor := page.next_cursor):
                break
        note(k="listed", claims=waiting)
        with ThreadPoolExecutor(args.agents) as pool:
            list(pool.map(lambda job: work(gateways, job, random, last=True), set(jobs) - set(dict(waiting))))
