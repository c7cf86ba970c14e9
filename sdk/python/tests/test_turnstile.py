import asyncio

from intentledger._core.turnstile import _Turnstile


def test_a_backlog_goes_eight_at_a_time_in_the_order_of_its_arrival():
    async def scenario():
        turnstile, rounds = _Turnstile(), [[]]

        async def job(number):
            await turnstile.enter()
            rounds[-1].append(number)

        jobs = asyncio.gather(*map(job, range(24)))
        while not jobs.done():
            await asyncio.sleep(0)
            rounds.append([])
        return list(filter(None, rounds))

    assert asyncio.run(scenario()) == [list(range(first, first + 8)) for first in (0, 8, 16)]


def test_fresh_jobs_go_ahead_of_those_that_have_waited_for_a_second(monkeypatch):
    async def scenario():
        turnstile, gone, clock = _Turnstile(), [], [0.0]
        monkeypatch.setattr("intentledger._core.turnstile.now", lambda: clock[0])

        async def job(name, arrives_at):
            clock[0] = arrives_at
            of_backlog = await turnstile.enter()
            gone.append((name, of_backlog))

        await asyncio.gather(*(job("old", 0) for _ in range(100)), job("fresh", 2))
        return gone

    assert asyncio.run(scenario())[7:11] == [("old", False), ("old", True), ("fresh", False), ("old", True)]


def test_a_begin_whose_answer_was_lost_goes_ahead_of_all_that_wait():
    async def scenario():
        turnstile, gone = _Turnstile(), []

        async def job(name):
            await turnstile.enter(may_have_landed=name == "resent")
            gone.append(name)

        await asyncio.gather(*(job("new") for _ in range(100)), job("resent"))
        return gone

    assert asyncio.run(scenario()).index("resent") == 8


def test_a_step_waits_for_its_turn_and_its_later_requests_do_not(ledger, task, monkeypatch):
    turns, enter = [], _Turnstile.enter

    async def counted(turnstile, **options):
        turns.append(await enter(turnstile, **options))

    ledger.connect()  # A Begin that waits for a connection takes a second turn.
    monkeypatch.setattr(_Turnstile, "enter", counted)
    assert ledger.run(task, "book", lambda attempt: attempt.decide("turns", len(turns))) == len(turns) > 0
