"""The conformance driver of the Python SDK: `driver.py asyncio` or `driver.py blocking`.

../../README.md has the protocol.
"""

import asyncio
import contextlib
import itertools
import json
import os
import queue
import re
import signal
import sys
import threading
import time
from concurrent.futures import Future, ThreadPoolExecutor

import intentledger as il
from intentledger import _current

BLOCKING = {"blocking": True, "asyncio": False}[sys.argv[1]]
SINGLE = "provider", "replaces", "amends", "key", "of", "releases_rest", "rollback"  # A batch item lacks these.
ledger = il.Ledger() if BLOCKING else il.AsyncLedger()
attempts, answers, commands = {}, {}, {}
kept_grants, undone_refusals, true_time = [], [], time.time
numbers, output = itertools.count(1), threading.Lock()


class Abort(KeyboardInterrupt):
    """Stands for the Ctrl-C with which a blocking caller stops waiting."""


class Own(Exception):
    """A tool's own refusal."""


def write(line):
    with output:
        print(json.dumps(line), flush=True)


def ask(**question):
    n = next(numbers)
    answer = answers[n] = Future()
    write({"n": n, **question})
    return answer


def asking(question, interpret):
    """Makes a function of the kind that this API takes, which puts a question to the harness."""

    def blocking(argument):
        return interpret(argument, question(argument).result())

    async def awaiting(argument):
        return interpret(argument, await asyncio.wrap_future(question(argument)))

    return blocking if BLOCKING else awaiting


def receipt_of(grant, answer):
    if answer.get("declined"):
        raise il.Declined
    if "error" in answer:
        raise TimeoutError(answer["error"])
    if "amount" in answer:
        grant.charged = answer["amount"]
    return il.Pending(answer["receipt"]) if answer.get("pending") else answer["receipt"]


def call_question(c, grant):
    c["was_called"] = True
    if "charged" in c:
        grant.charged = c["charged"]
    seen = {name: [effect.receipt for effect in getattr(grant, name)] for name in ("needs", "amended")}
    seen |= {"amount": grant.amount, "currency": grant.currency, "sale": grant.sale_receipt or ""}
    return {"ask": "call", "id": c["id"], "token": grant.token, **seen}


def batch_of(c):
    def blocking(grants):
        answers = []
        for grant in grants:
            try:
                answers.append(receipt_of(grant, ask(**call_question(c, grant)).result()))
            except (il.Declined, TimeoutError) as e:
                answers.append(e)
        return answers

    async def awaiting(grants):
        return await asyncio.to_thread(blocking, grants)

    return blocking if BLOCKING else awaiting


def call_of(c):
    def interrupted():
        write({"ask": "interrupted", "id": c["id"]})

    def blocking(grant):
        if c.get("wait"):
            ask(ask="wait", id=c["id"]).result()
        grant.on_cancel(interrupted)
        question = call_question(c, grant)
        # The harness may abort as soon as it has the question, which can be before this thread is in the try.
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
        answer = ask(**question)
        try:
            signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGUSR1])
            return receipt_of(grant, answer.result())
        except Abort:
            interrupted()
            answer.result()
            raise

    async def awaiting(grant):
        if c.get("wait"):
            await asyncio.wrap_future(ask(ask="wait", id=c["id"]))
        if "charged" in c:
            await grant.set_charged(c.pop("charged"))
        await grant.read_token()
        answer, cancelled = asyncio.wrap_future(ask(**call_question(c, grant))), None
        while not answer.done():
            try:
                await asyncio.shield(answer)
            except asyncio.CancelledError as e:
                if not cancelled:
                    interrupted()
                cancelled = e
        if cancelled and "error" in answer.result():
            raise cancelled
        return receipt_of(grant, answer.result())

    return blocking if BLOCKING else awaiting


def finding(_, answer):
    if "error" in answer:
        raise ConnectionError(answer["error"])
    return il.Finding(answer["outcome"], answer.get("receipt"))


