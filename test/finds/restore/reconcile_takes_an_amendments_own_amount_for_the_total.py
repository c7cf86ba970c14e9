"""A charge of 300 that states no purpose, as all of 0.6.0's do, is amended to 400 after the backup. The bank's line for that call has 100, the money that it moved.
`reconcile --apply` must record a total of 400, or leave the line to a person. --control makes the backup after the amendment, and the very same line then matches."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from rig import CONTROL, Firm, check, main, tool


def scenario(binary):
    firm = Firm(binary)
    il, calls = firm.il, []

    def charge(attempt, total, amends=None):
        def send(grant):
            calls.append((grant.token, total - (grant.amended[-1].amount if grant.amended else 0)))
            return f"ch_{len(calls)}"

        attempt.perform(
            il.Intent("payment"), send, provider="bank", request=f"total {total}", amount=total, amends=amends
        )

    check(not firm.run("order", "pay", lambda a: charge(a, 30000)), "no charge")
    if not CONTROL:
        firm.back_up()
    check(not firm.run("order", "raise", lambda a: charge(a, 40000, calls[0][0])), "no amendment")
    if CONTROL:
        firm.back_up()
    firm.lose_and_restore()
    (file := firm.folder / "bank.csv").write_text(
        "token,id,amount,task,step,kind,amends,request\n"
        f'{calls[0][0]},ch_1,{calls[0][1]},order,pay,payment,,"""total 30000"""\n'
        f'{calls[1][0]},ch_2,{calls[1][1]},order,raise,payment,{calls[0][0]},"""total 40000"""\n'
    )
    print(file.read_text(), end="")
    if tool(firm.cluster, "reconcile", "--provider", "bank", "--file", file, "--apply")[0]:
        return None
    firm.release()
    standing = firm.ledger.standing("order")
    firm.run("order", "raise-again", lambda a: charge(a, 45000, standing.effects[0].token))
    if (paid := sum(amount for _, amount in calls)) != 45000 or standing.totals["payment"] != 40000:
        return f"reconcile exited with 0, and left a total of {standing.totals['payment']} for 40000; a rise to 45000 then made the customer pay {paid}"


main(scenario)
