# OR2: a capture overtakes a cancellation

Status: fixed.

A model found it from a field report, in 0.6.0. A cancellation failed once, the nightly capture ran, and the cancellation's retry was UNDONE. 300 stayed taken.

**Cause.** The capture counted as a later request for the payment to stay.

**Fix.** A cancel passes a payment's captures and refunds, by any of its tokens. A request that loses to any other amendment has that amendment listed. See [dropped-requests.md](../dropped-requests.md).

Test: `not_replaced.txt` among the ledger's scenarios.
