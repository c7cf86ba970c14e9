"""Scripts for the promises that random trips cannot judge. Each knows exactly which answer is due, refusals included,
and is played again and again under faults. Any request may have been sent several times."""

import concurrent.futures
import time

from plain import encoded, gist, intent, state
from story import FLIGHT, FOR_ROOMS, PAY, ROOM, Astray, Story, refusal, token

SCRIPTS = []
RITZ, SAVOY = encoded('{"hotel": "Ritz", "beds": 2}'), encoded('{"hotel": "Savoy"}')


def judges(promises):
    return lambda script: SCRIPTS.append((promises, script))


def play(client, task, provider, number, seats):
    t = Story(client, task, provider)
    promises, script = SCRIPTS[number % len(SCRIPTS)]
    try:
        if seats:
            client.widen(task, provider, seats)
        t.promises, t.wide = promises, bool(seats)
        script(t)
    except Astray:
        pass
    return dict(task=task, script=script.__name__, ops=t.ops)


def paid_room(t, **fields):
    return t.step("hotel", ROOM, 300), t.step("pay", PAY, 300, "CHARGE", needs=FOR_ROOMS, **fields)


def change_room(t, name="change", price=450):
    t.begin(name)
    return t.make(ROOM, price, differs="REPLACE")


def calls(*wishes):
    return [dict(id=str(n), claim=wish) for n, wish in enumerate(wishes)]


def verdicts(opened):
    return [verdict.get("message", "ok").split(":")[0] for verdict in opened["verdicts"]]


@judges("C20 C25")
def repeats(t):
    first = t.begin("hotel", attempt_id="once")
    t.due(t.begin("hotel", attempt_id="once"), first)
    for value in RITZ, SAVOY:
        t.due(t.act("Decide", decision=dict(key="hotel", value=value))["decision"]["value"], RITZ)
    wish = t.wish(ROOM, 300)
    room = token(t.due(t.act("Claim", **wish), "granted"))
    t.due(token(t.due(t.act("Claim", **wish), "granted")), room)
    for other in dict(amount=301), dict(request=RITZ), dict(intent=FLIGHT), dict(exclusive=True):
        t.due(t.act("Claim", **wish | other), "CONFLICT")
    t.commit(room)
    t.due(t.act("Claim", **wish), "ok")
    t.cancel(room)
    t.due(t.act("Claim", **wish), "CONFLICT")
    asked = calls(t.wish(FLIGHT, 200))
    for method, name in ("OpenTurn", dict(request_id="once")), ("PauseTurn", dict(key="chat")):
        t.due(t.act(method, calls=asked, **name)["turn"], t.act(method, calls=asked, **name)["turn"])
    t.begin("hotel")
    t.due([decision["value"] for decision in t.began["decisions"]], [RITZ])
    t.due(t.act("Claim", **wish, attempt=first), "FENCED")
    t.due(t.try_begin("hotel", attempt_id="once"), "FENCED")


@judges("C11 C28 C109")
def lease(t):
    t.begin("hotel", lease_ms=3000)
    if gist(granted := t.claim(ROOM, 300)) == "FENCED":
        return t.due(time.time() - t.ops[-2]["sent"] > 3, True)
    renewed = t.ops[-2]["sent"]
    for _ in range(5):
        sent, answer = time.time(), t.must("Renew", attempts=[t.attempt])
        if answer.get("fenced"):
            t.due(time.time() - renewed > 3, True)
            break
        renewed = renewed if answer.get("unreached") else sent
        time.sleep(0.8)
    t.soon(lambda: state(t.find(token(granted))), "IN_DOUBT")
    t.due(t.act("Commit", token=token(granted)), "FENCED")
    t.due(state(t.find(token(granted))), "FOUND")


@judges("C31 C32")
def one_call(t):
    t.begin("hotel", claim=t.wish(ROOM, 300))
    room = token(t.due(t.began.get("claim", {}), "granted"))
    t.due(t.act("Commit", token=room, finish=True, result=RITZ).get("finished"), True)
    t.due(t.due(t.try_begin("hotel", claim=t.wish(ROOM, 300)), "done")["result"], RITZ)
    t.due(t.try_begin("hotel", claim=t.wish(ROOM, 900)), "DIFFERS")
    for slot in intent("lodging"), FLIGHT:
        t.begin("other", claim=t.wish(slot, 300))
        t.due("claim" in t.began, False)


