"""TypeScript tracing: every later check runs inside the first caller's `perform` span, with that caller's baggage.

A tool names its provider as an object, as the manual does, so the SDK starts serving at the first call. Ada pays.
Then Bob pays, his answer times out, and the check asks the provider about his token. That request is a child of
Ada's span, so Bob's token is in Ada's trace, and Ada's baggage is in the headers for Bob's check.

Right: a check has no span, so its request is in no customer's trace, or else in Bob's. `--control` calls `serve` at
the start."""

from lib.rig import CONTROL, main, need


def scenario(rig):
    rig.cluster()
    rig.shop()
    checks = rig.ts("traced", "serves" if CONTROL else "lazily")["checks"]
    need(checks, "no check ran")
    print(f"the checks of Bob's token: {checks}")
    return next(
        (
            f"the check of Bob's token ran as {check}"
            for check in checks
            if check["trace"] == "ada" or "ada" in check["baggage"]
        ),
        None,
    )


main(scenario)
