# OR1: a change of another stay drops a booking

Status: fixed.

A model found it as a new user of 0.6.0. The step for May failed once. The June hotel was then changed, and May's retry was UNDONE. Workers acknowledge that, so May was never booked, and nothing was listed.

**Cause.** A later change refused every claim of its kind and subject, whatever the nights, in case a retry chose other dates for a stay that had been called off.

**Fix.** It refuses only claims that overlap the changed effect. See [dropped-requests.md](../dropped-requests.md).

Test: `not_replaced.txt` among the ledger's scenarios.