@judges("C34 C37 C61")
def spelling(t):
    t.begin("hotel")
    room = t.make(intent("lodging", "o'neil-lee"), 300, request=RITZ, tool="book")
    for subject in "O\u2019Neil\u2013Lee", " \uff4f'neil-\u200blee":
        t.begin("hotel")
        same = encoded('\n{"beds": 2, "hotel":"Ritz"}')
        t.due(token(t.due(t.claim(intent("LODGING", subject), 300, request=same, differs="REPLACE"), "ok")), room)
    t.due(t.claim(intent("lodging", "o'neil-lee"), 300, request=RITZ, tool="other", differs="SWAP"), "DIFFERS", "ok")
    t.is_now(room, "COMMITTED")
    t.grant(intent("lodging", "\u00f6'neil-lee"), 300)


@judges("C42 C110")
def unknown_amount(t):
    t.step("hotel", ROOM, 300)
    t.begin("pay")
    charge = t.grant(PAY, 0, "CHARGE", needs=FOR_ROOMS)
    t.act("Fail", token=charge)
    t.work("CHECK", "EXISTS")
    t.due(t.last_chore["claim"].get("searchOnly"), True)
    t.due(t.resolve(charge, "ADOPT"), "ok")
    t.is_now(charge, "COMMITTED", "AMOUNT_UNKNOWN")
    t.due(t.claim(intent("mail"), 1, needs=[{"token": charge}]), "UNMET")
    t.due(t.claim(PAY, 10, "REFUND", key="k"), "CONFLICT")


@judges("C12 C48 C49")
def drift(t):
    t.begin("trip")
    room = t.make(ROOM, 300)
    t.begin("trip")
    t.due(t.claim(PAY, 900, "CHARGE"), "DRIFT")
    t.due(t.claim(PAY, 900, "CHARGE", needs=FOR_ROOMS), "DRIFT")
    t.due(t.claim(intent("lodging", "bob"), 300), "DRIFT")
    t.due(t.act("Finish"), "DRIFT")
    t.due(t.resolve(room, "ADOPT"), "ok")
    t.make(PAY, 300, "CHARGE", needs=FOR_ROOMS)
    t.finish()


@judges("C50")
def waiting(t):
    t.of_task("SetTask", budgets=dict(card=500))
    first = t.begin("hotel")
    room = t.grant(ROOM, 300, budget="card")
    t.begin("flight")
    wish = t.wish(FLIGHT, 300, budget="card")
    t.due(t.act("Claim", **wish), "OVER_BUDGET")
    with concurrent.futures.ThreadPoolExecutor() as pool:
        held = pool.submit(t.act, "Claim", **wish, wait_ms=150_000)
        time.sleep(0.3)
        t.must("Fail", attempt=first, token=room, declined=True)
    t.due(held.result(), "granted")


@judges("C51 C53 C54")
def undone(t):
    t.begin("hotel", decisions=[dict(key="hotel", value=RITZ)])
    room, flight = t.make(ROOM, 300), t.make(FLIGHT, 200)
    t.finish()
    t.begin("drop")
    t.due(t.resolve(room, "CANCEL"), "UNRESOLVED")
    t.due(t.try_begin("hotel"), "UNRESOLVED")
    t.work("CANCEL", "CANCELLED")
    t.finish()
    t.begin("hotel", reopen=refusal(t.due(t.try_begin("hotel"), "UNDONE"))[5][0])
    t.due([[c["token"] for c in t.began["inherited"]], t.began.get("decisions")], [[flight], None])
    t.make(ROOM, 400)


@judges("C52 C58")
def later_wins(t):
    early = t.begin("early")
    flight = t.grant(FLIGHT, 200)
    t.begin("late")
    room = t.make(ROOM, 300)
    t.due(t.resolve(room, "CANCEL", attempt=early), "BUSY")
    t.finish()
    t.due(t.claim(ROOM, 900, differs="SWAP", attempt=early), "UNDONE")
    t.commit(flight, attempt=early)


@judges("C55 C56")
def old_view(t):
    room = t.step("hotel", ROOM, 300)
    pay = t.begin("pay")
    change_room(t)
    t.attempt = pay
    seen = refusal(t.due(t.claim(PAY, 300, "CHARGE", needs=FOR_ROOMS), "STALE"))[10][0].decode()
    t.due(t.claim(PAY, 300, "CHARGE", needs=FOR_ROOMS, seen=seen, priced_on=[dict(token=room, amount=300)]), "STALE")
    t.make(PAY, 450, "CHARGE", needs=FOR_ROOMS, seen=seen)


