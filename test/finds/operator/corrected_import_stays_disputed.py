"""U505. After a restore, the import of a room's change is refused: "say what it amends or replaces". The operator adds `amends`,
and it is imported. The room must then be unlisted, and take an added night. --control: the first row has `amends`."""

from lib.moves import CONTROL, Cluster, Refused, b64, main, terms


def story(lab):
    cluster = Cluster(lab, "a").init().shop()
    old = cluster.step("trip", "hotel", "H-1", "book", 300, request=b64("single"))
    cluster.back_up()
    token = cluster.step("trip", "upgrade", "H-2", "add", 100, {"key": "suite"}, intent={"kind": "lodging"})
    cluster = cluster.lose_and_restore()
    for amends in [""] * (not CONTROL) + [old]:
        rows = [
            "task,step,kind,receipt,amount,token,request,amends",
            f"trip,upgrade,lodging,H-2,400,{token},suite,{amends}",
        ]
        done = cluster.tool("import", "--provider", "hotel", "--file", cluster.sheet(rows))
    if done.returncode:
        raise RuntimeError("the change was not imported")
    cluster.release()
    try:
        cluster.claim(cluster.begin("trip", "night"), amount=50, terms=terms("add", key="night"))
    except Refused as refusal:
        return f"the import exits with 0, the task lists {cluster.listed('trip')}, and a night is refused: {refusal}"


main(story)
