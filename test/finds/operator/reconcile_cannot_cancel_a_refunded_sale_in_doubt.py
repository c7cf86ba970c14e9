"""O315. A charge of 300 is under way at the backup. 80 is then refunded, and the rest is cancelled, so its line has
the status `cancelled`. `reconcile --apply` must record all that. --control gives that line the status `paid`."""

from lib.rig import CONTROL, Site, main, terms


def scenario(binary):
    site = Site(binary).open()
    _, token = site.claim("trip", "pay", amount=30000, terms=terms("charge"))
    site.back_up()
    site = site.lose_and_restore()
    lines = [
        "token,id,purpose,of,key,amount,status",
        f"{token},ch_1,charge,,,30000,{'paid' if CONTROL else 'cancelled'}",
        ",re_2,refund,ch_1,bag,8000,paid",
        ",cx_3,cancel,ch_1,,22000,paid",
    ]
    codes = [site.reconcile(lines, "--apply")[0] for _ in range(2)]
    return codes[-1] and "the refund waits for the charge, and the charge's line for the refund, in every run"


main(scenario)
