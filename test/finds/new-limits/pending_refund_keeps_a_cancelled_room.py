"""U602. After the backup, a refund of 80 from a room of 300 is pending. The room is cancelled, and all 300 come back,
so that refund will fail. After `reconcile --apply` and the release, no step may be handed the room.
--control: the refund's line has failed already."""

from desk import COLUMNS, CONTROL, Refused, forgotten, main, terms


def story(lab):
    cluster, since, refund = forgotten(lab, "refund")
    lines = [
        COLUMNS,
        f"{refund},F-1,refund,H-1,case-7,80,usd,{'failed' if CONTROL else 'pending'},trip,change,lodging",
        ",C-1,cancel,H-1,,300,usd,succeeded,trip,call-off,lodging",
    ]
    for _ in range(2):
        cluster.reconcile("hotel", lines, "--since", since, "--apply")
    cluster.release()
    try:
        answer = cluster.claim(cluster.begin("trip", "rebook"), terms=terms("book"))
    except Refused as refusal:
        print(refusal)
        answer = {}
    print(answer)
    if "COMMITTED" in (standing := cluster.tool("task", "standing", "trip").stdout):
        handed = answer.get("claim", {}).get("state")
        return f"the cancelled room stands ({standing.splitlines()[-1]}), a step gets {handed}; listed: {cluster.listed('trip')}"


main(story)