@judges("C18 C57")
def retry_repeats_its_calls(t):
    program = [
        (ROOM, 300, "BOOK", dict(request=RITZ)),
        (ROOM, 400, "BOOK", dict(request=SAVOY, differs="REPLACE")),
        (ROOM, 100, "ADD", dict(key="night")),
        (PAY, 600, "HOLD", dict(needs=FOR_ROOMS)),
        (PAY, 500, "CAPTURE", dict(releases_rest=True)),
        (PAY, 80, "REFUND", dict(key="noise")),
    ]
    made = []
    for *wish, fields in program:
        t.begin("trip")
        for first, (*earlier, more) in zip(made, program, strict=False):
            t.due(token(t.due(t.claim(*earlier, **more), "ok")), first)
        made.append(t.make(*wish, **fields))
    t.finish()
    t.due([t.money(), t.money("lodging"), t.listed()], [[420, 0], [500, 0], []])


@judges("C63 C64")
def amendment(t):
    t.of_task("SetTask", budgets=dict(card=400))
    t.begin("hotel")
    room = t.make(ROOM, 300, budget="card")
    amends = dict(budget="card", request=RITZ, follows=dict(token=room, how="SUCCESSION_AMEND"))
    t.due(t.claim(ROOM, 401, "", **amends), "OVER_BUDGET")
    longer = t.grant(ROOM, 400, "", **amends)
    t.due(t.of_task("GetTask")["budgets"][0]["reserved"], "100")
    t.commit(longer)
    t.is_now(room, "AMENDED")
    t.cancel(longer, covers_amendments=None)
    t.is_now(longer, "COMPENSATED", "CANCEL_UNPROVEN")


@judges("C66 C67 C68 C69")
def lookup(t):
    t.own_provider(late_call_bound_ms=2000)
    t.begin("hotel")
    room, fell = t.grant(ROOM, 300, request=RITZ), time.time()
    t.act("Fail", token=room)
    t.due(t.work("CHECK", "UNKNOWN"), "IN_DOUBT")
    t.due(t.last_chore["claim"]["request"], RITZ)
    t.soon(lambda: t.work("CHECK", "ABSENT"), "VOID")
    t.due(t.ops[-1]["sent"] - fell >= 2, True)
    other = t.make(ROOM, 400)
    t.due(t.work("CHECK", "EXISTS"), "STRAY")
    t.due(t.work("CANCEL", "KEPT"), "DUPLICATE")
    t.is_now(other, "COMMITTED")
    t.finish()


@judges("C71")
def no_cancel_function(t):
    t.own_provider()
    room = t.step("hotel", ROOM, 300)
    t.begin("drop")

    def after_a_poll():
        t.ask("PollChores", provider=t.provider, cannot_cancel=True, wait_ms=300)
        return verdicts(t.act("CheckTurn", calls=[dict(cancel=room)]))

    t.soon(after_a_poll, ["KEPT"])


@judges("C72")
def settings(t):
    version = t.own_provider(late_call_bound_ms=60_000, needs_token=True)["version"]
    for weaker in dict(late_call_bound_ms=10), dict(needs_token=False), dict(keys_per_item=True):
        strict = dict(name=t.provider, late_call_bound_ms=60_000, needs_token=True)
        t.due(t.ask("SetProvider", **strict | weaker, version=int(version) + 9999), "CONFLICT")
    t.provider += "/lax"
    t.must("SetProvider", name=t.provider)
    t.begin("hotel")
    t.must("SetProvider", name=t.provider, needs_token=True)
    t.due(t.claim(ROOM, 300).get("needsToken"), True)


@judges("C60 C75")
def pending(t):
    t.begin("hotel")
    room = t.commit(t.grant(ROOM, 300), pending=True)
    t.make(FLIGHT, 200)
    t.due(t.claim(PAY, 300, "CHARGE", needs=FOR_ROOMS), "UNMET")
    t.due(t.claim(ROOM, 100, "ADD", key="night"), "UNMET")
    t.report(room, "CONFIRMED")
    swap = t.grant(ROOM, 400, differs="SWAP")
    t.due(t.act("Commit", token=swap, pending=True), "UNRESOLVED")
    t.is_now(room, "COMMITTED")
    t.due(t.claim(intent("car"), 50), "UNRESOLVED")
    t.report(swap, "ENDED")
    t.is_now(room, "COMMITTED")


