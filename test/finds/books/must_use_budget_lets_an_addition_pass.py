"""A key with --must-use-budget adds 9,000,000 to a charge that has no budget, in a task whose budget is 500.

In the control the charge names that budget.
"""

from lib import rig


def trial(cluster):
    operator = cluster.start().key("deploy", "operator", "travel")
    operator.call("SetProvider", name="bank")
    operator.call("SetTask", task="trip-1", budgets={"trip": 500})
    payer = cluster.key("payer", "agent", "travel", "--allow", "claim,amend:bank")
    payer.make(
        "trip-1",
        "pay",
        "bank",
        "payment",
        amount=300,
        budget="trip" if rig.CONTROL else "",
        terms={"purpose": "PURPOSE_CHARGE"},
    )
    print(cluster.command("key", "narrow", "payer", "--allow", "claim,amend:bank", "--must-use-budget"))
    attempt = payer.begin("trip-1", "extra")
    try:
        claim = payer.claim(
            attempt, "bank", "payment", amount=9_000_000, terms={"purpose": "PURPOSE_ADD", "key": "upgrade-1"}
        )["claim"]
    except rig.Refused as refusal:
        if refusal.code not in ("permission_denied", "failed_precondition"):
            raise
        return False, f"the addition is refused: {refusal}"
    return True, f"an addition of {claim['part']['amount']} is granted, with the budget {claim.get('budget', '')!r}"


rig.main(trial)
