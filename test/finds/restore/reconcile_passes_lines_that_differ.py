"""Three statements of one line each disagree with the ledger, and `reconcile` must exit with 1 for each:
a charge whose status is Refunded, with no refund on either side; a pending line of ten times the ledger's amount; and a cancelled sale that the ledger lacks.
--control writes the same facts with a line for the refund, the status succeeded, and a line for the cancellation."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from rig import CONTROL, Firm, check, main, tool

HEAD, SOUND = "id,purpose,of,amount,status\n", "bank_1,charge,,300.00,succeeded\n"
STATEMENTS = {
    "a refunded charge that the ledger has as paid": (
        "bank_1,charge,,300.00,Refunded\n",
        SOUND + "re_1,refund,bank_1,300.00,succeeded\n",
    ),
    "a pending charge of 3000.00 for one of 300.00": (
        "bank_1,charge,,3000.00,pending\n",
        "bank_1,charge,,3000.00,succeeded\n",
    ),
    "a cancelled sale that the ledger lacks": (
        SOUND + "ch_9,charge,,120.00,cancelled\n",
        SOUND + "ch_9,charge,,120.00,succeeded\nc_9,cancel,ch_9,,succeeded\n",
    ),
}


def scenario(binary):
    firm, passed = Firm(binary), []
    check(
        not firm.run(
            "order",
            "pay",
            lambda a: firm.bank.call(a, firm.il.Intent("payment"), purpose="charge", amount=30000, request="card"),
        ),
        "no charge",
    )
    for name, forms in STATEMENTS.items():
        (file := firm.folder / "may.csv").write_text(HEAD + forms[CONTROL])
        print(file.read_text(), end="")
        if tool(firm.cluster, "reconcile", "--provider", "bank", "--file", file, "--decimals", 2)[0] == 0:
            passed.append(name)
    return passed and f"reconcile said that all matches, and exited with 0, for: {'; '.join(passed)}"


main(scenario)