@judges("C78 C85 C111")
def weights(t):
    t.begin("hotel")
    room = t.grant(ROOM, 300)
    t.report(room, "CONFIRMED", amount=298, receipt=SAVOY)
    t.commit(room, amount=310, receipt=RITZ)
    t.due([t.money("lodging"), t.find(room)["receipt"]], [[298, 0], RITZ])
    t.say(room, "EXISTS", amount=348, corrects=RITZ)
    t.due(t.entries()[-1]["paid"], "50")
    flight = t.make(FLIGHT, 200)
    t.make(PAY, 200, "CHARGE", needs=[{"token": flight}])
    t.report(flight, "CONFIRMED", amount=250)
    t.is_now(flight, "COMMITTED", "CONTRADICTED")


@judges("C79 C80 C81 C83")
def sale(t):
    t.of_task("SetTask", budgets=dict(card=500))
    t.begin("pay")
    hold = t.make(PAY, 500, "HOLD", budget="card")
    for amount, purpose in (501, "CAPTURE"), (10, "ADD"), (1, "REFUND"):
        t.due(t.claim(PAY, amount, purpose, key="k"), "CONFLICT")
    t.due(t.find(t.make(PAY, 300, "CAPTURE", of=hold, currency=""))["budget"], "card")
    t.due(t.claim(PAY, -301, "ADD", key="k"), "CONFLICT")
    t.due(t.money(), [300, 200])
    t.cancel(hold, amount=50)
    part = t.last_chore["claim"]["part"]
    t.due([part["paid"], part["held"], t.money()], ["300", "200", [50, 0]])


@judges("C82")
def moved_stay(t):
    t.begin("hotel")
    room, later = t.make(ROOM, 300), intent("lodging", "ann", (2, 5))
    t.due(t.claim(later, 10, "ADD", key="move", of=room), "CONFLICT")
    t.make(later, 10, "ADD", key="move", of=room, releases_rest=True)
    t.due(t.claim(intent("lodging", "ann", (4, 5)), 100), "CONFLICT")
    t.make(intent("lodging", "ann", (1, 2)), 100)


@judges("C88 C89 C90 C96 C104")
def refund_stays(t):
    paid_room(t)
    refund = t.step("refund", PAY, 20, "REFUND", key="noise")
    t.begin("again")
    t.due(t.claim(PAY, 30, "REFUND", key="noise"), "DIFFERS")
    t.due(t.claim(PAY, 300, "CHARGE", needs=FOR_ROOMS, differs="REPLACE"), "ok")
    t.finish()
    room = change_room(t)
    t.due(t.act("Finish"), "UNFOUNDED")
    t.make(PAY, 450, "CHARGE", needs=FOR_ROOMS, differs="REPLACE", priced_on=[dict(token=room, amount=450)])
    t.due(t.granted, 430)
    t.due(token(t.due(t.claim(PAY, 20, "REFUND", key="noise"), "ok")), refund)
    t.finish()
    t.report(refund, "ENDED")
    t.due(t.listed(), ["CANCEL_UNPROVEN", "REFUND_UNCLEAR"])


@judges("C91")
def split_charge(t):
    room, charge = paid_room(t)
    t.step("refund", PAY, 20, "REFUND", key="noise")
    t.begin("split")
    t.cancel(charge)
    for card in "visa", "amex":
        t.make(intent("payment", card), 150, "CHARGE", needs=FOR_ROOMS, priced_on=[dict(token=room, amount=300)])
    t.due(t.money(), [280, 0])


@judges("C92")
def dropped_flight(t):
    t.step("hotel", ROOM, 300)
    flight = t.step("flight", FLIGHT, 200)
    t.step("pay", PAY, 500, "CHARGE", needs=[*FOR_ROOMS, {"intent": FLIGHT}])
    t.begin("drop")
    t.cancel(flight)
    t.make(PAY, 200, "REFUND", key="flight", needs=FOR_ROOMS)
    t.finish()
    change_room(t)
    t.due(t.claim(PAY, 450, "CHARGE", needs=FOR_ROOMS, differs="REPLACE"), "CONFLICT")
    t.make(PAY, 450, "CHARGE", needs=FOR_ROOMS, differs="REPLACE", net=True)
    t.due(t.money(), [450, 0])


