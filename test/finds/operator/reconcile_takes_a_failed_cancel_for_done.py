"""O308. The ledger lacks three sales that stand: one whose cancellation failed, one whose full refund failed, and one
of 300 with 100 added and 300 refunded. `reconcile --apply` must import them, and not say that they were undone.
--control leaves out the last line of each."""

from lib.rig import CONTROL, Site, main

FOLLOW_UPS = {
    "a": ["cancel,30000,failed"],
    "b": ["refund,30000,failed"],
    "c": ["add,10000,paid", "refund,30000,paid"],
}


def scenario(binary):
    site, lines = Site(binary).open(), ["id,of,purpose,amount,status,task,kind"]
    for task, rest in FOLLOW_UPS.items():
        lines.append(f"ch_{task},,charge,30000,paid,{task},payment")
        lines += [f"tx_{task}{i},ch_{task},{line},," for i, line in enumerate(rest[:-1] if CONTROL else rest)]
    _, said = site.reconcile(lines, "--apply")
    if missing := [task for task in FOLLOW_UPS if not site.client.effects(task)]:
        return f"the standing sales of {missing} were not imported; {said.count('shows it undone')} are called undone"


main(scenario)
