"""O306. A step refunds 80 of 300 after the backup. `reconcile --apply` records it from a line that has its token. The
refund later fails, and that is reported "with the token of the part", as docs/money.md says. 300 must be paid.
--control takes the backup after the refund."""

from lib.rig import CONTROL, Site, check, main, terms


def scenario(binary):
    site = Site(binary).open()
    sale = site.step("trip", "pay", "ch_1", amount=30000, terms=terms("charge"))
    site.back_up()
    token = site.step("trip", "return", "re_2", amount=8000, terms=terms("refund", key="bag"))
    if CONTROL:
        site.back_up()
    site = site.lose_and_restore()
    lines = ["token,id,purpose,of,key,amount", f"{sale},ch_1,charge,,,30000", f"{token},re_2,refund,ch_1,bag,8000"]
    check(site.reconcile(lines, "--apply")[0] == 0 and site.money("trip") == 22000, "it was not recorded")
    site.release()
    site.tool("report", token, "--task", "trip", "--outcome", "ended")
    if (paid := site.money("trip")) != 30000:
        return f"the refund's failure was not taken: the ledger has {paid} paid, and the bank 30000"


main(scenario)