@judges("C93 C94")
def failed_parts(t):
    hold = t.step("hold", PAY, 500, "HOLD")
    t.step("capture", PAY, 300, "CAPTURE")
    t.report(hold, "ENDED")
    t.due([t.money(), t.listed()], [[300, 0], []])
    t.report(t.step("refund", PAY, 80, "REFUND", key="k"), "ENDED")
    t.due([t.money(), t.listed()], [[300, 0], ["PART_FAILED"]])
    t.step("again", PAY, 80, "REFUND", key="k")
    t.due([t.money(), t.listed()], [[220, 0], []])
    fare = t.step("fare", intent("fare"), 300, "CHARGE")
    t.step("late", intent("fare"), 80, "REFUND", key="late")
    t.report(fare, "ENDED")
    t.due(t.listed(), ["DISPUTED"])


@judges("C97")
def outside(t):
    _, charge = paid_room(t)
    t.begin("refund")
    refund = t.grant(PAY, 20, "REFUND", key="k")
    t.due(t.report(charge, "CONFIRMED", "REFUND", "re_1", amount=20), "UNRESOLVED")
    t.commit(refund, receipt=encoded('{"id": "re_1"}'))
    t.of_task("Review/CloseTask")
    for key, amount in [("re_1", 20), ("re_2", 80)] * 2:
        t.due(t.report(charge, "CONFIRMED", "REFUND", key, amount=amount), "ok")
    t.due(t.money(), [200, 0])


@judges("C98 C99")
def currencies(t):
    t.of_task("SetTask", budgets=dict(card=90_000))
    t.begin("trip")
    t.make(ROOM, 30_000, currency="jpy", budget="card")
    t.due(t.claim(FLIGHT, 200, currency="eur", budget="card"), "CONFLICT")
    t.make(FLIGHT, 200, currency="eur")
    t.due(t.claim(PAY, 30_200, "CHARGE", currency="eur", needs=[*FOR_ROOMS, {"intent": FLIGHT}]), "CONFLICT")
    t.due(t.find(t.make(intent("car"), 10, currency="", budget="card"))["part"]["currency"], "jpy")


@judges("C100")
def unstated_money(t):
    t.step("hotel", ROOM, 300, "")
    t.begin("pay")
    t.due(t.claim(PAY, 300, "", needs=FOR_ROOMS), "CONFLICT")
    charge = t.make(PAY, 300, "CHARGE", needs=FOR_ROOMS)
    t.due(t.claim(PAY, 220, "", request=RITZ, follows=dict(token=charge, how="SUCCESSION_AMEND")), "CONFLICT")


@judges("C102")
def unmet(t):
    t.begin("hotel")
    week = intent("lodging", "ann", (1, 8))
    t.due(t.act("Finish", requires=[ROOM]), "UNMET")
    room = t.make(ROOM, 300)
    ended = [dict(end="CALL_END_FAILED", intent=week, in_the_way=[room]), dict(end="CALL_END_OBTAINED", token=room)]
    t.due(t.act("Finish", calls=ended), "UNMET")
    t.due(t.claim(ROOM, 400, differs="REPLACE"), "UNRESOLVED")
    t.work("CANCEL", "CANCELLED")
    t.begin("hotel")
    t.due(t.act("Finish"), "UNMET")
    t.make(ROOM, 400, differs="REPLACE")
    t.finish(requires=[ROOM])


@judges("C103 C107 C108")
def unpaid(t):
    room, _ = paid_room(t, cancel_on_loss=True)
    t.report(room, "ENDED")
    t.work("CANCEL", "CANCELLED")
    t.due(t.listed(), ["LOST"])
    t.step("rebook", ROOM, 500)
    t.due(t.listed(), ["UNPAID"])
    t.step("repay", PAY, 500, "CHARGE", needs=FOR_ROOMS)
    t.due(t.listed(), [])


@judges("C113 C114")
def overdue(t):
    t.step("hotel", ROOM, 300)
    t.step("hold", PAY, 300, "HOLD")
    t.of_task("SetTask", deadline=dict(requires=[PAY], within_ms=1000))
    first = t.of_task("GetTask")["deadline"]
    t.of_task("SetTask", deadline=dict(requires=[PAY], within_ms=1000))
    t.due(t.of_task("GetTask")["deadline"], first)
    t.soon(t.listed, ["OVERDUE"] * int(t.of_task("Review/DescribeTask")["claims"]))
    t.begin("capture")
    capture = t.commit(t.grant(PAY, 300, "CAPTURE"), pending=True)
    t.due("OVERDUE" in t.listed(), True)
    t.report(capture, "CONFIRMED")
    t.soon(t.listed, [])


