"""O309. A statement has whole dollars, and `--decimals 2` is left out. Its line for a charge of 30000 says 300, which
`reconcile` sees. `--apply` must then not record that sale's refund of 80 as 80 cents, which a run with the right flag
cannot mend. --control gives the flag in both runs."""

from lib.rig import CONTROL, Site, main, terms


def scenario(binary):
    site = Site(binary).open()
    site.step("trip", "pay", "ch_1", amount=30000, terms=terms("charge"))
    lines = ["id,purpose,of,amount", "ch_1,charge,,300", "re_1,refund,ch_1,80"]
    site.reconcile(lines, "--apply", *(["--decimals", 2] if CONTROL else []))
    site.reconcile(lines, "--apply", "--decimals", 2)
    if (paid := site.money("trip")) != 22000:
        return f"the ledger has {paid} paid, and the bank 22000"


main(scenario)
