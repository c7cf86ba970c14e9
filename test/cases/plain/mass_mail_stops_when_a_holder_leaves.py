"""A job mails ten ticket holders, and is killed after the fifth. One who has had the mail returns their ticket, so the retries
read a list of nine. The provider has `nothing_to_undo`. Right: the other five get their mail, and nobody gets two."""

import intentledger as il

from kit import Shop, child, cli, control, die, name, outcome, play, serving, show, verdict

MAIL, HOLDERS = Shop("mail"), [f"holder-{n}" for n in range(10)]


@il.protect(provider=MAIL.name, intent=lambda holder: il.Intent("mail", holder))
def send(grant, event, holder):
    return MAIL.act(grant.token, f"{event}/{holder}")


def announce(ledger, event, holders, then=lambda: None):
    def work(_):
        for holder in holders:
            send(event, holder)
        then()
        return len(holders)

    return outcome(lambda: ledger.run(name(event), "announce", work))


def crash(event):
    announce(il.Ledger(), event, HOLDERS[:5], die)


def mails(event):
    return sorted(mail.split("/")[1] for mail in MAIL.ever() if mail.startswith(event))


def main():
    ledger = serving(MAIL.provider(cancel=None, nothing_to_undo=True, if_left_out="keep"))
    for event in "same", "fewer":
        child(crash, event).wait()
    told = announce(ledger, "same", HOLDERS)
    control(told == 10 and mails("same") == HOLDERS, f"a retry with the same list gave {show(told)}")

    told = [announce(ledger, "fewer", HOLDERS[:2] + HOLDERS[3:]) for _ in range(3)]
    listed = name("fewer") in cli("claims")[1]
    verdict(
        mails("fewer") == HOLDERS,
        f"{len(mails('fewer'))} of 10 have the mail; the last retry got {show(told[-1])}; listed: {listed}",
    )


play(main)
