"""A late copy of a swap's pending Commit, which had been refused, commits the swap. The traveller is left with no room.

1. A step swaps the Harbour for the Station. The Station answers "pending", so the Commit is UNRESOLVED.
2. Its webhook confirms it at 900, not the 450 claimed. It is FOUND, and the Harbour is COMMITTED, as the attempt reads.
3. A copy of the Commit of step 1 arrives.
4. The attempt cancels the Station as too dear, to stay at the Harbour, and finishes.

Right: a repeat changes nothing that is stored, so the Harbour stands. The control leaves step 3 out."""

from lib.core import rig

TASK = "trip"


def scenario(control):
    with rig.cluster() as (_, api):
        first = api.begin(TASK, "book")
        harbour = api.book(first, "lodging", amount=300, request=rig.b64(b"Harbour"))
        api.must("Finish", attempt=first)
        move = api.begin(TASK, "move")
        station = api.grant(
            move, "lodging", amount=450, request=rig.b64(b"Station"), follows=dict(token=harbour, how="SUCCESSION_SWAP")
        )
        commit = dict(attempt=move, token=station, receipt=rig.b64(b"accepted"), pending=True)
        if rig.why(answer := api.ask("Commit", **commit)) != "UNRESOLVED":
            raise rig.RigBroke(f"the pending Commit got {answer}")
        api.must("Report", token=station, outcome="REPORT_CONFIRMED", amount=900, receipt=rig.b64(b"ST-1"))

        def stands():
            return {
                {harbour: "Harbour", station: "Station"}[e["claim"]["token"]]: rig.state(e["claim"])
                for e in api.standing(TASK)
            }

        before = stands()
        if not control:
            api.ask("Commit", **commit)
        after = stands()

        def cancelled():
            answer = api.ask("Resolve", attempt=move, token=station, resolution="RESOLUTION_CANCEL", seq=1)
            for chore in api.must("PollChores", provider="inn", wait_ms=500).get("chores", []):
                if rig.state(chore["claim"]) == "CANCELLING":
                    api.must(
                        "Settle",
                        findings=[
                            dict(
                                task=TASK,
                                token=chore["claim"]["token"],
                                chore_id=chore["id"],
                                outcome="OUTCOME_CANCELLED",
                            )
                        ],
                    )
            return not rig.why(answer) and not api.must("GetTask", task=TASK).get("open")

        rig.lab.eventually(cancelled, "the cancellations")
        finish = api.ask("Finish", attempt=move, result=rig.b64(b"you stay at the Harbour"))
        return (
            "Harbour" not in stands(),
            (
                f"before the copy {before}, after it {after}; Finish got {rig.why(finish) or 'success'}, and "
                f"what stands is {stands()}"
            ),
        )


rig.main(__doc__, scenario)
