"""A bank debit answers "pending", and fails later. Meanwhile it is retried, and the order's mail and shipment are due.
Right: no second debit meanwhile; the mail goes and the goods wait; one new debit follows the failure."""

import intentledger as il

from kit import Shop, child, control, die, name, outcome, play, refused, serving, show, verdict

bank, post = Shop("bank"), Shop("post")


@il.protect(provider=bank.name, intent=il.Intent("payment"), amount=5000, purpose="charge", currency="usd")
def debit(grant):
    bank.act(grant.token, grant.token, 5000)
    if CRASH:
        die()
    return il.Pending(grant.token)


CRASH = False


def crash():
    global CRASH
    CRASH = True
    il.Ledger().run(name("order"), "pay", lambda _: debit())


def main():
    search = lambda claim: (found := bank.find(claim.token)) and il.Pending(found)
    ledger, order = serving(bank.provider(check=il.checks.lookup(search)), post.provider()), name("order")
    pay = lambda **options: outcome(lambda: ledger.run(order, "pay", lambda _: debit().receipt, **options))

    def send(what, **options):
        work = lambda a: (
            a.perform(
                il.Intent(what), lambda g: post.act(g.token, what), provider=post.name, request=what, **options
            ).receipt
        )
        return outcome(lambda: ledger.run(order, what, work, patience=3))

    child(crash).wait()
    first, again = pay(), pay()
    control(not refused(first), f"the retry gave {show(first)}")
    _mail, early = send("mail"), send("goods", needs=[il.Intent("payment")])
    meanwhile = len(bank.ever()), post.standing()

    bank.undo(first)
    for _ in range(2):
        ledger.report(first, "ended")
    stale = pay()
    second = pay(reopen=stale) if isinstance(stale, il.Undone) else stale
    ledger.report(second, "confirmed", receipt=second)
    ledger.report(first, "ended")  # A late copy.
    send("goods", needs=[il.Intent("payment")])
    right = first == again and meanwhile == (1, ["mail"]) and refused(early) and refused(stale)
    right = right and bank.standing() == [second] and post.standing() == ["mail", "goods"]
    verdict(
        right,
        f"meanwhile {meanwhile}, goods {show(early)}; then {bank.cents()} cents in {len(bank.ever())} debits, sent {post.standing()}",
    )


play(main)
