# T3: retry pays while its booking's guard runs

Status: fixed.

An independent tester (a model) found it in d979f05. In Go and TypeScript, a charge that starts beside a booking with a slow guard goes first, and pays for a hotel that is then refused.

**Cause.** A call took its place in the order only after its guard, so calls that waited 50 ms for it saw nothing.

**Fix.** It holds its place while the guard runs. A guard may itself wait for the other call, so that wait ends in `drift` after the patience. A call that the guard makes does not wait.

**Cost.** While an inherited effect is owed, a new claim waits for the guards of parallel calls that concern it. In TypeScript a guarded call then sends one more dry claim.

**Tests.** `aChargeDoesNotOvertakeTheGuardOfTheHotelBesideIt`, and the same in `unsent.test.ts`.
