# LE2: a step changes a room, refunds 10, and is told that it is done

Status: fixed.

The simulator shows it in 7 of 300 seeds once its audit stops exempting amended charges. The charge was listed, but the step that had left it wrong finished.

**Cause.** Any amendment by that step cleared its blame, since the ledger could not tell a new price from a goodwill refund.

**Fix.** An amendment that comes to the new price mends the charge. After any other the step is still refused as UNFOUNDED.

Test: `basis.txt` among the ledger's scenarios, and the tours' audit.
