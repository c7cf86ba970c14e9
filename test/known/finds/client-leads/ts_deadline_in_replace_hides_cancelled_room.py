"""TypeScript: a step replaces a room. The old one is cancelled, and the step's `deadlineMs` passes while the new
call has yet to read its token.

Right: "an error after the cancellation names the cancelled effect", in `error.cancelled` or its message.
`--control`: the new hotel declines at once."""

from lib.sdks import CONTROL, Broken, main


def scenario(rig):
    rig.cluster()
    provider = rig.provider()
    ended = rig.ts("leads", "replace", *["control"] * CONTROL).wait_for("move", 60)
    old, stands = next(iter(provider.books)), [entry["what"] for entry in provider.standing()]
    if "error" not in ended or stands:
        raise Broken(f"the replace did not stop half way: {ended}, {stands}")
    print("listed for a person:", rig.cli("claims").strip())
    return old not in str(ended), f"no room stands, and the run ended with {ended}"


main(scenario)
