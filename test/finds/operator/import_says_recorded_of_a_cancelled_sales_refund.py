"""O507. After the backup, 80 of a charge of 300 is refunded, and the charge is cancelled. The operator settles the charge as
cancelled, and then imports the refund. `import` must record the refund or refuse it. --control imports it first."""

from lib.moves import CONTROL, Cluster, main


def story(lab):
    cluster = Cluster(lab, "a").init().shop()
    cluster.step("trip", "hotel", "H-1", "book", 300)
    charge = cluster.step("trip", "pay", "ch_1", "charge", 300, needs=[{"intent": {"kind": "lodging"}}])
    cluster.back_up()
    refund = cluster.step("trip", "goodwill", "re_1", "refund", 80, {"key": "case-7"})
    cluster = cluster.lose_and_restore()
    if not CONTROL:
        finding = {"task": "trip", "token": charge, "outcome": "OUTCOME_CANCELLED", "manual": True, "note": "the bank"}
        cluster.call("Ledger/Settle", {"findings": [finding]})
    rows = ["task,kind,purpose,of,token,id,step-key,amount", f"trip,payment,refund,{charge},{refund},re_1,case-7,80"]
    done = cluster.tool("import", "--provider", "bank", "--file", cluster.sheet(rows))
    cluster.tool("task", "entries", "trip")
    print("listed:", cluster.listed("trip"))
    entries = cluster.call("Ledger/ListEntries", {"task": "trip"})["entries"]
    if done.returncode == 0 and not any(entry.get("refunded") for entry in entries):
        return "import counts the refund as imported and exits with 0, but the ledger has neither it nor its key"


main(story)