@judges("C115 C116")
def deadline_cancels(t):
    late, began = t.beside("late"), time.time()
    paid_room(t)
    late.step("hotel", ROOM, 300)
    for trip in t, late:
        trip.of_task("SetTask", deadline=dict(requires=[PAY], within_ms=5000, otherwise="OVERDUE_CANCEL"))
    late.work("CANCEL", "CANCELLED")
    closed = int(late.of_task("Review/DescribeTask")["closure"]["closedAtMs"]) / 1000
    t.ops[-1]["served"] = dict(since=began, until=closed, least=5)
    late.due(late.try_begin("pay"), "CLOSED")
    t.begin("mail")


@judges("C120 O128")
def tombstone(t):
    t.begin("hotel")
    room, began = t.make(ROOM, 300), time.time()
    t.of_task("Review/CloseTask", retention_ms=3000)
    t.soon(lambda: gist(t.ask("GetTask", task=t.task)), "CLOSED")
    erased = int(t.of_task("Review/DescribeTask")["closure"]["shrunkAtMs"]) / 1000
    t.ops[-1]["served"] = dict(since=began, until=erased, least=3)
    t.due(t.try_begin("hotel"), "CLOSED")
    t.due(t.claim(FLIGHT, 200), "FENCED")
    t.due(t.report(room, "ENDED"), "not_found")


@judges("C122 C123 C124")
def waves(t):
    t.begin("trip")
    wishes = t.wish(PAY, 600, "CHARGE", needs=FOR_ROOMS), t.wish(ROOM, 300), t.wish(intent("lodging", "bob"), 300)
    opened = t.act("OpenTurn", request_id="turn", calls=calls(*wishes))
    t.due([verdict.get("wave", 0) for verdict in opened["verdicts"]], [1, 0, 0])

    def send(n):
        return t.act("Claim", **wishes[n], turn=dict(turn=opened["turn"], call=str(n)))

    rooms = [token(t.due(send(n), "granted")) for n in (1, 2)]
    t.due(send(0), "UNRESOLVED")
    t.act("Fail", token=rooms[0], declined=True)
    t.commit(rooms[1])
    t.due(send(0), "WITHHELD")
    refunds = [t.wish(intent("lodging", "bob"), amount, "REFUND", key=str(amount)) for amount in (80, 250)]
    t.due(verdicts(t.act("OpenTurn", request_id="next", calls=calls(*refunds))), ["WITHHELD", "CONFLICT"])


def ask_to_pay(t, amount, call="0"):
    t.begin("pay")
    wish = t.wish(PAY, amount, "CHARGE", needs=FOR_ROOMS)
    return t.act("PauseTurn", key="chat", calls=[dict(id=call, claim=wish)])["turn"]


@judges("C125 C127 C128")
def approval(t):
    t.step("hotel", ROOM, 300)
    first = ask_to_pay(t, 300)
    change_room(t)
    t.finish()
    t.begin("pay", approval=first)
    seen = refusal(t.due(t.claim(PAY, 300, "CHARGE", needs=FOR_ROOMS), "STALE"))[10][0].decode()
    t.due(t.claim(PAY, 300, "CHARGE", needs=FOR_ROOMS, seen=seen), "STALE")
    second = ask_to_pay(t, 450, "anew")
    t.due(t.try_begin("pay", approval=first), "STALE")
    t.begin("pay", approval=second)
    t.make(PAY, 450, "CHARGE", needs=FOR_ROOMS)
    t.finish()


@judges("C126 C127")
def approved_terms(t):
    t.step("hotel", ROOM, 300)
    asked = ask_to_pay(t, 300)
    t.begin("pay", resumes_turn=asked)
    (more,) = calls(t.wish(PAY, 900, "CHARGE", needs=FOR_ROOMS))
    for edited, right in (False, "STALE"), (True, "ok"):
        opened = t.act("OpenTurn", request_id=right, approval=asked, calls=[more | dict(edited=edited)])
        t.due(verdicts(opened), [right])