def provider_of(c):
    """With a kind, the questions go through the SDK's ready check."""

    def about(kind):
        def question(claim):
            amended = [] if kind == "cancel" and c.get("cancel") == "part" else [part.token for part in claim.amended]
            known = {"token": claim.token, "request": claim.request, "amended": amended, "key": claim.cancel_key}
            return ask(ask=kind, provider=claim.provider, **known)

        return question

    def receipt(_, answer):
        if "error" in answer:
            raise ConnectionError(answer["error"])
        if answer.get("outcome") == "pending" or answer.get("pending"):
            return il.Pending(answer.get("receipt"))
        if answer.get("outcome") == "ended":
            return il.Finding("ended")
        if answer.get("outcome") == "confirmed":
            return il.Finding("confirmed", answer.get("receipt"))
        return answer.get("receipt") if answer.get("outcome", "exists") == "exists" else None

    search, repeat = asking(about("check"), receipt), asking(about("repeat"), receipt)
    keys = {"key_life": 24 * 60 * 60} | options(c, "key_life_ms", "margin_ms")
    checks = {
        "fencing": il.checks.fencing(search),
        "idempotent": il.checks.idempotent(repeat, search=search, **keys),
    }
    check = checks.get(c.get("kind"), asking(about("check"), finding))
    settings = options(c, "late_call_bound_ms", "chore_timeout_ms", "pending_check_ms", "nothing_to_undo")
    settings["needs_token"] = c.get("needs_token") in (True, "yes")
    cancel = None if c.get("cancel") == "none" else asking(about("cancel"), finding)
    return il.Provider(c["provider"], check=check, cancel=cancel, **settings)


def options(c, *names):
    """Those of the named fields that a command has, with milliseconds as seconds."""
    return {
        name.removesuffix("_ms"): c[name] / 1000 if name.endswith("_ms") else c[name] for name in names if name in c
    }


def intent_of(c, kind, subject, check_in, check_out):
    return il.Intent(c[kind], c.get(subject, ""), il.nights(c[check_in], c[check_out]) if check_in in c else None)


def settings_of(c):
    settings = options(c, "version")
    if "budget" in c:
        settings["budgets"] = {c["budget"]: c["limit"]}
    if "currency" in c:
        settings["currencies"] = {c["budget"]: c["currency"]}
    if "requires" in c:
        settings["deadline"] = il.Deadline([il.Intent(c["requires"])], **options(c, "within_ms", "otherwise"))
    return settings


def refuse(grant=None):
    kept_grants.append(grant)
    raise Own


async def arefuse(grant):
    refuse(grant)


def guard_of(c):
    def blocking():
        if "ask" in c:
            il.Attempt.current().ask(c["ask"])
        elif c["guard"] == "pause":
            il.Attempt.current().pause("manager")
        else:
            ask(ask="wait", id=c["id"]).result()

    async def awaiting():
        if "ask" in c:
            await il.AsyncAttempt.current().ask(c["ask"])
        elif c["guard"] == "pause":
            await il.AsyncAttempt.current().pause("manager")
        else:
            await asyncio.wrap_future(ask(ask="wait", id=c["id"]))

    return blocking if BLOCKING else awaiting


def has_guard(c):
    return "guard" in c or "ask" in c


def perform(attempt, c):
    intent = intent_of(c, "kind", "subject", "check_in", "check_out")
    if c.get("fail") == "guard" or has_guard(c):
        terms = terms_of(c) | options(c, *SINGLE) | {"before": guard_of(c) if has_guard(c) else refuse}
        if not c.get("priced"):
            terms["request"] = lambda: c.get("request")
        return guarded(attempt, il.protect(intent=intent, **terms)(call_of(c)))
    call = (refuse if BLOCKING else arefuse) if c.get("fail") == "unread" else call_of(c)
    return attempt.perform(intent, call, **terms_of(c), **options(c, *SINGLE))


def terms_of(c):
    """The options that a single call and an item of a batch share."""
    needs = [c["needs"]] if "needs" in c else [il.Intent(c["needs_kind"])] if "needs_kind" in c else []
    terms = options(c, "request", "budget", "amount", "if_differs", "on_loss", "purpose", "currency") | {"needs": needs}
    terms |= options(c, "accounts", "exclusive", "in_loop")
    if c.get("priced"):
        terms |= {"amount": il.total, "request": lambda needs: ",".join(need.receipt for need in needs)}
    return terms


def item_of(c, subject):
    intent = intent_of(c | {"subject": subject}, "kind", "subject", "check_in", "check_out")
    return il.Item(intent, **{"request": None} | terms_of(c))


def guarded(attempt, tool):
    """Calls a protected tool in an attempt that outlives this command, which a `with` block would release."""
    if isinstance(attempt, il.Step | il.AsyncStep):
        return attempt.call(tool)

    async def awaiting():
        with current():
            return await tool()

    @contextlib.contextmanager
    def current():
        block = _current.enter(attempt)
        try:
            yield
        finally:
            block.leave()

    if not BLOCKING:
        return awaiting()
    with current():
        return tool()


