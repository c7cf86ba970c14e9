"""O305. A step adds 70 to a charge of 300 after the backup. `reconcile --apply` records it with its id and its step's
key. The bank then delivers that addition's event, which had failed in the outage. It must count once.
--control makes it a refund."""

from lib.rig import CONTROL, Site, check, main, terms

PURPOSE, DUE = ("refund", 23000) if CONTROL else ("add", 37000)


def scenario(binary):
    site = Site(binary).open()
    sale = site.step("trip", "pay", "ch_1", amount=30000, terms=terms("charge"))
    site.back_up()
    token = site.step("trip", "change", "tx_2", amount=7000, terms=terms(PURPOSE, key="bag"))
    site = site.lose_and_restore()
    lines = ["token,id,purpose,of,key,amount", f"{sale},ch_1,charge,,,30000", f"{token},tx_2,{PURPOSE},ch_1,bag,7000"]
    check(site.reconcile(lines, "--apply")[0] == 0 and site.money("trip") == DUE, "it was not recorded")
    site.release()
    site.tool("report", sale, "--outcome", "confirmed", "--purpose", PURPOSE, "--id", "tx_2", "--amount", 7000)
    if (paid := site.money("trip")) != DUE:
        return f"the ledger has {paid} paid, and the bank {DUE}"


main(scenario)
