"""Python: a Pydantic argument has a field `payee: Payee`, and is given a subclass, `BankPayee`, which adds the IBAN.
The request is stored without it.

The bank honours idempotency keys. (1) An attempt pays a wrong account and fails. Its retry names the right one. (2)
In another order the first send never arrives, so the check repeats `claim.request`; with no IBAN, the bank pays the
payee's account on file.

Right: (1) raises Differs, and is not told that the other account was paid. (2) The bank pays the account that was
named, or nothing. Refusing such an argument is right too. The control declares the field as `BankPayee`."""

import contextlib

from lib.pysdk import rig

rig.with_sdk("pydantic")
import intentledger as il
import pydantic

transfers = {}


class Payee(pydantic.BaseModel):
    name: str


class BankPayee(Payee):
    iban: str


class Payout(pydantic.BaseModel):
    payee: BankPayee if rig.CONTROL else Payee
    cents: int


def send(token, payee):
    transfers.setdefault(token, payee.get("iban", "ACCOUNT-ON-FILE"))
    return "sent"


bank = il.Provider(
    "bank",
    check=il.checks.idempotent(lambda claim: send(claim.token, claim.request["payout"]["payee"]), key_life=86400),
)


def scenario():
    wrong, unreachable = [], []

    @il.protect(provider=bank, intent=il.Intent("payout"), amount=lambda payout: payout.cents)
    def transfer(grant, payout: Payout):
        token = grant.token
        if unreachable:
            raise TimeoutError("the bank did not answer")
        return send(token, payout.payee.model_dump())

    def to(iban):
        return transfer(Payout(payee=BankPayee(name="Ada", iban=iban), cents=5000))

    with rig.Cluster():
        ledger = il.Ledger()
        ledger.set_provider(bank)
        ledger.serve(bank)
        with contextlib.suppress(il.Invalid), ledger.begin("order-1", "pay"):
            to("WRONG-ACCOUNT")
        for task in ("order-1", "order-2"):
            try:
                told = ledger.run(task, "pay", lambda _: to("RIGHT-ACCOUNT"), patience=15)
            except (il.Refused, il.Invalid) as refusal:
                told = type(refusal).__name__
            paid = list(transfers.values())
            print(f"{task}: the transfer to RIGHT-ACCOUNT ended with {told!r}, and the bank has {paid}")
            if (told == "sent" and paid != ["RIGHT-ACCOUNT"]) or (task == "order-2" and set(paid) - {"RIGHT-ACCOUNT"}):
                wrong.append(f"{task} was told {told!r}, and the bank has {paid}")
            transfers.clear()
            unreachable.append(True)
    return "; ".join(wrong)


rig.main(scenario)
