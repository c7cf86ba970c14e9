"""A job pays each invoice file that it finds. One file is reported twice, with its accent composed and then decomposed, as two
file systems spell it. The name is in the intent's subject, or in the task's name. Right: one payment either way."""

import unicodedata

import intentledger as il

from kit import Shop, cli, control, name, outcome, play, serving, show, verdict

BANK = Shop("bank")
FORMS = [unicodedata.normalize(form, "café-0417.pdf") for form in ("NFC", "NFD")]


def pay(ledger, label, task, subject, file):
    def work(attempt):
        send = lambda grant: BANK.act(grant.token, label, grant.amount)
        money = dict(purpose="charge", amount=300, currency="eur")
        return attempt.perform(
            il.Intent("payment", subject),
            send,
            provider=BANK.name,
            request={"cents": 300},
            **money,
        ).receipt

    return outcome(lambda: ledger.run(name(task), f"pay/{file}", work, input=file))


def main():
    ledger = serving(BANK.provider())
    told = [pay(ledger, "subject", "inbox/2030-05", file, file) for file in FORMS]
    control(BANK.ever() == ["subject"], f"with the name as the subject, the bank has {BANK.ever()}; told {show(told)}")

    told = [pay(ledger, "task", f"invoice/{file}", "", file) for file in FORMS]
    paid, listed = BANK.ever().count("task"), "invoice/" in cli("claims")[1]
    verdict(paid == 1, f"with the name in the task, {paid} payments; told {show(told)}; listed: {listed}")


play(main)
