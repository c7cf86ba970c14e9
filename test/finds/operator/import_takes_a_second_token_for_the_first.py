"""O518. A provider gives every call of a sale the same reference. Two refunds of 80 are imported, each with its own token.
`import` must record both, or refuse the second. --control: each has an id of its own."""

from lib.moves import CONTROL, Cluster, main


def story(lab):
    cluster = Cluster(lab, "a").init().shop()
    charge, rows = cluster.step("trip", "pay", "QX7PLM", "charge", 300), ["task,kind,purpose,of,token,id,amount"]
    rows += [f"trip,payment,refund,{charge},{letter * 20},{letter if CONTROL else 'QX7PLM'},80" for letter in "AB"]
    done = cluster.tool("import", "--provider", "bank", "--file", cluster.sheet(rows))
    if done.returncode == 0 and (paid := cluster.paid("trip")) != 140:
        return f"the second refund is 'on record already', with exit 0, and the ledger has {paid} paid and not 140"


main(story)
