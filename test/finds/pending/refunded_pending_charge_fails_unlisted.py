"""YC9: a debit of 300 is pending at the bank when its trip is cancelled. The cancel function is told that 300 is paid, and refunds that, as money.md says.
The debit then fails, and its webhook is reported.

Right: 300 has gone back that never came, so the sale is listed. The bug: the debit is no longer checked, the report changes nothing, and the task is settled.
In the control the pending part is the capture of a hold."""

from lib import kit, raw
from lib.raw import PAYMENT, must


def scenario(cluster):
    raw.connect(cluster)
    if kit.CONTROL:
        raw.step("trip", "hold", PAYMENT, "HOLD", 300)
    part = raw.step("trip", "pay", PAYMENT, "CAPTURE" if kit.CONTROL else "CHARGE", 300, pending=True)
    must("Review/CloseTask", task="trip", cancel=True, note="The traveller is ill.")
    told = raw.serve(1)[0]
    must("Report", token=part, outcome="REPORT_ENDED")
    settled = must("Review/DescribeTask", task="trip")["closure"].get("settled", False)
    words = f"the cancel was told paid {told['part'].get('paid')}, pending {told.get('pending')}; paid and held {raw.money('trip')}; listed {raw.listed('trip')}; settled {settled}"
    return not raw.listed("trip"), words


kit.main(scenario)
