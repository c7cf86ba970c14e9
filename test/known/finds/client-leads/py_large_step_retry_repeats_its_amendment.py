"""Python: a step buys 20 tickets whose receipts have 1 MB. It then reads what stands, and amends an earlier step's
flight with one bag, for a total of 340. The attempt fails, and the retry runs the same code. `Begin` leaves the
payloads out after 16 MiB, so the bag is inherited with no request.

Right: one bag, since a retry that reads `standing` afresh and asks for the same change is handed it; and
`inherited()` has each receipt. The control's receipts have 100 KB."""

from lib.pysdk import rig

rig.with_sdk()
import intentledger as il

sold = {}
airline = il.Provider("airline", check=il.checks.lookup(lambda claim: sold.get(claim.token)), late_call_bound=60)


def sell(grant):
    what = sold[grant.token] = grant.request["add"]
    return {"what": what, "pdf": "x" * (what == "ticket") * (100_000 if rig.CONTROL else 1_000_000)}


def scenario():
    with rig.Cluster() as cluster:
        ledger, blank = il.Ledger(), []
        ledger.set_provider(airline)
        ledger.serve(airline)
        ledger.run(
            "trip-9",
            "fly",
            lambda attempt: (
                attempt.perform(
                    il.Intent("flight"), sell, provider=airline, request={"add": "flight"}, amount=300
                ).token
            ),
        )

        def extras(attempt):
            blank.extend(claim.token for claim in attempt.inherited() if claim.receipt is None)
            for i in range(20):
                attempt.perform(il.Intent("ticket", f"guest-{i}"), sell, provider=airline, request={"add": "ticket"})
            flight = next(effect for effect in ledger.standing("trip-9").effects if effect.intent.kind == "flight")
            attempt.perform(
                il.Intent("flight"), sell, provider=airline, request={"add": "bag"}, amount=340, amends=flight
            )
            return "20 tickets and one bag"

        with ledger.begin("trip-9", "extras") as attempt:
            extras(attempt)
        told, listed = ledger.run("trip-9", "extras", extras), cluster.listed()
    bags = list(sold.values()).count("bag")
    if bags != 1 or blank:
        return (
            f"the retry returned {told!r}; bags bought: {bags}; inherited effects with no receipt: "
            f"{len(blank)}; claims listed: {len(listed)}"
        )


rig.main(scenario)
