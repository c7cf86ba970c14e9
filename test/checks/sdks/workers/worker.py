"""worker.py pysync|pyasync ROLE AGENTS HUB: the Python SDK's worker. worker.mjs and go/ are its twins.

The agent is written once, as coroutines. With the blocking API none of them ever suspends, and each runs on a thread."""

import asyncio
import concurrent.futures
import contextlib
import http.client
import inspect
import itertools
import json
import os
import random
import signal
import subprocess
import sys
import threading
import time
import traceback

import intentledger as il

SDK, ROLE, AGENTS, HUB = sys.argv[1:]
ASYNC, NAME = SDK == "pyasync", f"w0/{SDK}-{ROLE}/{os.getpid()}"
ledger, ids, local = il.AsyncLedger() if ASYNC else il.Ledger(), itertools.count(), threading.local()


class ProviderError(Exception):
    pass


class AgentError(Exception):
    pass


async def got(value):
    return await value if inspect.isawaitable(value) else value


def for_sdk(function):
    def blocking(*args):
        try:
            function(*args).send(None)
        except StopIteration as done:
            return done.value

    return function if ASYNC else blocking


async def sleep(seconds):
    await got((asyncio.sleep if ASYNC else time.sleep)(seconds))


async def post(path, **body):
    def exchange():
        connection = vars(local).pop("hub", None) or http.client.HTTPConnection(HUB, timeout=120)
        connection.request("POST", path, json.dumps(body).encode())
        response = connection.getresponse()
        answer, local.hub = json.load(response), connection
        return response.status, answer

    return await asyncio.to_thread(exchange) if ASYNC else exchange()


async def record(kind, /, **event):
    """A fence cancels async work, but the event is recorded first."""
    if not ASYNC:
        return await post("/ev", k=kind, w=NAME, **event)
    posting = asyncio.ensure_future(post("/ev", k=kind, w=NAME, **event))
    try:
        await asyncio.shield(posting)
    except asyncio.CancelledError:
        await posting
        raise


async def hazard(where, odds=0.004, kills=0.002, longest=11):
    if ROLE in ("calm", "steady"):
        return
    if (x := random.random()) < kills:
        await record("kill", where=where)
        os.kill(os.getpid(), signal.SIGKILL)
    elif x < kills + odds:
        await record("stop", where=where, d=(seconds := random.uniform(6, longest)))
        subprocess.Popen(["sh", "-c", f"sleep {seconds}; kill -CONT {os.getpid()}"], stderr=subprocess.DEVNULL)
        os.kill(os.getpid(), signal.SIGSTOP)


@contextlib.asynccontextmanager
async def chore(name):
    await hazard(name + "-before", 0.012, 0.004, 25)
    try:
        yield
    finally:
        await hazard(name + "-after", 0.012, 0.004, 25)


def brief(claim):
    return dict(token=claim.token, state=claim.state, seq=claim.commit_seq, receipt=claim.receipt)


def failure(error):
    told = dict(err=type(error).__name__.lower(), msg=str(error)[:260])
    if isinstance(error, il.Undone):
        told["over"] = [claim.token for claim in error.claims]
    if not isinstance(error, il.LedgerError | AgentError | asyncio.CancelledError):
        told["tb"] = traceback.format_exc()[-900:]
    return told


async def send(provider, token, order, check=False):
    code, receipt = await post("/call", p=provider, token=token, req=order.request, amount=order.amount, check=check)
    if code in (402, 409):
        raise il.Declined("no")
    if code != 200:
        raise ProviderError(code)
    return receipt