@judges("C129 C130")
def rejection(t):
    t.step("hotel", ROOM, 300)
    asked = ask_to_pay(t, 300)
    t.begin("pay", resumes_turn=asked)
    t.due(t.act("Finish"), "UNMET")
    t.due(t.act("EndTurnCall", call=dict(turn=asked, call="0"), end="TURN_CALL_END_REJECTED"), "ok")
    t.begin("pay", resumes_turn=asked)
    yes = calls(t.wish(PAY, 300, "CHARGE", needs=FOR_ROOMS))
    t.due(t.act("OpenTurn", request_id="yes", approval=asked, calls=yes).get("passes"), None)
    t.due(t.act("Finish"), "UNMET")
    t.finish(allow_undone=True)


def race(t, count, *wish, **fields):
    trips = [t.beside(n) for n in range(count)]
    for trip in trips:
        trip.begin("hotel")
    with concurrent.futures.ThreadPoolExecutor(count) as pool:
        answers = list(pool.map(lambda trip: trip.claim(*wish, **fields), trips))
    return list(zip(trips, answers, strict=True))


@judges("C131 C132")
def shared_limit(t):
    card = t.account(150_000)
    answers = race(t, 16, ROOM, 30_000, accounts=card)
    t.due(sorted(gist(answer) for _, answer in answers), ["OVER_BUDGET"] * 11 + ["granted"] * 5)
    for other in dict(currency="eur"), dict(currency="usd", period="PERIOD_WEEK"):
        t.due(t.ask("Review/SetAccount", name=card[0], limit=1, version=1, **other), "CONFLICT")
    t.account(1, version=1)
    t.uses(card, 150_000)


@judges("C136 C137")
def exclusive(t):
    nights = intent("lodging", t.task, (1, 4))
    answers = race(t, 4, nights, 300, exclusive=True)
    t.due(sorted(gist(answer) for _, answer in answers), ["CONFLICT"] * 3 + ["granted"])
    holder, granted = next(pair for pair in answers if pair[1].get("granted"))
    holder.commit(token(granted))
    holder.of_task("Review/CloseTask")
    t.begin("hotel")
    t.due(holder.task in t.due(t.claim(nights, 400, exclusive=True, differs="REPLACE"), "CONFLICT")["message"], True)
    t.make(nights, 400)


@judges("C135 C138 C139")
def periods(t):
    card = t.account(500, period="PERIOD_MONTH")
    terms = dict(provider=t.provider, accounts=card, terms=dict(purpose="PURPOSE_BOOK", currency="usd"))
    t.of_task("Review/Import", intent=ROOM, amount=900, made_at_ms=int(time.time() - 40 * 86_400) * 1000, **terms)
    t.begin("change")
    t.due(t.resolve(token(t.ops[-2]["answer"]), "ADOPT"), "ok")
    t.due(t.claim(ROOM, 501, "ADD", key="suite"), "OVER_BUDGET")
    t.make(ROOM, 100, "ADD", key="night")
    t.uses(card, 100)
    t.make(ROOM, 150, "REFUND", key="noise")
    t.uses(card, 0)
    t.due(t.claim(intent("yacht"), 100), "CONFLICT")  # By run.py's rule.


@judges("C142 C143 C145 C146 C147 C150")
def limits(t):
    attempt, big = t.begin("x" * 256, lease_ms=86_400_000), encoded("x" * 2**20)
    t.due(t.try_begin("x" * 257), "invalid_argument")
    t.due(t.try_begin("long", lease_ms=86_400_001), "invalid_argument")
    t.due(t.claim(ROOM, 1, provider="nobody"), "not_found")
    t.due(t.claim(ROOM, 1, budget="none"), "not_found")
    for flaw in dict(wait_ms=3_600_001), dict(currency="x" * 33), dict(needs=FOR_ROOMS * 1001):
        t.due(t.claim(ROOM, 1, **flaw), "invalid_argument")
    t.due(t.claim(ROOM, 1, request="eHh4" + big), "invalid_argument")
    t.due(t.claim(ROOM, 2**63 - 1, request=big, dry={}), "granted")
    many = [t.wish(intent("ticket", str(n)), 1, attempt=attempt) for n in range(257)]
    t.due(t.act("CheckTurn", calls=calls(*many)), "invalid_argument")
    t.due(t.act("CheckTurn", calls=calls(*many[:256])).get("passes"), True)
    t.due(t.ask("ClaimAll", claims=many[:101]), "invalid_argument")
    t.must("ClaimAll", claims=many[:100])
    t.promises = "C149"
    t.due(0 < len(refusal(t.due(t.claim(intent("ticket"), 1), "CONFLICT"))[2]) <= 32, True)
