"""A step that requires a payment books a room. The card is declined on each try, and the queue gives up.
Right: the unpaid room is listed for a person, as it is if the worker is killed instead."""

import intentledger as il

from kit import ADDR, Shop, child, control, die, name, outcome, play, serving, until, verdict

inn, bank = Shop("inn"), Shop("bank")
ROOM, PAYMENT = il.Intent("lodging"), il.Intent("payment")


def decline(grant):
    raise il.Declined("card_declined")


def worker(label):
    def work(attempt):
        attempt.perform(
            ROOM, lambda g: inn.act(g.token, label, 300), provider=inn.name, amount=300, request="room", currency="usd"
        )
        if label == "killed":
            die()
        attempt.perform(
            PAYMENT,
            decline,
            provider=bank.name,
            needs=[ROOM],
            amount=300,
            request="card",
            purpose="charge",
            currency="usd",
        )

    outcome(lambda: il.Ledger(ADDR).run(name(label), "book", work, requires=[PAYMENT]))


def main():
    ledger = serving(inn.provider(), bank.provider())
    for label in ("declined", "declined", "killed"):
        child(worker, label).wait()
    control(until(lambda: ledger.get_task(name("killed")).open), "a killed worker's room is not listed")
    listed = until(lambda: ledger.get_task(name("declined")).open, 10)
    verdict(
        bool(listed) or "declined" not in inn.standing(),
        f"rooms {inn.standing()}, paid 0; {len(listed)} listed for the declined one",
    )


play(main)
