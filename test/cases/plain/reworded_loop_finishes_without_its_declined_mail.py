"""A job mails four people in a loop, which logs a failure and goes on. A model words each mail anew, so the tool has
`if_differs="keep"`. The second mail is declined once, and the job is retried. Right: that mail goes, or the step is not done."""

import itertools

import intentledger as il

from kit import Shop, cli, control, flag, flagged, name, outcome, play, refused, serving, show, verdict

MAIL, PEOPLE, WORDINGS = Shop("mail"), ["u1", "u2", "u3", "u4"], itertools.count()


@il.protect(provider=MAIL.name, intent=lambda user: il.Intent("mail", user), if_differs="keep", in_loop=True)
def send(grant, unlucky, user, text):
    if user == unlucky and not flagged(user):
        flag(user)
        raise il.Declined("try again later")
    return MAIL.act(grant.token, f"{unlucky}/{user}")


def job(ledger, unlucky):
    def work(_):
        for user in PEOPLE:
            outcome(lambda: send(unlucky, user, f"wording {next(WORDINGS)}"))
        return "all mailed"

    told = [outcome(lambda: ledger.run(name(unlucky), "notify", work)) for _ in range(3)]
    return told[-1], sorted(row.split("/")[1] for row in MAIL.ever() if row.startswith(unlucky))


def main():
    ledger = serving(MAIL.provider(cancel=None, nothing_to_undo=True))
    last = job(ledger, "u4")
    control(last == ("all mailed", PEOPLE), f"a decline of the last mail gave {show(last)}")
    told, mailed = job(ledger, "u2")
    verdict(
        refused(told) or mailed == PEOPLE,
        f"mailed {mailed}; told {show(told)}; listed: {name('u2') in cli('claims')[1]}",
    )


play(main)
