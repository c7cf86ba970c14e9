"""O612. A charge of 300 has a refund of 80. After the backup the room becomes one of 450, and 370 is charged anew. Both statements
are applied. A second chat that asks for the same refund must be handed its receipt. --control: the backup comes after all that."""

from lib.moves import CONTROL, Cluster, Refused, b64, main, stamp, terms

ROOM = [{"intent": {"kind": "lodging"}}]


def replace(cluster, attempt, kind, provider, receipt, **more):
    for _ in range(5):
        try:
            grant = cluster.claim(
                attempt, kind, provider, 450, request=b64("new"), ifDiffers="IF_DIFFERS_REPLACE", **more
            )
        except Refused:
            for chore in cluster.call("Ledger/PollChores", {"provider": provider, "waitMs": 3000}).get("chores", []):
                finding = {"task": "trip", "token": chore["claim"]["token"], "choreId": chore["id"]}
                cluster.call(
                    "Ledger/Settle",
                    {"findings": [finding | {"outcome": "OUTCOME_CANCELLED", "coversAmendments": True}]},
                )
        else:
            return cluster.call(
                "Ledger/Commit", {"attempt": attempt, "token": grant["claim"]["token"], "receipt": b64(receipt)}
            )
    raise RuntimeError("the replacement was not granted")


def story(lab):
    cluster = Cluster(lab, "a").init().shop()
    cluster.step("trip", "hotel", "H-1", "book", 300)
    cluster.step("trip", "pay", "ch_1", "charge", 300, needs=ROOM)
    cluster.step("trip", "goodwill", "re_1", "refund", 80, {"key": "case-7"})
    cluster.back_up()
    since, attempt = stamp(), cluster.begin("trip", "upgrade")
    replace(cluster, attempt, "lodging", "hotel", '"H-2"', terms=terms("book"))
    replace(cluster, attempt, "payment", "bank", '"ch_2"', terms=terms("charge"), needs=ROOM)
    cluster.call("Ledger/Finish", {"attempt": attempt})
    if CONTROL:
        cluster.back_up()
    cluster = cluster.lose_and_restore()
    header = "id,purpose,of,amount,currency,task,step,kind,needs,request"
    statements = {
        "hotel": ["C-1,cancel,H-1,300,usd,trip,upgrade,,,", "H-2,book,,450,usd,trip,upgrade,lodging,,new"],
        "bank": ["re_2,cancel,ch_1,220,usd,trip,upgrade,,,", "ch_2,charge,,370,usd,trip,upgrade,payment,lodging,new"],
    }
    for provider, lines in statements.items():
        if cluster.reconcile(provider, [header, *lines], "--since", since, "--apply").returncode:
            raise RuntimeError("the statement was not applied")
    cluster.release()
    try:
        answer = cluster.claim(
            cluster.begin("trip", "chat-2"), "payment", "bank", 80, terms=terms("refund", key="case-7")
        )
    except Refused as refusal:
        return f"the new charge has taken the refund off, and the chat is told: {refusal}"
    return answer.get("granted") and "the refund is granted again"


main(story)
