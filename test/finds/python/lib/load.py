#!/usr/bin/env python3
"""Trips through every Python front end, while workers and nodes are killed and paused. The shop's books are the judge.

python3 lib/load.py [SECONDS [SEED]]"""

import asyncio
import json
import os
import random
import signal
import sys
import threading
import time
from collections import Counter

from desk import (
    FOLDER,
    PAYMENT,
    ROOM,
    Failed,
    Worker,
    books,
    die,
    il,
    listed,
    main,
    paid,
    protect,
    sell,
    spawn,
    sql,
    worker,
)  # isort: skip

import graphs
from langchain.agents import create_agent
from langchain.agents.middleware import HumanInTheLoopMiddleware
from langgraph.types import Command
from runs import OpenAI, Pydantic

NUMBERS = [int(word) for word in sys.argv[1:] if word.isdigit()]
SECONDS, SEED = (NUMBERS + [60, 1][len(NUMBERS) :])[:2]
PRICES = {"Harbour": 300, "Quay": 350, "Station": 450, "Palace": 900}
STEP = {"lease": 1.0, "patience": 15}
luck = random.SystemRandom()


def mishap():
    if (roll := luck.random()) < 0.07:
        die()
    elif roll < 0.09:
        if os.fork() == 0:
            time.sleep(2.5)
            os.kill(os.getppid(), signal.SIGCONT)
            os._exit(0)
        os.kill(os.getpid(), signal.SIGSTOP)
    elif roll < 0.17:
        threading.Timer(luck.random() * 0.05, die).start()


def send(grant, what):
    mishap()
    if luck.random() < 0.05 and grant.purpose != "refund":  # A declined refund shows P210.
        raise il.Declined("not now")
    receipt = sell(grant, what)
    mishap()
    if luck.random() < 0.05:
        raise TimeoutError("the reply was lost")
    return receipt


@protect(intent=ROOM, purpose="book", amount=lambda hotel: PRICES[hotel], if_differs="keep_or_swap")
def book(grant, hotel: str) -> str:
    """Book."""
    return send(grant, hotel)


@protect(intent=PAYMENT, purpose="hold", amount=1000)
def hold(grant) -> str:
    """Hold."""
    return send(grant, "card")


@protect(intent=PAYMENT, purpose="capture", needs=[ROOM], amount=il.total, releases_rest=True)
def capture(grant) -> str:
    """Capture."""
    return send(grant, "card")


@protect(intent=PAYMENT, purpose="charge", needs=[ROOM], amount=il.total, if_differs="replace")
def pay(grant) -> str:
    """Charge."""
    return send(grant, "card")


@protect(intent=PAYMENT, purpose="refund", key=lambda case: case, amount=lambda cents: cents)
def refund(grant, case: str, cents: int) -> str:
    """Refund."""
    return send(grant, "card")


TOOLS = {tool.__name__: tool for tool in (book, hold, capture, pay, refund)}


def calls_of(kind, argument):
    room = ("book", {"hotel": luck.choice(list(PRICES))})
    return {
        "held": [("hold", {}), room, ("capture", {})],
        "paid": [room, ("pay", {})],
        "room": [room],
        "pay": [("pay", {})],
        "refund": [("refund", argument)],
        "refund-and-move": [("refund", argument), room, ("pay", {})],
    }[kind]


def turns_of(kind, argument, whole):
    """The model's choice is made anew for each message. It ends by repeating each call alone."""
    count = len(calls_of(kind, argument))
    singly = [lambda _, at=at: [calls_of(kind, argument)[at]] for at in range(count)]
    return [*([lambda _: calls_of(kind, argument)] if whole else []), *singly, "Done."]