def is_sealed(grant):
    try:
        return not grant.token
    except il.Ended:
        return True


def receipt_from(made):
    """A protected tool returns its receipt, and `perform` its effect."""
    return made.receipt if isinstance(made, il.Performed) else made


def work_of(c):
    def blocking(attempt):
        ask(ask="work", id=c["id"]).result()
        return receipt_from(perform(attempt, c))

    async def awaiting(attempt):
        await asyncio.wrap_future(ask(ask="work", id=c["id"]))
        return receipt_from(await perform(attempt, c))

    return blocking if BLOCKING else awaiting


async def sdk(function, *args, **kwargs):
    """Calls the SDK on this loop, or for the blocking API on a thread."""
    if BLOCKING:
        return await asyncio.to_thread(function, *args, **kwargs)
    return await function(*args, **kwargs)


async def do(c):
    global ledger
    a = attempts.get(c.get("attempt"))
    step = options(c, "lease_ms", "takeover", "rank", "patience_ms", "deadline_ms", "leave_unfounded", "allow_undone")
    step |= options(c, "input")
    if "requires" in c:
        step["requires"] = [intent_of(c, "requires", "requires_subject", "requires_in", "requires_out")]
    step |= options(c, "approval")
    if c.get("reopen"):
        step["reopen"] = undone_refusals[-1]
    match c["op"]:
        case "begin":
            try:
                a = attempts[c["attempt"]] = await sdk(ledger.begin, c["task"], c["step"], **step)
            except il.Finished as done:
                return {"done": True, "result": done.result}
            return {"epoch": a.epoch}
        case "perform":
            p = await (abortable(c, perform, a, c) if BLOCKING else perform(a, c))
            if has_guard(c):
                return {"receipt": p, "existed": "was_called" not in c}
            reply = {
                "provider": p.claim.provider,
                "receipt": p.receipt,
                "amount": None if p.claim.amount_unknown else p.claim.amount,
            }
            if p.amended_to is not None:
                reply["amended_to"] = p.amended_to.receipt
            return reply | {"existed": p.existed, "differs": p.differs, "pending": p.pending}
        case "perform_all":
            items = [item_of(c, subject) for subject in c["subjects"].split(",")]
            results = await sdk(a.perform_all, items, batch_of(c), provider=c["provider"])
            return {"outcomes": [r.receipt if isinstance(r, il.Performed) else name_of(r) for r in results]}
        case "report":
            await sdk(ledger.report, c["token"], c["outcome"], **options(c, "amount"))
        case "standing":
            standing = await sdk(ledger.standing, c["task"])
            sums = {"total": sum(standing.totals.values()), "held": sum(standing.held.values())}
            return {"receipts": [claim.receipt for claim in standing.effects], **sums}
        case "record":
            await sdk(ledger.record, c["token"], c["purpose"], **options(c, "key", "amount", "receipt", "failed"))
        case "entries":
            return {"entries": [f"{e.purpose}:{e.paid}:{e.held}" for e in await sdk(ledger.entries, c["task"])]}
        case "run":
            return {"result": await sdk(ledger.run, c["task"], c["step"], work_of(c), **step)}
        case "one_call":
            named = ledger.step(c["task"], c["step"], **step)
            return {"result": await (abortable(c, perform, named, c) if BLOCKING else perform(named, c))}
        case "decide":
            return {"value": await sdk(a.decide, c["key"], c["value"], **options(c, "revise"))}
        case "inherited":
            receipts = [claim.receipt for claim in await sdk(a.inherited)]
            return {"receipts": receipts, "cancelled": [claim.receipt for claim in a.cancelled]}
        case "briefing":
            return {"text": a.briefing}
        case "effects":
            return {"states": [claim.state for claim in await sdk(ledger.effects, c["task"])]}
        case "span":
            return dict(zip(("from", "to"), il.nights(c["check_in"], c["check_out"]), strict=True))
        case "late_read":
            return {"sealed": is_sealed(kept_grants[-1])}
        case "settle":
            found = il.Finding(c["outcome"], c.get("receipt"), c.get("amount"))
            await sdk(ledger.settle, c["task"], c["token"], found, "by hand", **options(c, "corrects"))
        case "finish":
            await sdk(a.finish, c.get("result"))
        case "pause":
            try:
                await sdk(a.pause, c["key"])
            except il.Paused as paused:
                return {"approval": paused.approval}
        case "release":
            await sdk(a.release)
        case "keep":
            await sdk(a.keep, c["token"], needs=terms_of(c)["needs"] or None)
        case "cancel":
            await sdk(a.cancel, c["token"], **options(c, "rollback"))
        case "set_task":
            await sdk(ledger.set_task, c["task"], **settings_of(c))
        case "serve":
            provider = provider_of(c)
            await sdk(ledger.set_provider, provider)
            await sdk(ledger.serve, provider)
        case "set_provider":
            await sdk(ledger.set_provider, provider_of(c), **options(c, "version"))
        case "close_client":
            await sdk(ledger.close)
        case "observe":
            ledger = type(ledger)(observe_only=True)
        case "observed":
            while sum(ledger.observed.values()) < c["calls"]:
                await asyncio.sleep(0.005)
            return ledger.observed
        case "clock":
            time.time = lambda: true_time() + c.get("ms", 0) / 1000
        case "block":
            time.sleep(c["ms"] / 1000)
        case "abort" if BLOCKING:
            assert on_main == [c["target"]], "only the main thread can be interrupted"
            signal.pthread_kill(threading.main_thread().ident, signal.SIGUSR1)
            await asyncio.wait([commands[c["target"]]], timeout=1)  # Until the SDK has seen it.
        case "abort":
            commands[c["target"]].cancel()
            await asyncio.wait([commands[c["target"]]], timeout=1)
        case op:
            raise ValueError(f"unknown op {op!r}")
    return {}