def provider(name):
    async def ask(claim):
        async with chore("check"):
            if name == "idem":
                return await send(name, claim.token, claim, check=True)
            code, receipt = await post("/check", p=name, token=claim.token)
        if code == 429:
            raise il.checks.Throttled()
        if code not in (200, 404):
            raise ProviderError(code)
        return receipt

    async def cancel(claim):
        await record("cancel_chore", token=claim.token)
        async with chore("cancel"):
            for part in [*claim.amended, claim]:
                code, answer = await post("/cancel", token=part.token)
                if code != 200:
                    raise ProviderError(code)
        return il.Finding(answer["outcome"], amount=answer.get("fee"))

    find = for_sdk(ask)
    checks = dict(
        fence=il.checks.fencing(find), idem=il.checks.idempotent(find, key_life=86400), opaque=il.checks.opaque
    )
    return il.Provider(name, check=checks.get(name) or il.checks.lookup(find), cancel=for_sdk(cancel))


class Try:
    """One delivery of a step."""

    def __init__(self, job):
        self.job, self.dice, self.epoch = job, random.Random(job["seed"]), None
        self.names = dict(task=job["task"], step=job["step"], aid=f"{NAME}.a{next(ids)}")
        self.options = dict(takeover=job["takeover"], rank=job["rank"], patience=25, deadline=60)

    async def op(self, name, request, show=lambda value: value, **args):
        try:
            await record("inv", id=(number := f"{NAME}.{next(ids)}"), op=name, **self.names, **args)
            value = await got(request())
        except BaseException as error:
            await record("ret", id=number, **failure(error))
            raise
        await record("ret", id=number, v=show(value))
        return value

    async def read(self):
        await self.op("read", lambda: ledger.effects(self.job["task"]), lambda all: [[c.token, c.state] for c in all])

    def tool(self, name):
        async def call(grant):
            token = await grant.read_token() if ASYNC else grant.token
            await record(
                "grant", token=token, fence=grant.fence, p=name, req=grant.request, epoch=self.epoch, **self.names
            )
            await hazard("before-call")
            receipt = await send(name, token, grant)
            await hazard("after-call")
            await record("called", token=token)
            return receipt

        return call

    async def step(self, body, **options):
        async def work(attempt):
            self.epoch = attempt.epoch
            await record("begun", epoch=attempt.epoch, **self.names)
            await self.op("decide", lambda: attempt.decide("city", self.names["aid"]))
            have = await body(attempt)
            if self.dice.random() < 0.3:
                await self.read()
            if self.dice.random() < 0.15:
                raise AgentError()
            await sleep(self.dice.random() * 0.3)
            await hazard("before-finish")
            await record("finishing", **self.names)
            return dict(by=self.names["aid"], have=have)

        return await got(ledger.run(self.job["task"], self.job["step"], for_sdk(work), **self.options, **options))

    async def deal(self, attempt, claim):
        """Keeps or cancels the claim, and returns its token if it then stands."""
        if self.dice.random() < 0.5:
            with contextlib.suppress(il.Kept):
                await self.op("cancel", lambda: attempt.cancel(claim.token), brief, token=claim.token)
                return None
        with contextlib.suppress(il.NotPerformed):
            return (await self.op("keep", lambda: attempt.keep(claim.token), brief, token=claim.token)).token

    async def contest(self, attempt):
        dice, step, have = self.dice, self.job["step"], None
        if dice.random() < 0.25:
            for claim in await self.op("inherited", attempt.inherited, lambda all: [brief(c) for c in all]):
                have = await self.deal(attempt, claim) or have
        for _ in range(5):
            if have:
                break
            name, first = dice.choice(self.job["provs"]), 100 + dice.choice([0, 0, 0, 1, -1, 10])
            kind = {"flight": "flight", "pay": "payment"}.get(step, "lodging")
            subject = step if step.startswith("guest") else "ann"
            span = None if step == "pay" else il.Span(first, first + 3)
            req = dict(task=self.job["task"], step=step, kind=kind, subject=subject, span=span and list(span))
            req |= dict(hotel=dice.randrange(50), amount=dice.randrange(40, 130))
            intent = il.Intent(kind, dice.choice([subject, subject.upper(), f" {subject} "]), span)
            how = dice.choice(["keep", "replace", "refuse"])
            options = dict(provider=name, request=req, budget="card", amount=req["amount"], if_differs=how)
            options |= dict(purpose="charge" if kind == "payment" else "book", currency="usd")
            try:
                have = await self.perform(attempt, intent, options)
            except (il.Drift, il.Conflict, il.Differs, il.Kept) as refusal:
                for claim in refusal.claims:
                    if claim.step == step or dice.random() < 0.3:
                        have = await self.deal(attempt, claim) or have
            except (il.NotPerformed, il.OverBudget):
                pass
        return have

    async def perform(self, attempt, intent, options):
        call, asked = for_sdk(self.tool(options["provider"])), dict(req=options["request"], how=options["if_differs"])
        done = await self.op(
            "perform", lambda: attempt.perform(intent, call, **options), lambda d: brief(d.claim), **asked
        )
        return done.claim.token

    def calls(self):
        for c in self.job["calls"]:
            options = dict(provider=c["p"], request=c["req"], purpose=c["purpose"], currency="usd", if_differs=c["how"])
            options |= dict(amount=c.get("amount", il.total), needs=[il.Intent(kind) for kind in c.get("needs", ())])
            options |= dict(key=c.get("key", ""), accounts=c.get("accounts", []), releases_rest="releases" in c)
            if not c["purpose"]:
                options = dict(provider=c["p"], request=c["req"], if_differs=c["how"])
            yield il.Intent(c["kind"], c["subject"]), options

    async def in_turn(self, attempt):
        return [await self.perform(attempt, *call) for call in self.calls()]

    async def batch(self, attempt):
        async def one(grant):
            try:
                return await self.tool("fence")(grant)
            except (il.Declined, ProviderError) as error:
                return error

        async def call(grants):
            return [await one(grant) for grant in grants]

        fields = "request", "purpose", "currency", "amount"
        items = [il.Item(intent, **{field: options[field] for field in fields}) for intent, options in self.calls()]
        results = await self.op("batch", lambda: attempt.perform_all(items, for_sdk(call), provider="fence"), len)
        for result in results:
            if isinstance(result, Exception):
                raise result
        return [result.claim.token for result in results]

    async def work(self):
        job, form = self.job, self.job.get("form")
        if not form:
            await self.op(
                "settask", lambda: ledger.set_task(job["task"], budgets={"card": job["limit"]}, gate=job["gate"])
            )
        await record("start", takeover=job["takeover"], rank=job["rank"], **self.names)
        if not form:
            return await self.step(self.contest, allow_undone=True)
        if form != "one":
            return await self.step(self.batch if form == "batch" else self.in_turn)
        ((intent, options),) = self.calls()
        step = ledger.step(job["task"], job["step"], **self.options)
        return await got(step.perform(intent, for_sdk(self.tool(options["provider"])), **options))

    async def run(self):
        ended = self.names | {"try": self.job["try"], "sale": "form" in self.job}
        try:
            result = await self.work()
        except (Exception, asyncio.CancelledError) as error:
            return await record("end", **ended, **failure(error))
        await record("end", v=result, **ended)
        with contextlib.suppress(il.LedgerError):
            await self.read()


async def agent():
    while True:
        code, job = await post("/job")
        if code == 200:
            await Try(job).run()


async def main():
    if ASYNC:
        asyncio.get_running_loop().set_default_executor(concurrent.futures.ThreadPoolExecutor(256))
    if ROLE in ("chore", "steady"):
        for name in "fence", "idem", "look", "late", "opaque":
            await got(ledger.serve(provider(name)))
    if ASYNC:
        await asyncio.gather(*(agent() for _ in range(int(AGENTS))))
    else:
        for _ in range(int(AGENTS)):
            threading.Thread(target=for_sdk(agent)).start()
    await sleep(86400)


asyncio.run(main()) if ASYNC else for_sdk(main)()
