"""Python SDK: a Pydantic `SecretStr` is stored in the request as "**********", whatever it holds.

A transfer's payee has `iban: SecretStr`, and the bank honours idempotency keys. (1) An attempt pays a wrong account
and fails. Its retry names the right one. (2) In another order the first call never arrives, so the check repeats it
from `claim.request`.

Right: (1) raises Differs, and is not told that the other account was paid. (2) The bank is sent the payee's account,
or nothing. Refusing such an argument before any call is fine too. The control has a `str`."""

import contextlib
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "lib"))
import rig

rig.with_sdk("pydantic")
import intentledger as il
import pydantic

transfers = {}


class Payee(pydantic.BaseModel):
    iban: str if rig.CONTROL else pydantic.SecretStr


def send(token, payee):
    transfers.setdefault(token, payee.iban if rig.CONTROL else payee.iban.get_secret_value())
    return "sent"


bank = il.Provider(
    "bank", check=il.checks.idempotent(lambda claim: send(claim.token, Payee(**claim.request["payee"])), key_life=86400)
)


def scenario():
    wrong, unreachable = [], []

    @il.protect(provider=bank, intent=il.Intent("payout"), amount=lambda cents: cents)
    def transfer(grant, payee: Payee, cents: int):
        token = grant.token
        if unreachable:
            raise TimeoutError("the bank did not answer")
        return send(token, payee)

    def run(task):
        try:
            return ledger.run(task, "pay", lambda _: transfer(Payee(iban="RIGHT-ACCOUNT"), 5000), patience=15)
        except (il.Refused, il.Invalid) as refusal:
            return type(refusal).__name__

    with rig.Cluster():
        ledger = il.Ledger()
        ledger.set_provider(bank)
        ledger.serve(bank)
        with contextlib.suppress(il.Invalid), ledger.begin("order-1", "pay"):
            transfer(Payee(iban="WRONG-ACCOUNT"), 5000)
        for task in ("order-1", "order-2"):
            told, paid = run(task), list(transfers.values())
            print(f"{task}: the transfer to RIGHT-ACCOUNT ended with {told!r}, and the bank has {paid}")
            if (told == "sent" and paid != ["RIGHT-ACCOUNT"]) or (task == "order-2" and set(paid) - {"RIGHT-ACCOUNT"}):
                wrong.append(f"{task} was told {told!r}, and the bank has {paid}")
            transfers.clear()
            unreachable.append(True)
    return "; ".join(wrong)


rig.main(scenario)
