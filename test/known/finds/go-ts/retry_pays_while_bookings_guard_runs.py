"""Go, and TypeScript. An attempt books the Harbour for 300, and is killed. The retry chooses the Station for 450,
and starts its booking and its payment at the same moment. The payment has its `needs`. The booking has a guard,
`Before`, that takes 300 ms, as a look at the travel policy would.

Right: the card is not charged. The booking is refused over the inherited room, and calls that start within 50 ms get
the same answers in any order. `--control`: the guard takes no time."""

from lib.rig import CONTROL, main


def scenario(rig):
    rig.cluster()
    provider = rig.provider()
    rig.go("serve").wait_for("serving")
    books = {}
    for sdk, start in {"go": rig.go, "ts": lambda *args: rig.ts("changes", *args)}.items():
        start("both", "Harbour", "dies").process.wait(30)
        print(sdk, start("both", "Station", 0 if CONTROL else 300).wait_for("both"))
        books[sdk] = [
            (entry["what"], entry.get("amount")) if entry["what"] == "charge" else entry["what"]
            for entry in provider.standing(sdk=sdk)
        ]
    print("listed for a person:", rig.cli("claims").strip())
    return bool(provider.standing(what="charge")), f"the providers hold {books}"


main(scenario)
