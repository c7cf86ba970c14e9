"""Go and TypeScript share an idempotent provider, whose checks a TypeScript process serves. A Go worker pays the
account with the 64-bit id 1234567890123456789, with a request in JSON. Its send is lost, so the check repeats the
stored request.

Right: that account is paid, or none is (K56: values come back as stored; a check repeats the call exactly).
`--control`: the id is 123456789."""

from lib.rig import CONTROL, main


def scenario(rig):
    rig.cluster()
    provider = rig.provider()
    rig.ts("serve").wait_for("serving")
    account = 123456789 if CONTROL else 1234567890123456789
    ended = rig.go("payout", account).wait_for("ended")
    paid = [entry["account"] for entry in provider.standing()]
    return any(
        str(other) != str(account) for other in paid
    ), f"the worker asked to pay {account}, the provider paid {paid}, and the worker was told {ended}"


main(scenario)
