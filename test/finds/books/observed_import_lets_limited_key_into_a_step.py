"""A key that is limited to hotels records an observed call under the step that pays. It may then retry that step.

The control leaves the import out.
"""

from lib import rig

CARD = "card 4242-4242-4242-4242, authorisation ch_3Nk9SECRET"


def trial(cluster):
    cluster.start()
    operator = cluster.key("deploy", "operator", "travel")
    payer = cluster.key("payer", "agent", "travel", "--allow", "claim,amend,cancel,chores:bank")
    hotel = cluster.key("hotel-agent", "agent", "travel", "--allow", "claim,amend,cancel,chores:hotels")
    for name in ("bank", "hotels"):
        operator.call("SetProvider", name=name)

    # The paying step journals its card, asks a person, and waits for the answer.
    attempt = payer.begin("trip-1", "pay")
    payer.call("Decide", attempt=attempt, decision={"key": "card", "value": rig.b64(CARD)})
    payer.call("PauseTurn", attempt=attempt, key="chat-1", memo=rig.b64(CARD))
    payer.call("Release", attempt=attempt)

    def enter():
        try:
            return hotel.call("Begin", task="trip-1", step="pay", attempt_id=rig.new_id(), lease_ms=60000)
        except rig.Refused as refusal:
            if refusal.code != "permission_denied":
                raise
            print("Begin:", refusal)

    if enter():
        raise RuntimeError("the key was let in before its import")
    if not rig.CONTROL:
        try:
            room = hotel.call(
                "Import",
                task="trip-1",
                step="pay",
                observed=True,
                provider="hotels",
                intent={"kind": "lodging"},
                receipt=rig.b64("HX-1"),
                note="observed",
            )["claim"]["token"]
        except rig.Refused as refusal:
            if refusal.code != "permission_denied":
                raise
            return False, "the import is refused"
    if not (begun := enter()):
        return False, "the hotel agent stays out of the step that pays"
    print("decisions:", [rig.unb64(d["value"]) for d in begun.get("decisions", [])])
    print("memos:", [rig.unb64(p["memo"]) for p in begun.get("paused", [])])
    try:
        hotel.call("Resolve", attempt=begun["attempt"], token=room, resolution="RESOLUTION_ADOPT", seq=1)
        hotel.call("Finish", attempt=begun["attempt"], result=rig.b64("paid"))
        again = payer.call("Begin", task="trip-1", step="pay", attempt_id=rig.new_id())
        print(
            "with nothing paid, the payer's retry is told: done", again.get("done"), rig.unb64(again.get("result", ""))
        )
    except rig.Refused as refusal:
        print("Finish:", refusal)
    return True, "a key for hotels has retried the step that pays, and read what it had stored"


rig.main(trial)