def drive(front, task, step, kind, argument, rng, log):
    """Delivers one job until it ends, and says how."""
    options = STEP | {"requires": [ROOM] if kind == "room" else [PAYMENT], "leave_unfounded": kind == "room"}
    asks, turns = rng.random() < 0.5, turns_of(kind, argument, rng.random() < 0.6)
    approved, saved, thread = [capture, pay, refund] if asks else [], None, 0

    def plain(approval):
        def work(attempt):
            for tool, arguments in calls_of(kind, argument):
                if TOOLS[tool] in approved and not approval:
                    attempt.pause("desk")
                TOOLS[tool](**arguments)
            return "Done."

        try:
            if front == "one-call" and len(calls := calls_of(kind, argument)) == 1:
                return "done", il.Ledger().step(task, step, **options).call(TOOLS[calls[0][0]], **calls[0][1])
            if front == "async":
                job = il.AsyncLedger().run(
                    task,
                    step,
                    lambda _: asyncio.to_thread(lambda: work(il.Attempt.current())),
                    approval=approval,
                    **options,
                )
                return "done", asyncio.run(job)
            return "done", il.Ledger().run(task, step, work, approval=approval, **options)
        except il.Paused as pause:
            return "paused", pause.approval

    def graph(asked):
        name = f"{task}-{step}-{thread}"
        middleware = [HumanInTheLoopMiddleware({tool.__name__: True for tool in approved})] if asks else []
        agent = create_agent(
            graphs.Model(turns=turns), list(TOOLS.values()), middleware=middleware, checkpointer=graphs.saver(name)
        )
        config = {"configurable": {"thread_id": name}}
        given = None if agent.get_state(config).values else graphs.ASK
        if asked:
            given = Command(
                resume={id: {"decisions": [{"type": "approve"}] * len(q["action_requests"])} for id, q in asked.items()}
            )
        run = graphs.run_graph(il.Ledger(), agent, given, config, task=task, step=step, **options)
        return ("paused", {i.id: i.value for i in run.interrupts}) if run.interrupts else ("done", run.result)

    for _ in range(60):
        if front in (OpenAI, Pydantic):
            got = front.deliver(
                lambda: front.agent(turns, list(TOOLS.values()), approved), task, saved, step=step, **options
            )
        else:
            got = worker(graph if front == "graph" else plain, saved)
        end = got.kind if isinstance(got, Failed) else got[0]
        log.append(
            (step, kind, getattr(front, "__name__", front), end, got.text[:170] if isinstance(got, Failed) else "")
        )
        if end in ("done", "Undone"):
            return end
        if end == "paused":
            saved = got[1]
        elif end not in ("Killed", "Fenced", "Busy", "Unavailable", "Unresolved"):
            saved, thread = None, thread + 1
    return "stuck"


def trip(task, rng):
    log, wrong, refunds = [], [], {}
    fronts = ["sync", "async", "one-call", "graph", OpenAI, Pydantic]

    def job(step, kind, argument=None):
        own = []
        return drive(luck.choice(fronts), task, step, kind, argument, luck, own), own

    def together(*jobs):
        started = [(Worker(job, *one), one) for one in jobs]
        for process, (step, _kind, *argument) in started:
            if isinstance(got := process.result(), Failed):
                raise RuntimeError(f"{got} {got.trace}")
            end, own = got
            log.extend(own)
            if end != "done":
                wrong.append(f"{step} ended as {end}")
            elif argument:
                refunds[argument[0]["case"]] = argument[0]["cents"]

    together(("first", rng.choice(["held", "paid"])))
    for n in range(rng.randint(1, 4)):
        case = rng.randint(1, 3)
        back = {"case": f"return-{case}", "cents": [7, 20, 41][case - 1]}
        match rng.randrange(5):
            case 0:
                together((f"change-{n}", "paid"))
            case 1:
                together((f"change-{n}", "room"))
                together((f"pay-{n}", "pay"))
            case 2:
                together((f"chat-{n}", "refund", back), (f"other-chat-{n}", "refund", back))
            case 3:
                together((f"chat-{n}", "refund-and-move", back))
            case 4:
                together((f"chat-{n}", "refund", back))
    rooms = [row for row in books(task) if row[1] == "book"]
    if len(rooms) != 1 or paid(task) != rooms[0][2] - sum(refunds.values()):
        wrong.append(f"paid {paid(task)} for {rooms} less {refunds}")
    entries = worker(
        lambda: [sum(e.paid for e in il.Ledger().entries(task) if e.kind == kind) for kind in ("payment", "lodging")]
    )
    if entries != [paid(task), sum(row[2] for row in rooms)]:
        wrong.append(f"the entries add up to {entries}")
    if loose := listed(task):
        wrong.append(f"listed {loose}")
    if wrong:
        every = sql("select what, purpose, amount, state from books where task=? order by rowid", task)
        print(task, wrong, every, *log[:24], sep="\n    ")
    return Counter(row[3] for row in log) + Counter(trips=1, wrong=bool(wrong))


def lane(number, until):
    counts, rng = Counter(), random.Random(f"{SEED}/{number}")
    while time.monotonic() < until:
        counts += trip(f"trip-{number}-{counts['trips']}", rng)
    return counts


def case():
    until, counts = time.monotonic() + SECONDS, Counter()
    lanes = [Worker(lane, number, until) for number in range(12)]
    nodes = json.loads((FOLDER / "ledger/cluster.json").read_text())["nodes"]
    while time.monotonic() < until:
        time.sleep(4)
        node, fault = luck.choice(nodes), luck.choice(["node killed", "node paused"])
        os.kill(node["pid"], signal.SIGKILL if fault == "node killed" else signal.SIGSTOP)
        time.sleep(3)
        if fault == "node killed":
            node["pid"] = spawn(*node["argv"]).pid
        else:
            os.kill(node["pid"], signal.SIGCONT)
        counts[fault] += 1
    for process in lanes:
        if isinstance(got := process.result(), Failed):
            raise RuntimeError(got.trace)
        counts += got
    print(dict(counts))
    return f"{counts['wrong']} of {counts['trips']} trips went wrong" if counts["wrong"] else None


main(case, seconds=SECONDS + 200)
