# LE1: 40 rooms cannot be paid for

Status: fixed.

A reviewer (a model) found it in 0.6.0. A need by intent was refused if it matched over 31 effects.

**Cause.** The search shared its limit with the list in a refusal.

**Fix.** One intent may match all of a claim's 1,000 needs. The comparison with its bookings searches past as many as it was made for.

Test: `TestAChargeForFortyRoomsNoticesEachOfThem`.