def name_of(error):
    if isinstance(error, Own):
        return "own"
    if isinstance(error, il.Unmet):
        return "unmet"
    if isinstance(error, asyncio.CancelledError | il.DeadlineExceeded):
        return "aborted"
    if isinstance(error, il.LedgerError) and not isinstance(error, il.Unavailable):
        return re.sub(r"\B([A-Z])", r"_\1", type(error).__name__).lower()
    return "other"


async def reply(c):
    try:
        line = await do(c)
    except (Exception, asyncio.CancelledError) as e:
        line = {"error": name_of(e), "message": repr(e)}
        if cancelled := getattr(e, "cancelled", None):
            line["cancelled"] = cancelled[0].receipt
        if isinstance(e, il.Refused):
            line |= {"standing": [claim.receipt for claim in e.standing], "advice": e.advice}
        if isinstance(e, il.ProviderDown):
            line["retry_after_ms"] = round(e.retry_after * 1000)
        if isinstance(e, il.Paused):
            line["approval"] = e.approval
        if isinstance(e, il.Undone):
            undone_refusals.append(e)
            line |= {"result": e.result, "undone": [claim.receipt for claim in e.claims]}
    write({"id": c["id"], **line})
    del commands[c["id"]]


async def read_commands():
    loop = asyncio.get_running_loop()
    loop.set_default_executor(ThreadPoolExecutor(64))
    lines = asyncio.StreamReader(limit=1 << 22)
    await loop.connect_read_pipe(lambda: asyncio.StreamReaderProtocol(lines), sys.stdin)
    async for line in lines:
        c = json.loads(line)
        if c["op"] == "answer":
            if (answer := answers.pop(c["n"])).set_running_or_notify_cancel():
                answer.set_result(c)
        else:
            commands[c["id"]] = asyncio.create_task(reply(c))
    os._exit(0)  # Calls that hang would keep an orderly exit waiting.


# Only a signal interrupts a blocked thread, and only the main one. So that takes a perform whenever it is free.
on_main, main_jobs = [], queue.SimpleQueue()


async def abortable(c, function, *args):
    if on_main:
        return await sdk(function, *args)
    on_main.append(c["id"])
    main_jobs.put((result := Future(), function, args))
    try:
        return await asyncio.wrap_future(result)
    finally:
        on_main.clear()


def abort(*_):
    raise Abort


def main_thread():
    signal.signal(signal.SIGUSR1, abort)
    while True:
        result, function, args = main_jobs.get()
        try:
            result.set_result(function(*args))
        except Abort:
            result.cancel()
        except Exception as e:
            result.set_exception(e)


threading.Thread(target=asyncio.run, args=[read_commands()], daemon=True).start()
main_thread()
